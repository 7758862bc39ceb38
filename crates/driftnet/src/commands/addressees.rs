//! Naming the boats that an order from shore is for, and waiting for them to answer.

use std::{
    process::ExitCode,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use clap::Args;
use driftnet_release::Selection;
use driftnet_shore::Addressees;
use serde::Deserialize;
use utoipa::ToSchema;

use super::{quantities, terminal::live_line, timers};
use crate::{
    control::{Client, Denied, Refused},
    status::words,
};

/// The exit code when the time is up. The order stands.
const TIMED_OUT: u8 = 4;

#[derive(Args, Default, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct AddresseeArgs {
    /// The boats, by name
    #[arg(value_name = "BOATS", value_delimiter = ',', value_parser = quantities::name)]
    names: Vec<String>,
    /// The boats that have one of these labels
    #[arg(long, alias = "label", value_name = "LABELS", value_delimiter = ',', value_parser = quantities::label)]
    #[schema(value_type = Vec<String>)]
    only: Vec<driftnet_release::Label>,
    /// Every boat
    #[arg(long)]
    all: bool,
}

impl AddresseeArgs {
    fn ways(&self) -> usize {
        usize::from(!self.names.is_empty()) + usize::from(!self.only.is_empty()) + usize::from(self.all)
    }

    pub fn are_given(&self) -> bool {
        self.ways() > 0
    }

    pub fn parse(self) -> Result<Addressees> {
        ensure!(
            self.ways() == 1,
            "choose the boats in one way: by their names, with --only LABEL, or with --all"
        );
        Ok(Addressees {
            names: self.names,
            labels: Selection { only: self.only.into_iter().collect(), ..Selection::default() },
        })
    }
}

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
                return Err(error.context(crate::Unfinished(
                    "the order stands, but its answers cannot be followed".into(),
                )));
            }
            _ => {}
        }
    }
    Ok(ExitCode::SUCCESS)
}
