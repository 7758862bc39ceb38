//! An alert about a version lasts as long as its trouble.

use driftnet_shore::*;

use crate::sea::{
    fleet::{noise, one_file},
    *,
};

/// The boats go silent with no neighbour to see it, as when their radios fail one way.
fn complete_and_then_silent(stage: usize) -> Sea {
    let mut sea = Sea::complete(plan(NINE_CANARIES));
    sea.unheard = set(&sea.cohort(stage));
    sea
}

#[test]
fn canaries_that_die_after_the_rollout_alert_however_many_die_with_them() {
    for last_to_die in 0..2 {
        let mut sea = complete_and_then_silent(last_to_die);
        sea.sail(25 * MINUTE, well);
        check!(sea, sea.alerts(), last_to_die);
        sea.unheard = all_but(&[]);
        sea.sail(30 * MINUTE, well);
        check!(sea, sea.alerts(), last_to_die);
    }
}

#[test]
fn a_shore_that_hears_nobody_blames_no_version() {
    let mut sea = Sea::complete(plan(NINE_CANARIES));
    sea.away = all_but(&[]);
    check!(sea, !sea.recalls(80 * MINUTE, well));
    check!(
        sea,
        !sea.shore.has_logged(
            |it| matches!(it, AuditAction::Judged { finding, .. } if finding.comparison.is_some())
        )
    );
}

#[test]
fn dead_canaries_are_missed_after_a_restart_of_shore_too() {
    let mut sea = complete_and_then_silent(0);
    sea.shore.restart();
    sea.sail(25 * MINUTE, well);
    check!(sea, sea.alerts());
}

#[test]
fn the_alert_for_dead_canaries_has_no_gap_after_a_restart_of_shore() {
    let mut sea = complete_and_then_silent(0);
    sea.sail(25 * MINUTE, well);
    sea.shore.restart();
    for minute in 0..30 {
        sea.sail(MINUTE, well);
        check!(sea, sea.alerts(), minute);
    }
}

#[test]
fn a_doubt_alerts_through_a_restart_of_shore_until_it_is_settled() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    sea.unheard = all_but(&sea.canaries());
    sea.sail(20 * MINUTE, storm);
    check!(sea, sea.alerts());
    sea.shore.restart();
    check!(sea, sea.sail_until(5 * MINUTE, storm, |sea| !sea.alerts()).is_none());
    sea.order(Order::Pause(NEW));
    sea.unheard.clear();
    sea.sail(10 * MINUTE, well);
    check!(sea, !sea.alerts());
    sea.shore.restart();
    sea.sail(2, well);
    check!(sea, !sea.alerts());
}

#[test]
fn a_recall_below_the_version_on_trial_alerts_however_far_the_log_moves_on() {
    let (mut sea, third) = (Sea::calm(), FLEET.publish(&RELEASE, one_file(&noise(3, 2000))));
    let fourth = FLEET.publish(&third, one_file(&noise(4, 2000)));
    [&third, &fourth].into_iter().for_each(|it| _ = sea.shore.publish(it));
    sea.stage(NEW, 25.0);
    sea.stage(third.release.version, 0.5);
    check!(sea, sea.recalls(3 * MINUTE, sick(|_| true)));
    for _ in 0..160 {
        (0..10).for_each(|_| _ = sea.shore.order(Order::Abort(fourth.release.version)));
        sea.sail(1, well);
    }
    assert!(sea.shore.view().audit[0].serial > 500);
    assert_eq!(sea.shore.view().alerts, [Alert::Recalled(NEW)]);
    sea.stage(third.release.version, 3.0);
    sea.sail(10, well);
    assert_eq!(sea.shore.view().alerts, []);
}

#[test]
fn a_good_release_is_complete_though_its_canaries_always_score_higher() {
    let (mut sea, canaries) = (Sea::after(&[]), Vec::from_iter((1..=9).map(|boat| boat * 20)));
    let usual = |boat: &Boat| if canaries.contains(&boat.id) { 0.95 } else { 0.88 };
    sea.sail(6 * MINUTE, usual);
    let mut sea = sea.begin(Plan {
        picks: Picks { labels: Default::default(), pin: names(&canaries), exclude: Vec::new() },
        ..plan(&[4.5, 100.0])
    });
    check!(sea, sea.sail_until(30 * MINUTE, usual, Sea::is_complete).is_some());
}

/// Some of nine canaries have just fallen, when the operator promotes the release and shore restarts.
fn promoted_in_doubt(fallen: usize) -> (Sea, Vec<u16>) {
    let mut sea = Sea::rolling_out(plan(&[4.5, 100.0]));
    let fallen = sea.canaries()[..fallen].to_vec();
    sea.sail(35, down(&fallen));
    sea.order(Order::Promote(NEW));
    sea.shore.restart();
    (sea, fallen)
}

