//! A boat that starts on disks which take no write may have obeyed a rollback that they could not save.

use driftnet_release::{Content, Release, Version};

use crate::{Contents, Place, Store};

impl Contents {
    /// The track's fallbacks that have no stage of 100% here, down to the newest that has. Those are the likeliest to have
    /// been rolled back.
    pub fn fallbacks_on_trial(&self) -> Vec<Version> {
        let is_through = |release: &Release| {
            let mut contents = self.records.iter().map(|record| &record.content);
            contents.any(
                |it| matches!(it, Content::Stage(it) if it.release == release.id() && it.percent == 100.0),
            )
        };
        self.fallbacks().take_while(|it| !it.is_factory() && !is_through(it)).map(|it| it.version).collect()
    }

    /// Call if no place takes a write at a boot.
    pub fn doubt_trials(&mut self) {
        self.unproven = self.fallbacks_on_trial();
        self.tracks.iter_mut().for_each(Self::doubt_trials);
    }

    pub fn has_trials(&self) -> bool {
        self.of_each_track().any(|track| !track.fallbacks_on_trial().is_empty())
    }
}

impl Store {
    /// Returns a test of whether the place would take a rollback, which changes nothing that it holds. The test may hang.
    pub fn takes_a_write(&self, place: Place) -> impl FnOnce() -> bool + Send + use<> {
        let store = self.on(self.disk.clone());
        move || match place {
            Place::Data => store.records().takes_a_write(),
            Place::Second => store.second.is_some_and(|second| second.try_a_write(&store.charter).is_ok()),
        }
    }
}
