//! What every simulated boat can read. The world changes only between windows.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use anyhow::Result;
use bytes::Bytes;
use driftnet_node::{Radio, RadioNumber};
use driftnet_release::{FrameKey, Hash, Index, MemoryModel, Part, Release, TrackName, Version};

use super::{math::SharedMath, processor::Processor};
use crate::{
    radio::InterfaceCounters,
    scenario::{Action, Chart, Point, RadioSettings, Scenario},
    sickness::Sickness,
    signer,
    units::{Micros, SECOND},
    witness::Codewords,
};

pub(super) struct World {
    /// The scenario's seed, from which each station's key is made.
    pub seed: u64,
    pub frame_key: FrameKey,
    /// By station.
    pub licences: Vec<Bytes>,
    /// What each station is told of its radios.
    pub radios: Vec<Vec<(RadioNumber, Radio)>>,
    /// The first radio as it really is. Only the price of a captured boat's frames depends on this.
    pub true_radio: RadioSettings,
    /// The radios on which each host has a gate.
    pub gated: Vec<RadioNumber>,
    pub noise_only: bool,
    pub processor: Processor,
    pub transfer: driftnet_node::transfer::Config,
    pub kept_deltas: usize,
    pub shore_keeps_time: bool,
    pub has_may_switch: bool,
    pub has_two_people: bool,
    /// Whether any radio ever flips bits.
    pub corrupts: bool,
    pub math: Arc<SharedMath>,
    /// How long each track's detector takes to read a model.
    pub load_times: BTreeMap<TrackName, Micros>,
    /// The track of each version that the scenario publishes.
    tracks: BTreeMap<u32, TrackName>,
    /// The versions that some station has heard a rollback of.
    pub rolled_back: BTreeSet<u32>,
    pub sicknesses: BTreeMap<Version, Sickness>,
    /// For the names of boats.
    pub chart: Chart,
    /// Where each station was at `placed_at`, which moves on once a second.
    pub points: Vec<Point>,
    pub placed_at: Micros,
    /// What each station's interfaces had counted of other traffic by then.
    pub other_traffic: BTreeMap<RadioNumber, Vec<InterfaceCounters>>,
    /// Which stations' gates worked by then.
    pub working_gates: BTreeMap<RadioNumber, Vec<bool>>,
    pub releases: BTreeMap<Version, Release>,
    pub codewords: Codewords,
    /// Each published model's hash as the history gives it, by the hash of its index. Both cover every
    /// byte, but the index is made of block hashes, which are remembered across boats.
    pub hashes: BTreeMap<Hash, String>,
}

impl World {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            seed: scenario.seed,
            frame_key: signer::frame_key(scenario.seed),
            licences: Vec::new(),
            radios: scenario.radios_as_told(),
            true_radio: scenario.radio.clone(),
            gated: scenario
                .all_radios()
                .filter(|it| it.other_traffic.is_gated())
                .map(|it| it.number)
                .collect(),
            noise_only: scenario.noise_only,
            processor: Processor::new(&scenario.fleet),
            transfer: scenario.transfer.clone(),
            kept_deltas: scenario.fleet.keep.deltas(),
            shore_keeps_time: scenario.fleet.shore_keeps_time,
            has_may_switch: scenario.events.iter().any(|it| matches!(it.action, Action::MaySwitch { .. })),
            has_two_people: false,
            corrupts: scenario.all_radios().any(|it| it.corrupt.0 > 0.0),
            math: Arc::default(),
            load_times: scenario
                .tracks()
                .map(|it| (it, scenario.model_size(it) * SECOND / scenario.fleet.disk.0))
                .collect(),
            tracks: scenario.releases().map(|it| (it.version, it.track)).collect(),
            rolled_back: BTreeSet::new(),
            sicknesses: BTreeMap::new(),
            chart: scenario.chart.clone(),
            points: scenario.chart.points(),
            placed_at: 0,
            other_traffic: BTreeMap::new(),
            working_gates: BTreeMap::new(),
            releases: BTreeMap::new(),
            codewords: Codewords::default(),
            hashes: BTreeMap::new(),
        }
    }

    pub fn track_of(&self, version: u32) -> TrackName {
        self.tracks.get(&version).copied().unwrap_or_default()
    }

    /// Learns a model's true bytes, to hold the boats to.
    pub fn add_model(&mut self, release: &Release, model: &MemoryModel, hash: &str) -> Result<()> {
        let index = Index::of(model, &*self.math)?;
        if release.track() == self.track_of(release.version.0) {
            self.releases.insert(release.version, release.clone());
        }
        self.hashes.insert(index.model().index, hash.to_owned());
        self.codewords.add(release, Part::Index, [index.bytes().clone()]);
        self.codewords.add(release, Part::Model, model.blocks.iter().cloned());
        Ok(())
    }
}
