//! All that a shore has of one boat, and how it finds what another shore lacks of that.
//!
//! Each shore keeps its own choice of a boat's reports. So a shore takes only those that tell it something new about their hour.

use std::collections::{BTreeMap, BTreeSet};

use driftnet_release::{Hash, Score, TrackName, Version};
use serde::{Deserialize, Serialize};

use crate::{Chronicle, Run};

/// A boat's runs are compared in this many lots, and its readings by the week.
const LOTS: u64 = 64;
const WEEK_S: u64 = 7 * 86_400;
/// This many readings take about as much room as a part of a chronicle.
const READINGS_IN_A_PART: usize = 512;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Dossier {
    pub runs: Vec<Run>,
    pub readings: Vec<(TrackName, Reading)>,
}

/// What one of a boat's reports said.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    pub unix_s: u64,
    pub running: Option<Version>,
    pub score: Option<Score>,
    pub is_unhealthy: bool,
}

/// A fingerprint of each lot of a dossier.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fingerprints(BTreeMap<u64, u64>);

/// What a reading says, apart from its exact time and score.
type Gist = (TrackName, u64, Option<Version>, bool, bool);

fn gist(&(track, reading): &(TrackName, Reading)) -> Gist {
    (track, reading.unix_s / 3600, reading.running, reading.is_unhealthy, reading.score.is_some())
}

fn lot_of_run(run: &Run) -> u64 {
    run.id.0 % LOTS
}

fn lot_of_hour(hour: u64) -> u64 {
    LOTS + hour / (WEEK_S / 3600)
}

impl Dossier {
    pub fn of(chronicle: Chronicle, readings: Vec<(TrackName, Reading)>) -> Self {
        Self { runs: chronicle.0.into_values().collect(), readings }
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty() && self.readings.is_empty()
    }

    pub fn append(&mut self, mut other: Self) {
        self.runs.append(&mut other.runs);
        self.readings.append(&mut other.readings);
    }

    pub fn fingerprints(&self) -> Fingerprints {
        fn hash(item: &impl Serialize) -> u64 {
            Hash::of(&postcard::to_stdvec(item).expect("it is plain data")).short()
        }
        let numbers = |run: &Run| Vec::from_iter(run.entries.iter().map(|it| it.number));
        let reach = |run: &Run| (run.id, run.follows, numbers(run), run.end.count, run.end.uptime_ms);
        let runs = self.runs.iter().map(|run| (lot_of_run(run), hash(&reach(run))));
        let gists = BTreeSet::from_iter(self.readings.iter().map(gist));
        let mut lots = BTreeMap::new();
        for (lot, hash) in runs.chain(gists.iter().map(|gist| (lot_of_hour(gist.1), hash(gist)))) {
            *lots.entry(lot).or_default() ^= hash;
        }
        Fingerprints(lots)
    }

    /// The lots in which a dossier with those fingerprints differs from this.
    pub fn beyond(mut self, theirs: &Fingerprints) -> Self {
        let own = self.fingerprints();
        let differs = |lot| own.0.get(&lot) != theirs.0.get(&lot);
        self.runs.retain(|run| differs(lot_of_run(run)));
        self.readings.retain(|it| differs(lot_of_hour(gist(it).1)));
        self
    }

    /// Drops the readings that would add nothing to those that are `known`.
    pub fn keep_news(&mut self, known: &[(TrackName, Reading)]) {
        let known = BTreeSet::from_iter(known.iter().map(gist));
        self.readings.retain(|it| !known.contains(&gist(it)));
    }

    /// Parts that are each small enough for a message.
    pub fn parts(self) -> impl Iterator<Item = Self> {
        let runs = Chronicle::from_iter(self.runs).parts().into_iter();
        let readings = Vec::from_iter(self.readings.chunks(READINGS_IN_A_PART).map(<[_]>::to_vec));
        let readings = readings.into_iter().map(|readings| Self { runs: Vec::new(), readings });
        runs.map(|runs| Self { runs, readings: Vec::new() }).chain(readings)
    }
}
