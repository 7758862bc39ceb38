//! A few liars, or a few silent boats, neither recall a good release nor pass a sick one.

use driftnet_release::BoatId;
use driftnet_shore::*;

use crate::sea::*;

const THREE_CANARIES: &[f64] = &[1.5, 25.0, 100.0];

#[test]
fn silence_and_half_a_soak_never_promote() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    check!(sea, !sea.reaches(25.0, 150, well));
    let canaries = sea.canaries();
    sea.unheard = set(&canaries[3..]);
    check!(sea, !sea.reaches(25.0, 200, well));
    let awaited = sea.finding().evidence.awaited;
    check!(sea, canaries[3..].iter().all(|&boat| awaited.contains(&BoatId(boat))));
    sea.unheard.clear();
    check!(sea, sea.reaches(25.0, 2 * MINUTE, well));
}

#[test]
fn two_liars_among_nine_hide_no_sick_release() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    let liars = sea.canaries()[..2].to_vec();
    check!(sea, sea.recalls(3 * MINUTE, sick(|boat| !liars.contains(&boat))));
    let accusers = sea.shore.last_finding().comparison.unwrap().boats;
    check!(sea, sea.percent() == 4.5 && accusers.len() >= 3);
    check!(sea, accusers.iter().all(|boat| sea.canaries()[2..].contains(&boat.0)));
}

#[test]
fn two_liars_gain_nothing_by_silencing_the_other_canaries() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    let canaries = sea.canaries();
    let lie = sick(|boat| canaries[..2].contains(&boat));
    sea.shore.restart();
    sea.unheard = all_but(&canaries[..2]);
    sea.sail(2 * MINUTE, lie);
    sea.unheard = set(&canaries[2..]);
    sea.sail(3 * MINUTE, lie);
    check!(sea, !sea.is_recalled() && sea.percent() < 25.0);
}

#[test]
fn two_liars_gain_nothing_from_a_stage_that_adds_few_boats() {
    let mut sea = Sea::calm();
    sea.stage(NEW, 4.0);
    sea.stage(NEW, 5.0);
    let liars = sea.canaries()[..2].to_vec();
    sea.shore.restart();
    sea.unheard = sea.cohort(1).into_iter().filter(|boat| !liars.contains(boat)).collect();
    check!(sea, !sea.recalls(10 * MINUTE, sick(|boat| liars.contains(&boat))));
}

#[test]
fn boats_that_are_down_on_any_version_do_not_hold_a_rollout() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    let broken: Vec<_> = all_but(&sea.canaries()).into_iter().take(4).collect();
    sea.sail(100, down(&broken));
    let picks = Picks { labels: Default::default(), pin: names(&broken[..3]), exclude: Vec::new() };
    sea.order(Order::Stage(Staging {
        version: NEW,
        percent: 25.0,
        watch: Watch::default(),
        picks,
        named: None,
    }));
    check!(sea, sea.reaches(100.0, 7 * MINUTE, down(&broken)));
}

#[test]
fn one_silent_canary_of_three_costs_a_few_more_boats_and_never_the_next_stage() {
    for next in [25.0, 100.0] {
        let mut sea = Sea::rolling_out(plan(&[1.5, next]));
        sea.unheard = set(&sea.canaries()[..1]);
        check!(sea, sea.reaches(next, 25 * MINUTE, well), next);
        let before_the_next = sea.cohort(sea.shore.cohorts.len() - 2).len();
        check!(sea, (4..=6).contains(&before_the_next), before_the_next);
    }
}

#[test]
fn two_liars_of_three_canaries_are_outvoted_by_fresh_ones() {
    let mut sea = Sea::rolling_out(plan(THREE_CANARIES));
    let liars = sea.canaries()[..2].to_vec();
    check!(sea, sea.reaches(100.0, 30 * MINUTE, sick(|boat| liars.contains(&boat))));
    check!(sea, !sea.is_recalled() && sea.shore.cohorts.len() > 3);
}

