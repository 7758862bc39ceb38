//! All that a station keeps for one radio. What it keeps once for all of them is in its [`Context`].

use std::time::Duration;

use driftnet_base::{BoatId, Neighbours, Radio, RadioNumber, Spells, Time, crowd};
use driftnet_transfer::{Restraint, Strategy};

use super::{Class, Egress, InterfaceCounters, TrueRate, timers, yielding::Yielding};
use crate::{
    context::Context,
    wire::{Frame, Message, RateWord},
};

/// The bytes in a usual hello, with its greetings.
const USUAL_HELLO_SIZE: usize = 64;

pub(crate) struct Interface {
    pub number: RadioNumber,
    /// Where it comes among the station's [`Interfaces`](super::Interfaces), and in every list of what is kept for each.
    pub place: usize,
    pub radio: Radio,
    pub neighbours: Neighbours,
    pub egress: Egress,
    /// When the last frame came that was made for this radio, and how many have come that were made for another.
    pub heard_at: Option<Time>,
    pub strays: u64,
    pub yielding: Yielding,
    pub rate: TrueRate,
    sweep_at: Time,
}

impl Interface {
    pub(super) fn new(cx: &mut Context, place: usize, number: RadioNumber, radio: Radio) -> Self {
        Self {
            number,
            place,
            radio,
            neighbours: Neighbours::new(cx.id),
            egress: Egress::new(cx.now, number, radio, cx.rng.fork()),
            heard_at: None,
            strays: 0,
            yielding: Yielding::new(cx.now, radio),
            rate: TrueRate::new(number, radio),
            sweep_at: cx.now,
        }
    }

    pub fn deadline(&self) -> Time {
        self.egress.deadline().min(self.yielding.deadline())
    }

    /// Call at the deadline, and about once a second.
    pub fn poll(&mut self, cx: &mut Context) {
        if cx.now >= self.sweep_at {
            self.sweep_at = cx.now + timers::SWEEP_INTERVAL;
            self.neighbours.forget_the_silent(cx.now, self.hellos_apart(cx), self.egress.has_control_slots());
            self.rate.review(cx.now);
            self.yielding.forget_all_but(&self.neighbours);
            self.egress.set_crowd(cx.now, self.neighbours.crowd());
        }
        self.poll_yielding(cx);
        self.egress.poll(cx.now, &self.neighbours);
    }

    fn poll_yielding(&mut self, cx: &mut Context) {
        if self.yielding.set_radio(self.rate.radio()) {
            self.egress.set_rate(self.rate.radio().bits_per_second);
        }
        if self.yielding.review(cx, self.neighbours.crowd()) {
            self.egress.leave_room(self.yielding.status.share);
            self.egress.enclosure = self.yielding.word(cx.now);
        }
        if self.yielding.has_news(cx, self.neighbours.crowd())
            && let Some(word) = self.yielding.word(cx.now)
        {
            self.egress.send(cx, Class::Control, None, &[word]);
        }
    }

    /// The spells that a schedule's sender keeps to, for other traffic or by an operator's order.
    pub fn spells(&self) -> Option<Spells> {
        self.egress.terms().spells(self.yielding.spells)
    }

    /// An order's own spells have no room for halves.
    pub fn may_send_halves(&self) -> bool {
        self.yielding.all_take_halves && self.spells() == self.yielding.spells
    }

    pub fn restraint(&self) -> Option<Restraint> {
        self.egress.terms().restraint()
    }

    pub fn as_forecast(&self, strategy: &dyn Strategy) -> Radio {
        let (radio, spells) =
            (self.radio, self.spells().and(self.yielding.spells).zip(self.yielding.sole_spells));
        let duty = spells.and_then(|(spells, sole)| strategy.duty_with_short_rests(&radio, spells, sole));
        if let Some(duty) =
            duty.filter(|_| self.restraint() != Some(Restraint::Cap) && self.rate.if_slower().is_none())
        {
            let bits_per_second = (radio.bits_per_second as f64 * duty / radio.duty().get()) as u64;
            return Radio { bits_per_second, ..radio };
        }
        self.egress.terms().as_forecast(self.yielding.spells)
    }

    pub fn handle_counters(&mut self, now: Time, counters: InterfaceCounters) {
        self.yielding.handle_counters(now, counters, &self.egress, self.heard_at);
    }

    /// How far apart a station's hellos must be in this crowd, to keep to their share of the air.
    pub fn hellos_apart(&self, cx: &Context) -> Duration {
        self.egress.period(cx.now, Class::Hello, USUAL_HELLO_SIZE)
    }

    /// Call for each frame of messages, before they are handled.
    pub fn heard(&mut self, cx: &Context, frame: &Frame, messages: &[Message]) {
        let keyring = &cx.sealer.keyring;
        let hello = keyring.heeded(frame, messages).find_map(|message| match message {
            Message::Hello(digest) => Some(digest.0),
            _ => None,
        });
        match (hello, keyring.is_newest(frame)) {
            (Some(digest), true) => self.neighbours.greeted(cx.now, frame.sender, digest),
            (Some(digest), false) => self.neighbours.greeted_under_old_key(cx.now, frame.sender, digest),
            (None, true) => self.neighbours.heard(cx.now, frame.sender),
            (None, false) => {}
        }
        if keyring.is_newest(frame) && self.neighbours.contains(frame.sender) {
            self.yielding.hear(cx.now, frame.sender, messages);
        }
        self.egress.set_crowd(cx.now, self.neighbours.crowd());
    }

    pub fn hear_of_rate(&mut self, cx: &mut Context, from: BoatId, word: RateWord) {
        if let Some(answer) = self.rate.hear(cx, &self.neighbours, self.yielding.status.own_load, from, word)
        {
            self.send(cx, Class::Control, None, &[answer]);
        }
    }

    pub fn send(&mut self, cx: &mut Context, class: Class, to: Option<BoatId>, messages: &[Message]) {
        self.egress.send(cx, class, to, messages);
    }

    /// Whether this boat is one of about `quota` that answer a frame, when one answer serves all who hear it.
    pub fn answers(&self, cx: &mut Context, quota: f64) -> bool {
        crowd::speaks(&mut cx.rng, quota, self.egress.listeners())
    }

    /// Whether a symbol has been sent or heard so lately.
    pub fn symbols_within(&self, cx: &Context, span: Duration) -> bool {
        self.egress.symbols_within(cx.now, span)
    }
}
