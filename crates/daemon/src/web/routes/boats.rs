//! Looking after boats from shore: holds, and their logs.

use axum::{
    Json,
    extract::{Path, Query},
};
use driftnet_control::operations::{
    logs::{self, SavedLogs},
    options::AddresseeArgs,
};
use driftnet_host::quantities;
use driftnet_shore::{Addressees, Order};
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};

use super::orders::{Obeyed, as_bad_request, obey};
use crate::web::site::{HttpError, Input, Lane, MayRelease, OnTrack};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct HoldOrder {
    boats: AddresseeArgs,
    /// How long from now, as in 40m. 0s ends a hold.
    length: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LogsOrder {
    boats: AddresseeArgs,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct OfBoat {
    /// The boat's name.
    name: String,
}

/// Keep boats from newer versions, on every track unless one is named. `/v1/boats` shows which have confirmed. Role: release.
#[utoipa::path(post, path = "/v1/hold", tag = "boats", params(OnTrack), request_body = HoldOrder, responses(Obeyed))]
pub async fn hold(
    MayRelease(holder): MayRelease,
    Query(on): Query<OnTrack>,
    Input(order): Input<HoldOrder>,
) -> Result<Obeyed, HttpError> {
    let boats = order.boats.parse().map_err(as_bad_request)?;
    let length = quantities::duration(&order.length).map_err(as_bad_request)?;
    obey(&holder, Order::Hold { boats, length, on_every_track: on.track.is_none() }).await
}

/// Ask boats for the end of their logs. Role: release.
#[utoipa::path(post, path = "/v1/logs", tag = "boats", request_body = LogsOrder, responses(Obeyed))]
pub async fn ask_for_logs(
    MayRelease(holder): MayRelease,
    Input(order): Input<LogsOrder>,
) -> Result<Obeyed, HttpError> {
    obey(&holder, Order::Logs(order.boats.parse().map_err(as_bad_request)?)).await
}

/// The last log that a boat has sent. Role: release.
#[utoipa::path(get, path = "/v1/boats/{name}/log", tag = "boats", params(OfBoat), responses((status = 200, description = "The log, as `driftnet logs --saved --json` prints it.", body = SavedLogs)))]
pub async fn log(
    MayRelease(holder): MayRelease,
    Path(of): Path<OfBoat>,
) -> Result<Json<SavedLogs>, HttpError> {
    let boat = Addressees { names: vec![of.name], ..Default::default() };
    holder.ask(Lane::Question, move |shore| logs::saved(shore, &boat)).await.map(Json)
}
