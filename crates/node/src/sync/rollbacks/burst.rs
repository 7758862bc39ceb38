//! The burst with which a station announces a rollback that is new to it. The pause of a rollout has one of its own.
//!
//! Any boat of a crowd may be its only relay, so every station sends it a few times, at fixed moments after it learnt of
//! it. A crowd learns from the same frame, so on a channel these *volleys* collide, and take little more air than a few
//! dozen frames would. The crowd has the rollback already, and a boat that hears only the relay hears no collision.
//!
//! On a channel two things are added between the volleys:
//!
//! - [`Repeats`], by a few boats drawn by lot, which get past a hidden sender's symbols;
//! - one frame halfway, from a boat with an [outlier](super::outliers) in range, since on real air the crowd's volleys can
//!   spoil the relay's. Under a cap on the slowest radios, hellos are too rare to show an outlier, so boats are drawn by lot too.
//!
//! On links under a cap, only the first volley goes to a whole crowd at once. The others go to one neighbour at a time, which
//! can take a minute. So an outlier gets a frame of its own with each volley, and another halfway between.

use std::time::Duration;

use driftnet_base::{BoatId, CAP_WINDOW, RadioKind, Recent, Time, millis};

use super::{outliers::Outliers, repeats::Repeats};
use crate::sync::timers;
use crate::{
    air::{Class, Interface},
    context::Context,
    wire::{self, Digest, Message},
};

/// The most rollbacks in one volley's frame.
const MAX_TOGETHER: usize = 4;
/// A few boats' frames do not collide, and a radio also senses the next hop's. So each neighbour counts as so many frames.
const ROOM_FOR_EACH: usize = 3;
/// A volley takes as long as so many frames at most: one for each slot of the backoff, and as many again for the boats that
/// learnt later. So made-up names can put volleys no further apart than that.
const MAX_VOLLEY_FRAMES: usize = 48;
/// Volleys take one part in so many of the air at most, and less with a cap's rests.
const PARTS: u32 = 4;
/// About this many boats of a crowd are drawn to send between two volleys.
const DRAWN: usize = 40;

struct Timetable {
    volleys: u8,
    /// The least time between volleys. With a whole number of seconds, all could fall in a hidden sender's spells.
    least_apart: Duration,
}

impl Timetable {
    fn of(interface: &Interface) -> Self {
        match interface.radio.kind {
            // Nothing collides, so at 20% loss all are lost once in 600.
            RadioKind::Links => Self { volleys: 4, least_apart: millis(300) },
            RadioKind::Channel => Self { volleys: 8, least_apart: millis(700) },
        }
    }
}

#[derive(Default)]
pub(crate) struct Burst {
    /// Each rollback, and how many more volleys it is to go in.
    owed: Recent<(Message, u8), MAX_TOGETHER>,
    volley_at: Option<Time>,
    between_at: Option<Time>,
    repeats: Option<Repeats>,
    outliers: Outliers,
}

impl Burst {
    pub fn begin(&mut self, cx: &mut Context, interface: &mut Interface, rollback: Message) {
        interface.egress.clear_the_way(cx.now);
        if interface.radio.kind == RadioKind::Channel {
            self.repeats = Some(Repeats::new(cx, interface, rollback.clone()));
        }
        self.owed.push((rollback, Timetable::of(interface).volleys));
        self.volley_at = Some(self.volley_at.unwrap_or(Time::NEVER).min(cx.now + timers::FIRST_VOLLEY_DELAY));
    }

    /// For a message of which a frame may have only one. It takes the place of any earlier one.
    pub fn begin_alone(&mut self, cx: &mut Context, interface: &mut Interface, message: Message) {
        self.owed = Recent::default();
        self.begin(cx, interface, message);
    }

    /// Call for each regular hello.
    pub fn hear_hello(&mut self, cx: &Context, interface: &Interface, sender: BoatId) {
        if interface.radio.kind == RadioKind::Channel || interface.radio.is_capped() {
            self.outliers.hear_hello(cx, interface, sender);
        }
    }

    /// Call for each piece of a record that is already here.
    pub fn overhear(&mut self, piece: &Message) {
        self.repeats.iter_mut().for_each(|repeats| repeats.overhear(piece));
    }

    pub fn deadline(&self) -> Time {
        let times = [self.volley_at, self.between_at, self.repeats.as_ref().map(Repeats::deadline)];
        times.into_iter().flatten().fold(Time::NEVER, Time::min)
    }

    pub fn poll(&mut self, cx: &mut Context, interface: &mut Interface, digest: Digest) {
        self.repeats.take_if(|repeats| !repeats.poll(cx, interface));
        let is_between = self.between_at.take_if(|at| cx.now >= *at).is_some();
        let is_volley = self.volley_at.take_if(|at| cx.now >= *at).is_some();
        if is_between || is_volley {
            let rollbacks = self.owed.iter().map(|(rollback, _)| rollback.clone());
            let frame = Vec::from_iter([Message::Hello(digest)].into_iter().chain(rollbacks));
            let is_on_links = interface.radio.kind == RadioKind::Links;
            if is_volley || !is_on_links {
                interface.send(cx, Class::Rollback, None, &frame);
            }
            if is_on_links {
                for outlier in self.outliers.in_range(cx.now) {
                    interface.send(cx, Class::Rollback, Some(outlier), &frame);
                }
            }
            if is_volley {
                self.plan_next_volley(cx, interface, wire::size(&frame));
            }
        }
    }

    fn plan_next_volley(&mut self, cx: &mut Context, interface: &Interface, frame_len: usize) {
        self.owed.iter_mut().for_each(|(_, left)| *left -= 1);
        self.owed.retain(|&(_, left)| left > 0);
        let each = interface.radio.bare_airtime(frame_len) * PARTS + interface.radio.rest(frame_len);
        let frames = (interface.neighbours.crowd().max(1) * ROOM_FOR_EACH).min(MAX_VOLLEY_FRAMES) as u32;
        let soonest = cx.now + Timetable::of(interface).least_apart.max(each * frames);
        // Any earlier in a slot than its end, a true crowd would drown the repeats.
        let is_soon = |&end: &Time| end < soonest + timers::MAX_VOLLEY_SLOT_WAIT;
        let next = interface.egress.end_of_open_slot(soonest).filter(is_soon).unwrap_or(soonest);
        self.volley_at = (!self.owed.is_empty()).then_some(next);
        self.between_at = self.volley_at.and_then(|at| self.moment_between(cx, interface, at - cx.now));
    }

    /// When to send alone, before a volley that is so far `ahead`, if this boat may be its crowd's only relay.
    fn moment_between(&self, cx: &mut Context, interface: &Interface, ahead: Duration) -> Option<Time> {
        if self.outliers.in_range(cx.now).next().is_some() {
            return Some(cx.now + ahead / 2);
        }
        let cannot_tell = ahead > CAP_WINDOW / 2 && interface.egress.listeners() > 2 * DRAWN;
        // A schedule's spells leave a cap no room for these frames.
        let has_room = interface.radio.is_capped() && !interface.egress.has_control_slots();
        (cannot_tell && has_room && interface.answers(cx, DRAWN as f64))
            .then(|| cx.between(ahead / 10, ahead))
    }
}
