//! A boat keeps the levels, the soak and the fall of each version apart, so that later news can still be applied to them.

use driftnet_verdict::*;

use crate::{
    fleet::WELL,
    voyage::{Vessel, Voyage},
};

const CANARIES: &[u16] = &[1, 2, 3];

fn lower(name: &str, drop: f64) -> Metric {
    Metric { name: name.to_owned(), better: Better::Lower, drop }
}

/// The value for each version, from the first on.
fn by_version(values: &[f64]) -> impl Fn(&Vessel) -> f64 + Copy {
    move |boat| values[boat.version as usize - 1]
}

fn latencies(values: &[f64]) -> impl Fn(&Vessel) -> Vec<(&'static str, f64)> + Copy {
    move |boat| vec![(Metric::SCORE, WELL), ("latency", by_version(values)(boat))]
}

#[track_caller]
fn assert_verdict(voyage: &Voyage, version: u64, is_good: bool) {
    let verdict = voyage.verdict(version);
    assert!(
        if is_good { verdict == Verdict::Promote } else { voyage.is_sick(version) },
        "{is_good}: {verdict:?}"
    );
}

#[test]
fn a_rollback_takes_a_version_that_every_boat_ran_out_of_the_next_ones_baseline() {
    for (on_three, rolled_back_after_s) in [(0.1, 0), (0.1, 40), (WELL, 0), (WELL, 40)] {
        let (mut voyage, scores) = (Voyage::new(12), [WELL, 0.1, on_three]);
        voyage.stage_all(2);
        voyage.sail(120, by_version(&scores));
        voyage.pin(3, CANARIES);
        if rolled_back_after_s > 0 {
            voyage.sail(rolled_back_after_s, by_version(&scores));
        }
        voyage.roll_back(2);
        voyage.sail(320, by_version(&scores));
        assert_verdict(&voyage, 3, on_three == WELL);
    }
}

#[test]
fn a_rollback_of_the_version_before_excuses_no_fall_in_the_soak() {
    for (on_two, later) in [(0.93, 0.1), (0.93, 0.88), (0.9, 0.1), (0.93, 0.93), (0.9, 0.9)] {
        let mut voyage = Voyage::new(8);
        voyage.stage_all(2);
        voyage.sail(400, |_| WELL);
        voyage.sail(900, |_| on_two);
        voyage.stage_all(3);
        voyage.sail(10, |_| on_two);
        voyage.roll_back(2);
        voyage.sail(150, |_| on_two);
        assert_eq!(voyage.recalls(3, 400, |_| later), later < on_two, "from {on_two} to {later}");
    }
}

#[test]
fn nor_do_the_other_boats_of_a_sick_release_lower_the_baseline_of_its_fix() {
    for on_three in [0.1, WELL] {
        let (mut voyage, scores) = (Voyage::new(12), [WELL, 0.1, on_three]);
        voyage.pin(2, &Vec::from_iter(1..=9));
        voyage.sail(120, by_version(&scores));
        voyage.pin(3, CANARIES);
        voyage.sail(320, by_version(&scores));
        assert_verdict(&voyage, 3, on_three == WELL);
    }
}

#[test]
fn a_score_that_went_with_a_restart_holds_a_stage_and_is_no_fault_of_the_model() {
    for restarts in [true, false] {
        let mut voyage = Voyage::new(12);
        voyage.pin(2, CANARIES);
        voyage.sail(320, |_| WELL);
        (1..=12).filter(|_| restarts).for_each(|boat| voyage.crash(boat));
        voyage.sail_with(400, |_| vec![("scor", WELL)]);
        assert!(voyage.is_sick(2) != restarts && voyage.verdict(2) != Verdict::Promote);
    }
}

#[test]
fn nor_is_it_taken_for_a_health_command_that_cannot_be_started() {
    let mut voyage = Voyage::new(8);
    voyage.stage_all(2);
    voyage.sail(60, |_| WELL);
    (1..=8).for_each(|boat| voyage.crash(boat));
    for _ in 0..60 {
        voyage.sail_with(10, |_| vec![("scor", WELL)]);
        assert!(!voyage.is_sick(2) && voyage.verdict(2) != Verdict::Promote, "{:?}", voyage.verdict(2));
    }
}

