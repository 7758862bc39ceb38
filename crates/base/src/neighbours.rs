//! The table of boats in range of one radio, and the count of hops to shore.
//!
//! A name enters the table with its first hello, and any control frame keeps it there. Nothing in it is signed. A revoked
//! boat can still make up names under the founding key, so few are kept that have not been heard under the newest.
//!
//! A boat is one hop further from shore than its nearest neighbour. When an island is cut off, its boats count each
//! other up to [`UNREACHABLE`].

use std::time::Duration;

use crate::{BoatId, BoatMap, Rng, Time, crowd, seconds};

/// As a count of hops: no way to shore is known.
pub const UNREACHABLE: u8 = 64;

/// This bounds what a flood of false names can do. A boat in a larger crowd knows only a part of it at a time.
const MAX_NEIGHBOURS: usize = 1024;
/// Making room walks the whole table, so it is not done for each newcomer.
const FORGOTTEN_AT_ONCE: usize = 32;
/// Neighbours that lack the newest key get it within seconds, so there are seldom many.
const MAX_WITHOUT_KEY: usize = 8;
/// A neighbour is forgotten after this long a silence, which is a few hellos in a row even in a crowd.
const FORGET_AFTER: Duration = seconds(60);
const STAYS_FOR: Duration = seconds(10);
/// With the slowest hellos, a third of a crowd speaks in that time. If under one in this many do, it has gone or was made up.
const HEARD_OF_A_CROWD: usize = 8;
/// If all the boats that are equally far from shore draw a source twice, about this many seek out a nearer one.
const SEEKERS: f64 = 8.0;

pub struct Neighbours {
    own: BoatId,
    table: BoatMap<Neighbour>,
    hops: u8,
    crowd: usize,
    /// Whether this boat reaches a shore by other means than the radio.
    has_uplink: bool,
    /// The hops to shore by this radio's neighbours or an uplink, and by the station's other radios.
    direct: u8,
    elsewhere: u8,
    /// A way by this radio counts as at least this many hops.
    fewest: u8,
}

#[derive(Clone, Copy, Debug)]
pub struct Neighbour {
    /// When it entered the table.
    met_at: Time,
    /// When any control frame last came from the neighbour.
    pub heard_at: Time,
    /// When its last hello came, and the digest of its records in that hello.
    pub greeted_at: Time,
    pub digest: u64,
    /// The neighbour's hops to shore.
    pub hops: u8,
    /// Whether it has been heard under the newest frame key.
    has_key: bool,
}

impl Neighbour {
    /// Whether it has been heard for longer than a stray or replayed burst of frames lasts.
    pub fn has_stayed(&self) -> bool {
        self.heard_at - self.met_at >= STAYS_FOR
    }
}

impl Neighbours {
    pub fn new(own: BoatId) -> Self {
        let mut neighbours = Self {
            own,
            table: BoatMap::default(),
            hops: UNREACHABLE,
            crowd: 0,
            has_uplink: false,
            direct: UNREACHABLE,
            elsewhere: UNREACHABLE,
            fewest: 0,
        };
        neighbours.count_hops();
        neighbours
    }

    #[inline]
    pub fn count(&self) -> usize {
        self.table.len()
    }

    /// How many boats share the air, including any that have been forgotten while they had to keep quiet.
    #[inline]
    pub fn crowd(&self) -> usize {
        self.crowd.max(self.count())
    }

    #[inline]
    pub fn get(&self, boat: BoatId) -> Option<&Neighbour> {
        self.table.get(boat)
    }

    #[inline]
    pub fn contains(&self, boat: BoatId) -> bool {
        self.table.contains(boat)
    }

    /// By rising number.
    pub fn iter(&self) -> impl Iterator<Item = (BoatId, &Neighbour)> {
        self.table.iter()
    }

    /// This station's own hops to shore.
    #[inline]
    pub fn hops(&self) -> u8 {
        self.hops
    }

    /// What that count would be if the station had no other radio.
    pub fn direct_hops(&self) -> u8 {
        self.direct
    }

    /// What the way by this radio counts as, beside the ways by the others.
    pub fn counted_hops(&self) -> u8 {
        if self.own.is_shore() || self.has_uplink { self.direct } else { self.direct.max(self.fewest) }
    }

    /// From the next count on, any way to shore by this radio counts as at least so many hops.
    pub fn set_fewest_hops(&mut self, hops: u8) {
        self.fewest = hops;
    }

