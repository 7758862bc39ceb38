//! Waiting for boats to answer an order from shore: a hold, a request for logs, or an order about deliveries.
//!
//! The wait knows its order by its number, and never by its kind. It may ask a shore that has not heard of the order, and
//! someone may give another of the same kind meanwhile.

use std::{
    collections::{BTreeMap, BTreeSet},
    process::ExitCode,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use driftnet_control::{Client, Denied, Refused, status::words};
use driftnet_host::Unfinished;
use driftnet_shore::{AuditAction, Entry, FleetView};

use super::{terminal::live_line, timers};

/// The exit code when the time is up. The order stands.
const TIMED_OUT: u8 = 4;

/// The client with which a command that has this `--timeout` gives its order.
pub fn for_the_order(shore: Client, timeout: Option<Duration>) -> Client {
    timeout.map_or(shore.clone(), |it| shore.with_timeout(it.max(timers::MIN_BOAT_ORDER_TIMEOUT)))
}

/// What has become of one order.
#[derive(Default)]
pub struct Answers {
    /// The boats that have yet to answer, each with the order's number.
    pub awaited: BTreeMap<String, u64>,
    /// The boats that never will, since a later order has taken its place.
    pub replaced: BTreeSet<String>,
}

/// What a shore says of one boat.
#[derive(Clone, Copy, Default)]
pub struct Word {
    /// The number of the latest order of the kind that the shore has for it.
    pub latest: Option<u64>,
    /// The number of the order that the boat has answered.
    pub answered: Option<u64>,
}

impl Answers {
    pub fn take_in(&mut self, word_of: impl Fn(&str, u64) -> Word) {
        self.awaited.retain(|boat, &mut number| {
            let Word { latest, answered } = word_of(boat, number);
            let is_replaced = answered != Some(number) && latest > Some(number);
            self.replaced.extend(is_replaced.then(|| boat.clone()));
            answered != Some(number) && !is_replaced
        });
    }

    /// Has `look` [take in](Self::take_in) shore's word until no boat is awaited, or until the time is up, and returns the
    /// exit code. `look` gets a client that waits only for the time that is left. The wait outlasts a restart of shore.
    pub fn wait(
        &mut self,
        shore: &Client,
        limit: Duration,
        mut look: impl FnMut(&Client, &mut Self) -> Result<()>,
    ) -> Result<ExitCode> {
        let (began, line) = (Instant::now(), live_line());
        while !self.awaited.is_empty() && began.elapsed() < limit {
            line.set_message(format!("Waiting for {}", words::boats(self.awaited.len())));
            let left = limit.saturating_sub(began.elapsed());
            thread::sleep(timers::ANSWER_POLL_INTERVAL);
            let left = left.clamp(timers::ANSWER_POLL_INTERVAL, timers::MIN_BOAT_ORDER_TIMEOUT);
            match look(&shore.with_timeout(left), self) {
                Err(error) if error.is::<Denied>() || error.is::<Refused>() => {
                    return Err(error
                        .context(Unfinished("the order stands, but its answers cannot be followed".into())));
                }
                _ => {}
            }
        }
        ensure!(
            self.replaced.is_empty(),
            Unfinished(format!(
                "a later order has replaced this one before these boats confirmed it: {}; `driftnet status` shows it",
                words::names(self.replaced.iter().map(String::as_str))
            ))
        );
        Ok(if self.awaited.is_empty() { ExitCode::SUCCESS } else { TIMED_OUT.into() })
    }
}

/// The entry of the order that `reply` answers. If the very same order has followed it already, that one stands for both. A
/// volume of the log may have ended in between, and its heading then stands for the entry.
pub fn entry_of(reply: &FleetView, is_it: impl Fn(&AuditAction) -> bool) -> Result<&Entry, Unfinished> {
    let entry =
        reply.audit.iter().rfind(|it| is_it(&it.action)).or(reply.audit.first().filter(|it| is_heading(it)));
    entry
        .ok_or_else(|| Unfinished("shore took the order, and does not show it; see `driftnet status`".into()))
}

/// Whether this shore's log has the entry, or has put it away.
pub fn has_entry(fleet: &FleetView, entry: &Entry) -> bool {
    let is_archived = |first: &Entry| first.serial > entry.serial && fleet.may_be_old.is_none();
    fleet.audit.contains(entry) || fleet.audit.first().is_some_and(is_archived)
}

fn is_heading(entry: &Entry) -> bool {
    matches!(entry.action, AuditAction::Heading(_))
}
