//! Paced broadcasts. On links a broadcast is one frame for each neighbour, and in a crowd that alone can break a cap.
//! So under a cap, a broadcast goes to one neighbour at a time. A new rollback is spared that, and other urgent ones are
//! while the cap has room.

use std::time::Duration;

use driftnet_base::{BoatId, Neighbours, Radio, Rng, Time, TokenBucket};

use super::{Class, timers};
use crate::wire::Unsealed;

/// With more broadcasts waiting than this, the oldest of the commonest class is dropped. Every kind is sent again if it
/// is still needed.
const MAX_WAITING: usize = 8;
/// Paced broadcasts take one part in this many of what the cap allows.
const PARTS: u32 = 2;
/// Urgent broadcasts that go at once take one part in this many.
const HASTY_PARTS: u32 = 4;
/// At most this many broadcasts are owed haste, which is as many new records as are pushed together.
const MAX_OWED: u8 = 4;

pub(super) struct Paced {
    /// Oldest first.
    waiting: Vec<Broadcast>,
    next_at: Time,
    haste: TokenBucket,
    /// This many broadcasts may go at once, whatever has gone before.
    owed: u8,
    counting_until: Time,
}

struct Broadcast {
    class: Class,
    datagram: Unsealed,
    /// The neighbours that have yet to get it, or `None` before its first copy.
    left: Option<Vec<BoatId>>,
}

impl Paced {
    pub fn new() -> Self {
        let (waiting, next_at, owed, counting_until) = Default::default();
        Self { waiting, next_at, haste: TokenBucket::new(timers::HASTE_BURST), owed, counting_until }
    }

    /// Whether an urgent broadcast, whose copies take so long, may go to all at once.
    pub fn hastens(&mut self, now: Time, class: Class, airtime: Duration) -> bool {
        let airtime =
            if now < self.counting_until { airtime.max(timers::MIN_COST_WHILE_COUNTING) } else { airtime };
        if class == Class::Alarm {
            return airtime <= timers::MAX_HASTY_ALARM && self.haste.take(now, airtime * HASTY_PARTS);
        }
        let is_owed = self.owed > 0;
        self.owed -= u8::from(is_owed);
        self.haste.take(now, airtime * HASTY_PARTS) || is_owed
    }

    /// Call when the count of neighbours has grown.
    pub fn met_a_neighbour(&mut self, now: Time) {
        self.counting_until = now + timers::COUNTING_TIME;
    }

    /// Lets one more urgent broadcast go at once. Call this only for a reason that a liar cannot fake.
    pub fn allow_haste(&mut self) {
        self.owed = MAX_OWED.min(self.owed + 1);
    }

    pub fn add(&mut self, class: Class, datagram: Unsealed) {
        self.waiting.push(Broadcast { class, datagram, left: None });
        if self.waiting.len() > MAX_WAITING {
            let alike =
                |&at: &usize| self.waiting.iter().filter(|it| it.class == self.waiting[at].class).count();
            self.waiting.remove((0..self.waiting.len()).rev().max_by_key(alike).expect("some are waiting"));
        }
    }

    pub fn deadline(&self) -> Time {
        if self.waiting.is_empty() { Time::NEVER } else { self.next_at }
    }

    /// A copy that is due, if there is one. The broadcast and the neighbour are both drawn at random, and urgent ones have at
    /// least half of the turns.
    pub fn poll(
        &mut self,
        now: Time,
        radio: &Radio,
        rng: &mut Rng,
        neighbours: &Neighbours,
    ) -> Option<(BoatId, Unsealed)> {
        let count = Some(self.waiting.len()).filter(|_| now >= self.deadline())?;
        let urgent = Vec::from_iter((0..count).filter(|&at| self.waiting[at].class.is_urgent()));
        let at = rng.choice(urgent).filter(|_| rng.bool()).unwrap_or_else(|| rng.usize(..count));
        let Broadcast { datagram, left, .. } = &mut self.waiting[at];
        let left = left.get_or_insert_with(|| neighbours.iter().map(|(boat, _)| boat).collect());
        // Made-up names must not hold up a broadcast once they are forgotten.
        let mut draws = std::iter::from_fn(|| rng.choice(0..left.len()).map(|at| left.swap_remove(at)));
        let copy = draws.find(|&boat| neighbours.contains(boat)).map(|boat| (boat, datagram.clone()));
        self.next_at = now + radio.airtime(datagram.datagram_size()) * PARTS;
        self.waiting.retain(|it| it.left.as_ref().is_none_or(|left| !left.is_empty()));
        copy
    }
}

#[cfg(test)]
mod tests {
    use driftnet_base::{RadioKind, seconds};
    use driftnet_release::FrameKey;

    use super::*;
    use crate::wire::{Keyring, Sealer};

    #[test]
    fn each_new_rollback_is_spared_once_however_large_the_crowd() {
        let mut paced = Paced::new();
        (0..2).for_each(|_| paced.allow_haste());
        let hastens = |()| paced.hastens(Time(0) + timers::HASTE_BURST, Class::Rollback, seconds(5));
        assert_eq!([(); 3].map(hastens), [true, true, false]);
    }

    #[test]
    fn and_neither_alarms_nor_new_names_take_that_from_it() {
        let (mut paced, now) = (Paced::new(), Time(0) + timers::HASTE_BURST);
        paced.allow_haste();
        paced.met_a_neighbour(now);
        let classes = [Class::Alarm, Class::Alarm, Class::Rollback];
        assert_eq!(classes.map(|class| paced.hastens(now, class, seconds(2))), [true, false, true]);
    }

    /// By lot alone, one of eight would have 125 turns of the 1,000. It should have about 560.
    #[test]
    fn an_urgent_broadcast_has_half_of_the_turns_however_many_others_wait() {
        let radio = Radio { kind: RadioKind::Links, bits_per_second: 1_000_000, share: 0.5 };
        let mut sealer = Sealer::new(Keyring::new(&FrameKey([0; 32])), BoatId(1), 0);
        let mut neighbours = Neighbours::new(BoatId(1));
        (2..1002).for_each(|boat| neighbours.greeted(Time(0), BoatId(boat), 0));
        for class in [Class::Rollback, Class::MissedRollback, Class::Alarm] {
            let (mut paced, mut rng, urgent) = (Paced::new(), Rng::with_seed(1), sealer.messages(&[]));
            (1..MAX_WAITING).for_each(|_| paced.add(Class::Hello, sealer.messages(&[])));
            paced.add(class, urgent.clone());
            let copies =
                (0..1000).map(|_| paced.poll(paced.deadline(), &radio, &mut rng, &neighbours).unwrap());
            let turns = copies.filter(|(_, copy)| copy.seal() == urgent.seal()).count();
            assert!((500..700).contains(&turns), "{class:?} had {turns} turns of 1,000");
        }
    }
}
