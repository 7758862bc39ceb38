//! A station's HTTP side: metrics, and at shore the dashboard.
//!
//! It is one more client of the control socket. Pages and scrapes are served from a [`Snapshot`] that is taken
//! once a second, so no number of them can slow the protocol loop or stand in a rollback's way.

mod connections;
mod guard;
mod metrics;
mod picture;
mod series;

use std::{
    collections::BTreeMap,
    net::{SocketAddr, TcpListener},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use axum::{
    Json, Router,
    extract::{RawQuery, State},
    http::{HeaderMap, StatusCode, header::CONTENT_TYPE},
    middleware,
    response::{IntoResponse, Response},
    routing::{get, post},
};
use bytes::Bytes;
use driftnet_node::{LedgerError, Unconfirmed};
use driftnet_release::TrackName;
use driftnet_shore::Order;
use tokio::{sync::watch, task};

use self::picture::Rendered;
pub use self::{guard::Token, picture::picture};
use crate::{
    Who,
    config::Config,
    control::{Client, NOT_SHARED, Unanswered},
    files,
    status::{StationStatus, TrackSummary},
    timed,
};

/// In the data folder: the dashboard's address, with the token of this start.
pub const LINK_FILE: &str = "dashboard.url";

const REFRESH: Duration = Duration::from_secs(1);
/// A station that takes longer to give its status does not answer.
const STALE_AFTER: Duration = Duration::from_secs(5);
const SCRIPT: &str = "text/javascript";
const PAGE: [(&str, &str, &str); 14] = [
    ("/", "text/html; charset=utf-8", include_str!("page/index.html")),
    ("/style.css", "text/css", include_str!("page/style.css")),
    ("/main.js", SCRIPT, include_str!("page/main.js")),
    ("/common.js", SCRIPT, include_str!("page/common.js")),
    ("/rollout.js", SCRIPT, include_str!("page/rollout.js")),
    ("/chart.js", SCRIPT, include_str!("page/chart.js")),
    ("/recall.js", SCRIPT, include_str!("page/recall.js")),
    ("/orders.js", SCRIPT, include_str!("page/orders.js")),
    ("/map.js", SCRIPT, include_str!("page/map.js")),
    ("/mesh.js", SCRIPT, include_str!("page/mesh.js")),
    ("/positions.js", SCRIPT, include_str!("page/positions.js")),
    ("/layout.js", SCRIPT, include_str!("page/layout.js")),
    ("/delivery.js", SCRIPT, include_str!("page/delivery.js")),
    ("/boats.js", SCRIPT, include_str!("page/boats.js")),
];

struct Snapshot {
    metrics: Bytes,
    /// The JSON of each track. A boat has none.
    pictures: BTreeMap<TrackName, Rendered>,
}

impl Snapshot {
    fn of(tracks: &[StationStatus]) -> Self {
        let tracks: Vec<_> = tracks.iter().map(|station| (station, station.overview())).collect();
        let summaries: Vec<_> =
            tracks.iter().map(|(it, overview)| TrackSummary::new(it, overview.as_ref())).collect();
        let pictures = tracks.iter().filter_map(|(StationStatus { status, fleet, .. }, overview)| {
            Some((status.track, picture::render(status, fleet.as_ref()?, overview.as_ref()?, &summaries)))
        });
        Self { pictures: pictures.collect(), metrics: metrics::render(&tracks).into() }
    }
}

#[derive(Clone)]
struct Site {
    station: Client,
    /// `None` while the station does not answer: old figures must not pass for new.
    latest: watch::Receiver<Option<Snapshot>>,
}

/// Serves on a thread of its own, for as long as the process lives. Returns the dashboard's address, if it has one.
pub fn start(config: &Config, address: SocketAddr, dashboard: bool) -> Result<Option<String>> {
    let listener = TcpListener::bind(address)
        .with_context(|| format!("cannot listen on {address}; change `listen` under [web]"))?;
    listener.set_nonblocking(true)?;
    let address = listener.local_addr()?;
    let (mut snapshots, token) = (Snapshots::new(config), dashboard.then(Token::random));
    let link = token.map(|token| format!("http://{address}/#{token}"));
    if let Some(link) = link.clone() {
        let file = config.data.join(LINK_FILE);
        // `driftnet dashboard` does not need the file.
        let _ = timed::briefly(move || files::replace_secret(&file, format!("{link}\n").as_bytes()));
    }
    let routes = snapshots.routes(token);

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
    runtime.spawn_blocking(move || {
        loop {
            snapshots.refresh();
            thread::sleep(REFRESH);
        }
    });
    let serve = move || runtime.block_on(connections::serve(listener, routes));
    thread::Builder::new().name("web".into()).spawn(serve)?;
    tracing::info!(event = "serving", address = %address);
    Ok(link)
}

fn dashboard_routes() -> Router<Site> {
    let routes = Router::new()
        .route("/fleet", get(|site, query| serve_picture(site, query, |it| &it.whole)))
        .route("/overview", get(|site, query| serve_picture(site, query, |it| &it.without_boats)))
        .route("/order", post(obey));
    let add = |routes: Router<Site>, (path, kind, text): (&str, &'static str, &'static str)| {
        routes.route(path, get(([(CONTENT_TYPE, kind)], text)))
    };
    PAGE.into_iter().fold(routes, add)
}

/// What takes the snapshots, for the routes that serve them.
pub struct Snapshots {
    station: Client,
    latest: watch::Sender<Option<Snapshot>>,
}

impl Snapshots {
    pub fn new(config: &Config) -> Self {
        Self { station: Client::new(config), latest: watch::Sender::new(None) }
    }

    /// With no token there is no dashboard.
    pub fn routes(&self, token: Option<Token>) -> Router {
        let routes =
            token.map(|_| dashboard_routes()).unwrap_or_default().route("/metrics", get(serve_metrics));
        let routes = routes.route_layer(middleware::from_fn_with_state(token, guard::guard));
        routes.with_state(Site { station: self.station.clone(), latest: self.latest.subscribe() })
    }

    pub fn refresh(&mut self) {
        let Self { station, latest } = self;
        latest
            .send_replace(station.with_patience(STALE_AFTER).every_status().ok().map(|it| Snapshot::of(&it)));
    }
}

type Refusal = (StatusCode, String);

impl Site {
    fn serve(
        &self,
        kind: &'static str,
        part: impl Fn(&Snapshot) -> Result<Bytes, Refusal>,
    ) -> Result<Response, Refusal> {
        let silent = || (StatusCode::SERVICE_UNAVAILABLE, "the station does not answer; see its log".into());
        Ok(([(CONTENT_TYPE, kind)], part(self.latest.borrow().as_ref().ok_or_else(silent)?)?).into_response())
    }
}

async fn serve_metrics(State(site): State<Site>) -> impl IntoResponse {
    site.serve(metrics::CONTENT_TYPE, |snapshot| Ok(snapshot.metrics.clone()))
}

async fn serve_picture(
    State(site): State<Site>,
    query: RawQuery,
    part: fn(&Rendered) -> &Bytes,
) -> impl IntoResponse {
    let track = track_in(query)?;
    site.serve("application/json", |Snapshot { pictures, .. }| {
        let known = || Vec::from_iter(pictures.keys().map(TrackName::to_string)).join(", ");
        let unknown =
            || (StatusCode::NOT_FOUND, LedgerError::NoSuchTrack { track, known: known() }.to_string());
        pictures.get(&track).map(part).cloned().ok_or_else(unknown)
    })
}

/// The track that `?track=NAME` names, or else the default one.
fn track_in(RawQuery(query): RawQuery) -> Result<TrackName, Refusal> {
    let name = query.iter().flat_map(|query| query.split('&')).find_map(|pair| pair.strip_prefix("track="));
    name.map_or(Ok(TrackName::DEFAULT), str::parse)
        .map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))
}

