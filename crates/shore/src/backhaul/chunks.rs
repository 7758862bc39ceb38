//! How chunks cross the backhaul. Each station says which it holds, and pulls those that its node wants.
//!
//! A station asks each peer for the chunks that the fewest others hold, in a random order. So the shore that took a release
//! sends each chunk about once, and the other shores complete each other.
//!
//! Invariant: what has come of a chunk is kept for as long as the chunk is wanted, whatever becomes of the connection.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use driftnet_base::Time;
use driftnet_node::{
    Node,
    wire::{RouteAdvert, StreamId, stream_id},
};
use driftnet_release::{BitSet, BoatId, Part, Release, ReleaseId};
use driftnet_store::ChunkRef;

use super::{
    Backhaul, Body, Outbox, PIECE,
    message::{ChunkName, SMALL_PIECE},
};
use crate::timers::CHUNK_TIMEOUT;

/// A station asks a peer for more while it awaits fewer bytes than this, or only one chunk.
const WINDOW: usize = 1 << 20;
/// The most chunks that a peer may ask for at once, and that may wait for the disk.
const MOST_AT_ONCE: usize = 64;
/// The most deltas that are remembered of a peer. A shore keeps far fewer.
const MOST_DELTAS: usize = 4096;

#[derive(Default)]
pub(super) struct Exchange {
    peers: BTreeMap<BoatId, Peer>,
    downloads: BTreeMap<ChunkName, Download>,
    saving: BTreeSet<ChunkName>,
    disk_rests_until: Time,
}

#[derive(Default)]
struct Peer {
    holds: BTreeMap<ReleaseId, BitSet>,
    /// What the peer has been told that this station holds.
    told: BTreeMap<ReleaseId, BitSet>,
    /// The models that the peer says it has built, of those that are searched for. `None` until it has sent route adverts.
    models: Option<BTreeSet<StreamId>>,
    /// The chunks that are awaited from the peer, and how many bytes of each were asked for.
    asked: BTreeMap<ChunkName, usize>,
    /// The chunks that are being read for the peer, and the offset from which it wants each.
    uploads: BTreeMap<ChunkName, u32>,
    /// When the peer last sent a piece or a record, or was asked for a chunk while none was awaited.
    busy_at: Time,
    /// The peer has timed out. It is not asked again until all that it had queued has had time to come.
    is_resting: bool,
}

struct Download {
    chunk: ChunkRef,
    /// The peer that was asked last.
    from: BoatId,
    bytes: Vec<u8>,
}

impl Download {
    fn left(&self) -> usize {
        let ChunkRef { release, part, number } = &self.chunk;
        release.layout(*part).code(*number).chunk_len().saturating_sub(self.bytes.len())
    }
}

impl Peer {
    fn has(&self, (release, part, number): ChunkName) -> bool {
        match part {
            Part::Delta => self.holds.get(&release).is_some_and(|held| held.contains(number)),
            _ => self.models.as_ref().is_some_and(|it| it.contains(&stream_id(release, Part::Model))),
        }
    }

    fn has_room(&self) -> bool {
        let count = self.asked.len();
        !self.is_resting && (count < 2 || count < MOST_AT_ONCE && self.asked.values().sum::<usize>() < WINDOW)
    }
}

impl Backhaul {
    /// How many chunks of the release's delta a peer has said that it has synced.
    pub fn chunks_at(&self, peer: BoatId, release: &Release) -> usize {
        self.chunks.peers.get(&peer).and_then(|peer| peer.holds.get(&release.id())).map_or(0, BitSet::len)
    }
}

impl Exchange {
    pub fn add(&mut self, id: BoatId) {
        self.peers.insert(id, Peer::default());
    }

    pub fn remove(&mut self, id: BoatId) {
        self.peers.remove(&id);
    }

    pub fn handle_holds(&mut self, from: BoatId, release: ReleaseId, chunks: BitSet) {
        let Some(peer) = self.peers.get_mut(&from) else { return };
        peer.holds.remove(&release);
        if !chunks.is_empty() && peer.holds.len() < MOST_DELTAS {
            peer.holds.insert(release, chunks);
        }
    }

    pub fn handle_adverts(&mut self, from: BoatId, adverts: &[RouteAdvert]) {
        let built = adverts.iter().filter(|it| it.hops == Some(0)).map(|it| it.model);
        self.peers.entry(from).and_modify(|peer| peer.models = Some(built.collect()));
    }

    /// The peer has sent something that its other pieces wait behind.
    pub fn note_busy(&mut self, now: Time, from: BoatId) {
        self.peers.entry(from).and_modify(|peer| peer.busy_at = now);
    }

    pub fn handle_want(&mut self, node: &mut Node, from: BoatId, name: ChunkName, offset: u32) {
        if let Some(peer) = self.peers.get_mut(&from)
            && peer.uploads.len() < MOST_AT_ONCE
            && !peer.uploads.contains_key(&name)
            && node.read_chunk(name)
        {
            peer.uploads.insert(name, offset);
        }
    }

