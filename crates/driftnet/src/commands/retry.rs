//! Orders boats to try again a version that would not load.

use anyhow::Result;
use clap::Args;
use driftnet_control::status::words::list;
use driftnet_host::quantities::name;
use driftnet_release::Version;
use driftnet_shore::Order;
use serde_json::json;

use super::{ClientArgs, Format};

#[derive(Args)]
pub struct Retry {
    version: u32,
    /// The boats, by name. A stage of the version must include each
    #[arg(required = true, value_delimiter = ',', value_parser = name)]
    boats: Vec<String>,
    #[command(flatten)]
    station: ClientArgs,
}

impl Retry {
    pub fn run(self, format: Format) -> Result<()> {
        let Self { version, boats, station } = self;
        station.client()?.order(Order::Retry(Version(version), boats.clone()))?;
        format.tell(
            json!({ "version": version, "retry": boats }),
            format_args!("Signed the order for one more try of version {version} on: {}.", list(&boats)),
        )
    }
}
