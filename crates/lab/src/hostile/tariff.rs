//! What a captured boat pays for each frame, out of its tenth of the air.

use std::time::Duration;

use driftnet_node::{Time, wire::MAX_DATAGRAM};
use serde::{Deserialize, Serialize};

use crate::{
    scenario::RadioSettings,
    units::{MILLISECOND, Micros},
};

/// Of its radio's time.
const SHARE: f64 = 0.1;
/// A real thread wakes late. One that is to use its whole share can make up for this much of that.
const LATENESS: Micros = 50 * MILLISECOND;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Charge {
    /// A trick costs a full frame, since hundreds of tiny ones a second would each spoil a symbol.
    #[default]
    Frame,
    /// Every frame costs the time that it truly holds the air.
    Airtime,
}

impl Charge {
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

pub struct Tariff {
    charge: Charge,
    radio: RadioSettings,
}

impl Tariff {
    pub fn new(charge: Charge, radio: &RadioSettings) -> Self {
        Self { charge, radio: radio.clone() }
    }

    /// The time in which the boat earns a datagram of this length.
    pub(super) fn cost(&self, length: usize) -> Duration {
        let airtime = match self.charge {
            Charge::Frame => self.radio.as_told().airtime(length),
            Charge::Airtime => Duration::from_micros(self.radio.airtime(length)),
        };
        airtime.div_f64(SHARE)
    }

    /// A trick costs as much as a datagram of this length, or more.
    pub(super) fn least_length(&self) -> usize {
        match self.charge {
            Charge::Frame => MAX_DATAGRAM,
            Charge::Airtime => 0,
        }
    }

    /// What the boat earned before this moment and did not spend is gone.
    pub(super) fn lapses_before(&self, now: Time) -> Time {
        match self.charge {
            Charge::Frame => now,
            Charge::Airtime => Time(now.0.saturating_sub(LATENESS)),
        }
    }
}
