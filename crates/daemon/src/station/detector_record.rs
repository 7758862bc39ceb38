//! The boat's record of its detectors: which tracks it has loaded a model on, and with which commands.
//!
//! A detector outlives the daemon, the data folder, the boat's labels and the config that started it. So the record is
//! kept in both places, and the boat answers for every track in it. Only [`HookRunner`](super::detector::HookRunner)
//! changes the record, and does so before it runs a command that loads.

mod left_behind;
mod outgoing;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::{Arc, Condvar, Mutex, MutexGuard},
    thread,
    time::Duration,
};

use driftnet_host::{
    config::{Config, Detector},
    replica::boot_clock::this_boot,
};
use driftnet_node::{Node, backoff};
use driftnet_release::{Release, TrackName, Trust};
use driftnet_store::{DETECTORS as FILE, Memo, MemoWriter, Reading, Saving};
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};

pub use self::outgoing::{Outgoing, Sequel};
use self::{left_behind::LeftBehind, outgoing::Started};
use super::{spawn_thread, timers};

const MOST_EARLIER: usize = 8;
/// An inherited `activate` during which this many runs in a row have ended is taken to be what ends them.
const MOST_UNENDED: u32 = 3;

/// A detector's commands, and the config that wrote them out.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Given {
    #[serde(flatten)]
    detector: Detector,
    /// The signed manifest of that config's release. It is empty for the boat's own file.
    #[serde(default)]
    source: Vec<u8>,
}

fn control_alike(one: &Detector, other: &Detector) -> bool {
    (&one.activate, &one.activate_folder, &one.stop) == (&other.activate, &other.activate_folder, &other.stop)
}

/// Commands that a rotation has withdrawn, and whose place no others have taken.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct LastResort {
    commands: Given,
    /// `None` until the node has been asked.
    left: Option<LeftBehind>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Entries {
    /// `None` for a track on which the boat has only moved `current`.
    commands: BTreeMap<TrackName, Option<Given>>,
    /// Newer commands that have been begun, and never seen to work. They must not outlast the config that brought them.
    #[serde(default)]
    unproven: BTreeMap<TrackName, Given>,
    /// What `commands` has held before, oldest first, to return to if its source is withdrawn.
    #[serde(default)]
    earlier: BTreeMap<TrackName, Vec<Given>>,
    #[serde(default)]
    last_resort: BTreeMap<TrackName, LastResort>,
    /// The commands that may have a detector running, oldest first.
    #[serde(default)]
    started: BTreeMap<TrackName, Vec<Started>>,
    /// How many runs in a row have begun their first load with inherited commands, and not outlived it.
    #[serde(default)]
    unended: BTreeMap<TrackName, u32>,
    /// Every name that the boat has had as it ran commands. Their processes bear it, and a nameplate can be damaged.
    #[serde(default)]
    names: BTreeSet<String>,
    /// The boot in which this was saved, for [`driftnet_host::unproven`].
    #[serde(default)]
    boot: String,
}

/// The default record lies in memory alone, which suits shore.
#[derive(Clone, Default)]
pub struct DetectorRecord(Arc<(Mutex<State>, Condvar)>);

#[derive(Default)]
struct State {
    entries: Entries,
    /// The serial number of the latest copy that has been read.
    serial: u64,
    /// How many places have yet to be read.
    unread: u8,
    /// The tracks that this run has noted. Until there is one, the places may be another daemon's to write.
    noted: BTreeSet<TrackName>,
    writer: Option<MemoWriter>,
    /// What this run's config writes out.
    written: BTreeMap<TrackName, Given>,
    /// The config's tables as they are written, whatever their source.
    own: BTreeMap<TrackName, Detector>,
    /// The config lacks a release that the boat has kept, so its way to load and stop a detector may be out of date.
    is_partial: bool,
    trust: Option<Trust>,
}

impl State {
    fn proven(&self, track: TrackName) -> Option<&Given> {
        self.entries.commands.get(&track)?.as_ref()
    }

