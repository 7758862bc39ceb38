//! The state of the fleet, as the history so far tells it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    ops::Range,
};

use driftnet_release::{Charter, TrackName};
use driftnet_shore::{AuditAction, Doubt, Verdict};

use super::blame::Blame;
use crate::{
    history::{Happening, Life, Memory},
    scenario::{Chart, FACTORY, Rot, SHORE, Scenario, Station, Version},
    units::Micros,
};

pub(crate) struct Knowledge {
    pub track: TrackName,
    /// The boats that run the track.
    pub runners: BTreeSet<Station>,
    pub stations: Vec<State>,
    /// Those of the stations that are not shores.
    pub boats: Range<Station>,
    /// The stations on the backhaul. Those with the same number reach each other.
    pub backhaul_sides: BTreeMap<Station, usize>,
    pub destroyed: BTreeSet<Station>,
    pub releases: BTreeMap<Version, Release>,
    /// Each rolled-back version, and the stations that its rollback was handed to.
    pub rollbacks: BTreeMap<Version, Vec<Station>>,
    /// The version whose rollout has been ordered and has not ended.
    pub rollout: Option<Version>,
    /// The newest rollout's version, if that holds boats back, until a stage includes them all.
    pub held_back: Option<Version>,
    /// Whether shore has a version that looks sick, and is about to roll it back.
    pub confirming: bool,
    kept_deltas: usize,
}

#[derive(Clone, Default)]
pub(crate) struct State {
    pub life: Life,
    /// `None` also while the model that it runs has been corrupted.
    pub running: Option<Version>,
    pub holds: BTreeSet<Version>,
    /// The widest stage that it has heard for each version, in percent. Stages are nested.
    pub stages: BTreeMap<Version, f64>,
    pub rollbacks: BTreeSet<Version>,
    /// The models that the lab has corrupted, and that it has not run since.
    pub corrupt: BTreeSet<Version>,
    /// If it has a snapshot, the models that are corrupt in that.
    pub snapshot: Option<BTreeSet<Version>>,
    /// The versions whose manifests it has lost to corruption. Such a model is only bytes.
    pub orphans: BTreeSet<Version>,
    pub blame: Blame,
    /// The versions that it has stepped back from, each with whether it stays back.
    pub stepped_back: BTreeMap<Version, bool>,
    /// The newest version there was when the lab last corrupted its records.
    corrupted_up_to: Version,
    /// Whether it may have met no station since it last started. Until it has, it does not move forward.
    pub may_be_waiting: bool,
    last_ran: Option<Version>,
    memory: Memory,
    /// When it last lost its records. What it said before then no longer holds, however late the line comes.
    forgot_at: Micros,
}

pub(crate) struct Release {
    pub base: Version,
    /// The boats on which it does not load.
    pub refused_by: Vec<Station>,
    /// In the order of signing, each with its percent.
    pub stages: Vec<(f64, BTreeSet<Station>)>,
}

impl State {
    pub fn last_ran(&self) -> Version {
        self.last_ran.unwrap_or(FACTORY)
    }

    pub fn hear_stage(&mut self, version: Version, percent: f64) {
        let widest = self.stages.entry(version).or_insert(percent);
        *widest = widest.max(percent);
    }
}

impl Knowledge {
    pub fn new(scenario: &Scenario, track: TrackName) -> Self {
        let chart = &scenario.chart;
        let stations = vec![State::default(); chart.stations().len()];
        Self {
            track,
            runners: scenario.runners(track),
            stations,
            boats: chart.boats(),
            backhaul_sides: scenario.on_backhaul().into_iter().map(|station| (station, 0)).collect(),
            destroyed: BTreeSet::new(),
            releases: BTreeMap::new(),
            rollbacks: BTreeMap::new(),
            rollout: None,
            held_back: None,
            confirming: false,
            kept_deltas: scenario.fleet.keep.deltas(),
        }
    }