    /// `bytes` is `None` if the chunk could not be read. Whoever wanted it then times out, and asks another peer.
    pub fn handle_read(&mut self, out: &mut Outbox, chunk: &ChunkRef, bytes: Option<&Bytes>) {
        let chunk = name_of(chunk);
        for (&id, peer) in &mut self.peers {
            let (Some(start), Some(bytes)) = (peer.uploads.remove(&chunk), bytes) else { continue };
            let size = if id.is_shore() { PIECE } else { SMALL_PIECE };
            for offset in (start as usize..bytes.len()).step_by(size) {
                let piece = bytes.slice(offset..bytes.len().min(offset + size));
                out.send(id, Body::piece(chunk, offset as u32, piece));
            }
        }
    }

    /// Returns whether the piece completes its chunk.
    pub fn handle_piece(
        &mut self,
        now: Time,
        node: &mut Node,
        from: BoatId,
        (name, offset, bytes): (ChunkName, u32, &[u8]),
    ) -> bool {
        self.note_busy(now, from);
        let Some(download) = self.downloads.get_mut(&name).filter(|it| it.from == from) else { return false };
        let known = download.bytes.len().checked_sub(offset as usize);
        download.bytes.extend(known.and_then(|known| bytes.get(known..)).unwrap_or_default());
        let is_whole = download.left() == 0;
        if is_whole {
            let Download { chunk, bytes, .. } = self.downloads.remove(&name).expect("it was just found");
            self.peers.entry(from).and_modify(|peer| _ = peer.asked.remove(&name));
            node.save_chunk(chunk, bytes.into());
            self.saving.insert(name);
        }
        is_whole
    }

    pub fn handle_saved(&mut self, now: Time, chunk: &ChunkRef, is_saved: bool) {
        self.saving.remove(&name_of(chunk));
        if !is_saved {
            self.disk_rests_until = now + CHUNK_TIMEOUT;
        }
    }

    pub fn review(&mut self, now: Time, node: &mut Node, out: &mut Outbox) {
        if self.peers.is_empty() {
            return;
        }
        let deltas = node.deltas_to_keep();
        for (&id, peer) in &mut self.peers {
            tell_holdings(id, peer, &deltas, out);
            if !peer.asked.is_empty() && now - peer.busy_at >= CHUNK_TIMEOUT {
                peer.asked.clear();
                peer.is_resting = true;
            }
            peer.is_resting &= now - peer.busy_at < 2 * CHUNK_TIMEOUT;
        }
        let wanted = node.chunks_to_fetch();
        self.downloads.retain(|&name @ (id, part, number), _| {
            self.peers.values().any(|peer| peer.asked.contains_key(&name))
                || wanted
                    .iter()
                    .any(|(it, of, chunks)| (it.id(), *of) == (id, part) && chunks.contains(number))
        });
        if now < self.disk_rests_until || self.saving.len() >= MOST_AT_ONCE {
            return;
        }
        for (release, part, lacking) in wanted {
            let mut lacking = Vec::from_iter(lacking.iter().map(|number| (release.id(), part, number)));
            node.rng().shuffle(&mut lacking);
            self.ask_for(now, &release, lacking, out);
        }
    }

    fn ask_for(&mut self, now: Time, release: &Release, mut lacking: Vec<ChunkName>, out: &mut Outbox) {
        lacking.retain(|name| {
            !self.saving.contains(name) && self.peers.values().all(|peer| !peer.asked.contains_key(name))
        });
        lacking.sort_by_cached_key(|&name| {
            let left = self.downloads.get(&name).map_or(usize::MAX, Download::left);
            (left, self.peers.values().filter(|it| it.has(name)).count())
        });
        // A gateway's link is slow or dear, so it is asked only for what no shore has.
        let is_ashore =
            |name: &ChunkName| self.peers.iter().any(|(id, peer)| id.is_shore() && peer.has(*name));
        let ashore: BTreeSet<_> = lacking.iter().copied().filter(is_ashore).collect();
        for (&id, peer) in &mut self.peers {
            let may_ask = |name| id.is_shore() || !ashore.contains(&name);
            while peer.has_room()
                && let Some(at) = lacking.iter().position(|&name| peer.has(name) && may_ask(name))
            {
                if peer.asked.is_empty() {
                    peer.busy_at = now;
                }
                let name @ (_, part, number) = lacking.remove(at);
                let bytes = self.downloads.remove(&name).map(|begun| begun.bytes).unwrap_or_default();
                let offset = if peer.models.is_some() { bytes.len() as u32 } else { 0 };
                let download =
                    Download { chunk: ChunkRef { release: release.clone(), part, number }, from: id, bytes };
                out.send(id, Body::want(name, offset));
                peer.asked.insert(name, download.left());
                self.downloads.insert(name, download);
            }
        }
    }
}

fn tell_holdings(id: BoatId, peer: &mut Peer, deltas: &[(Release, BitSet)], out: &mut Outbox) {
    let mut before = std::mem::take(&mut peer.told);
    for (release, held) in deltas.iter().filter(|(_, held)| !held.is_empty()) {
        if before.remove(&release.id()).as_ref() != Some(held) {
            out.send(id, Body::Holds(release.id(), held.clone()));
        }
        peer.told.insert(release.id(), held.clone());
    }
    before.into_keys().for_each(|gone| out.send(id, Body::Holds(gone, BitSet::default())));
}

fn name_of(chunk: &ChunkRef) -> ChunkName {
    (chunk.release.id(), chunk.part, chunk.number)
}
