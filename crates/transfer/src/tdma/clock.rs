//! A schedule's clock, in microseconds, as one boat has it.
//!
//! No beacon is quicker than the radio's latency. So if one seems to be, our clock is behind and is put forward, or
//! *slewed*. Every boat then stays within a millisecond of the fastest clock nearby, with no leader to lose. The clock
//! never goes back, so one false beacon could move the whole fleet for good. The slew is therefore limited, and a
//! larger *leap* takes several beacons that agree.

use std::time::Duration;

use driftnet_base::{BitSet, BoatId, Fraction, Time};

use super::timers;

/// Each hop joins a little behind the last, and the error is passed on for this many rounds before it is made up.
const SETTLING_ROUNDS: u8 = 5;
/// The clock leaps only if, in one round, more than one beacon in this many was too far ahead. Under a cap there is no such
/// vote: a lone relay's would go to the boats behind it for good, and it would be busy in their spells and in the others'.
const OUTVOTED: usize = 3;
/// The clock leaps only to where this many beacons agree, which takes two boats or a proven one.
const AGREEING: usize = 3;
const LEADS_KEPT: usize = 32;

pub(super) struct Clock {
    /// The schedule's clock, less ours.
    offset: u64,
    /// The slew that this round allows, and what is left of it.
    slew: u64,
    /// Rounds until the clock has settled.
    settles_in: u8,
    slew_left: u64,
    /// The boats that have not proven themselves, and have put it forward in this round.
    pushers: BitSet,
    /// This round's beacons: how many came, how many were too far ahead, and by how much the first few of those were.
    heard: usize,
    refused: usize,
    leads: Vec<(u64, Option<BoatId>)>,
}

impl Clock {
    /// A clock that `reads` so much `now`, and may be behind by as much as a beacon's `delay`.
    pub fn new(now: Time, reads: u64, delay: u64) -> Self {
        Self::with_slew(reads.wrapping_sub(now.0), delay)
    }

    fn with_slew(offset: u64, slew: u64) -> Self {
        let slew = slew.max(timers::MAX_SLEW_US);
        Self {
            offset,
            slew,
            settles_in: SETTLING_ROUNDS,
            slew_left: slew,
            pushers: BitSet::default(),
            heard: 0,
            refused: 0,
            leads: Vec::new(),
        }
    }

    pub fn read(&self, now: Time) -> u64 {
        now.0.wrapping_add(self.offset)
    }

    /// A moment on this clock, on the boat's own. Never in the past.
    pub fn local(&self, now: Time, at: u64) -> Time {
        now + Duration::from_micros(at.saturating_sub(self.read(now)))
    }

    /// A beacon shows that the clock reads `at_least` so much. Returns whether that is believed. `witness` is the
    /// sender if it is unproven, and such a boat cannot make the clock leap alone.
    pub fn sync(&mut self, now: Time, witness: Option<BoatId>, at_least: u64) -> bool {
        let lead = at_least.saturating_sub(self.read(now));
        self.heard += 1;
        if lead > self.slew_left {
            self.refused += 1;
            let said = self.leads.iter().filter(|it| witness.is_some() && it.1 == witness).count();
            self.leads
                .extend((self.leads.len() < LEADS_KEPT && said < AGREEING - 1).then_some((lead, witness)));
            return false;
        }
        let lead = match witness {
            Some(boat) if lead > 0 && self.pushers.insert(boat.0) => lead.min(timers::UNPROVEN_SLEW_US),
            Some(_) => 0,
            None => lead,
        };
        self.offset = self.offset.wrapping_add(lead);
        self.slew_left = self.slew_left.saturating_sub(lead);
        true
    }

    /// How far the clock is behind, if enough of this round's beacons agree on that.
    pub fn agreed_lead(&mut self, delay: u64) -> Option<u64> {
        self.leads.sort_unstable();
        let agreed = self.leads.windows(AGREEING).find(|leads| leads[AGREEING - 1].0 - leads[0].0 <= delay);
        agreed.map(|leads| leads[0].0)
    }