#[test]
fn a_storm_that_got_one_version_rolled_back_does_not_recall_the_next() {
    let mut voyage = Voyage::new(12);
    voyage.stage_all(2);
    voyage.sail(120, |_| 0.7);
    voyage.pin(3, CANARIES);
    voyage.sail(40, |_| 0.7);
    voyage.roll_back(2);
    assert!(!voyage.recalls(3, 400, |_| 0.7));
    assert_verdict(&voyage, 3, true);
}

#[test]
fn a_fix_that_names_a_new_metric_is_measured_against_the_last_version_that_passed() {
    for (fix, latency) in [(3, 400.0), (4, 400.0), (3, 40.0)] {
        let mut voyage = Voyage::new(12);
        for version in 2..fix {
            voyage.pin(version, CANARIES);
            voyage.sail_with(120, latencies(&[40.0, 400.0, 400.0]));
        }
        voyage.metrics.push(lower("latency", 20.0));
        voyage.pin(fix, CANARIES);
        voyage.sail_with(320, latencies(&[40.0, 400.0, latency, latency]));
        assert_verdict(&voyage, fix, latency == 40.0);
    }
}

#[test]
fn a_haze_before_a_switch_excuses_itself_and_no_collapse() {
    for (haze_s, on_three) in [(100, 0.1), (900, 0.1), (100, 0.9), (900, 0.9)] {
        let mut voyage = Voyage::new(8);
        voyage.stage_all(2);
        voyage.sail(400, |_| WELL);
        voyage.sail(haze_s, |_| 0.9);
        voyage.stage_all(3);
        assert_eq!(voyage.recalls(3, 400, |_| on_three), on_three == 0.1, "after {haze_s} s");
    }
}

#[test]
fn a_fix_for_every_boat_is_recalled_if_it_does_not_help_in_time() {
    for on_three in [0.1, WELL] {
        let mut voyage = Voyage::new(8);
        voyage.stage_all(2);
        voyage.sail(60, |_| 0.1);
        voyage.stage_all(3);
        assert!(!voyage.recalls(3, 200, |_| 0.1));
        assert_eq!(voyage.recalls(3, 200, |_| on_three), on_three == 0.1);
    }
}

#[test]
fn a_revert_takes_up_the_first_soak_of_a_sick_version() {
    for (ran_s, on_two) in [(10, 0.1), (60, 0.1), (10, WELL)] {
        let (mut voyage, scores) = (Voyage::new(8), [WELL, on_two, 0.1]);
        voyage.stage_all(2);
        voyage.sail(ran_s, by_version(&scores));
        voyage.stage_all(3);
        voyage.sail(100, by_version(&scores));
        voyage.roll_back(3);
        // The score is a moving average, and takes a while to recover.
        assert!(!voyage.recalls(2, 200, |_| 0.1));
        assert_eq!(voyage.recalls(2, 300, by_version(&scores)), on_two == 0.1, "after {ran_s} s");
    }
}

#[test]
fn a_metric_that_is_named_late_does_not_blame_the_weather_on_the_earlier_boats() {
    let mut voyage = Voyage::new(12);
    voyage.pin(2, CANARIES);
    voyage.sail_with(320, latencies(&[40.0, 40.0]));
    voyage.sail_with(320, latencies(&[90.0, 90.0]));
    voyage.metrics.push(lower("latency", 20.0));
    voyage.stage_all(2);
    voyage.sail_with(320, latencies(&[90.0, 90.0]));
    assert_verdict(&voyage, 2, true);
}

/// See journal/bugs/6.28.
#[test]
#[should_panic(expected = "at a latency of 400")]
fn a_metric_that_is_named_after_a_boat_has_switched_is_judged_on_it_too() {
    for latency in [40.0, 400.0] {
        let mut voyage = Voyage::new(10);
        voyage.pin(2, &[1, 2, 3, 4, 5]);
        voyage.sail_with(320, latencies(&[40.0, latency]));
        voyage.metrics.push(lower("latency", 20.0));
        voyage.stage(2, 6, &[6], Style::ByHand);
        voyage.sail_with(320, |boat| latencies(&[40.0, if boat.id.0 == 6 { 40.0 } else { latency }])(boat));
        assert_eq!(voyage.verdict(2) == Verdict::Promote, latency == 40.0, "at a latency of {latency}");
    }
}

