//! Gets a rollback through a shared channel that is full of symbols.
//!
//! A boat under a run of symbols hears nothing from beyond their sender's range. So a boat that learns of a rollback sends no
//! symbols for a quiet period, and repeats the rollback in the control slots, where it reaches the next sender's boats.
//! Such a sender may keep another schedule, so the rollback is also repeated often enough to hit its slots by chance.

use std::time::Duration;

use driftnet_base::{Time, crowd};

use crate::sync::timers;
use crate::{
    air::{Class, Interface},
    context::Context,
    wire::{self, Message},
};

/// A neighbourhood repeats the rollback about this many times in each control slot, and in each period.
const SPEAKERS: f64 = 5.0;
/// On a slow radio the period is longer, so that its repeats take no more of the air than this.
const MAX_AIR: f64 = 0.5;
/// Boats that are nearer to shore or further out draw lots of their own. Up to so many hops share that air.
const HOPS_HEARD: f64 = 3.0;
/// After this many periods, a crowd that has not been heard to repeat the rollback once in each may be made up.
const PERIODS_TO_PROVE: f64 = 10.0;
/// A boat then believes in only this many rivals, and speaks in every control slot.
const UNPROVEN_RIVALS: usize = 25;

pub(super) struct Repeats {
    rollback: Message,
    began_at: Time,
    period: Duration,
    repeat_at: Time,
    slot_at: Time,
    overheard: u32,
}

impl Repeats {
    pub fn new(cx: &mut Context, interface: &Interface, rollback: Message) -> Self {
        let (now, radio) = (cx.now, interface.radio);
        let hops_heard = (interface.neighbours.crowd() + 1) as f64 / (rivals(interface) + 1) as f64;
        let hops = hops_heard.min(HOPS_HEARD);
        let airtime = radio.airtime(wire::size(std::slice::from_ref(&rollback)));
        Self {
            rollback,
            began_at: now,
            period: radio.slowed(timers::REPEAT_INTERVAL).max(airtime.mul_f64(hops * SPEAKERS / MAX_AIR)),
            repeat_at: cx.between(Duration::ZERO, timers::REPEAT_INTERVAL / 2),
            slot_at: now,
            overheard: 0,
        }
    }

    pub fn deadline(&self) -> Time {
        self.repeat_at.min(self.slot_at)
    }

    pub fn overhear(&mut self, piece: &Message) {
        self.overheard = self.overheard.saturating_add((*piece == self.rollback).into());
    }

    /// Returns whether there is more to come.
    pub fn poll(&mut self, cx: &mut Context, interface: &mut Interface) -> bool {
        if cx.now < self.deadline() {
            return true;
        }
        if self.is_drawn(cx, interface) {
            interface.send(cx, Class::Rollback, None, std::slice::from_ref(&self.rollback));
        }
        cx.now < self.began_at + timers::REPEAT_TIME
    }

    /// Whether the lot falls on this boat now. Plans the next draw.
    fn is_drawn(&mut self, cx: &mut Context, interface: &mut Interface) -> bool {
        let (now, next_slot) = (cx.now, interface.egress.next_slot(cx.now, true));
        let periods = (now - self.began_at).div_duration_f64(self.period);
        let is_disproven = periods > PERIODS_TO_PROVE && f64::from(self.overheard) < periods;
        let crowd = if is_disproven { rivals(interface).min(UNPROVEN_RIVALS) } else { rivals(interface) };
        let is_in_a_slot = now >= self.slot_at && next_slot > now;
        let is_due = now >= self.repeat_at;
        if is_due {
            let period = self.period.div_f64(crowd::share(SPEAKERS, crowd).max(1.0));
            self.repeat_at = cx.between(period / 2, period * 3 / 2);
        }
        if now >= self.slot_at {
            self.slot_at = if next_slot > now { next_slot } else { self.repeat_at };
        }
        is_in_a_slot && is_disproven
            || (is_due || is_in_a_slot) && crowd::speaks(&mut cx.rng, SPEAKERS, crowd)
    }
}

/// The neighbours that could repeat it in this boat's place. A crowd cannot speak for its only relay, which is nearer to
/// shore or further out.
fn rivals(interface: &Interface) -> usize {
    interface.neighbours.crowd().saturating_sub(interface.neighbours.known_not_abreast())
}
