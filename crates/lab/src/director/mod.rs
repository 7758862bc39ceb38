//! Plays a scenario on a [`Fleet`], the same way for the simulator and the rig: fires its events, keeps the
//! history, and decides when the run is over.

mod blame;
mod company;
mod copies;
mod disks;
mod events;
mod knowledge;
mod orders;
mod select;
mod settled;
mod tracks;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use anyhow::{Result, bail};
use driftnet_release::TrackName;
use driftnet_shore::{FleetView, Plan};
use driftnet_store::Disk;

pub(crate) use self::knowledge::Knowledge;
use self::{company::Company, events::Progress, settled::Review};
pub use self::{disks::Tamper, orders::Given};
use crate::{
    checker::Logs,
    history::{Answer, Happening, Life, Line, of_track},
    misbehaviour::Misbehaviour,
    model::Model,
    moment::Reply,
    radio::Media,
    report::{Ending, RadioFigures, Report},
    scenario::{SHORE, Scenario, Station, Version},
    seed::{Dice, dice},
    sickness::Sickness,
    units::{Micros, SECOND},
};

/// How often the director looks at whether the fleet has settled. It also looks after every event.
const REVIEW_EVERY: Micros = SECOND;

/// The boats and the shore station, real or simulated. An error is the system's refusal to sign: the event
/// is listed as unmet, and the run goes on.
pub trait Fleet {
    /// Lends the radios' media, with their time brought up to the present.
    fn with_media<T>(&mut self, act: impl FnOnce(&mut Media) -> T) -> T;

    /// The present, during a step that began at `step`. A real fleet's commands take time.
    fn now(&self, step: Micros) -> Micros {
        step
    }

    /// Whatever must be done before a release can be published, and is no part of its time.
    fn prepare(&mut self, _via: Station, _version: Version, _base: Version, _model: &Model) -> Result<()> {
        Ok(())
    }

    /// Signs a release at shore. The detectors of the boats that it is `refused_by` must fail to load it.
    fn publish(
        &mut self,
        given: Given,
        version: Version,
        base: Version,
        model: &Model,
        refused_by: &[Station],
    ) -> Result<()>;

    /// Says what a version that is about to be published does to the boats' health.
    fn sicken(&mut self, version: Version, sickness: Sickness) -> Result<()>;

    /// Replaces what the weather adds to the boat's scores, by a ramp that begins now.
    fn set_weather(&mut self, boat: Station, by: f64, over: Micros) -> Result<()>;

    /// Makes a station's wall clock jump. Real daemons share their host's clock, which stays as it is.
    fn skew(&mut self, _station: Station, _by: crate::units::Shift) {}

    /// Sets how the boat's detector takes the commands that begin from now on.
    fn misbehave(&mut self, _boat: Station, _misbehaviour: Misbehaviour) -> Result<()> {
        bail!("no host can reach another's detectors")
    }

    /// Gives the publisher's own orders to stage the version to [`OVERREACH`](crate::checker::OVERREACH). Their answers
    /// are ignored, since the history shows what came of them.
    fn overreach(&mut self, _via: Station, _version: Version) -> Result<()> {
        bail!("only `sim` tells people apart")
    }

    /// Sets what the boat's `may_switch` command does from now on.
    fn set_reply(&mut self, _boat: Station, _reply: Reply) -> Result<()> {
        bail!("only in `sim` have boats a `may_switch` command")
    }

    /// Orders shore to sign a stage. Shore itself says whom that includes.
    fn stage(&mut self, given: Given, version: Version, percent: f64, step_back: bool) -> Result<()>;

    /// Orders shore to walk these stages by itself.
    fn rollout(&mut self, given: Given, version: Version, plan: Plan) -> Result<()>;

    fn pause_rollout(&mut self, given: Given, version: Version) -> Result<()>;

    fn resume_rollout(&mut self, given: Given, version: Version) -> Result<()>;

