//! Decides whether a version's failure was its own, or the detector's.
//!
//! The version that the boat already ran is the control. If the detector fails that too, at about the same time, it was
//! down, and the new version gets another try once it is back. A version that knocks the detector over looks the same,
//! so the tries are few. A failed `activate` is held against a version only once the control has loaded: until then the
//! computer may just be going down.

use std::{collections::BTreeMap, time::Duration};

use driftnet_base::{Time, backoff};
use driftnet_release::{Release, ReleaseId};

use super::{Activator, Installed, timers};
use crate::output::{Event, Outputs};

const MOST_TRIES: u32 = 3;

#[derive(Default)]
pub(crate) struct Retries {
    /// Whether the last `health` gave no score.
    pub unscored: bool,
    /// The failures that are still to be judged or excused. Several versions may fail during one outage.
    open: Vec<LoadFailure>,
    /// How often a release has been tried again in this run of the daemon.
    tried: BTreeMap<ReleaseId, u32>,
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
            self.open.retain(|failure| failure.release != release);
            self.open.push(LoadFailure { release, at: now, down_at: None, control: Control::Awaited });
        }
        self.open.retain_mut(|failure| {
            let tries = self.tried.entry(failure.release.id()).or_default();
            let is_open = failure.judge(now, out, installed, activator, *tries);
            if is_open && *tries < MOST_TRIES {
                let wait = backoff(timers::VERSION_RETRY, *tries, Duration::MAX);
                *tries += u32::from(failure.excuse(now, out, installed, activator, self.unscored, wait));
            }
            is_open
        });
    }
}

impl LoadFailure {
    /// Returns whether the failure is still open.
    fn judge(
        &mut self,
        now: Time,
        out: &mut Outputs,
        installed: &mut Installed,
        activator: &Activator,
        tries: u32,
    ) -> bool {
        let Self { release, at, down_at, control } = self;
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
        installed.is_given_up(release) && !(is_final && *control == Control::Loaded)
    }

    /// Gives the version another try once a detector that was down has been back for `wait`, and returns whether it has.
    fn excuse(
        &mut self,
        now: Time,
        out: &mut Outputs,
        installed: &mut Installed,
        activator: &Activator,
        unscored: bool,
        wait: Duration,
    ) -> bool {
        let Self { release, down_at, .. } = self;
        if unscored || activator.is_down() {
            if down_at.is_none() && activator.is_verifying() {
                return false;
            }
            // The cure may well be a restart, so the disk must not go on saying that the version failed.
            if down_at.replace(now).is_none() {
                installed.save_tries(out, release, false);
            }
        } else if down_at.is_some_and(|at| now - at >= wait) {
            out.event(Event::Retrying { version: release.version });
            installed.excuse(release);
            return true;
        }
        false
    }
}
