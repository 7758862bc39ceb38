//! Where a sender puts [marks](Mark) among its symbols.

use std::time::Duration;

use driftnet_base::Time;

use crate::wire::{Mark, Slowness};

/// For the air that a mark takes, symbols take this many times as much: while listeners are to be quick, while only the
/// marks give them anything to time, and while the symbols come in chains anyway.
const AIR_IF_URGENT: u32 = 8;
const AIR_IF_SINGLE: u32 = 60;
const AIR_IF_CHAINED: u32 = 200;
/// A sender that believes its radio to be very slow sends few symbols, and must still learn soon if that is wrong.
const LONGEST_APART: Duration = Duration::from_millis(250);
/// Symbols come in chains if one in this many is chained.
const FEW_CHAINED: u32 = 4;
/// Of marks beside single symbols, one in this many goes behind its symbol.
const MARKS_FOR_ONE_BEHIND: u8 = 3;

#[derive(Default)]
pub(super) struct Marks {
    /// The last symbol, unless another frame has gone behind it.
    last: Option<u16>,
    number: u16,
    chained: u64,
    /// The radio holds a symbol until then, if it is no quicker than stated.
    busy_until: Time,
    /// The symbols since the last mark, and the air that they should have taken.
    symbols: u32,
    air: Duration,
    marked_at: Time,
    turn: u8,
}

impl Marks {
    /// Call for each symbol as it is queued, with its stated airtime.
    pub fn note(&mut self, now: Time, airtime: Duration, number: u16) {
        let is_chained = now < self.busy_until && self.last == Some(number.wrapping_sub(1));
        let leap = number.wrapping_sub(std::mem::replace(&mut self.number, number));
        self.chained = self.chained.checked_shl(leap.into()).unwrap_or(0) | u64::from(is_chained);
        (self.last, self.busy_until) = (Some(number), self.busy_until.max(now) + airtime);
        self.symbols += 1;
        self.air += airtime;
    }

    /// Call when another frame goes between two symbols.
    pub fn break_chain(&mut self) {
        self.last = None;
    }

    /// The mark for the symbol that was just noted, if one with that stated `airtime` is due. It makes no claim yet.
    pub fn take(&mut self, now: Time, airtime: Duration, is_urgent: bool) -> Option<Mark> {
        let has_chains = self.chained.count_ones() * FEW_CHAINED >= self.symbols.min(u64::BITS);
        let air_for_each = match (is_urgent, has_chains) {
            (true, _) => AIR_IF_URGENT,
            (false, false) => AIR_IF_SINGLE,
            (false, true) => AIR_IF_CHAINED,
        };
        if self.air < airtime * air_for_each && (has_chains || now < self.marked_at + LONGEST_APART) {
            return None;
        }
        // A mark behind a chain's first symbol waits for other senders as its second would have. One behind its last need not.
        let is_first = self.chained & 1 == 0;
        if has_chains && !is_first && self.symbols < u64::BITS && self.chained & 2 == 0 {
            return None;
        }
        self.turn = (self.turn + 1) % MARKS_FOR_ONE_BEHIND;
        let is_ahead = self.turn > 0 && !has_chains;
        let chained = std::mem::take(&mut self.chained) & !u64::from(is_ahead);
        self.last.take_if(|_| !is_ahead);
        (self.symbols, self.air, self.marked_at) = (0, Duration::ZERO, now);
        Some(Mark { number: self.number, is_ahead, chained, claim: Slowness::NONE, is_on_trial: false })
    }
}
