//! A shore's files, and the questions put to them.

use std::{fs, path::Path, time::Duration};

use bytes::Bytes;
use driftnet_control::history::{Fleet, History, HistoryArgs, search};
use driftnet_history::{Filed, Filing, Lookup};
use driftnet_host::{
    history::{Database, FILE, Files, Reader},
    replica::{Replica, Replicas},
};
use driftnet_release::{BoatId, Version};
use driftnet_shore::Scope;
use driftnet_store::SECOND_CHARTER;
use tempfile::TempDir;

use crate::story::{Story, tracks};

const CHARTER: Bytes = Bytes::from_static(b"a charter");
const PATIENCE: Duration = Duration::from_secs(120);

pub fn name(boat: BoatId) -> String {
    format!("boat{}", boat.0)
}

/// The data folder, and then the second place.
pub struct Shore(pub [TempDir; 2]);

impl Shore {
    pub fn with(filings: [&[Filing]; 2]) -> Self {
        let shore = Self([(); 2].map(|()| tempfile::tempdir().unwrap()));
        fs::write(shore.0[1].path().join(SECOND_CHARTER), CHARTER).unwrap();
        shore
            .0
            .iter()
            .zip(filings)
            .filter(|it| !it.1.is_empty())
            .for_each(|(place, filings)| file(place.path(), filings));
        shore
    }

    fn files(&self) -> Files {
        let [data, second] = self.0.each_ref().map(|it| Replica::at(it.path()));
        Files::new(&Replicas { data, second }, &CHARTER)
    }

    pub fn restored_from_a_backup(&self) -> Self {
        let restored = Self::with([&[], &[]]);
        Reader::new(&self.files(), PATIENCE).copy_to(restored.0[0].path(), FILE).unwrap();
        restored
    }

    pub fn fetch_from(&self, other: &Self, boat: BoatId) {
        let look_up = |shore: &Self, lookup: Lookup| {
            lookup.answer(boat, Reader::new(&shore.files(), PATIENCE).dossier(boat))
        };
        let Filed::ToAsk { shore, own, .. } = look_up(self, Lookup::ToAsk(BoatId::SHORE)) else { panic!() };
        let Filed::ToTell { more, .. } = look_up(other, Lookup::ToTell(shore, own)) else { panic!() };
        file(self.0[0].path(), &[Filing::Fetched { shore, boat, dossier: more }]);
    }

    /// The first boat runs the track. The others have lost its label.
    pub fn ask(&self, stories: &[Story], track: usize, args: HistoryArgs) -> History {
        let staged_at = |story: &Story| story.tracks[track].staged_at.get(&args.version?).copied();
        let scope = Scope {
            boats: stories.iter().map(|it| (it.boat, (name(it.boat), it.boat == stories[0].boat))).collect(),
            could_get: stories.iter().filter(|it| staged_at(it).is_some()).map(|it| it.boat).collect(),
            staged_after_s: stories.iter().filter_map(staged_at).min().map(|it| it / 1000),
            recalled: stories
                .iter()
                .flat_map(|it| &it.tracks[track].recalled)
                .map(|&it| Version(it))
                .collect(),
        };
        let now_s = stories.iter().map(|it| it.now_ms / 1000 + 10).max().unwrap();
        let fleet = Fleet { track: tracks()[track], now_s, scope, doubts: Vec::new() };
        search(&self.files(), &fleet, &args.parse().unwrap()).unwrap()
    }
}

fn file(place: &Path, filings: &[Filing]) {
    Database::open(place).unwrap().0.file(filings).unwrap();
}
