//! Whether a boat that has lost a rollback had nobody to learn it from. That is the one case that no design can avoid.

use std::collections::BTreeMap;

use super::{Entry, Log};
use crate::{
    history::{Happening, Life},
    scenario::Version,
};

/// Seconds for which a boat that has just started waits for a station to agree with it.
const ASKS_FOR: f64 = 20.0;
/// And for which a revert does, at such a time.
const REVERT_ASKS_FOR: f64 = 8.0;
/// A station that loses more than this share of its frames may not be heard from in that time.
const WORST_LOSS: f64 = 0.5;

/// For a boat that runs `version` at this line. No station that knew of the rollback was there to be asked all along.
/// And it has waited its time, or met one that did not know either, which may have agreed with it.
pub(crate) fn was_alone(log: &Log, line: usize, version: Version, fleet: &BTreeMap<&str, Log>) -> bool {
    let now = log.entries[line];
    let since_start =
        &log.entries[log.entries[..line].iter().rposition(|it| it.event.stops()).unwrap_or(0)..line];
    let start = since_start.iter().find(|it| it.life.is_up()).unwrap_or(&since_start[0]);
    let is_hearing = |entry: &Entry| matches!(entry.event, Happening::HeardRollback { .. });
    // A boat's clock may run a little fast.
    let has_waited = now.awake - start.awake >= ASKS_FOR * 0.99
        || since_start.iter().any(|it| is_hearing(it) && now.awake - it.awake >= REVERT_ASKS_FOR * 0.99);

    let span = Span { from: start.t, to: now.t };
    let ranges = span.states(log, |entry| match entry.event {
        Happening::InRange { stations } => Some(stations),
        _ => None,
    });
    let others = || fleet.iter().filter(|(_, other)| !std::ptr::eq(*other, log));
    let is_in = |range: &&Vec<String>, name: &str| range.iter().any(|it| it == name);
    // A history that does not say who was in range leaves it open for every station.
    let mut met = others().filter(|(name, _)| ranges.is_empty() || ranges.iter().any(|it| is_in(it, name)));
    let mut near = others().filter(|(name, _)| !ranges.is_empty() && ranges.iter().all(|it| is_in(it, name)));
    let could_ask =
        span.could_talk(log) && near.any(|(_, other)| span.could_talk(other) && span.knew(other, version));
    !could_ask && (has_waited || met.any(|(_, other)| span.was_ever_on(other) && !span.knew(other, version)))
}

struct Span {
    from: f64,
    to: f64,
}

impl Span {
    /// What held as it began, and each change in it.
    fn states<'a, T>(&self, log: &Log<'a>, state: impl Fn(&Entry<'a>) -> Option<T>) -> Vec<T> {
        let (before, later) = log.entries.split_at(log.entries.partition_point(|it| it.t <= self.from));
        let during = later.iter().take_while(|it| it.t <= self.to).filter_map(&state);
        before.iter().rev().find_map(&state).into_iter().chain(during).collect()
    }

    /// Whether the station was honest, and had heard the rollback since it last started, all that time.
    fn knew(&self, log: &Log, version: Version) -> bool {
        let knows = self.states(log, |entry| match *entry.event {
            _ if entry.event.stops() => Some(false),
            Happening::HeardRollback { version: heard } => (heard == version).then_some(true),
            _ => None,
        });
        let had_heard =
            log.first(|it| *it == Happening::HeardRollback { version }).is_some_and(|t| t <= self.from);
        had_heard && !knows.contains(&false) && !log.end().life.is_hostile()
    }

    fn was_ever_on(&self, log: &Log) -> bool {
        let lives = self.states(log, |entry| Some(entry.life));
        lives.is_empty()
            || lives.iter().any(|life| matches!(life, Life::Awake | Life::Hostile { acting: true, .. }))
    }

    fn could_talk(&self, log: &Log) -> bool {
        let losses = self.states(log, |entry| match *entry.event {
            Happening::Radio { loss } => Some(loss),
            _ => None,
        });
        self.states(log, |entry| Some(entry.life)).iter().all(|&life| life == Life::Awake)
            && losses.iter().all(|&loss| loss <= WORST_LOSS)
    }
}
