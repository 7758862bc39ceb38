//! The daemon: one thread runs the protocol, and everything slow happens on another.
//!
//! ```text
//!   udp ⇄ ┌───────────────┐ → workers (the disk)      ┐
//!         │ protocol loop │ → detector (its commands) ├→ inbox → the loop
//!   log ← └───────────────┘ → desk (the operator)     ┘
//! ```
//!
//! There is no shutdown to get right. The store is safe against a kill at any moment, so stopping is just leaving.

mod desk;
mod detector;
mod inbox;
mod log;
mod memory;
mod operator;
mod station;
mod udp;
mod watchdog;
mod workers;

use std::{mem, panic, process, thread, time::UNIX_EPOCH};

use anyhow::{Context, Result};
use driftnet_node::{Node, Settings, Upkeep, shore::Shore};
use driftnet_release::{Trust, role};
use signal_hook::{
    consts::{SIGINT, SIGTERM},
    iterator::Signals,
};

pub use self::udp::bind;
use self::{
    detector::Detector,
    inbox::{Letter, Post},
    operator::Operator,
    station::{Clock, Station},
    udp::Udp,
    workers::Workers,
};
use crate::{
    config::{self, Config},
    data::Data,
    identity::{self, Plate},
    lease,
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

    let Data { lock, store, contents } = Data::open(&config.data)?;
    let (plate, duty) = match role {
        Role::Boat => (Plate::read(&config.identity)?, open_boat(config)),
        Role::Shore => (Plate::shore(), open_shore(config, &contents.trust)?),
    };
    let frame_key = identity::read_frame_key(&config.identity)?;
    let key = identity::read_station_key(&config.identity)?;
    let probes = Listener::new(ProbeKey::new(&frame_key), plate.number);
    let licence = identity::read_licence(&config.identity)?;
    let udp = Udp::open(&config.radio)?;
    match (desk::open(&lock, &config.data, &post), &role) {
        // On a full disk, a boat must still hear a rollback.
        (Err(error), Role::Boat) => tracing::warn!(%error, "running without a control socket"),
        (result, _) => result.context("cannot make the control socket in the data folder")?,
    }
    serve_web(config, role);

    let upkeep = config.disk.upkeep(if matches!(role, Role::Shore) { Upkeep::SHORE } else { Upkeep::BOAT });
    let seed = getrandom::u64()?;
    let settings = Settings {
        id: plate.number,
        key,
        licence,
        frame_key,
        radio: config.radio.nominal(),
        role: duty,
        upkeep,
        seed,
    };
    let clock = Clock::start();
    let mut node = Node::new(settings, contents, clock.now());
    node.hold(clock.now(), lease::remaining(&config.data))
        .expect("nothing moves forward before the node is awake");
    let station = Station {
        node,
        id: plate.number,
        clock,
        udp,
        workers: Workers::start(store, &post)?,
        detector: Detector::new(config, &plate.name, post.clone()),
        sampler: Detector::new(config, &plate.name, post),
        operator: Operator::new(plate.name.clone()),
        probes,
    };
    tracing::info!(event = "started", name = plate.name, number = plate.number.0);
    let result = station.run(&inbox);
    desk::close(&lock);
    tracing::info!(event = "stopped");
    // A worker may still be writing, so the lock must last until the process is gone.
    mem::forget(lock);
    result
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

fn open_boat(config: &Config) -> driftnet_node::Role {
    let sample_every = config.detector.health.as_ref().map(|_| config.detector.health_every);
    driftnet_node::Role::Boat { sample_every }
}

fn open_shore(config: &Config, trust: &Trust) -> Result<driftnet_node::Role> {
    let keys = identity::read_keys::<role::Rollout>(&config.identity)?;
    let shore = Shore::new(keys, identity::read_roster(&config.identity, trust)?);
    Ok(driftnet_node::Role::Shore { shore, unix_s: UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() })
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
    let watch = move || signals.forever().for_each(|_| post.send(Letter::Stop));
    thread::Builder::new().name("signals".into()).spawn(watch)?;
    Ok(())
}
