//! Who answers a sender in its [slow start](super::slow_start). A few of its listeners should, and a boat cannot tell
//! how many it has: the crowd that this boat counts may lie beyond the sender's reach, or have gone, or be made up.
//!
//! So the lot is first drawn among that crowd, and then among fewer for as long as no other boat is heard to answer.
//!
//! Listeners on either side of a sender do not hear each other, and a question reaches them at the same moment. So each
//! waits for a random part of a slot, or their answers would collide every time.

use std::time::Duration;

use driftnet_base::{BoatId, Recent, Time, crowd};

use super::{Message, timing::Timing, transmit::lateness};
use crate::Context;

/// About this many listeners answer each time that a sender asks, which is twice in a burst.
const ANSWERERS: f64 = 3.0;
/// After a burst that nobody else answered, the lot is drawn among this many times fewer. So the four bursts of one turn
/// find a lone listener beside 200 boats.
const STEP: usize = 4;
/// After a burst that more than this many boats answered, the lot is widened again.
const TOO_MANY: u8 = 8;
const SENDERS_KEPT: usize = 16;
const MAX_WAITING: usize = 4;

#[derive(Default)]
pub(super) struct PaceAnswers {
    lots: Recent<Lot, SENDERS_KEPT>,
    /// The answers that are still to be sent, and when each is due.
    waiting: Recent<(Time, Message), MAX_WAITING>,
}

struct Lot {
    sender: BoatId,
    /// The sender's listeners are taken to be one in this many of the crowd.
    one_in: usize,
    /// When the last burst's first question came, and the answers that others have given since.
    asked_at: Time,
    answered: u8,
}

impl PaceAnswers {
    /// Answers a sender that asks whether it is late, if the lot falls on this boat. Returns whether it is late.
    /// One that [`overruns`](super::overruns) is told so, even if this question came on time.
    pub fn hear_question(
        &mut self,
        cx: &mut Context,
        timing: &Timing,
        sender: BoatId,
        slot: u16,
        overruns: bool,
    ) -> bool {
        let (_, late) = lateness(cx, timing, slot.into());
        let is_late = late.is_some();
        let late = late.or(overruns.then_some(1));
        // The next burst waits twice this long for answers.
        let listeners = self.listeners(cx, sender, Duration::from_micros(timing.round.params.delay.into()));
        if crowd::speaks(cx.rng, ANSWERERS, listeners) {
            let answer =
                late.map_or(Message::OnTime { sender, slot }, |late| Message::Backlog { sender, slot, late });
            let a_slot = Duration::from_micros(timing.round.params.frame_time.into());
            self.waiting.push((cx.between(Duration::ZERO, a_slot), answer));
        }
        is_late
    }

    pub fn poll(&mut self, cx: &mut Context) {
        while let Some((_, answer)) = self.waiting.take(|&(at, _)| at <= cx.now) {
            cx.broadcast(&answer);
        }
    }

    pub fn deadline(&self) -> Time {
        self.waiting.iter().map(|&(at, _)| at).min().unwrap_or(Time::NEVER)
    }

    /// Another boat has answered this sender.
    pub fn hear_answer(&mut self, sender: BoatId) {
        if let Some(lot) = self.lots.iter_mut().find(|lot| lot.sender == sender) {
            lot.answered = lot.answered.saturating_add(1);
        }
    }

    fn listeners(&mut self, cx: &Context, sender: BoatId, burst_lasts: Duration) -> usize {
        let crowd = cx.neighbours.crowd();
        let new = Lot { sender, one_in: 1, asked_at: cx.now, answered: 0 };
        let lot = match self.lots.take(|lot| lot.sender == sender) {
            None => new,
            Some(lot) if cx.now - lot.asked_at <= burst_lasts => lot,
            Some(Lot { answered: 0, one_in, .. }) if one_in < crowd => Lot { one_in: one_in * STEP, ..new },
            Some(Lot { answered: ..=TOO_MANY, one_in, .. }) => Lot { one_in, ..new },
            Some(Lot { one_in, .. }) => Lot { one_in: one_in.div_ceil(STEP), ..new },
        };
        let listeners = crowd / lot.one_in;
        self.lots.push(lot);
        listeners
    }
}

#[cfg(test)]
mod tests {
    use driftnet_base::{millis, seconds};

    use super::*;
    use crate::tdma::testing::World;

    #[test]
    fn the_lot_narrows_while_nobody_answers_and_widens_when_many_do() {
        let (mut answers, mut world) = (PaceAnswers::default(), World::new(1));
        (100..356).for_each(|boat| world.neighbours.greeted(world.now, BoatId(boat), 0));
        let listeners = [0, 0, 3, 20, 6].map(|answered| {
            world.now += seconds(1);
            let listeners = [(); 2].map(|()| answers.listeners(&world.cx(), BoatId(2), millis(30)));
            (0..answered).for_each(|_| answers.hear_answer(BoatId(2)));
            listeners
        });
        assert_eq!(listeners, [256, 64, 16, 16, 64].map(|count| [count; 2]));
    }
}
