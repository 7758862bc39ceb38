//! The director's [`Fleet`], made of real processes.

use std::{collections::BTreeMap, sync::Arc, thread, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use driftnet_node::{Role, Settings, Time, shore::Plan};
use driftnet_release::{BoatId, Content, Trust};
use driftnet_store::{Disk, RealDisk};

use super::{
    attacker::Captured,
    audit::{Audit, Finding, Truth},
    clock::Clock,
    daemon::Daemon,
    disks::Disks,
    log::Entry,
    operator::{Operator, Parcel},
    radio::{Antennas, LiveRadio},
    stand_in::StandIn,
    usage::RigFigures,
};
use crate::{
    director::{Fleet, Tamper},
    history::{Happening, Life},
    hostile::{Attacker, Tactic},
    model::Model,
    radio::Medium,
    scenario::{SHORE, Scenario, Station, Version},
    sickness::Sickness,
    units::{MINUTE, Micros},
};

/// For a daemon to open its sockets. It takes milliseconds, unless a thousand others are starting too.
const START_PATIENCE: Micros = MINUTE;
const START_LOOK_EVERY: Duration = Duration::from_millis(2);

/// Dropping it ends every process and thread.
pub struct Processes<'a> {
    scenario: &'a Scenario,
    pub clock: Clock,
    daemons: Vec<Daemon>,
    captured: BTreeMap<Station, Captured>,
    antennas: Arc<Antennas>,
    operator: Operator<'a>,
    radio: LiveRadio,
    audit: Audit,
    disks: Disks,
    trust: Trust,
    /// Releases that are signed and not yet handed to shore, by version and base.
    packed: BTreeMap<(Version, Version), (Parcel, Truth)>,
    /// What has happened and is not in the history yet.
    news: Vec<Finding>,
}

impl<'a> Processes<'a> {
    /// Provisions every station, then starts the clock and the radio. The stations are all down.
    pub fn new(scenario: &'a Scenario, operator: Operator<'a>, factory: &Model) -> Result<Self> {
        let stations = scenario.chart.stations();
        let antennas = Arc::new(Antennas::raise(stations.len()).context("cannot open the radio's sockets")?);
        operator.provision(factory)?;
        operator.configure(scenario, &antennas, &StandIn::command_line(scenario)?)?;
        let daemons =
            stations.clone().map(|station| Daemon::new(station, &operator)).collect::<Result<_, _>>()?;
        let trust = operator.trust()?;
        let disks = Disks::new(scenario, &operator);
        let audit = Audit::start(stations.map(|station| operator.data(station)).collect())?;
        audit.publish(Truth::new(trust.factory(), Vec::new(), factory)?);
        let clock = Clock::start();
        let radio =
            LiveRadio::start(scenario, antennas.clone(), clock, audit.wiretap(operator.frame_key()?))?;
        let (captured, packed, news) = Default::default();
        Ok(Self {
            scenario,
            clock,
            daemons,
            captured,
            antennas,
            operator,
            radio,
            audit,
            disks,
            trust,
            packed,
            news,
        })
    }

    pub fn radio_is_broken(&self) -> bool {
        self.radio.is_broken()
    }

    /// Its address, once shore serves it.
    pub fn dashboard(&self) -> Option<String> {
        self.daemons[SHORE].is_listening().then(|| self.operator.dashboard().ok()).flatten()
    }

    pub fn held_share(&self, station: Station, version: Version) -> f64 {
        self.daemons[station].holds(version)
    }

    /// Everything that has happened since the last call.
    pub fn take_news(&mut self) -> Result<Vec<Finding>> {
        self.scenario.chart.stations().try_for_each(|station| self.catch_up(station))?;
        Ok(self.news.drain(..).chain(self.audit.findings()).collect())
    }

    /// Stops every daemon, and returns the last of the news.
    pub fn halt(&mut self) -> Result<Vec<Finding>> {
        // Frozen first, so that none outlives the others by the time that killing them all takes.
        self.daemons.iter_mut().for_each(|daemon| daemon.set_paused(true));
        let news = self.take_news()?;
        self.daemons.iter_mut().for_each(Daemon::kill);
        Ok(news.into_iter().chain(self.audit.finish()).collect())
    }

    pub fn into_figures(self) -> Result<RigFigures> {
        let names =
            self.scenario.chart.stations().map(|station| self.scenario.chart.name(station).to_owned());
        Ok(RigFigures::new(self.radio.stop()?, names.zip(self.daemons.iter().map(Daemon::usage)).collect()))
    }

    fn catch_up(&mut self, station: Station) -> Result<()> {
        let (daemon, wall) = (&mut self.daemons[station], self.clock.wall());
        // Before the log is read, so that its last words are in it.
        let exit = daemon.exited()?;
        while let Some(Entry { time_us, said }) = daemon.next_entry()? {
            if let Some(event) = said.happening(&self.scenario.chart) {
                if let Happening::HeardRollback { version } = event {
                    self.audit.roll_back(version);
                }
                self.audit.note(wall.moment(time_us), station, &event);
                self.news.push((wall.moment(time_us), station, event));
            }
        }
        if let Some(status) = exit {
            let reason = format!("{status}; it last said: {}", daemon.last_words());
            self.news.push((self.clock.now(), station, Happening::Exited { reason }));
        }
        Ok(())
    }