    fn latest(&self, track: TrackName) -> Option<&Given> {
        self.entries.unproven.get(&track).or(self.proven(track))
    }

    fn fatal_loads(&self, track: TrackName) -> Option<u32> {
        self.entries.unended.get(&track)?.checked_sub(MOST_UNENDED)
    }

    fn has_its_own(&self, track: TrackName) -> bool {
        self.own.get(&track).is_some_and(|it| it.activate.is_some())
    }

    /// The recorded commands that control the track in place of the config's own.
    fn inherited(&self, track: TrackName) -> Option<&Given> {
        match (self.has_its_own(track), self.is_partial) {
            (true, false) => None,
            (true, true) if self.fatal_loads(track).is_some() => None,
            (_, true) => self.latest(track),
            (false, false) => self.proven(track),
        }
    }

    /// Commands that this run's config does not write out were inherited, and keep their source.
    fn with_source(&self, track: TrackName, detector: Detector) -> Given {
        let known = [
            self.written.get(&track),
            self.proven(track),
            self.entries.unproven.get(&track),
            self.entries.last_resort.get(&track).map(|it| &it.commands),
        ];
        let same = known.into_iter().flatten().find(|it| control_alike(&it.detector, &detector));
        Given { source: same.map(|it| it.source.clone()).unwrap_or_default(), detector }
    }

    /// Commands that came under a release which a rotation has withdrawn may be a thief's, and are not inherited.
    fn drop_withdrawn(&mut self) {
        let Some(trust) = &self.trust else { return };
        let stands = |it: &Given| trust.withdrawn(&it.source).is_none();
        let Entries { commands, unproven, earlier, last_resort, .. } = &mut self.entries;
        unproven.retain(|_, it| stands(it));
        earlier.values_mut().for_each(|all| all.retain(stands));
        for (track, proven) in commands {
            if let Some(withdrawn) = proven.take_if(|it| !stands(it)) {
                *proven = earlier.get_mut(track).and_then(Vec::pop);
                // The launcher may have started this run on that very release.
                self.written.entry(*track).or_insert(withdrawn.clone());
                if last_resort.get(track).is_none_or(|it| it.commands.source != withdrawn.source) {
                    last_resort.insert(*track, LastResort { commands: withdrawn, left: None });
                }
            }
            if proven.is_some() {
                last_resort.remove(track);
            }
        }
    }

    fn save(&self) -> Option<Saving> {
        self.writer.as_ref().filter(|_| !self.noted.is_empty()).map(|writer| writer.save(FILE, &self.entries))
    }
}

impl DetectorRecord {
    /// Begins to read both places, and waits for neither.
    pub fn open(config: &Config) -> io::Result<Self> {
        let record = Self::default();
        record.state().entries.boot = this_boot().unwrap_or_default();
        record.state().writer = Some(MemoWriter::start([&config.data, &config.second])?);
        for place in [config.data.clone(), config.second.clone()] {
            record.state().unread += 1;
            let record = record.clone();
            spawn_thread("detector-record", move || record.add(read_once_possible(&place)))?;
        }
        Ok(record)
    }

    /// Waits a moment for both places. What a slower one holds is added when it answers.
    pub fn wait_until_read(&self) {
        drop(self.0.1.wait_timeout_while(self.state(), timers::DETECTOR_RECORD_TIMEOUT, |it| it.unread > 0));
    }

    pub fn tracks(&self) -> Vec<TrackName> {
        self.state().entries.commands.keys().copied().collect()
    }

    pub fn has(&self, track: TrackName) -> bool {
        self.state().entries.commands.contains_key(&track)
    }

    /// The commands with which the track's detector was last loaded.
    pub fn commands(&self, track: TrackName) -> Option<Detector> {
        self.state().proven(track).map(|it| it.detector.clone())
    }

    /// The commands that were last run to load it, whether or not they worked.
    pub fn latest_commands(&self, track: TrackName) -> Option<Detector> {
        let state = self.state();
        let last_resort = state.entries.last_resort.get(&track);
        let needed = last_resort.filter(|it| it.left.as_ref().is_none_or(LeftBehind::can_be_rolled_back));
        state.latest(track).or(needed.map(|it| &it.commands)).map(|it| it.detector.clone())
    }

