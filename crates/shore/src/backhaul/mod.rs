//! The backhaul: the connections by which shores and gateways share records, reports and the chunks of releases.
//!
//! A gateway is a boat that has such a connection, by satellite for example. This module does no I/O. Its driver keeps one
//! reliable, authenticated connection to each peer, and ends any that has been silent for [`SILENCE_LIMIT`].
//! A peer is trusted no further than a neighbour on the air: records, reports and chunks are all verified.

mod chunks;
mod message;
mod proof;
mod records;
mod reports;
mod summaries;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use driftnet_base::Time;
use driftnet_node::{
    Node, Notice,
    wire::{Digest, RollCall},
};
use driftnet_release::{BoatId, Part};

pub use self::message::{Message, Priority};
use self::{
    chunks::Exchange,
    proof::Proof,
    records::Records,
    reports::{Allowance, Links},
    summaries::Summaries,
};
pub(crate) use self::{
    message::{ArchiveMessage, Body, HistoryMessage, PIECE, Standing},
    records::{fingerprint, in_verifiable_order},
};
use crate::timers::{ADVERT_INTERVAL, HELLO_INTERVAL};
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
    hellos: u8,
    records: Records,
    summaries: Summaries,
    /// The last digest that the peer has sent, and the last that it has been sent.
    digest: Option<Digest>,
    digest_sent: Option<Digest>,
    /// Only a gateway asks for one.
    proof: Option<Proof>,
    takes_reports: bool,
    /// The links that the peer last told of, and those that it was last told of.
    links: Option<Links>,
    links_sent: Option<Links>,
    allowance: Allowance,
    /// The last missing-report list that crossed the connection.
    missing_list: Bytes,
    /// The last checkpoint, postscript and roll call that the peer has been sent.
    checkpoint: Bytes,
    postscript: Bytes,
    roll_call: Option<RollCall>,
    /// The last order about the air that the peer has been sent.
    air_order: Bytes,
    /// The pauses and resumes that the peer has been sent.
    pauses: Vec<Bytes>,
    /// When the peer was last sent route adverts, and whether there were any.
    advertised: Option<(Time, bool)>,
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

    pub fn tell(&mut self, to: BoatId, body: Body) {
        self.out.send(to, body);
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

    /// The name of a connected shore that runs a release before 0.3.0. Any later one sends a digest with its first hello.
    pub fn outdated_shore(&self) -> Option<&str> {
        let mut outdated = self.peers.values().filter(|peer| peer.hellos > 2 && peer.digest.is_none());
        outdated.find_map(|peer| Some(peer.standing.as_ref()?.name.as_str()))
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
                    let proof = (!node.id().is_shore()).then(|| Proof::new(node.rng().u64(..)));
                    self.peers.insert(id, Peer { proof, ..Peer::default() });
                    self.chunks.add(id);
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
        let needs_review =
            !matches!(body, Body::Report(_) | Body::PassedReport { .. } | Body::Want(_) | Body::WantFrom(..));
        match body {
            Body::Hello(standing) => {
                peer.hellos = peer.hellos.saturating_add(1);
                let lacks_majority = peer.standing.as_ref().is_some_and(|it| it.lacks_majority);
                peer.standing =
                    standing.filter(|_| from.is_shore()).map(|it| Standing { lacks_majority, ..it });
            }
            Body::LacksMajority(is_so) => peer.standing.iter_mut().for_each(|it| it.lacks_majority = is_so),
            Body::Inventory(tags) => peer.records.handle_inventory(node, &mut self.out, from, tags),
            Body::InStep => peer.records.handle_in_step(node),
            Body::Record { bytes, .. } => {
                self.chunks.note_busy(now, from);
                peer.records.handle_record(now, node, bytes);
            }
            Body::Digest(digest) => peer.digest = Some(digest),
            Body::Summary(signed) => peer.summaries.handle(signed),
            Body::Checkpoint(signed) => node.hear_checkpoint(from, &signed),
            Body::Postscript(signed) => node.hear_postscript(&signed),
            Body::RollCall(heard) => node.hear_roll_call(&heard),
            Body::AirOrder(passed) => node.take_air_order(&passed),
            Body::Pause(signed) => node.take_pause(&signed),
            Body::Links(links) => peer.links = Some(links),
            Body::Report(report) => self.handle_report(now, node, from, report, None),
            Body::PassedReport { report, told } => self.handle_report(now, node, from, report, Some(told)),
            Body::MissingList(bytes) => {
                node.flood_list(&bytes);
                peer.missing_list = bytes;
            }
            Body::Challenge(challenge) => self.out.send(from, Body::Testimony(node.testify(challenge))),
            Body::Testimony(signed) => peer
                .proof
                .iter_mut()
                .for_each(|it| it.handle_testimony(node.ledgers().trust(), from, &signed)),
            Body::Search(adverts) => {
                self.chunks.handle_adverts(from, &adverts);
                node.hear_adverts(now, from, adverts);
            }
            Body::Holds(release, chunks) => self.chunks.handle_holds(from, release, chunks),
            Body::Want((release, number)) => {
                self.chunks.handle_want(node, from, (release, Part::Delta, number), 0)
            }
            Body::WantFrom(chunk, offset) => self.chunks.handle_want(node, from, chunk, offset),
            Body::Piece { chunk: (release, number), offset, bytes } => {
                let chunk = (release, Part::Delta, number);
                return self.chunks.handle_piece(now, node, from, (chunk, offset, &bytes));
            }
            Body::ModelPiece { chunk, offset, bytes } => {
                return self.chunks.handle_piece(now, node, from, (chunk, offset, &bytes));
            }
            // Only one of several shores has a use for these, and takes them before they get here.
            Body::Archive(_) | Body::Revoked(_) | Body::Countdowns(_) | Body::History(_) => {}
            Body::Clock => {}
        }
        needs_review
    }

    pub fn handle_notice(&mut self, now: Time, own: BoatId, notice: &Notice) {
        match notice {
            Notice::Report(bytes) => self.send_report(own, bytes),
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
            for (&id, peer) in &self.peers {
                self.out.send(id, Body::Hello(standing.clone()));
                if let Some(standing) = standing.as_ref().filter(|_| id.is_shore()) {
                    self.out.send(id, Body::LacksMajority(standing.lacks_majority));
                }
                if let Some(proof) = peer.proof.as_ref().filter(|_| !peer.is_proven(node)) {
                    self.out.send(id, Body::Challenge(proof.challenge));
                }
            }
            self.hello = (standing, now + HELLO_INTERVAL);
        }
        for (&id, peer) in &mut self.peers {
            peer.review(now, node, &mut self.out, id);
        }
        self.tell_links();
        node.set_peer_digests(self.peers.values().filter_map(|peer| peer.digest).collect());
        if node.id().is_shore() {
            node.set_gateway(self.peers.iter().any(|(id, peer)| !id.is_shore() && peer.records.is_in_step));
        } else {
            node.set_uplink(self.peers.iter().any(|(id, peer)| id.is_shore() && peer.is_proven(node)));
        }
        self.chunks.review(now, node, &mut self.out);
    }

    fn remove(&mut self, id: BoatId) {
        self.peers.remove(&id);
        self.chunks.remove(id);
    }
}

