//! A seal is a shore's word, in the shared log, that the log lacks no order. It names etcd's members at that time.
//!
//! An order needs most of those members. So the seal holds while most of them remain, and shores renew it as members are
//! replaced one by one. It breaks if etcd is rebuilt from a minority, which leaves no other trace in the log.
//! A member that returns on an old disk keeps its ID. So a shore that finds batches missing breaks the seal itself.

use std::collections::BTreeSet;

use super::shared::Head;

/// The IDs of the members that keep the log.
pub type MemberIds = BTreeSet<u64>;

/// No member has this ID, so a seal that names only this one is broken.
pub(crate) const NO_MEMBER: u64 = 0;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Seal {
    Absent,
    Whole,
    Broken,
}

#[derive(Default)]
pub(crate) struct Seals {
    /// The members at the last read.
    pub members: MemberIds,
    /// The members that the last seal names.
    last: Option<MemberIds>,
    /// The log's head after each seal that this run has read.
    read: Vec<Head>,
    /// This run has found that the log lost batches, and no seal has come since.
    pub was_put_back: bool,
}

impl Seals {
    pub fn enter(&mut self, head: Head, members: MemberIds) {
        self.last = Some(members);
        if !self.read.contains(&head) {
            self.read.push(head);
            self.was_put_back = false;
        }
    }

    pub fn after_putting_back(self) -> Self {
        Self { last: None, was_put_back: true, ..self }
    }

    pub fn state(&self) -> Seal {
        match &self.last {
            None => Seal::Absent,
            Some(named) if self.was_put_back || self.has_lost_most(named) => Seal::Broken,
            Some(_) => Seal::Whole,
        }
    }

    /// Whether the seal is broken, and the log does not show that to the other shores.
    pub fn seems_whole(&self) -> bool {
        self.was_put_back && self.last.as_ref().is_some_and(|named| !self.has_lost_most(named))
    }

    fn has_lost_most(&self, named: &MemberIds) -> bool {
        2 * named.difference(&self.members).count() >= named.len().max(1)
    }

    pub fn names_other_members(&self) -> bool {
        !self.last.iter().flatten().eq(&self.members)
    }
}
