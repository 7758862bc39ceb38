//! The order that pauses deliveries, caps them or gives them all the air.

use driftnet_control::operations::deliveries::DeliveriesOrder;
use driftnet_host::quantities;
use driftnet_shore::Order;
use serde::Deserialize;
use utoipa::ToSchema;

use super::orders::{Obeyed, as_bad_request, obey};
use crate::web::site::{HttpError, Input, MayRelease};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Deliveries {
    order: DeliveriesOrder,
    /// Only for `cap`: from 20 to 99.
    percent: Option<u8>,
    /// For all but `resume`: how long from now, as in 40m, and a day at most.
    length: Option<String>,
}

/// Pause the deliveries of every track, cap them, give them all the air (as an admin), or end such an order. Role: release.
#[utoipa::path(post, path = "/v1/deliveries", tag = "boats", request_body = Deliveries, responses(Obeyed))]
pub async fn order(
    MayRelease(holder): MayRelease,
    Input(body): Input<Deliveries>,
) -> Result<Obeyed, HttpError> {
    let length = body.length.as_deref().map(quantities::duration).transpose().map_err(as_bad_request)?;
    let (allowance, length) = body.order.with(body.percent, length).map_err(as_bad_request)?;
    obey(&holder, Order::Air { allowance, length }).await
}
