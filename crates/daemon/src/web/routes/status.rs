//! Questions about the fleet. Each is answered by the station itself, so it shows every order that has been confirmed there.

use std::collections::BTreeMap;

use axum::{
    Json,
    extract::Path,
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use driftnet_control::operations::{
    standing::{self, Standing},
    status::{self, Form, Marked, Part},
};
use driftnet_node::ReleaseStatus;
use driftnet_release::Version;
use serde::Serialize;
use utoipa::ToSchema;

use super::orders::{OfVersion, or_not_found};
use crate::web::site::{Holder, HttpError, Lane, MayView, OnTrack};

#[derive(Serialize, ToSchema)]
pub struct Release {
    version: u32,
    /// The model's digest, as `publish --json` prints it.
    digest: Option<String>,
    label: String,
    note: String,
    /// The version that its delta is made from.
    base: Option<u32>,
    model_bytes: u64,
    delta_bytes: u64,
    staged_percent: f64,
    rolled_back: bool,
}

#[derive(Serialize, ToSchema)]
pub struct Releases {
    /// Newest first.
    releases: Vec<Release>,
}

/// Shore's status. Role: view.
#[utoipa::path(
    get, path = "/v1/status", tag = "status",
    params(OnTrack),
    responses((status = 200, description = "What `status --json` prints.", body = Object))
)]
pub async fn status(MayView(holder): MayView) -> Result<Response, HttpError> {
    look(holder, Part::All).await
}

/// Every boat, with its last report. Role: view.
#[utoipa::path(
    get, path = "/v1/boats", tag = "status",
    params(OnTrack),
    responses((status = 200, description = "What `status --boats --json` prints.", body = Object))
)]
pub async fn boats(MayView(holder): MayView) -> Result<Response, HttpError> {
    look(holder, Part::Boats).await
}

/// The recent audit log. Role: view.
#[utoipa::path(
    get, path = "/v1/audit", tag = "status",
    params(OnTrack),
    responses((status = 200, description = "What `status --audit --json` prints.", body = Object))
)]
pub async fn audit(MayView(holder): MayView) -> Result<Response, HttpError> {
    look(holder, Part::Audit).await
}

async fn look(holder: Holder, part: Part<'static>) -> Result<Response, HttpError> {
    let of_every_track = holder.track.is_none();
    let json = holder.ask(Lane::Question, move |shore| {
        or_not_found(shore, None, status::look(shore, of_every_track, part, Form::Json))
    });
    Ok(([(CONTENT_TYPE, "application/json")], json.await?).into_response())
}

/// The published versions. Role: view.
#[utoipa::path(
    get, path = "/v1/releases", tag = "releases",
    params(OnTrack),
    responses((status = 200, description = "The releases.", body = Releases))
)]
pub async fn releases(MayView(holder): MayView) -> Result<Json<Marked<Releases>>, HttpError> {
    let (shore, ledger) = holder.ask(Lane::Question, |shore| Ok((shore.status()?, shore.outline()?))).await?;
    let digests: BTreeMap<_, _> =
        ledger.releases().iter().map(|it| (it.id().0.to_string(), it.model.index.to_string())).collect();
    let describe = |it: ReleaseStatus| Release {
        version: it.version.0,
        digest: digests.get(&it.id).cloned(),
        label: it.description.label,
        note: it.description.note,
        base: it.base.map(|base| base.0),
        model_bytes: it.model_bytes,
        delta_bytes: it.delta_bytes,
        staged_percent: it.staged_percent,
        rolled_back: it.rolled_back,
    };
    Ok(Json(Marked::by(
        &shore,
        Releases { releases: shore.status.releases.iter().cloned().map(describe).collect() },
    )))
}

/// How a version's rollout stands, or how it ended. Role: view.
#[utoipa::path(
    get, path = "/v1/releases/{version}/rollout", tag = "rollouts",
    params(OfVersion, OnTrack),
    responses((status = 200, description = "The rollout's standing.", body = Standing))
)]
pub async fn rollout(
    MayView(holder): MayView,
    Path(of): Path<OfVersion>,
) -> Result<Json<Standing>, HttpError> {
    let version = Version(of.version);
    let standing = move |shore: &_| or_not_found(shore, Some(version), standing::look(shore, version));
    holder.ask(Lane::Question, standing).await.map(Json)
}