    /// The station is so many hops from shore by another of its radios.
    pub fn set_hops_elsewhere(&mut self, hops: u8) {
        (self.elsewhere, self.hops) = (hops, self.counted_hops().min(hops));
    }

    /// The neighbours that are nearer to shore than this station.
    pub fn nearer(&self) -> impl Iterator<Item = BoatId> {
        self.iter().filter(|(_, neighbour)| neighbour.hops < self.hops).map(|(boat, _)| boat)
    }

    /// How many neighbours are as far from shore as this station is. A crowd's only relay has few.
    pub fn abreast(&self) -> usize {
        self.iter().filter(|(_, neighbour)| neighbour.hops == self.hops).count()
    }

    /// A random neighbour to ask for data. Those nearer to shore are favoured, since one of them may be a crowd's only relay.
    pub fn draw_source(&self, rng: &mut Rng) -> Option<BoatId> {
        if rng.bool() && crowd::speaks(rng, SEEKERS, self.abreast()) {
            return rng.choice(Vec::from_iter(self.nearer()));
        }
        self.iter().nth(rng.choice(0..self.count())?).map(|(boat, _)| boat)
    }

    /// How many have said that they are nearer to shore or further out. Of the rest, any may be abreast.
    pub fn known_not_abreast(&self) -> usize {
        self.iter().filter(|(_, neighbour)| ![self.hops, UNREACHABLE].contains(&neighbour.hops)).count()
    }

    #[inline]
    pub fn is_nearer(&self, boat: BoatId) -> bool {
        self.get(boat).is_some_and(|neighbour| neighbour.hops < self.hops)
    }

    #[inline]
    pub fn is_further_out(&self, boat: BoatId) -> bool {
        self.get(boat).is_some_and(|neighbour| neighbour.hops > self.hops)
    }

    /// Call for a frame under the newest key.
    pub fn heard(&mut self, now: Time, boat: BoatId) {
        if let Some(neighbour) = self.table.get_mut(boat) {
            neighbour.heard_at = now;
            neighbour.has_key = true;
        }
    }

    /// Call for a hello under the newest key.
    pub fn greeted(&mut self, now: Time, boat: BoatId, digest: u64) {
        self.enter(now, boat, digest, true);
    }

    /// Call for a hello under the founding key, once that has been replaced.
    pub fn greeted_under_old_key(&mut self, now: Time, boat: BoatId, digest: u64) {
        let has_key = self.get(boat).is_some_and(|neighbour| neighbour.has_key);
        let others_without = self.iter().filter(|&(other, it)| other != boat && !it.has_key).count();
        if has_key || others_without < MAX_WITHOUT_KEY {
            self.enter(now, boat, digest, has_key);
        } else if let Some(neighbour) = self.table.get_mut(boat) {
            neighbour.greeted_at = now;
            neighbour.digest = digest;
        }
    }

    /// The frame key has been replaced, so each neighbour must show that it has the new one.
    pub fn rekeyed(&mut self) {
        self.table.values_mut().for_each(|neighbour| neighbour.has_key = false);
    }

    fn enter(&mut self, now: Time, boat: BoatId, digest: u64, has_key: bool) {
        let (met_at, hops) = self.get(boat).map_or((now, UNREACHABLE), |it| (it.met_at, it.hops));
        if self.count() == MAX_NEIGHBOURS && !self.contains(boat) {
            self.make_room();
        }
        self.table.insert(boat, Neighbour { met_at, heard_at: now, greeted_at: now, digest, hops, has_key });
    }

    /// Forgets the quietest neighbours. Those that are nearer to shore go last, since a crowd may have only one.
    fn make_room(&mut self) {
        let hops = self.hops;
        let worth = |boat, it: &Neighbour| (it.hops < hops, it.heard_at, boat);
        let mut all: Vec<_> = self.iter().map(|(boat, it)| worth(boat, it)).collect();
        let least_kept = *all.select_nth_unstable(FORGOTTEN_AT_ONCE).1;
        self.table.retain(|boat, it| worth(boat, it) >= least_kept);
    }

    /// Only shore can be no hops from shore, and any other count in its name is ignored. So a second shore that
    /// stands by does not make a boat forget the one that leads.
    pub fn set_hops(&mut self, boat: BoatId, hops: u8) {
        if (hops == 0) == (boat.is_shore()) {
            self.record_hops(boat, if hops < UNREACHABLE - 1 { hops } else { UNREACHABLE });
        }
    }

    pub fn has_uplink(&self) -> bool {
        self.has_uplink
    }

