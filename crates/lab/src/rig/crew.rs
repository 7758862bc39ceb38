//! The daemons on this machine, and what they did.

use std::{
    collections::BTreeMap,
    mem,
    ops::{Index, IndexMut},
    path::Path,
    sync::Arc,
};

use anyhow::{Context, Result};

use super::{
    clock::Clock,
    daemon::Daemon,
    gpsd::Gpsd,
    inspector::{Finding, Inspector, KnownRelease},
    log::{Entry, Logged},
    operator::{Operator, STATIONS},
    radio::Antennas,
    stand_in::StandIn,
    usage::Usage,
};
use crate::{
    history::Happening,
    model::Model,
    scenario::{Chart, Scenario, Station},
};

pub struct Crew<'a> {
    chart: &'a Chart,
    daemons: BTreeMap<Station, Daemon>,
    idles_workers: bool,
    pub inspector: Inspector,
    pub gpsd: Gpsd,
    /// What has been read from the logs, and not taken yet.
    logged: Vec<Finding>,
    /// What the rig has seen by itself, and not taken yet.
    seen: Vec<Finding>,
}

impl<'a> Crew<'a> {
    /// Configures the operator's stations, which must be provisioned, to use new antennas. They are all down.
    pub fn new(
        scenario: &'a Scenario,
        operator: &Operator,
        logs: &Path,
        factory: &Model,
    ) -> Result<(Self, Arc<Antennas>)> {
        let chart = &scenario.chart;
        let antennas = Antennas::raise(scenario).context("cannot open the radio's sockets")?;
        let gpsd = Gpsd::start(scenario, &operator.stations).context("cannot open the sockets for gpsd")?;
        operator.configure(scenario, &antennas, &gpsd, &StandIn::command_line(scenario)?)?;
        let daemon =
            |station| Ok((station, Daemon::new(station, &logs.join(STATIONS).join(chart.name(station)))?));
        let daemons = operator.stations.iter().copied().map(daemon).collect::<Result<_>>()?;
        let inspector = Inspector::start(chart.stations().map(|station| operator.data(station)).collect())?;
        inspector.publish(KnownRelease::new(operator.trust()?.factory(), Vec::new(), factory)?);
        let idles_workers = operator.has_part_of_a_crowd();
        Ok((
            Self { chart, daemons, idles_workers, inspector, gpsd, logged: Vec::new(), seen: Vec::new() },
            Arc::new(antennas),
        ))
    }

    pub fn start(&mut self, station: Station, operator: &Operator, clock: Clock) {
        if let Err(error) = self[station].start(operator) {
            self.note_exit(station, clock, format!("it could not be started: {error:#}"));
        }
    }

    /// Records that a station is down although the scenario did not ask for that.
    pub fn note_exit(&mut self, station: Station, clock: Clock, reason: String) {
        self.seen.push((clock.now(), station, Happening::Exited { reason }));
    }

    /// Reads the station's log as far as it is written.
    pub fn catch_up(&mut self, station: Station, clock: Clock) -> Result<()> {
        let (wall, known) = (clock.wall(), self.logged.len());
        // The exit is checked before the log is read, so that the daemon's last message is not missed.
        let exit = self[station].exited()?;
        while let Some(Entry { time_us, track, said }) = self[station].next_entry()? {
            if self.idles_workers && matches!(said, Logged::Started) {
                self[station].idle_workers()?;
            }
            self.logged.extend(
                said.happening(self.chart).map(|event| (wall.moment(time_us), station, event.on(track))),
            );
        }
        // The inspector hears of these first, since a later line may excuse the loss of a delta that an earlier one claims.
        for (.., event) in &self.logged[known..] {
            match *event {
                Happening::HeardRollback { version } => self.inspector.roll_back(version),
                Happening::Delivered { version } => self.inspector.supersede(version),
                _ => {}
            }
        }
        self.logged[known..].iter().for_each(|(at, _, event)| self.inspector.note(*at, station, event));
        if let Some(status) = exit {
            let reason = format!("{status}; it last said: {}", self[station].last_message());
            self.note_exit(station, clock, reason);
        }
        Ok(())
    }

    /// What the logs have gained since the last call.
    pub fn take_logged(&mut self, clock: Clock) -> Result<Vec<Finding>> {
        self.catch_up_all(clock)?;
        Ok(mem::take(&mut self.logged))
    }

    /// What the rig has seen for itself since the last call.
    pub fn take_seen(&mut self) -> Vec<Finding> {
        self.seen.drain(..).chain(self.inspector.findings()).collect()
    }

    /// Stops every daemon, and waits for the inspector to check their claims.
    pub fn halt(&mut self, clock: Clock) -> Result<()> {
        // Frozen first, so that none outlives the others by the time that killing them all takes.
        self.daemons.values_mut().for_each(|daemon| daemon.set_paused(true));
        self.catch_up_all(clock)?;
        self.daemons.values_mut().for_each(Daemon::kill);
        self.inspector.wait();
        Ok(())
    }

    pub fn usage(&self) -> BTreeMap<Station, Usage> {
        self.daemons.iter().map(|(&station, daemon)| (station, daemon.usage())).collect()
    }

    fn catch_up_all(&mut self, clock: Clock) -> Result<()> {
        let stations: Vec<_> = self.daemons.keys().copied().collect();
        stations.into_iter().try_for_each(|station| self.catch_up(station, clock))
    }
}

impl Index<Station> for Crew<'_> {
    type Output = Daemon;

    fn index(&self, station: Station) -> &Daemon {
        &self.daemons[&station]
    }
}

impl IndexMut<Station> for Crew<'_> {
    fn index_mut(&mut self, station: Station) -> &mut Daemon {
        self.daemons.get_mut(&station).expect("the station is on this machine")
    }
}
