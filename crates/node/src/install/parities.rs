//! Shore keeps parity for each model that it has built, since any of them may become the only copy.
//!
//! Parity is kept apart from the scrub, because checking it reads a whole model, and no build should wait for that.

use std::collections::VecDeque;

use driftnet_base::Time;
use driftnet_release::Release;
use driftnet_store::Job;

use super::{Installed, timers};
use crate::output::Outputs;

pub(crate) struct Parities {
    check_at: Time,
    /// The models that have been checked, in the order of their next turns, each with the time of the build that was
    /// checked.
    known: VecDeque<(Release, Option<Time>)>,
    working: bool,
}

impl Parities {
    pub fn new(now: Time) -> Self {
        Self { check_at: now + timers::PARITY_INTERVAL, known: VecDeque::new(), working: false }
    }

    pub fn poll(&mut self, now: Time, out: &mut Outputs, installed: &Installed) {
        if self.working {
            return;
        }
        self.known.retain(|(model, made_at)| installed.has(model) && installed.made_at(model) == *made_at);
        if now >= self.check_at {
            self.check_at = now + timers::PARITY_INTERVAL;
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
