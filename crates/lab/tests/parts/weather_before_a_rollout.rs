//! Weather that changes around the first stage neither recalls a good release nor passes a sick one.

use driftnet_shore::*;

use crate::sea::*;

const TWO_STAGES: &[f64] = &[4.5, 100.0];
/// A sick release's score in fair weather. It is better than any baseline from a storm.
const SLIGHTLY_SICK: f64 = 0.88;

fn after(weather: &[(f64, u64)], stages: &[f64]) -> Sea {
    Sea::after(weather).begin(plan(stages))
}

fn hear_only_the_canaries(sea: &mut Sea) {
    sea.unheard = all_but(&sea.canaries());
}

/// The storm blew for two hours, and ended so many minutes before the stage. Shore then hears nobody for a while.
#[test]
fn a_long_storm_that_is_over_excuses_no_fall_that_shore_hears_of_late() {
    for minutes in [4, 15, 45] {
        let mut sea = after(&[(STORM, 120), (FAIR, minutes)], &[100.0]);
        sea.unheard = all_but(&[]);
        sea.sail(12 * MINUTE, scores(FAIR, 0.75));
        sea.unheard.clear();
        check!(sea, sea.recalls(6 * MINUTE, scores(FAIR, 0.75)), minutes);
    }
}

/// Every boat switches at once, so each has only its own past to compare with.
#[test]
fn a_long_storm_that_is_over_excuses_no_late_word_of_a_fall_after_a_stage_by_hand() {
    for minutes in [15, 45] {
        let mut sea = Sea::after(&[(STORM, 120), (FAIR, minutes)]);
        sea.stage(NEW, 100.0);
        sea.unheard = all_but(&[]);
        sea.sail(12 * MINUTE, scores(FAIR, 0.75));
        sea.unheard.clear();
        check!(sea, sea.recalls(6 * MINUTE, scores(FAIR, 0.75)), minutes);
    }
}

#[test]
fn a_long_storm_that_is_over_excuses_no_fall_on_boats_that_restart() {
    let mut sea = after(&[(STORM, 120), (FAIR, 30)], &[100.0]);
    sea.sail(2, well);
    sea.restart_boats(1..=BOATS);
    check!(sea, sea.recalls(6 * MINUTE, scores(FAIR, 0.75)));
}

#[test]
fn a_release_that_nearly_mends_a_fall_of_the_whole_fleet_is_not_recalled() {
    for score in [0.91, 0.915, 0.92] {
        let mut sea = after(&[(FAIR, 90), (STORM, 20)], NINE_CANARIES);
        check!(sea, !sea.recalls(30 * MINUTE, scores(STORM, score)), score);
    }
}

/// The canaries switched in a storm, and the rest once it had eased.
fn promoted_in_a_lull() -> Sea {
    let mut sea = Sea::after(&[(FAIR, 90), (STORM, 20)]).begin(gated(TWO_STAGES));
    sea.sail(MINUTE, storm);
    sea.sail(16 * MINUTE, |_| LULL);
    sea.order(Order::Promote(NEW));
    sea.sail(MINUTE, |_| LULL);
    sea
}

#[test]
fn a_storm_that_eases_and_returns_recalls_no_good_release() {
    for canaries_are_heard in [true, false] {
        let mut sea = promoted_in_a_lull();
        sea.unheard = if canaries_are_heard { set(&[]) } else { set(&sea.canaries()) };
        sea.sail(3 * MINUTE, storm);
        sea.unheard.clear();
        check!(sea, !sea.recalls(5 * MINUTE, storm), canaries_are_heard);
    }
}

#[test]
fn a_fall_that_the_canaries_do_not_share_is_recalled_for_in_that_lull() {
    for canaries_are_heard in [true, false] {
        let mut sea = promoted_in_a_lull();
        let canaries = sea.canaries();
        sea.unheard = if canaries_are_heard { set(&[]) } else { set(&canaries) };
        let health = |boat: &Boat| if boat.is_new() && !canaries.contains(&boat.id) { STORM } else { LULL };
        check!(sea, sea.recalls(if canaries_are_heard { 5 } else { 8 } * MINUTE, health), canaries_are_heard);
    }
}

