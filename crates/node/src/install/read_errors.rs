//! Tells a bad sector from an error that passes, in the only way there is: by whether it lasts.

use std::time::Duration;

use driftnet_base::Time;
use driftnet_release::Release;
use driftnet_store::JobError;

use super::timers;

/// For one job that is tried again and again: the release that it cannot read, since when, and when it last tried.
#[derive(Default)]
pub(crate) struct ReadErrors(Option<(Release, Time, Time)>);

impl ReadErrors {
    /// Turns [`JobError::Unreadable`] into what it amounts to, once it has lasted for `timeout`.
    pub fn judge<T>(
        &mut self,
        now: Time,
        timeout: Duration,
        release: &Release,
        result: Result<T, JobError>,
    ) -> Result<T, JobError> {
        let earlier =
            self.0.take().filter(|(it, _, last)| it == release && now - *last < timers::READ_ERROR_EXPIRY);
        let since = earlier.map_or(now, |(_, since, _)| since);
        match result {
            Err(JobError::Unreadable { if_lasting, .. }) if now - since >= timeout => Err(*if_lasting),
            Err(JobError::Unreadable { .. }) => {
                self.0 = Some((release.clone(), since, now));
                result
            }
            _ => result,
        }
    }
}
