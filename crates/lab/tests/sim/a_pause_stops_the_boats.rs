//! A dozen boats, four hops deep, whose rollout the operator pauses after they have been staged.

use driftnet_lab::{director::Outcome, history::Happening, scenario::Scenario, sim};
use driftnet_shore::AuditAction;

use crate::simulated::{RADIOS, Run, event, scenario};

const PAUSE: u32 = 200;
const DUSK: u32 = 300;
const RESUME: u32 = 2400;

fn at(seconds: u32, action: &str, keys: &str) -> String {
    event(&format!("at = '{seconds}s'"), action, keys)
}

fn play(radio: &str, events: &[String], expect: &str) -> Run {
    let mut scenario = scenario(&format!("{radio}\nloss = 0.2"), events, expect);
    scenario.limit.0 *= 4;
    let Outcome { report, history } =
        sim::run(&Scenario { seed: 5, ..scenario }, Default::default()).unwrap();
    assert!(report.passed(), "{radio}\n{report:#?}");
    Run { report, history }
}

/// When each boat first ran the version.
fn switches(run: &Run, version: u32) -> Vec<f64> {
    let is_a_load = |it: &Happening| matches!(it, Happening::Running { version: it, .. } if *it == version);
    let first = |boat| run.times(Some(&format!("boat{boat}")), is_a_load).first().copied();
    let mut times = Vec::from_iter((1..=12).filter_map(first));
    times.sort_by(f64::total_cmp);
    times
}

/// Every boat is staged by day, and would switch at dusk. The pause comes between the two, and then `more`.
fn paused_by_day(stages: &str, more: &[String]) -> Vec<String> {
    let by_day = [
        at(0, "may-switch", "boats = 'all'\nreply = 'no'"),
        at(0, "publish", "version = 2\ndelta = '1MB'"),
        at(
            100,
            "rollout",
            &format!(
                "version = 2\nstages = {stages}\nsoak = '1m'\nhold_back = {{ percent = 0, for = '1h' }}"
            ),
        ),
        at(PAUSE, "pause-rollout", "version = 2"),
        at(DUSK, "may-switch", "boats = 'all'\nreply = 'yes'"),
    ];
    [&by_day[..], more].concat()
}

fn resume() -> String {
    at(RESUME, "resume-rollout", "version = 2")
}

#[track_caller]
fn all_switch_after_the_resume(run: &Run) {
    let switches = switches(run, 2);
    assert!(switches.len() == 12 && switches[0] > RESUME.into(), "{switches:?}");
}

#[test]
fn no_boat_switches_until_the_resume_and_that_counts_against_nothing() {
    for radio in RADIOS {
        let run = play(radio, &paused_by_day("[25, 100]", &[resume()]), "running = 2");
        all_switch_after_the_resume(&run);
        let alerts = |it: &Happening| matches!(it, Happening::Audit { action: AuditAction::Judged { finding, .. }, .. } if finding.alert);
        assert!(run.times(Some("shore"), alerts).is_empty(), "{radio}");
    }
}

#[test]
fn turns_stand_still_in_a_pause() {
    let events = [
        at(0, "publish", "version = 2\ndelta = '1MB'"),
        at(
            190,
            "rollout",
            "version = 2\nstages = [100]\nsoak = '2m'\nhold_back = { percent = 0, for = '1h' }",
        ),
        at(PAUSE, "pause-rollout", "version = 2"),
        resume(),
    ];
    let switches = switches(&play(RADIOS[0], &events, "running = 2"), 2);
    let later = Vec::from_iter(switches.iter().filter(|&&at| at > f64::from(PAUSE + 10)));
    assert!(later.len() >= 6 && *later[0] > f64::from(RESUME + 60), "{switches:?}");
}

#[test]
fn a_pause_outlasts_power_cuts_with_shore_away() {
    let faults = [
        at(PAUSE + 60, "kill", "boats = 'shore'"),
        at(DUSK + 100, "power-cut", "boats = 'all'"),
        at(DUSK + 110, "start", "boats = 'all'"),
        at(RESUME - 600, "start", "boats = 'shore'"),
        resume(),
    ];
    all_switch_after_the_resume(&play(RADIOS[0], &paused_by_day("[100]", &faults), "running = 2"));
}

