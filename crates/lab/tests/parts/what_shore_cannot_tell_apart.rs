//! A good release and a sick one can give shore the very same reports, so it is wrong about one of them. Each expected
//! failure has a twin that passes on those reports.

use crate::sea::*;

fn when_five_canaries_of_nine_fall() -> bool {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    let five = sea.canaries()[..5].to_vec();
    sea.recalls(20 * MINUTE, sick(|boat| five.contains(&boat)))
}

fn when_all_three_canaries_fall_after_the_rollout() -> bool {
    let mut sea = Sea::complete(plan(&[1.5, 25.0, 100.0]));
    let canaries = sea.canaries();
    assert_eq!(canaries.len(), 3);
    sea.recalls(20 * MINUTE, down(&canaries))
}

/// The operator signs one stage for everyone, so no boat is left to compare with.
fn when_all_fall_in_the_only_soak() -> bool {
    let mut sea = Sea::calm();
    sea.stage(NEW, 100.0);
    sea.sail(MINUTE, well);
    sea.recalls(20 * MINUTE, |_| SICK)
}

#[test]
fn a_release_that_sickens_five_canaries_of_nine_is_recalled() {
    assert!(when_five_canaries_of_nine_fall());
}

#[test]
fn a_release_that_sickens_every_boat_in_its_only_soak_is_recalled() {
    assert!(when_all_fall_in_the_only_soak());
}

#[test]
fn a_release_that_sickens_every_boat_a_minute_after_its_turn_is_recalled() {
    let mut sea = Sea::rolling_out(plan(&[100.0]));
    let health = |boat: &Boat| if boat.is_new() && boat.ran_s > MINUTE { SICK } else { FAIR };
    check!(sea, sea.recalls(20 * MINUTE, health));
}

#[test]
#[should_panic(expected = "a good release was recalled")]
fn liars_that_are_well_until_they_are_staged_recall_nothing() {
    assert!(!when_five_canaries_of_nine_fall(), "a good release was recalled");
}

#[test]
fn a_release_that_sickens_the_only_three_canaries_late_is_recalled() {
    assert!(when_all_three_canaries_fall_after_the_rollout());
}

#[test]
#[should_panic(expected = "a good release was recalled")]
fn a_squall_over_the_only_three_canaries_recalls_nothing() {
    assert!(!when_all_three_canaries_fall_after_the_rollout(), "a good release was recalled");
}

#[test]
#[should_panic(expected = "a good release was recalled")]
fn a_storm_in_the_soak_of_a_release_that_was_staged_for_every_boat_at_once_recalls_nothing() {
    assert!(!when_all_fall_in_the_only_soak(), "a good release was recalled");
}

#[test]
fn a_storm_in_the_soak_of_a_rollout_that_goes_straight_to_every_boat_recalls_nothing() {
    let mut sea = Sea::rolling_out(plan(&[100.0]));
    sea.sail(MINUTE, well);
    check!(sea, !sea.recalls(20 * MINUTE, |_| SICK));
}

/// Two of the canaries, and none that is added, are on it.
fn when_a_small_island_falls() -> bool {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    let two = sea.canaries()[..2].to_vec();
    sea.recalls(20 * MINUTE, sick(|boat| two.contains(&boat)))
}

#[test]
fn two_liars_recall_nothing() {
    assert!(!when_a_small_island_falls());
}

#[test]
#[should_panic(expected = "a sick release was not recalled")]
fn a_release_that_sickens_only_two_boats_is_recalled() {
    assert!(when_a_small_island_falls(), "a sick release was not recalled");
}

/// For an hour, every boat that is staged goes silent: by losing its power, or else because a relay drops its reports.
fn when_the_canaries_fall_silent(lose_power: bool) -> Sea {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    for _ in 0..360 {
        let staged = set(&sea.running(NEW));
        *(if lose_power { &mut sea.dead } else { &mut sea.unheard }) = staged;
        sea.sail(10, well);
    }
    check!(sea, sea.percent() < 25.0);
    sea
}

#[test]
fn reports_that_are_dropped_recall_nothing() {
    let sea = when_the_canaries_fall_silent(false);
    check!(sea, !sea.is_recalled() && sea.alerts());
}

