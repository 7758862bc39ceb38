//! The exceptions that the documents state, and that a run reports all the same. Each needs the lab's own fault, at
//! that place and time. Times are on the clock that stands still while a boat is down or paused.

use crate::{
    checker::{Entry, Logs, Violation},
    history::{Happening, Line},
    misbehaviour::{Misbehaviour, SLOWNESS},
    report::Report,
    scenario::{FACTORY, Rot, Version},
    units::seconds,
};

/// Seconds in which a revert must end, and in which an `activate` that hangs is given up.
const REVERT_LIMIT: f64 = 30.0;
const ACTIVATE_LIMIT: f64 = 20.0;
/// Seconds within which a boat tries again to sync a swap, and to save a record.
const MARKS_AGAIN: f64 = 120.0;
const SAVES_AGAIN: f64 = 11.0;
/// A boat acts on a rollback at once, and says that it has heard it only after a sync.
const SAYS_WITHIN: f64 = 1.0;

/// Which one covers the violation, if any does.
pub fn exception(violation: &Violation, history: &[Line]) -> Option<&'static str> {
    let logs = Logs::new(history);
    let log = &logs.boats.get(&*violation.boat)?.entries[..];
    let before = &log[..log.partition_point(|entry| entry.t <= violation.t)];
    let (now, what) = (before.last()?.awake, &violation.what);
    let version_after = |words| what.split_once(words)?.1.split(' ').next()?.parse().ok();
    let (passed, forbidden) = (version_after("past version "), version_after("version "));
    if had_nothing_to_revert_to(violation, history) {
        Some("the factory version was corrupt")
    } else if what.starts_with("stopped version") && disk_failed(log, now, now + REVERT_LIMIT) {
        Some("the disk was stuck in a revert")
    } else if violation.promise == 2 && forbidden.is_some_and(|version| restarted_unsaved(log, version, now))
    {
        Some("a restart came before the disk would take the rollback")
    } else if passed.is_some_and(|passed| swap_never_counted(before, passed)) {
        Some("a slow swap was cut short")
    } else if passed.is_some_and(|passed| hung_on_into_a_revert(before, passed)) {
        Some("an `activate` hung on into a revert")
    } else if what.starts_with("had no verified") && fallback_failed_its_last_try(before) {
        Some("a fallback failed its one more try")
    } else {
        None
    }
}

/// A cap does not bind a captured boat, and each takes up to a tenth of the air.
pub fn pirates_broke_the_cap(unmet: &str, report: &Report, history: &[Line]) -> bool {
    let cap = unmet.strip_prefix("radio.share").and_then(|rest| rest.rsplit(' ').next()?.parse::<f64>().ok());
    let pirates = history.iter().filter(|line| matches!(line.event, Happening::Hostile { .. })).count();
    cap.zip(report.air.busiest_share).is_some_and(|(cap, used)| used <= cap + pirates as f64 / 10.0)
}

fn disk_failed(log: &[Entry], from: f64, to: f64) -> bool {
    log.iter().any(|entry| match entry.event {
        Happening::FailDisk { over, .. } => entry.awake <= to && entry.awake + seconds(over.0) >= from,
        _ => false,
    })
}

fn was_unwritable(log: &[Entry], from: f64, to: f64) -> bool {
    let changes = log.iter().filter(|entry| matches!(entry.event, Happening::ReadOnly | Happening::Writable));
    let (earlier, during): (Vec<&Entry>, _) =
        changes.filter(|it| it.awake <= to).partition(|it| it.awake < from);
    earlier.last().into_iter().chain(&during).any(|entry| *entry.event == Happening::ReadOnly)
        || disk_failed(log, from, to)
}

fn misbehaviour_at(log: &[Entry], awake: f64) -> Misbehaviour {
    let set = log.iter().rev().filter(|entry| entry.awake <= awake).find_map(|entry| match *entry.event {
        Happening::Detector { misbehaviour } => Some(misbehaviour),
        _ => None,
    });
    set.unwrap_or_default()
}

/// Whether, up to the end of this revert, the boat restarted with a rollback that it had had no chance to save.
fn restarted_unsaved(log: &[Entry], version: Version, now: f64) -> bool {
    let hearings = (0..log.len()).filter(|&at| *log[at].event == Happening::HeardRollback { version });
    hearings.filter(|&at| log[at].awake <= now).any(|at| {
        let (heard, end) = (log[at].awake, log[at..].iter().find(|entry| entry.event.stops()));
        end.is_some_and(|end| {
            end.awake <= now + REVERT_LIMIT
                && was_unwritable(log, heard - SAYS_WITHIN, heard)
                && was_unwritable(log, end.awake - SAVES_AGAIN, end.awake)
        })
    })
}

