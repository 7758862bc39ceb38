//! The ordered log of shore's orders, verdicts and signatures. Shore's [`State`] is a function of it.
//!
//! [`OrderLog`] is all that the state and the orders need of a log. [`LocalLog`] keeps one on shore's own disks.
//! Several shores each keep one too, and [`shared`] is how they come to hold the same entries.

mod entry;
mod kinds;
mod local;
mod marks;
mod note;
pub(crate) mod seal;
pub(crate) mod shared;
mod sharing;
mod stand_ins;
mod state;
mod term;
mod volumes;

use driftnet_node::Ticket;
use driftnet_release::{Record, Verified};

pub(crate) use self::state::{
    Clones, Counted, Exposures, LoggedPause, OwnOrder, OwnStage, Parting, Runners, StandingHold,
};
pub use self::{
    entry::{AuditAction, Author, Basis, Ending, Entry, Heading, HeldBack, OrderedAir},
    state::{History, PastRollback, Token},
};
pub(crate) use self::{
    local::LocalLog,
    sharing::{EntryId, Sharing},
    stand_ins::{stand_in, stand_in_for_0_4_0},
    state::State,
    term::{Position, Term},
    volumes::Volumes,
};

/// Rises with each change of a log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Revision(u64);

/// A log does no I/O. Its driver carries out its writes, and tells it which are committed.
pub(crate) trait OrderLog {
    /// Asks for an entry to be added. The entry counts only once [`watch`](Self::watch) has returned it.
    ///
    /// With `expected`, the entry was decided on the state at that revision. It never counts if the log has changed
    /// since, or if another entry is appended before it is committed.
    fn append(&mut self, expected: Option<Revision>, proposal: Proposal);

    /// What has been committed since `from`, and the revision to ask from next time.
    fn watch(&self, from: Revision) -> (Changes<'_>, Revision);
}

pub(crate) struct Proposal {
    /// The log gives the entry its position.
    pub entry: Entry,
    /// The signed record that the entry tells of. Both are saved by one write, and take effect together.
    pub record: Option<Verified<Record>>,
    /// Answered when the entry is committed or refused.
    pub ticket: Option<Ticket>,
}

pub(crate) enum Changes<'a> {
    /// These entries follow those that the watcher has had.
    Appended(&'a [Entry]),
    /// The watcher must begin again from nothing. These entries are the log from its start, or from a snapshot.
    Replaced(&'a [Entry]),
}
