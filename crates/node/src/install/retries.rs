//! Decides that a version's failure was the detector's, and not its own.
//!
//! The version that the boat already ran is the control. If the detector fails that too, at about the same time, it was
//! down, and the new version gets another try once it is back. A version that knocks the detector over looks the same,
//! so the tries are few, and shore is told of the failure until one succeeds.

use std::time::Duration;

use driftnet_base::{Time, backoff, seconds};
use driftnet_release::Release;
use driftnet_store::{Job, Mark};

use super::{Activator, Installed, streak::Streak};
use crate::output::{Event, Outputs};

/// How soon after the failure the detector must be seen to be down. It covers an `activate` that hangs.
const WITHIN: Duration = seconds(60);
const MOST_TRIES: u32 = 3;
/// How long the detector must have been back. It doubles with each try.
const BACK_FOR: Duration = seconds(10);

#[derive(Default)]
pub(crate) struct Retries {
    /// Whether the last `health` gave no score.
    pub unscored: bool,
    latest: Option<Failure>,
    /// How often a release has been tried again in this run of the daemon.
    tried: Streak,
}

struct Failure {
    release: Release,
    at: Time,
    /// When the detector was last seen to be down.
    down_at: Option<Time>,
}

impl Retries {
    pub fn review(&mut self, now: Time, out: &mut Outputs, installed: &mut Installed, activator: &Activator) {
        if let Some(release) = installed.take_latest_failure() {
            self.latest = Some(Failure { release, at: now, down_at: None });
        }
        let Some(Failure { release, at, down_at }) = &mut self.latest else { return };
        let tries = self.tried.of(release);
        if !installed.is_given_up(release) || tries == MOST_TRIES || down_at.is_none() && now - *at > WITHIN {
            self.latest = None;
        } else if self.unscored || activator.refuses_any() {
            if down_at.is_none() && activator.is_verifying() {
                return;
            }
            // The cure may well be a restart, so the disk must not go on saying that the version failed.
            if down_at.replace(now).is_none() {
                out.job(Job::Mark(
                    release.clone(),
                    Mark::Tried(installed.times_tried(release).saturating_add(1)),
                ));
            }
        } else if down_at.is_some_and(|at| now - at >= backoff(BACK_FOR, tries, Duration::MAX)) {
            out.event(Event::Retrying { version: release.version });
            installed.excuse(release);
            self.tried.add(release);
        }
    }
}
