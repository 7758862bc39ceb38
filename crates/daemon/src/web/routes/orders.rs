//! Orders. Each is answered with 204 only once it is synced.

use anyhow::Result;
use axum::{
    Json,
    extract::Path,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use driftnet_control::{
    Client, Refused,
    operations::{
        options::{ApprovalArgs, PlanArgs, StagingArgs},
        rollback::unless_shared,
    },
    status::air_order::ALL_AIR_WARNING,
};
use driftnet_node::LedgerError;
use driftnet_release::{Allowance, Version};
use driftnet_shore::Order;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, IntoResponses, ToSchema, openapi};

use crate::web::site::{
    Holder, HttpError, Input, Lane, MayAdminister, MayApprove, MayRelease, OnTrack, Status,
};

type Answer = Result<Obeyed, HttpError>;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct OfVersion {
    /// The release's number.
    pub version: u32,
}

/// An order is in force, and synced.
pub struct Obeyed {
    warning: Option<&'static str>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Retry {
    /// The boats, by name. A stage of the version must include each.
    boats: Vec<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Waive {
    /// The boats, by name. A stage of the version must include each.
    boats: Vec<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TwoPeople {
    required: bool,
}

#[derive(Serialize, ToSchema)]
pub struct Notified {
    /// The routes that took the test.
    sent_by: Vec<String>,
}

/// Begin a rollout, as `driftnet rollout` does. Role: release.
#[utoipa::path(
    post, path = "/v1/releases/{version}/rollout", tag = "rollouts",
    params(OfVersion, OnTrack),
    request_body = PlanArgs,
    responses(Obeyed)
)]
pub async fn begin(
    MayRelease(holder): MayRelease,
    Path(of): Path<OfVersion>,
    Input(options): Input<PlanArgs>,
) -> Answer {
    obey(&holder, Order::Begin(Version(of.version), options.parse().map_err(as_bad_request)?)).await
}

/// As a second person, begin a rollout or sign a stage, as `driftnet approve` does. Role: approve.
#[utoipa::path(
    post, path = "/v1/releases/{version}/approve", tag = "rollouts",
    params(OfVersion, OnTrack),
    request_body = ApprovalArgs,
    responses(Obeyed)
)]
pub async fn approve(
    MayApprove(holder): MayApprove,
    Path(of): Path<OfVersion>,
    Input(options): Input<ApprovalArgs>,
) -> Answer {
    obey(&holder, options.parse(Version(of.version)).map_err(as_bad_request)?).await
}

/// Say whether each version, on every track, needs a second person's approval. Role: admin.
#[utoipa::path(post, path = "/v1/two-people", tag = "tokens", request_body = TwoPeople, responses(Obeyed))]
pub async fn two_people(MayAdminister(holder): MayAdminister, Input(rule): Input<TwoPeople>) -> Answer {
    obey(&holder, Order::RequireTwoPeople(rule.required)).await
}

/// Sign no more stages. Shore still rolls a sick version back. Role: release.
#[utoipa::path(
    post,
    path = "/v1/releases/{version}/rollout/pause",
    tag = "rollouts",
    params(OfVersion, OnTrack),
    responses(Obeyed)
)]
pub async fn pause(MayRelease(holder): MayRelease, Path(of): Path<OfVersion>, _: Input<Nothing>) -> Answer {
    obey(&holder, Order::Pause(Version(of.version))).await
}

/// Go on with a paused rollout. Role: release.
#[utoipa::path(
    post,
    path = "/v1/releases/{version}/rollout/resume",
    tag = "rollouts",
    params(OfVersion, OnTrack),
    responses(Obeyed)
)]
pub async fn resume(MayRelease(holder): MayRelease, Path(of): Path<OfVersion>, _: Input<Nothing>) -> Answer {
    obey(&holder, Order::Resume(Version(of.version))).await
}

/// Sign the next stage now, whatever the verdict. A repeat signs the stage after that. Role: approve.
#[utoipa::path(
    post,
    path = "/v1/releases/{version}/rollout/promote",
    tag = "rollouts",
    params(OfVersion, OnTrack),
    responses(Obeyed)
)]
pub async fn promote(MayApprove(holder): MayApprove, Path(of): Path<OfVersion>, _: Input<Nothing>) -> Answer {
    obey(&holder, Order::Promote(Version(of.version))).await
}

/// Let a share of the fleet run a version, as `driftnet stage` does. Role: release.
#[utoipa::path(
    post, path = "/v1/releases/{version}/stage", tag = "rollouts",
    params(OfVersion, OnTrack),
    request_body = StagingArgs,
    responses(Obeyed)
)]
pub async fn stage(
    MayRelease(holder): MayRelease,
    Path(of): Path<OfVersion>,
    Input(options): Input<StagingArgs>,
) -> Answer {
    obey(&holder, Order::Stage(options.parse(Version(of.version)).map_err(as_bad_request)?)).await
}

