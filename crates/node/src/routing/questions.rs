//! Spreads the questions of a shore that lacks the rollout key.
//!
//! - A station holds only the latest, so a replay goes no further than the stations that have heard no later one.
//! - Shore saves no number. A station that hears an older question sends its own, and so reminds a shore that has restarted.

use std::time::Duration;

use bytes::Bytes;
use driftnet_base::{RadioNumber, Time, crowd};
use driftnet_release::{Generation, Question, Stamp, Trust};

use super::{
    budget::may_send,
    flood::{ANSWERERS, next_turn},
    timers::{ANSWER_SPACING, REMINDER_INTERVAL},
};
use crate::{
    air::{Class, Interface, Interfaces, Turn, Wait},
    context::Context,
    wire::{self, Message},
};

/// A boat that misses a question is not sent it later, so a few stations of each neighbourhood send it this many times.
const REPEATS: u8 = 3;

#[derive(Default)]
pub(crate) struct Questions {
    /// The latest question and its rank. One that is heard after a revocation wins whatever its number, so a stolen
    /// shore cannot use the numbers up.
    held: Option<((Generation, Stamp), Bytes)>,
    /// By the place of each radio.
    repeaters: [Repeater; RadioNumber::MOST],
    remind_from: Time,
    /// The question that this boat has yet to answer, and when it is to.
    owed: Option<(Stamp, Time)>,
}

#[derive(Default)]
struct Repeater {
    sends_left: u8,
    turn: Turn,
}

impl Questions {
    /// The stamp of the latest question that has been heard.
    pub fn stamp(&self) -> Stamp {
        self.held.as_ref().map(|&((_, stamp), _)| stamp).unwrap_or_default()
    }

    pub fn handle(&mut self, cx: &mut Context, interfaces: &mut Interfaces, trust: &Trust, bytes: &Bytes) {
        let Ok(Question { stamp, .. }) = Question::claimed(bytes) else { return };
        let (rank, held) = ((trust.generation(), stamp), self.held.as_ref().map(|&(rank, _)| rank));
        if Some(rank) < held && cx.now >= self.remind_from {
            self.remind_from = cx.now + interfaces.homeward().radio.stretched(REMINDER_INTERVAL);
            self.send(cx, interfaces, 0);
        }
        if Some(rank) <= held || !wire::fits(&[Message::Question(bytes.clone())]) {
            return;
        }
        let Ok(question) = Question::verify(bytes, trust) else { return };
        if question.asked.contains(Question::place(cx.id)) {
            let at = cx.between(Duration::ZERO, ANSWER_SPACING * question.asked.len() as u32);
            self.owed = Some((stamp, self.owed.map_or(at, |(_, earlier)| earlier)));
        }
        self.held = Some((rank, bytes.clone()));
        self.send(cx, interfaces, 1);
    }

    /// The stamp that a report is to name now, in answer.
    pub fn take_owed(&mut self, now: Time) -> Option<Stamp> {
        self.owed.take_if(|(_, at)| now >= *at).map(|(stamp, _)| stamp)
    }

    pub(super) fn deadline(&self) -> Time {
        let waiting = self.repeaters.iter().filter(|it| it.sends_left > 0);
        waiting.map(|it| it.turn.deadline()).fold(Time::NEVER, Time::min)
    }

    pub(super) fn poll(&mut self, cx: &mut Context, interface: &mut Interface) {
        let Repeater { sends_left, turn } = &mut self.repeaters[interface.place];
        let Some((_, bytes)) = self.held.as_ref().filter(|_| *sends_left > 0) else { return };
        if may_send(cx, interface, turn, Class::Flood, Wait::ForSlot, bytes.len()) {
            interface.send(cx, Class::Flood, None, &[Message::Question(bytes.clone())]);
            *sends_left -= 1;
            *turn = next_turn(cx, interface, cx.now);
        }
    }

    /// A few stations of a neighbourhood send it again and again, and the rest `least` times.
    fn send(&mut self, cx: &mut Context, interfaces: &mut Interfaces, least: u8) {
        for (interface, Repeater { sends_left, turn }) in interfaces.iter_mut().zip(&mut self.repeaters) {
            if *sends_left == 0 {
                let soon = interface.egress.spread(cx.now, Class::Flood);
                *turn = next_turn(cx, interface, soon);
            }
            let repeats = crowd::speaks(&mut cx.rng, ANSWERERS, interface.neighbours.count());
            *sends_left = (*sends_left).max(if repeats { REPEATS } else { least });
        }
    }
}