    /// Those commands, if their `activate` is taken to end the daemon.
    pub fn fatal_commands(&self, track: TrackName) -> Option<Detector> {
        let state = self.state();
        state.fatal_loads(track).and(state.latest(track)).map(|it| it.detector.clone())
    }

    /// How long after the start the track's `activate` is put off, because it is such a one and the config has no other.
    pub fn load_delay(&self, track: TrackName) -> Duration {
        let state = self.state();
        let tries = state.inherited(track).and(state.fatal_loads(track));
        tries.map_or(Duration::ZERO, |it| backoff(timers::FATAL_LOAD_DELAY, it, timers::MAX_FATAL_LOAD_DELAY))
    }

    /// Call before a load, and again with the commands that control the detector once it `has_ended`. Returns the save
    /// that this began, if the record has changed.
    pub(super) fn note(
        &self,
        track: TrackName,
        commands: Option<Detector>,
        has_ended: bool,
    ) -> Option<Saving> {
        let state = &mut *self.state();
        let before = state.entries.clone();
        if has_ended || state.noted.contains(&track) {
            state.entries.unended.remove(&track);
        } else if state.inherited(track).is_some() {
            *state.entries.unended.entry(track).or_default() += 1;
        }
        let given = commands.map(|it| state.with_source(track, it.as_recorded()));
        let proven = state.entries.commands.entry(track).or_default();
        state.entries.unproven.remove(&track);
        match given {
            Some(new) if !has_ended && proven.as_ref().is_none_or(|it| it.detector != new.detector) => {
                _ = state.entries.unproven.insert(track, new)
            }
            Some(new) => {
                let earlier = state.entries.earlier.entry(track).or_default();
                earlier.extend(proven.take());
                earlier.retain(|it| it.source != new.source);
                earlier.drain(..earlier.len().saturating_sub(MOST_EARLIER));
                *proven = Some(new);
            }
            None => *proven = None,
        }
        state.drop_withdrawn();
        let is_news = state.entries != before;
        // Each run saves once even with no news, since one place may have lost its copy.
        (state.noted.insert(track) || is_news).then(|| state.save())?.filter(|_| is_news)
    }

    /// Call at a start, with the config as it is written and its source, if that is known.
    pub fn note_source(&self, config: &Config, source: Option<&[u8]>, trust: &Trust) {
        let state = &mut *self.state();
        let written = config.tracks.iter().filter(|(_, detector)| detector.activate.is_some());
        state.written = written
            .filter_map(|(&track, it)| {
                Some((track, Given { detector: it.clone(), source: source?.to_vec() }))
            })
            .collect();
        state.trust = Some(trust.clone());
        state.drop_withdrawn();
    }

    /// Call whenever the node may have heard of a rotation.
    pub fn follow(&self, trust: &Trust) {
        let state = &mut *self.state();
        if let Some(known) = state.trust.as_mut().filter(|known| known.epoch() != trust.epoch()) {
            *known = trust.clone();
            state.drop_withdrawn();
        }
    }

    /// `None` unless withdrawn commands must take off the model that they left. Otherwise its versions that are rolled
    /// back, as far as they are known by name.
    pub fn to_take_off(&self, node: &Node, track: TrackName) -> Option<Vec<Release>> {
        let state = &mut *self.state();
        let left = &mut state.entries.last_resort.get_mut(&track)?.left;
        let is_news = left.is_none();
        let rolled_back = left.get_or_insert_with(|| LeftBehind::of(node, track)).rolled_back(node);
        if is_news {
            state.save();
        }
        rolled_back.filter(|_| !state.has_its_own(track))
    }

    /// Call when these commands have loaded a model, which is then all that they have left.
    pub fn note_loaded(&self, track: TrackName, commands: &Detector, folder: &Path) {
        let state = &mut *self.state();
        let last_resort = state.entries.last_resort.get_mut(&track);
        if let Some(it) = last_resort.filter(|it| control_alike(&it.commands.detector, commands)) {
            it.left = None;
        }
        state.note_worked(track, commands, folder);
    }

