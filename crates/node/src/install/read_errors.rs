//! Tells a bad sector from an error that passes, in the only way there is: by whether it lasts.

use std::time::Duration;

use driftnet_base::{Time, seconds};
use driftnet_release::Release;
use driftnet_store::JobError;

/// How long something must stay unreadable to count as corrupt. A guess, well above the time that a disk's
/// controller takes to reset.
pub(crate) const LASTING: Duration = seconds(120);
/// No job waits this long for its next try. An older error was that of a job which has been given up.
const FORGOTTEN_AFTER: Duration = seconds(600);

/// For one job that is tried again and again: the release that it cannot read, since when, and when it last tried.
#[derive(Default)]
pub(crate) struct ReadErrors(Option<(Release, Time, Time)>);

impl ReadErrors {
    /// Turns [`JobError::Unreadable`] into what it amounts to, once it has lasted for `patience`.
    pub fn judge<T>(
        &mut self,
        now: Time,
        patience: Duration,
        release: &Release,
        result: Result<T, JobError>,
    ) -> Result<T, JobError> {
        let earlier = self.0.take().filter(|(it, _, last)| it == release && now - *last < FORGOTTEN_AFTER);
        let since = earlier.map_or(now, |(_, since, _)| since);
        match result {
            Err(JobError::Unreadable { if_lasting, .. }) if now - since >= patience => Err(*if_lasting),
            Err(JobError::Unreadable { .. }) => {
                self.0 = Some((release.clone(), since, now));
                result
            }
            _ => result,
        }
    }
}
