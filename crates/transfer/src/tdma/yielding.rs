//! How a turn leaves room for other traffic: it sends only in the [`Spells`] that the node allows, which begin at the
//! same moments of the schedule's clock for every sender.
//!
//! Each sender keeps to its own spells, whatever the schedule says, so no coordinator can make it take more air. The
//! coordinator only makes the slots as much slower, so that a round still brings a whole chunk. A spell then sends the
//! symbols of all the slots in its period, a little early. A station that does not yield sends one in each slot.
//!
//! A turn whose symbols [spill](super::spill) into the rests is sharing the air, and halves its spells.

use driftnet_base::Spells;

use super::{Params, round::Round, timers};

/// A turn halves its spells at most this often.
const MOST_HALVINGS: u32 = 2;

/// When each slot's symbol goes on the air. That follows from the spells and the round alone, so a listener can tell how
/// late a symbol is. Times are on the schedule's clock.
#[derive(Default)]
pub(super) struct Places {
    made_for: Option<(Spells, u64, Params)>,
    /// By slot. Where slots are quicker than the spells, some have no place.
    times: Vec<Option<u64>>,
}

impl Places {
    pub fn of(&mut self, spells: Spells, round: &Round) -> &[Option<u64>] {
        let wanted = Some((spells, round.span.start, round.params));
        if self.made_for != wanted {
            *self = Self { made_for: wanted, times: lay_out(spells, round) };
        }
        &self.times
    }
}

fn lay_out(spells: Spells, round: &Round) -> Vec<Option<u64>> {
    let [period, length, symbol] = micros(spells);
    let (mut times, mut at) = (Vec::with_capacity(round.slots as usize), round.span.start);
    while at < round.span.end && times.len() < round.slots as usize {
        let (slot, began) = (times.len() as u32, at - at % period);
        // A schedule may be slower than the spells, and a turn must not run away from it.
        let ready = round.clear_at(at, symbol).max(round.slot(slot.saturating_sub(spells.symbols)).0);
        if at + symbol / 2 > began + length {
            at = began + period;
        } else if ready > at {
            at = ready;
        } else if slot < round.slot_at(at) || round.slot(slot).0 < round.rests.resumed(at) {
            // The slot has gone by. One that began before a cap's rest would seem late by all of that rest.
            times.push(None);
        } else {
            times.push(Some(at));
            at += symbol;
        }
    }
    times
}

/// A turn's use of its [`Places`].
#[derive(Default)]
pub(super) struct SpellKeeper {
    places: Places,
    /// When the radio's queue should be empty.
    busy_until: u64,
    halvings: u32,
}

impl SpellKeeper {
    /// The first slot from this one on whose symbol can still go on time, and when to hand that to the radio.
    pub fn next(&mut self, spells: Spells, round: &Round, from: u32, now: u64) -> Option<(u32, u64)> {
        let (earliest, halvings) = (now.max(self.busy_until), self.halvings);
        let slack = spells.symbol.as_micros() as u64 / 2;
        let places = (0..).zip(self.places.of(spells, round)).skip(from as usize);
        let (slot, at) = places
            .filter_map(|(slot, at)| Some((slot, (*at)?)))
            .find(|&(_, at)| at + slack >= earliest && is_kept(spells, at, halvings))?;
        // Within a spell each symbol is queued behind the last, so that a late timer leaves no gap.
        Some((slot, if at == self.busy_until { at.saturating_sub(timers::MIN_QUEUE_LEAD_US) } else { at }))
    }

    /// Call for each symbol that goes, with the frames that it took.
    pub fn sent(&mut self, spells: Spells, round: &Round, slot: u32, frames: u32) {
        if let Some(&Some(at)) = self.places.of(spells, round).get(slot as usize) {
            self.busy_until = at + (spells.symbol * frames).as_micros() as u64;
        }
    }

    /// Sends nothing more until a queue that is so `late` has emptied.
    pub fn drain(&mut self, late: u64) {
        self.busy_until += late;
    }

    /// Leaves half of what remains of each spell to another sender.
    pub fn halve(&mut self) {
        self.halvings = MOST_HALVINGS.min(self.halvings + 1);
    }

    /// How late a symbol may be, and yet take only the air that this turn has left to others.
    pub fn room(&self, spells: Spells) -> u64 {
        let [_, length, symbol] = micros(spells);
        if self.halvings == 0 { 0 } else { (length - (length >> self.halvings)).max(symbol) + length / 4 }
    }
}

/// A halved turn keeps the start of each spell. If that is less than a symbol, it sends one in some spells only.
fn is_kept(spells: Spells, at: u64, halvings: u32) -> bool {
    let [period, _, symbol] = micros(spells);
    let one_in = (1_u32 << halvings).div_ceil(spells.symbols);
    let symbols = (spells.symbols >> halvings).max(1);
    at % period + symbol / 2 <= symbol * u64::from(symbols) && (at / period).is_multiple_of(one_in.into())
}

/// When the next spell ends, after `now`.
pub(super) fn spell_ends(spells: Spells, now: u64) -> u64 {
    let [period, length, _] = micros(spells);
    now + period - (now + period - length) % period
}

pub(super) fn micros(spells: Spells) -> [u64; 3] {
    [spells.period, spells.length(), spells.symbol].map(|it| it.as_micros() as u64)
}

#[cfg(test)]
mod tests {
    use driftnet_base::millis;

    use super::*;
    use crate::tdma::{
        Schedule,
        testing::{PARAMS, SCHEDULE, round_at},
    };

    /// When each symbol of a turn goes on the air, in a round with slots this long.
    fn turn(spells: Spells, frame_time: u32) -> (Round, Vec<u64>) {
        let round = round_at(Schedule { params: Params { frame_time, ..PARAMS }, ..SCHEDULE }, 0);
        let times = lay_out(spells, &round).into_iter().flatten().collect();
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
    fn a_turn_that_halves_its_spells_keeps_their_starts_and_at_least_a_quarter_of_its_symbols() {
        let round = round_at(Schedule { params: Params { frame_time: 12_500, ..PARAMS }, ..SCHEDULE }, 0);
        for symbols in [1, 2, 8] {
            let spells = Spells::of_length(PARAMS.frame_duration() * symbols, 0.5, PARAMS.frame_duration());
            let ([period, length, symbol], mut keeper) = (micros(spells), SpellKeeper::default());
            for one_in in [2, 4, 4] {
                keeper.halve();
                let mut after = |slot| keeper.next(spells, &round, slot, 0);
                let kept = Vec::from_iter(std::iter::successors(after(0), |&(slot, _)| after(slot + 1)));
                let share = (kept.len() as u64 * one_in) as f64 / f64::from(round.slots);
                assert!((0.85..1.15).contains(&share), "{share} of one in {one_in} of {spells:?}");
                assert!(kept.iter().all(|(_, at)| at % period + symbol / 2 <= (length / one_in).max(symbol)));
            }
        }
    }

    #[test]
    fn a_rest_begins_where_its_spell_ends() {
        let spells = Spells::gated(millis(200), 0.75, millis(10)).unwrap();
        let ends = [0, 149_999, 150_000, 390_000].map(|now| spell_ends(spells, now));
        assert_eq!(ends, [150_000, 150_000, 350_000, 550_000]);
    }
}
