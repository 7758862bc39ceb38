//! The backhaul: the connections by which shores and gateways share records, reports and the chunks of releases.
//!
//! A gateway is a boat that has such a connection, by satellite for example. This module does no I/O. Its driver keeps one
//! reliable, authenticated connection to each peer, and ends any that has been silent for [`SILENCE_LIMIT`].
//! A peer is trusted no further than a neighbour on the air: records, reports and chunks are all verified.

mod chunks;
mod message;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use driftnet_base::Time;
use driftnet_node::{
    Ledgers, Node, Notice,
    wire::{Digest, RecordTag},
};
use driftnet_release::{BoatId, Record, Verified};

use self::chunks::Exchange;
pub use self::message::Message;
pub(crate) use self::message::{ArchiveMessage, Body, ClockReading, PIECE, Standing};
use crate::timers::HELLO_INTERVAL;
pub use crate::{
    log::shared::{Head, LogReply, LogRequest, Members},
    timers::{LEASE, SILENCE_LIMIT},
};

/// What a driver tells a station.
#[derive(Debug)]
pub enum Input {
    /// A new connection to this peer has replaced any earlier one.
    Connected(BoatId),
    Disconnected(BoatId),
    Message(BoatId, Message),
    /// The configured addresses at which no shore has answered since the start.
    Unanswered(Vec<String>),
    /// The answer to [`Output::Log`], or why there is none. After an error, a write may still have been committed.
    Log(Result<LogReply, String>),
}

/// What a station asks of its driver.
#[derive(Debug)]
pub enum Output {
    Send(BoatId, Message),
    /// A shore has one request under way at a time, so the driver must answer each within a few seconds.
    Log(LogRequest),
}

#[derive(Default)]
pub(crate) struct Backhaul {
    peers: BTreeMap<BoatId, Peer>,
    chunks: Exchange,
    out: Outbox,
    /// What the last hello said, and when the next is due.
    hello: (Option<Standing>, Time),
}

#[derive(Default)]
struct Peer {
    standing: Option<Standing>,
    /// The records that the peer has or has been sent. `None` until its inventory has come.
    records: Option<BTreeSet<RecordTag>>,
    /// The state of the ledger when it was last compared with `records`.
    compared_at: Option<(Digest, usize)>,
    /// The last missing-report list that crossed the connection.
    missing_list: Bytes,
}

#[derive(Default)]
struct Outbox(VecDeque<Output>);

impl Outbox {
    fn send(&mut self, to: BoatId, body: Body) {
        self.0.push_back(Output::Send(to, Message(body)));
    }
}

impl Backhaul {
    pub fn poll_output(&mut self) -> Option<Output> {
        self.out.0.pop_front()
    }

    pub fn send(&mut self, to: BoatId, message: ArchiveMessage) {
        self.out.send(to, Body::Archive(message));
    }

    pub fn tell_shores(&mut self, body: &Body) {
        self.peers
            .keys()
            .filter(|peer| peer.is_shore())
            .for_each(|&shore| self.out.send(shore, body.clone()));
    }

    pub fn peers(&self) -> impl Iterator<Item = BoatId> {
        self.peers.keys().copied()
    }

    /// The connected shores that share a log, and what each last said of itself.
    pub fn shores(&self) -> impl Iterator<Item = (BoatId, &Standing)> {
        self.peers.iter().filter_map(|(&id, peer)| Some((id, peer.standing.as_ref()?)))
    }

    pub fn is_hello_due(&self, now: Time) -> bool {
        now >= self.hello.1
    }

    /// Call [`review`](Self::review) afterwards if this returns true.
    pub fn handle(&mut self, now: Time, node: &mut Node, input: Input) -> bool {
        match input {
            Input::Connected(id) => {
                self.remove(id);
                if !node.ledgers().trust().is_revoked(id) {
                    self.peers.insert(id, Peer::default());
                    self.chunks.add(id);
                    self.out
                        .send(id, Body::Inventory(node.ledgers().records().map(|it| it.id.into()).collect()));
                    self.hello.1 = now;
                }
            }
            Input::Disconnected(id) => self.remove(id),
            Input::Message(from, Message(body)) => return self.handle_message(now, node, from, body),
            Input::Unanswered(_) | Input::Log(_) => {}
        }
        true
    }

