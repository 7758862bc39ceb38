//! A boat that has heard a rollback keeps it, whichever of its two places is lost, old or read-only. If both are, any
//! station in range tells it again before it loads. Only a boat that is alone as well cannot know.

use driftnet_lab::{history::Happening, scenario::Scenario, sim};

use crate::simulated::{RADIOS, event, release, scenario};

const DATA: &str = "place = 'data'";
const SECOND: &str = "place = 'second'";
const BOTH: &str = "";

fn on_boat(at: &str, action: &str, place: &str) -> String {
    event(&format!("at = '{at}'"), action, &format!("boats = 'boat12'\n{place}"))
}

/// Version 2 runs, and is rolled back at four minutes. Whatever `befalls` the boat, it must not run that again.
fn play(befalls: &[String], is_alone: bool) {
    let mut events = vec![release("at = '0s'", 2, ""), event("at = '4m'", "rollback", "version = 2")];
    events.extend(is_alone.then(|| on_boat("5m", "cut", "")));
    events.extend_from_slice(befalls);
    events.push(event("at = '12m'", "heal", ""));
    for radio in RADIOS {
        let outcome = sim::run(&scenario(radio, &events, "running = 1"), sim::Options::default()).unwrap();
        let lines = outcome.history.iter().filter(|line| line.boat == "boat12");
        let mut since = lines.skip_while(|line| line.event != Happening::HeardRollback { version: 2 });
        let again = since.find(|line| matches!(line.event, Happening::Running { version: 2, .. }));
        assert!(again.is_none(), "it ran the rolled-back version again: {again:?}");
        assert!(outcome.report.passed() && outcome.report.settled_s.is_some(), "{:#?}", outcome.report);
    }
}

fn restored(place: &str) -> Vec<String> {
    vec![on_boat("3m", "snapshot", ""), on_boat("6m", "restore", place)]
}

fn restarted_after_a_read_only_spell(place: &str) -> Vec<String> {
    vec![
        on_boat("3m", "read-only", place),
        on_boat("6m", "kill", ""),
        on_boat("361s", "writable", place),
        on_boat("362s", "start", ""),
    ]
}

#[test]
fn an_old_data_folder() {
    play(&restored(DATA), true);
}

#[test]
fn a_read_only_data_folder() {
    play(&restarted_after_a_read_only_spell(DATA), true);
}

#[test]
fn a_read_only_second_place() {
    play(&restarted_after_a_read_only_spell(SECOND), true);
}

#[test]
fn one_place_and_then_the_other() {
    for first in ["restore", "wipe"] {
        let snapshot = on_boat("3m", "snapshot", "");
        play(&[snapshot.clone(), on_boat("6m", first, SECOND), on_boat("8m", "restore", DATA)], true);
        let restart = [on_boat("421s", "kill", ""), on_boat("422s", "start", "")];
        play(
            &[&[snapshot, on_boat("6m", "restore", DATA), on_boat("7m", first, SECOND)], &restart[..]]
                .concat(),
            true,
        );
    }
}

#[test]
fn a_disk_that_was_full_when_the_rollback_came() {
    play(&[restored(DATA), vec![on_boat("200s", "fill-disk", "")]].concat(), true);
}

#[test]
fn both_places_with_a_station_in_range() {
    play(&restored(BOTH), false);
    play(&restarted_after_a_read_only_spell(BOTH), false);
}

/// A known issue. journal/bugs/A1-old-disk.md shows why no design can avoid it.
#[test]
#[should_panic(expected = "it ran the rolled-back version again")]
fn both_places_lost_on_a_boat_that_is_alone() {
    play(&restored(BOTH), true);
}

/// A true limit: a lone boat that could save the rollback nowhere, and whose disks work again, has no sign of it.
#[test]
#[should_panic(expected = "it ran the rolled-back version again")]
fn both_places_read_only_on_a_boat_that_is_alone() {
    play(&restarted_after_a_read_only_spell(BOTH), true);
}

/// What a canary's detector is given once it has started alone, on places that still take no write.
fn after_an_unwritable_start(misbehaviour: &str, is_rolled_back: bool) -> Vec<(f64, u32)> {
    let mut events = vec![
        event("at = '0s'", "publish", "version = 2\ndelta = '50kB'"),
        event("at = '0s'", "stage", "version = 2\npercent = 99"),
        on_boat("3m", "read-only", BOTH),
        on_boat("5m", "cut", ""),
        on_boat("6m", "kill", ""),
        on_boat("362s", "start", ""),
        event("at = '12m'", "heal", ""),
    ];
    events.extend(is_rolled_back.then(|| event("at = '4m'", "rollback", "version = 2")));
    events.extend(
        (!misbehaviour.is_empty())
            .then(|| on_boat("361s", "detector", &format!("misbehaviour = '{misbehaviour}'"))),
    );
    let outcome = sim::run(&scenario(RADIOS[0], &events, ""), sim::Options::default()).unwrap();
    assert!(outcome.report.violations.is_empty(), "{:#?}", outcome.report.violations);
    let since = outcome.history.iter().filter(|line| line.boat == "boat12" && line.t > 362.0);
    since
        .filter_map(|line| {
            matches!(line.event, Happening::Running { .. }).then_some(line.t).zip(line.event.version())
        })
        .collect()
}

