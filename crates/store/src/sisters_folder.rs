//! A data folder that was copied from another boat. Its records and models serve any boat. But its hold, its measurements
//! and its marks tell of the other one, which may have been in other stages.

use driftnet_release::{BoatId, Content, Release};

use crate::{
    Contents, Job, Kept, Mark, Reading, Store,
    durable::or_later,
    memos::{is_another_boats, this_boat},
    paths::{self, of_track},
    store::read_whole,
};

impl Store {
    /// This boat, if another was the last to run on the folder.
    pub(crate) fn heir(&self) -> Option<BoatId> {
        let read = || read_whole(&*self.disk, paths::DETECTORS);
        this_boat().filter(|_| matches!(read(), Reading::Found(memo) if is_another_boats(&memo)))
    }

    /// Leaves a version marked as loaded only if the `heir` could have loaded it: a stage includes that boat, and none of
    /// its `holds` keeps it on an older one. The others are merely built.
    pub(crate) fn inherit(&self, contents: &mut Contents, heir: BoatId, holds: &[Kept]) {
        let track = contents.factory.track();
        let may_run = |release: &Release| {
            let stages = |it: &Content| matches!(it, Content::Stage(it) if it.release == release.id() && it.includes(heir));
            let bars = |it: &Kept| matches!(*it, Kept::HeldOn(on, held, of) if (on, of) == (track, heir) && held < release.version);
            release.is_factory()
                || contents.records.iter().any(|it| stages(&it.content)) && !holds.iter().any(bars)
        };
        for (release, mark) in &mut contents.marks {
            if *mark != Mark::Tried(0) && !(mark.has_loaded() && may_run(release)) {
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
