//! Decides whether a version's failure was its own, or the detector's.
//!
//! The version that the boat already ran is the control. If the detector fails that too, at about the same time, it was
//! down, and the new version gets another try once it is back. A version that knocks the detector over looks the same,
//! so the tries are few. A failed `activate` is held against a version only once the control has loaded: until then the
//! computer may just be going down.

use std::time::Duration;

use driftnet_base::{Time, backoff};
use driftnet_release::Release;

use super::{Activator, Installed, streak::Streak, timers};
use crate::output::{Event, Outputs};

const MOST_TRIES: u32 = 3;

#[derive(Default)]
pub(crate) struct Retries {
    /// Whether the last `health` gave no score.
    pub unscored: bool,
    latest: Option<LoadFailure>,
    /// How often a release has been tried again in this run of the daemon.
    tried: Streak,
}

struct LoadFailure {
    release: Release,
    at: Time,
    /// When the detector was last seen to be down.
    down_at: Option<Time>,
    control: Control,
}

/// What has come of loading the old version since.
#[derive(Clone, Copy, PartialEq)]
enum Control {
    Awaited,
    Refused,
    Loaded,
}

impl Retries {
    pub fn review(&mut self, now: Time, out: &mut Outputs, installed: &mut Installed, activator: &Activator) {
        if let Some(release) = installed.take_latest_failure() {
            self.latest = Some(LoadFailure { release, at: now, down_at: None, control: Control::Awaited });
        }
        self.judge(now, out, installed, activator);
        self.excuse(now, out, installed, activator);
    }

    fn judge(&mut self, now: Time, out: &mut Outputs, installed: &mut Installed, activator: &Activator) {
        let Some(LoadFailure { release, at, down_at, control }) = &mut self.latest else { return };
        let tries = self.tried.of(release);
        if *control == Control::Awaited && activator.is_down() {
            *control = Control::Refused;
        }
        if *control != Control::Loaded && activator.running().is_some() {
            if installed.is_given_up(release) && (*control == Control::Awaited || tries == MOST_TRIES) {
                installed.blame(out, release);
            }
            *control = Control::Loaded;
        }
        let is_final = tries == MOST_TRIES || down_at.is_none() && now - *at > timers::DETECTOR_DOWN_WINDOW;
        if !installed.is_given_up(release) || is_final && *control == Control::Loaded {
            self.latest = None;
        }
    }

    fn excuse(&mut self, now: Time, out: &mut Outputs, installed: &mut Installed, activator: &Activator) {
        let Some(LoadFailure { release, down_at, .. }) = &mut self.latest else { return };
        let tries = self.tried.of(release);
        if tries == MOST_TRIES {
            return;
        }
        if self.unscored || activator.is_down() {
            if down_at.is_none() && activator.is_verifying() {
                return;
            }
            // The cure may well be a restart, so the disk must not go on saying that the version failed.
            if down_at.replace(now).is_none() {
                installed.save_tries(out, release, false);
            }
        } else if down_at.is_some_and(|at| now - at >= backoff(timers::VERSION_RETRY, tries, Duration::MAX)) {
            out.event(Event::Retrying { version: release.version });
            installed.excuse(release);
            self.tried.add(release);
        }
    }
}