#[test]
fn both_places_still_read_only_on_a_canary_that_is_alone() {
    let loads = after_an_unwritable_start("", true);
    assert!(loads[0].0 < 400.0 && loads.iter().all(|&(_, version)| version == 1), "{loads:?}");
}

#[test]
fn that_canary_returns_to_a_live_version_once_it_has_met_a_station() {
    let loads = after_an_unwritable_start("", false);
    assert!(matches!(loads[..], [(_, 1), (back, 2), ..] if (720.0..780.0).contains(&back)), "{loads:?}");
}

#[test]
fn and_keeps_it_if_no_command_can_load_another() {
    let loads = after_an_unwritable_start("only-current", false);
    assert!(matches!(loads[..], [(at, 2), ..] if at < 400.0), "{loads:?}");
}

#[test]
fn both_places_lost_beside_a_boat_that_knows_no_better() {
    let both = "boats = ['boat1', 'boat2']";
    let events = [
        release("at = '0s'", 2, ""),
        event("at = '2m'", "snapshot", both),
        event("at = '130s'", "rollback", "version = 2"),
        event("at = '3m'", "restore", both),
    ];
    let text = format!("[radio]\nkind = 'links'\nloss_burst = '2s'\n{}", events.concat());
    // About one start in seven falls in a fade of the link to shore.
    for seed in 1..=100 {
        let scenario = Scenario { seed, ..crate::common::scenario(&[[0.7, 0.0], [1.4, 0.0]], &text) };
        let report = sim::run(&scenario, sim::Options::default()).unwrap().report;
        assert!(report.violations.is_empty(), "{:?}", report.violations);
    }
}

#[test]
fn both_places_blank_beside_a_boat_that_knows_no_better() {
    let events = [
        event("at = '0s'", "publish", "version = 2\ndelta = '50kB'"),
        event("at = '0s'", "stage", "version = 2\npercent = 100"),
        event("at = '2m'", "snapshot", "boats = ['boat2']"),
        event("at = '130s'", "rollback", "version = 2"),
        event("at = '3m'", "restore", "boats = ['boat2']"),
        event("at = '3m'", "wipe", "boats = ['boat1']"),
    ];
    let text = format!("[radio]\nkind = 'links'\nloss_burst = '2s'\n{}", events.concat());
    for seed in 1..=200 {
        let scenario = Scenario { seed, ..crate::common::scenario(&[[0.7, 0.0], [1.4, 0.0]], &text) };
        let report = sim::run(&scenario, sim::Options::default()).unwrap().report;
        assert!(report.violations.is_empty(), "{:?}", report.violations);
    }
}

/// Both boats are put back, and the far one to just after `between`. Only shore knows that version 2 is rolled back.
fn beside_a_boat_that_knows_a_little_more(before: &str, between: &str) {
    let events = [
        event("at = '0s'", "publish", "version = 2\ndelta = '50kB'"),
        event("at = '0s'", "stage", "version = 2\npercent = 100"),
        before.into(),
        event("at = '100s'", "snapshot", "boats = 'boat1'"),
        between.into(),
        event("at = '160s'", "snapshot", "boats = 'boat2'"),
        event("at = '170s'", "rollback", "version = 2"),
        event("at = '4m'", "restore", "boats = 'all'"),
    ];
    let text = format!("[radio]\nkind = 'links'\nloss_burst = '2s'\n{}", events.concat());
    for seed in 1..=150 {
        let scenario = Scenario { seed, ..crate::common::scenario(&[[0.7, 0.0], [1.4, 0.0]], &text) };
        let report = sim::run(&scenario, sim::Options::default()).unwrap().report;
        assert!(report.violations.is_empty(), "seed {seed}: {:?}", report.violations);
    }
}

#[test]
fn even_if_that_boat_knows_the_rollback_of_a_version_that_never_came() {
    let publish = event("at = '105s'", "publish", "version = 3\ndelta = '50kB'");
    beside_a_boat_that_knows_a_little_more("", &(publish + &event("at = '2m'", "rollback", "version = 3")));
}

#[test]
fn or_that_of_the_version_which_ran() {
    let third = event("at = '50s'", "publish", "version = 3\ndelta = '50kB'")
        + &event("at = '50s'", "stage", "version = 3\npercent = 100");
    beside_a_boat_that_knows_a_little_more(&third, &event("at = '2m'", "rollback", "version = 3"));
}
