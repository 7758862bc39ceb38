//! The gate holds a host's other traffic during Driftnet's spells, and lets it go in the rests between them.
//!
//! ```text
//!            |        spell        |      rest      |        spell        |      rest      |
//! relayed  ###########################...........###########################..............#
//! own      ################################......###############################..........#
//! ```
//!
//! Traffic waits in one of two [`Lane`]s, each of them first in, first out. A flow keeps to one lane, and so stays in order.
//! This crate only decides when the lanes are shut, from the rests that the station publishes. The kernel's queues hold
//! the packets on a real host, and the radio's model does in the lab. `journal/590` compares the rules that were tried.
//!
//! Invariants:
//! - A [`Closure`] states its own end, and nothing lengthens it. So a gate that stops running is open.
//! - No closure lasts over one period, or over [`LONGEST_HOLD`], whatever rests are published.

pub mod notice;

use std::{ops::Range, time::Duration};

use driftnet_base::{Rests, Rng, Time, millis};

/// Vessel control may wait 250 ms at each hop, and some of that goes in waiting for the air.
pub const LONGEST_HOLD: Duration = millis(230);
/// The lanes shut this long before a rest ends, so that the last frame through has time for a try or two.
const LAST_CALL: Duration = millis(5);
/// In a spell that is longer than a hold may be, the lanes shut late enough to leave this much for spreading.
const LEAST_SPREAD: Duration = millis(10);
/// A gate that wakes late does not shut for less than this.
const SHORTEST_CLOSURE: Duration = millis(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// What this host's own programs send.
    Own,
    /// What it forwards for others.
    Relayed,
}

impl Lane {
    pub const ALL: [Self; 2] = [Self::Own, Self::Relayed];

    /// The lane opens at a random moment in this first part of a rest, so that hosts which cannot hear each other seldom
    /// start together. Relayed traffic goes early, to cross more hops before the rest ends.
    fn spread(self) -> f64 {
        match self {
            Self::Own => 0.8,
            Self::Relayed => 0.3,
        }
    }
}

/// The lanes are shut from the moment at which this was decided, each until its own time.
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
        self.idle_until = self.rests.map_or(Time::NEVER, |_| now.max(self.last.ends()));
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
        let (wait, longest) = (open.start - now, LONGEST_HOLD.min(rests.period));
        if wait < SHORTEST_CLOSURE {
            self.idle_until = open.end;
            return None;
        }
        let too_early_by = wait.saturating_sub(LONGEST_HOLD - LEAST_SPREAD);
        if !too_early_by.is_zero() {
            self.idle_until = now + too_early_by;
            return None;
        }
        self.last = Closure(Lane::ALL.map(|lane| {
            let spread = (open.end - open.start).mul_f64(lane.spread()).min(longest - wait);
            open.start.between(&mut self.rng, Duration::ZERO, spread)
        }));
        self.idle_until = open.end;
        Some(self.last)
    }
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
