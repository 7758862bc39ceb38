//! The director's [`Fleet`], made of real processes.

use std::{collections::BTreeMap, sync::Arc, thread};

use anyhow::{Context, Result, bail, ensure};
use driftnet_node::{Settings, Time};
use driftnet_release::{BoatId, Content, TrackName, Trust};
use driftnet_shore::{FleetView, Plan};
use driftnet_store::{Disk, RealDisk};

use super::{
    air::Air,
    attacker::Captured,
    backhaul::Backhaul,
    clock::Clock,
    crew::Crew,
    disks::Disks,
    hosts::{self, Hub, Port},
    inspector::{Finding, KnownRelease},
    operator::{BundleFile, Operator},
    orders::Orders,
    radio::Antennas,
    sharing,
    threads::StopOnDrop,
    timers::{DAEMON_START_TIMEOUT, ETCD_RETRY_INTERVAL, PROCESS_POLL_INTERVAL, RECOVERY_TIMEOUT},
    usage::RigFigures,
};
use crate::{
    director::{Fleet, Given, Tamper},
    history::{Answer, Happening, Life},
    hostile::{Attacker, Charge, Tactic, Tariff},
    misbehaviour::Misbehaviour,
    model::Model,
    radio::Media,
    scenario::{SHORE, Scenario, Station, Version},
    sickness::Sickness,
    units::Micros,
};

/// This machine's stations, with their radio, disks and backhaul. Dropping this ends every process and thread.
pub struct Processes<'a> {
    scenario: &'a Scenario,
    pub clock: Clock,
    crew: Crew<'a>,
    captured: BTreeMap<Station, Captured>,
    antennas: Arc<Antennas>,
    operator: Operator<'a>,
    air: Air,
    _sharing: StopOnDrop,
    backhaul: Backhaul,
    orders: Orders,
    disks: Disks,
    trust: Trust,
    /// Releases that are signed and not yet handed to shore, by version and base.
    packed: BTreeMap<(Version, Version), (BundleFile, KnownRelease)>,
}

impl<'a> Processes<'a> {
    /// Provisions this machine's stations, then starts the clock and the radio. The stations are all down.
    pub fn new(
        scenario: &'a Scenario,
        operator: Operator<'a>,
        factory: &Model,
        port: Option<Port>,
    ) -> Result<Self> {
        match port {
            Some(_) => hosts::provision(scenario, &operator, factory)?,
            None => operator.provision(scenario, factory)?,
        }
        let disks = Disks::new(scenario, &operator);
        let (crew, antennas) = Crew::new(scenario, &operator, &operator.root, factory)?;
        let backhaul = Backhaul::new(scenario, &operator)?;
        let orders = Orders::new(scenario.chart.has_several_shores());
        let tap = crew.inspector.wiretap(operator.frame_key()?);
        let (clock, air) = Air::start(scenario, port, antennas.clone(), tap)?;
        let _sharing =
            sharing::start(scenario, &operator.root, &operator.stations, move || clock.now(), air.asker())?;
        let trust = operator.trust()?;
        Ok(Self {
            scenario,
            clock,
            crew,
            captured: BTreeMap::new(),
            antennas,
            operator,
            air,
            _sharing,
            backhaul,
            orders,
            disks,
            trust,
            packed: BTreeMap::new(),
        })
    }

    pub fn start_all(&mut self) {
        for station in self.operator.stations.clone() {
            self.set_life(station, Life::Down, Life::Awake);
        }
    }

    /// Moves the stations' receivers to where the radio has the stations.
    pub fn place_receivers(&self) {
        self.air.with_media(|media| self.crew.gpsd.place(media.first().points()));
    }

    pub fn radio_is_broken(&self) -> bool {
        self.air.is_broken()
    }

    /// The dashboard's address, once shore serves it.
    pub fn dashboard(&self) -> Option<String> {
        self.crew[SHORE].is_listening().then(|| self.operator.dashboard().ok()).flatten()
    }

    pub fn force_a_killed_etcd(&self) {
        self.backhaul.etcd.iter().for_each(|etcd| etcd.kill_before_forcing());
    }

    pub fn held_share(&self, station: Station, version: Version) -> f64 {
        match self.air.hub() {
            Some(hub) if !self.scenario.chart.is_shore(station) => hub.held_share(station, version),
            _ => self.crew[station].holds(version),
        }
    }

    /// Everything that has happened since the last call.
    pub fn take_news(&mut self) -> Result<Vec<Finding>> {
        let mut news = self.crew.take_logged(self.clock)?;
        news.extend(self.crew.take_seen());
        news.extend(self.air.hub().into_iter().flat_map(Hub::take_news));
        Ok(news)
    }