    /// A leap earns no more slew in this round, or a liar could move the clock freely between small leaps.
    pub fn leap(&mut self, lead: u64, delay: u64) {
        *self = Self { slew_left: self.slew_left, ..Self::with_slew(self.offset.wrapping_add(lead), delay) };
    }

    /// Leaps if the neighbours have outvoted this clock, as when an island comes back with one that ran faster. Rests
    /// make a round longer, so a lower `duty` allows more slew.
    pub fn end_round(&mut self, delay: u64, duty: Fraction) {
        let settled = (timers::MAX_SLEW_US as f64 / duty.get()) as u64;
        *self = match self.agreed_lead(delay).filter(|_| self.refused * OUTVOTED > self.heard) {
            Some(lead) => Self::with_slew(self.offset.wrapping_add(lead), delay),
            None if self.settles_in > 1 => {
                Self { settles_in: self.settles_in - 1, ..Self::with_slew(self.offset, self.slew) }
            }
            None => Self::with_slew(self.offset, settled),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DELAY: u64 = 30_000;

    /// What a clock that reads zero reads after a round with these beacons.
    fn after(beacons: &[u64]) -> u64 {
        let mut clock = Clock::new(Time(0), 0, 0);
        beacons.iter().for_each(|&at_least| _ = clock.sync(Time(0), None, at_least));
        clock.end_round(DELAY, Fraction::ONE);
        clock.read(Time(0))
    }

    #[test]
    fn it_follows_the_fastest_neighbour_within_its_slew() {
        assert_eq!(after(&[500, 0, 2000, 1000]), 2000);
        assert_eq!(after(&[2000, 4000]), 2000);
    }

    #[test]
    fn it_leaps_only_for_many_beacons_that_agree() {
        assert_eq!(after(&[0, 900_000, 910_000, 905_000]), 900_000);
        assert_eq!(after(&[0, 0, 0, 0, 0, 900_000, 910_000, 905_000]), 900_000);
        assert_eq!(after(&[0, 900_000, 990_000, 1_900_000]), 0);
        assert_eq!(after(&[0, 0, 0, 0, 0, 0, 900_000, 910_000, 905_000]), 0);
    }

    #[test]
    fn a_newcomer_may_slew_by_a_whole_delay_until_it_has_settled() {
        let mut clock = Clock::new(Time(0), 0, DELAY);
        for round in 0..2 * SETTLING_ROUNDS {
            assert_eq!(clock.sync(Time(0), None, clock.read(Time(0)) + DELAY), round < SETTLING_ROUNDS);
            clock.end_round(DELAY, Fraction::ONE);
        }
    }

    #[test]
    fn a_round_that_rests_for_long_allows_more_slew() {
        let follows = |duty| {
            let mut clock = Clock::new(Time(0), 0, 0);
            (0..SETTLING_ROUNDS).for_each(|_| clock.end_round(DELAY, duty));
            clock.sync(Time(0), None, 10_000)
        };
        assert!(follows(Fraction::floor(0.2)) && !follows(Fraction::ONE));
    }

    #[test]
    fn a_moment_on_it_is_found_on_the_boats_own_clock_and_never_in_the_past() {
        let clock = Clock::new(Time(100), 5000, 0);
        assert_eq!([5300, 4000].map(|at| clock.local(Time(200), at)), [Time(400), Time(200)]);
    }

    #[test]
    fn one_witness_pushes_it_by_half_of_a_rounds_slew_at_most() {
        let mut clock = Clock::new(Time(0), 0, 0);
        for lead in [2000, 1000] {
            clock.sync(Time(0), Some(BoatId(1)), clock.read(Time(0)) + lead);
        }
        assert_eq!(clock.read(Time(0)), timers::MAX_SLEW_US / 2);
    }

    #[test]
    fn one_witness_cannot_make_it_leap() {
        let after = |witnesses: [u16; 3]| {
            let mut clock = Clock::new(Time(0), 0, 0);
            witnesses.into_iter().for_each(|boat| _ = clock.sync(Time(0), Some(BoatId(boat)), 900_000));
            clock.end_round(DELAY, Fraction::ONE);
            clock.read(Time(0))
        };
        assert_eq!([[1, 1, 1], [1, 1, 2]].map(after), [0, 900_000]);
    }
}
