//! What this station's links really carry, and how long they take, as the receipts show.
//!
//! The radio's queue cannot be seen, but every symbol in it is in flight. So a bound on what is in flight beyond a round trip's
//! worth also bounds the queue, and with it the time that a rollback can wait behind data.

use std::time::Duration;

use driftnet_base::{MAX_DATAGRAM, Time};

use super::{
    Config,
    queue::Queue,
    round_trip::excess,
    timers::{JITTER, MAX_ROUND_TRIP, MIN_BURST, MIN_RATE_WINDOW},
    window::RateMeter,
};
use crate::Context;

/// Rates are averaged over this many round trips.
const TRIPS_AVERAGED: u32 = 4;
/// Paced symbols go in bursts of at most this many.
const BURST_SYMBOLS: u32 = 16;
/// So many symbols of a lone feed may always wait in the radio's queue, which covers a lost receipt.
const QUEUED_FOR_ONE_FEED: f64 = 6.0;
/// So many more may wait for each further feed, since their receivers are then busy with other providers too.
const QUEUED_PER_FURTHER_FEED: f64 = 12.0;
/// A long trip may be no queue of this station's making: the link is a distant one, or others fill it. So the queue is never
/// shortened at the cost of sending at under this share of the configured rate.
const LEAST_OF_THE_RATE: f64 = 0.75;

#[derive(Default)]
pub(super) struct Pipe {
    /// The shortest round trip, the recent mean, and the least that the mean has been.
    pub round_trip: Duration,
    pub usual_trip: Duration,
    idle_trip: Duration,
    is_timed: bool,
    rate: RateMeter,
    spread_until: Time,
    queue: Queue,
}

impl Pipe {
    /// Takes one measurement of the round trip.
    pub fn time(&mut self, trip: Duration) {
        let trip = trip.min(MAX_ROUND_TRIP);
        // A far shorter trip shows that all which was reckoned from the last was wrong.
        if !std::mem::replace(&mut self.is_timed, true) || trip < self.round_trip / 2 {
            self.spread_until = Time::default();
            self.round_trip = trip;
            self.usual_trip = trip + JITTER;
            self.idle_trip = trip + JITTER;
        }
        self.round_trip = self.round_trip.min(trip);
        self.usual_trip = (self.usual_trip * 7 + trip) / 8;
        self.idle_trip = self.idle_trip.min(self.usual_trip).min(self.round_trip + JITTER);
    }

    /// Call while nothing is queued. The next round trip then replaces what is known, since links may have changed.
    pub fn time_afresh(&mut self) {
        self.is_timed = false;
    }

    /// How many symbols a feed may have in flight before any receipt has come. Over a very long trip, a window that had to grow
    /// would take minutes to.
    pub fn first_window(&self, config: &Config) -> f64 {
        config.queue_symbols.min(config.window_symbols * (1.0 + excess(self.round_trip).as_secs_f64()))
    }

    /// The time over which rates are averaged.
    pub fn span(&self) -> Duration {
        MIN_RATE_WINDOW.max(self.round_trip * TRIPS_AVERAGED)
    }

    /// So many symbols have arrived or been lost.
    pub fn count_carried(&mut self, now: Time, symbols: usize) {
        self.rate.add(now, symbols, self.span());
    }

    /// How many symbols are in flight without waiting anywhere.
    pub fn holds(&self) -> f64 {
        self.rate.within(self.idle_trip)
    }

    /// A symbol's receipt came so long after it was handed to the radio.
    pub fn time_symbol(&mut self, trip: Duration) {
        self.time(trip);
        self.queue.time(trip);
    }

    /// How many symbols so many `feeds` may have in flight together. At `most` so many of them wait in the radio's queue.
    pub fn budget(&mut self, cx: &Context, feeds: usize, most: f64) -> f64 {
        let further = QUEUED_PER_FURTHER_FEED * feeds.saturating_sub(1) as f64;
        let least = QUEUED_FOR_ONE_FEED + further + self.rate.within(JITTER);
        let queued = self.queue.allowance(cx.now, least..=most, self.idle_trip, self.rate.per_second());
        // On a very distant link no receipt comes in time to be timed, and only the offers show the trip.
        let trip = self.queue.reviewed_trip.max(self.round_trip);
        let at_the_rate = trip.div_duration_f64(cx.radio.airtime(MAX_DATAGRAM));
        (self.holds() + queued).max(at_the_rate * LEAST_OF_THE_RATE).min(self.holds() + most)
    }

    /// When the next symbol may go, if a `budget` of them is spread over a round trip. On a fast link it would overflow the
    /// radio's queue if it went at once.
    pub fn ready_at(&self, now: Time, budget: f64) -> Time {
        let burst = MIN_BURST.max(self.idle_trip.div_f64(budget) * BURST_SYMBOLS);
        let ahead = self.spread_until - now;
        if ahead > burst { now + (ahead - burst * 3 / 4) } else { now }
    }

    pub fn count_symbol(&mut self, now: Time, budget: f64) {
        self.spread_until = self.spread_until.max(now) + self.idle_trip.div_f64(budget);
    }
}