#[test]
fn two_canaries_of_three_are_believed_if_shore_may_not_ask_a_fourth() {
    let mut sea = Sea::rolling_out(gated(THREE_CANARIES));
    let two = sea.canaries()[..2].to_vec();
    check!(sea, sea.recalls(5 * MINUTE, sick(|boat| two.contains(&boat))) && sea.percent() == 1.5);
}

#[test]
fn liars_all_over_the_fleet_do_not_hold_a_stage_that_has_a_few_more_than_its_share() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    check!(sea, sea.reaches(25.0, 7 * MINUTE, well));
    let inside = sea.cohort(1);
    let liars: Vec<_> = inside[..4].iter().copied().chain(all_but(&inside).into_iter().take(5)).collect();
    check!(sea, sea.reaches(100.0, 20 * MINUTE, down(&liars)));
}

#[test]
fn a_relay_that_passes_on_only_the_canaries_alarms_in_a_storm_recalls_nothing() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    sea.unheard = all_but(&sea.canaries());
    check!(sea, !sea.recalls(3 * MINUTE, storm));
    assert_eq!(sea.shore.missing_list.unhealthy.len(), 9);
    sea.unheard.clear();
    check!(sea, !sea.recalls(10 * MINUTE, storm));
}

/// Unheard is unknown: the other boats may be in a storm.
#[test]
fn silence_of_the_other_boats_delays_a_rollback_and_alerts() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    sea.unheard = all_but(&sea.canaries());
    check!(sea, !sea.recalls(15 * MINUTE, sick(|_| true)) && sea.alerts() && sea.percent() < 25.0);
    sea.unheard.clear();
    check!(sea, sea.recalls(2 * MINUTE, sick(|_| true)));
}

#[test]
fn the_last_few_to_be_heard_after_a_restart_get_a_release_recalled_or_raise_an_alert() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    check!(sea, sea.reaches(25.0, 7 * MINUTE, well));
    let far: Vec<_> = sea.cohort(1).into_iter().rev().take(6).collect();
    let island = sick(|boat| boat >= far[5]);
    sea.unheard = (far[5]..=BOATS).collect();
    sea.sail(4 * MINUTE, island);
    sea.shore.restart();
    sea.sail(3 * MINUTE, island);
    sea.unheard.clear();
    check!(sea, sea.recalls(5 * MINUTE, island) || sea.alerts());
}

#[test]
fn a_fall_in_the_last_soak_counts_though_shore_was_down_until_its_end() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    check!(sea, sea.reaches(100.0, 15 * MINUTE, well));
    let old_hands = sea.cohort(1);
    let newcomers = sick(|boat| !old_hands.contains(&boat));
    sea.unheard = all_but(&[]);
    sea.sail(8 * MINUTE, newcomers);
    sea.shore.restart();
    sea.unheard.clear();
    check!(sea, sea.recalls(3 * MINUTE, newcomers));
}

#[test]
fn canaries_that_have_lost_their_baselines_never_pass_a_sick_release() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    sea.sail(5, sick(|_| true));
    let now = sea.shore.time();
    sea.canaries().into_iter().for_each(|boat| sea.boat(boat).lose_baselines(now));
    sea.shore.restart();
    check!(sea, sea.recalls(20 * MINUTE, sick(|_| true)) && sea.percent() < 25.0);
}

#[test]
fn a_few_sick_canaries_are_settled_by_a_few_more_boats() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    let spared = sea.canaries()[3..].to_vec();
    let islands = sick(|boat| !spared.contains(&boat) && boat <= 2 * ISLAND);
    check!(sea, sea.recalls(738, islands) && sea.percent() <= 9.0);
}

/// Fresh boats that are well outvote the three, or else the stage is held for the operator.
#[test]
fn three_liars_among_nine_recall_nothing_and_hold_no_stage_in_silence() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    let liars = sea.canaries()[..3].to_vec();
    check!(sea, !sea.recalls(32 * MINUTE, sick(|boat| liars.contains(&boat))));
    check!(sea, sea.percent() < 25.0 && sea.alerts());
    check!(sea, (10..=9 + 32).contains(&sea.cohort(1).len()));
}

#[test]
fn a_soak_that_never_ends_alerts() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    sea.unheard = all_but(&[]);
    sea.sail(5 * MINUTE, well);
    check!(sea, !sea.has_alerted());
    sea.sail(16 * MINUTE, well);
    check!(sea, sea.alerts() && sea.percent() < 25.0);
}

