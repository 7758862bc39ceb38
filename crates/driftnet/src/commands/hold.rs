//! Keeping boats on the versions that they run: aboard, or by an order from shore.

use std::{collections::BTreeSet, process::ExitCode, time::Duration};

use anyhow::{Result, ensure};
use clap::Args;
use humantime::format_duration;
use serde_json::json;

use super::{
    ClientArgs, Format,
    addressees::{self, AddresseeArgs},
    quantities::duration,
    timers,
};
use crate::status::words;

#[derive(Args)]
pub struct Hold {
    /// How long from now, as in 40m. It replaces any earlier hold, so 0s ends one
    #[arg(value_parser = duration)]
    lease: Duration,
    #[command(flatten)]
    boats: AddresseeArgs,
    /// From shore: wait until every boat has confirmed, and exit with 4 if --timeout passes first
    #[arg(long)]
    wait: bool,
    /// From shore: stop waiting for the boats after this long. The order stands [default without --wait: 30s]
    #[arg(long, value_name = "TIME", value_parser = duration)]
    timeout: Option<Duration>,
    #[command(flatten)]
    station: ClientArgs,
}

impl Hold {
    pub fn run(self, format: Format) -> Result<ExitCode> {
        if self.boats.are_given() {
            return self.order(format);
        }
        ensure!(
            !self.station.is_remote() && !self.wait && self.timeout.is_none(),
            "name the boats to hold, or give --only LABEL or --all"
        );
        self.station.client()?.hold(self.lease)?;
        let text = match self.lease.is_zero() {
            true if self.is_held_by_shore() => "The crew's hold has ended, but shore's goes on.".into(),
            true => "Activation is not held.".into(),
            false => format!("For {}, only a rollback changes the model.", format_duration(self.lease)),
        };
        format.tell(json!({ "held_for_s": self.lease.as_secs() }), text).map(|()| ExitCode::SUCCESS)
    }

    fn is_held_by_shore(&self) -> bool {
        self.station.client().and_then(|boat| boat.status()).is_ok_and(|boat| boat.status.held_for_s > 0)
    }

    fn order(self, format: Format) -> Result<ExitCode> {
        let (shore, whom, on_every_track) =
            (self.station.client()?, self.boats.parse()?, self.station.track().is_none());
        let fleet = shore.order(driftnet_shore::Order::Hold {
            boats: whom.clone(),
            length: self.lease,
            on_every_track,
        })?;
        let boats: Vec<_> = whom.among(&fleet).map(|boat| boat.name.as_str()).collect();
        let unconfirmed = || {
            let tracks = if on_every_track { shore.every_status()? } else { vec![shore.status()?] };
            let all = tracks.iter().flat_map(|track| &track.fleet).flat_map(|fleet| &fleet.boats);
            let silent: BTreeSet<_> = all
                .filter(|boat| boat.hold.is_some_and(|hold| !hold.confirmed))
                .map(|boat| boat.name.as_str())
                .collect();
            Ok(boats.iter().copied().filter(|name| silent.contains(name)).collect())
        };
        let limit =
            self.timeout.unwrap_or(if self.wait { Duration::MAX } else { timers::HOLD_CONFIRM_TIMEOUT });
        let (unconfirmed, code) = addressees::wait(boats.clone(), limit, unconfirmed, Vec::len)?;
        let code = if self.wait { code } else { ExitCode::SUCCESS };
        let what = match self.lease.is_zero() {
            true => "the end of shore's hold".into(),
            false => format!("a hold of {}", format_duration(self.lease)),
        };
        let answers = match &unconfirmed[..] {
            [] => "All have confirmed it.".into(),
            silent => {
                format!("Shore repeats it until these confirm it: {}.", words::names(silent.iter().copied()))
            }
        };
        let facts = json!({ "held_for_s": self.lease.as_secs(), "boats": boats, "unconfirmed": unconfirmed });
        format
            .tell(facts, format_args!("Ordered {what} for {}. {answers}", words::boats(boats.len())))
            .map(|()| code)
    }
}
