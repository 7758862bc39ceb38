//! The dashboard's page, what it draws, and the metrics.

use axum::{
    Router,
    extract::{Query, State},
    http::header::CONTENT_TYPE,
    response::IntoResponse,
    routing::{get, post},
};
use driftnet_shore::Order;

use super::orders::{Obeyed, obey};
use crate::web::{
    metrics::CONTENT_TYPE as OPEN_METRICS,
    site::{HttpError, Input, MayApprove, OnTrack, Scraper, Site, Viewer},
};

const JSON: &str = "application/json";
const SCRIPT: &str = "text/javascript";
/// The path, type and text of each file. None says anything about the fleet.
pub const PAGE: [(&str, &str, &str); 18] = [
    ("/", "text/html; charset=utf-8", include_str!("../page/index.html")),
    ("/style.css", "text/css", include_str!("../page/style.css")),
    ("/main.js", SCRIPT, include_str!("../page/main.js")),
    ("/common.js", SCRIPT, include_str!("../page/common.js")),
    ("/token.js", SCRIPT, include_str!("../page/token.js")),
    ("/rollout.js", SCRIPT, include_str!("../page/rollout.js")),
    ("/chart.js", SCRIPT, include_str!("../page/chart.js")),
    ("/recall.js", SCRIPT, include_str!("../page/recall.js")),
    ("/orders.js", SCRIPT, include_str!("../page/orders.js")),
    ("/covers.js", SCRIPT, include_str!("../page/covers.js")),
    ("/map.js", SCRIPT, include_str!("../page/map.js")),
    ("/mesh.js", SCRIPT, include_str!("../page/mesh.js")),
    ("/positions.js", SCRIPT, include_str!("../page/positions.js")),
    ("/layout.js", SCRIPT, include_str!("../page/layout.js")),
    ("/delivery.js", SCRIPT, include_str!("../page/delivery.js")),
    ("/air.js", SCRIPT, include_str!("../page/air.js")),
    ("/boats.js", SCRIPT, include_str!("../page/boats.js")),
    ("/history.js", SCRIPT, include_str!("../page/history.js")),
];

/// The dashboard's three routes also answer without `/v1`, which is where scripts have always found them.
pub fn short_paths() -> Router<Site> {
    Router::new().route("/fleet", get(fleet)).route("/overview", get(overview)).route("/order", post(order))
}

/// What the dashboard draws, up to a second old. Role: view.
#[utoipa::path(
    get, path = "/v1/fleet", tag = "dashboard",
    params(OnTrack),
    responses((status = 200, description = "The overview, with a row for each boat.", body = Object))
)]
pub async fn fleet(_: Viewer, State(site): State<Site>, Query(on): Query<OnTrack>) -> impl IntoResponse {
    site.latest.picture(on.track.unwrap_or_default()).await.map(|it| ([(CONTENT_TYPE, JSON)], it.whole))
}

/// What the dashboard draws, without the rows of boats. Role: view.
#[utoipa::path(
    get, path = "/v1/overview", tag = "dashboard",
    params(OnTrack),
    responses((status = 200, description = "The overview.", body = Object))
)]
pub async fn overview(_: Viewer, State(site): State<Site>, Query(on): Query<OnTrack>) -> impl IntoResponse {
    site.latest
        .picture(on.track.unwrap_or_default())
        .await
        .map(|it| ([(CONTENT_TYPE, JSON)], it.without_boats))
}

/// Give the `order` of one of the overview's `offers`. Most of them need the role release. Role: approve.
#[utoipa::path(
    post, path = "/v1/order", tag = "dashboard",
    params(OnTrack),
    request_body = Object,
    responses(Obeyed)
)]
pub async fn order(MayApprove(holder): MayApprove, Input(order): Input<Order>) -> Result<Obeyed, HttpError> {
    obey(&holder, order).await
}

/// Metrics for Prometheus. Role: view.
#[utoipa::path(
    get, path = "/metrics", tag = "dashboard",
    responses((status = 200, description = "OpenMetrics text.", body = String))
)]
pub async fn metrics(_: Scraper, State(site): State<Site>) -> impl IntoResponse {
    site.latest.metrics().await.map(|text| ([(CONTENT_TYPE, OPEN_METRICS)], text))
}
