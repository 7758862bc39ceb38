//! What the neighbours hold of the streams that we want, and so which chunk is rarest.

use std::{collections::BTreeMap, time::Duration};

use driftnet_release::{BitSet, BoatId};

use crate::{
    Time,
    cargo::Cargo,
    io::Io,
    time::seconds,
    wire::{Advert, ChunkId, StreamId},
};

const MAX_PEERS: usize = 256;
/// A chunk with this many copies nearby is not rare. Ranking beyond it only herds boats onto the same chunks.
const PLENTY: u16 = 3;
/// Several repeats of an advert.
const FORGET_AFTER: Duration = seconds(30);

#[derive(Default)]
pub(super) struct Swarm(BTreeMap<StreamId, Peers>);

struct Peers {
    peers: BTreeMap<BoatId, Peer>,
    /// For each chunk, how many neighbours hold it or have it on the way.
    copies: Vec<u16>,
}

#[derive(Default)]
struct Peer {
    have: BitSet,
    have_or_coming: BitSet,
    heard_at: Time,
    avoid_until: Time,
}

impl Swarm {
    /// Returns whether the neighbour has something that we want.
    pub fn heard(&mut self, now: Time, cargo: &Cargo, sender: BoatId, advert: &Advert) -> bool {
        let Some(stream) = cargo.stream(advert.stream).filter(|stream| !stream.want.is_empty()) else {
            return false;
        };
        let Peers { peers, copies } = self.0.entry(advert.stream).or_insert_with(|| Peers {
            peers: BTreeMap::new(),
            copies: vec![0; stream.layout.chunks().into()],
        });
        if peers.len() >= MAX_PEERS && !peers.contains_key(&sender) {
            return false;
        }
        let peer = peers.entry(sender).or_default();
        let mut counted = advert.have.clone();
        for &number in advert.coming.iter().filter(|&&number| number < stream.layout.chunks()) {
            counted.insert(number);
        }
        recount(copies, &peer.have_or_coming, &counted);
        (peer.have, peer.have_or_coming, peer.heard_at) = (advert.have.clone(), counted, now);
        stream.want.common(&advert.have).next().is_some()
    }

    pub fn tidy(&mut self, now: Time, cargo: &Cargo) {
        self.0.retain(|&id, Peers { peers, copies }| {
            peers.retain(|_, peer| {
                let keep = now - peer.heard_at < FORGET_AFTER;
                if !keep {
                    recount(copies, &peer.have_or_coming, &BitSet::default());
                }
                keep
            });
            cargo.stream(id).is_some_and(|stream| !stream.want.is_empty())
        });
    }

    pub fn avoid(&mut self, boat: BoatId, until: Time) {
        for peer in self.0.values_mut().filter_map(|stream| stream.peers.get_mut(&boat)) {
            peer.avoid_until = until;
        }
    }

    /// The rarest `chunk_is_free` chunk of the most urgent stream on offer, and a `boat_is_free` provider.
    pub fn choose(
        &self,
        io: &mut Io,
        cargo: &Cargo,
        boat_is_free: impl Fn(BoatId) -> bool,
        chunk_is_free: impl Fn(ChunkId) -> bool,
    ) -> Option<(BoatId, ChunkId)> {
        cargo.wanted().find_map(|(id, stream)| {
            let Peers { peers, copies } = self.0.get(&id)?;
            let providers: Vec<_> = peers
                .iter()
                .filter(|&(&boat, peer)| io.now >= peer.avoid_until && boat_is_free(boat))
                .collect();
            let mut on_offer = BitSet::default();
            providers.iter().for_each(|(_, peer)| on_offer.add(&peer.have));
            let mut best = None;
            for number in stream.want.common(&on_offer) {
                let (rank, chunk) = (
                    (copies[usize::from(number)].min(PLENTY), io.rng.u32(..)),
                    ChunkId { stream: id, number },
                );
                if best.is_none_or(|(best, _)| rank < best) && chunk_is_free(chunk) {
                    best = Some((rank, chunk));
                }
            }
            let (_, chunk) = best?;
            let holders = providers.iter().filter(|(_, peer)| peer.have.contains(chunk.number));
            holders.min_by_key(|_| io.rng.u32(..)).map(|&(&boat, _)| (boat, chunk))
        })
    }
}

fn recount(copies: &mut [u16], before: &BitSet, after: &BitSet) {
    for (numbers, change) in [(after.without(before), 1), (before.without(after), -1)] {
        for number in numbers {
            if let Some(count) = copies.get_mut(usize::from(number)) {
                *count = count.wrapping_add_signed(change);
            }
        }
    }
}