    pub fn set_uplink(&mut self, has_uplink: bool) {
        self.has_uplink = has_uplink;
        self.count_hops();
    }

    /// The boat does not answer, so it is no way to shore until it says so again.
    pub fn lose_route(&mut self, boat: BoatId) {
        self.record_hops(boat, UNREACHABLE);
    }

    fn record_hops(&mut self, boat: BoatId, hops: u8) {
        if let Some(neighbour) = self.table.get_mut(boat).filter(|neighbour| neighbour.hops != hops) {
            let was = std::mem::replace(&mut neighbour.hops, hops);
            if was.min(hops) < self.direct {
                self.count_hops();
            }
        }
    }

    /// `may_be_quiet` says that hellos are being held back, as they are in a crowd during a TDMA schedule. A cap can
    /// put them so far `apart` that a boat must be remembered for longer, or most of a crowd would go uncounted.
    pub fn forget_the_silent(&mut self, now: Time, apart: Duration, may_be_quiet: bool) {
        self.crowd = if may_be_quiet { self.crowd().saturating_sub(1) } else { 0 };
        let heard_lately = self.iter().filter(|(_, it)| now - it.heard_at < FORGET_AFTER).count();
        let is_still_there = heard_lately * HEARD_OF_A_CROWD >= self.count();
        let kept_for = if is_still_there { FORGET_AFTER.max(2 * apart) } else { FORGET_AFTER };
        self.table.retain(|_, neighbour| now - neighbour.heard_at < kept_for);
        self.count_hops();
    }

    fn count_hops(&mut self) {
        let ways = self.iter().map(|(_, neighbour)| neighbour.hops).chain(self.has_uplink.then_some(0));
        let nearest = ways.min().unwrap_or(UNREACHABLE);
        self.direct = if self.own.is_shore() { 0 } else { UNREACHABLE.min(nearest + 1) };
        self.hops = self.counted_hops().min(self.elsewhere);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn among(hops: &[(u16, u8)]) -> Neighbours {
        let mut neighbours = Neighbours::new(BoatId(9));
        for &(boat, hops) in hops {
            neighbours.greeted(Time(0), BoatId(boat), 0);
            neighbours.set_hops(BoatId(boat), hops);
        }
        neighbours
    }

    #[test]
    fn a_crowd_that_overfills_the_table_does_not_push_out_the_way_to_shore() {
        let crowd = (10..3000).map(|boat| (boat, 3));
        let neighbours = among(&Vec::from_iter([(1, 1)].into_iter().chain(crowd)));
        assert!(neighbours.count() <= MAX_NEIGHBOURS && neighbours.contains(BoatId(2999)));
        assert_eq!(neighbours.nearer().collect::<Vec<_>>(), [BoatId(1)]);
    }

    #[test]
    fn a_boat_is_one_hop_beyond_its_nearest_neighbour() {
        let neighbours = among(&[(1, 2), (2, 3), (3, 4)]);
        assert_eq!(neighbours.hops(), 3);
        assert_eq!(neighbours.nearer().collect::<Vec<_>>(), [BoatId(1)]);
        assert!(neighbours.is_further_out(BoatId(3)) && !neighbours.is_further_out(BoatId(2)));
    }

    #[test]
    fn only_shore_is_believed_to_be_shore() {
        assert_eq!(among(&[(1, 0)]).hops(), UNREACHABLE);
        assert_eq!(among(&[(0, 0)]).hops(), 1);
    }

    #[test]
    fn the_silent_are_forgotten_with_their_way_to_shore() {
        let mut neighbours = among(&[(1, 1), (2, 5)]);
        neighbours.heard(Time(0) + FORGET_AFTER / 2, BoatId(2));
        neighbours.forget_the_silent(Time(0) + FORGET_AFTER, Duration::ZERO, false);
        assert_eq!((neighbours.count(), neighbours.hops()), (1, 6));
    }

    #[test]
    fn a_crowd_with_slow_hellos_is_remembered_while_some_of_it_is_heard() {
        let remembered = |heard: u16| {
            let mut neighbours = among(&Vec::from_iter((10..110).map(|boat| (boat, 1))));
            (10..10 + heard).for_each(|boat| neighbours.heard(Time(0) + FORGET_AFTER, BoatId(boat)));
            neighbours.forget_the_silent(Time(0) + FORGET_AFTER, 3 * FORGET_AFTER, false);
            neighbours.count()
        };
        assert_eq!([25, 2].map(remembered), [100, 2]);
    }
}