    /// Stops every daemon, and returns the last of the news.
    pub fn halt(&mut self) -> Result<Vec<Finding>> {
        self.crew.halt(self.clock)?;
        self.air.hub().into_iter().for_each(Hub::end);
        self.take_news()
    }

    pub fn into_figures(self) -> Result<RigFigures> {
        self.air.stop(self.scenario, self.crew.usage())
    }

    /// Hands the station's keys, disk and address to an attacker.
    fn capture(&mut self, station: Station, tactic: Tactic, charge: Charge) -> Result<()> {
        let (key, licence, contents) = self.operator.keys_and_contents(station)?;
        let settings = Settings {
            id: BoatId(station.try_into()?),
            key,
            licence,
            frame_key: self.operator.frame_key()?,
            radios: self.scenario.setups(station),
            sample_every: Default::default(),
            may_switch: Vec::new(),
            retention: driftnet_node::Retention::BOAT,
            seed: self.scenario.seed ^ station as u64,
        };
        let tariff = Tariff::new(charge, &self.scenario.radio);
        let attacker = Attacker::new(tactic, tariff, settings, contents, Time(self.clock.now()));
        let (antennas, fix) = (self.antennas.clone(), self.crew.gpsd.tap(station));
        self.captured.insert(station, Captured::start(attacker, station, antennas, fix, self.clock)?);
        Ok(())
    }

    /// Waits until the station can take a command. One that is down or paused refuses.
    fn await_ready(&mut self, station: Station) -> Result<()> {
        let (name, deadline) = (self.scenario.chart.name(station), self.clock.now() + DAEMON_START_TIMEOUT);
        while self.clock.now() < deadline {
            self.crew.catch_up(station, self.clock)?;
            ensure!(self.crew[station].is_awake(), "{name} is down or paused");
            if self.crew[station].is_listening() {
                return Ok(());
            }
            thread::sleep(PROCESS_POLL_INTERVAL);
        }
        bail!("{name} has not finished starting")
    }
}