/// The checker allows a swap two seconds, but it does not count until the detector has confirmed it and that is synced.
/// Until then a restart undoes it, and so does a revert from the version before. The log ends with the step back.
fn swap_never_counted(log: &[Entry], passed: Version) -> bool {
    let is_load =
        |entry: &Entry| matches!(*entry.event, Happening::Running { version, .. } if version == passed);
    let Some(load) = log.iter().rposition(is_load) else { return false };
    let end = log[load..].iter().find(|entry| entry.event.stops()).unwrap_or(&log[log.len() - 1]).awake;
    let (loaded, late) = (log[load].awake, seconds(SLOWNESS));
    let was_late =
        [loaded - late, loaded].map(|at| misbehaviour_at(log, at)).contains(&Misbehaviour::ConfirmsLate);
    let was_unsynced =
        was_unwritable(log, loaded, end.min(loaded + late)) && was_unwritable(log, end - MARKS_AGAIN, end);
    let is_cut_short = |entry: &Entry| match *entry.event {
        Happening::HeardRollback { version } => version < passed,
        _ => entry.event.stops(),
    };
    log.iter().all(|entry| *entry.event != Happening::Activated { version: passed })
        && log.iter().any(|entry| entry.awake >= loaded - late && is_cut_short(entry))
        && (was_late && end - loaded <= late || was_unsynced)
}

/// The checker lets a revert fall past a version that a misbehaving detector fails. It does not know that a command
/// goes on hanging after the detector is mended, or that the revert may begin before the boat says so.
fn hung_on_into_a_revert(log: &[Entry], passed: Version) -> bool {
    let failure = log.iter().rfind(|entry| *entry.event == Happening::LoadFailed { version: passed });
    let Some(failed) = failure.map(|entry| entry.awake) else { return false };
    let began = failed - ACTIVATE_LIMIT;
    let is_news = |entry: &Entry| {
        matches!(*entry.event, Happening::HeardRollback { version } if version > passed)
            && (began - REVERT_LIMIT..=failed + SAYS_WITHIN).contains(&entry.awake)
    };
    misbehaviour_at(log, began) == Misbehaviour::Hangs && log.iter().any(is_news)
}

/// A version that a revert fell past is offered once more. If the detector fails it again, it is no fallback.
fn fallback_failed_its_last_try(log: &[Entry]) -> bool {
    let mut activated = Vec::new();
    let mut is_unfair = false;
    let mut given_up = None;
    for entry in log {
        match *entry.event {
            Happening::Detector { misbehaviour } => is_unfair |= misbehaviour.fails_sound_versions(),
            Happening::Activated { version } => {
                given_up.take_if(|given_up| *given_up == version);
                activated.push(version);
            }
            Happening::LoadFailed { version }
                if activated.contains(&version) && activated.last() < Some(&version) =>
            {
                given_up = is_unfair.then_some(version);
            }
            _ => {}
        }
    }
    given_up.is_some()
}

/// A corrupt model is one of promise 2's stated exceptions. The checker reports every slow revert all the same,
/// but a boat whose last resort, the factory version, is past its parity can only stop the detector in time.
fn had_nothing_to_revert_to(violation: &Violation, history: &[Line]) -> bool {
    let before = history.iter().filter(|line| line.boat == violation.boat && line.t <= violation.t);
    let (mut corrupt, mut in_snapshot) = (false, false);
    for line in before {
        match &line.event {
            Happening::Rot { what: Rot::Running, versions } => corrupt |= versions.contains(&FACTORY),
            Happening::FactoryMended | Happening::Wipe => corrupt = false,
            Happening::Snapshot => in_snapshot = corrupt,
            Happening::Restore => corrupt = in_snapshot,
            _ => {}
        }
    }
    let is_slow_revert = violation.promise == 2 && violation.what.starts_with("stopped version");
    corrupt && is_slow_revert && !went_to_a_sound_fallback(violation, history)
}

/// Whether what it ran next was on its disk and unharmed all along, so that the factory version was not needed.
fn went_to_a_sound_fallback(violation: &Violation, history: &[Line]) -> bool {
    let mut sound = Vec::new();
    for line in history.iter().filter(|line| line.boat == violation.boat) {
        match &line.event {
            Happening::Running { version, .. } if line.t > violation.t => return sound.contains(version),
            Happening::Running { version, .. } if *version != FACTORY => sound.push(*version),
            Happening::Rot { what: Rot::Running, versions } => sound.retain(|ran| !versions.contains(ran)),
            Happening::Rot { what: Rot::Records, .. } | Happening::Wipe | Happening::Restore => sound.clear(),
            _ => {}
        }
    }
    false
}
