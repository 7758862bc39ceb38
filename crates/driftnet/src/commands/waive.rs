//! Lets boats switch to a version without waiting for a safe moment.

use anyhow::Result;
use clap::Args;
use driftnet_control::status::words::list;
use driftnet_host::quantities::name;
use driftnet_release::Version;
use driftnet_shore::Order;
use serde_json::json;

use super::{ClientArgs, Format};

#[derive(Args)]
pub struct Waive {
    version: u32,
    /// The boats, by name. A stage of the version must include each
    #[arg(required = true, value_delimiter = ',', value_parser = name)]
    boats: Vec<String>,
    #[command(flatten)]
    station: ClientArgs,
}

impl Waive {
    pub fn run(self, format: Format) -> Result<()> {
        let Self { version, boats, station } = self;
        station.client()?.order(Order::Waive(Version(version), boats.clone()))?;
        format.tell(
            json!({ "version": version, "waived": boats }),
            format_args!(
                "Signed the waiver. Version {version} will not wait for `may_switch` on: {}.",
                list(&boats)
            ),
        )
    }
}
