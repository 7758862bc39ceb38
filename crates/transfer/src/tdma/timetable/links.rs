//! Who hears whom in the whole fleet, as far as shore's map tells.
//!
//! A report names only three neighbours. The longest of those links gives the radio's range, and the positions give the
//! other links. That holds only while the boats lie still and range is the same in all directions. So the links count only
//! if they put the boats as many hops from shore as the boats have said.

use std::collections::BTreeMap;

use driftnet_base::{BoatId, Neighbours, UNREACHABLE};
use fixedbitset::FixedBitSet;

use crate::Whereabouts;

/// The links take time and memory by the square of the fleet, and a larger one would have too many senders anyway.
const MAX_BOATS: usize = 2500;
/// The share of the reported links that are surely true. A longer one may come from a bad fix, or from a lie.
const USUAL_LINKS: f64 = 0.99;
/// A link counts towards the range if it is at most this many times as long as those.
const LONGEST_LINK: f64 = 1.03;
/// The longest link seems longer than it is, by the errors of two fixes. A link within this many metres of it may not work.
const DOUBTFUL_METRES: f64 = 20.0;
/// The range may be this many times the longest link that any boat has named.
const UNSEEN_RANGE: f64 = 1.003;
/// The share of the boats that must have a position, and be reached in no more hops than they have said.
const MIN_REACHED: f64 = 0.98;
/// The share that must be reached in just as many. A boat that reports as it starts may not know its shortest way yet,
/// and a third of a fleet with large crowds can do so.
const MIN_AGREEING: f64 = 0.5;

/// Stations are numbered by their places in `boats`, and shore is the first.
pub(super) struct Links {
    pub boats: Vec<BoatId>,
    /// For each station, those that surely hear it.
    pub reaches: Vec<FixedBitSet>,
    /// For each station, those that may hear it, and would then hear no other.
    pub jams: Vec<FixedBitSet>,
    pub hops: Vec<u8>,
}

pub(super) const SHORE: usize = 0;

impl Links {
    /// `None` if the map does not explain the hops. Shore's own links are its `neighbours`, so it needs no position.
    pub fn new(shore: BoatId, neighbours: &Neighbours, map: &[Whereabouts]) -> Option<Self> {
        if map.len() > MAX_BOATS {
            return None;
        }
        let (placed, positions): (Vec<_>, Vec<_>) =
            map.iter().filter_map(|it| Some((it, it.position?))).unzip();
        let boats = Vec::from_iter([shore].into_iter().chain(placed.iter().map(|it| it.boat)));
        let places: BTreeMap<BoatId, usize> = boats.iter().copied().zip(0..).collect();
        let named = (1..).zip(&placed).flat_map(|(place, boat)| {
            boat.neighbours.iter().filter_map(|other| places.get(other)).map(move |&other| (place, other))
        });
        let named = Vec::from_iter(named.filter(|&(place, other)| other != SHORE && other != place));
        let metres = |a: usize, b: usize| positions[a - 1].distance_to(&positions[b - 1]);
        let range = range(named.iter().map(|&(a, b)| metres(a, b)).collect())?;

        let nobody = vec![FixedBitSet::with_capacity(boats.len()); boats.len()];
        let mut links = Self { reaches: nobody.clone(), jams: nobody, hops: Vec::new(), boats };
        for (a, b) in (1..=placed.len()).flat_map(|a| (1..a).map(move |b| (a, b))) {
            let metres = metres(a, b);
            if metres <= range * UNSEEN_RANGE {
                links.join(a, b, metres <= range - DOUBTFUL_METRES);
            }
        }
        let ashore = neighbours.iter().filter_map(|(boat, _)| places.get(&boat)).map(|&it| (SHORE, it));
        let named = named.into_iter().filter(|&(a, b)| metres(a, b) <= range);
        named.chain(ashore).for_each(|(a, b)| links.join(a, b, true));
        links.count_hops();

        let share = |fits: fn(&u8, &u8) -> bool| {
            let fitting = placed.iter().zip(&links.hops[1..]).filter(|(boat, hops)| fits(hops, &boat.hops));
            fitting.count() as f64 / map.len() as f64
        };
        (share(u8::le) >= MIN_REACHED && share(u8::eq) >= MIN_AGREEING).then_some(links)
    }

    /// The stations that are so many hops from shore.
    pub fn at(&self, hops: u8) -> FixedBitSet {
        (0..self.hops.len()).filter(|&station| self.hops[station] == hops).collect()
    }

    pub fn reachable(&self) -> FixedBitSet {
        (0..self.hops.len()).filter(|&station| self.hops[station] < UNREACHABLE).collect()
    }

    /// The hops of the furthest boat.
    pub fn depth(&self) -> u8 {
        self.hops.iter().copied().filter(|&hops| hops < UNREACHABLE).max().unwrap_or(0)
    }

    fn join(&mut self, a: usize, b: usize, is_sure: bool) {
        for (from, to) in [(a, b), (b, a)] {
            self.jams[from].insert(to);
            self.reaches[from].set(to, is_sure);
        }
    }

    fn count_hops(&mut self) {
        self.hops = vec![UNREACHABLE; self.boats.len()];
        let mut ring = vec![SHORE];
        for hops in 0..UNREACHABLE {
            ring.iter().for_each(|&station| self.hops[station] = hops);
            let mut next = FixedBitSet::new();
            ring.iter().for_each(|&station| next.union_with(&self.reaches[station]));
            ring = next.ones().filter(|&station| self.hops[station] == UNREACHABLE).collect();
        }
    }
}

/// The radio's range in metres, from the `lengths` of some links.
fn range(mut lengths: Vec<f64>) -> Option<f64> {
    lengths.sort_by(f64::total_cmp);
    let usual = lengths.get((lengths.len() as f64 * USUAL_LINKS) as usize)?;
    lengths.iter().copied().rfind(|&length| length <= usual * LONGEST_LINK)
}
