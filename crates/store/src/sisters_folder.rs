//! A data folder that was copied from another boat. Its records and models serve any boat. But its hold, its measurements
//! and its marks tell of the other one, which may have been in other stages and on other tracks.

use driftnet_release::{BoatId, Content, Release};

use crate::{
    Contents, Job, Mark, Reading, Store,
    durable::or_later,
    memos::{is_another_boats, this_boat},
    paths::{self, of_track},
    store::read_whole,
};

/// Who was the last to run on a data folder. Each number is that of the boat which opens it now.
#[derive(Clone, Copy)]
pub(crate) enum LastUser {
    /// This boat, or there is no reason to ask.
    Own,
    Sister(BoatId),
    /// Version 0.2.0 leaves no name in a folder.
    Unnamed(BoatId),
}

impl Store {
    pub(crate) fn last_user(&self) -> LastUser {
        let Some(boat) = this_boat() else { return LastUser::Own };
        match read_whole(&*self.disk, paths::DETECTORS) {
            Reading::Found(memo) if is_another_boats(&memo) => LastUser::Sister(boat),
            Reading::Absent => LastUser::Unnamed(boat),
            Reading::Found(_) | Reading::Unknown(_) => LastUser::Own,
        }
    }

    /// Forgets that a sister ran a track which is not this boat's. If this boat once ran it too, its own record of the
    /// detectors says so.
    pub(crate) fn disown_track<'a>(
        &self,
        last_user: LastUser,
        contents: &Contents,
        releases: impl Iterator<Item = &'a Release>,
    ) {
        if matches!(last_user, LastUser::Sister(boat) if !contents.trust.is_run_by(contents.factory.track(), boat))
        {
            for release in releases {
                self.run(Job::Unlink(release.clone()));
                or_later(self.records().take_back(release));
            }
        }
    }

    /// Leaves a sister's versions merely built, so that the boat moves to each as to any other: by its own stage, labels,
    /// holds and `check`. In a folder with no name, those are the versions whose stages all leave this boat out.
    pub(crate) fn inherit(&self, last_user: LastUser, contents: &mut Contents) {
        let is_hers = |release: &&Release| match last_user {
            LastUser::Own => false,
            LastUser::Sister(_) => !release.is_factory(),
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
        if let LastUser::Sister(_) = last_user {
            (contents.hold, contents.measurements, contents.is_inherited) = (Reading::Absent, None, true);
            for file in [paths::SHORE_HOLD, paths::MEASUREMENTS] {
                or_later(self.disk.remove(of_track(file, contents.factory.track()).as_ref()));
            }
        }
    }
}

/// A version with no stage at all has lost them to a rotation, which shows nothing.
fn leaves_out(contents: &Contents, release: &Release, boat: BoatId) -> bool {
    let includes = contents.records.iter().filter_map(|record| match &record.content {
        Content::Stage(stage) if stage.release == release.id() => Some(stage.includes(boat)),
        _ => None,
    });
    includes.max() == Some(false)
}
