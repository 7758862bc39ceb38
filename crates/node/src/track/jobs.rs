//! What a track does when the disk has finished one of its jobs.

use driftnet_base::Time;
use driftnet_release::{Part, TrackName};
use driftnet_store::{ChunkRef, Done, JobError, Lacks, Mark, Scrub};

use super::{Shared, Track};
use crate::install::Damage;

impl Track {
    /// The track that gave out this job.
    pub fn owner_of(done: &Done) -> TrackName {
        match done {
            Done::Build(release, _)
            | Done::Verify(release, _)
            | Done::VerifyFactory(release, _)
            | Done::Offer(release, _)
            | Done::Swap(release, _)
            | Done::Unlink(release, _)
            | Done::Mark(release, ..)
            | Done::KeepParity(release, _)
            | Done::Scrub(Scrub::Chunks(release, ..) | Scrub::Current(release) | Scrub::Parity(release), _) => {
                release.track()
            }
            Done::SaveMeasurements(track, _)
            | Done::SaveHold(track, _)
            | Done::SaveStarts(track, _)
            | Done::SaveSlowestLoad(track, _) => *track,
            Done::Scrub(Scrub::Records, _) => TrackName::DEFAULT,
            _ => unreachable!("the station handles its own jobs"),
        }
    }

    /// Takes the end of a job on the track's versions, its `current` link or its measurements. Returns whether anything
    /// waits for that job, so that a review should follow.
    pub fn handle_done(&mut self, shared: &mut Shared, done: Done) -> bool {
        let Self { installed, builder, activator, .. } = self;
        let (now, out) = (shared.cx.now, &mut *shared.out);
        match done {
            Done::Build(_, result) => {
                if let Some(damage) = builder.handle_built(now, out, installed, result) {
                    self.handle_bad_ingredient(shared, damage);
                }
            }
            Done::Verify(release, result) => self.handle_verified(shared, &release, result),
            Done::VerifyFactory(_, result) => self.handle_factory_verified(shared, result),
            Done::Swap(release, result) if activator.is_answered_late(out, Some(&release), &result) => {}
            Done::Mark(_, Mark::Loaded, result) if activator.is_answered_late(out, None, &result) => {}
            Done::Offer(release, result) => activator.handle_offered(now, out, installed, &release, result),
            Done::Swap(_, result) => activator.handle_swapped(now, out, installed, result),
            Done::Unlink(release, result) => activator.handle_unlinked(now, out, &release, result),
            Done::Mark(_, Mark::Loaded, result) => {
                activator.handle_marked_loaded(now, out, installed, result)
            }
            Done::Mark(.., result) => {
                installed.handle_marked();
                result.unwrap_or_else(|error| out.disk_error(&error));
            }
            Done::Scrub(scrub, result) => self.handle_scrubbed(shared, scrub, result),
            // A write error is not logged, because the boat only has to measure again after a restart.
            Done::SaveMeasurements(_, result) => {
                self.monitor.iter_mut().for_each(|monitor| monitor.handle_saved(now, out, result.is_ok()));
                return false;
            }
            Done::SaveHold(_, result) => {
                self.shore_hold.handle_saved(now, result.is_ok());
                result.unwrap_or_else(|error| out.disk_error(&error));
                return false;
            }
            Done::KeepParity(release, result) => {
                self.handle_parity_kept(shared, release, result);
                return false;
            }
            // A write error is ignored, because shore also counts the starts that it hears of.
            Done::SaveStarts(..) => return false,
            Done::SaveSlowestLoad(_, result) => {
                result.unwrap_or_else(|error| out.disk_error(&error));
                return false;
            }
            _ => unreachable!("the station handles its own jobs"),
        }
        true
    }

    /// A chunk that came from another station has been checked and saved, or has failed.
    pub fn handle_assembled(&mut self, now: Time, chunk: &ChunkRef, result: &Result<(), JobError>) {
        match result {
            Ok(()) => {
                self.builder.handle_fetched(now, chunk);
                self.search.handle_fetched();
            }
            Err(JobError::Lacks(Lacks::Index)) => self.builder.handle_lost(chunk),
            Err(_) => {}
        }
    }

    /// The removal of a version has ended, well or not.
    pub fn handle_removed(&mut self) {
        self.installed.handle_removed();
    }

    fn handle_bad_ingredient(&mut self, shared: &mut Shared, damage: Damage) {
        match damage {
            Damage::Delta(release, chunks) => {
                shared.table.lose(shared.out, &release, Part::Delta, chunks.iter())
            }
            Damage::Base(base) => self.scrubber.doubt_model(&base),
        }
    }
}
