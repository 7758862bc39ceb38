//! Shore keeps parity for each model that it has built, since any of them may become the only copy.
//!
//! This goes on beside the scrub and not as a part of it. It reads a whole model, and no build should wait for that.

use std::{collections::VecDeque, time::Duration};

use driftnet_base::{Time, seconds};
use driftnet_release::Release;
use driftnet_store::Job;

use super::Installed;
use crate::output::Outputs;

/// A model is looked at as soon as it is built or repaired, and at a start. After that they take turns, this far apart.
const LOOK_EVERY: Duration = seconds(60);

pub(crate) struct Parities {
    look_at: Time,
    /// The models that have been looked at, in the order of their next turns, and when each had then been made.
    known: VecDeque<(Release, Option<Time>)>,
    working: bool,
}

impl Parities {
    pub fn new(now: Time) -> Self {
        Self { look_at: now + LOOK_EVERY, known: VecDeque::new(), working: false }
    }

    pub fn poll(&mut self, now: Time, out: &mut Outputs, installed: &Installed) {
        if self.working {
            return;
        }
        self.known.retain(|(model, made_at)| installed.has(model) && installed.made_at(model) == *made_at);
        if now >= self.look_at {
            self.look_at = now + LOOK_EVERY;
            self.known.pop_front();
        }
        let due = installed.sound().filter(|model| self.known.iter().all(|(known, _)| known != *model));
        if let Some(model) = due.max_by_key(|model| model.version) {
            self.known.push_back((model.clone(), installed.made_at(model)));
            self.working = true;
            out.job(Job::KeepParity(model.clone()));
        }
    }

    pub fn handle_done(&mut self) {
        self.working = false;
    }
}
