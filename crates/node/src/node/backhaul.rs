//! What a shore or a gateway needs of its node, to share records, reports and chunks by other means than the radio.

use std::collections::BTreeSet;

use bytes::Bytes;
use driftnet_base::Time;
use driftnet_release::{BitSet, BoatId, Part, Record, Release, ReleaseId, Testimony, Verified};
use driftnet_store::{ChunkRef, Job, JobError};

use super::Node;
use crate::{
    ledger::LedgerError,
    output::{Notice, Ticket},
    wire::{Digest, RouteAdvert},
};

/// A gateway's link is slow or dear. In a search it counts as this many further hops, so that boats prefer a way by radio.
const UPLINK_HOPS: u8 = 7;

impl Node {
    pub fn id(&self) -> BoatId {
        self.cx.id
    }

    /// Moves the node's time on, for a caller that acts between two of the node's own inputs.
    pub fn set_time(&mut self, now: Time) {
        self.cx.now = now;
    }

    /// A boat with an uplink is one hop from shore, wherever it is.
    pub fn set_uplink(&mut self, has_uplink: bool) {
        self.interfaces.iter_mut().for_each(|it| it.neighbours.set_uplink(has_uplink));
        self.interfaces.count_hops();
        self.router.relay.is_home = has_uplink;
    }

    /// Whether shore has a gateway with which it has compared records. That is as good as a neighbour on the air.
    pub fn set_gateway(&mut self, has_gateway: bool) {
        self.has_gateway = has_gateway;
    }

    /// What each peer last said of its records.
    pub fn set_peer_digests(&mut self, digests: Vec<Digest>) {
        self.peer_digests = digests;
    }

    /// Signs a peer's challenge with this station's own key.
    pub fn testify(&self, challenge: u64) -> Bytes {
        let testimony =
            Testimony { challenge, digest: self.ledgers.digest().0, licence: self.licence.clone() };
        testimony.sign(&self.key, self.ledgers.trust())
    }

    /// With an uplink, turns the reports that wait for the radio into [`Notice::Report`]s.
    pub fn hand_over_reports(&mut self) {
        self.router.relay.hand_over(&self.cx, self.interfaces.homeward(), &mut self.out);
    }

    /// Takes a report that another station heard.
    pub fn hear_report(&mut self, signed: Bytes) {
        self.out.notice(Notice::ForwardedReport(signed));
    }

    /// Takes a record as from a neighbour.
    pub fn hear_record(&mut self, now: Time, record: Verified<Record>) {
        self.cx.now = now;
        self.hear(record);
    }

    /// While this is false, the disk is so far behind that only rollbacks and amendments are taken.
    pub fn has_room_for_records(&self) -> bool {
        !self.saves.is_full()
    }

    /// This station's part in the searches for models.
    pub fn adverts(&self) -> Vec<RouteAdvert> {
        self.tracks.iter().flat_map(|track| track.search.adverts(self.cx.now)).collect()
    }

    /// Takes a peer's adverts as from a neighbour, except that a route to a gateway must end there.
    pub fn hear_adverts(&mut self, now: Time, peer: BoatId, mut adverts: Vec<RouteAdvert>) {
        self.cx.now = now;
        let is_ashore = self.id().is_shore() && peer.is_shore();
        let further = if is_ashore || self.interfaces.neighbour(peer).is_some() { 0 } else { UPLINK_HOPS };
        for advert in &mut adverts {
            advert.hops = advert
                .hops
                .filter(|&hops| peer.is_shore() || hops == 0)
                .map(|hops| hops.saturating_add(further));
        }
        self.with_each_track(|track, shared| {
            track.search.handle(shared.cx, shared.interfaces, shared.ledger, peer, &adverts)
        });
    }

    /// The station has compared records over the backhaul, so it need not meet another by radio before it moves forward.
    pub fn note_in_step(&mut self) {
        self.gossip.waking.note_import();
    }

    /// The latest missing-report list, as it was signed.
    pub fn signed_list(&self) -> Option<&Bytes> {
        self.router.flood.signed_list()
    }

