//! The boats' own tests of their scores and a whole shore together, in weather that changes around the first stage.

use std::time::Duration;

use crate::shore_alone::*;
use driftnet_lab::{seed::dice, sickness::noisy};
use driftnet_node::Cusum;
use driftnet_release::*;
use driftnet_shore::*;

const FAIR: f64 = 0.95;
const STORM: f64 = 0.70;
const LULL: f64 = 0.85;
const NOISE: f64 = 0.02;

struct Sea {
    shore: ShoreAlone,
    boats: Vec<Cusum>,
    samples: u64,
    unheard: Vec<u16>,
    /// They score on the new version as on the old.
    spared: Vec<u16>,
}

impl Sea {
    /// Every boat has had each of these scores for so many minutes, and the rollout has just begun.
    fn after(weather: &[(f64, u64)], stages: &[f64]) -> Self {
        let boats = (0..BOATS).map(|_| Cusum::default()).collect();
        let mut sea =
            Self { shore: ShoreAlone::new(), boats, samples: 0, unheard: Vec::new(), spared: Vec::new() };
        for &(score, minutes) in weather {
            (0..6 * minutes).for_each(|_| sea.sample(score, score));
        }
        sea.report();
        sea.shore.order(Order::Begin(NEW, Plan { stages: stages.into(), ..Plan::default() }));
        sea.shore.wait(2);
        sea.boats.iter_mut().for_each(|boat| boat.set_trial(NEW, Watch::default(), None));
        sea
    }

    /// A boat switches as soon as it is staged, and reports every half minute.
    fn sail(&mut self, minutes: u64, on_old: f64, on_new: f64) {
        for _ in 0..2 * minutes {
            (0..3).for_each(|_| self.sample(on_old, on_new));
            self.report();
            self.shore.wait(24);
        }
    }

    fn sample(&mut self, on_old: f64, on_new: f64) {
        self.samples += 1;
        let mut dice = dice(1, "scores", self.samples);
        for (boat, id) in self.boats.iter_mut().zip(1..) {
            let is_staged = self.shore.node.ledger().allows(&RELEASE.release, BoatId(id));
            let (version, score) = if is_staged { (NEW, on_new) } else { (Version::FACTORY, on_old) };
            let score = if self.spared.contains(&id) { on_old } else { score };
            boat.set_running(version);
            boat.sample(Some(noisy(score, NOISE, &mut dice)), Duration::from_secs(10));
        }
    }

    fn report(&mut self) {
        self.shore.reports.retain(|boat, _| !self.unheard.contains(&boat.0));
        let heard = (1..=BOATS).filter(|boat| !self.unheard.contains(boat));
        self.shore.hear(heard, |report| report.health = self.boats[usize::from(report.boat.0) - 1].health());
    }

    fn canaries(&self) -> Vec<u16> {
        self.shore.cohorts[0].1.iter().map(|boat| boat.0).collect()
    }

    fn hear_only_the_canaries(&mut self) {
        let canaries = self.canaries();
        self.unheard = (1..=BOATS).filter(|boat| !canaries.contains(boat)).collect();
    }

    /// The other boats report only if shore asks them to.
    fn sail_quietly(&mut self, minutes: u64, on_old: f64, on_new: f64) {
        for _ in 0..2 * minutes {
            self.hear_only_the_canaries();
            self.unheard.retain(|&boat| !self.shore.missing_list.awaited.contains(boat));
            let canaries = self.canaries();
            (0..3).for_each(|_| self.sample(on_old, on_new));
            self.report();
            self.shore.reports.retain(|boat, _| canaries.contains(&boat.0));
            self.shore.wait(24);
        }
    }

    fn has_alerted(&self) -> bool {
        let alerts = |it: &Entry| matches!(&it.action, AuditAction::Judged { finding, .. } if finding.alert);
        self.shore.view().audit.iter().any(alerts)
    }

    fn restart_the_boats(&mut self) {
        for boat in &mut self.boats {
            let saved = std::mem::take(boat).checkpoint(NEW);
            boat.set_trial(NEW, Watch::default(), saved);
        }
    }
}

/// The storm blew for two hours, and ended so many minutes before the stage. Shore then hears nobody for a while.
fn recalls_after_an_outage(minutes: u64) -> bool {
    let mut sea = Sea::after(&[(STORM, 120), (FAIR, minutes)], &[100.0]);
    sea.unheard = (1..=BOATS).collect();
    sea.sail(12, FAIR, 0.75);
    sea.unheard.clear();
    sea.sail(6, FAIR, 0.75);
    sea.shore.is_rolled_back()
}