/// Forbid a version for good. This is safe to repeat, and any shore takes it. Role: release.
#[utoipa::path(
    post,
    path = "/v1/releases/{version}/rollback",
    tag = "rollouts",
    params(OfVersion, OnTrack),
    responses(Obeyed)
)]
pub async fn roll_back(
    MayRelease(holder): MayRelease,
    Path(of): Path<OfVersion>,
    _: Input<Nothing>,
) -> Answer {
    obey(&holder, Order::Abort(Version(of.version))).await
}

/// Order boats to try once more a version that they could not load. Role: release.
#[utoipa::path(
    post, path = "/v1/releases/{version}/retry", tag = "rollouts",
    params(OfVersion, OnTrack),
    request_body = Retry,
    responses(Obeyed)
)]
pub async fn retry(
    MayRelease(holder): MayRelease,
    Path(of): Path<OfVersion>,
    Input(retry): Input<Retry>,
) -> Answer {
    obey(&holder, Order::Retry(Version(of.version), retry.boats)).await
}

/// Let boats switch to a version without asking their `may_switch` command. Role: admin.
#[utoipa::path(
    post, path = "/v1/releases/{version}/waive", tag = "rollouts",
    params(OfVersion, OnTrack),
    request_body = Waive,
    responses(Obeyed)
)]
pub async fn waive(
    MayAdminister(holder): MayAdminister,
    Path(of): Path<OfVersion>,
    Input(waive): Input<Waive>,
) -> Answer {
    obey(&holder, Order::Waive(Version(of.version), waive.boats)).await
}

/// Send a test notification by each of shore's routes. Role: admin.
#[utoipa::path(
    post, path = "/v1/test-notify", tag = "shore",
    responses((status = 200, description = "Every route took the test.", body = Notified))
)]
pub async fn test_notify(MayAdminister(holder): MayAdminister) -> Result<Json<Notified>, HttpError> {
    Ok(Json(Notified { sent_by: holder.ask(Lane::Order, Client::test_notify).await? }))
}

/// The body of an order that takes no options. One that names a track must not be ignored, or the wrong track would obey.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Nothing {}

pub async fn obey(holder: &Holder, order: Order) -> Answer {
    let (version, is_rollback) = (order.version(), matches!(order, Order::Abort(_)));
    let obeyed = holder.ask(lane(&order), move |shore| {
        let takes_all_the_air = matches!(order, Order::Air { allowance: Allowance::All, .. });
        let is_beginning = matches!(order, Order::Begin(..) | Order::Approve(..));
        let (fleet, synced) = or_not_found(shore, version, shore.put_in_force(order))?;
        let warning =
            if is_beginning && fleet.rollout.is_some_and(|it| it.paused && Some(it.version) == version) {
                Some("Warning: the version stays paused until it is resumed.")
            } else if takes_all_the_air {
                Some(ALL_AIR_WARNING)
            } else {
                is_rollback.then(|| unless_shared(shore, &synced)).flatten()
            };
        match (synced, warning) {
            (Err(why), Some(warning)) => {
                Err(Status(StatusCode::INSUFFICIENT_STORAGE, format!("{why:#}. {warning}")).into())
            }
            (synced, _) => synced.map(|()| Obeyed { warning }),
        }
    });
    obeyed.await
}

pub fn lane(order: &Order) -> Lane {
    if order.is_urgent() { Lane::Urgent } else { Lane::Order }
}

/// Turns a refusal into a 404 if its cause is that shore knows no such track or version.
pub fn or_not_found<T>(shore: &Client, version: Option<Version>, result: Result<T>) -> Result<T> {
    if result.as_ref().is_err_and(anyhow::Error::is::<Refused>)
        && let Ok(ledgers) = shore.outlines()
    {
        let ledger = ledgers.of(shore.track())?;
        version.map(|version| ledger.release(version).ok_or(LedgerError::Unknown(version))).transpose()?;
    }
    result
}

pub fn as_bad_request(error: anyhow::Error) -> anyhow::Error {
    Status(StatusCode::BAD_REQUEST, format!("{error:#}")).into()
}

impl IntoResponse for Obeyed {
    fn into_response(self) -> Response {
        (StatusCode::NO_CONTENT, self.warning.map(|text| [("driftnet-warning", text)]), ()).into_response()
    }
}

impl IntoResponses for Obeyed {
    fn responses() -> std::collections::BTreeMap<String, openapi::RefOr<openapi::Response>> {
        let meaning = "The order is in force, and synced. The header `Driftnet-Warning` has any warning.";
        [("204".into(), openapi::Response::new(meaning).into())].into()
    }
}
