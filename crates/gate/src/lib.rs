//! The gate holds a host's other traffic during Driftnet's spells, and lets it go in the rests between them.
//!
//! ```text
//!            |             spell             |   rest   |
//! comes      a       b    c             d      e
//! own                                        a bc  d e
//! relayed                                      abcde
//! ```
//!
//! Traffic waits in one of two [`Lane`]s, each of them first in, first out. A flow keeps to one lane, and so stays in order.
//! This crate only decides when the lanes are shut, from the rests that the station publishes. The kernel's queues hold
//! the packets on a real host, and the radio's model does in the lab. `journal/590` and `journal/640` compare the rules
//! that were tried.
//!
//! Invariants:
//! - A [`Closure`] states its own end, and a later one holds only later packets. So a gate that stops running is open.
//! - No closure lasts over one period, or over [`LONGEST_HOLD`], whatever rests are published.

pub mod notice;

use std::{ops::Range, time::Duration};

use driftnet_base::{Rests, Rng, Time, millis};

/// Vessel control may wait 250 ms at each hop, and some of that goes in waiting for the air.
pub const LONGEST_HOLD: Duration = millis(240);
/// The lanes shut this long before a rest ends, so that the last frame through has time for a few tries.
const LAST_CALL: Duration = millis(5);
/// In a spell that is longer than a hold may be, the lanes shut late enough to leave this much for spreading.
const LEAST_SPREAD: Duration = millis(5);
/// What a host sends within this time leaves together.
const STEP: Duration = millis(20);
/// Own traffic goes up to this much earlier than an even spread would have it. That thins it out at the end of a rest, where
/// it has the least time for retries.
const HEAD_START: Duration = millis(3);
/// Relayed traffic goes in this first part of a rest, to cross more hops before the rest ends.
const RELAYED_SPREAD: f64 = 0.2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// What this host's own programs send. A whole period of it is played back in the rest, as much faster as that takes.
    /// So it is spread evenly, and a busy host has no burst that could run on into the next spell.
    Own,
    /// What it forwards for others. That all goes at one random moment, and what comes later in the rest goes at once.
    Relayed,
}

impl Lane {
    pub const ALL: [Self; 2] = [Self::Own, Self::Relayed];
}

/// What comes to a lane from now until the next closure waits until the lane's time, which may have passed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Closure([Time; Lane::ALL.len()]);

impl Closure {
    pub fn opens(self, lane: Lane) -> Time {
        self.0[lane as usize]
    }

    /// When every lane is open again.
    pub fn ends(self) -> Time {
        self.0.into_iter().max().expect("there are lanes")
    }
}

/// Pass on each word of the station's with [`handle_rests`](Self::handle_rests). At the time that
/// [`poll_timeout`](Self::poll_timeout) gives, or later, call [`poll_closure`](Self::poll_closure) and shut the lanes.
pub struct Gate {
    rests: Option<Rests>,
    /// There is nothing to decide before this.
    idle_until: Time,
    last: Closure,
    rng: Rng,
}

impl Gate {
    pub fn new(seed: u64) -> Self {
        Self { rests: None, idle_until: Time::NEVER, last: Closure::default(), rng: Rng::with_seed(seed) }
    }

    /// Replaces the last word. Rests that leave no spell, or no time to send in, count as none.
    pub fn handle_rests(&mut self, now: Time, rests: Option<Rests>) {
        self.rests = rests.filter(|rests| LAST_CALL < rests.length && rests.length < rests.period);
        self.idle_until = match self.rests {
            None => Time::NEVER,
            Some(_) if self.idle_until > now + STEP => now,
            Some(_) => self.idle_until,
        };
    }

    pub fn poll_timeout(&self) -> Time {
        self.idle_until
    }

    pub fn poll_closure(&mut self, now: Time) -> Option<Closure> {
        if now < self.idle_until {
            return None;
        }
        let Some(rests) = self.rests.filter(|rests| now < rests.until) else {
            self.idle_until = Time::NEVER;
            return None;
        };
        let open = next_opening(rests, now);
        let too_early_by = (open.start - now).saturating_sub(LONGEST_HOLD - LEAST_SPREAD);
        if !too_early_by.is_zero() {
            self.idle_until = now + too_early_by;
            return None;
        }
        self.idle_until = open.end.min(now + STEP);
        // Each moment is drawn, so that hosts which cannot hear each other seldom start together.
        let [earliest, latest] = [now, self.idle_until].map(|comes| played_back(rests, open.end, comes));
        let own = earliest.between(&mut self.rng, Duration::ZERO, latest - earliest);
        let relayed = match self.last.opens(Lane::Relayed) {
            drawn if drawn > now || now >= open.start => drawn,
            _ => open.start.between(
                &mut self.rng,
                Duration::ZERO,
                (open.end - open.start).mul_f64(RELAYED_SPREAD),
            ),
        };
        let (limit, last) = (now + LONGEST_HOLD.min(rests.period), self.last);
        self.last =
            Closure(Lane::ALL.map(|lane| [own, relayed][lane as usize].min(limit).max(last.opens(lane))));
        Some(self.last).filter(|closure| closure.ends() > now)
    }
}

/// When a host's own packet that `comes` in the period before a `last_call` goes.
fn played_back(rests: Rests, last_call: Time, comes: Time) -> Time {
    let left = (last_call - comes).div_duration_f64(rests.period);
    let open_for = rests.length - LAST_CALL;
    let early_by = HEAD_START.min(open_for / 8).mul_f64(4.0 * left * (1.0 - left).max(0.0));
    let ahead = (open_for.mul_f64(left.min(1.0)) + early_by).min(open_for);
    comes + (last_call - comes).saturating_sub(ahead)
}

/// The first stretch of a rest in which traffic may go that is not yet over. It starts no earlier than `now`.
fn next_opening(rests: Rests, now: Time) -> Range<Time> {
    let [period, open_for] = [rests.period, rests.length - LAST_CALL].map(|span| span.as_micros() as i128);
    let into = (i128::from(now.0) - i128::from(rests.first.0)).rem_euclid(period.max(1));
    let start = if into < open_for { -into } else { period - into };
    let moment = |from_now: i128| now + Duration::from_micros(from_now.max(0) as u64);
    moment(start)..moment(start + open_for.max(1))
}

#[cfg(test)]
mod tests;