#[test]
fn a_boat_that_was_off_hears_the_pause_at_its_start_and_the_resume_on_its_return() {
    for radio in RADIOS {
        let absences = [
            at(PAUSE - 10, "kill", "boats = 'boat12'"),
            at(DUSK + 600, "start", "boats = 'boat12'"),
            at(RESUME - 100, "cut", "boats = 'boat12'"),
            resume(),
            at(RESUME + 600, "heal", ""),
        ];
        all_switch_after_the_resume(&play(radio, &paused_by_day("[100]", &absences), "running = 2"));
    }
}

#[test]
fn a_rotation_lets_no_boat_through() {
    let rotation = [at(DUSK + 300, "rotate", ""), resume()];
    all_switch_after_the_resume(&play(RADIOS[0], &paused_by_day("[100]", &rotation), "running = 2"));
}

#[test]
fn nor_does_one_that_voids_a_pause_which_shores_backup_lacks() {
    let ended_before = [at(130, "pause-rollout", "version = 2"), at(150, "resume-rollout", "version = 2")];
    for in_the_backup in [&[][..], &ended_before] {
        let loss = [
            at(180, "snapshot", "boats = 'shore'"),
            at(DUSK + 50, "kill", "boats = 'shore'"),
            at(DUSK + 100, "rotate", "via = 'boat1'"),
            at(DUSK + 300, "power-cut", "boats = 'all'"),
            at(DUSK + 310, "start", "boats = 'all'"),
            at(DUSK + 600, "restore-backup", ""),
            resume(),
        ];
        let run = play(RADIOS[0], &paused_by_day("[100]", &[in_the_backup, &loss].concat()), "running = 2");
        all_switch_after_the_resume(&run);
        let pauses = |it: &Happening| matches!(it, Happening::Audit { action: AuditAction::Paused, .. });
        assert!(run.times(Some("shore"), pauses).iter().any(|&at| at > f64::from(DUSK + 600)));
    }
}

#[test]
fn a_rotation_revives_no_pause_whose_end_shores_backup_lacks() {
    let loss = [
        at(DUSK + 20, "snapshot", "boats = 'shore'"),
        at(DUSK + 30, "may-switch", "boats = 'all'\nreply = 'no'"),
        at(DUSK + 50, "resume-rollout", "version = 2"),
        at(DUSK + 100, "restore-backup", ""),
        at(DUSK + 600, "rotate", ""),
        at(RESUME, "may-switch", "boats = 'all'\nreply = 'yes'"),
    ];
    all_switch_after_the_resume(&play(RADIOS[0], &paused_by_day("[100]", &loss), "running = 2"));
}

/// Plays a rollout of version 2, and these events from the 800th second. Until the 1,400th, the first and the last boat may
/// not switch. Shore is lost at the 1,000th, the rollout key is replaced at sea, and shore's backup is restored at the 1,200th.
#[track_caller]
fn the_first_boat_waits_for_the_resume(events: &[String]) -> Run {
    let may_switch = |seconds, reply| {
        ["boat1", "boat12"].map(|it| at(seconds, "may-switch", &format!("boats = '{it}'\nreply = '{reply}'")))
    };
    let rollout = [
        at(0, "publish", "version = 2\ndelta = '1MB'"),
        at(
            100,
            "rollout",
            "version = 2\nstages = [100]\nsoak = '5m'\nhold_back = { percent = 0, for = '1h' }",
        ),
        at(1000, "kill", "boats = 'shore'"),
        at(1050, "rotate", "via = 'boat2'"),
        at(1200, "restore-backup", ""),
        resume(),
    ];
    let events = [&may_switch(0, "no")[..], &rollout, &may_switch(1400, "yes"), events].concat();
    let run = play(RADIOS[0], &events, "running = 2");
    let loads = run.times(Some("boat1"), |it| matches!(it, Happening::Running { version: 2, .. }));
    assert!(loads[0] > RESUME.into(), "the paused version is loaded at {loads:?}");
    run
}

