//! Whether the boat's detectors run. A trial and the run before it are measured alike.

use std::collections::BTreeSet;

use driftnet_node::{Activity, Hook, Node};
use driftnet_release::TrackName;

use super::model_tracks;
use crate::{config::Config, daemon::detector::Exit, health_output::HealthOutput, no_model};

pub struct Detectors {
    /// The tracks that have a `health` command, and have yet to get a value from it.
    unscored: BTreeSet<TrackName>,
}

impl Detectors {
    pub fn new(config: &Config) -> Self {
        let scored = config.tracks.iter().filter(|(_, detector)| detector.health.is_some());
        Self { unscored: scored.map(|(&track, _)| track).collect() }
    }

    pub fn note(&mut self, Exit { call, result, .. }: &Exit) {
        if let (Hook::Health, Ok(printed)) = (call.hook, result)
            && !HealthOutput::parse(printed).metrics().is_empty()
        {
            self.unscored.remove(&call.track);
        }
    }

    pub fn all_run(&self, node: &Node) -> bool {
        model_tracks(node).all(|track| match node.activity(track) {
            Activity::Absent => true,
            Activity::Running => {
                !self.unscored.contains(&track)
                    || node.running_on(track).is_some_and(|it| no_model::is_meant_by(node, track, it))
            }
            Activity::Changing | Activity::Down => false,
        })
    }
}
