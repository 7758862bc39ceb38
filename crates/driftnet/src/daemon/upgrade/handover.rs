//! Lets detectors run on undisturbed while one daemon takes the place of another.
//!
//! A daemon normally runs `activate` at its start, because it cannot know what the detector has. Under the launcher,
//! each daemon leaves word of what is loaded, and the next skips the `activate` that would only load the same again.

use std::{collections::BTreeMap, path::PathBuf};

use driftnet_launcher::protocol::ToLauncher;
use driftnet_node::{Activity, DetectorCall, Event, Hook, Node, Output};
use driftnet_release::{TrackName, Version};
use driftnet_shore as shore;
use driftnet_store::{Job, version_folder};
use serde::{Deserialize, Serialize};

use super::{Launcher, model_tracks};
use crate::{config::Config, own_tracks::kind_of};

pub struct Handover {
    launcher: Launcher,
    config: Config,
    /// What the launcher has been told. A track is taken out before anything is done that could change its detector.
    loaded: BTreeMap<TrackName, Loaded>,
    /// What each track's latest `activate` in this run was given.
    offered: BTreeMap<TrackName, Loaded>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Loaded {
    version: Version,
    folder: PathBuf,
    /// The hash of the `activate` command. A config that changes the command must show that the new one works.
    command: String,
}

impl Handover {
    pub fn new(launcher: Launcher, config: &Config, node: &mut Node) -> Self {
        let loaded: BTreeMap<_, _> = serde_json::from_str(&launcher.briefing.handover).unwrap_or_default();
        // A track that is missing may have been reverting, on a rollback that only the neighbours still know of.
        if model_tracks(node)
            .all(|track| loaded.contains_key(&track) || node.activity(track) == Activity::Absent)
        {
            node.resume_listening();
        }
        Self { launcher, config: config.clone(), loaded, offered: BTreeMap::new() }
    }

    /// Call for each command before it is started. Returns whether the command can be skipped, as a success.
    pub fn skips(&mut self, call: &DetectorCall) -> bool {
        if call.hook == Hook::Check {
            return false;
        }
        let activate = self.config.tracks.get(&call.track).and_then(|detector| detector.activate.as_ref());
        let words = activate.map(|line| [line.program.as_str(), &line.arguments.join("\0")].join("\0"));
        // A look back lasts two minutes, which is no reason to reload a detector with an older config's command.
        let inherited =
            self.loaded.get(&call.track).filter(|_| self.launcher.briefing.launch.look_back.is_some());
        let own = || blake3::hash(words.unwrap_or_default().as_bytes()).to_string();
        let command = inherited.map_or_else(own, |loaded| loaded.command.clone());
        let wanted = Loaded { version: call.version, folder: call.folder.clone(), command };
        let is_loaded = call.hook == Hook::Activate && self.loaded.get(&call.track) == Some(&wanted);
        // A second `activate` of one version means that the node doubts the detector.
        let skips = self.offered.insert(call.track, wanted).is_none() && is_loaded;
        self.take_out(call.track, |_| !skips);
        skips
    }

    /// Call for each of the node's outputs, before it is carried out.
    pub fn observe(&mut self, output: &Output<shore::Event>) {
        match output {
            Output::Job(Job::Swap(release)) => {
                self.take_out(release.track(), |loaded| loaded.folder != version_folder(release))
            }
            Output::Event(track, shore::Event::Node(event)) if kind_of(*track).is_none() => match *event {
                Event::Activated { .. } => {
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