/// The pause is not in shore's backup, and the two boats that it would stop are switched off.
fn a_pause_stops_no_boat_in_reach() -> Vec<String> {
    vec![
        at(800, "snapshot", "boats = 'shore'"),
        at(810, "kill", "boats = 'boat1'"),
        at(810, "kill", "boats = 'boat12'"),
        at(820, "pause-rollout", "version = 2"),
        at(1600, "start", "boats = 'boat12'"),
    ]
}

#[test]
fn a_voided_pause_that_stops_no_boat_in_reach_stops_one_that_returns() {
    let events = [a_pause_stops_no_boat_in_reach(), vec![at(1600, "start", "boats = 'boat1'")]];
    the_first_boat_waits_for_the_resume(&events.concat());
}

/// Only the last boat misses the resume that is in shore's backup, and only the first hears the pause that follows.
#[test]
fn a_backups_resume_frees_a_boat_that_missed_it_and_none_that_has_a_later_pause() {
    let run = the_first_boat_waits_for_the_resume(&[
        at(800, "pause-rollout", "version = 2"),
        at(830, "kill", "boats = 'boat12'"),
        at(840, "resume-rollout", "version = 2"),
        at(870, "snapshot", "boats = 'shore'"),
        at(880, "kill", "boats = 'all'"),
        at(885, "start", "boats = 'boat1'"),
        at(920, "pause-rollout", "version = 2"),
        at(980, "cut", "boats = 'boat1'"),
        at(1010, "start", "boats = 'all'"),
        at(1010, "kill", "boats = 'boat12'"),
        at(1300, "start", "boats = 'boat12'"),
        at(1900, "heal", ""),
    ]);
    assert!(switches(&run, 2)[10] < 1900.0);
    let pauses = |it: &Happening| matches!(it, Happening::Audit { action: AuditAction::Paused, .. });
    assert!(run.times(Some("shore"), pauses).iter().any(|&at| at > 1900.0));
}

/// Bug 40.44.
#[test]
#[should_panic(expected = "the paused version is loaded")]
fn a_voided_pause_stops_a_boat_that_returns_before_shore_does() {
    let meanwhile =
        vec![at(1100, "start", "boats = 'boat1'"), at(1100, "may-switch", "boats = 'boat1'\nreply = 'yes'")];
    the_first_boat_waits_for_the_resume(&[a_pause_stops_no_boat_in_reach(), meanwhile].concat());
}

#[test]
fn a_paused_version_that_falls_sick_is_recalled_although_a_rotation_has_voided_its_stage() {
    let at_shore = [at(1000, "rotate", "")];
    let at_sea = [
        at(990, "cut", "boats = 'shore'"),
        at(1000, "rotate", "via = 'boat1'"),
        at(1100, "kill", "boats = 'all'"),
        at(1110, "start", "boats = 'all'"),
        at(1200, "heal", ""),
    ];
    for rotation in [&at_shore[..], &at_sea] {
        let paused = [
            at(0, "publish", "version = 2\ndelta = '1MB'\nhealth = 0.2\nsick = 'all'\nsick_after = '20m'"),
            at(50, "export", ""),
            at(100, "rollout", "version = 2\nstages = [50, 100]\nsoak = '1m'\ngate = true"),
            at(900, "pause-rollout", "version = 2"),
        ];
        let run = play(RADIOS[0], &[&paused[..], rotation, &[at(3600, "heal", "")]].concat(), "running = 1");
        assert_eq!(switches(&run, 2).len(), 6);
    }
}

/// Half of the boats run version 2 by a gated rollout, which is paused. Shore is then lost, and the rollout key is replaced at sea.
fn half_way(health: &str, more: &[String]) -> Vec<String> {
    let events = [
        at(0, "publish", &format!("version = 2\ndelta = '1MB'\n{health}")),
        at(100, "rollout", GATED),
        at(900, "pause-rollout", "version = 2"),
        at(1000, "kill", "boats = 'shore'"),
        at(1050, "rotate", "via = 'boat1'"),
        at(1200, "restore-backup", ""),
    ];
    [&events[..], more].concat()
}

