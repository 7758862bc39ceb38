//! The exceptions that the documents state, and that a run reports all the same. Each needs the lab's own fault, at
//! that place and time. Times are on the clock that stands still while a boat is down or paused.

use std::{ops::Range, str::FromStr};

use crate::{
    checker::{self, Entry, Log, Logs, SAYS_WITHIN, Violation},
    history::{Happening, Line, of_track},
    misbehaviour::{Misbehaviour, SLOWNESS},
    scenario::{FACTORY, Rot, Version},
    units::seconds,
};

/// Seconds in which a revert must end, and in which an `activate` that hangs is given up.
const REVERT_LIMIT: f64 = 30.0;
const ACTIVATE_LIMIT: f64 = 20.0;
/// Seconds within which a boat tries again to sync a swap.
const MARKS_AGAIN: f64 = 120.0;

/// Which one covers the violation, if any does.
pub fn exception(violation: &Violation, history: &[Line]) -> Option<&'static str> {
    let history = &*of_track(history, violation.track);
    let logs = Logs::new(history);
    let log = logs.boats.get(&*violation.boat)?;
    let before = &log.entries[..log.entries.partition_point(|entry| entry.t <= violation.t)];
    let now = before.last()?.awake;
    let took: Option<f64> = word_after("in time, but took ", violation);
    let passed = word_after("past version ", violation);
    if took.is_some_and(|took| had_nothing_to_revert_to(violation, history, log, now..now + took)) {
        Some("the factory version was corrupt")
    } else if took.is_some_and(|took| was_hindered_throughout(log, now..now + took)) {
        Some("the disk was stuck in a revert")
    } else if restarted_unsaved(violation, history, log, before) {
        Some("a restart came before either place would take the rollback")
    } else if passed.is_some_and(|passed| swap_never_counted(log, before, passed)) {
        Some("a slow swap was cut short")
    } else if passed.is_some_and(|passed| hung_on_into_a_revert(before, passed)) {
        Some("an `activate` hung on into a revert")
    } else {
        None
    }
}

fn word_after<T: FromStr>(words: &str, violation: &Violation) -> Option<T> {
    violation.what.split_once(words)?.1.split([' ', ',']).next()?.parse().ok()
}

/// Whether the `revert` never had its 30 s on a disk that worked.
fn was_hindered_throughout(log: &Log, revert: Range<f64>) -> bool {
    let mut starts =
        (0..).map(|passed| revert.start + f64::from(passed)).take_while(|at| at + REVERT_LIMIT < revert.end);
    starts.all(|at| log.disk_failed(at, at + REVERT_LIMIT))
}

fn misbehaviour_at(log: &[Entry], awake: f64) -> Misbehaviour {
    let set = log.iter().rev().filter(|entry| entry.awake <= awake).find_map(|entry| match *entry.event {
        Happening::Detector { misbehaviour } => Some(misbehaviour),
        _ => None,
    });
    set.unwrap_or_default()
}

/// The boat restarted with a rollback that it had had no chance to save. That excuses it only until it hears the rollback
/// again, and only if it was alone. So the history is checked once more without the hearing that was lost.
fn restarted_unsaved(violation: &Violation, history: &[Line], log: &Log, before: &[Entry]) -> bool {
    let broken_rollback = |it: &Violation| word_after("version ", it).filter(|_| it.promise == 2);
    let Some(version) = broken_rollback(violation) else { return false };
    let hearing = Happening::HeardRollback { version };
    let Some(line) = before.iter().rposition(|entry| *entry.event == hearing) else { return false };
    // A slow revert is dated from the hearing, and anything else from when it happened.
    let heard = before[line];
    let came_in_time = |end: &Entry| {
        if violation.t == heard.t { end.awake <= heard.awake + REVERT_LIMIT } else { end.t <= violation.t }
    };
    let was_alone = || {
        let is_run =
            |it: &Entry| matches!(*it.event, Happening::Running { version: ran, .. } if ran == version);
        let run = before.iter().rposition(is_run).filter(|&run| run > line);
        run.is_none_or(|run| checker::was_alone(log, run, version, &Logs::new(history).boats))
    };
    log.ended_unsaved(line).is_some_and(came_in_time) && was_alone() && {
        let mut history = history.to_vec();
        history.retain(|it| (it.t, &it.boat, &it.event) != (heard.t, &violation.boat, &hearing));
        let is_related = |it: &&Violation| it.boat == violation.boat && broken_rollback(it) == Some(version);
        checker::check(&history).iter().filter(is_related).all(|it| exception(it, &history).is_some())
    }
}

