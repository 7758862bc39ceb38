//! Tells systemd that the station is ready, and then that its protocol loop still turns.
//!
//! Under any other parent this does nothing.

use std::time::{Duration, Instant};

use driftnet_launcher::systemd;
use sd_notify::NotifyState;

/// How many signs of life are sent within systemd's limit, so that a late one does no harm.
const SIGNS_A_LIMIT: u32 = 3;

pub struct SystemdWatchdog {
    /// `Duration::MAX` if nobody watches.
    every: Duration,
    last: Instant,
}

impl SystemdWatchdog {
    /// Call this once the sockets listen.
    pub fn ready() -> Self {
        tell(NotifyState::Ready);
        let every = sd_notify::watchdog_enabled().map_or(Duration::MAX, |limit| limit / SIGNS_A_LIMIT);
        Self { every, last: Instant::now() }
    }

    pub fn time_left(&self) -> Duration {
        self.every.saturating_sub(self.last.elapsed())
    }

    pub fn feed(&mut self) {
        if self.time_left().is_zero() {
            tell(NotifyState::Watchdog);
            self.last = Instant::now();
        }
    }
}

fn tell(state: NotifyState) {
    if let Err(error) = systemd::notify(&state.to_string()) {
        tracing::warn!(%error, "cannot reach systemd");
    }
}
