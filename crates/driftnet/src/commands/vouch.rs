//! The operator's word in place of a proof that shore cannot get.

use anyhow::Result;
use driftnet_shore::Order;
use serde_json::json;

use super::{ClientArgs, Format};

pub fn run(station: &ClientArgs, format: Format) -> Result<()> {
    station.client()?.order(Order::Vouch)?;
    format.tell(json!({ "vouched": true }), "Shore goes on with the orders and records that it has.")
}
