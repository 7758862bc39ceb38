//! Whole rollouts of 120 boats over the real radio, with the command's default stages and soak.

use driftnet_lab::{
    director::Outcome,
    history::Happening,
    scenario::{Point, Scenario},
    sim,
};
use driftnet_shore::{AuditAction, Ending};

use crate::{
    common,
    simulated::{RADIOS, event},
};

const BOATS: u32 = 120;
const HOLD_BACK: &str = "hold_back = { percent = 5, for = '24h' }";
const RECALLED: &str = "running = 1\nrolled_back = [2]";

/// Version 2 is published at six minutes, and left to shore. The fleet is four hops deep.
#[track_caller]
fn roll_out(radio: &str, minutes: u32, release: &str, rollout: &str, events: &str, expect: &str) -> Outcome {
    let points: Vec<Point> =
        (0..BOATS).map(|at| [0.3 + f64::from(at / 8) * 0.2, f64::from(at % 8) * 0.2 - 0.7]).collect();
    let text = format!(
        "warm_up = '20s'\nlimit = '{minutes}m'\nsettled_for = '{minutes}m'\n\
         fleet = {{ positions = '', model = '200kB', score_spread = 0.01 }}\nradio = {{ {radio} }}\n{}{}{events}\
         [expect]\n{expect}",
        event("at = '6m'", "publish", &format!("version = 2\ndelta = '50kB'\n{release}")),
        event("after = '0s'", "rollout", &format!("version = 2\n{rollout}")),
    );
    let outcome = sim::run(&Scenario::parse(&text, common::chart(&points)).unwrap(), sim::Options::default());
    let outcome = outcome.unwrap();
    assert!(
        outcome.report.passed(),
        "{radio}, {release}: {:?}\n{}",
        outcome.report.unmet,
        verdicts(&outcome)
    );
    outcome
}

fn audited(outcome: &Outcome) -> impl Iterator<Item = (f64, &AuditAction)> {
    outcome.history.iter().filter_map(|line| match &line.event {
        Happening::Audit { action, .. } => Some((line.t, action)),
        _ => None,
    })
}

fn verdicts(outcome: &Outcome) -> String {
    let line = |(t, action): (f64, &AuditAction)| match action {
        AuditAction::Judged { percent, finding } => {
            Some(format!("{t:.0} s at {percent}%, alert {}: {}\n", finding.alert, finding.reason))
        }
        _ => None,
    };
    audited(outcome).filter_map(line).collect()
}

#[track_caller]
fn assert_no_alert(outcome: &Outcome) {
    let alerts = |(_, action): (f64, &AuditAction)| match action {
        AuditAction::Judged { finding, .. } => finding.alert,
        other => matches!(other, AuditAction::Alerted(_)),
    };
    assert!(!audited(outcome).any(alerts), "{}", verdicts(outcome));
}

fn time_of(outcome: &Outcome, test: impl Fn(&AuditAction) -> bool) -> f64 {
    audited(outcome).find(|(_, action)| test(action)).expect("the audit log has it").0
}

/// A storm of three minutes comes every five, in turn over the whole fleet and over its far part, so every stage has one.
fn storms() -> String {
    let storm = |number: u32| {
        let boats = ["all", "group:east"][number as usize % 2];
        event(
            &format!("at = '{}m'", 7 + 5 * number),
            "weather",
            &format!("boats = '{boats}'\nby = -0.25\nover = '30s'"),
        ) + &event("after = '3m'", "weather", "by = 0\nover = '30s'")
    };
    (0..9).map(storm).collect()
}

#[test]
fn storms_at_every_stage_neither_recall_nor_hold_a_good_release() {
    for radio in RADIOS {
        let expect = "rolled_back = []\nrollout_within = { version = 2, time = '35m' }";
        assert_no_alert(&roll_out(radio, 55, "", HOLD_BACK, &storms(), expect));
    }
}

#[test]
fn storms_at_every_stage_hide_no_sick_release() {
    for radio in RADIOS {
        let expect = format!("{RECALLED}\never_ran_at_most = {{ version = 2, boats = 30 }}");
        let at_once = roll_out(radio, 55, "health = 0.88", HOLD_BACK, &storms(), &expect);
        let is_switch = |event: &Happening| matches!(event, Happening::Activated { .. });
        assert!(at_once.history.iter().all(|line| !is_switch(&line.event) || line.t < 30.0 * 60.0));
        roll_out(radio, 55, "health = 0.88\nsick_after = '1m'", HOLD_BACK, &storms(), &expect);
    }
}