/// Succeeds only once the order is synced.
async fn obey(
    State(site): State<Site>,
    query: RawQuery,
    headers: HeaderMap,
    Json(order): Json<Order>,
) -> impl IntoResponse {
    let station = site.station.on_track(track_in(query)?);
    let name = headers.get("driftnet-operator").map(|name| String::from_utf8_lossy(name.as_bytes()));
    let who = Who::on_the_dashboard(&name.unwrap_or_default());
    let aborts = matches!(order, Order::Abort(_));
    let obey = move || station.order_as(order, who).map(|_| aborts && !station.is_soon_in_step());
    let is_alone = task::spawn_blocking(obey).await.expect("a panic ends the daemon");
    is_alone
        .map(|is_alone| (StatusCode::NO_CONTENT, is_alone.then_some([("driftnet-warning", NOT_SHARED)]), ()))
        .map_err(|error| (status_of(&error), format!("{error:#}")))
}

/// As the command line's exit codes do, this tells a refusal from an order that is, or may be, in force.
fn status_of(error: &anyhow::Error) -> StatusCode {
    match error.downcast_ref() {
        Some(Unconfirmed::Unsynced(_)) => StatusCode::INSUFFICIENT_STORAGE,
        _ if error.is::<Unanswered>() => StatusCode::GATEWAY_TIMEOUT,
        _ => StatusCode::CONFLICT,
    }
}
