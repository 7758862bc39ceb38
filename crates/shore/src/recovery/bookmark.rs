//! How far shore had come, which its driver keeps outside both places.
//!
//! An old copy of the log is a sound log, so only something else can show that it is old. A shore that does not find the
//! entry which its bookmark names has gone back in time, however that came about, and counts as restored.

use driftnet_release::TrackName;
use serde::{Deserialize, Serialize};

use super::{Recovery, restore::ends_in_a_restore};
use crate::{
    cluster::Cluster,
    context::Context,
    log::{Entry, Position},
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

impl Recovery {
    pub fn resume_from(&mut self, cx: &mut Context, cluster: Option<&mut Cluster>, bookmark: Bookmark) {
        self.sought = bookmark.last;
        if let Some(cluster) = cluster.filter(|_| bookmark.has_shared) {
            cluster.note_shared_before();
        }
        self.review_bookmark(cx);
    }

    /// `None` while the last bookmark must stay, or this one would name an entry that a crash could lose.
    pub fn bookmark(&self, cx: &Context, cluster: Option<&Cluster>) -> Option<Bookmark> {
        (self.sought.is_none() && cx.node.has_saved_all()).then(|| Bookmark {
            last: cx.log.split().0.last().map(Entry::position),
            has_shared: cluster.is_some_and(Cluster::has_shared),
        })
    }

    pub fn review_bookmark(&mut self, cx: &mut Context) {
        let Some(sought) = self.sought else { return };
        // A later entry of another term may have been written without it.
        let covers = |it: &Entry| {
            it.position() >= sought && (it.basis.term.id == sought.term_id || it.basis.snapshot.is_some())
        };
        // Right after a restore, another would change nothing.
        if cx.log.split().0.iter().rev().any(covers) || ends_in_a_restore(cx.log.entries()) {
            self.sought = None;
        } else if !self.awaits_second_place(cx) {
            self.sought = None;
            self.enter_restore(cx, TrackName::DEFAULT);
        }
    }
}