#[test]
fn canaries_that_were_well_and_fell_silent_do_not_outvote_those_that_are_down() {
    let mut sea = Sea::rolling_out(gated(NINE_CANARIES));
    let canaries = sea.canaries();
    sea.sail(50, well);
    sea.dead = set(&canaries[3..]);
    check!(sea, sea.recalls(8 * MINUTE, sick(|_| true)));
}

#[test]
fn one_boat_outside_the_stage_cannot_pass_a_sick_release_off_as_weather() {
    let mut sea = Sea::calm();
    sea.stage(NEW, 1.5);
    let canaries = sea.canaries();
    let others: Vec<_> = all_but(&canaries).into_iter().take(3).collect();
    sea.shore.restart();
    sea.unheard = all_but(&[&canaries[..], &others].concat());
    let health = |boat: &Boat| if boat.is_new() || boat.id == others[0] { SICK } else { FAIR };
    // Three of 197 are too few to speak for the other boats, so shore holds the release and alerts.
    check!(sea, sea.recalls(15 * MINUTE, health) || sea.alerts());
    sea.unheard.clear();
    check!(sea, sea.recalls(3 * MINUTE, health));
}

#[test]
fn a_shore_that_is_cut_off_does_not_take_the_well_canaries_for_silent() {
    let mut sea = Sea::rolling_out(gated(NINE_CANARIES));
    let liars = sea.canaries()[..3].to_vec();
    let lie = sick(|boat| liars.contains(&boat));
    sea.sail(MINUTE, lie);
    sea.away = all_but(&[]);
    sea.sail(20 * MINUTE, lie);
    // The liars are the first to get through again.
    sea.away = all_but(&liars);
    sea.sail(200, lie);
    sea.away.clear();
    check!(sea, !sea.recalls(5 * MINUTE, lie));
}

#[test]
fn a_storm_holds_no_rollout_and_after_the_last_soak_only_alerts() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    check!(sea, sea.reaches(25.0, 12 * MINUTE, storm) && !sea.has_alerted());
    check!(sea, sea.sail_until(25 * MINUTE, well, Sea::is_complete).is_some());
    sea.sail(10 * MINUTE, well);
    sea.shore.restart();
    for islands in 1..=4 {
        sea.sail(MINUTE, |boat| if boat.id <= islands * ISLAND { SICK } else { FAIR });
    }
    check!(sea, !sea.recalls(15 * MINUTE, |_| SICK) && sea.alerts());
}

#[test]
fn in_the_last_soak_the_old_hands_tell_a_storm_from_a_late_sickness() {
    for is_sickness in [false, true] {
        let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
        check!(sea, sea.reaches(100.0, 15 * MINUTE, well));
        let old_hands = sea.cohort(1);
        sea.sail(100, well);
        let fall = |boat: &Boat| if !is_sickness || old_hands.contains(&boat.id) { SICK } else { FAIR };
        check!(sea, sea.recalls(5 * MINUTE, fall) == is_sickness, is_sickness);
    }
}

#[test]
fn the_earlier_stages_falling_late_is_no_recall_if_the_last_is_in_the_same_storm_unheard() {
    let mut sea = Sea::complete(plan(NINE_CANARIES));
    sea.unheard = all_but(&sea.cohort(1));
    check!(sea, !sea.recalls(10 * MINUTE, storm));
}

/// Shore looks for as long as boats run the version, so sooner or later chance alone puts a few falls together.
#[test]
fn after_the_last_soak_it_takes_the_lots_or_most_of_a_stage() {
    for (of_canaries, of_second, is_recalled) in [(2, 2, false), (4, 12, true), (5, 0, true), (0, 26, true)] {
        let mut sea = Sea::complete(plan(NINE_CANARIES));
        let first = sea.canaries();
        let second = sea.cohort(1).into_iter().filter(|boat| !first.contains(boat));
        let fallen: Vec<_> = first[..of_canaries].iter().copied().chain(second.take(of_second)).collect();
        check!(sea, sea.recalls(5 * MINUTE, down(&fallen)) == is_recalled, (of_canaries, of_second));
    }
}

