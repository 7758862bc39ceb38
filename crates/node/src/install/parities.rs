//! Shore keeps parity for each model that it has built, since any of them may become the only copy.
//!
//! This goes on beside the scrub and not as a part of it. It reads a whole model, and no build should wait for that.

use std::{collections::VecDeque, time::Duration};

use driftnet_base::{Time, seconds};
use driftnet_release::{Release, Version};
use driftnet_store::Job;

use super::Installed;
use crate::output::Outputs;

/// The time between looks. Each takes every new model, and one of the others in turn.
const LOOK_EVERY: Duration = seconds(60);

pub(crate) struct Parities {
    look_at: Time,
    /// The models of the last look, in the order of their next turns.
    known: VecDeque<Release>,
    due: Vec<Release>,
    working: bool,
}

impl Parities {
    pub fn new(now: Time) -> Self {
        Self { look_at: now + LOOK_EVERY, known: VecDeque::new(), due: Vec::new(), working: false }
    }

    pub fn poll(&mut self, now: Time, out: &mut Outputs, installed: &Installed) {
        if self.working {
            return;
        }
        let models = || installed.sound().filter(|it| it.version != Version::FACTORY);
        let is_sound = |release: &Release| models().any(|it| it == release);
        if self.due.is_empty() && now >= self.look_at {
            self.look_at = now + LOOK_EVERY;
            self.known.retain(is_sound);
            let new: Vec<_> = models().filter(|it| !self.known.contains(it)).cloned().collect();
            self.due = self.known.pop_front().into_iter().chain(new).collect();
            self.known.extend(self.due.iter().cloned());
        }
        if let Some(release) = std::iter::from_fn(|| self.due.pop()).find(is_sound) {
            self.working = true;
            out.job(Job::KeepParity(release));
        }
    }

    pub fn handle_done(&mut self) {
        self.working = false;
    }
}