    pub fn note(&mut self, chart: &Chart, at: Micros, station: Station, event: &Happening) {
        let state = &mut self.stations[station];
        let (forgets, stale) = (state.memory.is_lost_by(state.life, event), at < state.forgot_at);
        state.life = state.life.after(event);
        if forgets {
            self.forget(at, station);
        }
        let state = &mut self.stations[station];
        state.blame.note(event, state.last_ran());
        match *event {
            Happening::Publish { version, base, .. } => {
                state.holds.insert(version);
                self.releases.insert(version, Release { base, refused_by: Vec::new(), stages: Vec::new() });
            }
            Happening::Stage { version, percent, ref includes, .. } => {
                let is_for_all = includes.len() == self.runners.len();
                self.held_back.take_if(|held| version > *held || version == *held && is_for_all);
                self.drop_lost_stages(version);
                self.stations[station].hear_stage(version, percent);
                let boats = includes.iter().filter_map(|name| chart.find(name)).collect();
                self.releases.entry(version).and_modify(|release| release.stages.push((percent, boats)));
            }
            Happening::Rollback { version, ref via } => {
                self.held_back.take_if(|held| *held == version);
                // Several shores can recall with no majority, and then cannot write that the rollout has ended.
                self.rollout.take_if(|rollout| *rollout == version && chart.has_several_shores());
                self.rollbacks.entry(version).or_default().extend(chart.find(via));
            }
            Happening::Rollout { version, ref stages, hold_back, .. } => {
                self.rollout = Some(version);
                self.held_back = hold_back.and(Some(version)).filter(|_| stages.last() == Some(&100.0));
            }
            Happening::Audit { version, ref action } => {
                self.rollout
                    .take_if(|rollout| *rollout == version && matches!(action, AuditAction::Ended(_)));
                let sick = [Verdict::NotEnoughEvidence(Doubt::Suspect), Verdict::Sick];
                self.confirming =
                    matches!(action, AuditAction::Judged { finding, .. } if sick.contains(&finding.verdict));
            }
            Happening::CutBackhaul { side } => {
                _ = self.backhaul_sides.entry(station).and_modify(|it| *it = side)
            }
            Happening::HealBackhaul => _ = self.backhaul_sides.entry(station).and_modify(|it| *it = 0),
            Happening::Destroy => _ = self.destroyed.insert(station),
            _ if stale => {}
            Happening::HeardStage { version, percent } => state.hear_stage(version, percent),
            Happening::HeardRollback { version } => self.hear_rollback(station, version),
            Happening::Delivered { version } => _ = state.holds.insert(version),
            Happening::Running { version, .. } => {
                state.may_be_waiting &= version <= state.last_ran();
                (state.running, state.last_ran) = (Some(version), Some(version));
                state.corrupt.remove(&version);
            }
            Happening::SteppedBack { version, has_helped } => {
                _ = state.stepped_back.insert(version, has_helped)
            }
            Happening::StepBackEnded { version } => _ = state.stepped_back.remove(&version),
            Happening::Stopped => state.running = None,
            Happening::Refused { version } => _ = state.holds.remove(&version),
            Happening::Snapshot => state.snapshot = Some(state.corrupt.clone()),
            Happening::Restore { .. } => state.corrupt = state.snapshot.clone().unwrap_or_default(),
            Happening::Wipe { .. } => state.corrupt.clear(),
            Happening::CopyData { ref from } => {
                let sister = self.stations[chart.find(from).expect("the director found her")].clone();
                let state = &mut self.stations[station];
                (state.corrupt, state.corrupted_up_to) =
                    (sister.corrupt, sister.corrupted_up_to.max(state.corrupted_up_to));
            }
            Happening::Rot { what: Rot::Running, ref versions } => {
                state.running.take_if(|running| versions.contains(running));
                state.corrupt.extend(versions);
            }
            Happening::Rot { what: Rot::Records, .. } => {
                state.corrupted_up_to = self.releases.keys().next_back().copied().unwrap_or(FACTORY)
            }
            Happening::Rot { ref versions, .. } => state.holds.retain(|held| !versions.contains(held)),
            _ => {}
        }
        let state = &mut self.stations[station];
        if event.stops() || !state.life.is_up() {
            (state.running, state.may_be_waiting) = (None, true);
        }
    }

    /// A shore that lost a stage before anyone heard it draws its boats afresh, so a wider one need not include them.
    fn drop_lost_stages(&mut self, version: Version) {
        let widest =
            self.stations.iter().filter_map(|state| state.stages.get(&version)).copied().fold(0.0, f64::max);
        self.releases
            .entry(version)
            .and_modify(|release| release.stages.retain(|&(percent, _)| percent <= widest));
    }

    /// A station clears away the deltas that no live release needs, so a later release that does cannot count on them.
    fn hear_rollback(&mut self, station: Station, version: Version) {
        self.stations[station].rollbacks.insert(version);
        let live = self.releases.keys().filter(|version| !self.stations[station].rollbacks.contains(version));
        let needed: BTreeSet<_> = live.flat_map(|&version| self.lineage(version)).collect();
        self.stations[station].holds.retain(|held| needed.contains(held));
    }