/// Someone power-cycles these boats four times.
fn reboot(sea: &mut Sea, boats: &[u16]) {
    for _ in 0..4 {
        sea.sail(50, well);
        sea.restart_boats(boats.iter().copied());
    }
}

#[test]
fn reboots_of_the_canaries_cost_a_good_release_one_more_lot() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    let canaries = sea.canaries();
    reboot(&mut sea, &canaries);
    check!(sea, sea.sail_until(35 * MINUTE, well, Sea::is_complete).is_some());
    check!(sea, sea.shore.cohorts.len() == 4 && !sea.recalls(10 * MINUTE, well));
}

#[test]
fn neither_a_gate_nor_a_pause_saves_a_release_that_keeps_crashing_its_canaries() {
    for is_paused in [false, true] {
        let mut sea = Sea::rolling_out(Plan { gate: !is_paused, ..plan(NINE_CANARIES) });
        if is_paused {
            sea.order(Order::Pause(NEW));
        }
        for _ in 0..17 {
            sea.sail(MINUTE, well);
            sea.restart_boats(sea.running(NEW));
        }
        check!(sea, sea.is_recalled() && sea.shore.cohorts.len() == 1, is_paused);
    }
}

/// What is left of bug 7.15. Pinned boats on one failing power supply give the same reports.
#[test]
#[should_panic(expected = "it is not recalled")]
fn nor_one_that_keeps_crashing_pinned_canaries() {
    let picks = Picks { pin: names(&[1, 70, 140]), ..Picks::default() };
    let mut sea = Sea::rolling_out(Plan { picks, ..gated(THREE_CANARIES) });
    (0..6).for_each(|_| reboot(&mut sea, &[1, 70, 140]));
    assert!(sea.is_recalled(), "it is not recalled");
}

#[test]
fn under_a_gate_or_a_pause_they_hold_the_stage_and_alert() {
    for (is_pinned, is_paused) in [(false, false), (false, true), (true, false), (true, true)] {
        let pin = if is_pinned { names(&[1, 70, 140]) } else { Vec::new() };
        let picks = Picks { pin, ..Picks::default() };
        let mut sea = Sea::rolling_out(Plan { gate: !is_paused, picks, ..plan(THREE_CANARIES) });
        if is_paused {
            sea.order(Order::Pause(NEW));
        }
        let canaries = sea.canaries();
        (0..2).for_each(|_| reboot(&mut sea, &canaries));
        check!(sea, !sea.is_recalled() && sea.alerts() && sea.percent() == 1.5, (is_pinned, is_paused));

        // The next stage is a fresh lot.
        sea.order(Order::Promote(NEW));
        sea.sail(5, well);
        let staged = sea.cohort(1);
        reboot(&mut sea, &staged);
        check!(sea, sea.is_recalled(), (is_pinned, is_paused));
    }
}

#[test]
fn canaries_that_sail_out_of_range_in_their_soak_recall_nothing() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    sea.sail(2 * MINUTE, well);
    sea.dead = set(&sea.canaries()[..6]);
    check!(sea, !sea.recalls(20 * MINUTE, well) && sea.percent() < 25.0 && sea.has_alerted());
    sea.dead.clear();
    check!(sea, sea.reaches(25.0, 10 * MINUTE, well));
}

#[test]
fn a_release_that_kills_its_boats_in_their_soak_is_recalled_by_a_fresh_lot() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    for _ in 0..60 {
        let staged = sea.running(NEW);
        sea.dead = staged.into_iter().filter(|&boat| sea.boat(boat).ran_s >= 2 * MINUTE).collect();
        sea.sail(10, well);
    }
    check!(sea, sea.is_recalled() && sea.percent() < 25.0);
}

#[test]
fn a_gate_holds_up_no_recall_of_a_release_that_crashes_its_boats_as_they_load_it() {
    let mut sea = Sea::rolling_out(gated(NINE_CANARIES));
    sea.restarting = set(&sea.canaries());
    check!(sea, sea.recalls(3 * MINUTE, well));
}
