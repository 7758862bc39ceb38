//! What a boat's report says about its health.

use serde::{Deserialize, Serialize};

use crate::Clock;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Measurements {
    /// The end of the newest slot.
    pub until: Clock,
    /// How long the boat has run its present version, over all its starts.
    pub ran_s: u32,
}

impl Measurements {
    /// Says what is wrong with measurements that no honest boat would send.
    pub fn check(&self) -> Result<(), &'static str> {
        todo!()
    }

    /// The mean of a metric over the last minute, for display.
    pub fn latest(&self, _metric: &str) -> Option<f64> {
        todo!()
    }

    /// The mean of a metric before the boat heard of the stage that was signed then, for display.
    pub fn baseline(&self, _metric: &str, _signed_at: Clock) -> Option<f64> {
        todo!()
    }
}
