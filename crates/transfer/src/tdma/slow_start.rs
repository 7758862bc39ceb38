//! Under a cap, two senders whose radios defer to each other would hold the air for two spells instead of one. Neither
//! can tell, so a turn starts slowly: a short burst, and then a pause until a listener says that it came on time. All
//! senders burst in the same slots. A turn goes back to that when a listener says that a symbol came late, and gives up
//! after a few tries. So a lost message costs time, and never much air.

use super::{Params, Schedule, round::Round, short_rests::Grid, timers};

/// The bursts of this many senders fit between the start of one burst and the next.
const SENDERS: u32 = 3;
/// The sender asks whether it is late after each of this many last symbols of a burst.
const ASKS: u32 = 2;
/// The tries that a turn has, or half as many if its bursts are long. A burst uses one, since it may spill into a rest,
/// and a complaint uses two.
const TRIES: u8 = 4;

pub(super) struct SlowStart {
    pub is_over: bool,
    /// The symbols in a burst, and those of this one that are still to go.
    burst: u32,
    left: u32,
    tries: u8,
    /// When the last burst's answers should have come, on the schedule's clock.
    answered_at: u64,
}

/// How many slots late a frame is if it has waited for another sender. A spell that two share ends late by its own length.
pub(super) fn late_slots(params: &Params) -> u32 {
    deferred_slots(params).min(spell_slots(params).saturating_sub(1) / 2).max(1)
}

/// The upper limit is half of a radio's queue.
fn deferred_slots(params: &Params) -> u32 {
    (timers::DEFERRED_US / params.frame_time).clamp(1, 32)
}

fn spell_slots(params: &Params) -> u32 {
    Grid::of(params).map_or(u32::MAX, |grid| grid.slots(params.frame_time))
}

impl SlowStart {
    /// A burst that takes turns with another ends late by its own length, of which jitter may hide some.
    pub fn new(Schedule { params, latency, .. }: &Schedule) -> Self {
        let jitter = params.delay.saturating_sub(*latency).min(4 * timers::DEFERRED_US) / params.frame_time;
        let burst = (deferred_slots(params) * 5 / 4 + ASKS + jitter).min(spell_slots(params));
        Self {
            is_over: false,
            burst,
            left: 0,
            tries: if jitter > deferred_slots(params) { TRIES / 2 } else { TRIES },
            answered_at: 0,
        }
    }

    /// Begins again with all of its tries.
    pub fn start_afresh(&mut self) {
        (self.is_over, self.left, self.tries) = (false, 0, TRIES);
    }

    pub fn start_again(&mut self) {
        self.is_over = false;
        self.left = 0;
        self.tries = self.tries.saturating_sub(2);
    }

    /// Whether the slot may be used.
    pub fn allows(&mut self, round: &Round, slot: u32) -> bool {
        if !self.is_over && self.left == 0 && self.tries > 0 && self.may_burst(round, slot) {
            self.left = self.burst;
            self.tries -= 1;
        }
        self.is_over || self.left > 0
    }

    pub fn has_failed(&self, now: u64) -> bool {
        !self.is_over
            && self.left == 0
            && self.tries == 0
            && now > self.answered_at + u64::from(4 * timers::DEFERRED_US)
    }

    /// A rest would empty the queue in the middle of a burst, so one begins only where it has room, or has all there is.
    fn may_burst(&self, round: &Round, slot: u32) -> bool {
        let place = round.since_rest(slot);
        let has_room = round.since_rest(slot + self.burst) == place + self.burst || place == 0 && slot > 0;
        has_room && place.is_multiple_of(SENDERS * self.burst) && round.slot(slot).0 >= self.answered_at
    }

    /// Call for each symbol that goes. Returns whether to ask if it came on time.
    pub fn sent(&mut self, round: &Round, slot: u32) -> bool {
        self.left = self.left.saturating_sub(1);
        self.answered_at = round.slot(slot).0 + u64::from(2 * round.params.delay + round.params.frame_time);
        !self.is_over && self.left < ASKS
    }
}

#[cfg(test)]
mod tests {
    use driftnet_base::Fraction;

    use super::*;
    use crate::tdma::testing::{PARAMS, SCHEDULE, round_at};

    const CAPPED: Schedule = Schedule { params: Params { duty: Fraction(70), ..PARAMS }, ..SCHEDULE };

    /// The slots that a turn uses, if `listener` is all that it hears when it asks.
    fn slots_used(mut listener: impl FnMut(&mut SlowStart)) -> Vec<u32> {
        let (round, mut start) = (round_at(CAPPED, 0), SlowStart::new(&CAPPED));
        let uses = |&slot: &u32| {
            let is_allowed = start.allows(&round, slot);
            if is_allowed && start.sent(&round, slot) && start.left == 0 {
                listener(&mut start);
            }
            is_allowed
        };
        (0..round.slots).filter(uses).collect()
    }

    #[test]
    fn a_turn_that_is_on_time_uses_the_whole_round() {
        assert_eq!(slots_used(|start| start.is_over = true).len(), usize::from(PARAMS.frames));
    }

    #[test]
    fn one_that_is_not_answered_sends_a_few_bursts_and_one_that_is_late_sends_fewer() {
        let bursts = |slots: Vec<u32>| Vec::from_iter(slots.chunk_by(|a, b| a + 1 == *b).map(<[_]>::len));
        assert_eq!(bursts(slots_used(|_| {})), [8; 4]);
        assert_eq!(bursts(slots_used(SlowStart::start_again)), [8; 2]);
    }
}
