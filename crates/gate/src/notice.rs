//! What a daemon and its host's gate say to each other: one JSON datagram each way, on a Unix socket.
//!
//! The two are upgraded apart, so each ignores the keys that it does not know. Times are microseconds of the host's
//! `CLOCK_MONOTONIC`, so a datagram that is read late cannot be taken for a fresh one.

use std::{path::PathBuf, time::Duration};

use driftnet_base::{Rests, Time, millis};
use serde::{Deserialize, Serialize};

/// A station tells its gate of its rests this often while it is busy, and wakes to do so if it is idle for long.
pub const NOTICE_EVERY: Duration = millis(100);
pub const NOTICE_AT_LEAST_EVERY: Duration = millis(1000);
pub const LONGEST_DATAGRAM: usize = 1024;

/// Where the packaged gate of an interface listens.
pub fn socket_of(interface: &str) -> PathBuf {
    ["/run/driftnet-gate", interface, "socket"].iter().collect()
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Notice {
    /// Frames to or from this UDP port are Driftnet's own, and are never held.
    pub port: u16,
    rests: Option<WrittenRests>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct WrittenRests {
    first_us: u64,
    length_us: u64,
    period_us: u64,
    until_us: u64,
}

/// The gate's answer to each notice.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    /// The gate has lately seen its queues hold a packet and let it go on time. That proof is good until then.
    pub works_until_us: u64,
}

impl Notice {
    pub fn new(port: u16, rests: Option<Rests>) -> Self {
        let write = |rests: Rests| WrittenRests {
            first_us: rests.first.0,
            length_us: rests.length.as_micros() as u64,
            period_us: rests.period.as_micros() as u64,
            until_us: rests.until.0,
        };
        Self { port, rests: rests.map(write) }
    }

    pub fn rests(self) -> Option<Rests> {
        self.rests.map(|rests| Rests {
            first: Time(rests.first_us),
            length: Duration::from_micros(rests.length_us),
            period: Duration::from_micros(rests.period_us),
            until: Time(rests.until_us),
        })
    }
}

/// The same rests on another clock, which reads `there` when theirs reads `here`.
pub fn on_another_clock(rests: Rests, here: Time, there: Time) -> Rests {
    // A first rest that lies before the other clock began gives way to a later one.
    let first = i128::from(rests.first.0) - i128::from(here.0) + i128::from(there.0);
    let first = if first < 0 { first.rem_euclid(rests.period.as_micros().max(1) as i128) } else { first };
    Rests { first: Time(first as u64), until: there + (rests.until - here), ..rests }
}
