//! The exceptions that the documents state, and that a run reports all the same. Each needs the lab's own fault, at
//! that place and time.

use crate::{
    checker::Violation,
    history::{Happening, Line},
    misbehaviour::{Misbehaviour, SLOWNESS},
    report::Report,
    scenario::{FACTORY, Rot, Version},
    units::seconds,
};

/// Seconds in which a revert must end, and in which an `activate` that hangs is given up.
const REVERT_LIMIT: f64 = 30.0;
const ACTIVATE_LIMIT: f64 = 20.0;
/// Seconds within which a boat tries its disk again.
const LONGEST_RETRY: f64 = 120.0;

/// Which one covers the violation, if any does.
pub fn exception(violation: &Violation, history: &[Line]) -> Option<&'static str> {
    let own = Vec::from_iter(history.iter().filter(|line| line.boat == violation.boat));
    let (t, before) = (violation.t, &own[..own.partition_point(|line| line.t < violation.t)]);
    let was_stopped_in_time = violation.what.starts_with("stopped version");
    let passed = violation.what.split_once(", past version ").and_then(|(_, version)| version.parse().ok());
    if had_nothing_to_revert_to(violation, history) {
        Some("the factory version was corrupt")
    } else if was_stopped_in_time && disk_failed_within(&own, t, t + REVERT_LIMIT) {
        Some("the disk was stuck in a revert")
    } else if passed.is_some_and(|passed| swap_was_cut_short(before, passed)) {
        Some("a slow swap was cut short")
    } else if passed.is_some_and(|passed| hung_on_into_a_revert(before, passed)) {
        Some("an `activate` hung on into a revert")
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

fn disk_failed_within(lines: &[&Line], from: f64, to: f64) -> bool {
    lines.iter().any(|line| match line.event {
        Happening::FailDisk { over, .. } => line.t <= to && line.t + seconds(over.0) >= from,
        _ => false,
    })
}

fn misbehaviour_at(lines: &[&Line], t: f64) -> Misbehaviour {
    let set = lines.iter().rev().filter(|line| line.t <= t).find_map(|line| match line.event {
        Happening::Detector { misbehaviour } => Some(misbehaviour),
        _ => None,
    });
    set.unwrap_or_default()
}

fn was_unwritable(lines: &[&Line], from: f64, to: f64) -> bool {
    let changes = lines.iter().filter(|line| matches!(line.event, Happening::ReadOnly | Happening::Writable));
    let mut changes = changes.filter(|line| line.t <= to).rev();
    let at_first = changes.clone().find(|line| line.t <= from);
    at_first.is_some_and(|line| line.event == Happening::ReadOnly)
        || changes.any(|line| line.t > from && line.event == Happening::ReadOnly)
        || disk_failed_within(lines, from, to)
}

/// The checker allows a swap two seconds, but it does not count until the detector has confirmed it and that is synced.
fn swap_was_cut_short(lines: &[&Line], passed: Version) -> bool {
    let is_load =
        |line: &&Line| matches!(line.event, Happening::Running { version, .. } if version == passed);
    let Some(load) = lines.iter().rposition(is_load) else { return false };
    let Some(end) = lines[load..].iter().find(|line| line.event.stops()).map(|line| line.t) else {
        return false;
    };
    let (loaded, late) = (lines[load].t, seconds(SLOWNESS));
    let was_late =
        [loaded - late, loaded].map(|t| misbehaviour_at(lines, t)).contains(&Misbehaviour::ConfirmsLate);
    let was_unsynced = was_unwritable(lines, loaded, end.min(loaded + late))
        && was_unwritable(lines, end - LONGEST_RETRY, end);
    lines.iter().all(|line| line.event != Happening::Activated { version: passed })
        && (was_late && end - loaded <= late || was_unsynced)
}

/// The checker lets a revert fall past a version that a misbehaving detector fails. It does not know that a command
/// goes on hanging after the detector is mended.
fn hung_on_into_a_revert(lines: &[&Line], passed: Version) -> bool {
    let Some((failure, earlier)) = lines
        .iter()
        .rposition(|line| line.event == Happening::LoadFailed { version: passed })
        .map(|at| (lines[at].t, &lines[..at]))
    else {
        return false;
    };
    let is_news =
        |line: &&Line| matches!(line.event, Happening::HeardRollback { version } if version > passed);
    let began = failure - ACTIVATE_LIMIT;
    misbehaviour_at(lines, began) == Misbehaviour::Hangs
        && earlier.iter().any(|line| is_news(line) && line.t >= began - REVERT_LIMIT)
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
