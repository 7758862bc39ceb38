//! An order that pauses deliveries, caps them or gives them all the air, as the command, the API and scenarios name it.

use std::time::Duration;

use anyhow::{Result, bail};
use driftnet_release::Allowance;
use serde::Deserialize;
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum DeliveriesOrder {
    Pause,
    Cap,
    AllAir,
    Resume,
}

impl DeliveriesOrder {
    /// The allowance and its length, if the order has just the options that it needs. Shore checks their range.
    pub fn with(self, percent: Option<u8>, length: Option<Duration>) -> Result<(Allowance, Duration)> {
        let allowance = match (self, percent) {
            (Self::Cap, Some(percent)) => Allowance::Capped(percent),
            (Self::Cap, None) => bail!("a cap needs a percent"),
            (_, Some(_)) => bail!("only a cap takes a percent"),
            (Self::Pause, None) => Allowance::Paused,
            (Self::AllAir, None) => Allowance::All,
            (Self::Resume, None) => Allowance::Usual,
        };
        match (self, length) {
            (Self::Resume, None) => Ok((allowance, Duration::ZERO)),
            (Self::Resume, Some(_)) => bail!("`resume` takes no length of time"),
            (_, None) => bail!("say how long the order is to last"),
            (_, Some(length)) => Ok((allowance, length)),
        }
    }
}