const GATED: &str = "version = 2\nstages = [50, 100]\nsoak = '1m'\ngate = true";

#[test]
fn a_stage_by_hand_frees_its_boats_from_a_voided_pause_that_shores_backup_lacks() {
    let more = [at(800, "snapshot", "boats = 'shore'"), at(1500, "stage", "version = 2\npercent = 100")];
    play(RADIOS[0], &half_way("", &more), "running = 2");
}

/// Bug 40.46. The backup and the rotation's export are from before the rollout, so the operator begins it again.
#[test]
#[should_panic(expected = "it is not recalled")]
fn a_paused_version_that_falls_sick_is_recalled_although_shore_has_lost_its_voided_stage() {
    let more = [
        at(50, "export", ""),
        at(60, "snapshot", "boats = 'shore'"),
        at(1300, "rollout", GATED),
        at(4800, "heal", ""),
    ];
    let run = play(RADIOS[0], &half_way("health = 0.2\nsick = 'all'\nsick_after = '30m'", &more), "");
    assert!(!run.report.rollbacks.is_empty(), "it is not recalled");
}

#[test]
fn a_stage_by_hand_frees_its_boats() {
    let by_hand = [at(1000, "stage", "version = 2\npercent = 50"), resume()];
    let switches = switches(&play(RADIOS[0], &paused_by_day("[25, 100]", &by_hand), "running = 2"), 2);
    assert!(
        switches[0] > 1000.0 && switches[5] < RESUME.into() && switches[6] > RESUME.into(),
        "{switches:?}"
    );
}

#[test]
fn a_newer_version_passes_a_paused_one() {
    let newer =
        [at(1000, "publish", "version = 3\ndelta = '1MB'"), at(1100, "stage", "version = 3\npercent = 100")];
    let run = play(RADIOS[0], &paused_by_day("[100]", &newer), "running = 3");
    assert!(switches(&run, 2).is_empty());
}

#[test]
fn a_boat_that_was_away_hears_the_pause_of_a_version_that_is_no_longer_the_newest() {
    let newer = [
        at(PAUSE - 10, "cut", "boats = 'boat12'"),
        at(PAUSE + 20, "publish", "version = 3\ndelta = '1MB'"),
        at(PAUSE + 60, "rollout", "version = 3\nstages = [100]\nhold_back = { percent = 0, for = '1h' }"),
        at(PAUSE + 80, "pause-rollout", "version = 3"),
        at(DUSK + 1, "may-switch", "boats = 'boat12'\nreply = 'no'"),
        at(1200, "heal", ""),
        at(1500, "may-switch", "boats = 'boat12'\nreply = 'yes'"),
        at(RESUME, "resume-rollout", "version = 3"),
    ];
    let run = play(RADIOS[0], &paused_by_day("[100]", &newer), "running = 3");
    assert!(switches(&run, 2).is_empty());
}

#[test]
fn a_boat_that_loses_its_data_folder_returns_to_the_paused_version_that_it_ran() {
    let paused = [
        at(0, "publish", "version = 2\ndelta = '1MB'"),
        at(
            100,
            "rollout",
            "version = 2\nstages = [100]\nsoak = '1h'\nhold_back = { percent = 0, for = '1h' }",
        ),
        at(1200, "pause-rollout", "version = 2"),
    ];
    let is_a_load = |it: &Happening| matches!(it, Happening::Running { version: 2, .. });
    // Only some boats have had their turn by then, so a first run finds one.
    let history = play(RADIOS[0], &paused, "").history;
    let boat = &history.iter().find(|line| is_a_load(&line.event)).unwrap().boat;
    let wipe = at(1300, "wipe", &format!("boats = '{boat}'\nplace = 'data'"));
    let loads = play(RADIOS[0], &[&paused[..], &[wipe]].concat(), "").times(Some(boat), is_a_load);
    assert!(loads[0] < 1200.0 && loads[loads.len() - 1] > 1300.0, "{loads:?}");
}