/// The checker allows a swap two seconds, but it does not count until the detector has confirmed it and that is synced.
/// Until then a restart undoes it. The log ends with the step back.
fn swap_never_counted(whole: &Log, log: &[Entry], passed: Version) -> bool {
    let was_unwritable = |from, to| whole.was_read_only(from, to) || whole.disk_failed(from, to);
    let is_load =
        |entry: &Entry| matches!(*entry.event, Happening::Running { version, .. } if version == passed);
    let Some(load) = log.iter().rposition(is_load) else { return false };
    let end = log[load..].iter().find(|entry| entry.event.stops()).unwrap_or(&log[log.len() - 1]).awake;
    let (loaded, late) = (log[load].awake, seconds(SLOWNESS));
    let was_late =
        log[load..].iter().any(|entry| *entry.event == Happening::WillConfirmLate && entry.awake == loaded);
    let was_unsynced =
        was_unwritable(loaded, end.min(loaded + late)) && was_unwritable(end - MARKS_AGAIN, end);
    let on_this_disk = &log[log.iter().rposition(|entry| entry.forgets).unwrap_or(0)..];
    on_this_disk.iter().all(|entry| *entry.event != Happening::Activated { version: passed })
        && log.iter().any(|entry| entry.awake >= loaded - late && entry.event.stops())
        && (was_late && end - loaded <= late || was_unsynced)
}

/// The checker lets a revert fall past a version that a misbehaving detector fails. It does not know that a command
/// goes on hanging after the detector is mended, or that the revert may begin before the boat says so.
/// The exception covers only the step that ends this revert. The log ends with the step back.
fn hung_on_into_a_revert(log: &[Entry], passed: Version) -> bool {
    let is_activation = |entry: &Entry| matches!(entry.event, Happening::Activated { .. });
    let step = log.iter().rposition(|entry| matches!(entry.event, Happening::Running { .. })).unwrap_or(0);
    let since_activation = &log[log[..step].iter().rposition(is_activation).unwrap_or(0)..];
    let failure = since_activation.iter().rfind(|it| *it.event == Happening::LoadFailed { version: passed });
    let Some(failed) = failure.map(|entry| entry.awake) else { return false };
    let began = failed - ACTIVATE_LIMIT;
    let is_first_news = |news: &Entry| log.iter().all(|it| it.event != news.event || it.t >= news.t);
    let is_news = |entry: &Entry| {
        matches!(*entry.event, Happening::HeardRollback { version } if version > passed)
            && (began - REVERT_LIMIT..=failed + SAYS_WITHIN).contains(&entry.awake)
            && is_first_news(entry)
    };
    misbehaviour_at(log, began) == Misbehaviour::Hangs && since_activation.iter().any(is_news)
}

/// A corrupt model is one of promise 2's stated exceptions. The checker reports every slow revert all the same,
/// but a boat whose last resort, the factory version, is corrupt may only manage to stop the detector in time:
/// the damage may be past its parity, or the disk too slow for the repair. Once that is made, it has its 30 s.
fn had_nothing_to_revert_to(violation: &Violation, history: &[Line], log: &Log, revert: Range<f64>) -> bool {
    let before = history.iter().filter(|line| line.boat == violation.boat && line.t <= violation.t);
    let (mut corrupt, mut in_snapshot) = (false, false);
    for line in before {
        match &line.event {
            Happening::Rot { what: Rot::Running, versions } => corrupt |= versions.contains(&FACTORY),
            Happening::FactoryMended | Happening::Wipe { .. } => corrupt = false,
            Happening::Snapshot => in_snapshot = corrupt,
            Happening::Restore { .. } => corrupt = in_snapshot,
            _ => {}
        }
    }
    let mut since = log.entries.iter().filter(|entry| entry.t > violation.t);
    let mended = since.find(|it| *it.event == Happening::FactoryMended).map_or(revert.end, |it| it.awake);
    corrupt
        && !went_to_a_sound_fallback(violation, history)
        && was_hindered_throughout(log, mended..revert.end)
}

