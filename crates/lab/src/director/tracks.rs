//! The director keeps one [`Knowledge`] for each track, which sees the history as if there were no other track.

use std::collections::BTreeSet;

use driftnet_release::TrackName;

use super::{Director, Knowledge};
use crate::{
    history::Happening,
    model::Model,
    scenario::{FACTORY, SHORE, Station, Version},
};

impl Director<'_> {
    /// Makes the track's version 1, and writes its first lines.
    pub(super) fn install(&mut self, track: TrackName) {
        let (scenario, chart) = (self.scenario, &self.scenario.chart);
        let model = match track.is_default() {
            true => Model::factory(scenario.seed, scenario.fleet.model.0),
            false => Model::first_of(scenario, track),
        };
        let further_shores = chart.shores().skip(1).map(|shore| chart.name(shore).into()).collect();
        let install = Happening::Install { version: FACTORY, hash: model.hash().to_owned(), further_shores };
        self.models.insert((track, FACTORY), model);
        self.record(0, SHORE, install.on(track));
        let runners = scenario.runners(track);
        for boat in chart.boats().filter(|boat| !runners.contains(boat)) {
            self.record(0, boat, Happening::OnlyRelays.on(track));
        }
    }

    /// Version 1 of a track.
    pub fn factory_of(&self, track: TrackName) -> &Model {
        &self.models[&(track, FACTORY)]
    }

    pub(super) fn tracks(&self) -> impl Iterator<Item = &Knowledge> {
        [&self.knowledge].into_iter().chain(&self.other_tracks)
    }

    pub(super) fn tracks_mut(&mut self) -> impl Iterator<Item = &mut Knowledge> {
        [&mut self.knowledge].into_iter().chain(&mut self.other_tracks)
    }

    pub(super) fn track_of(&self, version: Version) -> &Knowledge {
        self.other_tracks
            .iter()
            .find(|it| it.track == self.scenario.track_of(version))
            .unwrap_or(&self.knowledge)
    }

    pub(super) fn track_of_mut(&mut self, version: Version) -> &mut Knowledge {
        self.other_tracks
            .iter_mut()
            .find(|it| it.track == self.scenario.track_of(version))
            .unwrap_or(&mut self.knowledge)
    }

    /// The rollbacks that a station knows, on every track.
    pub(super) fn rollbacks_at(&self, station: Station) -> BTreeSet<Version> {
        self.tracks().flat_map(|it| &it.stations[station].rollbacks).copied().collect()
    }

    /// The canaries of the newest release, whatever its track.
    pub(super) fn canaries(&self) -> Vec<Station> {
        self.tracks()
            .max_by_key(|it| it.releases.keys().next_back())
            .map(Knowledge::canaries)
            .unwrap_or_default()
    }
}
