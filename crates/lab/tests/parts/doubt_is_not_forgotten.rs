//! An alert about a version lasts as long as its trouble.

use crate::shore_alone::{
    fleet::{noise, one_file},
    *,
};
use driftnet_lab::verdicts::table_of;
use driftnet_release::*;
use driftnet_shore::*;

fn well(_: &mut Report) {}

fn fell(report: &mut Report) {
    (report.health.fell_at_s, report.health.score) = (Some(60), Some(Score::new(0.5)));
}

/// These boats have fallen, and the rest are well.
fn only(boats: &[u16]) -> impl Fn(&mut Report) + Copy {
    move |report| if boats.contains(&report.boat.0) { fell(report) } else { well(report) }
}

fn rolling_out(stages: &[f64]) -> ShoreAlone {
    let mut shore = ShoreAlone::new();
    shore.hear(1..=BOATS, well);
    shore.order(Order::Begin(NEW, Plan { stages: stages.into(), ..Plan::default() }));
    shore.wait(2);
    shore
}

fn complete() -> ShoreAlone {
    let mut shore = rolling_out(&[4.5, 25.0, 100.0]);
    (0..3).for_each(|_| shore.hear(1..=BOATS, well));
    assert_eq!((shore.percent(), shore.view().rollout), (100.0, None));
    shore
}

fn stage(version: Version, percent: f64) -> Order {
    Order::Stage(Staging { version, percent, watch: Watch::default(), picks: Picks::default() })
}

fn cohort(shore: &ShoreAlone, stage: usize) -> Vec<u16> {
    shore.cohorts[stage].1.iter().map(|boat| boat.0).collect()
}

/// All but the `dead` report every five minutes, so many times.
fn goes_on(shore: &mut ShoreAlone, times: usize, dead: &[u16], amend: impl Fn(&mut Report)) {
    shore.reports.retain(|boat, _| !dead.contains(&boat.0));
    for _ in 0..times {
        shore.hear((1..=BOATS).filter(|boat| !dead.contains(boat)), &amend);
        shore.wait(294);
    }
}

fn alerts(shore: &ShoreAlone) -> bool {
    shore.view().trial.unwrap().finding.unwrap().alert
}

/// How many of so many rollouts of that kind ended as this column of the table says.
fn outcomes(named: &str, rollouts: u64, column: &str) -> u64 {
    row(named, rollouts)(column)
}

fn row(named: &str, rollouts: u64) -> impl Fn(&str) -> u64 {
    let table = table_of(named, rollouts, 1);
    move |column| {
        let rows: Vec<Vec<_>> = table.lines().map(|row| row.split('|').map(str::trim).collect()).collect();
        rows[2][rows[0].iter().position(|&name| name == column).unwrap()].parse().unwrap()
    }
}

#[test]
fn canaries_that_die_after_the_rollout_alert_however_many_die_with_them() {
    for last_to_die in 0..2 {
        let mut shore = complete();
        let dead = cohort(&shore, last_to_die);
        goes_on(&mut shore, 5, &dead, well);
        assert!(alerts(&shore), "{last_to_die}");
        goes_on(&mut shore, 5, &Vec::from_iter(1..=BOATS), well);
        assert!(alerts(&shore), "{last_to_die}, and then all");
    }
}

#[test]
fn a_shore_that_hears_nobody_blames_no_version() {
    let mut shore = complete();
    goes_on(&mut shore, 16, &Vec::from_iter(1..=BOATS), well);
    let is_alert = |it: &Entry| matches!(&it.action, AuditAction::Judged { finding, .. } if finding.alert);
    assert!(!shore.view().audit.iter().any(is_alert));
}

#[test]
fn dead_canaries_are_missed_after_a_restart_of_shore_too() {
    let mut shore = complete();
    let dead = cohort(&shore, 0);
    shore.restart();
    goes_on(&mut shore, 5, &dead, well);
    assert!(alerts(&shore));
}

#[test]
fn a_doubt_alerts_through_a_restart_of_shore_until_it_is_settled() {
    let mut shore = rolling_out(&[4.5, 25.0, 100.0]);
    goes_on(&mut shore, 4, &[], fell);
    assert!(alerts(&shore));
    shore.restart();
    goes_on(&mut shore, 1, &[], fell);
    assert!(alerts(&shore));
    shore.order(Order::Pause(NEW));
    goes_on(&mut shore, 1, &[], well);
    assert!(!alerts(&shore));
    shore.restart();
    shore.wait(2);
    assert!(!alerts(&shore));
}

#[test]
fn a_recall_below_the_version_on_trial_alerts_however_far_the_log_moves_on() {
    let (mut shore, third) = (ShoreAlone::new(), FLEET.publish(&RELEASE, one_file(&noise(3, 2000))));
    let fourth = FLEET.publish(&third, one_file(&noise(4, 2000)));
    [&third, &fourth].into_iter().for_each(|it| _ = shore.publish(it));
    shore.hear(1..=BOATS, well);
    shore.order(stage(NEW, 25.0));
    shore.order(stage(third.release.version, 0.5));
    shore.hear(1..=BOATS, well);
    (0..10).for_each(|_| shore.hear(cohort(&shore, 0), fell));
    for _ in 0..160 {
        (0..10).for_each(|_| _ = shore.order(Order::Abort(fourth.release.version)));
        shore.wait(1);
    }
    assert!(shore.view().audit[0].serial > 500);
    assert_eq!(shore.view().alerts, [Alert::Recalled(NEW)]);
    shore.order(stage(third.release.version, 3.0));
    shore.wait(10);
    assert_eq!(shore.view().alerts, []);
}

