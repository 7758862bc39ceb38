//! Short rests that relays take together, so that their receipts get through.
//!
//! In a line A, B, C, D, a receipt from C to B needs C's transmitter, B's receiver and the link between them. Data keeps all
//! three busy, and if each relay pauses at moments of its own, they are seldom free at once. So every relay rests at the start of
//! each beat, and takes the beat from the providers that are nearer to shore. A false beat costs only what the rests gain.

use std::time::Duration;

use driftnet_base::{MAX_DATAGRAM, Time, millis};

use super::{
    Config,
    timers::{BEAT_DRIFT_INTERVAL, MAX_BEAT_LAG},
};
use crate::Context;

/// Between rests, the radio is given symbols at most so many airtimes early. With more, it would still be sending in the rest.
const MAX_QUEUED_AIRTIMES: u32 = 3;
/// Offers and receipts multiply the airtime of symbols by this much.
const CONTROL_OVERHEAD: f64 = 1.01;

#[derive(Default)]
pub(super) struct Beat {
    /// How many milliseconds the providers' clock was ahead of ours when it reached us soonest, and when that last changed.
    shift: Option<(u32, Time)>,
    /// When the radio should have sent all that it has been given.
    sent_by: Time,
}

impl Beat {
    /// The common clock in milliseconds, when the next frame goes on the air.
    pub fn clock(&self, now: Time, round_trip: Duration) -> u32 {
        let at = self.sent_by.max(now);
        self.shift.map_or(in_millis(at), |(shift, _)| in_millis(at + round_trip / 2).wrapping_add(shift))
    }

    pub fn follow(&mut self, now: Time, clock: u32) {
        let heard = clock.wrapping_sub(in_millis(now));
        match self.shift.filter(|(shift, _)| millis(shift.wrapping_sub(heard).into()) < MAX_BEAT_LAG) {
            None => self.shift = Some((heard, now)),
            Some((shift, since)) if now - since > BEAT_DRIFT_INTERVAL => {
                self.shift = Some((shift.wrapping_sub(1), now))
            }
            Some(_) => {}
        }
    }

    /// When the radio may be given the next symbol.
    pub fn ready_at(&self, cx: &Context, config: &Config, round_trip: Duration) -> Time {
        let airtime = cx.radio.airtime(MAX_DATAGRAM);
        let [rest, beat] = [config.rest_airtimes, config.beat_airtimes]
            .map(|count| airtime.mul_f64(count).as_millis() as u64);
        match rest.min(beat / 2).saturating_sub(u64::from(self.clock(cx.now, round_trip)) % beat.max(1)) {
            0 => cx.now + (self.sent_by - cx.now).saturating_sub(airtime * MAX_QUEUED_AIRTIMES),
            left => self.sent_by.max(cx.now) + millis(left),
        }
    }

    pub fn count_symbol(&mut self, cx: &Context) {
        self.sent_by = self.sent_by.max(cx.now) + cx.radio.airtime(MAX_DATAGRAM).mul_f64(CONTROL_OVERHEAD);
    }
}

pub(super) fn in_millis(at: Time) -> u32 {
    (at.0 / 1000) as u32
}
