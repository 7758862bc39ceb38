//! Brings what a data folder says of its boat into line with the boat's [`ServiceRecord`], as the store opens.
//!
//! The log and the files themselves are corrected, since the packaged program may know nothing of the record.

use bytes::Bytes;
use driftnet_release::{Hash, Release, Trust};

use crate::{
    Contents, Identity, Kept, Mark, Reading, Service, ServiceRecord, Settled, Store,
    durable::or_later,
    memos::writer_of,
    paths::{self, of_track},
    service_record::{Copies, Folder},
    store::read_whole,
};

impl Store {
    /// `remembered` is what the second place has about the boat.
    pub(crate) fn settle(&self, identity: Identity, trust: &Trust, remembered: &[Kept]) -> (Folder, Settled) {
        let [record, memo] = self.files_that_name_the_boat();
        let adopter =
            hash_of([&record, &memo]).and_then(|it| ServiceRecord::decode(self.records().adopter(it)?));
        let copies = Copies {
            in_data: record.parse(|bytes| ServiceRecord::decode(&bytes)),
            in_second: remembered.iter().filter_map(Kept::service_record).collect(),
            last_writer: memo.parse(|memo| writer_of(&memo)).known().unwrap_or(None),
            adopter,
        };
        copies.settle(ServiceRecord::new(trust.fleet(), identity))
    }

    /// Call once all that another boat left has been corrected on the disk. The next start then believes this boat's marks,
    /// even if the disk has had no room for its `record`.
    pub(crate) fn note_adoption(&self, record: &ServiceRecord) {
        // The removals must outlast a power cut if the entry does.
        if self.disk.sync("".as_ref()).is_ok()
            && let Some(of_files) = hash_of(self.files_that_name_the_boat().each_ref())
        {
            or_later(self.records().save_adoption(of_files, record.encode()));
        }
    }

    fn files_that_name_the_boat(&self) -> [Reading<Bytes>; 2] {
        [paths::SERVICE_RECORD, paths::DETECTORS].map(|file| read_whole(&*self.disk, file))
    }

    /// Call before the track's marks are read. `releases` are its versions, each with whether it is built. Returns
    /// whether the disk took every correction.
    pub(crate) fn correct_marks<'a>(
        &self,
        folder: Folder,
        service: &mut Service,
        releases: impl Iterator<Item = (&'a Release, bool)>,
    ) -> bool {
        let (mut log, mut is_saved) = (self.records(), true);
        for (release, is_built) in releases {
            let (logged, is_offered) = (log.mark(release.id()), log.is_offered(release));
            match folder {
                Folder::Foreign => service.is_inherited |= is_offered,
                // A version that was only offered may be the one that was inherited.
                _ => {
                    service.has_run |=
                        logged.is_some_and(Mark::has_loaded) || is_offered && !service.is_inherited
                }
            }
            let recorded = service.loaded.get(&release.id()).copied().filter(|_| is_built);
            is_saved &= match folder.corrected(logged, recorded) {
                // A factory version is never rolled back, so it brings no duty.
                Some(_) if release.is_factory() => log.take_back(release).is_ok(),
                Some(mark) => log.correct_mark(release, mark).is_ok(),
                None => true,
            };
        }
        is_saved
    }

    /// Drops what another boat has counted, measured or been ordered. Returns whether that has left the disk.
    pub(crate) fn disown_files(&self, contents: &mut Contents) -> bool {
        (contents.hold, contents.measurements, contents.short_starts) = (Reading::Absent, None, 0);
        let remove = |file| self.disk.remove(of_track(file, contents.factory.track()).as_ref()).is_ok();
        [paths::SHORE_HOLD, paths::MEASUREMENTS, paths::STARTS].map(remove) == [true; 3]
    }
}

/// `None` if one of the files cannot be read.
fn hash_of(files: [&Reading<Bytes>; 2]) -> Option<Hash> {
    let of_one = |file: &Reading<Bytes>| Some(Hash::of(&file.clone().known().ok()?.unwrap_or_default()).0);
    Some(Hash::of(&[of_one(files[0])?, of_one(files[1])?].concat()))
}