/// The onset is the same on every boat, as with a model that fails at dusk, so the canaries give no early warning.
#[test]
fn a_fall_six_hours_after_the_last_stage_is_recalled_and_a_storm_before_it_is_not() {
    let storm = event("at = '3h'", "weather", "by = -0.3") + &event("after = '30m'", "weather", "by = 0");
    let outcome = roll_out(RADIOS[1], 400, "health = 0.6\nsick_after = '6h'", HOLD_BACK, &storm, RECALLED);
    let complete = time_of(&outcome, |it| *it == AuditAction::Ended(Ending::Complete));
    let recalled = time_of(&outcome, |it| matches!(it, AuditAction::RolledBack { .. }));
    assert!(complete < 3600.0 && (6.0 * 3600.0..6.5 * 3600.0).contains(&recalled), "{}", verdicts(&outcome));
}

/// One boat in five has the hardware that the release sickens, and they are spread through the fleet.
#[test]
fn a_sickness_on_one_kind_of_hardware_is_recalled_before_the_last_stage() {
    let kind: Vec<_> = (1..=BOATS).step_by(5).map(|boat| format!("boat{boat}")).collect();
    for radio in RADIOS {
        let expect = format!("{RECALLED}\never_ran_at_most = {{ version = 2, boats = 62 }}");
        roll_out(radio, 40, &format!("health = 0.6\nsick = {kind:?}"), HOLD_BACK, "", &expect);
    }
}

/// The first boats fall only once the rollout is complete, and most of their neighbours stay well.
#[test]
fn a_late_sickness_of_a_third_of_the_boats_is_recalled() {
    let release = "health = 0.7\nsick = 'random:33%'\nsick_after = '25m'";
    let outcome = roll_out(RADIOS[1], 60, release, HOLD_BACK, "", RECALLED);
    let complete = time_of(&outcome, |it| *it == AuditAction::Ended(Ending::Complete));
    assert!(complete < time_of(&outcome, |it| matches!(it, AuditAction::RolledBack { .. })));
}

/// The squall comes as the first boats have recovered from the revert, and the rest are still leaving out low scores.
#[test]
fn a_squall_just_after_a_revert_does_not_recall_the_version_before() {
    for delay_s in [40, 55, 70] {
        let events = event("ended = 2", "publish", "version = 3\ndelta = '10kB'")
            + &event("after = '0s'", "stage", "version = 3\npercent = 100")
            + &event("after = '2m'", "rollback", "version = 3")
            + &event(&format!("after = '{delay_s}s'"), "weather", "by = -0.1\nover = '45s'");
        roll_out(RADIOS[1], 45, "", "", &events, "running = 2\nrolled_back = [3]");
    }
}

fn a_tenth_reboot_each_minute(minutes: usize) -> String {
    (event("after = '50s'", "power-cut", "boats = 'random:10%'")
        + &event("after = '10s'", "start", "boats = 'same'"))
        .repeat(minutes)
}

#[test]
fn a_tenth_of_the_fleet_rebooting_each_minute_holds_up_no_good_release() {
    for radio in RADIOS {
        let expect = "rolled_back = []\nrollout_within = { version = 2, time = '40m' }";
        // With no boat held back, nothing shows after the last stage that the reboots are not the release's, so it may alert.
        roll_out(radio, 55, "", "", &a_tenth_reboot_each_minute(45), &format!("running = 2\n{expect}"));
        assert_no_alert(&roll_out(radio, 55, "", HOLD_BACK, &a_tenth_reboot_each_minute(45), expect));
    }
}

#[test]
fn a_tenth_of_the_fleet_rebooting_each_minute_hides_no_sick_release() {
    let expect = format!("{RECALLED}\never_ran_at_most = {{ version = 2, boats = 30 }}");
    roll_out(RADIOS[0], 30, "health = 0.8", "", &a_tenth_reboot_each_minute(20), &expect);
}

#[test]
fn held_back_boats_have_the_bytes_and_switch_when_their_time_is_up() {
    let expect = "running = 2\nrolled_back = []\ndelivered_within = { version = 2, time = '5m' }";
    let outcome = roll_out(RADIOS[1], 60, "", "hold_back = { percent = 5, for = '30m' }", "", expect);
    let last_stage = time_of(&outcome, |it| matches!(it, AuditAction::Staged { percent: 100.0, .. }));
    let switches =
        outcome.history.iter().filter(|it| matches!(it.event, Happening::Activated { version: 2, .. }));
    let late: Vec<_> = switches.map(|line| line.t - last_stage).filter(|&after| after > 600.0).collect();
    assert!(late.len() == 6 && late.iter().all(|after| (1800.0..1900.0).contains(after)), "{late:?}");
}