#[test]
fn a_storm_that_returns_over_boats_that_differ_recalls_nothing() {
    assert_eq!(outcomes("returns over boats that differ", 200, "Reached all"), 200);
}

#[test]
fn a_lucky_spell_holds_up_no_good_release() {
    assert_eq!(outcomes("scores are higher for 40 s", 8, "Reached all"), 8, "T1");
}

#[test]
fn a_good_release_is_complete_though_its_canaries_always_score_higher() {
    let mut shore = rolling_out(&[4.5, 100.0]);
    let canaries = cohort(&shore, 0);
    goes_on(&mut shore, 6, &[], |report| {
        let usual = Some(Score::new(if canaries.contains(&report.boat.0) { 0.95 } else { 0.88 }));
        (report.health.score, report.health.baseline) = (usual, usual);
    });
    assert!(shore.view().rollout.is_none(), "T2");
}

#[test]
fn a_storm_at_signing_lets_no_sick_release_reach_boats_that_differ() {
    assert_eq!(outcomes("outlasts the switch of boats that differ", 40, "Reached all"), 0, "B1");
}

#[test]
fn a_sick_island_of_four_among_thirty_is_recalled_for_or_alerts() {
    let count = |column| outcomes("an island of 4 that was away", 8, column);
    assert_eq!(count("Reached all"), count("of those, with an alert"), "B8");
}

#[test]
fn a_pending_recall_outlasts_a_promotion_and_then_a_restart() {
    let mut shore = rolling_out(&[4.5, 100.0]);
    let sick = cohort(&shore, 0)[..4].to_vec();
    let amend = |report: &mut Report| {
        if sick.contains(&report.boat.0) {
            fell(report);
        }
    };
    shore.hear(1..=BOATS, amend);
    assert_eq!(shore.order(Order::Promote(NEW)), Some(Ok(())));
    shore.restart();
    goes_on(&mut shore, 4, &[], amend);
    assert!(shore.is_rolled_back() || alerts(&shore), "B20");
}

/// The canaries' baselines are a storm's, 0.25 too low. The version harms only boats of the last stage, to this score.
fn sick_after_a_storm_at_signing(score: f64) -> ShoreAlone {
    let mut shore = rolling_out(&[4.5, 100.0]);
    let canaries = cohort(&shore, 0);
    let calm = |report: &mut Report| {
        if canaries.contains(&report.boat.0) {
            report.health.baseline = Some(Score::new(0.7));
        }
    };
    shore.hear(1..=BOATS, calm);
    assert_eq!(shore.percent(), 100.0);
    goes_on(&mut shore, 6, &[], |report| {
        calm(report);
        if !canaries.contains(&report.boat.0) {
            (report.health.fell_at_s, report.health.score) = (Some(60), Some(Score::new(score)));
        }
    });
    shore
}

#[test]
fn a_fall_far_below_the_canaries_baseline_is_recalled_for_and_a_lesser_one_alerts() {
    assert!(sick_after_a_storm_at_signing(0.4).is_rolled_back());
    let shore = sick_after_a_storm_at_signing(0.5);
    assert!(shore.is_rolled_back() || alerts(&shore));
}

#[test]
fn a_fall_is_not_put_down_to_a_storm_that_the_canaries_do_not_feel() {
    assert!(sick_after_a_storm_at_signing(0.5).is_rolled_back(), "W2");
}

#[test]
fn nor_is_one_recalled_for_while_the_canaries_scores_are_older_than_it() {
    let mut shore = rolling_out(&[4.5, 100.0]);
    let canaries = cohort(&shore, 0);
    shore.hear(1..=BOATS, |report| {
        report.health.baseline = Some(Score::new(if canaries.contains(&report.boat.0) { 0.7 } else { 0.95 }));
    });
    goes_on(&mut shore, 3, &canaries, |report| {
        (report.health.fell_at_s, report.health.score) = (Some(60), Some(Score::new(0.7)));
    });
    assert!(!shore.is_rolled_back() && alerts(&shore));
}

#[test]
fn a_lucky_spell_recalls_no_better_release_and_hides_no_worse_one() {
    assert_eq!(outcomes("Rise of 0.05; scores are higher", 100, "Reached all"), 100);
    assert_eq!(outcomes("Drop of 0.05; scores are higher", 100, "Rolled back at the first"), 100);
}

#[test]
fn a_storm_that_deepens_and_then_clears_lets_no_sick_release_through() {
    assert_eq!(outcomes("deepens, and then clears | 12 |", 100, "Reached all"), 0, "I6");
}

