//! How deltas cross the backhaul. Each station says which chunks it holds, and pulls those that it lacks.
//!
//! A station asks each peer for the chunks that the fewest others hold, in a random order. So the shore that took a release
//! sends each chunk about once, and the other shores complete each other.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use driftnet_base::Time;
use driftnet_node::Node;
use driftnet_release::{BitSet, BoatId, Part, Release, ReleaseId};
use driftnet_store::ChunkRef;

use super::{Backhaul, Body, Outbox, PIECE, message::ChunkName};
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
    saving: BTreeSet<ChunkName>,
    disk_rests_until: Time,
}

#[derive(Default)]
struct Peer {
    holds: BTreeMap<ReleaseId, BitSet>,
    /// What the peer has been told that this station holds.
    told: BTreeMap<ReleaseId, BitSet>,
    downloads: BTreeMap<ChunkName, Download>,
    /// The chunks that are being read for the peer.
    uploads: BTreeSet<ChunkName>,
    next_piece_by: Time,
    rests_until: Time,
}

struct Download {
    chunk: ChunkRef,
    bytes: Vec<u8>,
}

impl Download {
    fn size(&self) -> usize {
        self.chunk.release.layout(Part::Delta).code(self.chunk.number).chunk_len()
    }
}

impl Peer {
    fn has(&self, (release, number): ChunkName) -> bool {
        self.holds.get(&release).is_some_and(|held| held.contains(number))
    }

    fn has_room(&self) -> bool {
        let (count, bytes) = (self.downloads.len(), self.downloads.values().map(Download::size));
        count < 2 || count < MOST_AT_ONCE && bytes.sum::<usize>() < WINDOW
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

    pub fn handle_want(&mut self, node: &mut Node, from: BoatId, name @ (release, number): ChunkName) {
        if let Some(peer) = self.peers.get_mut(&from)
            && peer.uploads.len() < MOST_AT_ONCE
            && !peer.uploads.contains(&name)
            && node.read_chunk(release, number)
        {
            peer.uploads.insert(name);
        }
    }

    /// `bytes` is `None` if the chunk could not be read. Whoever wanted it then times out, and asks another peer.
    pub fn handle_read(&mut self, out: &mut Outbox, chunk: &ChunkRef, bytes: Option<&Bytes>) {
        let chunk = name_of(chunk);
        for (&id, peer) in &mut self.peers {
            let (true, Some(bytes)) = (peer.uploads.remove(&chunk), bytes) else { continue };
            for (offset, piece) in (0..).step_by(PIECE).zip(bytes.chunks(PIECE)) {
                out.send(id, Body::Piece { chunk, offset, bytes: bytes.slice_ref(piece) });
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
        let Some(peer) = self.peers.get_mut(&from) else { return false };
        let Some(download) = peer.downloads.get_mut(&name).filter(|it| it.bytes.len() == offset as usize)
        else {
            return false;
        };
        peer.next_piece_by = now + CHUNK_TIMEOUT;
        download.bytes.extend(bytes);
        let is_whole = download.bytes.len() >= download.size();
        if is_whole {
            let Download { chunk, bytes } = peer.downloads.remove(&name).expect("it was just found");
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
            if !peer.downloads.is_empty() && now >= peer.next_piece_by {
                peer.downloads.clear();
                peer.rests_until = now + CHUNK_TIMEOUT;
            }
        }
        if now < self.disk_rests_until || self.saving.len() >= MOST_AT_ONCE {
            return;
        }
        for (release, held) in &deltas {
            let mut lacking = Vec::from_iter(release.layout(Part::Delta).all().without(held));
            node.rng().shuffle(&mut lacking);
            self.ask_for(now, release, lacking, out);
        }
    }

    fn ask_for(&mut self, now: Time, release: &Release, mut lacking: Vec<u16>, out: &mut Outbox) {
        let is_under_way = |name| {
            self.saving.contains(&name) || self.peers.values().any(|it| it.downloads.contains_key(&name))
        };
        lacking.retain(|&number| !is_under_way((release.id(), number)));
        lacking.sort_by_cached_key(|&number| {
            self.peers.values().filter(|it| it.has((release.id(), number))).count()
        });
        // A gateway's link is slow or dear, so no station pulls from one.
        for (&id, peer) in self.peers.iter_mut().filter(|(id, peer)| id.is_shore() && now >= peer.rests_until)
        {
            while peer.has_room()
                && let Some(at) = lacking.iter().position(|&number| peer.has((release.id(), number)))
            {
                if peer.downloads.is_empty() {
                    peer.next_piece_by = now + CHUNK_TIMEOUT;
                }
                let chunk =
                    ChunkRef { release: release.clone(), part: Part::Delta, number: lacking.remove(at) };
                out.send(id, Body::Want(name_of(&chunk)));
                peer.downloads.insert(name_of(&chunk), Download { chunk, bytes: Vec::new() });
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
    (chunk.release.id(), chunk.number)
}
