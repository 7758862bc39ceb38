//! What a release will cost the fleet, told before it is signed.

use std::{fmt, time::Duration};

use driftnet_node::{Radio, RadioKind};
use driftnet_release::{Delta, Version};
use serde::Serialize;

use crate::size::Size;

/// The time in which a release is promised to arrive.
const PROMISED: Duration = Duration::from_secs(15 * 60);

/// How long until the last of 1,000 boats, 9 hops deep and losing 20% of frames, holds a delta.
///
/// That time is close to a fixed multiple of the time that the bare bytes take at the radio's rate. 45 MB at
/// 2 Mbps is 180 s, and scenarios/kestrel-*.toml deliver it in about 840 s and 340 s. A smaller fleet is
/// quicker. A delta of a few MB is slower than this says, since crossing the hops then takes most of the time.
pub fn delivery_time(delta_bytes: u64, radio: Radio) -> Duration {
    let multiple = match radio.kind {
        RadioKind::Channel => 840.0 / 180.0,
        RadioKind::Links => 340.0 / 180.0,
    };
    Duration::from_secs_f64(
        multiple * radio.slowdown() * 8.0 * delta_bytes as f64 / radio.bits_per_second as f64,
    )
}

#[derive(Serialize)]
pub struct Forecast {
    pub version: Version,
    base: Version,
    delta_bytes: u64,
    chunks: usize,
    delivery_s: u64,
}

impl Forecast {
    pub fn new(version: Version, base: Version, delta: &Delta, radio: Radio) -> Self {
        let delivery_s = delivery_time(delta.len, radio).as_secs();
        Self { version, base, delta_bytes: delta.len, chunks: delta.chunks.len(), delivery_s }
    }

    pub fn warn_if_slow(&self) {
        if self.delivery_s > PROMISED.as_secs() {
            eprintln!(
                "Warning: this release will take over 15 minutes to arrive. To send less, tune fewer layers, \
                 keep the weights in 16 bits, or choose a closer --base."
            );
        }
    }
}

impl fmt::Display for Forecast {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { version, base, delta_bytes, delivery_s, .. } = *self;
        writeln!(f, "Version {version} is a delta of {} from version {base}.", Size(delta_bytes))?;
        write!(f, "It should reach 1,000 connected boats in about {} min.", delivery_s.div_ceil(60).max(1))
    }
}
