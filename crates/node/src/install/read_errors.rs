//! Tells a bad sector from an error that passes, in the only way there is: by whether it lasts.

use std::time::Duration;

use driftnet_base::{Time, seconds};
use driftnet_release::Release;
use driftnet_store::JobError;

/// How long something must stay unreadable to count as corrupt. A guess, well above the time that a disk's
/// controller takes to reset.
pub(crate) const LASTING: Duration = seconds(120);

/// For one job that is tried again and again: the release that it cannot read, and since when.
#[derive(Default)]
pub(crate) struct ReadErrors(Option<(Release, Time)>);

impl ReadErrors {
    /// Turns [`JobError::Unreadable`] into what it amounts to, once it has lasted for `patience`.
    pub fn judge<T>(
        &mut self,
        now: Time,
        patience: Duration,
        release: &Release,
        result: Result<T, JobError>,
    ) -> Result<T, JobError> {
        let since = self.0.take().filter(|(earlier, _)| earlier == release).map_or(now, |(_, since)| since);
        match result {
            Err(JobError::Unreadable { if_lasting, .. }) if now - since >= patience => Err(*if_lasting),
            Err(JobError::Unreadable { .. }) => {
                self.0 = Some((release.clone(), since));
                result
            }
            _ => result,
        }
    }
}