/// The weather ends better than the baselines know, and the canaries are the first to say so.
#[test]
fn a_sick_release_is_not_promoted_in_the_moment_that_a_storm_clears() {
    for minutes_before in [0, 10] {
        let mut sea = after(&[(LULL, 90), (STORM, minutes_before)], TWO_STAGES);
        sea.sail(4 * MINUTE, storm);
        hear_only_the_canaries(&mut sea);
        sea.sail(MINUTE, scores(FAIR, SLIGHTLY_SICK));
        sea.unheard.clear();
        sea.sail(5 * MINUTE, scores(FAIR, SLIGHTLY_SICK));
        check!(sea, sea.is_recalled() && sea.percent() < 100.0, minutes_before);
    }
}

/// The last that shore heard of the other boats is from the storm, in which the release looked healthy.
#[test]
fn a_sick_release_is_not_promoted_while_the_other_boats_go_unheard_as_a_storm_clears() {
    let mut sea = after(&[(LULL, 90)], TWO_STAGES);
    sea.order(Order::Pause(NEW));
    sea.sail(8 * MINUTE, storm);
    hear_only_the_canaries(&mut sea);
    sea.sail(4 * MINUTE, scores(FAIR, SLIGHTLY_SICK));
    sea.order(Order::Resume(NEW));
    check!(sea, !sea.reaches(100.0, 4 * MINUTE, scores(FAIR, SLIGHTLY_SICK)));
}

/// Every baseline is a storm's. The storm clears two minutes into the soak, and shows the release to be sick.
fn as_a_long_storm_clears() -> Sea {
    let mut sea = after(&[(STORM, 90)], TWO_STAGES);
    sea.sail(2 * MINUTE, storm);
    sea
}

#[test]
fn a_sick_release_is_recalled_within_a_soak_of_a_long_storms_end() {
    let mut sea = as_a_long_storm_clears();
    check!(sea, sea.recalls(5 * MINUTE, scores(FAIR, SLIGHTLY_SICK)) && sea.percent() < 100.0);
}

#[test]
fn a_good_release_is_promoted_as_a_long_storm_clears() {
    let mut sea = as_a_long_storm_clears();
    check!(sea, sea.reaches(100.0, 5 * MINUTE, well));
}

#[test]
fn a_sick_release_is_not_promoted_in_the_moment_that_a_storm_returns() {
    let mut sea = as_a_long_storm_clears();
    sea.unheard = set(&sea.canaries());
    sea.sail(3 * MINUTE, scores(FAIR, SLIGHTLY_SICK));
    sea.sail(MINUTE, scores(0.80, 0.73));
    sea.unheard.clear();
    check!(sea, sea.recalls(5 * MINUTE, scores(0.80, 0.73)) && sea.percent() < 100.0);
}

#[test]
fn a_sick_release_is_not_promoted_while_a_shore_that_has_restarted_has_no_scores_to_compare_with() {
    let mut sea = as_a_long_storm_clears();
    sea.shore.restart();
    hear_only_the_canaries(&mut sea);
    check!(sea, !sea.reaches(100.0, 20 * MINUTE, scores(FAIR, SLIGHTLY_SICK)) && sea.has_alerted());
}

/// The other boats have only just started.
#[test]
fn an_answer_without_a_score_is_none() {
    let mut sea = as_a_long_storm_clears();
    sea.shore.restart();
    sea.restarting = all_but(&sea.canaries());
    check!(sea, !sea.reaches(100.0, 6 * MINUTE, scores(FAIR, SLIGHTLY_SICK)));
}

#[test]
fn silence_of_the_other_boats_holds_the_stage_and_alerts_until_they_are_heard() {
    for (weather, restarts) in [(STORM, false), (STORM, true), (LULL, false), (LULL, true)] {
        let mut sea = after(&[(LULL, 90)], TWO_STAGES);
        sea.sail(MINUTE, |_| weather);
        hear_only_the_canaries(&mut sea);
        sea.sail(MINUTE, |_| LULL);
        if restarts {
            sea.shore.restart();
        }
        check!(sea, !sea.reaches(100.0, 20 * MINUTE, |_| LULL) && sea.has_alerted(), (weather, restarts));
        sea.unheard.clear();
        check!(sea, sea.reaches(100.0, 2 * MINUTE, |_| LULL), (weather, restarts));
    }
}

/// The canaries score as they did, as they would on a good release in steady weather.
#[test]
fn unheard_weather_that_improves_by_just_the_drop_hides_no_sick_release() {
    let mut sea = after(&[(LULL, 90)], TWO_STAGES);
    sea.sail(2 * MINUTE, |_| LULL);
    hear_only_the_canaries(&mut sea);
    check!(sea, !sea.reaches(100.0, 5 * MINUTE, scores(FAIR, LULL)));
}

