//! When the lab made a station's disk fail, and which rollbacks a restart may therefore have lost. Times are on the
//! clock that stands still while the station is down or paused.

use super::{Entry, Log};
use crate::{
    history::Happening,
    scenario::{DiskFault, Version},
    units::seconds,
};

/// Seconds within which a station tries again to save a record.
const SAVES_AGAIN: f64 = 11.0;
/// A boat acts on a rollback at once, and says that it has heard it only after a sync.
pub(crate) const SAYS_WITHIN: f64 = 1.0;

impl<'a> Log<'a> {
    /// Whether the disk gave errors at any time in this span.
    pub fn disk_failed(&self, from: f64, to: f64) -> bool {
        self.faults(from, to).next().is_some()
    }

    /// Whether it was read-only at any time in this span.
    pub fn was_read_only(&self, from: f64, to: f64) -> bool {
        let is_change =
            |entry: &&Entry| matches!(entry.event, Happening::ReadOnly { .. } | Happening::Writable { .. });
        let changes = self.entries.iter().filter(is_change).filter(|it| it.awake <= to);
        let (earlier, during): (Vec<&Entry>, _) = changes.partition(|it| it.awake < from);
        earlier
            .last()
            .into_iter()
            .chain(&during)
            .any(|entry| matches!(*entry.event, Happening::ReadOnly { .. }))
    }

    /// The end of the daemon that wrote this line, if neither place gave it a chance to save the record before then.
    pub fn ended_unsaved(&self, line: usize) -> Option<&Entry<'a>> {
        let (heard, end) =
            (self.entries[line].awake, self.entries[line..].iter().find(|it| it.event.stops())?);
        let refused_writes = |from, to| {
            self.was_read_only(from, to) || self.faults(from, to).any(|fault| fault != DiskFault::Reads)
        };
        let Happening::HeardRollback { version } = *self.entries[line].event else { return None };
        let mut later = (0..).map(|passed| end.awake - f64::from(passed)).take_while(|&at| at > heard);
        (!self.second_holds(line, version)
            && refused_writes(heard - SAYS_WITHIN, heard)
            && later.all(|at| refused_writes(at - SAVES_AGAIN, at)))
        .then_some(end)
    }

    /// Whether every daemon that heard this rollback on this disk ended before it could save it.
    pub fn never_saved(&self, version: Version) -> bool {
        let first = self.entries.iter().rposition(|entry| entry.forgets).unwrap_or(0);
        (first..self.entries.len())
            .filter(|&line| *self.entries[line].event == Happening::HeardRollback { version })
            .all(|line| self.ended_unsaved(line).is_some())
    }

    fn faults(&self, from: f64, to: f64) -> impl Iterator<Item = DiskFault> {
        self.entries.iter().filter_map(move |entry| match *entry.event {
            Happening::FailDisk { what, over }
                if entry.awake <= to && entry.awake + seconds(over.0) >= from =>
            {
                Some(what)
            }
            _ => None,
        })
    }
}
