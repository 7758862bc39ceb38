//! The log that shores share: a model in memory of etcd, with one member beside each shore.
//!
//! The model keeps one true copy, and serves a shore only while a majority of the members are awake on its side of any cut.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use driftnet_release::BoatId;
use driftnet_shore::backhaul::{Head, LEASE, LogReply, LogRequest};

use crate::{
    scenario::Station,
    units::{Micros, SECOND},
};

/// Any change among the members is taken to cost an election, which takes etcd up to this long by default.
const ELECTION_TIME: Micros = 2 * SECOND;
/// The most batches in one reply.
const PAGE: usize = 16;

#[derive(Default)]
pub(super) struct SharedLog {
    /// The members whose disks were lost or put back. They do not vote until they have rejoined.
    stale: BTreeSet<Station>,
    /// The members that form a majority, if any do, and from when they serve.
    majority: BTreeSet<Station>,
    serves_from: Micros,
    batches: Vec<Bytes>,
    /// How many of the batches each member has.
    lengths: BTreeMap<Station, usize>,
    head: Head,
    /// Who leads, and until when.
    lease: Option<(BoatId, Micros)>,
}

impl SharedLog {
    pub fn new(members: impl Iterator<Item = Station>) -> Self {
        Self { lengths: members.map(|member| (member, 0)).collect(), ..Self::default() }
    }

    pub fn lose_disk(&mut self, member: Station) {
        self.stale.insert(member);
    }

    /// `group` is the largest set of members that are awake and reach each other.
    pub fn regroup(&mut self, now: Micros, group: BTreeSet<Station>) {
        let needed = self.lengths.len() / 2 + 1;
        if self.lengths.len() - self.stale.len() < needed && group.len() >= needed {
            // Most disks are gone, so the operator makes a new cluster from one that is left, as the manual says.
            let survivor = group.difference(&self.stale).next();
            self.batches.truncate(survivor.and_then(|it| self.lengths.get(it)).copied().unwrap_or(0));
            self.head = self.batches.iter().fold(Head::default(), |head, batch| head.after(batch));
            self.stale = self.lengths.keys().filter(|member| !group.contains(member)).copied().collect();
            self.lease = None;
        }
        let majority = if group.difference(&self.stale).count() >= needed { group } else { BTreeSet::new() };
        self.stale.retain(|member| !majority.contains(member));
        if majority != self.majority {
            self.majority = majority;
            self.serves_from = now + ELECTION_TIME;
            // An etcd member that wins an election gives every lease its full time again.
            self.lease
                .iter_mut()
                .filter(|(_, until)| now < *until)
                .for_each(|(_, until)| *until = lease_from(now + ELECTION_TIME));
        }
    }

    pub fn serves(&self, now: Micros, shore: Station) -> bool {
        self.majority.contains(&shore) && now >= self.serves_from
    }

    pub fn carry_out(&mut self, now: Micros, shore: BoatId, request: LogRequest) -> LogReply {
        if let Some(batch) = request.append.filter(|_| request.head == self.head) {
            self.head = self.head.after(&batch);
            self.batches.push(batch);
        }
        self.lengths.extend(self.majority.iter().map(|&member| (member, self.batches.len())));
        self.lease.take_if(|(_, until)| now >= *until);
        if request.wants_lead && self.lease.is_none_or(|(leader, _)| leader == shore) {
            self.lease = Some((shore, lease_from(now)));
        }
        let batches = self.batches.iter().skip(request.head.length as usize).take(PAGE).cloned().collect();
        LogReply {
            head: self.head,
            batches,
            leader: self.lease.map(|(leader, _)| leader),
            members: Default::default(),
        }
    }
}

fn lease_from(now: Micros) -> Micros {
    now + LEASE.as_micros() as Micros
}