/// A storm begins as the canaries switch. Shore hears nothing of the other boats after the stage.
fn switched_in_an_unheard_storm() -> Sea {
    let mut sea = after(&[(FAIR, 90)], TWO_STAGES);
    hear_only_the_canaries(&mut sea);
    sea.sail(30, storm);
    sea
}

#[test]
fn canaries_that_fell_in_a_storm_recall_nothing_while_the_other_boats_are_cut_off() {
    let mut sea = switched_in_an_unheard_storm();
    check!(sea, !sea.recalls(18 * MINUTE, storm) && sea.has_alerted());
    sea.unheard.clear();
    sea.sail(3 * MINUTE, storm);
    sea.sail(10 * MINUTE, well);
    check!(sea, !sea.is_recalled() && sea.percent() == 100.0);
}

#[test]
fn a_sick_release_is_recalled_once_a_third_of_the_other_boats_are_heard_to_be_well() {
    let mut sea = switched_in_an_unheard_storm();
    sea.sail(6 * MINUTE, storm);
    sea.unheard.retain(|boat| boat % 3 != 0);
    check!(sea, sea.recalls(4 * MINUTE, scores(FAIR, STORM)));
}

/// The storm ends unheard, and the canaries stay low because the release is sick.
#[test]
fn a_sick_release_is_held_with_an_alert_until_the_other_boats_are_heard() {
    let mut sea = switched_in_an_unheard_storm();
    sea.sail(16 * MINUTE, scores(FAIR, STORM));
    check!(sea, sea.has_alerted());
    check!(sea, !sea.recalls(30 * MINUTE, scores(FAIR, STORM)) && sea.percent() < 25.0);
    sea.unheard.clear();
    check!(sea, sea.recalls(3 * MINUTE, scores(FAIR, STORM)));
}

/// A spell of high scores ends just after the stage, and every baseline keeps it.
#[test]
fn canaries_that_have_lost_no_more_than_the_other_boats_recall_nothing() {
    for (on_new, is_recalled) in [(LULL, false), (LULL - 0.05, true)] {
        let mut sea = after(&[(FAIR, 30)], TWO_STAGES);
        check!(sea, sea.recalls(10 * MINUTE, scores(LULL, on_new)) == is_recalled, on_new);
    }
}

/// The release scores the same in any weather, so it shows once the storm is over.
#[test]
fn a_sick_release_that_goes_straight_to_every_boat_is_noticed() {
    for (at_signing, minutes) in [(FAIR, 5), (STORM, 5), (STORM, 180)] {
        let mut sea = Sea::after(&[(FAIR, 60), (at_signing, minutes)])
            .begin(Plan { hold_back: Some(HoldBack::default()), ..plan(&[100.0]) });
        sea.sail(10 * MINUTE, scores(at_signing, STORM));
        check!(sea, sea.recalls(10 * MINUTE, scores(FAIR, STORM)), (at_signing, minutes));
    }
}

#[test]
fn it_is_noticed_with_no_holdback_too() {
    for at_signing in [FAIR, STORM] {
        let mut sea =
            Sea::after(&[(FAIR, 60), (at_signing, 5)]).begin(Plan { hold_back: None, ..plan(&[100.0]) });
        sea.sail(10 * MINUTE, scores(at_signing, STORM));
        let is_noticed = sea.recalls(10 * MINUTE, scores(FAIR, STORM)) || sea.alerts();
        check!(sea, is_noticed && !sea.is_complete(), at_signing);
    }
}

/// Three canaries of nine are too few for a recall. The storm takes every other boat down to just their score.
#[test]
fn a_sick_release_does_not_pass_when_a_storm_makes_the_scores_meet() {
    for restarts in [false, true] {
        let mut sea = after(&[(FAIR, 10)], TWO_STAGES);
        let harmed = sea.canaries()[..3].to_vec();
        sea.sail(5 * MINUTE, sick(|boat| harmed.contains(&boat)));
        check!(sea, !sea.reaches(100.0, 6 * MINUTE, |_| SICK) && !sea.is_recalled());
        if restarts {
            sea.shore.restart();
        }
        check!(sea, !sea.reaches(100.0, 30 * MINUTE, |_| SICK) && sea.alerts(), restarts);
    }
}
