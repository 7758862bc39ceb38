//! Clears away the chunks of a release that was being handed in, and was refused or abandoned. They are saved before
//! their manifest, so nothing else knows of them.

use driftnet_base::{Recent, Time};
use driftnet_release::{Part, Release};
use driftnet_store::Job;

use super::Node;
use crate::{
    submissions::{BundlePart, MAX_PARTIAL},
    timers,
};

/// Releases that the ledger lacks, and when each one's chunks go. `None` once they have.
#[derive(Default)]
pub(super) struct Leftovers(Recent<(Release, Option<Time>), MAX_PARTIAL>);

impl Leftovers {
    /// Call when a save of the release's chunks has ended. If that failed, the disk may be full of them.
    pub fn handle_saved(&mut self, now: Time, release: &Release, is_saved: bool) {
        self.0.take(|(other, _)| other == release);
        self.0.push((release.clone(), Some(if is_saved { now + timers::UPLOAD_EXPIRY } else { now })));
    }

    /// Keeps a whole delta whose manifest may yet come from the log that shores share.
    pub fn await_manifest(&mut self, release: &Release) {
        self.0.take(|(other, _)| other == release);
        self.0.push((release.clone(), Some(Time::NEVER)));
    }

    /// Whether this part goes on from chunks that have been cleared away. Its release could never be whole.
    pub fn lacks_the_start_of(&self, BundlePart { records, chunks }: &BundlePart) -> bool {
        let is_cleared = |release: &&Release| self.0.iter().any(|(it, at)| it == *release && at.is_none());
        let release = records.iter().find_map(|record| record.content.release()).filter(is_cleared);
        release
            .zip(chunks.first())
            .is_some_and(|(release, first)| release.places_of(first.hash).all(|at| at != 0))
    }
}

impl Node {
    /// Call every few seconds while the next part of a bundle is arriving. What has come of it stays meanwhile.
    pub fn expect_more(&mut self, now: Time) {
        let until = now + timers::UPLOAD_EXPIRY;
        self.submissions.open_until = until;
        let deadlines = self.leftovers.0.iter_mut().filter_map(|(_, at)| at.as_mut());
        deadlines.filter(|at| **at > now).for_each(|at| *at = until.max(*at));
    }

    pub(super) fn clear_leftovers(&mut self) {
        let has_come = |(release, at): &(Release, _)| {
            *at == Some(Time::NEVER) && self.ledgers.releases().any(|known| known == release)
        };
        while let Some((release, _)) = self.leftovers.0.take(has_come) {
            self.table.add(&mut self.out, &release, 0..release.layout(Part::Delta).chunks());
        }
        if self.leftovers.0.is_empty() || self.is_publishing() {
            return;
        }
        let known = Vec::from_iter(self.ledgers.releases());
        self.leftovers.0.retain(|(release, _)| !known.contains(&release));
        for (release, at) in self.leftovers.0.iter_mut() {
            if at.take_if(|at| *at <= self.cx.now).is_some() {
                self.submissions.forget_chunks(release);
                self.out.job(Job::RemoveDelta(release.clone()));
            }
        }
    }
}