#[test]
fn a_long_storm_that_is_over_excuses_no_fall_that_shore_hears_of_late() {
    assert!(recalls_after_an_outage(15) && recalls_after_an_outage(45), "I1");
}

#[test]
fn nor_one_on_boats_that_restart() {
    let mut sea = Sea::after(&[(STORM, 120), (FAIR, 30)], &[100.0]);
    sea.restart_the_boats();
    sea.sail(6, FAIR, 0.75);
    assert!(sea.shore.is_rolled_back(), "I1");
}

/// What is left of I1. So short a spell may have been luck.
#[test]
#[should_panic(expected = "I1")]
fn nor_does_one_that_has_only_just_ended() {
    assert!(recalls_after_an_outage(4), "I1");
}

#[test]
fn a_release_that_nearly_mends_a_fall_of_the_whole_fleet_is_not_recalled() {
    for score in [0.91, 0.915, 0.92] {
        let mut sea = Sea::after(&[(FAIR, 90), (STORM, 20)], &[4.5, 25.0, 100.0]);
        sea.sail(30, STORM, score);
        assert!(!sea.shore.is_rolled_back(), "I2: {score}");
    }
}

/// The canaries switched in a storm, and the rest once it had eased.
fn promoted_in_a_lull() -> Sea {
    let mut sea = Sea::after(&[(FAIR, 90), (STORM, 20)], &[4.5, 100.0]);
    sea.sail(1, STORM, STORM);
    sea.sail(16, LULL, LULL);
    assert_eq!(sea.shore.order(Order::Promote(NEW)), Some(Ok(())));
    sea.sail(1, LULL, LULL);
    sea
}

#[test]
fn a_storm_that_eases_and_returns_recalls_no_good_release() {
    let mut sea = promoted_in_a_lull();
    sea.sail(8, STORM, STORM);
    assert!(!sea.shore.is_rolled_back(), "I3");
}

/// They have no news, and so say nothing until they are asked.
#[test]
fn nor_while_the_canaries_last_word_is_from_the_lull() {
    let mut sea = promoted_in_a_lull();
    sea.unheard = sea.canaries();
    sea.sail(3, STORM, STORM);
    sea.unheard.clear();
    sea.sail(5, STORM, STORM);
    assert!(!sea.shore.is_rolled_back(), "I3");
}

#[test]
fn a_fall_that_the_canaries_do_not_share_is_recalled_for_in_that_lull() {
    for are_heard in [true, false] {
        let mut sea = promoted_in_a_lull();
        sea.spared = sea.canaries();
        sea.unheard = if are_heard { Vec::new() } else { sea.canaries() };
        sea.sail(if are_heard { 5 } else { 8 }, LULL, STORM);
        assert!(sea.shore.is_rolled_back(), "{are_heard}");
    }
}

/// The weather ends better than the baselines know, and the canaries are the first to say so.
#[test]
fn a_sick_release_is_not_promoted_in_the_moment_that_a_storm_clears() {
    for minutes_before in [0, 10] {
        let mut sea = Sea::after(&[(LULL, 90), (STORM, minutes_before)], &[4.5, 100.0]);
        sea.sail(8, STORM, STORM);
        let canaries = sea.canaries();
        sea.unheard = (1..=BOATS).filter(|boat| !canaries.contains(boat)).collect();
        sea.sail(1, FAIR, 0.88);
        sea.unheard.clear();
        sea.sail(5, FAIR, 0.88);
        assert!(sea.shore.percent() < 100.0, "I6: {minutes_before}");
    }
}

/// The other boats raise their alarms at once. The canaries' baselines are a storm's, so they are slower to tell of it.
#[test]
fn nor_in_the_moment_that_one_returns() {
    let mut sea = Sea::after(&[(STORM, 90)], &[4.5, 100.0]);
    sea.sail(2, STORM, STORM);
    sea.sail(5, FAIR, 0.88);
    sea.unheard = sea.canaries();
    sea.sail(1, 0.80, 0.73);
    sea.unheard.clear();
    sea.sail(5, 0.80, 0.73);
    assert!(sea.shore.percent() < 100.0, "I7");
}

/// The other boats' scores have begun to fall, and the first of them has raised its alarm. That is no storm yet.
#[test]
fn nor_in_the_moment_before_that() {
    let mut sea = Sea::after(&[(STORM, 90)], &[4.5, 100.0]);
    sea.sail(2, STORM, STORM);
    sea.sail(5, FAIR, 0.88);
    let canaries = sea.canaries();
    let others: Vec<_> = (1..=BOATS).filter(|boat| !canaries.contains(boat)).collect();
    sea.shore.hear(others.clone(), |report| {
        report.health.score = Some(Score::new(0.88));
        report.health.fell_at_s = (report.boat.0 == others[0]).then_some(400);
    });
    sea.sail(5, 0.80, 0.73);
    assert!(sea.shore.percent() < 100.0, "I7");
}

