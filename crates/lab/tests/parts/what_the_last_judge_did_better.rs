//! Stories with the limits that the judge of version 0.1.0 met. The expected failure is a known cost of this judge, and the
//! story of the same kind in `a_few_boats_decide_nothing` has a looser limit.

use crate::sea::*;

const THREE_CANARIES: &[f64] = &[1.5, 25.0, 100.0];

#[test]
fn six_soaked_canaries_of_nine_pass_no_stage_and_seven_do() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    sea.sail(150, well);
    let canaries = sea.canaries();
    sea.unheard = set(&canaries[6..]);
    check!(sea, !sea.reaches(25.0, 200, well), "promoted");
    sea.unheard = set(&canaries[7..]);
    check!(sea, sea.reaches(25.0, 2 * MINUTE, well));
}

#[test]
fn after_a_restart_shore_waits_for_the_last_few_who_may_be_the_sick_ones() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    check!(sea, sea.reaches(25.0, 7 * MINUTE, well));
    let far: Vec<_> = sea.cohort(1).into_iter().rev().take(6).collect();
    let island = sick(|boat| far.contains(&boat));
    sea.unheard = set(&far);
    sea.sail(4 * MINUTE, island);
    sea.shore.restart();
    check!(sea, !sea.reaches(100.0, 3 * MINUTE, island), "promoted");
    sea.unheard.clear();
    check!(sea, sea.recalls(2 * MINUTE, island) && sea.percent() < 100.0, "not recalled");
}

#[test]
fn doubt_that_more_boats_do_not_settle_alerts_and_never_signs_the_next_stage() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    let three = sea.canaries()[..3].to_vec();
    check!(sea, !sea.reaches(25.0, 32 * MINUTE, sick(|boat| three.contains(&boat))), "promoted");
    check!(sea, !sea.is_recalled() && sea.alerts());
}

#[test]
fn a_version_that_keeps_health_from_starting_is_recalled_within_four_minutes() {
    for first in [1.5, 4.5, 25.0] {
        let mut sea = Sea::rolling_out(plan(&[first, 100.0]));
        let health = |boat: &Boat| if boat.is_new() { Reading::CannotBeRun } else { FAIR.into() };
        check!(sea, sea.recalls(4 * MINUTE, health), ("too late", first));
    }
}

#[test]
fn a_third_canary_that_flatters_or_wavers_costs_one_more_boat() {
    for wavers in [false, true] {
        let mut sea = Sea::rolling_out(plan(THREE_CANARIES));
        let liar = sea.canaries()[2];
        let flatters = |boat: &Boat| boat.id == liar && !(wavers && boat.ran_s % 120 < 60);
        let health = |boat: &Boat| if boat.is_new() && !flatters(boat) { SICK } else { FAIR };
        check!(sea, sea.recalls(6 * MINUTE, health), wavers);
        check!(sea, sea.percent() <= 2.0, ("too many", wavers));
    }
}

#[test]
fn two_liars_among_nine_cost_a_good_release_no_time() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    let liars = sea.canaries()[..2].to_vec();
    check!(sea, sea.reaches(25.0, 7 * MINUTE, sick(|boat| liars.contains(&boat))), "too late");
}

#[test]
#[should_panic(expected = "too late")]
fn liars_all_over_the_fleet_cost_a_good_release_no_time() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    check!(sea, sea.reaches(25.0, 7 * MINUTE, well));
    let inside = sea.cohort(1);
    let liars: Vec<_> = inside[..4].iter().copied().chain(all_but(&inside).into_iter().take(5)).collect();
    check!(sea, sea.reaches(100.0, 7 * MINUTE, down(&liars)), "too late");
}

/// The old limit was 16 minutes, on boats that had soaked as soon as they were staged. Two real soaks are added.
#[test]
fn two_liars_of_three_canaries_are_outvoted_by_six_fresh_ones() {
    let mut sea = Sea::rolling_out(plan(THREE_CANARIES));
    let liars = sea.canaries()[..2].to_vec();
    check!(sea, sea.reaches(100.0, 26 * MINUTE, sick(|boat| liars.contains(&boat))), "too late");
    check!(
        sea,
        sea.shore.cohorts.iter().all(|(_, boats)| matches!(boats.len(), 0..=9 | 50 | 200)),
        "too many"
    );
}

#[test]
fn canaries_that_go_silent_after_the_rollout_alert_within_25_minutes() {
    for (stage, restarts) in [(0, false), (1, false), (0, true)] {
        let mut sea = Sea::complete(plan(NINE_CANARIES));
        sea.unheard = set(&sea.cohort(stage));
        if restarts {
            sea.shore.restart();
        }
        check!(sea, sea.sail_until(25 * MINUTE, well, Sea::alerts).is_some(), "too late");
    }
}