    /// How the orders that were accepted above have ended since the last call, and when.
    fn take_answers(&mut self) -> Vec<(Micros, Given, Answer)>;

    /// What a shore that is awake knows of the default track, with the audit log of every track.
    fn view_from(&mut self, shore: Station) -> Result<FleetView>;

    /// Lets these stations reach, over the backhaul, only those that are on the same side. All begin on side 0.
    fn set_backhaul_side(&mut self, stations: &[Station], side: usize);

    /// Does away with the disks of a station that is down for good.
    fn destroy(&mut self, station: Station);

    /// Signs a rollback, and hands it to that station alone.
    fn rollback(&mut self, version: Version, via: Station) -> Result<()>;

    /// Replaces the root, release and rollout keys, by way of that station.
    fn rotate(&mut self, _via: Station) -> Result<()> {
        bail!("only `sim` can rotate keys")
    }

    /// Takes the station's records for the next rotation.
    fn export(&mut self, _from: Station) -> Result<()> {
        bail!("only `sim` can rotate keys")
    }

    /// What a shore says of the orders in force.
    fn inspect(&mut self, _shore: Station) -> Result<crate::checker::Standing> {
        bail!("only `sim` can inspect a shore")
    }

    /// Lets a shore that was restored or replaced go on without the word of most boats.
    fn vouch(&mut self, _via: Station) -> Result<()> {
        bail!("only `sim` can vouch for a shore")
    }

    /// Orders a hold, asks for logs, or gives an order about the air.
    fn instruct(&mut self, given: Given, order: driftnet_shore::Order) -> Result<()>;

    /// Shuts these boats out and replaces the frame key, by way of shore.
    fn revoke(&mut self, _via: Station, _boats: &[Station]) -> Result<()> {
        bail!("only `sim` can revoke boats")
    }

    /// Starts a `hull` that is down on a copy of all of a boat's folders. Nothing that it does goes into the history.
    fn start_clone(&mut self, _boat: Station, _hull: Station) -> Result<()> {
        bail!("only `sim` can clone a boat")
    }

    /// Takes the boat's clones off the air.
    fn lose_clones(&mut self, _boat: Station) {}

    /// Kills, starts, pauses, resumes or captures a station. `from` and `to` always differ.
    fn set_life(&mut self, station: Station, from: Life, to: Life);

    /// A station's data folder, to look at.
    fn disk(&self, station: Station) -> Arc<dyn Disk>;

    /// Says why not, if it cannot do this.
    fn can(&self, _tamper: &Tamper) -> Result<()> {
        Ok(())
    }

    fn tamper(&mut self, station: Station, tamper: Tamper) -> Result<()>;

    /// Whether a station that is up is known to be without the version's manifest.
    fn lacks_manifest(&self, _station: Station, _version: Version) -> bool {
        false
    }

    /// The share of the version's delta that an awake station holds.
    fn holds(&mut self, station: Station, version: Version) -> f64;
}

/// All times are counted from the start of the warm-up, when every station is started.
///
/// Pass on what the boats do with [`record`](Self::record), and call [`step`](Self::step) at the moment
/// that it last asked for (or any other), until it says that the run is over. Then
/// [`check_orders`](Self::check_orders) while the stations still run, and [`finish`](Self::finish).
pub struct Director<'a> {
    scenario: &'a Scenario,
    models: BTreeMap<(TrackName, Version), Model>,
    sicknesses: BTreeMap<Version, Sickness>,
    history: Vec<Line>,
    /// The default track's, which also answers whatever is asked about a whole station.
    knowledge: Knowledge,
    other_tracks: Vec<Knowledge>,
    company: Company,
    clones: copies::Clones,
    /// In step with the scenario's events.
    events: Vec<Progress>,
    refusals: Vec<String>,
    /// When a stage was last ordered, until shore has signed it.
    staging_since: Option<Micros>,
    dice: Dice,
    hops: Option<usize>,
    next_review: Micros,
    settled_since: Option<Micros>,
    /// How much the boats with no holder in reach held between them at the last review.
    stranded_hold: f64,
    /// As of the last review.
    out_of_reach: BTreeSet<Station>,
}

