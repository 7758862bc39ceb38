//! How a boat obeys the [`Instruction`]s in shore's lists.
//!
//! - `hold`: staying on its version for a while.
//! - `log`: sending the end of its log.

mod hold;
mod log;

use std::time::Duration;

use driftnet_base::{Time, backoff, seconds};
use driftnet_release::{Instruction, MissingList, Stamp};

pub(crate) use self::{hold::ShoreHold, log::LogSender};

const FIRST_REPEAT: Duration = seconds(60);
const LONGEST_REPEAT: Duration = seconds(240);

/// Shore lists a boat until its answer has come. So a list that is much later than the answer, and still names the boat, shows
/// that the answer was lost.
#[derive(Default)]
struct Repeats {
    number: u32,
    answers: u32,
    /// A list that was heard before this time may have crossed the last answer on its way.
    again_from: Time,
    seen: Stamp,
}

impl Repeats {
    /// Returns whether to answer now.
    fn is_due(&mut self, now: Time, instruction: &Instruction, list: &MissingList) -> bool {
        if instruction.number != self.number {
            *self = Self { number: instruction.number, ..Self::default() };
        }
        let is_due = std::mem::replace(&mut self.seen, list.stamp) != list.stamp && now >= self.again_from;
        if is_due {
            self.again_from = now + backoff(FIRST_REPEAT, self.answers, LONGEST_REPEAT);
            self.answers += 1;
        }
        is_due
    }
}
