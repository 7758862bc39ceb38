//! One boat runs version 2, and then its detector or its disk turns against the revert.

use driftnet_lab::{director::Outcome, history::Happening, scenario::Scenario, sim};

use crate::common;

/// The checker must find nothing wrong. Each event has its own time, from 60 s on.
fn play(events: &[&str]) -> Outcome {
    let events: String = events.iter().map(|event| format!("{{ {event} }},\n")).collect();
    let text = format!(
        "limit = '20m'
        fleet = {{ positions = '', model = '2MB' }}
        radio = {{ kind = 'links' }}
        event = [
            {{ at = '0s', do = 'publish', version = 2, delta = '50kB' }},
            {{ at = '0s', do = 'stage', version = 2, percent = 100 }},
            {{ at = '20s', do = 'publish', version = 3, delta = '50kB' }},
            {events}
        ]"
    );
    let scenario = Scenario::parse(&text, common::chart(&[[0.5, 0.0]])).unwrap();
    let outcome = sim::run(&scenario, Default::default()).unwrap();
    assert!(outcome.report.passed(), "{:#?}", outcome.report);
    outcome
}

fn detector(at: &str, misbehaviour: &str) -> String {
    format!("at = '{at}', do = 'detector', boats = 'all', misbehaviour = '{misbehaviour}'")
}

/// What the detector loaded from 60 s on, with 0 for a stop.
fn loads(outcome: &Outcome) -> Vec<u32> {
    let load = |event: &Happening| match *event {
        Happening::Running { version, .. } => Some(version),
        Happening::Stopped => Some(0),
        _ => None,
    };
    outcome.history.iter().filter(|line| line.t >= 60.0).filter_map(|line| load(&line.event)).collect()
}

const ROLL_BACK: &str = "at = '70s', do = 'rollback', version = 2";
const READ_ONLY: &str = "at = '60s', do = 'read-only', boats = 'all'";
const STAGE_THIRD: &str = "at = '61s', do = 'stage', version = 3, percent = 100";

#[test]
fn one_that_loads_no_fallback_is_stopped_and_later_given_one() {
    for misbehaviour in ["refuses", "hangs"] {
        let outcome = play(&[&detector("60s", misbehaviour), ROLL_BACK, &detector("5m", "none")]);
        assert_eq!(loads(&outcome), [0, 1], "{misbehaviour}");
    }
}

#[test]
fn a_version_that_it_loaded_and_had_not_yet_confirmed_is_stopped_too() {
    // Lost frames can put the load off, so a first run finds when it comes.
    let is_slow = detector("60s", "confirms-late");
    let history = play(&[&is_slow, STAGE_THIRD]).history;
    let loaded_s = history.iter().find(|line| line.event == Happening::WillConfirmLate).unwrap().t as u32;
    let outcome = play(&[
        &is_slow,
        STAGE_THIRD,
        &detector(&format!("{}s", loaded_s + 7), "refuses"),
        &format!("at = '{}s', do = 'rollback', version = 3", loaded_s + 8),
        &detector("5m", "none"),
    ]);
    assert_eq!(loads(&outcome), [3, 0, 1, 2]);
}

#[test]
fn restarts_do_not_put_off_the_stop() {
    let restart = ["after = '15s', do = 'kill', boats = 'all'", "after = '1s', do = 'start', boats = 'all'"];
    let (hangs, repairs) = (detector("60s", "hangs"), detector("5m", "none"));
    let outcome = play(&[&[&*hangs, ROLL_BACK][..], &restart.repeat(4), &[&repairs]].concat());
    assert_eq!(loads(&outcome).first(), Some(&0));
}

#[test]
fn on_a_read_only_disk_it_is_given_the_fallbacks_own_folder() {
    let loads = loads(&play(&[READ_ONLY, ROLL_BACK, "at = '5m', do = 'writable', boats = 'all'"]));
    // Again and again, since a detector that restarted would load `current`.
    assert!((8..20).contains(&loads.len()) && loads.iter().all(|&version| version == 1), "{loads:?}");
}

#[test]
fn one_that_can_load_only_current_is_stopped_until_that_can_move() {
    let writable = "at = '5m', do = 'writable', boats = 'all'";
    let loads = loads(&play(&[&detector("60s", "only-current"), READ_ONLY, ROLL_BACK, writable]));
    let (last, stops) = loads.split_last().unwrap();
    assert!(*last == 1 && (8..20).contains(&stops.len()) && stops.iter().all(|&it| it == 0), "{loads:?}");
}

#[test]
fn it_still_starts_on_a_read_only_disk() {
    let restart = ["at = '70s', do = 'kill', boats = 'all'", "at = '71s', do = 'start', boats = 'all'"];
    assert_eq!(loads(&play(&[&detector("60s", "only-current"), READ_ONLY, restart[0], restart[1]])), [2]);
}

#[test]
fn a_version_that_its_check_keeps_altering_is_given_up() {
    let outcome = play(&[&detector("60s", "spoils"), STAGE_THIRD, "at = '5m', do = 'rollback', version = 3"]);
    let count = |event: Happening| outcome.history.iter().filter(|line| line.event == event).count();
    assert_eq!(
        (count(Happening::Damaged { version: 3 }), count(Happening::LoadFailed { version: 3 })),
        (3, 1)
    );
    assert!(loads(&outcome).is_empty());
}

#[test]
fn a_stop_that_hangs_is_not_waited_for() {
    let outcome = play(&[&detector("60s", "deaf"), ROLL_BACK, &detector("92s", "none")]);
    assert_eq!(loads(&outcome).last(), Some(&1));
}

#[test]
fn commands_that_cannot_be_started_for_a_while_cost_no_version() {
    let (fault, cure) = (detector("60s", "unstartable"), detector("80s", "none"));
    assert_eq!(loads(&play(&[&fault, STAGE_THIRD, &cure])), [3]);
    assert_eq!(loads(&play(&[&fault, ROLL_BACK, &cure])), [1]);
}
