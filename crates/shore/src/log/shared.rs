//! One shore's client of the log that several shores share. A daemon keeps that log in etcd, and the simulator in memory.
//!
//! The log is a list of batches of notes and records. Its only write is a compare-and-swap: a batch is appended only if the
//! log still ends where its writer had read to. So whoever wrote a batch knew every earlier one, however slow it was, and
//! whatever it believed about who leads.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use driftnet_base::Time;
use driftnet_release::{BoatId, Hash};
use serde::{Deserialize, Serialize};

use super::seal::{MemberIds, Seal, Seals};
use crate::timers::{LEASE, LOG_READ_INTERVAL};

/// A shore that gives the log what it knows closes a batch at this many bytes. By default etcd takes three times as much.
pub(crate) const BATCH: usize = 512 << 10;

/// Names a log's whole contents.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// How many batches there are.
    pub length: u64,
    hash: [u8; 32],
}

impl Head {
    /// The head once `batch` has been appended.
    pub fn after(self, batch: &[u8]) -> Self {
        Self { length: self.length + 1, hash: Hash::of(&[self.hash, Hash::of(batch).0].concat()).0 }
    }
}

/// The driver must carry out the append and the read as one linearizable step.
#[derive(Clone, Debug)]
pub struct LogRequest {
    /// How far this shore has read.
    pub head: Head,
    /// A batch to append, but only if the log's head is still `head`.
    pub append: Option<Bytes>,
    /// Whether to take the lead if it is free, and to renew it if this shore has it.
    pub wants_lead: bool,
    /// The log has lost most of its members, so the driver must see to it that those it has now agree.
    pub is_rebuilt: bool,
}

#[derive(Clone, Debug)]
pub struct LogReply {
    pub head: Head,
    /// The batches that follow the request's head, or the first few of them.
    pub batches: Vec<Bytes>,
    pub leader: Option<BoatId>,
    pub members: Members,
}

/// The servers that keep the log.
#[derive(Clone, Debug, Default)]
pub struct Members {
    pub ids: MemberIds,
    /// The configured addresses at which the log could not be read at the last try.
    pub silent: Vec<String>,
}

/// A stored value. A later format must be a further variant. A [seal](super::seal) may follow it.
#[derive(Serialize, Deserialize)]
enum Batch {
    First {
        /// This keeps two shores that draft the same entry from both taking it for their own.
        writer: BoatId,
        items: Vec<Item>,
        /// The writer knew of nothing more. Until some batch says so, the log may lack the history of a shore that stood alone.
        is_complete: bool,
    },
}

/// A signed record, an entry's note, or both if they must be saved together.
#[derive(Serialize, Deserialize)]
pub(crate) struct Item {
    pub record: Option<Bytes>,
    pub note: Option<Bytes>,
}

impl Item {
    pub fn parts(&self) -> impl Iterator<Item = &Bytes> {
        self.record.iter().chain(&self.note)
    }
}

/// A reply whose batches have been decoded.
pub(crate) struct Page {
    reply: LogReply,
    pub items: Vec<Item>,
    /// How many of the items come no later than the first batch that is complete.
    pub filling: usize,
    pub first_writer: Option<BoatId>,
    /// The writers that knew of nothing more.
    pub mergers: BTreeSet<BoatId>,
    /// For each batch, its seal.
    seals: Vec<Option<MemberIds>>,
    writers: BTreeSet<BoatId>,
    /// The writers of the first batch that is complete, and of those after it.
    later_writers: BTreeSet<BoatId>,
    is_complete: bool,
}

impl Page {
    /// Fails rather than pass over a batch, which might hold a pause.
    pub fn decode(reply: LogReply) -> Result<Self, String> {
        let mut page = Self {
            items: Vec::new(),
            filling: 0,
            first_writer: None,
            mergers: BTreeSet::new(),
            seals: Vec::new(),
            writers: BTreeSet::new(),
            later_writers: BTreeSet::new(),
            is_complete: false,
            reply,
        };
        for batch in &page.reply.batches {
            let Ok((Batch::First { writer, items, is_complete }, seal)) = postcard::take_from_bytes(batch)
            else {
                return Err("a later release of Driftnet has written to the log; upgrade this shore".into());
            };
            page.filling += if page.is_complete { 0 } else { items.len() };
            page.first_writer.get_or_insert(writer);
            page.mergers.extend(is_complete.then_some(writer));
            page.seals.push(postcard::from_bytes(seal).ok());
            page.writers.insert(writer);
            page.items.extend(items);
            page.is_complete |= is_complete;
            page.later_writers.extend(page.is_complete.then_some(writer));
        }
        Ok(page)
    }
}

