//! What a release will cost the fleet, told before it is signed.

use std::{fmt, time::Duration};

use bytesize::ByteSize;
use driftnet_node::Radio;
use driftnet_release::{Delta, Version};
use driftnet_shore::forecast::{self, PastDelivery};
use serde::Serialize;

use crate::{status::words::span, warn};

/// The time in which a release is promised to arrive.
const PROMISED: Duration = Duration::from_secs(15 * 60);
/// With no delivery to go by, the forecast is for 1,000 boats that are this deep. A smaller fleet is quicker.
const HOPS: f64 = 9.0;

#[derive(Serialize)]
pub struct Forecast {
    pub version: Version,
    base: Version,
    delta_bytes: u64,
    chunks: usize,
    delivery_s: u64,
    /// Whether that goes by this fleet's last releases, and not by the airtime.
    from_history: bool,
}

impl Forecast {
    pub fn new(version: Version, base: Version, delta: &Delta, radio: Radio, past: &[PastDelivery]) -> Self {
        let learnt_s = forecast::by_history(past, delta.len).map(|seconds| seconds.ceil() as u64);
        let delivery_s = learnt_s.unwrap_or_else(|| forecast::by_airtime(radio, HOPS, delta.len) as u64);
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
            warn(format_args!(
                "Warning: this release will take over 15 minutes to arrive. To send less, tune fewer layers, \
                 keep the weights in 16 bits, or choose a closer --base."
            ));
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
