//! How a turn leaves room for other traffic: it sends only in the [`Spells`] that the node allows, which begin at the
//! same moments of the schedule's clock for every sender.
//!
//! Each sender keeps to its own spells, whatever the schedule says, so no coordinator can make it take more air. The
//! coordinator only makes the slots as much slower, so that a round still brings a whole chunk. A spell then sends the
//! symbols of all the slots in its period, a little early. A station that does not yield sends one in each slot.

use driftnet_base::Spells;

use super::{round::Round, timers};

/// A turn's use of its spells. Times are on the schedule's clock.
#[derive(Default)]
pub(super) struct SpellKeeper {
    /// When the latest spell began, and the symbols that have gone in it.
    began: u64,
    sent: u32,
    /// When the last of them should have left the air.
    busy_until: u64,
}

impl SpellKeeper {
    /// When to hand the radio the symbol for this slot.
    pub fn next_at(&self, spells: Spells, round: &Round, slot: u32, now: u64) -> u64 {
        let [period, length, symbol] = micros(spells);
        // A schedule may be slower than the spells, and a turn must not run away from it.
        let mut at = now.max(round.slot(slot.saturating_sub(spells.symbols)).0).max(self.busy_until);
        while at < round.span.end {
            let began = at - at % period;
            let is_spent = began == self.began && self.sent >= spells.symbols;
            let clear = round.clear_at(at, symbol);
            at = match is_spent || at + symbol / 2 > began + length {
                true => began + period,
                false if clear > at => clear,
                false => break,
            };
        }
        // Within a spell each symbol is queued behind the last, so that a late timer leaves no gap.
        if at == self.busy_until { at.saturating_sub(timers::MIN_QUEUE_LEAD_US) } else { at }
    }

    /// Call for each symbol that goes, with the frames that it took.
    pub fn sent(&mut self, spells: Spells, now: u64, frames: u32) {
        let [period, _, symbol] = micros(spells);
        let at = now.max(self.busy_until);
        let began = at - at % period;
        let earlier = if began == self.began { self.sent } else { 0 };
        *self = Self { began, sent: earlier + frames, busy_until: at + symbol * u64::from(frames) };
    }
}

/// When the next spell ends, after `now`.
pub(super) fn spell_ends(spells: Spells, now: u64) -> u64 {
    let [period, length, _] = micros(spells);
    now + period - (now + period - length) % period
}

fn micros(spells: Spells) -> [u64; 3] {
    [spells.period, spells.length(), spells.symbol].map(|it| it.as_micros() as u64)
}

#[cfg(test)]
mod tests {
    use driftnet_base::millis;

    use super::*;
    use crate::tdma::{
        Params, Schedule,
        testing::{PARAMS, SCHEDULE, round_at},
    };

    /// When each symbol of a turn goes on the air, in a round with slots this long.
    fn turn(spells: Spells, frame_time: u32) -> (Round, Vec<u64>) {
        let round = round_at(Schedule { params: Params { frame_time, ..PARAMS }, ..SCHEDULE }, 0);
        let (mut keeper, mut now, mut slot, mut times) = (SpellKeeper::default(), 0, 0, Vec::new());
        while slot < round.slots {
            match keeper.next_at(spells, &round, slot, now) {
                later if later > now => now = later,
                _ => {
                    times.push(now.max(keeper.busy_until));
                    keeper.sent(spells, now, 1);
                    slot += 1;
                }
            }
            slot = slot.max(round.slot_at(now));
        }
        (round, times)
    }

    #[test]
    fn symbols_keep_out_of_rests_and_control_slots_whatever_the_schedules_pace() {
        let symbol = PARAMS.frame_duration();
        let all =
            [Spells::of_length(millis(12), 0.5, symbol), Spells::gated(millis(200), 0.5, symbol).unwrap()];
        for (spells, frame_time) in all.into_iter().flat_map(|it| [(it, 3200), (it, 6250), (it, 12_500)]) {
            let ([period, length, symbol], (round, times)) = (micros(spells), turn(spells, frame_time));
            for at in times.iter().copied() {
                assert!(at % period + symbol / 2 <= length);
                assert!(round.control_slots().all(|slot| at + symbol < slot.start || slot.end < at));
            }
            let share = (times.len() as u64 * symbol) as f64 / round.length() as f64;
            assert!((0.42..0.52).contains(&share), "{share} at {frame_time} of {spells:?}");
        }
    }

    #[test]
    fn a_rest_begins_where_its_spell_ends() {
        let spells = Spells::gated(millis(200), 0.75, millis(10)).unwrap();
        let ends = [0, 149_999, 150_000, 390_000].map(|now| spell_ends(spells, now));
        assert_eq!(ends, [150_000, 150_000, 350_000, 550_000]);
    }
}
