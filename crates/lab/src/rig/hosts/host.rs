//! A host of boats, from its start to the end of the run.
//!
//! Invariant: every line of the history is in a station's log before it is sent. A host that is started again
//! sends all that its logs hold, so nothing that they kept is lost, even if it was cut off when it died.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};

use super::{
    HUB, Host, Port,
    absence::Absence,
    packet::{Ack, Figures, Packet},
    port::BUFFER,
    relay::Relay,
    reporter::Reporter,
    seeded,
};
use crate::{
    history::Happening,
    model::Model,
    rig::{
        binary, claim,
        clock::{Clock, wall_clock},
        crew::Crew,
        operator::Operator,
        room, sharing,
        threads::StopOnDrop,
        timers::{HOST_TIMEOUT, JOIN_WINDOW, REPORT_INTERVAL},
    },
    scenario::Scenario,
    units::Micros,
};

/// The hub leaves once it has every host's figures, so the last ack may never come. So many tries take ten seconds.
const LAST_TRIES: usize = 100;
/// This file holds the time at which the run began. It appears in the data folder once that is provisioned.
const RUN_FILE: &str = "run";

#[derive(clap::Args)]
pub struct HostOptions {
    /// Every host, as `rig` was given them
    #[arg(long, value_name = "NAME:PORT,...", value_delimiter = ',', required = true)]
    hosts: Vec<String>,
    /// This host's place among them. The hub's is 0
    #[arg(long, value_name = "N")]
    index: Host,
    /// A folder for the boats' data: empty, new, or left by this host earlier in the same run
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// A folder for their logs, on a disk that loses nothing when the power fails [default: --data]
    #[arg(long, value_name = "DIR")]
    logs: Option<PathBuf>,
    /// The program to run [default: the one beside this one, built if need be]
    #[arg(long, value_name = "PATH", env = "DRIFTNET_PROGRAM")]
    driftnet: Option<PathBuf>,
}

struct BoatHost<'a> {
    scenario: &'a Scenario,
    operator: Operator<'a>,
    crew: Crew<'a>,
    reporter: Reporter,
}

pub fn host(scenario: &Scenario, options: &HostOptions) -> Result<()> {
    ensure!(options.index != HUB, "host 0 is the hub; run `rig --hosts` there");
    let port = Port::open(scenario, &options.hosts, options.index)?;
    room::raise_file_limit(scenario)?;
    let binary = options.driftnet.clone().map_or_else(binary::find, Ok)?;
    let (data, logs) = (&options.data, options.logs.as_ref().unwrap_or(&options.data));
    let earlier = fs::read_to_string(data.join(RUN_FILE)).ok();
    if earlier.is_none() {
        claim(logs)?;
        claim(data)?;
    }
    let operator = Operator::new(&binary, data, &scenario.chart, port.stations())?;
    let factory = Model::factory(scenario.seed, scenario.fleet.model.0);
    if earlier.is_none() {
        room::check_space(scenario, &operator)?;
        seeded::provision(scenario, &operator, &factory)?;
    }
    let (crew, antennas) = Crew::new(scenario, &operator, logs, &factory)?;
    seeded::learn_releases(scenario, &operator, &factory, &crew.inspector)?;

    let mut host = BoatHost { scenario, operator, crew, reporter: Reporter::new(&port)? };
    let Ack { began, now, .. } = host.join()?;
    match &earlier {
        Some(earlier) => {
            ensure!(*earlier == began.to_string(), "{} is from another run; empty it", data.display())
        }
        None => mark_run(data, began)?,
    }
    let tap = host.crew.inspector.wiretap(host.operator.frame_key()?);
    let clock = (Clock::Wall, host.reporter.offset.clone());
    let _sharing = host.share_the_air(&port)?;
    let relay = Relay::start(Arc::new(port), antennas, clock, tap, drop)?;
    let absence = Absence::watch(logs)?;
    if earlier.is_none() && now > JOIN_WINDOW {
        host.log_for_all(wall_clock(), &Happening::Wipe { spares_second: false })?;
    }
    host.start_boats(earlier.map(|_| absence.last_heartbeat))?;
    host.follow(began, absence, &relay)?;
    host.hand_in(relay)
}

