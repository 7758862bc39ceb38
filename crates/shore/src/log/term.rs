//! The order of entries: by term, and within a term by serial number.
//!
//! Shore may have to write while it lacks some of its log. It was restored from a backup, say, or its second place has
//! not answered. It then opens a new term, so that what it writes comes after any entry that turns up late.

use serde::{Deserialize, Serialize};

/// The default is a log's first term, from which every other descends.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Term {
    /// One more than the highest that its writer knew.
    pub number: u32,
    /// Drawn at random, since two shores that know nothing of each other can choose the same number.
    pub id: u32,
    /// The IDs of the terms that it continues. There are several if it joins a fork.
    pub parents: Vec<u32>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub term: u32,
    pub term_id: u32,
    pub serial: u64,
}

impl Term {
    pub fn is_first(&self) -> bool {
        self.number == 0
    }

    pub fn position(&self, serial: u64) -> Position {
        Position { term: self.number, term_id: self.id, serial }
    }
}
