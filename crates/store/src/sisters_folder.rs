//! A data folder that was copied from another boat. Its records and models serve any boat. But its hold, its measurements
//! and its marks tell of the other one, which may have been in other stages.

use crate::{
    Contents, Job, Mark, Reading, Store,
    durable::or_later,
    memos::{is_another_boats, this_boat},
    paths::{self, of_track},
    store::read_whole,
};

impl Store {
    /// Whether another boat was the last to run on the folder.
    pub(crate) fn is_inherited(&self) -> bool {
        this_boat().is_some()
            && matches!(read_whole(&*self.disk, paths::DETECTORS), Reading::Found(memo) if is_another_boats(&memo))
    }

    /// Leaves each version merely built, so that the boat moves to it as to any other: by its own stage, labels, holds and
    /// `check`.
    pub(crate) fn inherit(&self, contents: &mut Contents) {
        let track = contents.factory.track();
        for (release, mark) in &mut contents.marks {
            if *mark != Mark::Tried(0) && !release.is_factory() {
                *mark = Mark::Tried(0);
                self.run(Job::Mark(release.clone(), *mark));
            }
        }
        (contents.hold, contents.measurements, contents.is_inherited) = (Reading::Absent, None, true);
        for file in [paths::SHORE_HOLD, paths::MEASUREMENTS] {
            or_later(self.disk.remove(of_track(file, track).as_ref()));
        }
    }
}