impl Fleet for Processes<'_> {
    fn now(&self, _: Micros) -> Micros {
        self.clock.now()
    }

    fn with_media<T>(&mut self, act: impl FnOnce(&mut Media) -> T) -> T {
        self.air.with_media(act)
    }

    fn prepare(&mut self, via: Station, version: Version, base: Version, model: &Model) -> Result<()> {
        if self.packed.contains_key(&(version, base)) {
            return Ok(());
        }
        self.await_ready(via)?;
        let bundle = self.operator.pack(via, self.scenario.track_of(version), version, base, model)?;
        let contents = self.operator.read(&bundle, &self.trust)?;
        let manifest = contents.records.first().context("the bundle is empty")?;
        let chunks = contents.chunks.iter().map(|chunk| chunk.bytes.clone()).collect();
        let Content::Release(release) = &manifest.content else { bail!("the bundle has no manifest") };
        self.packed.insert((version, base), (bundle, KnownRelease::new(release, chunks, model)?));
        Ok(())
    }

    fn publish(
        &mut self,
        given: Given,
        version: Version,
        base: Version,
        _: &Model,
        _: &[Station],
    ) -> Result<()> {
        let (bundle, truth) = self.packed.remove(&(version, base)).expect("a release is prepared first");
        self.await_ready(given.via)?;
        self.crew.inspector.publish(truth);
        self.orders.follow(given, self.operator.publish(given.via, &bundle)?)
    }

    fn sicken(&mut self, version: Version, sickness: Sickness) -> Result<()> {
        self.operator.sicken(version, &sickness)
    }

    fn set_weather(&mut self, boat: Station, by: f64, over: Micros) -> Result<()> {
        super::health::set_weather(&self.operator.folder(boat), by, over)
    }

    fn misbehave(&mut self, boat: Station, misbehaviour: Misbehaviour) -> Result<()> {
        self.operator.misbehave(boat, misbehaviour)
    }

    fn stage(&mut self, given: Given, version: Version, percent: f64, step_back: bool) -> Result<()> {
        self.await_ready(given.via)?;
        self.orders.follow(
            given,
            self.operator.stage(given.via, self.scenario.track_of(version), version, percent, step_back)?,
        )
    }

    fn rollout(&mut self, given: Given, version: Version, plan: Plan) -> Result<()> {
        self.await_ready(given.via)?;
        self.orders
            .follow(given, self.operator.rollout(given.via, self.scenario.track_of(version), version, &plan)?)
    }

    fn pause_rollout(&mut self, given: Given, version: Version) -> Result<()> {
        self.orders.follow(given, self.operator.pause(given.via, self.scenario.track_of(version), version)?)
    }

    /// An operator first waits until `status` has no warning that it may be old.
    fn resume_rollout(&mut self, given: Given, version: Version) -> Result<()> {
        let deadline = self.clock.now() + RECOVERY_TIMEOUT;
        while !self.view_from(given.via).is_ok_and(|view| view.may_be_old.is_none()) {
            ensure!(self.clock.now() < deadline, "the shore has not become current");
            thread::sleep(ETCD_RETRY_INTERVAL);
        }
        self.orders.follow(given, self.operator.resume(given.via, self.scenario.track_of(version), version)?)
    }

    fn instruct(&mut self, given: Given, order: driftnet_shore::Order) -> Result<()> {
        let driftnet_shore::Order::Air { allowance, length } = order else {
            anyhow::bail!("only `sim` can hold boats, or fetch their logs")
        };
        self.orders.follow(given, self.operator.order_deliveries(given.via, allowance, length)?)
    }

    fn rollback(&mut self, version: Version, via: Station) -> Result<()> {
        self.await_ready(via)?;
        // A shore knows every release. If none is up, the operator must go by what the boat knows.
        let signer = self
            .scenario
            .chart
            .shores()
            .filter(|_| !self.scenario.chart.is_shore(via))
            .find(|&shore| self.await_ready(shore).is_ok())
            .unwrap_or(via);
        let bundle = self.operator.sign_rollback(self.scenario.track_of(version), version, signer)?;
        self.crew.inspector.roll_back(version);
        self.operator.import(&bundle, via)
    }

    fn take_answers(&mut self) -> Vec<(Micros, Given, Answer)> {
        self.orders.take_answers(self.clock)
    }

    fn view_from(&mut self, shore: Station) -> Result<FleetView> {
        self.await_ready(shore)?;
        let mut view = self.operator.view_from(shore, TrackName::DEFAULT)?;
        for track in self.scenario.other_tracks() {
            view.audit.extend(
                self.operator.view_from(shore, track)?.audit.into_iter().filter(|it| it.track == track),
            );
        }
        Ok(view)
    }

    fn set_backhaul_side(&mut self, stations: &[Station], side: usize) {
        self.backhaul.wires.set_side(stations, side);
    }

    fn destroy(&mut self, station: Station) {
        self.backhaul.etcd.iter().for_each(|etcd| etcd.lose_disk(station));
    }

    fn set_life(&mut self, station: Station, from: Life, to: Life) {
        // A log that cannot be read now cannot be read by `take_news` either, which ends the run.
        let _ = self.crew.catch_up(station, self.clock);
        if let Some(Err(error)) = self.backhaul.etcd.as_ref().map(|etcd| etcd.set_life(station, to)) {
            let reason = format!("its etcd member failed: {error:#}");
            self.crew.note_exit(station, self.clock, reason);
        }
        match (from, to) {
            (_, Life::Down) => {
                self.crew[station].kill();
                self.crew.inspector.note(self.clock.now(), station, &Happening::Kill);
            }
            (_, Life::Hostile { tactic, charge, acting }) => {
                self.crew[station].kill();
                self.captured.remove(&station);
                if acting && let Err(error) = self.capture(station, tactic, charge) {
                    let reason = format!("it could not be captured: {error:#}");
                    self.crew.note_exit(station, self.clock, reason);
                }
            }
            (Life::Down, _) => self.crew.start(station, &self.operator, self.clock),
            _ => self.crew[station].set_paused(to == Life::Paused),
        }
    }

    fn disk(&self, station: Station) -> Arc<dyn Disk> {
        Arc::new(RealDisk::new(self.operator.data(station)))
    }

    fn can(&self, tamper: &Tamper) -> Result<()> {
        self.disks.can(tamper)
    }

    fn tamper(&mut self, station: Station, tamper: Tamper) -> Result<()> {
        self.crew.catch_up(station, self.clock)?;
        self.crew.inspector.allow_for(station, &tamper);
        if tamper.replaces_data() {
            self.crew[station].forget();
            self.backhaul.etcd.iter().for_each(|etcd| etcd.lose_disk(station));
        }
        // A copy of a folder that is being written to could hold what no crash would leave.
        let freeze = tamper == Tamper::Snapshot && self.crew[station].is_awake();
        let mut set_paused = |paused| freeze.then(|| self.crew[station].set_paused(paused));
        set_paused(true);
        let outcome = self.disks.tamper(station, tamper);
        set_paused(false);
        outcome
    }

    fn holds(&mut self, station: Station, version: Version) -> f64 {
        self.held_share(station, version)
    }
}
