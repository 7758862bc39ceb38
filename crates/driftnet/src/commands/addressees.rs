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
    control::{Denied, Refused},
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

/// Looks until no boat is `awaited`, or until the time is up. Returns what was last seen, and the exit code. The wait outlasts a restart of shore.
pub fn wait<T>(
    mut seen: T,
    limit: Duration,
    mut look: impl FnMut() -> Result<T>,
    awaited: impl Fn(&T) -> usize,
) -> Result<(T, ExitCode)> {
    let (began, line) = (Instant::now(), live_line());
    while let count @ 1.. = awaited(&seen) {
        if began.elapsed() >= limit {
            return Ok((seen, TIMED_OUT.into()));
        }
        line.set_message(format!("Waiting for {}", words::boats(count)));
        thread::sleep(timers::ANSWER_POLL_INTERVAL);
        match look() {
            Ok(latest) => seen = latest,
            Err(error) if error.is::<Denied>() || error.is::<Refused>() => {
                return Err(error.context(crate::Unfinished(
                    "the order stands, but its answers cannot be followed".into(),
                )));
            }
            Err(_) => {}
        }
    }
    Ok((seen, ExitCode::SUCCESS))
}
