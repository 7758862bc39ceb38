//! The operator's word that only one boat is left of two that had the same name.

use anyhow::Result;
use clap::Args;
use driftnet_host::quantities::name;
use driftnet_shore::Order;
use serde_json::json;

use super::{ClientArgs, Format};

#[derive(Args)]
pub struct ResolveClone {
    /// The name that two boats had. The other must be off for good, or enrolled under a name of its own
    #[arg(value_parser = name)]
    boat: String,
    #[command(flatten)]
    pub(super) station: ClientArgs,
}

impl ResolveClone {
    pub fn run(self, format: Format) -> Result<()> {
        let Self { boat, station } = self;
        station.client()?.order(Order::ResolveClone(boat.clone()))?;
        format.tell(
            json!({ "resolved": boat }),
            format_args!(
                "Shore believes {boat} again from its next report, and alerts if it still hears two."
            ),
        )
    }
}
