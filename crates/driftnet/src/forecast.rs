//! What a release will cost the fleet, told before it is signed.

use std::{fmt, time::Duration};

use bytesize::ByteSize;
use driftnet_node::{Radio, RadioKind};
use driftnet_release::{Delta, Version};
use driftnet_shore::{Entry, forecast_s};
use serde::Serialize;

use crate::status::words::span;

/// The time in which a release is promised to arrive.
const PROMISED: Duration = Duration::from_secs(15 * 60);
/// Under a cap, a TDMA schedule takes about this many times as long as its share of the air suggests. See journal/59.
const CAPPED_SCHEDULE: f64 = 1.25;

/// How long until the last of 1,000 boats, 9 hops deep and losing 20% of frames, holds a delta.
///
/// It is the airtime of some copies of the delta, and of some more chunks while the first ones cross the hops. Both
/// counts are fitted to scenarios/kestrel-*.toml: see journal/28. A smaller fleet is quicker.
fn delivery_time(delta_bytes: u64, radio: Radio) -> Duration {
    let (copies, chunks) = match radio.kind {
        RadioKind::Channel => (3.6, 41.0),
        RadioKind::Links => (1.7, 150.0),
    };
    let bytes = copies * delta_bytes as f64
        + chunks * f64::from(driftnet_node::cut(radio.kind, delta_bytes).chunk_size);
    let is_scheduled = radio.is_capped() && radio.kind == RadioKind::Channel;
    let slowdown = if is_scheduled { CAPPED_SCHEDULE / radio.share } else { radio.slowdown() };
    Duration::from_secs_f64(slowdown * 8.0 * bytes / radio.bits_per_second as f64)
}

#[derive(Serialize)]
pub struct Forecast {
    pub version: Version,
    base: Version,
    delta_bytes: u64,
    chunks: usize,
    delivery_s: u64,
    /// Whether that goes by this fleet's last releases, and not by [`delivery_time`].
    from_history: bool,
}

impl Forecast {
    pub fn new(version: Version, base: Version, delta: &Delta, radio: Radio, audit: &[Entry]) -> Self {
        let learnt_s = forecast_s(audit.iter(), delta.len).map(|seconds| seconds.ceil() as u64);
        let delivery_s = learnt_s.unwrap_or_else(|| delivery_time(delta.len, radio).as_secs());
        Self {
            version,
            base,
            delta_bytes: delta.len,
            chunks: delta.chunks.len(),
            delivery_s,
            from_history: learnt_s.is_some(),
        }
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
        writeln!(
            f,
            "Version {version} is a delta of {} from version {base}.",
            ByteSize(delta_bytes).display().si()
        )?;
        if self.from_history {
            return write!(
                f,
                "Going by this fleet's last releases, it should arrive in about {}.",
                span(delivery_s)
            );
        }
        write!(f, "It should reach 1,000 connected boats in about {} min.", delivery_s.div_ceil(60).max(1))
    }
}
