//! Lets detectors run on undisturbed while one daemon takes the place of another.
//!
//! A daemon normally runs `activate` at its start, because it cannot know what the detector has. Under the launcher,
//! each daemon leaves word of what is loaded, and the next skips the `activate` that would only load the same again.
//! The launcher never reads or clears that word, so whatever runs `stop` must first take the track out of it.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    time::Duration,
};

use driftnet_host::{config::Detector, own_tracks::track_of, replica::boot_clock::since_boot};
use driftnet_launcher::{Kind, Slot, protocol::ToLauncher};
use driftnet_node::{Activity, DetectorCall, Event, Hook, Node, Output};
use driftnet_release::{TrackName, Version};
use driftnet_shore as shore;
use driftnet_store::{Job, version_folder};
use serde::{Deserialize, Serialize};

use super::{Launcher, model_tracks};

pub struct Handover {
    launcher: Launcher,
    /// What the launcher has been told. A track is taken out before anything is done that could change its detector.
    loaded: BTreeMap<TrackName, Loaded>,
    /// What each track's latest `activate` in this run was given.
    offered: BTreeMap<TrackName, Loaded>,
    /// The tracks on which this run has activated a version, Driftnet's own among them.
    activated: BTreeSet<TrackName>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Loaded {
    version: Version,
    folder: PathBuf,
    /// The hash of the `activate` command. A config that changes the command must show that the new one works.
    command: String,
    /// Since when `health` has given no score, on the boot clock.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    silent_since_s: Option<u64>,
}

impl Handover {
    pub fn inherit(launcher: Launcher) -> Self {
        let loaded = serde_json::from_str(&launcher.briefing.handover).unwrap_or_default();
        Self { launcher, loaded, offered: BTreeMap::new(), activated: BTreeSet::new() }
    }

    /// Whether this run lacks the newest config that the boat has kept, as in a look back, or while that is set aside.
    pub fn lacks_kept_config(&self) -> bool {
        let briefing = &self.launcher.briefing;
        let on_trial = briefing.launch.trial.iter().map(|trial| &trial.slot);
        let newest = on_trial
            .chain(&briefing.slots.set_aside)
            .chain(&briefing.slots.kept)
            .find(|slot| slot.kind == Kind::Config);
        newest.is_some_and(|slot| !briefing.launch.slots.contains(slot))
    }

    /// The slot of the config that runs, if that says anything of the detectors.
    pub fn commanding_slot(&self) -> Option<Slot> {
        let slots = self.launcher.briefing.launch.slots.iter();
        slots.filter(|_| self.launcher.has_released_commands).find(|slot| slot.kind == Kind::Config).cloned()
    }

    /// Spares the node its wait for missed rollbacks, unless a track is missing. That one may have been reverting, on a
    /// rollback that only the neighbours still know of.
    pub fn resume_listening(&self, node: &mut Node) {
        if model_tracks(node)
            .all(|track| self.loaded.contains_key(&track) || node.activity(track) == Activity::Absent)
        {
            node.resume_listening();
        }
    }

    /// Call for each command before it is started. Returns whether the command can be skipped, as a success.
    pub fn skips(&mut self, call: &DetectorCall, commands: &Detector) -> bool {
        if matches!(call.hook, Hook::Check | Hook::MaySwitch) {
            return false;
        }
        let activate = commands.activate.as_ref();
        let words = activate.map(|line| [line.program.as_str(), &line.arguments.join("\0")].join("\0"));
        let command = blake3::hash(words.unwrap_or_default().as_bytes()).to_string();
        let wanted =
            Loaded { version: call.version, folder: call.folder.clone(), command, silent_since_s: None };
        let is_loaded = call.hook == Hook::Activate
            && self
                .loaded
                .get(&call.track)
                .is_some_and(|it| Loaded { silent_since_s: None, ..it.clone() } == wanted);
        // A second `activate` of one version means that the node doubts the detector.
        let skips = self.offered.insert(call.track, wanted).is_none() && is_loaded;
        self.take_out(call.track, |_| !skips);
        skips
    }

    /// How long the track's detector has given no score, over all runs of the daemon.
    pub fn silence(&self, track: TrackName) -> Duration {
        let since = self.loaded.get(&track).and_then(|loaded| loaded.silent_since_s);
        since.map_or(Duration::ZERO, |since| since_boot().saturating_sub(Duration::from_secs(since)))
    }

    /// Call for each of the node's outputs, before it is carried out.
    pub fn observe(&mut self, output: &Output<shore::Event>) {
        match output {
            Output::Job(Job::Swap(release)) => {
                self.take_out(release.track(), |loaded| loaded.folder != version_folder(release))
            }
            Output::Event(track, shore::Event::Node(event)) => match *event {
                Event::Activated { .. } => {
                    self.activated.insert(*track);
                    self.loaded.extend(self.offered.get(track).map(|offered| (*track, offered.clone())));
                    self.tell_launcher();
                }
                Event::HeardRollback { version }
                | Event::Damaged { version }
                | Event::Tampered { version } => self.take_out(*track, |loaded| loaded.version == version),
                _ => {}
            },
            _ => {}
        }
    }

    /// Takes out each track whose detector is owed a `stop`, or seems to be off. A daemon on trial may be wrong about the
    /// latter, and the one that follows it will see for itself.
    pub fn follow(&mut self, node: &Node) {
        let trial = self.launcher.briefing.launch.trial.as_ref();
        let is_proven = trial.is_none_or(|trial| self.activated.contains(&track_of(trial.slot.kind)));
        for track in model_tracks(node) {
            let knows = is_proven && self.activated.contains(&track);
            self.take_out(track, |_| {
                node.suspicion(track).is_some() || knows && node.activity(track) == Activity::Down
            });
            if let Some(loaded) = self.loaded.get_mut(&track).filter(|_| self.activated.contains(&track))
                && loaded.silent_since_s.is_some() != node.is_unscored(track)
            {
                loaded.silent_since_s = node.is_unscored(track).then(|| since_boot().as_secs());
                self.tell_launcher();
            }
        }
    }

    /// Call before a `stop` that the node did not ask for.
    pub fn forget(&mut self, track: TrackName) {
        self.take_out(track, |_| true);
    }

    fn take_out(&mut self, track: TrackName, is_in_doubt: impl FnOnce(&Loaded) -> bool) {
        if self.loaded.get(&track).is_some_and(is_in_doubt) {
            self.loaded.remove(&track);
            self.tell_launcher();
        }
    }

    fn tell_launcher(&self) {
        self.launcher.tell(ToLauncher::Handover(serde_json::to_string(&self.loaded).expect("plain data")));
    }
}