/// Whether what it ran next was on its disk and unharmed all along, so that the factory version was not needed.
fn went_to_a_sound_fallback(violation: &Violation, history: &[Line]) -> bool {
    let mut sound = Vec::new();
    for line in history.iter().filter(|line| line.boat == violation.boat) {
        match &line.event {
            Happening::Running { version, .. } if line.t > violation.t => return sound.contains(version),
            Happening::Running { version, .. } if *version != FACTORY => sound.push(*version),
            Happening::Rot { what: Rot::Running, versions } => sound.retain(|ran| !versions.contains(ran)),
            Happening::Rot { what: Rot::Records, .. }
            | Happening::Wipe { .. }
            | Happening::CopyData { .. }
            | Happening::Restore { .. } => sound.clear(),
            _ => {}
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history;

    const START: &str = r#"
    {"t":-9,"boat":"shore","event":"install","version":1,"hash":"h1"}
    {"t":0,"boat":"shore","event":"publish","version":2,"delta":"1MB","base":1,"starts":true,"hash":"h2"}
    {"t":0,"boat":"shore","event":"publish","version":3,"delta":"1MB","base":2,"starts":true,"hash":"h3"}
    {"t":0,"boat":"shore","event":"stage","version":2,"percent":50,"includes":["a"]}
    {"t":0,"boat":"shore","event":"stage","version":3,"percent":50,"includes":["a"]}
    "#;

    /// Whether one boat's story of `TIME EVENT [VERSION or MISBEHAVIOUR]` is excused. It must break some promise.
    fn is_excused(story: &str) -> bool {
        let mut text = START.to_owned();
        for line in story.split(';').chain(["1000 end"]) {
            let words: Vec<_> = line.split_whitespace().chain([""]).collect();
            let (t, event, how, version) = (words[0], words[1], words[2], words[2].parse().unwrap_or(0));
            let what = if event == "rot" { "running" } else { "device" };
            text += &format!(
                r#"{{"t":{t},"boat":"a","event":"{event}","version":{version},"hash":"h{version}","via":"a","misbehaviour":"{how}","lacks":[{version}],"versions":[{version}],"what":"{what}","over":"{version}s"}}"#
            );
        }
        let history = history::read(&text).unwrap();
        let violations = checker::check(&history);
        assert_ne!(violations, []);
        violations.iter().all(|violation| exception(violation, &history).is_some())
    }

    const HEARD: &str = "1 running 2; 1 activated 2; 5 read-only; 9 rollback 2; 10 heard_rollback 2";

    #[test]
    fn a_rollback_that_was_lost_excuses_a_boat_only_until_it_is_heard_again() {
        let again = format!("{HEARD}; 12 kill; 13 start; 14 running 2; 20 writable; 99 heard_rollback 2");
        assert!(is_excused(&format!("{again}; 101 running 1")));
        assert!(!is_excused(&format!("{again}; 130 running 1")));
        assert!(!is_excused(&format!("{again}; 101 running 1; 200 running 2")));
    }

    #[test]
    fn it_excuses_nothing_before_the_restart_nor_if_the_disk_took_writes_meanwhile() {
        assert!(!is_excused(&format!("{HEARD}; 11 running 2; 12 kill; 13 start; 14 running 1")));
        assert!(!is_excused(&format!("{HEARD}; 50 kill; 51 start; 52 running 1")));
        let mended = format!("{HEARD}; 11 running 1; 20 writable; 60 read-only");
        assert!(!is_excused(&format!("{mended}; 70 kill; 71 start; 72 running 2")));
    }

    #[test]
    fn a_swap_is_undone_only_by_a_restart_that_comes_before_a_late_answer() {
        let story = |late, cut| format!("1 running 2; {late}; {cut} power-cut; 30 start; 31 running 1");
        assert!(is_excused(&story("1 will_confirm_late", 9)));
        assert!(!is_excused(&story("1 will_confirm_late", 20)));
        assert!(!is_excused(&story("1 will_confirm_late; 8 activated 2", 9)));
        let older =
            "0 running 2; 0 activated 2; 1 running 3; 1 will_confirm_late; 4 rollback 2; 5 heard_rollback 2";
        assert!(!is_excused(&format!("{older}; 9 running 1")));
        // The command began too early to be slow.
        assert!(!is_excused(&story("1 detector confirms-late", 9)));
    }

    #[test]
    fn what_a_wiped_disk_had_activated_does_not_count() {
        let wiped = "1 running 2; 1 activated 2; 2 wipe; 3 running 1; 3 activated 1";
        assert!(is_excused(&format!(
            "{wiped}; 4 running 2; 4 will_confirm_late; 9 kill; 30 start; 31 running 1"
        )));
    }

    const STOPPED: &str = "2 running 2; 2 activated 2; 9 rollback 2; 10 heard_rollback 2; 12 stopped";

    #[test]
    fn a_disk_that_fails_excuses_a_revert_only_until_it_has_worked_for_30_seconds() {
        assert!(is_excused(&format!("{STOPPED}; 15 fail-disk 40; 80 running 1")));
        assert!(!is_excused(&format!("{STOPPED}; 15 fail-disk 40; 90 running 1")));
        assert!(!is_excused(&format!("{STOPPED}; 15 fail-disk 1; 60 fail-disk 40; 101 running 1")));
    }

    #[test]
    fn so_does_a_corrupt_factory_version_until_it_is_mended() {
        assert!(is_excused(&format!("1 rot 1; {STOPPED}; 50 factory_mended; 60 running 1")));
        assert!(!is_excused(&format!("1 rot 1; {STOPPED}; 50 factory_mended; 90 running 1")));
    }

    #[test]
    fn a_command_that_hangs_on_excuses_only_the_revert_that_it_failed() {
        let hung = "1 running 2; 1 activated 2; 2 detector hangs; 6 detector none; 9 rollback 3; \
                    10 heard_rollback 3; 25 load_failed 2";
        assert!(is_excused(&format!("{hung}; 26 running 1")));
        assert!(!is_excused(&format!("{hung}; 26 running 2; 26 activated 2; 500 running 1")));
    }

    #[test]
    fn a_fallback_that_failed_its_last_try_must_still_be_kept() {
        let fell = "1 running 2; 1 activated 2; 2 running 3; 2 activated 3; 5 detector refuses; 9 rollback 3; \
                    10 heard_rollback 3; 11 load_failed 2; 12 running 1; 12 activated 1";
        assert!(!is_excused(&format!("{fell}; 13 load_failed 2; 14 no_fallback 2")));
        assert!(!is_excused(&format!("{fell}; 13 load_failed 2; 14 no_fallback 1")));
        assert!(!is_excused(&format!("{fell}; 13 detector none; 99 load_failed 2; 100 no_fallback 2")));
    }
}