#[test]
fn a_release_that_silences_its_boats_is_recalled_on_their_neighbours_word() {
    let sea = when_the_canaries_fall_silent(true);
    check!(sea, sea.is_recalled());
}

/// Four of nine canaries restart every 12 s, and never score. So many others are low for so long. When is it recalled?
fn recalled_beside_restarts(low: usize, low_for_s: u64) -> Option<u64> {
    let mut sea = Sea::rolling_out(plan(&[4.5, 100.0]));
    let canaries = sea.canaries();
    sea.restarting = set(&canaries[..4]);
    let is_low = |boat: &Boat| canaries[4..][..low].contains(&boat.id) && boat.ran_s < low_for_s;
    sea.sail_until(600, |boat| if is_low(boat) { SICK } else { FAIR }, Sea::is_recalled)
}

#[test]
fn canaries_that_keep_restarting_do_not_outvote_those_that_are_low() {
    assert!(recalled_beside_restarts(3, 600).is_some_and(|at| at < 330));
    assert!(recalled_beside_restarts(5, 600).is_some_and(|at| at < 90));
}

/// An open bug: see journal/362-the-old-demands.md. The test above is its ceiling.
#[test]
#[should_panic(expected = "the recall took")]
fn five_that_are_low_beside_them_recall_within_a_minute() {
    let seconds = recalled_beside_restarts(5, 600).unwrap();
    assert!(seconds < 60, "the recall took {seconds} s");
}

#[test]
fn three_cold_detectors_recall_nothing_though_four_canaries_keep_restarting() {
    assert_eq!(recalled_beside_restarts(3, 120), None, "a good release was recalled");
}

#[test]
fn two_liars_recall_nothing_though_four_canaries_keep_restarting() {
    assert_eq!(recalled_beside_restarts(2, 600), None, "a good release was recalled");
}

/// The operator has signed a stage of four. Two of them fall, one is well, and the last may restart every 12 s.
fn when_two_of_four_fall(last_restarts: bool) -> bool {
    let mut sea = Sea::calm();
    sea.stage(NEW, 2.0);
    let staged = sea.canaries();
    assert_eq!(staged.len(), 4);
    sea.restarting = set(if last_restarts { &staged[3..] } else { &[] });
    sea.recalls(15 * MINUTE, sick(|boat| staged[..2].contains(&boat)))
}

#[test]
fn two_boats_of_four_recall_a_release_only_if_another_cannot_speak_for_it() {
    assert!(when_two_of_four_fall(true) && !when_two_of_four_fall(false));
}

#[test]
#[should_panic(expected = "a good release was recalled")]
fn two_liars_in_a_stage_of_four_recall_nothing_though_a_third_boat_keeps_restarting() {
    assert!(!when_two_of_four_fall(true), "a good release was recalled");
}

#[test]
fn a_stage_of_five_passes_only_once_five_boats_have_run_the_release() {
    let ran_it = |dead: usize| {
        let mut sea = Sea::rolling_out(plan(&[2.5, 25.0, 100.0]));
        sea.dead = set(&sea.canaries()[..dead]);
        sea.reaches(25.0, 30 * MINUTE, well).then(|| {
            let earlier = (0..).map(|stage| sea.cohort(stage)).take_while(|boats| boats.len() < 50);
            earlier.last().unwrap().len() - dead
        })
    };
    let ran = [1, 2].map(ran_it);
    assert!(ran[0].is_some(), "one dead canary held the rollout up");
    assert!(
        ran.iter().flatten().all(|&boats| boats >= 5),
        "a small stage passed with a boat missing: {ran:?}"
    );
}

/// Shore draws no boats under a gate.
#[test]
fn a_gated_stage_of_five_is_not_healthy_with_a_dead_canary() {
    let mut sea = Sea::rolling_out(gated(&[2.5, 25.0, 100.0]));
    sea.dead = set(&sea.canaries()[..1]);
    sea.sail(10 * MINUTE, well);
    assert!(sea.finding().verdict != driftnet_shore::Verdict::Healthy, "healthy with a dead canary");
}