    fn handle_message(&mut self, now: Time, node: &mut Node, from: BoatId, body: Body) -> bool {
        let Some(peer) = self.peers.get_mut(&from) else { return false };
        let needs_review = !matches!(body, Body::Report(_) | Body::Want(_) | Body::Piece { .. });
        match body {
            Body::Hello(standing) => peer.standing = standing.filter(|_| from.is_shore()),
            Body::Inventory(tags) => {
                peer.records = Some(tags.into_iter().collect());
                let records = peer.unsent_records(node.ledgers()).into_iter().map(Body::Record);
                records.chain([Body::InStep]).for_each(|body| self.out.send(from, body));
            }
            Body::InStep => node.note_in_step(),
            Body::Record(bytes) => {
                let Ok(record) = node.ledgers().trust().verify(bytes) else { return false };
                peer.records.iter_mut().for_each(|known| _ = known.insert(record.id.into()));
                node.hear_record(now, record);
            }
            Body::Report(bytes) => node.hear_report(bytes),
            Body::MissingList(bytes) => {
                node.flood_list(&bytes);
                peer.missing_list = bytes;
            }
            Body::Holds(release, chunks) => self.chunks.handle_holds(from, release, chunks),
            Body::Want(chunk) => self.chunks.handle_want(node, from, chunk),
            Body::Piece { chunk, offset, bytes } => {
                return self.chunks.handle_piece(now, node, from, (chunk, offset, &bytes));
            }
            // Only one of several shores has a use for these, and takes them before they get here.
            Body::Archive(_) | Body::Revoked(_) | Body::Clock(_) => {}
        }
        needs_review
    }

    pub fn handle_notice(&mut self, now: Time, notice: &Notice) {
        match notice {
            Notice::Report(bytes) => self.tell_shores(&Body::Report(bytes.clone())),
            Notice::ChunkRead(chunk, bytes) => self.chunks.handle_read(&mut self.out, chunk, bytes.as_ref()),
            Notice::ChunkSaved { chunk, is_saved } => self.chunks.handle_saved(now, chunk, *is_saved),
            _ => {}
        }
    }

    /// Sends each peer what it lacks, and asks for the chunks that this station lacks.
    pub fn review(&mut self, now: Time, node: &mut Node, standing: Option<Standing>) {
        let revoked = Vec::from_iter(self.peers().filter(|&id| node.ledgers().trust().is_revoked(id)));
        revoked.into_iter().for_each(|id| self.remove(id));
        if self.is_hello_due(now) || standing != self.hello.0 {
            self.peers.keys().for_each(|&id| self.out.send(id, Body::Hello(standing.clone())));
            self.hello = (standing, now + HELLO_INTERVAL);
        }
        for (&id, peer) in &mut self.peers {
            peer.unsent_records(node.ledgers())
                .into_iter()
                .for_each(|it| self.out.send(id, Body::Record(it)));
            if let Some(list) = node.signed_list().filter(|&list| *list != peer.missing_list) {
                peer.missing_list = list.clone();
                self.out.send(id, Body::MissingList(list.clone()));
            }
        }
        self.chunks.review(now, node, &mut self.out);
    }

    fn remove(&mut self, id: BoatId) {
        self.peers.remove(&id);
        self.chunks.remove(id);
    }
}

impl Peer {
    /// The records that the peer lacks, which count as sent from now on.
    fn unsent_records(&mut self, ledger: &Ledgers) -> Vec<Bytes> {
        let Some(known) = &mut self.records else { return Vec::new() };
        if self.compared_at.replace(fingerprint(ledger)) == Some(fingerprint(ledger)) {
            return Vec::new();
        }
        in_verifiable_order(ledger)
            .filter(|it| known.insert(it.id.into()))
            .map(|it| it.bytes.clone())
            .collect()
    }
}

/// A value that changes whenever the ledger does. The digest alone covers only recent releases.
pub(crate) fn fingerprint(ledger: &Ledgers) -> (Digest, usize) {
    (ledger.digest(), ledger.iter().map(|track| track.records().len()).sum())
}

/// Every record, beginning with the amendments and declarations, which bring the keys that verify the others.
pub(crate) fn in_verifiable_order(ledger: &Ledgers) -> impl Iterator<Item = &Verified<Record>> {
    ledger.main().roots_records().into_iter().chain(ledger.records().filter(|it| !it.content.is_roots()))
}
