//! Pausing deliveries, capping them or giving them all the air, by an order from shore.

use std::{process::ExitCode, time::Duration};

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use driftnet_control::status::air_order::{self, ALL_AIR_WARNING};
use driftnet_host::{Unfinished, quantities::duration, warn};
use driftnet_release::Allowance;
use driftnet_shore::Order;
use serde_json::json;

use super::{ClientArgs, Format, addressees, air_answers::Followed, timers};

#[derive(Subcommand)]
pub enum Deliveries {
    /// Stop every release where it is. Boats keep what they have, and rollbacks go on
    Pause(Timed),
    /// Keep releases to a share of each radio's air
    Cap {
        /// From 20% to 99%
        #[arg(value_parser = percent)]
        percent: u8,
        #[command(flatten)]
        timed: Timed,
    },
    /// Leave no room for other traffic, such as vessel control. It needs an admin
    AllAir(Timed),
    /// End any of these orders
    Resume(Giving),
}

#[derive(Args)]
pub struct Timed {
    /// How long from now, as in 40m, and a day at most. It replaces any earlier order
    #[arg(value_parser = duration)]
    length: Duration,
    #[command(flatten)]
    giving: Giving,
}

#[derive(Args)]
pub struct Giving {
    /// Wait until every boat that can obey has confirmed, and exit with 4 if --timeout passes first
    #[arg(long)]
    wait: bool,
    /// Stop waiting for the boats after this long. The order stands [default without --wait: 30s]
    #[arg(long, value_name = "TIME", value_parser = duration)]
    timeout: Option<Duration>,
    #[command(flatten)]
    pub(super) station: ClientArgs,
}

fn percent(text: &str) -> Result<u8, &'static str> {
    text.strip_suffix('%').unwrap_or(text).parse().map_err(|_| "give a whole percent, as in 30%")
}

impl Deliveries {
    pub(super) fn parts(&self) -> (Allowance, Duration, &Giving) {
        match self {
            Self::Pause(it) => (Allowance::Paused, it.length, &it.giving),
            Self::Cap { percent, timed } => (Allowance::Capped(*percent), timed.length, &timed.giving),
            Self::AllAir(it) => (Allowance::All, it.length, &it.giving),
            Self::Resume(giving) => (Allowance::Usual, Duration::ZERO, giving),
        }
    }

    pub fn run(self, format: Format) -> Result<ExitCode> {
        let (allowance, length, &Giving { wait, timeout, ref station }) = self.parts();
        let shore = addressees::for_the_order(station.client()?, timeout);
        if allowance == Allowance::All {
            warn(format_args!("{ALL_AIR_WARNING}"));
        }
        let reply = shore.order(Order::Air { allowance, length })?;
        let (mut order, mut answers) = Followed::begin(&reply, allowance, length)?;
        let limit = timeout.unwrap_or(if wait { Duration::MAX } else { timers::HOLD_CONFIRM_TIMEOUT });
        let code = answers.wait(&shore, limit, |shore, answers| {
            shore.status()?.fleet.iter().for_each(|fleet| order.take_in(fleet, answers));
            Ok(())
        })?;
        let shown = order.shown;
        let mut lines = match &shown {
            Some(order) => air_order::lines(order),
            None if allowance == Allowance::Usual => vec![air_order::in_force(allowance, 0)],
            None => vec!["The order's time is up.".into()],
        };
        let is_confirmed = shown.as_ref().map_or(allowance == Allowance::Usual, |it| {
            [&it.unconfirmed, &it.unable, &it.ended].iter().all(|boats| boats.is_empty())
        });
        lines.extend(is_confirmed.then(|| "All boats have confirmed that.".into()));
        format.tell(json!({ "air_order": shown }), lines.join("\n"))?;
        let has_run_out = shown.is_none() && !is_confirmed;
        ensure!(!(wait && has_run_out), Unfinished("it ended before every boat had confirmed it".into()));
        Ok(if wait { code } else { ExitCode::SUCCESS })
    }
}
