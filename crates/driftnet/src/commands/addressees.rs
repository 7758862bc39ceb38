//! Naming the boats that an order from shore is for, and waiting for them to answer.

use std::{
    process::ExitCode,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use driftnet_control::{Client, Denied, Refused, status::words};

use super::{terminal::live_line, timers};

/// The exit code when the time is up. The order stands.
const TIMED_OUT: u8 = 4;

/// The client with which a command that has this `--timeout` gives its order.
pub fn for_the_order(shore: Client, timeout: Option<Duration>) -> Client {
    timeout.map_or(shore.clone(), |it| shore.with_timeout(it.max(timers::MIN_BOAT_ORDER_TIMEOUT)))
}

/// Brings `seen` up to date until no boat is `awaited`, or until the time is up, and returns the exit code. `look` gets a
/// client that waits only for the time that is left. The wait outlasts a restart of shore.
pub fn wait<T>(
    shore: &Client,
    seen: &mut T,
    limit: Duration,
    look: impl Fn(&Client, &mut T) -> Result<()>,
    awaited: impl Fn(&T) -> usize,
) -> Result<ExitCode> {
    let (began, line) = (Instant::now(), live_line());
    while let count @ 1.. = awaited(seen) {
        let left = limit.saturating_sub(began.elapsed());
        if left.is_zero() {
            return Ok(TIMED_OUT.into());
        }
        line.set_message(format!("Waiting for {}", words::boats(count)));
        thread::sleep(timers::ANSWER_POLL_INTERVAL);
        let left = left.clamp(timers::ANSWER_POLL_INTERVAL, timers::MIN_BOAT_ORDER_TIMEOUT);
        match look(&shore.with_timeout(left), seen) {
            Err(error) if error.is::<Denied>() || error.is::<Refused>() => {
                return Err(error.context(driftnet_host::Unfinished(
                    "the order stands, but its answers cannot be followed".into(),
                )));
            }
            _ => {}
        }
    }
    Ok(ExitCode::SUCCESS)
}