    /// Hands the station's keys, disk and address to an attacker.
    fn capture(&mut self, station: Station, tactic: Tactic) -> Result<()> {
        let (key, licence, contents) = self.operator.loot(station)?;
        let settings = Settings {
            id: BoatId(station.try_into()?),
            key,
            licence,
            frame_key: self.operator.frame_key()?,
            radio: self.scenario.radio.as_told(),
            role: Role::Boat { sample_every: None },
            upkeep: driftnet_node::Upkeep::BOAT,
            seed: self.scenario.seed ^ station as u64,
        };
        let attacker = Attacker::new(tactic, settings, contents, Time(self.clock.now()));
        self.captured.insert(station, Captured::start(attacker, station, self.antennas.clone(), self.clock)?);
        Ok(())
    }

    /// Waits until the station can take a command. One that is down or paused refuses.
    fn reach(&mut self, station: Station) -> Result<()> {
        let (name, deadline) = (self.scenario.chart.name(station), self.clock.now() + START_PATIENCE);
        while self.clock.now() < deadline {
            self.catch_up(station)?;
            ensure!(self.daemons[station].is_awake(), "{name} is down or paused");
            if self.daemons[station].is_listening() {
                return Ok(());
            }
            thread::sleep(START_LOOK_EVERY);
        }
        bail!("{name} has not finished starting")
    }
}

impl Fleet for Processes<'_> {
    fn now(&self, _: Micros) -> Micros {
        self.clock.now()
    }

    fn with_medium<T>(&mut self, act: impl FnOnce(&mut Medium) -> T) -> T {
        act(self.radio.model().medium())
    }

    fn prepare(&mut self, version: Version, base: Version, model: &Model) -> Result<()> {
        if self.packed.contains_key(&(version, base)) {
            return Ok(());
        }
        self.reach(SHORE)?;
        let parcel = self.operator.pack(version, base, model)?;
        let bundle = self.operator.read(&parcel, &self.trust)?;
        let manifest = bundle.records.first().context("the parcel is empty")?;
        let chunks = bundle.chunks.iter().map(|chunk| chunk.bytes.clone()).collect();
        let Content::Release(release) = &manifest.content else { bail!("the parcel has no manifest") };
        self.packed.insert((version, base), (parcel, Truth::new(release, chunks, model)?));
        Ok(())
    }

    fn publish(&mut self, version: Version, base: Version, _: &Model, _: bool) -> Result<()> {
        let (parcel, truth) = self.packed.remove(&(version, base)).expect("a release is prepared first");
        self.reach(SHORE)?;
        self.audit.publish(truth);
        self.operator.import(&parcel, SHORE)
    }

    fn sicken(&mut self, version: Version, sickness: Sickness) -> Result<()> {
        self.operator.sicken(version, &sickness)
    }

    fn stage(&mut self, version: Version, percent: f64) -> Result<()> {
        self.reach(SHORE)?;
        self.operator.stage(version, percent)
    }

    fn rollout(&mut self, version: Version, plan: Plan) -> Result<()> {
        self.reach(SHORE)?;
        self.operator.rollout(version, &plan)
    }

    fn rollback(&mut self, version: Version, via: Station) -> Result<()> {
        self.reach(via)?;
        // Shore knows every release. Without it the operator must go by what the boat knows.
        let signer = if self.reach(SHORE).is_ok() { SHORE } else { via };
        let parcel = self.operator.sign_rollback(version, signer)?;
        self.audit.roll_back(version);
        self.operator.import(&parcel, via)
    }

    fn set_life(&mut self, station: Station, from: Life, to: Life) {
        // A log that cannot be read now cannot be read by `take_news` either, which ends the run.
        let _ = self.catch_up(station);
        let daemon = &mut self.daemons[station];
        match (from, to) {
            (_, Life::Down) => {
                daemon.kill();
                self.audit.note(self.clock.now(), station, &Happening::Kill);
            }
            (_, Life::Hostile { tactic, acting }) => {
                daemon.kill();
                self.captured.remove(&station);
                if acting && let Err(error) = self.capture(station, tactic) {
                    let reason = format!("it could not be captured: {error:#}");
                    self.news.push((self.clock.now(), station, Happening::Exited { reason }));
                }
            }
            (Life::Down, _) => {
                if let Err(error) = daemon.start(&self.operator) {
                    let reason = format!("it could not be started: {error:#}");
                    self.news.push((self.clock.now(), station, Happening::Exited { reason }));
                }
            }
            _ => daemon.set_paused(to == Life::Paused),
        }
    }

    fn disk(&self, station: Station) -> Arc<dyn Disk> {
        Arc::new(RealDisk::new(self.operator.data(station)))
    }

    fn can(&self, tamper: &Tamper) -> Result<()> {
        self.disks.can(tamper)
    }

    fn tamper(&mut self, station: Station, tamper: Tamper) -> Result<()> {
        self.catch_up(station)?;
        self.audit.allow_for(station, &tamper);
        if matches!(tamper, Tamper::Restore | Tamper::Wipe) {
            self.daemons[station].forget();
        }
        // A copy of a folder that is being written to could hold what no crash would leave.
        let freeze = tamper == Tamper::Snapshot && self.daemons[station].is_awake();
        let mut set_paused = |paused| freeze.then(|| self.daemons[station].set_paused(paused));
        set_paused(true);
        let outcome = self.disks.tamper(station, tamper);
        set_paused(false);
        outcome
    }

    fn holds(&mut self, station: Station, version: Version) -> f64 {
        self.held_share(station, version)
    }
}