impl BoatHost<'_> {
    /// Waits for the hub, which answers once every host is ready.
    fn join(&mut self) -> Result<Ack> {
        let deadline = Instant::now() + self.hub_timeout();
        let mut tries = std::iter::repeat(()).take_while(|()| Instant::now() < deadline);
        let ack = tries.find_map(|()| self.reporter.exchange());
        ack.context("the hub is silent; start `rig` there, with the same scenario, --seed, --set and --hosts")
    }

    /// Joins the boats' counters and gates to the hub's model.
    fn share_the_air(&self, port: &Port) -> io::Result<StopOnDrop> {
        let (port, offset) = (port.with_new_socket()?, self.reporter.offset.clone());
        let ask = move |told| {
            let (asked, mut buffer) = (wall_clock(), [0; BUFFER]);
            port.send(HUB, &Packet::Told { sent: asked, told });
            let answer = std::iter::from_fn(|| port.receive(&mut buffer)).find_map(|it| match it.packet {
                Packet::Readings { sent, readings } if sent == asked => Some(readings),
                _ => None,
            });
            answer.unwrap_or_default()
        };
        let Operator { root, stations, .. } = &self.operator;
        sharing::start(self.scenario, root, stations, move || offset.to_hub(wall_clock()), ask)
    }

    /// `last_heartbeat` is when the host was last known to be running, if it has run before.
    fn start_boats(&mut self, last_heartbeat: Option<Micros>) -> Result<()> {
        if let Some(last_heartbeat) = last_heartbeat {
            self.read_logs()?;
            let died =
                self.reporter.lines.iter().fold(last_heartbeat, |latest, &(at, ..)| latest.max(at + 1));
            self.log_for_all(died, &Happening::PowerCut)?;
            self.read_logs()?;
            // All that the boats ever claimed is checked against what the power loss left, before they can repair it.
            self.crew.inspector.wait();
            self.log_for_all(wall_clock(), &Happening::Start)?;
            let mut latest_first = self.reporter.lines.iter().rev().map(|(.., event)| event);
            if latest_first.find(|event| matches!(event, Happening::Cut | Happening::Heal))
                == Some(&Happening::Cut)
            {
                // The host was cut off when it died, and has just reached the hub.
                self.log_for_all(wall_clock(), &Happening::Heal)?;
            }
        }
        self.operator.boats().for_each(|boat| self.crew.start(boat, &self.operator, Clock::Wall));
        Ok(())
    }

    /// Reports until the run is over.
    fn follow(&mut self, began: Micros, mut absence: Absence, relay: &Relay) -> Result<()> {
        let mut answered = Instant::now();
        while !relay.is_broken() {
            self.read_logs()?;
            let ack = self.reporter.exchange();
            absence.note(ack.is_some())?.iter().try_for_each(|(at, event)| self.log_for_all(*at, event))?;
            let Some(ack) = ack else {
                ensure!(answered.elapsed() < self.hub_timeout(), "the hub has gone");
                continue;
            };
            ensure!(ack.began == began, "the hub has begun another run");
            if ack.is_over {
                break;
            }
            answered = Instant::now();
            if self.reporter.lines.is_empty() {
                thread::sleep(REPORT_INTERVAL);
            }
        }
        Ok(())
    }

    fn hand_in(mut self, relay: Relay) -> Result<()> {
        self.crew.halt(Clock::Wall)?;
        self.reporter.figures = Some(Figures { usage: self.crew.usage(), ..relay.stop()? });
        self.read_logs()?;
        let mut unanswered = 0;
        while self.reporter.figures.is_some() && unanswered < LAST_TRIES {
            unanswered += usize::from(self.reporter.exchange().is_none());
        }
        Ok(())
    }

    fn read_logs(&mut self) -> Result<()> {
        for (time_us, boat, what) in self.crew.take_seen() {
            self.crew[boat].log_seen(time_us, what)?;
        }
        self.reporter.lines.extend(self.crew.take_logged(Clock::Wall)?);
        for release in self.scenario.releases() {
            let held = |boat| ((boat, release.version), self.crew[boat].holds(release.version));
            self.reporter.held.extend(self.operator.boats().map(held));
        }
        Ok(())
    }

    fn log_for_all(&self, time_us: Micros, what: &Happening) -> Result<()> {
        Ok(self.operator.boats().try_for_each(|boat| self.crew[boat].log_seen(time_us, what.clone()))?)
    }

    /// A host may be cut off for any time, but no run is longer than this.
    fn hub_timeout(&self) -> Duration {
        Duration::from_micros(self.scenario.warm_up.0 + self.scenario.limit.0) + 2 * HOST_TIMEOUT
    }
}

/// Marks and syncs the folder, so that the host can be started from it again.
fn mark_run(data: &Path, began: Micros) -> Result<()> {
    fs::write(data.join(RUN_FILE), began.to_string())?;
    Ok(nix::unistd::syncfs(File::open(data)?)?)
}
