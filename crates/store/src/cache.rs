//! Brings what a data folder says of its boat into line with the boat's [`ServiceRecord`], as the store opens.
//!
//! The log and the files themselves are corrected, since the packaged program may know nothing of the record.

use driftnet_release::{Release, Trust};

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
        let read = |file| read_whole(&*self.disk, file);
        let copies = Copies {
            in_data: read(paths::SERVICE_RECORD).parse(|bytes| ServiceRecord::decode(&bytes)),
            in_second: remembered.iter().filter_map(Kept::service_record).collect(),
            last_writer: read(paths::DETECTORS).parse(|memo| writer_of(&memo)).known().unwrap_or(None),
        };
        copies.settle(ServiceRecord::new(trust.fleet(), identity))
    }

    /// Call before the track's marks are read. `releases` are its versions, each with whether it is built.
    pub(crate) fn correct_marks<'a>(
        &self,
        folder: Folder,
        service: &mut Service,
        releases: impl Iterator<Item = (&'a Release, bool)>,
    ) {
        let mut log = self.records();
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
            match folder.corrected(logged, recorded) {
                // A factory version is never rolled back, so it brings no duty.
                Some(_) if release.is_factory() => or_later(log.take_back(release)),
                Some(mark) => log.correct_mark(release, mark),
                None => {}
            }
        }
    }

    /// Drops what another boat has counted, measured or been ordered.
    pub(crate) fn disown_files(&self, contents: &mut Contents) {
        (contents.hold, contents.measurements, contents.short_starts) = (Reading::Absent, None, 0);
        for file in [paths::SHORE_HOLD, paths::MEASUREMENTS, paths::STARTS] {
            or_later(self.disk.remove(of_track(file, contents.factory.track()).as_ref()));
        }
    }
}