#[test]
fn nor_after_one_minute_of_scores_as_good_as_the_others() {
    let mut sea = Sea::after(&[(STORM, 90)], &[4.5, 100.0]);
    sea.sail(2, STORM, STORM);
    sea.sail(5, FAIR, 0.88);
    sea.sail(1, FAIR, FAIR);
    sea.sail(5, FAIR, 0.88);
    assert!(sea.shore.percent() < 100.0, "I7");
}

/// What is left of I7. They are the scores of a good release whose canaries had a squall.
#[test]
#[should_panic(expected = "I7")]
fn nor_after_four_minutes_of_them() {
    let mut sea = Sea::after(&[(STORM, 90)], &[4.5, 100.0]);
    sea.sail(2, STORM, STORM);
    sea.sail(5, FAIR, 0.88);
    sea.sail(4, FAIR, FAIR);
    sea.sail(5, FAIR, 0.88);
    assert!(sea.shore.percent() < 100.0, "I7");
}

/// Only the comparison of scores holds the stage, and after shore's restart the canaries are the first to be heard.
#[test]
fn nor_while_a_shore_that_has_restarted_has_no_scores_to_compare_with() {
    let mut sea = Sea::after(&[(STORM, 90)], &[4.5, 100.0]);
    sea.sail(2, STORM, STORM);
    sea.sail(5, FAIR, 0.88);
    assert!(sea.shore.percent() < 100.0);
    sea.shore.restart();
    let canaries = sea.canaries();
    sea.unheard = (1..=BOATS).filter(|boat| !canaries.contains(boat)).collect();
    sea.sail(2, FAIR, 0.88);
    sea.unheard.clear();
    sea.sail(5, FAIR, 0.88);
    assert!(sea.shore.percent() < 100.0, "I9");
}

/// The last that shore heard of the other boats is from the storm.
#[test]
fn nor_while_the_other_boats_go_unheard_as_a_storm_clears() {
    let mut sea = Sea::after(&[(LULL, 90)], &[4.5, 100.0]);
    sea.sail(8, STORM, STORM);
    let canaries = sea.canaries();
    sea.unheard = (1..=BOATS).filter(|boat| !canaries.contains(boat)).collect();
    sea.sail(4, FAIR, 0.88);
    assert!(sea.shore.percent() < 100.0, "I6");
}

#[test]
fn their_silence_after_a_storm_holds_the_stage_and_alerts_until_they_are_heard() {
    for restarts in [false, true] {
        let mut sea = Sea::after(&[(LULL, 90)], &[4.5, 100.0]);
        sea.sail(8, STORM, STORM);
        sea.hear_only_the_canaries();
        sea.sail(1, LULL, LULL);
        if restarts {
            sea.shore.restart();
        }
        sea.sail(20, LULL, LULL);
        assert!(sea.shore.percent() < 100.0 && sea.has_alerted(), "I6: {restarts}");
        sea.unheard.clear();
        sea.sail(2, LULL, LULL);
        assert_eq!(sea.shore.percent(), 100.0);
    }
}

#[test]
fn so_it_does_after_a_restart_if_the_canaries_had_scored_less() {
    let mut sea = Sea::after(&[(STORM, 90)], &[4.5, 100.0]);
    sea.sail(2, STORM, STORM);
    sea.sail(5, FAIR, 0.88);
    sea.shore.restart();
    sea.hear_only_the_canaries();
    sea.sail(20, FAIR, 0.88);
    assert!(sea.shore.percent() < 100.0 && sea.has_alerted(), "I9");
}

/// They have only just started.
#[test]
fn an_answer_without_a_score_is_none() {
    let mut sea = Sea::after(&[(STORM, 90)], &[4.5, 100.0]);
    sea.sail(2, STORM, STORM);
    sea.sail(5, FAIR, 0.88);
    sea.shore.restart();
    sea.hear_only_the_canaries();
    sea.shore.hear(sea.unheard.clone(), |report| report.health.score = None);
    sea.sail(2, FAIR, 0.88);
    assert!(sea.shore.percent() < 100.0, "I9");
}

/// No boat falls, so only the canaries' rise tells of the change.
#[test]
fn as_a_long_storm_clears_shore_asks_the_other_boats_and_goes_by_their_answers() {
    for (on_new, is_promoted) in [(0.88, false), (FAIR, true)] {
        let mut sea = Sea::after(&[(STORM, 90)], &[4.5, 100.0]);
        sea.sail(2, STORM, STORM);
        sea.sail_quietly(5, FAIR, on_new);
        assert_eq!(sea.shore.percent() == 100.0, is_promoted, "I6");
    }
}

