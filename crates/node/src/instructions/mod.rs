//! How a boat obeys the [`Instruction`]s in shore's lists.
//!
//! - `hold`: staying on its version for a while.
//! - `boats_hold`: the part of that which covers every track, even one that is added later.
//! - `log`: sending the end of its log.
//!
//! An order about the air is for the whole fleet, and travels by itself: see `air_order` and `telling`. So does the
//! pause of a rollout: see `pauses` and `receipts`.

mod air_order;
mod boats_hold;
mod hold;
mod log;
mod pauses;
mod receipts;
mod telling;

use driftnet_base::{Time, backoff};
use driftnet_release::{Instruction, MissingList, Stamp};

pub use self::air_order::AirOrderStatus;
pub(crate) use self::{
    air_order::{Heard, LatestAirOrder},
    boats_hold::BoatsHold,
    hold::ShoreHold,
    log::LogSender,
    pauses::{Pauses, release_of},
    receipts::Receipts,
    telling::Telling,
};
use crate::timers;

/// Says when to answer an instruction again. Shore lists a boat until its answer has come, so a much later list that
/// still names the boat shows that the answer was lost.
#[derive(Default)]
struct AnswerTimer {
    number: u32,
    answers: u32,
    /// A list that was heard before this time may have crossed the last answer on its way.
    again_from: Time,
    seen: Stamp,
}

impl AnswerTimer {
    /// Returns whether to answer now.
    fn is_due(&mut self, now: Time, instruction: &Instruction, list: &MissingList) -> bool {
        if instruction.number != self.number {
            *self = Self { number: instruction.number, ..Self::default() };
        }
        let is_due = std::mem::replace(&mut self.seen, list.stamp) != list.stamp && now >= self.again_from;
        if is_due {
            self.again_from = now + backoff(timers::MIN_ANSWER_RETRY, self.answers, timers::MAX_ANSWER_RETRY);
            self.answers += 1;
        }
        is_due
    }
}
