//! Plays a scenario on real processes: one shipped `driftnet` for each station, behind the lab's radio in
//! real time. scenarios/rig.md says how to use it.
//!
//! - `operator`, `orders`, `daemon`, `crew`, `fleet`: set the stations up and command them, as a person would.
//! - `disks`, `volume`: wipe, corrupt and fill their disks, and cut their power.
//! - `air`: carries their datagrams, by `radio` on one machine, or between `hosts`.
//! - `backhaul`, `wires`, `etcd`: join shores and gateways by other means.
//! - `gpsd`: tells them where they are.
//! - `log`, `stand_in`, `health`, `inspector`: find out what they did.
//! - `room`, `usage`: say whether the machine can hold them, and what they cost it.

mod air;
mod attacker;
mod backhaul;
mod binary;
mod clock;
mod crew;
mod daemon;
mod disks;
mod etcd;
mod fleet;
mod gpsd;
mod health;
mod hosts;
mod inspector;
mod log;
mod operator;
mod orders;
mod radio;
mod room;
mod shared_look;
mod sharing;
mod stand_in;
mod threads;
mod timers;
mod usage;
mod volume;
mod wires;

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
};

use anyhow::{Context, Result, ensure};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use self::{
    fleet::Processes,
    hosts::Port,
    operator::Operator,
    timers::{LOG_READ_INTERVAL, PROGRESS_INTERVAL},
};
pub use self::{
    health::Health,
    hosts::{Crossings, HostOptions, host},
    radio::Lag,
    stand_in::StandIn,
    usage::{RigFigures, Usage},
    volume::{Volume, isolate},
};
use crate::{
    director::{Director, Fleet, Outcome},
    scenario::{FACTORY, Publish, SHORE, Scenario, Station, Version},
    units::Micros,
};

#[derive(clap::Args, Default)]
pub struct Options {
    /// An empty or new folder for the stations' data and logs, which is kept [default: a temporary one]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// The program to run [default: the one beside this one, built if need be]
    #[arg(long, value_name = "PATH", env = "DRIFTNET_PROGRAM")]
    driftnet: Option<PathBuf>,
    /// Kill etcd's last member before a new cluster is forced from it, to show journal/bugs/16.27 [default: stop it cleanly]
    #[arg(long)]
    force_a_killed_etcd: bool,
}

/// A run under way.
pub struct View<'a> {
    pub now: Micros,
    pub director: &'a Director<'a>,
    fleet: &'a Processes<'a>,
}

impl View<'_> {
    pub fn dashboard(&self) -> Option<String> {
        self.fleet.dashboard()
    }

    pub fn held_share(&self, station: Station, version: Version) -> f64 {
        self.fleet.held_share(station, version)
    }
}

/// With `hosts`, this machine is the first of them.
pub fn run(scenario: &Scenario, options: &Options, hosts: &[String], progress: bool) -> Result<Outcome> {
    let mut next = 0;
    let mut outcome = watch(scenario, options, hosts, |view| {
        if progress && view.now >= next {
            eprintln!("{}", view.director.progress(view.now));
            next += PROGRESS_INTERVAL;
        }
        Ok(())
    })?;
    let complaints = outcome.report.rig.iter().flat_map(|rig| rig.complaints(scenario.hosts_may_fail));
    outcome.report.unmet.extend(complaints);
    Ok(outcome)
}

/// Shows the run to `watcher` many times a second. The radio's lag is reported, and not judged.
pub fn watch(
    scenario: &Scenario,
    options: &Options,
    hosts: &[String],
    mut watcher: impl FnMut(&View) -> Result<()>,
) -> Result<Outcome> {
    let port = (!hosts.is_empty()).then(|| Port::open(scenario, hosts, hosts::HUB)).transpose()?;
    let stations = port.as_ref().map_or_else(|| scenario.chart.stations().collect(), Port::stations);
    room::raise_file_limit(scenario)?;
    let binary = options.driftnet.clone().map_or_else(binary::find, Ok)?;
    let interrupted = catch_signals()?;
    let temporary;
    let root = match &options.data {
        Some(folder) => claim(folder)?,
        None => {
            temporary = tempfile::Builder::new().prefix("driftnet-rig-").tempdir()?;
            temporary.path()
        }
    };
    let operator = Operator::new(&binary, root, &scenario.chart, stations)?;
    room::check_space(scenario, &operator)?;

    let mut director = Director::new(scenario);
    let mut fleet = Processes::new(scenario, operator, director.factory(), port)?;
    if options.force_a_killed_etcd {
        fleet.force_a_killed_etcd();
    }
    fleet.start_all();
    prepare_first_release(scenario, &director, &mut fleet);
    while !fleet.radio_is_broken() {
        ensure!(!interrupted.load(Ordering::Relaxed), "interrupted");
        fleet.take_news()?.into_iter().for_each(|(at, station, event)| director.record(at, station, event));
        let now = fleet.clock.now();
        let Some(next) = director.step(now, &mut fleet) else { break };
        fleet.place_receivers();
        watcher(&View { now, director: &director, fleet: &fleet })?;
        thread::sleep(fleet.clock.until(next.min(now + LOG_READ_INTERVAL)));
    }
    director.check_orders(fleet.clock.now(), &mut fleet);
    let end = fleet.clock.now();
    // What the boats do while they are being stopped is no part of the run.
    for (at, station, event) in fleet.halt()?.into_iter().filter(|&(at, ..)| at <= end) {
        director.record(at, station, event);
    }
    let mut outcome = director.finish(end, &mut fleet);
    outcome.report.rig = Some(fleet.into_figures()?);
    Ok(outcome)
}

/// Packing 600 MB takes seconds, which would delay the events at time zero. Later releases are packed when
/// they are due, because only then is their base known.
fn prepare_first_release(scenario: &Scenario, director: &Director, fleet: &mut Processes) {
    if let Some(&Publish { track, version, delta, .. }) = scenario.releases().next() {
        // If shore refuses it will do so again when the event is due, and that goes in the report.
        let _ = fleet.prepare(
            SHORE,
            version,
            FACTORY,
            &director.factory_of(track).changed(scenario.seed, version, delta.0),
        );
    }
}

/// Creates the folder, or checks that it is empty.
fn claim(folder: &Path) -> Result<&Path> {
    let name = folder.display();
    fs::create_dir_all(folder).with_context(|| format!("cannot create {name}"))?;
    ensure!(fs::read_dir(folder)?.next().is_none(), "{name} is not empty; empty it, or give --data another");
    Ok(folder)
}

/// The first signal lets the rig remove its folder. A second ends it at once. Its processes end either way.
fn catch_signals() -> Result<Arc<AtomicBool>> {
    let interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register_conditional_default(signal, interrupted.clone())?;
        signal_hook::flag::register(signal, interrupted.clone())?;
    }
    Ok(interrupted)
}
