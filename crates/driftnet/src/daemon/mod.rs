//! The daemon: one thread runs the protocol, and everything slow happens on another.
//!
//! ```text
//!   udp ⇄ ┌───────────────┐ → workers (the disk)      ┐
//!         │ protocol loop │ → detector (its commands) ├→ inbox → the loop
//!   log ← └───────────────┘ → server (the operator)   ┘
//! ```
//!
//! There is no shutdown to get right. The store is safe against a kill at any moment, so stopping is just leaving.

mod detector;
mod inbox;
pub mod lease;
mod log;
mod memory;
mod opening;
mod operator;
mod position;
mod server;
mod station;
mod udp;
mod watchdog;
mod workers;

use std::{mem, panic, process, thread, time::UNIX_EPOCH};

use anyhow::{Context, Result};
use driftnet_node::{Retention, Settings};
use driftnet_release::{Trust, role};
use driftnet_shore::Credentials;
use signal_hook::{
    consts::{SIGINT, SIGTERM},
    iterator::Signals,
};

pub use self::udp::bind;
use self::{
    detector::Detector,
    inbox::{Input, Post},
    operator::Operator,
    station::{Clock, Station},
    udp::Udp,
    workers::Workers,
};
use crate::{
    config::{self, Config},
    data::Data,
    identity::{self, Nameplate},
    probe::{Listener, ProbeKey},
    web,
};

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    Boat,
    Shore,
}

pub fn run(config: &Config, role: Role) -> Result<()> {
    memory::give_back_large_buffers();
    log::start(&config.log);
    die_with_any_thread();
    let (post, inbox) = inbox::open()?;
    stop_on_signal(post.clone())?;

    let Data { folder, lock, store, contents } = opening::open(config, role)?;
    let (name, settings, credentials) = settings(config, role, &contents.trust)?;
    let (id, probes) = (settings.id, Listener::new(ProbeKey::new(&settings.frame_key), settings.id));
    let udp = Udp::open(&config.radio)?;
    match (server::open(&folder, &config.data, &post), role) {
        // On a full disk, a boat must still hear a rollback.
        (Err(error), Role::Boat) => tracing::warn!(%error, "running without a control socket"),
        (result, _) => result.context("cannot make the control socket in the data folder")?,
    }
    serve_web(config, role);
    config.position.map(|source| position::start(source, post.clone())).transpose()?;

    let clock = Clock::start();
    let unix_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let mut node = driftnet_shore::Station::new(settings, credentials, contents, clock.now(), unix_s);
    node.hold(clock.now(), lease::remaining(&config.data))
        .expect("nothing moves forward before the node is awake");
    let station = Station {
        node,
        id,
        clock,
        udp,
        workers: Workers::start(store, &post)?,
        detector: Detector::new(config, &name, post.clone())?,
        sampler: Detector::new(config, &name, post)?,
        operator: Operator::new(name.clone()),
        probes,
    };
    tracing::info!(event = "started", name, number = id.0);
    let result = station.run(&inbox);
    server::close(&folder);
    tracing::info!(event = "stopped");
    // A worker may still be writing, so the lock must last until the process is gone.
    mem::forget(lock);
    result
}

/// The station's name, and what its node is told, from the config and the identity folder.
fn settings(config: &Config, role: Role, trust: &Trust) -> Result<(String, Settings, Option<Credentials>)> {
    let folder = &config.identity;
    let (Nameplate { number, name }, credentials, retention) = match role {
        Role::Boat => (Nameplate::read(folder)?, None, Retention::BOAT),
        Role::Shore => {
            let keys = identity::read_keys::<role::Rollout>(folder)?;
            let credentials = Credentials::new(keys, identity::read_roster(folder, trust)?);
            (Nameplate::shore(), Some(credentials), Retention::SHORE)
        }
    };
    let settings = Settings {
        id: number,
        frame_key: identity::read_frame_key(folder)?,
        key: identity::read_station_key(folder)?,
        licence: identity::read_licence(folder)?,
        radio: config.radio.nominal(),
        strategy: config.strategy()?,
        sample_every: config.detector.health.as_ref().map(|_| config.detector.health_every),
        retention: config.disk.retention(retention),
        seed: getrandom::u64()?,
    };
    Ok((name, settings, credentials))
}

/// A station that cannot be looked at must still do its work.
fn serve_web(config: &Config, role: Role) {
    let at_shore = role == Role::Shore;
    if let Some(address) = config.web.listen.or(at_shore.then_some(config::DASHBOARD))
        && let Err(error) = web::start(config, address, at_shore)
    {
        tracing::warn!(error = format!("{error:#}"), "running without metrics or a dashboard");
    }
}

/// A daemon that had lost a worker would look alive and never finish a job.
fn die_with_any_thread() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        process::abort();
    }));
}

fn stop_on_signal(post: Post) -> Result<()> {
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    let watch = move || signals.forever().for_each(|_| post.send(Input::Stop));
    thread::Builder::new().name("signals".into()).spawn(watch)?;
    Ok(())
}
