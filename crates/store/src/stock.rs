//! Finds what a data folder holds of one track, from the names of its files and from its log.

use driftnet_release::{BitSet, BoatId, Part, Record, Release, Summary, Verified};

use crate::{
    Contents, Kept, Mark, Reading, Settled, Store,
    durable::or_later,
    packs::ChunkFiles,
    paths::{self, of_track},
    service_record::Folder,
    store::read_whole,
};

/// What was found of all tracks when the store was opened.
pub(crate) struct Stock<'a> {
    pub store: &'a Store,
    /// Oldest first, with those that a rotation has withdrawn.
    pub releases: Vec<Release>,
    /// The names in the folders of chunks and of versions.
    pub chunks: Vec<String>,
    pub folders: Vec<String>,
    pub from_second: &'a [Verified<Record>],
    /// What the second place has of the holds.
    pub holds: Vec<Kept>,
    /// The boat that opens the store, with what its service record says.
    pub boat: Option<(BoatId, (Folder, Settled))>,
    /// Whether the disk has taken all that the service record has corrected so far.
    pub is_corrected: bool,
}

impl Stock<'_> {
    /// Fills in the fields that tell of the track's versions and its detector.
    pub fn take(&mut self, mut contents: Contents) -> Contents {
        let (store, track) = (self.store, contents.factory.track());
        let read = |file| read_whole(&*store.disk, &of_track(file, track));
        // The boat can measure, count or hear these again.
        let dispensable = |file| match read(file) {
            Reading::Found(bytes) => Some(bytes),
            Reading::Absent | Reading::Unknown(_) => None,
        };
        let number =
            |file| dispensable(file).and_then(|it| it[..].try_into().ok()).map_or(0, u32::from_le_bytes);
        contents.countdowns = dispensable(paths::COUNTDOWNS);
        contents.journal = track.is_default().then(|| dispensable(paths::JOURNAL)).flatten();
        contents.measurements = dispensable(paths::MEASUREMENTS);
        contents.latest_summary =
            dispensable(paths::SUMMARY).and_then(|it| Summary::verify(&it, &contents.trust).ok());
        contents.preloaded = crate::preloaded::read(&*store.disk, &contents.trust, track);
        contents.hold = read(paths::SHORE_HOLD);
        (contents.short_starts, contents.slowest_load_s) =
            (number(paths::STARTS), number(paths::SLOWEST_LOAD));
        contents.is_unsettled = store.records().is_unsettled(track, self.from_second);

        self.apply_service_record(&mut contents);
        self.add_factory(&mut contents);
        for release in self.releases.iter().filter(|release| release.track() == track) {
            let held = self.held(release, Part::Delta);
            contents.deltas.extend((!held.is_empty()).then(|| (release.clone(), held)));
            contents.has_run |= self.boat.is_none() && store.records().is_offered(release);
            if !release.is_factory() {
                self.add_version(&mut contents, release);
            }
        }
        store.built().extend(contents.built.iter().cloned());
        contents.built.iter().for_each(|release| or_later(store.restore_spare_link(release)));
        self.follow_current(&mut contents);
        contents
    }

    /// Call once every track has been taken.
    pub fn finish(self) -> Option<Settled> {
        let (_, (folder, settled)) = self.boat?;
        if folder == Folder::Foreign && self.is_corrected {
            self.store.note_adoption(&settled.record);
        }
        Some(settled)
    }

    fn apply_service_record(&mut self, contents: &mut Contents) {
        let Some((boat, (folder, Settled { record, .. }))) = &mut self.boat else { return };
        let track = contents.factory.track();
        let service = record.tracks.entry(track).or_default();
        let releases = self.releases.iter().filter(|release| release.track() == track);
        let is_built = |release| self.folders.contains(&paths::name(release));
        self.is_corrected &=
            self.store.correct_marks(*folder, service, releases.map(|it| (it, is_built(it))));
        if *folder == Folder::Foreign {
            self.is_corrected &= self.store.disown_files(contents);
        }
        (contents.has_run, contents.is_inherited) = (service.has_run, service.is_inherited);
        contents.only_relays = !service.has_run && !contents.trust.is_run_by(track, *boat);
    }

    /// The default track's counts as built even if its folder is gone, and is then repaired. Another track's may never have
    /// been here.
    fn add_factory(&self, contents: &mut Contents) {
        let factory = &contents.factory;
        if factory.track().is_default() || self.folders.contains(&paths::name(factory)) {
            contents.built.push(factory.clone());
            contents.marks.push((factory.clone(), Mark::Loaded));
            contents.detector_may_have.push(factory.clone());
        }
    }

    fn add_version(&self, contents: &mut Contents, release: &Release) {
        let log = self.store.records();
        if self.folders.contains(&paths::name(release)) {
            contents.built.push(release.clone());
        } else {
            let blocks = self.held(release, Part::Model);
            let begun = !blocks.is_empty() || !self.held(release, Part::Index).is_empty();
            contents.loose_blocks.extend((!blocks.is_empty()).then(|| (release.clone(), blocks)));
            // A folder can be lost while the detector still runs it, so the log says so until the version is removed.
            let is_lost = log.is_offered(release);
            contents.unfinished.extend((begun || is_lost).then(|| release.clone()));
        }
        contents.detector_may_have.extend(log.is_offered(release).then(|| release.clone()));
        contents.marks.extend(log.mark(release.id()).map(|mark| (release.clone(), mark)));
    }

    fn held(&self, release: &Release, part: Part) -> BitSet {
        ChunkFiles::in_data_folder(&*self.store.disk, &self.store.packs, release, part)
            .held_among(&self.chunks)
    }

    fn follow_current(&self, contents: &mut Contents) {
        let is_current = |release: &Release| self.store.is_current(release).unwrap_or(false);
        for (release, mark) in contents.marks.iter_mut().filter(|(_, mark)| *mark == Mark::LeftDamaged) {
            if self.holds.iter().any(|it| matches!(it, Kept::HeldOn(track, ..) if *track == release.track()))
            {
                // The return is a move forward, which waits for the hold.
                *mark = Mark::PassedOver(0);
            } else if is_current(release) {
                // `recover` has gone back to it, and the detector may have started on it.
                *mark = Mark::Loaded;
            }
        }
        if contents.detector_may_have.iter().any(|release| contents.must_not_run(release)) {
            let fallback = contents.fallbacks().next().cloned();
            contents.current_fallback = fallback.filter(is_current);
        }
    }
}