    /// The releases whose deltas belong on this station's disk, newest first, each with the chunks that are there.
    pub fn deltas_to_keep(&self) -> Vec<(Release, BitSet)> {
        let releases =
            self.ledgers.iter().flat_map(|ledger| ledger.in_demand(self.retention.deltas_on_disk()));
        releases
            .map(|it| (it.clone(), self.table.held(it, Part::Delta).cloned().unwrap_or_default()))
            .collect()
    }

    /// The chunks that this station lacks and has a use for, most urgent first.
    pub fn chunks_to_fetch(&self) -> Vec<(Release, Part, BitSet)> {
        // A pause spares a gateway's link too, but shores go on copying to each other.
        let deltas = self.deltas_to_keep().into_iter().filter(|_| !self.cx.is_paused || self.id().is_shore());
        let deltas = deltas.map(|(release, _)| (release.clone(), Part::Delta, self.table.lacking(&release)));
        // `publish` waits for another shore to have the newest delta.
        let mut all: Vec<_> = match self.id().is_shore() {
            true => deltas.chain(self.table.wanted()).collect(),
            false => self.table.wanted().chain(deltas).collect(),
        };
        let mut seen = BTreeSet::new();
        all.retain(|(release, part, chunks)| !chunks.is_empty() && seen.insert((release.id(), *part)));
        all
    }

    /// Returns whether this chunk is held. If so, [`Notice::ChunkRead`] follows.
    pub fn read_chunk(&mut self, (release, part, number): (ReleaseId, Part, u16)) -> bool {
        let Some(chunk) = self.table.find(release, part, number) else { return false };
        self.out.job(Job::ReadChunk(chunk));
        true
    }

    /// Verifies a chunk and saves it. [`Notice::ChunkSaved`] follows.
    pub fn save_chunk(&mut self, chunk: ChunkRef, bytes: Bytes) {
        self.out.job(Job::SaveChunk(chunk, bytes));
    }

    pub(super) fn handle_chunk_read(&mut self, chunk: ChunkRef, result: Result<Bytes, JobError>) {
        if let Err(error) = &result {
            self.with_track(chunk.release.track(), |track, shared| {
                track.handle_unreadable(shared, &chunk, error)
            });
        }
        self.out.notice(Notice::ChunkRead(chunk, result.ok()));
    }

    pub(super) fn handle_chunk_saved(&mut self, chunk: ChunkRef, result: Result<(), JobError>) {
        match &result {
            Ok(()) if chunk.part != Part::Delta => self.table.note_fetched(&chunk),
            Ok(()) if self.table.is_removing(&chunk.release) => {}
            Ok(()) => self.table.add(&mut self.out, &chunk.release, [chunk.number]),
            Err(error) => self.out.disk_error(error),
        }
        self.tracks.iter_mut().for_each(|track| track.handle_assembled(self.cx.now, &chunk, &result));
        self.out.notice(Notice::ChunkSaved { chunk, is_saved: result.is_ok() });
    }

    /// From now on, new manifests and stages that are [submitted](Self::submit) take no effect. Each such submission gives
    /// a [`Notice::Held`], and the caller answers its ticket.
    pub fn hold_submissions(&mut self) {
        self.submissions.held.get_or_insert_default();
    }

    /// The records of a held submission that are still new, or why its release can no longer be published.
    pub fn held_records(&self, ticket: Ticket) -> Result<Vec<Verified<Record>>, LedgerError> {
        let mut held = self.submissions.held.iter().flatten();
        let held = held.find(|it| it.ticket == ticket).expect("the ticket came with a notice");
        self.check_still_upheld(&held.records)?;
        if let Some(release) =
            held.delta.as_ref().filter(|it| self.ledgers.releases().all(|known| known != *it))
        {
            self.ledgers.of(release.track())?.check_release(release)?;
        }
        Ok(held.records.iter().filter(|it| self.ledgers.record(it.id.into()).is_none()).cloned().collect())
    }

    /// Forgets any submission that is held under the ticket, and returns the release whose delta came with it. With
    /// `keeps_delta`, that delta is served as soon as the ledger has its manifest.
    pub fn end_hold(&mut self, ticket: Ticket, keeps_delta: bool) -> Option<Release> {
        let release =
            self.submissions.held.as_mut()?.extract_if(.., |it| it.ticket == ticket).next()?.delta?;
        if keeps_delta {
            self.leftovers.await_manifest(&release);
            self.review_at = self.cx.now;
        }
        Some(release)
    }
}
