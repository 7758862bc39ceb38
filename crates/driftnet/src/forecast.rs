//! What a release will cost the fleet, told before it is signed.

use std::{fmt, time::Duration};

use bytesize::ByteSize;
use driftnet_control::status::{air_order::in_force, words::range};
use driftnet_host::warn;
use driftnet_node::Radio;
use driftnet_release::{Allowance, Delta, Version};
use driftnet_shore::{
    AirOrderView,
    forecast::{Estimate, PastDelivery, Range, before_publishing},
};
use serde::Serialize;

/// The time in which a release is promised to arrive.
const PROMISED: Duration = Duration::from_secs(15 * 60);

/// The seconds to allow for a delivery. A range that goes by the airtime covers fleets of every size and shape, so its
/// upper end is used only once it comes from this fleet's own releases.
pub fn seconds_to_allow(estimate: &Estimate) -> u64 {
    if estimate.is_from_history { estimate.range.most_s } else { estimate.likely_s }
}

#[derive(Serialize)]
pub struct Forecast {
    pub version: Version,
    /// `None` once a rotation has withdrawn it.
    base: Option<Version>,
    delta_bytes: u64,
    chunks: usize,
    delivery_s: u64,
    delivery_range: Range,
    /// Whether the forecast goes by this fleet's last releases, and not by the airtime.
    from_history: bool,
    /// The share of the air that other traffic leaves.
    air_left: f64,
    /// The operator's order about the air, and its seconds left.
    #[serde(skip)]
    order: Option<(Allowance, u32)>,
    #[serde(skip)]
    may_be_late: bool,
}

impl Forecast {
    pub fn new(
        version: Version,
        base: impl Into<Option<Version>>,
        delta: &Delta,
        radio: Radio,
        air_left: f64,
        past: &[PastDelivery],
    ) -> Self {
        let estimate = before_publishing(radio, past, delta.len);
        let may_be_late = seconds_to_allow(&estimate) > PROMISED.as_secs();
        let Estimate { likely_s, range, is_from_history } = estimate;
        Self {
            version,
            base: base.into(),
            delta_bytes: delta.len,
            chunks: delta.chunks.len(),
            delivery_s: likely_s,
            delivery_range: range,
            from_history: is_from_history,
            air_left,
            order: None,
            may_be_late,
        }
    }

    /// The radio already allows for a cap or all the air, as if that lasted. A pause is not in the figures.
    pub fn under(self, order: Option<&AirOrderView>) -> Self {
        Self { order: order.filter(|it| it.left_s > 0).map(|it| (it.allowance, it.left_s)), ..self }
    }

    pub fn warn_if_slow(&self) {
        if self.may_be_late {
            warn(format_args!(
                "Warning: this release may take over 15 minutes to arrive. If it is a fine-tune, \
                 `driftnet fit MODEL --budget 15min --out FITTED` writes a model like it that arrives in time."
            ));
        }
    }
}

impl fmt::Display for Forecast {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { version, base, delta_bytes, delivery_range, .. } = *self;
        let base = base.map_or("a withdrawn version".into(), |base| format!("version {base}"));
        writeln!(f, "Version {version} is a delta of {} from {base}.", ByteSize(delta_bytes).display().si())?;
        if self.air_left < 1.0 {
            writeln!(
                f,
                "It gets {:.0}% of the air, to leave room for other traffic.",
                self.air_left * 100.0
            )?;
        }
        if let Some((allowance, left_s)) = self.order {
            let counted =
                if allowance == Allowance::Paused { "counts from then" } else { "takes that to last" };
            writeln!(f, "{} The forecast {counted}.", in_force(allowance, left_s))?;
        }
        let time = range(delivery_range);
        if self.from_history {
            write!(f, "Going by this fleet's last releases, it should arrive in {time}.")
        } else {
            write!(f, "It should reach a connected fleet of 40 to 1,000 boats in {time}.")
        }
    }
}
