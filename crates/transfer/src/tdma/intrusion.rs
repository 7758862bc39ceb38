//! Two schedules that begin apart rest at different times. A boat between them is busy in the spells of both, and hears
//! the beacons of neither, so they would be slow to become one. But it does hear symbols in its rests. It then asks for
//! a pause, which the senders of both make. That spares its radio, and clears the air for the beacons.

use std::time::Duration;

use driftnet_base::{Time, TokenBucket};

use super::timers;
use crate::Context;

/// Pulled symbols may take this share of the time, which is about what the spells leave of a cap.
const TOLERATED: f64 = 0.02;
/// A boat cannot tell how many others hear an intrusion. So the lot is drawn for this many more askers with each
/// symbol, until one has asked.
const MORE_ASKERS: f64 = 0.5;

pub(super) struct Intrusion {
    air: TokenBucket,
    intrusions: TokenBucket,
    felt_until: Time,
    askers: f64,
    pauses: TokenBucket,
    paused_until: Time,
}

impl Intrusion {
    pub fn new() -> Self {
        let [air, intrusions, pauses] =
            [timers::TOLERATED_INTRUSION_BURST, timers::INTRUSION_BURST, timers::PAUSE_BURST]
                .map(TokenBucket::new);
        Self {
            air,
            intrusions,
            felt_until: Time::default(),
            askers: 0.0,
            pauses,
            paused_until: Time::default(),
        }
    }

    /// A symbol took so much of a rest.
    pub fn hear(&mut self, now: Time, airtime: Duration) {
        let is_tolerated = self.air.take(now, airtime.div_f64(TOLERATED));
        if !is_tolerated && !self.is_felt(now) && self.intrusions.take(now, timers::INTRUSION_INTERVAL) {
            self.felt_until = now + timers::INTRUSION_TIMEOUT;
        }
    }

    fn is_felt(&self, now: Time) -> bool {
        now < self.felt_until
    }

    /// Call for each symbol in a rest. Returns whether this boat is to ask for a pause.
    pub fn asks(&mut self, cx: &mut Context) -> bool {
        let is_felt = self.is_felt(cx.now);
        self.askers = if is_felt { self.askers + MORE_ASKERS } else { 0.0 };
        let asks = is_felt && cx.speaks(self.askers);
        if asks {
            self.hear_asked();
        }
        asks
    }

    pub fn hear_asked(&mut self) {
        self.askers = 0.0;
    }

    pub fn pause(&mut self, now: Time) {
        if !self.is_paused(now) && self.pauses.take(now, timers::PAUSE_INTERVAL) {
            self.paused_until = now + timers::PAUSE;
        }
    }

    pub fn is_paused(&self, now: Time) -> bool {
        now < self.paused_until
    }
}

#[cfg(test)]
mod tests {
    use driftnet_base::{millis, seconds};

    use super::*;

    /// For how many of 1,000 seconds symbols of 6 ms are felt, if they come so far apart.
    fn seconds_felt(apart_ms: u64) -> u64 {
        let mut intrusion = Intrusion::new();
        let is_felt = |&now: &Time| {
            intrusion.hear(now, millis(6));
            intrusion.is_felt(now)
        };
        let times = (0..1_000_000 / apart_ms)
            .map(|count| Time(0) + timers::INTRUSION_BURST + millis(count * apart_ms));
        times.filter(is_felt).count() as u64 * apart_ms / 1000
    }

    #[test]
    fn a_liar_that_keeps_asking_for_pauses_gets_few() {
        let mut intrusion = Intrusion::new();
        let is_paused = |&now: &Time| {
            intrusion.pause(now);
            intrusion.is_paused(now)
        };
        let paused = (0..1000).map(|count| Time(0) + timers::PAUSE_BURST + seconds(count)).filter(is_paused);
        assert!((150..170).contains(&paused.count()));
    }

    #[test]
    fn a_pull_is_tolerated_and_a_liar_stops_a_sender_for_little_of_the_time() {
        assert_eq!(seconds_felt(400), 0);
        assert!((100..140).contains(&seconds_felt(50)));
    }
}
