//! Keeps a feed going while its receipts cannot get through.
//!
//! A link carries one frame at a time, so a feed that fills it shuts out its own receipts, and would stop after every window.
//! The provider therefore assumes that the symbols of such a feed go on leaving at their measured rate, which keeps the radio's
//! queue as long as it was. A feed with a small share of the radio is given little such credit: its silence more probably means
//! that its receiver is busy, and that its symbols are still queued.

use std::time::Duration;

use driftnet_base::{MAX_DATAGRAM, Time};

use super::{timers::MIN_COASTING_INTERVAL, upload::Upload};
use crate::Context;

/// The most symbols that all feeds together are assumed to have delivered since their last receipts.
const MAX_CREDIT: f64 = 80.0;
/// The provider wakes once it has room for this many symbols.
const SYMBOLS_PER_WAKE: f64 = 2.0;

pub(super) struct Coasting {
    now: Time,
    /// The symbols a second that fill the radio: by its configured rate, or by what the feeds carry if that is more.
    full_rate: f64,
}

impl Coasting {
    pub fn new(cx: &Context, feeds: &[Upload]) -> Self {
        let carried: f64 = feeds.iter().map(|it| it.window.rate.per_second()).sum();
        Self { now: cx.now, full_rate: carried.max(cx.radio.airtime(MAX_DATAGRAM).as_secs_f64().recip()) }
    }

    pub fn off(now: Time) -> Self {
        Self { now, full_rate: f64::INFINITY }
    }

    /// The feed's symbols in flight, without those that are assumed to have arrived.
    pub fn in_flight(&self, feed: &Upload) -> f64 {
        let credit = self.share(feed) * self.unreported(feed).min(MAX_CREDIT);
        (feed.window.in_flight() as f64 - credit).max(0.0)
    }

    pub fn frees_room_at(&self, feeds: &[Upload]) -> Time {
        let coasting = feeds.iter().filter(|it| it.unsent() > 0 && self.unreported(it) < MAX_CREDIT);
        let per_second: f64 = coasting.map(|it| self.share(it) * it.window.rate.per_second()).sum();
        if per_second < SYMBOLS_PER_WAKE {
            return Time::NEVER;
        }
        self.now + Duration::from_secs_f64(SYMBOLS_PER_WAKE / per_second).max(MIN_COASTING_INTERVAL)
    }

    fn share(&self, feed: &Upload) -> f64 {
        feed.window.rate.per_second() / self.full_rate
    }

    /// How many symbols the feed's rate would have carried since its last receipt.
    fn unreported(&self, feed: &Upload) -> f64 {
        feed.window.rate.within(self.now - feed.heard_at)
    }
}