    /// Adds this name, and returns all that the boat has had.
    pub fn names_with(&self, name: &str) -> BTreeSet<String> {
        let names = &mut self.state().entries.names;
        names.insert(name.to_owned());
        names.clone()
    }

    /// Takes the config that this run has, and returns it with the [commands in force](Self::in_force).
    pub fn complete(&self, config: &Config, is_partial: bool) -> Config {
        let mut config = config.clone();
        self.state().own = config.tracks.clone();
        self.state().is_partial = is_partial;
        for track in self.tracks().into_iter().filter(|&track| self.state().inherited(track).is_some()) {
            if !is_partial {
                let table = Detector::table(track);
                tracing::warn!("{table} has no `activate`; using the commands that loaded that detector");
            }
            let written = config.tracks.entry(track).or_default();
            self.in_force(track, written, false).into_iter().for_each(|it| written.take_control_from(it));
        }
        config.on_track(config.track)
    }

    /// The commands that are now to load and stop the track's detector, if they differ from those `in_use`. A slow place,
    /// a failed load or a rotation can change them at any time, and so can [a revert](Self::to_take_off).
    pub fn in_force(&self, track: TrackName, in_use: &Detector, is_reverting: bool) -> Option<Detector> {
        let (state, none) = (self.state(), Detector::default());
        let last_resort =
            state.entries.last_resort.get(&track).filter(|_| is_reverting).map(|it| &it.commands);
        let recorded = state.inherited(track).or(last_resort);
        let due = recorded.map(|it| &it.detector).or(state.own.get(&track)).unwrap_or(&none);
        (state.entries.commands.contains_key(&track) && !control_alike(due, in_use)).then(|| due.clone())
    }

    /// The later commands count, and no copy takes a track or its commands away.
    fn add(&self, copy: Option<Memo<Entries>>) {
        let state = &mut *self.state();
        if let Some(Memo { serial, value }) = copy {
            for (track, commands) in value.commands {
                let known = state.entries.commands.entry(track).or_default();
                let is_later = serial > state.serial && !state.noted.contains(&track);
                *known = if is_later { commands.or(known.take()) } else { known.take().or(commands) };
            }
            state.entries.names.extend(value.names);
            for (track, last_resort) in value.last_resort {
                let is_later = serial > state.serial && !state.noted.contains(&track);
                if is_later || !state.entries.last_resort.contains_key(&track) {
                    state.entries.last_resort.insert(track, last_resort);
                }
            }
            if serial > state.serial {
                state.entries.started.retain(|track, _| state.noted.contains(track));
                for (track, all) in value.started {
                    all.into_iter().for_each(|it| state.add_started(track, it));
                }
                state
                    .entries
                    .earlier
                    .extend(value.earlier.into_iter().filter(|(it, _)| !state.noted.contains(it)));
                state.entries.unproven.retain(|track, _| state.noted.contains(track));
                state
                    .entries
                    .unproven
                    .extend(value.unproven.into_iter().filter(|(track, _)| !state.noted.contains(track)));
                state.entries.unended = value.unended;
                state.entries.unended.retain(|track, _| !state.noted.contains(track));
            }
            state.serial = state.serial.max(serial);
            state.drop_withdrawn();
            state.save();
        }
        state.unread -= 1;
        self.0.1.notify_all();
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.0.lock().expect("a panic ends the daemon")
    }
}

/// Another user's copy counts as none, since this daemon must not run that user's commands.
fn read_once_possible(place: &Path) -> Option<Memo<Entries>> {
    loop {
        match (Memo::read(place, FILE), fs::metadata(place.join(FILE))) {
            (Reading::Found(copy), Ok(file)) => {
                return [0, geteuid().as_raw()].contains(&file.uid()).then_some(copy);
            }
            (Reading::Absent, _) => return None,
            _ => thread::sleep(timers::DETECTOR_RECORD_REREAD),
        }
    }
}