#[test]
fn a_pending_recall_outlasts_a_promotion_and_then_a_restart() {
    let (mut sea, fallen) = promoted_in_doubt(4);
    check!(sea, sea.recalls(20 * MINUTE, down(&fallen)) || sea.alerts());
}

#[test]
fn a_recall_that_was_pending_at_a_restart_ends_if_the_canaries_are_well() {
    let (mut sea, _) = promoted_in_doubt(5);
    check!(sea, sea.sail_until(12 * MINUTE, well, Sea::is_complete).is_some() && !sea.is_recalled());
}

/// The canaries' baselines are a storm's, 0.25 too low. The last stage has just been signed.
fn past_a_storm_at_signing() -> (Sea, Vec<u16>) {
    let mut sea = Sea::after(&[(STORM, 6)]).begin(plan(&[4.5, 100.0]));
    check!(sea, sea.reaches(100.0, 12 * MINUTE, well));
    let canaries = sea.canaries();
    (sea, canaries)
}

#[test]
fn a_fall_is_not_put_down_to_a_storm_that_the_canaries_do_not_feel() {
    for score in [0.4, 0.5] {
        let (mut sea, canaries) = past_a_storm_at_signing();
        let health = |boat: &Boat| if boat.is_new() && !canaries.contains(&boat.id) { score } else { FAIR };
        check!(sea, sea.recalls(5 * MINUTE, health), score);
    }
}

#[test]
fn nor_is_one_recalled_for_while_the_canaries_scores_are_older_than_it() {
    let (mut sea, canaries) = past_a_storm_at_signing();
    sea.unheard = set(&canaries);
    check!(sea, !sea.recalls(15 * MINUTE, storm) && sea.alerts());
}

#[test]
fn shore_adds_boats_in_place_of_two_silent_canaries_even_if_a_third_dips_now_and_then() {
    for dip in [FAIR, 0.915] {
        let mut sea = Sea::rolling_out(plan(&[2.5, 100.0]));
        let canaries = sea.canaries();
        sea.unheard = set(&canaries[..2]);
        let health = |boat: &Boat| if boat.id == canaries[2] && boat.ran_s % 180 < 60 { dip } else { FAIR };
        check!(sea, sea.reaches(3.0, 10 * MINUTE, health) && sea.percent() < 100.0, dip);
    }
}

#[test]
fn a_fleet_that_dies_all_at_once_raises_an_alert_until_a_boat_is_heard() {
    let mut sea = Sea::complete(plan(NINE_CANARIES));
    sea.dead = all_but(&[]);
    sea.sail(20 * MINUTE, well);
    assert_eq!(sea.shore.view().alerts, [Alert::HearsNoBoat]);
    sea.dead = all_but(&[1]);
    sea.sail(6, well);
    assert_eq!(sea.shore.view().alerts, []);
}

#[test]
fn so_does_a_rollout_that_begins_with_no_boat_in_range() {
    let mut shore = ShoreAlone::new();
    shore.order(Order::Begin(NEW, Plan::default()));
    shore.wait(900);
    assert_eq!(shore.view().alerts, [Alert::HearsNoBoat]);
}

#[test]
fn a_storm_and_then_an_outage_blame_no_version_though_the_staged_boats_were_heard_for_longer() {
    let mut sea = Sea::calm();
    sea.stage(NEW, 25.0);
    sea.sail(6 * MINUTE, well);
    let island = Vec::from_iter(1..=ISLAND / 2);
    sea.sail(5 * MINUTE, down(&island));
    sea.unheard = &set(&island) - &set(&sea.canaries());
    sea.sail(10 * MINUTE, down(&island));
    sea.away = set(&island);
    check!(sea, !sea.recalls(65 * MINUTE, well));
}

#[test]
fn two_versions_that_sicken_together_are_both_recalled_within_two_minutes() {
    let (mut sea, third) = (Sea::calm(), FLEET.publish(&RELEASE, one_file(&noise(3, 2000))));
    sea.shore.publish(&third);
    sea.stage(NEW, 50.0);
    sea.stage(third.release.version, 4.5);
    sea.sail(2 * MINUTE, |boat| if boat.running >= NEW { SICK } else { FAIR });
    check!(sea, sea.is_recalled() && sea.shore.node.ledger().is_rolled_back(&third.release));
}

/// The release went straight to every boat, so nothing shows whether it or the weather is the cause.
#[test]
fn a_doubt_that_spreads_is_entered_again_at_each_step() {
    let mut sea = Sea::calm();
    sea.stage(NEW, 100.0);
    sea.sail(20 * MINUTE, well);
    for (worse, gravity) in [(5, Gravity::SomeWorse), (25, Gravity::ManyWorse), (BOATS, Gravity::MostWorse)] {
        sea.sail(12 * MINUTE, sick(|boat| boat <= worse));
        let finding = sea.shore.last_finding();
        check!(sea, finding.alert && finding.gravity() == gravity, worse);
    }
}
