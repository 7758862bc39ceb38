//! How far shore had come, which its driver keeps outside both places.
//!
//! An old copy of the log is a sound log, so only something else can show that it is old. A shore that does not find the
//! entry which its bookmark names has gone back in time, however that came about, and counts as restored.

use serde::{Deserialize, Serialize};

use super::restore::ends_in_a_restore;
use crate::{
    log::{Entry, Position},
    shore::Shore,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bookmark {
    /// The last entry that was saved.
    last: Option<Position>,
    /// Shore has read a log that it shares with others, so an empty one is not the first.
    has_shared: bool,
}

impl Bookmark {
    /// For a bookmark that may itself be old. No log has its entry.
    pub fn outdated(self) -> Self {
        Self { last: Some(Position { term: u32::MAX, term_id: 0, serial: u64::MAX }), ..self }
    }
}

impl Shore {
    pub(crate) fn resume_from(&mut self, bookmark: Bookmark) {
        self.recovery.sought = bookmark.last;
        self.cluster.iter_mut().for_each(|cluster| cluster.has_shared |= bookmark.has_shared);
        self.review_bookmark();
    }

    /// `None` while the last bookmark must stay, or this one would name an entry that a crash could lose.
    pub(crate) fn bookmark(&self) -> Option<Bookmark> {
        (self.recovery.sought.is_none() && self.node.has_saved_all()).then(|| Bookmark {
            last: self.log.split().0.last().map(Entry::position),
            has_shared: self.cluster.as_ref().is_some_and(|it| it.has_shared),
        })
    }

    pub(super) fn review_bookmark(&mut self) {
        let Some(sought) = self.recovery.sought else { return };
        // A later entry of another term may have been written without it.
        let covers = |it: &Entry| {
            it.position() >= sought && (it.basis.term.id == sought.term_id || it.basis.snapshot.is_some())
        };
        // Right after a restore, another would change nothing.
        if self.log.split().0.iter().rev().any(covers) || ends_in_a_restore(self.log.entries()) {
            self.recovery.sought = None;
        } else if !self.awaits_second_place() {
            self.recovery.sought = None;
            self.enter_restore();
        }
    }
}
