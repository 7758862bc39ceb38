//! `rollout --wait`: follows a rollout to its end, and tells a pipeline by the exit code how it ended.
//!
//! The command only looks. The rollout outlasts the command, and the command outlasts a restart of shore. With `--shore`
//! it also moves to another shore when its own is lost.

use std::{
    process::ExitCode,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use driftnet_control::{
    Client, Denied, Refused,
    operations::{
        NOT_SHORE,
        proof::{Behind, doubt_of},
        standing::{Outcome, Standing, counts, known_ending, standing},
        timers::CATCH_UP_TIMEOUT,
    },
    status::words::shown,
};
use driftnet_host::warn;
use driftnet_release::Version;
use driftnet_shore::{FleetView, Patience, Unproven};
use indicatif::ProgressBar;

use super::{Format, terminal::live_line, timers};

/// Follows the rollout that `ordered` shows, which is shore's reply to an order, or else the first that it sees.
pub fn wait(
    shore: &Client,
    version: Version,
    ordered: Option<&FleetView>,
    timeout: Option<Duration>,
    format: Format,
) -> Result<ExitCode> {
    let mut plan = ordered.map(|fleet| plan_number(fleet, version));
    let (start, mut progress) = (Instant::now(), Progress::new());
    let mut behind = Behind::default();
    let (outcome, text) = loop {
        let left =
            timeout.map(|timeout| timeout.saturating_sub(start.elapsed()).max(timers::ROLLOUT_POLL_INTERVAL));
        let shore = left.map_or_else(|| shore.clone(), |left| shore.with_timeout(left));
        let is_nearly_over = left.is_some_and(|left| left < CATCH_UP_TIMEOUT);
        match shore.with_patience(if is_nearly_over { Patience::Brief } else { Patience::Full }).status() {
            Ok(station) => {
                let fleet = station.fleet.as_ref().context(NOT_SHORE)?;
                // A restore pauses the rollout, so waiting cannot end it. After any other doubt it goes on by itself.
                if matches!(doubt_of(fleet), Some(Unproven::Restored | Unproven::FewBoats { .. })) {
                    progress.live.suspend(|| behind.still(fleet))?;
                }
                plan = plan.or(doubt_of(fleet).is_none().then(|| plan_number(fleet, version)));
                match known_ending(&station, fleet, version)? {
                    Some(end @ (Outcome::Recalled, _)) => break end,
                    _ if plan.is_some_and(|plan| plan < plan_number(fleet, version)) => {
                        break (
                            Outcome::Replaced,
                            format!(
                                "A rollout of version {version} with another plan has taken this one's place."
                            ),
                        );
                    }
                    Some(end) => break end,
                    None => {}
                }
                progress.show(start.elapsed(), standing(fleet, version), counts(fleet, version));
            }
            Err(error) if error.is::<Refused>() || error.is::<Denied>() => return Err(error),
            Err(error) => {
                progress.show(start.elapsed(), "Shore does not answer".into(), format!("{error:#}"))
            }
        }
        if timeout.is_some_and(|timeout| start.elapsed() >= timeout) {
            let text =
                format!("The rollout of version {version} has not ended in time. {}.", progress.shown.0);
            break (Outcome::TimedOut, text);
        }
        thread::sleep(timers::ROLLOUT_POLL_INTERVAL);
    };
    drop(progress);
    format.tell(Standing { version: version.0, outcome: Some(outcome), text: text.clone() }, text)?;
    Ok(ExitCode::from(outcome as u8))
}

/// Rises whenever the version's rollout is begun again with another plan before it has ended.
fn plan_number(fleet: &FleetView, version: Version) -> u32 {
    fleet.history.replaced.get(&version).copied().unwrap_or(0)
}

/// Progress goes to stderr. A terminal gets one live line, and a pipeline's log gets whole lines.
struct Progress {
    live: ProgressBar,
    /// The standing and the detail of the last whole line, and when that was.
    shown: (String, String),
    at: Duration,
}

impl Progress {
    fn new() -> Self {
        Self { live: live_line(), shown: Default::default(), at: Duration::ZERO }
    }

    fn show(&mut self, now: Duration, standing: String, detail: String) {
        self.live.set_message(shown(&format!("{detail}. {standing}.")));
        let repeat_after = if detail == self.shown.1 {
            timers::UNCHANGED_PROGRESS_INTERVAL
        } else {
            timers::PROGRESS_INTERVAL
        };
        if standing != self.shown.0 || self.live.is_hidden() && now >= self.at + repeat_after {
            self.live.suspend(|| warn(format_args!("{:>5} s  {standing}; {detail}.", now.as_secs())));
            self.shown = (standing, detail);
            self.at = now;
        }
    }
}
