//! What a slot of each chunk would be worth to each boat. The last boat sets the time, so worth goes to the boats
//! that lag, and to those that others depend on.

use std::ops::Range;

use super::{
    CHUNKS, Missing, SYMBOLS,
    network::{Air, Network},
};
use crate::scenario::{SHORE, Station};

/// A boat's urgency grows by e to this power for each chunk that it lacks,
const PER_CHUNK_LACKED: f32 = 0.4;
/// and to this power more if a neighbour holds that chunk,
const PER_CHUNK_NEARBY: f32 = 0.3;
/// for up to this many chunks.
const MOST_NEARBY: f32 = 8.0;
/// No boat is less urgent than the most urgent one by more than e to this power, so that none rounds to nothing.
const WIDEST_GAP: f32 = 40.0;

/// Bit `n` stands for chunk `n`.
type Chunks = u128;

pub struct Demand {
    /// By listener and chunk.
    worth: Vec<[f32; CHUNKS]>,
    /// By sender: the chunks that it holds and a neighbour wants.
    offers: Vec<Chunks>,
}

impl Demand {
    pub fn new(network: &Network, missing: &[Missing], importance: &[f32]) -> Self {
        // Shore starts on one new chunk at a time.
        let is_begun =
            |&chunk: &usize| network.links[SHORE].iter().any(|link| missing[link.to][chunk] < SYMBOLS);
        let open = ((0..CHUNKS).rfind(is_begun).unwrap_or(0) + 2).min(CHUNKS);
        let those = |wanted: bool, missing: &Missing| -> Chunks {
            (0..open).filter(|&chunk| (missing[chunk] > 0) == wanted).map(|chunk| 1 << chunk).sum()
        };
        let held = Vec::from_iter(missing.iter().map(|missing| those(false, missing)));
        let wanted = Vec::from_iter(missing.iter().map(|missing| those(true, missing)));
        let around = |station: Station, sets: &[Chunks]| {
            network.links[station].iter().fold(0, |all, link| all | sets[link.to])
        };

        let stations = 0..network.size();
        let lags = Vec::from_iter(stations.clone().map(|station| {
            let lacking = |chunks| each(chunks).map(|chunk| share(missing[station][chunk])).sum::<f32>();
            PER_CHUNK_LACKED * lacking(wanted[station])
                + PER_CHUNK_NEARBY * lacking(around(station, &held)).min(MOST_NEARBY)
        }));
        let worst = lags.iter().copied().fold(0.0, f32::max);
        let worth = stations.clone().map(|station| {
            let urgency = importance[station] * (lags[station] - worst).max(-WIDEST_GAP).exp();
            let mut worth = [0.0; CHUNKS];
            each(wanted[station])
                .for_each(|chunk| worth[chunk] = urgency * gain(share(missing[station][chunk])));
            worth
        });
        let offers = stations.map(|station| held[station] & around(station, &wanted));
        Self { worth: worth.collect(), offers: offers.collect() }
    }

    pub fn worth(&self, listener: Station, chunk: usize) -> f32 {
        self.worth[listener][chunk]
    }

    /// The best chunk for `sender` to send on this air, with what it is worth to all who would hear it.
    pub fn best(&self, sender: Station, air: &Air) -> (usize, f32) {
        let totals = self.totals(sender, air);
        let offers = each(self.offers[sender]).map(|chunk| (chunk, totals[chunk]));
        offers.fold((0, 0.0), |best, offer| if offer.1 > best.1 { offer } else { best })
    }

    pub fn best_first(&self, sender: Station, air: &Air) -> Vec<usize> {
        let (totals, mut chunks) = (self.totals(sender, air), Vec::from_iter(each(self.offers[sender])));
        chunks.sort_by(|&a, &b| totals[b].total_cmp(&totals[a]));
        chunks
    }

    /// Right only for the chunks that `sender` offers. The search spends most of its time here.
    fn totals(&self, sender: Station, air: &Air) -> [f32; CHUNKS] {
        let (mut totals, span) = ([0.0; CHUNKS], span(self.offers[sender]));
        for link in air.clear_links(sender) {
            for (total, worth) in totals[span.clone()].iter_mut().zip(&self.worth[link.to][span.clone()]) {
                *total += worth * link.delivery;
            }
        }
        totals
    }
}

/// How much each station counts, whatever it lacks: more for the boats that it feeds, and less for being one of a crowd.
pub fn importance(network: &Network) -> Vec<f32> {
    let Network { hops, links, .. } = network;
    let mut subtree = vec![1.0_f32; network.size()];
    for boat in (SHORE + 1..network.size()).rev() {
        let parents = links[boat].iter().map(|link| link.to).filter(|&other| hops[other] < hops[boat]);
        let part = subtree[boat] / parents.clone().count() as f32;
        parents.for_each(|parent| subtree[parent] += part);
    }
    subtree.iter().zip(links).map(|(subtree, links)| (subtree / (links.len() + 1) as f32).sqrt()).collect()
}

/// The gain from finishing a chunk of which this share is missing. It counts the symbols, but also that only a whole
/// chunk can be relayed, so a chunk that is half done is worth a little more than one that is not begun.
fn gain(missing: f32) -> f32 {
    (1.0 + missing) / 2.0 * (2.0 - missing)
}

fn share(symbols: u16) -> f32 {
    f32::from(symbols) / f32::from(SYMBOLS)
}

fn span(chunks: Chunks) -> Range<usize> {
    chunks.checked_ilog2().map_or(0..0, |last| chunks.trailing_zeros() as usize..last as usize + 1)
}

fn each(chunks: Chunks) -> impl Iterator<Item = usize> {
    span(chunks).filter(move |chunk| chunks >> chunk & 1 == 1)
}
