//! A data folder that was copied from another boat. Its records and models serve any boat. But its hold, its measurements
//! and its marks tell of the other one, which may have been in other stages.

use driftnet_release::{BoatId, Content, Epoch, Release};

use crate::{
    Contents, Job, Mark, Reading, Store,
    durable::or_later,
    memos::{is_another_boats, this_boat},
    paths::{self, of_track},
    store::read_whole,
};

/// Who was the last to run on a data folder.
#[derive(Clone, Copy)]
pub(crate) enum LastUser {
    /// This boat, or there is no reason to ask.
    Own,
    /// Another boat, or this one before it was enrolled again.
    Sister,
    /// Version 0.2.0 leaves no name in a folder. The number is that of the boat which opens it now.
    Unnamed(BoatId),
}

impl Store {
    pub(crate) fn last_user(&self) -> LastUser {
        let Some(boat) = this_boat() else { return LastUser::Own };
        match read_whole(&*self.disk, paths::DETECTORS) {
            Reading::Found(memo) if is_another_boats(&memo) => LastUser::Sister,
            Reading::Absent => LastUser::Unnamed(boat),
            Reading::Found(_) | Reading::Unknown(_) => LastUser::Own,
        }
    }

    /// Leaves a sister's versions merely built, so that the boat moves to each as to any other: by its own stage, labels,
    /// holds and `check`. In a folder with no name, those are the versions whose stages all leave this boat out.
    pub(crate) fn inherit(&self, last_user: LastUser, contents: &mut Contents) {
        let is_hers = |release: &&Release| match last_user {
            LastUser::Own => false,
            LastUser::Sister => !release.is_factory(),
            LastUser::Unnamed(boat) => {
                self.records().is_offered(release) && leaves_out(contents, release, boat)
            }
        };
        let hers = Vec::from_iter(contents.marks.iter().map(|(release, _)| release).filter(is_hers).cloned());
        for (release, mark) in contents.marks.iter_mut().filter(|(release, _)| hers.contains(release)) {
            if std::mem::replace(mark, Mark::Tried(0)) != Mark::Tried(0) {
                self.run(Job::Mark(release.clone(), *mark));
            }
        }
        contents.is_inherited = !hers.is_empty();
        if let LastUser::Sister = last_user {
            (contents.hold, contents.measurements, contents.is_inherited) = (Reading::Absent, None, true);
            for file in [paths::SHORE_HOLD, paths::MEASUREMENTS] {
                or_later(self.disk.remove(of_track(file, contents.factory.track()).as_ref()));
            }
        }
    }
}

/// After a rotation the stages show nothing, since it may have voided the one by which this boat took the version.
fn leaves_out(contents: &Contents, release: &Release, boat: BoatId) -> bool {
    let includes = contents.records.iter().filter_map(|record| match &record.content {
        Content::Stage(stage) if stage.release == release.id() => Some(stage.includes(boat)),
        _ => None,
    });
    contents.trust.epoch() == Epoch::FIRST && includes.max() == Some(false)
}