pub struct Outcome {
    pub report: Report,
    pub history: Vec<Line>,
}

impl<'a> Director<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        let mut director = Self {
            scenario,
            models: BTreeMap::new(),
            sicknesses: BTreeMap::new(),
            history: Vec::new(),
            knowledge: Knowledge::new(scenario, TrackName::DEFAULT),
            other_tracks: scenario.other_tracks().map(|track| Knowledge::new(scenario, track)).collect(),
            company: Company::default(),
            clones: Default::default(),
            events: vec![Progress::default(); scenario.events.len()],
            refusals: Vec::new(),
            staging_since: None,
            dice: dice(scenario.seed, "selectors", 0),
            hops: None,
            next_review: 0,
            settled_since: None,
            stranded_hold: 0.0,
            out_of_reach: BTreeSet::new(),
        };
        scenario.tracks().for_each(|track| director.install(track));
        director
    }

    /// Version 1, to install on every station.
    pub fn factory(&self) -> &Model {
        self.factory_of(TrackName::DEFAULT)
    }

    /// Adds a line to the history. Lines may come a little late, but each station's must come in order.
    pub fn record(&mut self, at: Micros, station: Station, event: Happening) {
        let (track, event) = match event {
            Happening::OnTrack { track, event } => (track, *event),
            event => (event.version().map(|it| self.track_of(it).track).unwrap_or_default(), event),
        };
        match event {
            _ if self.tracks().any(|it| it.is_repeat(&self.scenario.chart, &event)) => return,
            Happening::SentBad { .. } if self.knowledge.stations[station].life.is_hostile() => return,
            Happening::Stage { .. } => self.staging_since = None,
            Happening::HeardRollback { version }
                if self.scenario.chart.is_shore(station)
                    && !self.knowledge.rollbacks.contains_key(&version) =>
            {
                let via = self.scenario.chart.name(station).to_owned();
                self.record(at, SHORE, Happening::Rollback { version, via });
            }
            _ => {}
        }
        if matches!(event, Happening::Stage { .. } | Happening::Rollback { .. }) {
            self.settled_since = None;
        }
        if event.stops() {
            self.company.watch(station, self.rollbacks_at(station));
        }
        let chart = &self.scenario.chart;
        for knowledge in self.tracks_mut().filter(|it| it.track == track || !event.is_about_a_track()) {
            knowledge.note(chart, at, station, &event);
        }
        let boat = self.scenario.chart.name(station).to_owned();
        let stops = event.stops();
        self.history.push(Line { t: self.since_zero(at), boat, track, event });
        if stops && !self.rollbacks_at(station).is_empty() {
            self.drop_unsaved_rollbacks(station);
        }
    }

    /// A daemon has ended, and with it any rollback that its disk would not take. If one was saved after all, the next
    /// start says so.
    fn drop_unsaved_rollbacks(&mut self, station: Station) {
        let name = self.scenario.chart.name(station);
        let lines: Vec<_> = self.history.iter().filter(|line| line.boat == name).cloned().collect();
        for knowledge in self.tracks_mut() {
            let lines = of_track(&lines, knowledge.track);
            let logs = Logs::new(&lines);
            knowledge.lose_rollbacks(station, |version| logs.boats[name].never_saved(version));
        }
    }

    /// Does what is due. Returns when to call again at the latest, or `None` when the run is over.
    pub fn step(&mut self, now: Micros, fleet: &mut impl Fleet) -> Option<Micros> {
        self.hops.get_or_insert_with(|| fleet.with_media(|media| media.hops()));
        self.take_answers(fleet);
        let limit = self.scenario.warm_up.0 + self.scenario.limit.0;
        if self.fire_due(now.min(limit), fleet) || now >= self.next_review.min(limit) {
            self.review(now, fleet);
            self.watch_clones(now, fleet);
            self.next_review = now + REVIEW_EVERY;
        }
        let quiet_since =
            self.settled_since.zip(self.last_event()).map(|(settled, event)| settled.max(event));
        let quiet_since = quiet_since.filter(|_| {
            self.tracks().all(|it| it.rollout.is_none() && it.held_back.is_none() && !it.confirming)
        });
        let end = quiet_since.map_or(limit, |since| limit.min(since + self.scenario.settling_time()));
        (now < end).then(|| self.next_due(now).min(self.next_review).min(end))
    }

    /// In the order recorded, which is not quite the order of time.
    pub(crate) fn history(&self) -> &[Line] {
        &self.history
    }

    pub(crate) fn knowledge(&self) -> &Knowledge {
        &self.knowledge
    }

    /// One line on how far the run has come.
    pub fn progress(&self, now: Micros) -> String {
        let others: String = self.other_tracks.iter().map(|it| format!(". {}: {it}", it.track)).collect();
        format!("{:.0} s: {}{others}", self.since_zero(now), self.knowledge)
    }

    pub fn finish(mut self, now: Micros, fleet: &mut impl Fleet) -> Outcome {
        self.record(now, SHORE, Happening::End);
        self.history.sort_by(|a, b| a.t.total_cmp(&b.t));
        let last_event = self.events.iter().filter_map(|event| event.fired).max();
        let name = |boat| self.scenario.chart.name(boat).to_owned();
        let drowned = fleet.with_media(|media| media.first().drowned()).into_iter();
        let ending = Ending {
            hops: self.hops.unwrap_or(0),
            air: fleet.with_media(|media| media.air_use(self.scenario.total_delta())),
            radios: fleet.with_media(|media| RadioFigures::of_each(self.scenario, media)),
            drowned: drowned.map(name).collect(),
            out_of_reach: self.out_of_reach.iter().copied().map(name).collect(),
            settled_after: self
                .settled_since
                .map(|since| since.saturating_sub(last_event.unwrap_or(self.scenario.warm_up.0))),
            unmet: self.unfired().chain(self.refusals.iter().cloned()).collect(),
            sicknesses: self.sicknesses,
        };
        Outcome { report: Report::new(self.scenario, &self.history, ending), history: self.history }
    }

    fn review(&mut self, now: Micros, fleet: &mut impl Fleet) {
        let disks: Vec<_> = (0..self.knowledge.stations.len()).map(|station| fleet.disk(station)).collect();
        for knowledge in self.tracks_mut() {
            knowledge.clear_old_deltas(|station| disks::deltas_on(&*disks[station]));
            knowledge.find_orphans(|station, version| fleet.lacks_manifest(station, version));
        }
        let review = fleet.with_media(|media| {
            let mut review = Review { settled: true, ..Review::default() };
            self.tracks().for_each(|track| settled::review(track, media, &disks, &mut review));
            media.of(None).for_each(|it| it.set_counting(review.delta_moving));
            review
        });
        let mut company = std::mem::take(&mut self.company);
        let changes = fleet.with_media(|media| company.changes(self, media));
        self.company = company;
        for (station, near) in changes {
            let stations = near.into_iter().map(|near| self.scenario.chart.name(near).to_owned()).collect();
            self.record(fleet.now(now), station, Happening::InRange { stations });
        }
        // Boats may hold a whole delta between them though none has all of it. Then it can still reach them.
        let hold = review.stranded.iter().map(|&(boat, version)| fleet.holds(boat, version)).sum();
        self.out_of_reach = review.out_of_reach;
        let still_gaining = hold > std::mem::replace(&mut self.stranded_hold, hold);
        self.settled_since = (review.settled && !still_gaining && !self.is_staging(now))
            .then(|| self.settled_since.unwrap_or(now));
    }

    pub(crate) fn since_zero(&self, at: Micros) -> f64 {
        (at as f64 - self.scenario.warm_up.0 as f64) / SECOND as f64
    }
}
