//! A station's HTTP side: metrics, and at shore the dashboard and the [API](driftnet_control::api).
//!
//! The web server is one more client of the control socket, on a thread of its own. It has up to two ports:
//!
//! | Port | What it serves |
//! |---|---|
//! | `web.listen`, plain HTTP | Metrics. At shore everything else too, but only on loopback. |
//! | `api.listen`, HTTPS | Everything, to whoever has a token. |

mod activity;
mod connections;
mod guard;
mod local_user;
mod metrics;
mod picture;
mod routes;
mod series;
mod site;
mod snapshots;
mod timers;

use std::{net::SocketAddr, sync::Arc, thread};

use anyhow::{Context, Result};
use axum::{Router, extract::DefaultBodyLimit, middleware};
use driftnet_control::{
    api::Access,
    certificate::{AUTHORITY_FILE, Certificate},
};
use driftnet_host::{
    config::{self, Config},
    files, timed,
};
use tokio::{net::TcpListener, runtime::Runtime};

use self::{connections::Port, guard::Door};
pub use self::{guard::Session, picture::picture, snapshots::Snapshots};

/// Serves for as long as the process lives. Returns the dashboard's address on loopback, if it has one.
///
/// A port that cannot be opened is only logged, because a station that cannot be looked at must still do its work.
pub fn start(config: &Config, is_shore: bool, access: &Access) -> Option<String> {
    let address = config.web.listen.or(is_shore.then_some(config::DASHBOARD))?;
    serve(config, address, is_shore, access).unwrap_or_else(go_without)
}

fn go_without(error: anyhow::Error) -> Option<String> {
    tracing::warn!(error = format!("{error:#}"), "running without metrics or a dashboard");
    None
}

fn serve(config: &Config, address: SocketAddr, is_shore: bool, access: &Access) -> Result<Option<String>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let web = Web { config, access, runtime, snapshots: Snapshots::new(config) };
    let link = web.open_plain(address, is_shore.then(Session::random)).unwrap_or_else(go_without);
    if let Some(Err(error)) = config.api.as_ref().filter(|_| is_shore).map(|api| web.open_https(api)) {
        tracing::error!(error = format!("{error:#}"), "running without the API");
    }
    let Web { runtime, snapshots, .. } = web;
    runtime.spawn_blocking(move || snapshots.keep_fresh());
    thread::Builder::new()
        .name("web".into())
        .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
    Ok(link)
}

struct Web<'a> {
    config: &'a Config,
    access: &'a Access,
    runtime: Runtime,
    snapshots: Snapshots,
}

impl Web<'_> {
    /// Returns the dashboard's address, if there is a `session` and the port can be reached on loopback.
    fn open_plain(&self, address: SocketAddr, session: Option<Session>) -> Result<Option<String>> {
        let [on_loopback, elsewhere] = [session, None].map(|it| self.snapshots.plain_routes(it, self.access));
        let mut address = self.listen(address, "web", Port::Plain { on_loopback, elsewhere })?;
        tracing::info!(event = "serving", address = %address);
        if address.ip().is_unspecified() {
            address.set_ip(config::DASHBOARD.ip());
        }
        let link = session.filter(|_| address.ip().is_loopback()).map(|it| format!("http://{address}/#{it}"));
        if let Some(link) = link.clone() {
            let file = self.config.data.join(config::LINK_FILE);
            // `driftnet dashboard` does not need the file.
            let _ = timed::briefly(move || files::replace_secret(&file, format!("{link}\n").as_bytes()));
        }
        Ok(link)
    }

    fn open_https(&self, settings: &config::Api) -> Result<()> {
        let mut certificate = Certificate::load(self.config, settings)?;
        if let Some(authority) = certificate.authority.take() {
            let file = self.config.data.join(AUTHORITY_FILE);
            // `--shore` does not need the file, and must work on a disk that takes no writes.
            let _ = timed::briefly(move || files::replace(&file, authority.as_bytes()));
        }
        if let Err(error) = certificate.check_dates() {
            tracing::warn!(%error, "the certificate is out of date");
        }
        let tls = Arc::new(certificate.server_config()?).into();
        let port = Port::Tls(tls, self.snapshots.routes(Door::Https, self.access));
        let address = self.listen(settings.listen, "api", port)?;
        tracing::info!(event = "serving_api", address = %address);
        Ok(())
    }

    /// `table` is where the config names the address. Returns the address with its port.
    fn listen(&self, address: SocketAddr, table: &str, port: Port) -> Result<SocketAddr> {
        let listener = (self.runtime.block_on(TcpListener::bind(address)))
            .with_context(|| format!("cannot listen on {address}; change `listen` under [{table}]"))?;
        let address = listener.local_addr()?;
        self.runtime.spawn(connections::serve(listener, port));
        Ok(address)
    }
}

impl Snapshots {
    /// With no `session` there are only the metrics.
    pub fn plain_routes(&self, session: Option<Session>, access: &Access) -> Router {
        self.routes(Door::Plain(session), access)
    }

    fn routes(&self, door: Door, access: &Access) -> Router {
        let routes = if matches!(door, Door::Plain(None)) { routes::only_metrics() } else { routes::all() };
        routes
            .layer(DefaultBodyLimit::max(site::LARGEST_JSON))
            .layer(middleware::from_fn_with_state((door, access.clone()), guard::guard))
            .with_state(self.site(access.clone()))
    }
}
