//! Keeps the newest checkpoint and postscript in both places. Nothing waits for either, and a place that hangs holds one job.

use driftnet_base::{Time, backoff};
use driftnet_store::{Contents, Job, KeptCheckpoint, Place};

use super::timers;
use crate::output::Outputs;

pub(crate) struct Copies(Vec<Copy>);

struct Copy {
    place: Place,
    /// What the files hold, or are being given.
    bytes: Option<KeptCheckpoint>,
    is_saving: bool,
    failures: u32,
    retry_at: Time,
}

impl Copies {
    pub fn new(now: Time, contents: &Contents) -> Self {
        let places = [Place::Data].into_iter().chain(contents.from_second.is_some().then_some(Place::Second));
        let copy = |(place, bytes)| Copy { place, bytes, is_saving: false, failures: 0, retry_at: now };
        Self(places.zip(contents.shores_checkpoint.clone()).map(copy).collect())
    }

    pub fn review(&mut self, now: Time, out: &mut Outputs, newest: &KeptCheckpoint) {
        for copy in &mut self.0 {
            if !copy.is_saving && now >= copy.retry_at && copy.bytes.as_ref() != Some(newest) {
                (copy.bytes, copy.is_saving) = (Some(newest.clone()), true);
                out.job(Job::SaveCheckpoint(copy.place, newest.clone()));
            }
        }
    }

    pub fn handle_saved(&mut self, now: Time, place: Place, is_saved: bool) {
        let copy = self.0.iter_mut().find(|it| it.place == place).expect("the job was sent from here");
        copy.is_saving = false;
        if is_saved {
            copy.failures = 0;
        } else {
            copy.retry_at = now + backoff(timers::SAVE_RETRY, copy.failures, timers::MAX_SAVE_RETRY);
            (copy.bytes, copy.failures) = (None, copy.failures.saturating_add(1));
        }
    }
}
