//! The daemon's driver for [`driftnet_shore::backhaul`]. It decides nothing, and runs on threads of its own.
//!
//! - `certificates`: who may use the backhaul and etcd.
//! - `tls`, `links`: one authenticated connection to each peer.
//! - `etcd`: the log that shores share.

pub mod certificates;
mod etcd;
mod links;
mod tls;

use std::{
    net::{SocketAddr, TcpListener},
    path::Path,
    sync::{Arc, mpsc},
    thread,
};

use anyhow::{Context, Result};
use driftnet_release::{BoatId, Hash};
use driftnet_shore::backhaul::{Input, LogRequest, Output};
use serde::Deserialize;
use tokio::runtime;

use self::{etcd::Etcd, links::Links, tls::Tls};

/// A config's `[backhaul]` table.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Settings {
    pub listen: Option<SocketAddr>,
    /// The list may include this station, so that every station can have the same one.
    pub shores: Vec<Address>,
    pub etcd: Vec<Address>,
}

/// A host's name or number, and a port.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Address(String);

impl TryFrom<String> for Address {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let address = text.trim().trim_start_matches("https://").trim_end_matches('/');
        let is_sound = |(host, port): (&str, &str)| {
            !host.is_empty() && !host.contains(['/', ' ', ',']) && port.parse::<u16>().is_ok()
        };
        match address.rsplit_once(':').is_some_and(is_sound) {
            true => Ok(Self(address.into())),
            false => Err("write one host and its port, as in \"west.example.com:7475\"; TLS is always used"),
        }
    }
}

type Deliver = Arc<dyn Fn(Input) + Send + Sync>;

pub struct Backhaul {
    links: Arc<Links>,
    log: mpsc::Sender<LogRequest>,
}

impl Settings {
    /// Fails if the folder `identity` lacks a sound certificate that these settings need.
    pub fn check(&self, identity: &Path, own: BoatId) -> Result<()> {
        Tls::load(identity, own)?;
        if !self.etcd.is_empty() {
            etcd::agent(identity)?;
        }
        Ok(())
    }
}

impl Backhaul {
    /// `fleet` keeps this fleet's keys in etcd apart from any other's.
    pub fn start(
        settings: &Settings,
        identity: &Path,
        (fleet, own): (Hash, BoatId),
        deliver: impl Fn(Input) + Send + Sync + 'static,
    ) -> Result<Self> {
        settings.check(identity, own)?;
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        let deliver: Deliver = Arc::new(deliver);
        let links = Links::new(Tls::load(identity, own)?, deliver.clone());
        if let Some(address) = settings.listen {
            let listener =
                TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
            listener.set_nonblocking(true)?;
            let _context = runtime.enter();
            runtime.spawn(links.clone().accept(listener.try_into()?));
        }
        for Address(address) in &settings.shores {
            runtime.spawn(links.clone().dial(address.clone()));
        }
        let (log, requests) = mpsc::channel();
        if !settings.etcd.is_empty() {
            let mut etcd = Etcd::new(&settings.etcd, identity, fleet, own)?;
            let serve = move || requests.iter().for_each(|request| deliver(Input::Log(etcd.serve(&request))));
            thread::Builder::new().name("etcd".into()).spawn(serve)?;
        }
        thread::Builder::new()
            .name("backhaul".into())
            .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
        Ok(Self { links, log })
    }

    /// Never waits for the network.
    pub fn send(&self, output: Output) {
        match output {
            Output::Send(to, message) => self.links.send(to, message),
            Output::Log(request) => {
                self.log.send(request).expect("only a shore with `etcd` set uses the log")
            }
        }
    }
}