impl Peer {
    fn is_proven(&self, node: &Node) -> bool {
        self.proof.as_ref().is_none_or(|proof| proof.stands(node.ledgers().trust()))
    }

    fn review(&mut self, now: Time, node: &mut Node, out: &mut Outbox, id: BoatId) {
        self.records.review(node, out, id);
        self.summaries.review(node, out, id);
        let digest = node.ledgers().digest();
        if self.digest_sent.replace(digest) != Some(digest) {
            // The peer may have lacked the keys for the last checkpoint or order, until these records came.
            self.checkpoint.clear();
            self.postscript.clear();
            self.air_order.clear();
            self.pauses.clear();
            out.send(id, Body::Digest(digest));
        }
        self.takes_reports = id.is_shore() && self.is_proven(node);
        if let Some(list) = node.signed_list().filter(|&it| *it != self.missing_list && self.is_proven(node))
        {
            self.missing_list = list.clone();
            out.send(id, Body::MissingList(list.clone()));
        }
        if let Some(signed) = node.signed_postscript().filter(|&it| *it != self.postscript) {
            self.postscript = signed.clone();
            out.send(id, Body::Postscript(signed.clone()));
        }
        if let Some(signed) = node.signed_checkpoint().filter(|&it| *it != self.checkpoint) {
            self.checkpoint = signed.clone();
            out.send(id, Body::Checkpoint(signed.clone()));
        }
        if let Some(passed) = node.air_order_to_pass_on().filter(|it| it.signed != self.air_order) {
            self.air_order = passed.signed.clone();
            out.send(id, Body::AirOrder(passed));
        }
        let pauses = Vec::from_iter(node.pauses_to_pass_on().map(|(_, signed)| signed.clone()));
        pauses
            .iter()
            .filter(|it| !self.pauses.contains(it))
            .for_each(|it| out.send(id, Body::Pause(it.clone())));
        self.pauses = pauses;
        if let Some(call) = node.roll_call().filter(|it| Some(it) != self.roll_call.as_ref()) {
            self.roll_call = Some(call.clone());
            out.send(id, Body::RollCall(call));
        }
        if self.advertised.is_none_or(|(at, _)| now - at >= ADVERT_INTERVAL) {
            let adverts = node.adverts();
            if !adverts.is_empty() || self.advertised.is_none_or(|(_, had_any)| had_any) {
                self.advertised = Some((now, !adverts.is_empty()));
                out.send(id, Body::Search(adverts));
            }
        }
    }
}