    /// The version, its base, and so on, short of the factory version.
    pub fn lineage(&self, version: Version) -> impl Iterator<Item = Version> {
        let bases = std::iter::successors(Some(version), |version| Some(self.releases.get(version)?.base));
        bases.take_while(|&version| version != FACTORY)
    }

    /// Whether so few releases have followed it that stations still keep its delta.
    pub fn is_kept(&self, version: Version) -> bool {
        self.releases.range(version + 1..).nth(self.kept_deltas - 1).is_none()
    }

    /// A station does not say when it clears away a delta that has grown old, so this asks what is `on_disk`.
    pub fn clear_old_deltas(&mut self, on_disk: impl Fn(Station) -> BTreeSet<Version>) {
        let old: Vec<_> = self.releases.keys().copied().filter(|&version| !self.is_kept(version)).collect();
        for (station, state) in self.stations.iter_mut().enumerate() {
            if old.iter().any(|old| state.holds.contains(old)) {
                let on_disk = on_disk(station);
                state.holds.retain(|held| !old.contains(held) || on_disk.contains(held));
            }
        }
    }

    /// Nor does it say which manifests it has lost to corruption. One that it gets again from a neighbour counts again.
    pub fn find_orphans(&mut self, lacks_manifest: impl Fn(Station, Version) -> bool) {
        for (station, state) in self.stations.iter_mut().enumerate() {
            let at_risk = self.releases.range(..=state.corrupted_up_to).map(|(&version, _)| version);
            state.orphans = at_risk.filter(|&version| lacks_manifest(station, version)).collect();
        }
    }

    /// Whether so few releases have followed it that stations must still pass on its stages.
    pub fn is_recent(&self, version: Version) -> bool {
        self.releases.range(version + 1..).count() < Charter::HISTORY.into()
    }

    pub fn lose_rollbacks(&mut self, station: Station, is_lost: impl Fn(Version) -> bool) {
        let known = &mut self.stations[station].rollbacks;
        for (_, handed) in self.rollbacks.iter_mut().filter(|&(&it, _)| known.contains(&it) && is_lost(it)) {
            handed.retain(|&via| via != station);
        }
        known.retain(|&version| !is_lost(version));
    }

    /// A station says again at every start all that it still knows and holds.
    fn forget(&mut self, at: Micros, station: Station) {
        self.lose_rollbacks(station, |_| true);
        let state = &mut self.stations[station];
        let State { life, corrupt, snapshot, corrupted_up_to, blame, .. } = std::mem::take(state);
        *state = State { life, corrupt, snapshot, corrupted_up_to, blame, forgot_at: at, ..State::default() };
        // Where there are further shores, they remember the rollout.
        if station == SHORE && self.boats.end == self.stations.len() {
            self.held_back = None;
            (self.rollout, self.confirming) = (None, false);
        }
    }

    /// Shore names the boats of every stage again at each start. But one that lost a stage may sign another of the
    /// same size for other boats, and that is news.
    pub fn is_repeat(&self, chart: &Chart, event: &Happening) -> bool {
        let Happening::Stage { version, percent, includes, .. } = event else { return false };
        let stage = (*percent, includes.iter().filter_map(|name| chart.find(name)).collect());
        self.releases.get(version).is_some_and(|release| release.stages.contains(&stage))
    }

    /// Published versions that nobody has signed a rollback for, oldest first.
    pub fn live(&self) -> impl DoubleEndedIterator<Item = Version> {
        self.releases.keys().copied().filter(|version| !self.rollbacks.contains_key(version))
    }

    pub fn newest_live(&self) -> Version {
        self.live().next_back().unwrap_or(FACTORY)
    }

    /// The boats named by the newest release's first stage.
    pub fn canaries(&self) -> Vec<Station> {
        let first = self.releases.values().next_back().and_then(|release| release.stages.first());
        first.map(|(_, boats)| boats.iter().copied().collect()).unwrap_or_default()
    }
}

impl fmt::Display for Knowledge {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let boats = &self.stations[self.boats.clone()];
        let count = |test: &dyn Fn(&State) -> bool| boats.iter().filter(|boat| test(boat)).count();
        write!(f, "{} of {} boats up", count(&|boat| boat.life.is_up()), boats.len())?;
        for version in self.releases.keys() {
            let held = count(&|boat| boat.holds.contains(version));
            let running = count(&|boat| boat.running == Some(*version));
            write!(f, "; version {version} held by {held}, run by {running}")?;
            if self.rollbacks.contains_key(version) {
                write!(f, ", rollback heard by {}", count(&|boat| boat.rollbacks.contains(version)))?;
            }
        }
        Ok(())
    }
}
