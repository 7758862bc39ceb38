//! Where a frame for one neighbour goes, on links.
//!
//! A frame that passes its MAC may be a replay, or be forged by a captured boat, so it does not prove where its sender
//! is. Invariant: while a boat is heard from, no frame from elsewhere takes more than half of what is meant for it.
//!
//! - A listed neighbour's address beats one that is not listed.
//! - What is heard under an old key, which a revoked boat has, does not steer frames under the newest.
//! - Two addresses with an equal claim to a name take turns. With more, its frames go to everyone.
//! - No name gives way to another, so made-up ones push nothing out. There are only 65,536.

use std::{
    collections::BTreeMap,
    net::{SocketAddr, SocketAddrV4},
};

use driftnet_node::Time;
use driftnet_release::{BoatId, Generation};

use super::timers;

/// Three equal claims are enough to know that there are more than two.
const EQUAL_CLAIMS_KEPT: usize = 3;

pub struct Addresses {
    listed: Vec<SocketAddrV4>,
    claims: BTreeMap<BoatId, Vec<Claim>>,
}

/// The last frame in one name, from one address, under one key.
struct Claim {
    from: SocketAddrV4,
    is_listed: bool,
    generation: Generation,
    at: Time,
    tag: [u8; 4],
}

impl Addresses {
    pub fn new(listed: Vec<SocketAddrV4>) -> Self {
        Self { listed, claims: BTreeMap::new() }
    }

    /// Call this only for a datagram that passed its MAC, under the key of that `generation`.
    pub fn learn(
        &mut self,
        now: Time,
        name: BoatId,
        generation: Generation,
        from: SocketAddr,
        datagram: &[u8],
    ) {
        let (SocketAddr::V4(from), Some(&tag)) = (from, datagram.last_chunk()) else { return };
        let new = Claim { from, is_listed: self.listed.contains(&from), generation, at: now, tag };
        let claims = self.claims.entry(name).or_default();
        if !new.is_listed && claims.iter().any(|old| old.tag == tag && now - old.at < timers::REPLAY_WINDOW) {
            return;
        }
        claims.retain(|old| now - old.at < timers::ADDRESS_EXPIRY && !new.replaces(old));
        if claims.iter().filter(|old| old.is_equal_to(&new)).count() == EQUAL_CLAIMS_KEPT {
            let stalest = claims.iter().position(|old| old.is_equal_to(&new));
            claims.remove(stalest.expect("some are equal"));
        }
        claims.push(new);
    }

    /// For a frame under the key of that `generation`. `None` means everyone.
    pub fn of(&self, now: Time, name: BoatId, generation: Generation) -> Option<SocketAddrV4> {
        let is_live = |claim: &Claim| now - claim.at < timers::ADDRESS_CLAIM_LIFETIME;
        // Gossip must also reach a boat that has lost its disk, and with it the newest key. Its old frames can be replayed.
        let rank = |it: &Claim| (it.generation.min(generation), it.is_listed, is_live(it));
        let claims = self.claims.get(&name)?;
        let best = claims.iter().max_by_key(|claim| (rank(claim), claim.generation))?;
        let rivals = claims.iter().filter(|it| rank(it) == rank(best) && it.from != best.from && is_live(it));
        let mut rivals = rivals.map(|claim| claim.from);
        let rival = rivals.next();
        match (rival, rivals.find(|&other| Some(other) != rival)) {
            (None, _) => Some(best.from),
            (Some(rival), None) => {
                let turn = now.0 / timers::ADDRESS_TURN.as_micros() as u64;
                Some([best.from.min(rival), best.from.max(rival)][turn as usize % 2])
            }
            _ => None,
        }
    }
}

impl Claim {
    fn is_equal_to(&self, other: &Self) -> bool {
        (self.generation, self.is_listed) == (other.generation, other.is_listed)
    }

    fn replaces(&self, old: &Self) -> bool {
        let has_retired_key = Generation::FOUNDING < old.generation && old.generation < self.generation;
        has_retired_key || (self.from, self.generation) == (old.from, old.generation)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const BOAT: BoatId = BoatId(1);
    const OLD: Generation = Generation::FOUNDING;
    const NEW: Generation = Generation(1);

    fn port(port: u16) -> SocketAddrV4 {
        SocketAddrV4::new([192, 0, 2, 1].into(), port)
    }

    /// For how many of 200 seconds its frames reach a boat at port 1. The attacker is there first, speaks every second from
    /// so many ports, and makes up names too.
    fn seconds_served(listed: &[u16], boats_key: Generation, attackers_key: Generation, ports: u32) -> usize {
        let mut addresses = Addresses::new(listed.iter().copied().map(port).collect());
        let served = (0..300_u32).filter(|&second| {
            let (now, own) = (Time(0) + Duration::from_secs(second.into()), port(1).into());
            if second >= 100 && second % 25 == 0 {
                addresses.learn(now, BOAT, boats_key, own, &(!second).to_le_bytes());
            }
            let theirs = port(2 + (second % ports) as u16).into();
            for name in 1..1100 {
                addresses.learn(now, BoatId(name), attackers_key, theirs, &second.to_le_bytes());
            }
            second >= 100 && addresses.of(now, BOAT, boats_key).is_none_or(|to| to == port(1))
        });
        served.count()
    }

    #[test]
    fn a_listed_neighbour_gets_all_its_frames() {
        assert_eq!([1, 2, 50].map(|ports| seconds_served(&[1], OLD, OLD, ports)), [200; 3]);
    }

    #[test]
    fn a_discovered_neighbour_gets_at_least_half() {
        assert_eq!([1, 2, 50].map(|ports| seconds_served(&[], OLD, OLD, ports)), [100, 200, 200]);
    }

    /// The boat's frames from before it lost its disk are replayed.
    #[test]
    fn so_does_one_that_has_lost_the_newest_key() {
        assert_eq!([1, 2, 50].map(|ports| seconds_served(&[], OLD, NEW, ports)), [100, 200, 200]);
    }

    #[test]
    fn two_keys_at_one_address_are_one_claim() {
        let mut addresses = Addresses::new(Vec::new());
        for (tag, (from, key)) in (0..).zip([(1, OLD), (1, NEW), (2, OLD), (2, NEW)]) {
            addresses.learn(Time(0), BOAT, key, port(from).into(), &[tag; 4]);
            assert_eq!(addresses.of(Time(0), BOAT, OLD), Some(port(1)));
        }
    }

    #[test]
    fn a_revoked_boat_takes_none_even_from_a_listed_address() {
        assert_eq!([&[][..], &[2], &[1, 2]].map(|listed| seconds_served(listed, NEW, OLD, 1)), [200; 3]);
    }
}
