//! Whether the boat's detectors run. A trial and the run before it are measured alike.

use std::collections::{BTreeMap, BTreeSet};

use driftnet_host::{config::Config, no_model};
use driftnet_node::{Activity, Node};
use driftnet_release::{TrackName, verdict::Metric};

use super::model_tracks;
use crate::station::detector::Exit;

/// The names of metrics, for each track.
pub type Metrics = BTreeMap<TrackName, BTreeSet<String>>;

pub struct Detectors {
    /// For each track that has a `health` command, what that gave when it last gave anything.
    given: Metrics,
    /// What shore watches and the run before this trial gave, and this run has yet to give.
    owed: Metrics,
}

impl Detectors {
    pub fn new(config: &Config, owed: Metrics) -> Self {
        let scored = config.tracks.iter().filter(|(_, detector)| detector.health.is_some());
        Self { given: scored.map(|(&track, _)| (track, BTreeSet::new())).collect(), owed }
    }

    pub fn note(&mut self, Exit { call, health, .. }: &Exit) {
        let Some(output) = health else { return };
        let names = BTreeSet::from_iter(output.metrics().keys().cloned());
        if !names.is_empty() {
            self.owed.entry(call.track).or_default().retain(|name| !names.contains(name));
            self.given.insert(call.track, names);
        }
    }

    /// The metrics that are given, and whose loss shore would blame on the model.
    pub fn watched(&self, node: &Node) -> Metrics {
        let of = |track| {
            let wanted = node.wanted_metrics(track, node.running_on(track)?);
            let is_watched = |name: &&String| *name == Metric::SCORE || wanted.contains(&name.as_str());
            Some((track, self.given.get(&track)?.iter().filter(is_watched).cloned().collect()))
        };
        model_tracks(node).filter_map(of).collect()
    }

    pub fn all_run(&self, node: &Node) -> bool {
        model_tracks(node).all(|track| match node.activity(track) {
            Activity::Absent => true,
            Activity::Running => {
                self.is_scored(track)
                    || node.running_on(track).is_some_and(|it| no_model::is_meant_by(node, track, it))
            }
            Activity::Changing | Activity::Down => false,
        })
    }

    pub fn is_scored(&self, track: TrackName) -> bool {
        let owes_none = self.owed.get(&track).is_none_or(BTreeSet::is_empty);
        self.given.get(&track).is_none_or(|given| !given.is_empty() && owes_none)
    }
}
