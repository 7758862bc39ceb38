//! Whether a fleet is narrow enough for a timetable. A wide one beats three rounds a chunk, because the two ends of a hop can
//! do different things at once. A timetable would hold it back.

use fixedbitset::FixedBitSet;

use super::links::Links;

/// How nearly the narrowest place in the fleet acts as a lone relay, from zero to one.
///
/// A place is the boats of one hop that lead to one part of the fleet. If they all hear each other, and all hear the relays
/// of the next hop, they need three rounds for each chunk.
pub(super) fn narrowness(links: &Links) -> f64 {
    let mut narrowest = 0.0;
    let mut beyond = links.reachable();
    for hops in 0..links.depth() {
        let ring = links.at(hops);
        beyond.difference_with(&ring);
        let (mut unseen, after_next) = (beyond.clone(), links.at(hops + 2));
        while let Some(first) = unseen.minimum().filter(|_| hops > 0) {
            let part = take_part(links, &mut unseen, first);
            let hears_any = |station: usize, of: &FixedBitSet| !links.reaches[station].is_disjoint(of);
            let place: FixedBitSet = ring.ones().filter(|&it| hears_any(it, &part)).collect();
            let is_relay = |&it: &usize| links.hops[it] == hops + 1 && hears_any(it, &after_next);
            let relays: FixedBitSet = part.ones().filter(is_relay).collect();
            if !relays.is_clear() {
                narrowest =
                    f64::max(narrowest, in_range(links, &place, &place) * in_range(links, &place, &relays));
            }
        }
    }
    narrowest
}

/// Takes out of `stations` all that are joined to the `first` through them.
fn take_part(links: &Links, stations: &mut FixedBitSet, first: usize) -> FixedBitSet {
    let (mut part, mut to_visit) = (FixedBitSet::with_capacity(stations.len()), vec![first]);
    stations.remove(first);
    while let Some(station) = to_visit.pop() {
        part.insert(station);
        to_visit.extend(stations.intersection(&links.reaches[station]));
        stations.difference_with(&links.reaches[station]);
    }
    part
}

/// The share of the pairs from these two sets that cannot use the air apart.
fn in_range(links: &Links, some: &FixedBitSet, others: &FixedBitSet) -> f64 {
    let pairs: usize = some.ones().map(|it| links.jams[it].intersection_count(others)).sum();
    (pairs + some.intersection_count(others)) as f64 / (some.count_ones(..) * others.count_ones(..)) as f64
}