/// What is left of T1.
#[test]
#[should_panic(expected = "T1")]
fn a_long_lucky_spell_holds_up_no_good_release() {
    assert_eq!(outcomes("scores are higher for ten minutes", 8, "Reached all"), 8, "T1");
}

/// Whether shore adds boats in ten minutes. Two of five canaries are dead, and a third has this score in every third minute.
fn adds_boats_beside_a_canary_that_dips_to(score: f64) -> bool {
    let mut shore = rolling_out(&[2.5, 100.0]);
    let canaries = cohort(&shore, 0);
    shore.reports.retain(|boat, _| !canaries[..2].contains(&boat.0));
    for minute in 0..10 {
        shore.hear((1..=BOATS).filter(|boat| !canaries[..2].contains(boat)), |report| {
            if report.boat.0 == canaries[2] && minute % 3 == 0 {
                report.health.score = Some(Score::new(score));
            }
        });
        shore.wait(54);
    }
    shore.percent() > 2.5
}

#[test]
fn shore_adds_boats_in_place_of_two_dead_canaries() {
    assert!(adds_boats_beside_a_canary_that_dips_to(0.95));
}

#[test]
fn even_if_a_third_dips_below_its_baseline_now_and_then() {
    assert!(adds_boats_beside_a_canary_that_dips_to(0.915), "U4: no boat was added");
}

/// Now and then most boats of so small a fleet lose power in quick succession, just as if the version did it.
#[test]
fn a_storm_and_power_cuts_together_recall_at_most_three_releases_in_a_thousand() {
    let row = row("loses power every 10 minutes | 12 |", 1000);
    assert!(["Rolled back at the first", "at one between", "at 100%"].map(row).iter().sum::<u64>() <= 3);
}

#[test]
fn a_recall_that_was_pending_at_a_restart_ends_if_the_canaries_are_well() {
    let mut shore = rolling_out(&[4.5, 100.0]);
    let sick = cohort(&shore, 0)[..5].to_vec();
    shore.hear(1..=BOATS, only(&sick));
    assert_eq!(shore.order(Order::Promote(NEW)), Some(Ok(())));
    shore.restart();
    goes_on(&mut shore, 2, &[], well);
    assert!(!shore.is_rolled_back() && shore.view().rollout.is_none());
}

#[test]
fn the_alert_for_dead_canaries_has_no_gap_after_a_restart_of_shore() {
    let mut shore = complete();
    let dead = cohort(&shore, 0);
    goes_on(&mut shore, 5, &dead, well);
    shore.restart();
    for _ in 0..5 {
        goes_on(&mut shore, 1, &dead, well);
        assert!(alerts(&shore));
    }
}

#[test]
fn a_fleet_that_dies_all_at_once_raises_an_alert_until_a_boat_is_heard() {
    let mut shore = complete();
    goes_on(&mut shore, 4, &Vec::from_iter(1..=BOATS), well);
    assert_eq!(shore.view().alerts, [Alert::HearsNoBoat]);
    shore.hear([1], well);
    assert_eq!(shore.view().alerts, []);
}

#[test]
fn so_does_a_rollout_that_begins_with_no_boat_in_range() {
    let mut shore = ShoreAlone::new();
    shore.order(Order::Begin(NEW, Plan::default()));
    shore.wait(900);
    assert_eq!(shore.view().alerts, [Alert::HearsNoBoat]);
}

#[test]
fn a_storm_and_then_an_outage_raise_no_alert_though_the_staged_boats_were_heard_for_longer() {
    let mut shore = ShoreAlone::new();
    shore.hear(1..=BOATS, well);
    shore.order(stage(NEW, 25.0));
    shore.hear(1..=BOATS, well);
    let island = Vec::from_iter(1..=ISLAND / 2);
    let others: Vec<_> = island.iter().copied().filter(|boat| !cohort(&shore, 0).contains(boat)).collect();
    let storm = only(&island);
    goes_on(&mut shore, 1, &[], storm);
    goes_on(&mut shore, 2, &others, storm);
    goes_on(&mut shore, 13, &island, well);
    let is_alert = |it: &Entry| matches!(&it.action, AuditAction::Judged { finding, .. } if finding.alert);
    assert!(!shore.view().audit.iter().any(is_alert));
}

#[test]
fn two_versions_that_sicken_together_are_both_recalled_within_two_minutes() {
    let (mut shore, third) = (ShoreAlone::new(), FLEET.publish(&RELEASE, one_file(&noise(3, 2000))));
    shore.publish(&third);
    shore.hear(1..=BOATS, well);
    shore.order(stage(NEW, 50.0));
    shore.order(stage(third.release.version, 4.5));
    let (second, canaries) = (cohort(&shore, 0), cohort(&shore, 1));
    for _ in 0..20 {
        let is_back = shore.is_rolled_back();
        shore.hear(1..=BOATS, |report| {
            report.health.trial = Some(third.release.version);
            if canaries.contains(&report.boat.0) {
                report.state.running = Some(third.release.version);
                fell(report);
            } else if second.contains(&report.boat.0) && !is_back {
                fell(report);
            }
        });
    }
    assert!(shore.is_rolled_back() && shore.node.ledger().is_rolled_back(&third.release));
}