#[test]
fn the_later_boats_answer_for_a_metric_that_the_earlier_have_no_baseline_of() {
    for latency in [40.0, 400.0] {
        let mut voyage = Voyage::new(10);
        let health = |boat: &Vessel| vec![(Metric::SCORE, WELL), ("lag", by_version(&[40.0, latency])(boat))];
        voyage.pin(2, &[1, 2, 3, 4, 5, 6, 7, 8]);
        voyage.sail_with(320, health);
        voyage.metrics.push(lower("lag", 20.0));
        voyage.stage_all(2);
        voyage.sail_with(320, health);
        assert_eq!(voyage.verdict(2) == Verdict::Promote, latency == 40.0);
    }
}

#[test]
fn canaries_that_were_drawn_by_lot_may_begin_to_give_a_score() {
    for latency in [40.0, 400.0] {
        let mut voyage = Voyage::new(60);
        let health = |boat: &Vessel| latencies(&[40.0, latency])(boat).split_off((boat.version == 1).into());
        voyage.metrics.push(lower("latency", 20.0));
        voyage.sail_with(600, health);
        voyage.stage(2, 9, &[], Style::Rollout { hold_back: 0 });
        voyage.sail_with(320, health);
        assert_verdict(&voyage, 2, latency == 40.0);
    }
}

/// What the parser makes of `miss_rate = 0.2`.
fn lone_miss_rate(value: f64) -> Vec<(&'static str, f64)> {
    let names = ["miss_rate", Metric::SCORE, Metric::SCORE_IS_A_COPY].into_iter();
    names.take(if value > 1.0 { 1 } else { 3 }).map(|it| (it, value)).collect()
}

#[test]
fn a_lone_metric_in_which_lower_is_better_is_no_score() {
    for (once, on_two) in [(0.2, 0.05), (0.2, 0.4), (1.2, 0.05), (1.2, 0.4)] {
        let mut voyage = Voyage::new(12);
        let health = |boat: &Vessel| lone_miss_rate(by_version(&[0.2, on_two])(boat));
        voyage.metrics.push(lower("miss_rate", 0.03));
        voyage.sail_with(600, health);
        voyage.sail_with(10, |_| lone_miss_rate(once));
        voyage.pin(2, CANARIES);
        for _ in 0..32 {
            voyage.sail_with(10, health);
            assert!(on_two > 0.2 || !voyage.is_sick(2), "after one sample of {once}");
        }
        assert_verdict(&voyage, 2, on_two < 0.2);
    }
}

#[test]
fn a_true_score_counts_even_if_it_equals_the_other_metric() {
    let mut voyage = Voyage::new(12);
    let health = |boat: &Vessel| vec![(Metric::SCORE, by_version(&[WELL, 0.0])(boat)), ("errors", 0.0)];
    voyage.metrics.push(lower("errors", 1.0));
    voyage.sail_with(600, health);
    voyage.pin(2, CANARIES);
    voyage.sail_with(400, health);
    assert_verdict(&voyage, 2, false);
}

#[test]
fn a_release_that_gives_up_a_true_score_for_a_lone_metric_does_not_pass() {
    let mut voyage = Voyage::new(12);
    voyage.metrics.push(lower("miss_rate", 0.03));
    voyage.sail_with(600, |_| vec![(Metric::SCORE, WELL), ("miss_rate", 0.2)]);
    voyage.pin(2, CANARIES);
    voyage.sail_with(400, |boat| match boat.version {
        1 => vec![(Metric::SCORE, WELL), ("miss_rate", 0.2)],
        _ => lone_miss_rate(0.2),
    });
    assert_ne!(voyage.verdict(2), Verdict::Promote);
}

#[test]
fn a_lone_metric_that_is_named_late_leaves_no_score_to_wait_for() {
    let mut voyage = Voyage::new(12);
    (1..=12).for_each(|boat| voyage.start_afresh(boat));
    voyage.sail_with(600, |_| lone_miss_rate(0.2));
    voyage.pin(2, CANARIES);
    voyage.sail_with(320, |_| lone_miss_rate(0.2));
    voyage.metrics.push(lower("miss_rate", 0.03));
    voyage.stage_all(2);
    voyage.sail_with(320, |_| lone_miss_rate(0.2));
    assert_verdict(&voyage, 2, true);
}