#[test]
fn in_steady_weather_boats_that_are_away_hold_nothing_up() {
    for restarts in [false, true] {
        let mut sea = Sea::after(&[(FAIR, 90)], &[4.5, 100.0]);
        sea.hear_only_the_canaries();
        sea.sail(2, FAIR, FAIR);
        if restarts {
            sea.shore.restart();
        }
        sea.sail(6, FAIR, FAIR);
        assert_eq!(sea.shore.percent(), 100.0, "{restarts}");
    }
}

/// The canaries score as they did, and so shore has just the reports of a good release in steady weather.
#[test]
#[should_panic(expected = "I10")]
fn unheard_weather_that_improves_by_just_the_drop_hides_no_sick_release() {
    let mut sea = Sea::after(&[(LULL, 90)], &[4.5, 100.0]);
    sea.sail(2, LULL, LULL);
    sea.hear_only_the_canaries();
    sea.sail(5, FAIR, LULL);
    assert!(sea.shore.percent() < 100.0, "I10");
}

/// The canaries fall in a storm and then switch. Shore hears nothing of the other boats after the stage.
fn switched_in_an_unheard_storm() -> Sea {
    let mut sea = Sea::after(&[(FAIR, 90)], &[4.5, 100.0]);
    sea.hear_only_the_canaries();
    for boat in &mut sea.boats {
        (0..3).for_each(|_| boat.sample(Some(STORM), Duration::from_secs(10)));
    }
    sea
}

#[test]
fn canaries_that_fell_before_they_switched_recall_nothing_while_the_other_boats_are_cut_off() {
    let mut sea = switched_in_an_unheard_storm();
    sea.sail(18, STORM, STORM);
    assert!(!sea.shore.is_rolled_back() && sea.has_alerted(), "L3");
    sea.unheard.clear();
    sea.sail(3, STORM, STORM);
    sea.sail(10, FAIR, FAIR);
    assert!(!sea.shore.is_rolled_back() && sea.shore.percent() == 100.0);
}

#[test]
fn but_they_do_once_three_of_those_are_heard_to_be_well() {
    let mut sea = switched_in_an_unheard_storm();
    sea.sail(6, STORM, STORM);
    sea.unheard.drain(..3);
    sea.sail(4, FAIR, STORM);
    assert!(sea.shore.is_rolled_back());
}

/// What that costs: the storm ends unheard, and the canaries stay low because the release is sick.
#[test]
fn a_sick_release_is_then_held_with_an_alert_until_they_are() {
    let mut sea = switched_in_an_unheard_storm();
    sea.sail(16, FAIR, STORM);
    assert!(sea.has_alerted());
    sea.sail(30, FAIR, STORM);
    assert!(!sea.shore.is_rolled_back() && sea.shore.cohorts.len() == 1);
    sea.unheard.clear();
    sea.sail(3, FAIR, STORM);
    assert!(sea.shore.is_rolled_back());
}

#[test]
#[should_panic(expected = "L3")]
fn their_silence_delays_its_recall_by_four_minutes_at_most() {
    let mut sea = switched_in_an_unheard_storm();
    sea.sail(5, FAIR, STORM);
    assert!(sea.shore.is_rolled_back(), "L3");
}

#[test]
fn and_those_that_fell_after_it_wait_four_minutes_for_them() {
    let mut sea = Sea::after(&[(FAIR, 90)], &[4.5, 100.0]);
    sea.hear_only_the_canaries();
    sea.sail(5, FAIR, STORM);
    assert!(sea.shore.is_rolled_back());
}

/// A spell of high scores ends just after the stage. The other boats have given it up, and the canaries' baselines keep it.
fn recalls_after_a_spell(on_new: f64) -> bool {
    let mut sea = Sea::after(&[(FAIR, 30)], &[4.5, 100.0]);
    for _ in 0..20 {
        sea.shore.hear(1..=BOATS, |report| {
            let is_staged = report.state.running == Some(NEW);
            report.health.score = Some(Score::new(if is_staged { on_new } else { LULL }));
            report.health.baseline = Some(Score::new(if is_staged { FAIR } else { LULL }));
            report.health.fell_at_s = is_staged.then_some(20);
        });
        sea.shore.wait(24);
    }
    sea.shore.is_rolled_back()
}

#[test]
fn canaries_that_have_lost_no_more_than_the_other_boats_recall_nothing() {
    assert!(!recalls_after_a_spell(LULL), "I11");
    assert!(recalls_after_a_spell(LULL - 0.05));
}
