//! Decides whether a version's failure was its own, or the detector's.
//!
//! The version that the boat already ran is the control. If the detector fails that too, at about the same time, it was
//! down, and the new version gets another try once it is back. A version that knocks the detector over looks the same,
//! so the tries are few. A failed `activate` is held against a version only once the control has loaded: until then the
//! computer may just be going down.
//!
//! A track's first model has no control, since the blank model before it is never given to the detector. Only time tells
//! its failure from an outage, so it gets more tries, and is blamed after the last.

use std::{collections::BTreeMap, time::Duration};

use driftnet_base::{Time, backoff};
use driftnet_release::{Release, ReleaseId};

use super::{Activator, Installed, timers};
use crate::output::{Event, Outputs};

const MOST_TRIES: u32 = 3;
const MOST_TRIES_WITH_NO_CONTROL: u32 = 6;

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
    /// The old version is the blank model, whose load shows nothing.
    Blank,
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
            if is_open && *tries < failure.most_tries() {
                let wait = backoff(timers::VERSION_RETRY, *tries, Duration::MAX);
                *tries += u32::from(failure.excuse(now, out, installed, activator, self.unscored, wait));
            }
            is_open
        });
    }
}

impl LoadFailure {
    fn most_tries(&self) -> u32 {
        if self.control == Control::Blank { MOST_TRIES_WITH_NO_CONTROL } else { MOST_TRIES }
    }

    /// Returns whether the failure is still open.
    fn judge(
        &mut self,
        now: Time,
        out: &mut Outputs,
        installed: &mut Installed,
        activator: &Activator,
        tries: u32,
    ) -> bool {
        let release = &self.release;
        if self.control == Control::Awaited && activator.is_down() {
            self.control = Control::Refused;
        }
        if let Control::Awaited | Control::Refused = self.control {
            let Some(old) = activator.running() else { return installed.is_given_up(release) };
            // A failed `check` is blamed already, and needs no control.
            let is_blank = old.model == Release::blank().model && !installed.has_failed(release);
            let was_up = self.control == Control::Awaited && !is_blank;
            self.control = if is_blank { Control::Blank } else { Control::Loaded };
            self.down_at = self.down_at.or(is_blank.then_some(now));
            if installed.is_given_up(release) && (was_up || tries >= self.most_tries()) {
                installed.blame(out, release);
            }
        }
        let is_final = tries >= self.most_tries()
            || self.down_at.is_none() && now - self.at > timers::DETECTOR_DOWN_WINDOW;
        installed.is_given_up(release) && !is_final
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