#[derive(Default)]
pub(crate) struct SharedLog {
    head: Head,
    /// The hash of each note and record up to `head`.
    contents: BTreeSet<Hash>,
    pub is_complete: bool,
    /// The shores that have completed this log, or written to it since.
    pub joined: BTreeSet<BoatId>,
    pub leader: Option<BoatId>,
    pub seals: Seals,
    /// This shore has everything that was committed before this time.
    pub current_as_of: Option<Time>,
    /// If the last request failed: when it was sent, and why.
    pub failure: Option<(Time, String)>,
    /// The batch to append at `head`. It is sent again and again until the log shows which batch took that place.
    draft: Option<Bytes>,
    pub is_draft_sent: bool,
    /// When the request under way was sent.
    sent_at: Option<Time>,
    read_at: Time,
}

impl SharedLog {
    pub fn length(&self) -> u64 {
        self.head.length
    }

    pub fn contains(&self, note_or_record: &[u8]) -> bool {
        self.contents.contains(&Hash::of(note_or_record))
    }

    /// Whether a majority has answered so lately that a lease from then still holds.
    pub fn is_in_touch(&self, now: Time) -> bool {
        self.current_as_of.is_some_and(|at| now - at < LEASE)
    }

    /// So much time has passed that this shore's clock did not count, though etcd's did.
    pub fn run_lease_down(&mut self, by: Duration) {
        self.current_as_of.iter_mut().chain(&mut self.sent_at).for_each(|at| *at = at.back_by(by));
        self.read_now();
    }

    /// Whether a read that began no earlier has come to the end of a complete log.
    pub fn is_read_since(&self, time: Time) -> bool {
        self.is_complete && self.current_as_of >= Some(time)
    }

    pub fn has_draft(&self) -> bool {
        self.draft.is_some()
    }

    pub fn propose(&mut self, writer: BoatId, items: Vec<Item>, is_complete: bool) {
        assert!(!self.has_draft(), "a shore decides one thing at a time");
        let batch = postcard::to_stdvec(&Batch::First { writer, items, is_complete });
        self.draft = Some(batch.expect("a Vec always has room").into());
        self.read_now();
    }

    /// Adds a seal to the draft that was just proposed. `name` must be drawn at random, so that no two seals are alike.
    pub fn seal_draft(&mut self, members: &MemberIds, name: u32) {
        let batch = self.draft.take().expect("a batch was just proposed").to_vec();
        self.draft =
            Some(postcard::to_extend(&(members, name), batch).expect("a Vec always has room").into());
    }

    /// Stops sending the draft. A draft that was sent may be committed all the same.
    pub fn abandon_draft(&mut self) -> Option<Bytes> {
        self.is_draft_sent = false;
        self.draft.take()
    }

    /// Brings the next request forward, unless requests are failing.
    pub fn read_now(&mut self) {
        if self.failure.is_none() {
            self.read_at = Time::default();
        }
    }

    pub fn poll_request(&mut self, now: Time, wants_lead: bool) -> Option<LogRequest> {
        if self.sent_at.is_some() || now < self.read_at {
            return None;
        }
        self.sent_at = Some(now);
        self.read_at = now + LOG_READ_INTERVAL;
        self.is_draft_sent = self.has_draft();
        let is_rebuilt = self.seals.state() == Seal::Broken;
        Some(LogRequest { head: self.head, append: self.draft.clone(), wants_lead, is_rebuilt })
    }

    pub fn handle_failure(&mut self, why: String) {
        self.failure = self.sent_at.take().map(|at| (at, why));
    }

    /// Call once the page's items have taken effect. Returns whether the draft was among them. If another batch has taken
    /// its place, the draft is dropped, and its writer must decide again.
    pub fn handle_page(&mut self, page: Page) -> bool {
        let Page { reply, items, writers, later_writers, is_complete, seals, .. } = page;
        let sent_at = self.sent_at.take();
        self.failure = None;
        self.leader = reply.leader;
        self.joined.extend(if self.is_complete { writers } else { later_writers });
        self.is_complete |= is_complete;
        self.contents.extend(items.iter().flat_map(Item::parts).map(|bytes| Hash::of(bytes)));
        self.seals.members = reply.members.ids;
        for (batch, seal) in reply.batches.iter().zip(seals) {
            self.head = self.head.after(batch);
            seal.into_iter().for_each(|members| self.seals.enter(self.head, members));
        }
        let is_committed =
            reply.batches.first().is_some_and(|first| self.abandon_draft().as_ref() == Some(first));
        if self.head == reply.head {
            self.current_as_of = sent_at;
        } else if self.head.length >= reply.head.length {
            // The log has been emptied or put back. The shores read it afresh, and fill it again from their own disks.
            let seals = std::mem::take(&mut self.seals).after_putting_back();
            *self = Self { read_at: self.read_at, seals, ..Self::default() };
        } else if reply.batches.is_empty() {
            self.failure = sent_at.map(|at| (at, "some of the log has been deleted; delete the rest".into()));
        } else {
            self.read_now();
        }
        is_committed
    }
}
