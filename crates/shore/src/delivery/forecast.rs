//! How long a delivery should take, before any boat has said how fast it is.

use driftnet_node::{Radio, RadioKind, transfer::USUAL_HOPS};
use serde::{Deserialize, Serialize};

pub use super::range::Range;
use super::{Timing, pace::quantile};

/// Shore remembers this many deliveries. A forecast goes by the last few of them that are large enough.
pub(crate) const REMEMBERED: usize = 16;
const USED: usize = 3;
/// A delivery that was this many times smaller was nearly all delay, and tells nothing of the rate.
const FAR_SMALLER: f64 = 25.0;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PastDelivery {
    pub delta_bytes: u64,
    pub timing: Timing,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub radio: Option<Radio>,
}

pub struct Estimate {
    pub likely_s: u64,
    pub range: Range,
    /// Whether the estimate goes by this fleet's last deliveries, and not by the airtime.
    pub is_from_history: bool,
}

/// How long a delta of this size should take to reach the last connected boat.
pub fn before_publishing(radio: Radio, deliveries: &[PastDelivery], delta_bytes: u64) -> Estimate {
    let learnt_s = by_history(radio, deliveries, delta_bytes);
    let likely_s = learnt_s.unwrap_or_else(|| by_airtime(radio, USUAL_HOPS.into(), delta_bytes));
    let range = learnt_s.map_or(Range::by_airtime(likely_s), |it| Range::by_history(radio.kind, it));
    Estimate { likely_s: likely_s.ceil() as u64, range, is_from_history: learnt_s.is_some() }
}

/// Seconds for a delta of this size, going by the last deliveries with the same kind of radio, rate and cap, if there are
/// any. They come oldest first.
pub(crate) fn by_history(radio: Radio, deliveries: &[PastDelivery], delta_bytes: u64) -> Option<f64> {
    let alike = deliveries.iter().rev().filter(|past| past.radio == Some(radio));
    let scaled = alike.filter_map(|&PastDelivery { delta_bytes: then, timing, .. }| {
        let ratio = delta_bytes as f64 / then.max(1) as f64;
        // The delay is the first chunk's journey, and chunks grow as the root of the delta.
        (ratio <= FAR_SMALLER).then(|| timing.delay_s * ratio.sqrt() + timing.flow_s * ratio)
    });
    quantile(scaled.take(USED), 0.5)
}

/// Seconds for a large fleet that is `hops` deep and loses 20% of its frames.
///
/// The time is the airtime of some copies of the delta, and of some more chunks at each hop. The counts are fitted to
/// scenarios/kestrel-*.toml. On a channel, three hops in a row must take turns.
pub(super) fn by_airtime(radio: Radio, hops: f64, delta_bytes: u64) -> f64 {
    let (copies, chunks_a_hop, slowdown) = match radio.kind {
        RadioKind::Channel => (1.2 * hops.min(3.0), 4.6, 1.0 / radio.duty().get()),
        RadioKind::Links => (1.7, 16.7, radio.slowdown()),
    };
    let chunk = f64::from(driftnet_node::cut(&radio, hops as u8, delta_bytes).chunk_size);
    let bytes = copies * delta_bytes as f64 + chunks_a_hop * hops * chunk;
    slowdown * 8.0 * bytes / radio.bits_per_second as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    const RADIO: Radio = Radio { kind: RadioKind::Links, bits_per_second: 2_000_000, share: 1.0 };

    fn delivered(delta_bytes: u64, delay_s: f64, flow_s: f64) -> PastDelivery {
        PastDelivery { delta_bytes, timing: Timing { delay_s, flow_s }, radio: Some(RADIO) }
    }

    #[test]
    fn a_delivery_of_a_few_bytes_foretells_no_large_one() {
        let past = [delivered(9_000_000, 30.0, 160.0), delivered(56, 0.0, 0.02)];
        assert_eq!(by_history(RADIO, &past, 36_000_000), Some(700.0));
        assert_eq!(by_history(RADIO, &past[1..], 36_000_000), None);
    }
}
