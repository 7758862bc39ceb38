//! Orders boats to try again a version that would not load.

use anyhow::Result;
use clap::Args;
use driftnet_release::Version;
use driftnet_shore::Order;
use serde_json::json;

use super::{Format, StationArgs, list, quantities::name};
use crate::control::Client;

#[derive(Args)]
pub struct Retry {
    version: u32,
    /// The boats, by name. A stage of the version must include each
    #[arg(required = true, value_delimiter = ',', value_parser = name)]
    boats: Vec<String>,
    #[command(flatten)]
    station: StationArgs,
}

impl Retry {
    pub fn run(self, format: Format) -> Result<()> {
        let Self { version, boats, station } = self;
        Client::new(&station.config()?).order(Order::Retry(Version(version), boats.clone()))?;
        format.tell(
            json!({ "version": version, "retry": boats }),
            format_args!("Signed the order for one more try of version {version} on: {}.", list(&boats)),
        )
    }
}
