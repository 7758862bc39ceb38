//! Commands that work on any station.

use std::{
    io::{self, IsTerminal, Write},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::json;

use super::{
    Format, StationArgs,
    terminal::{busy, say, warn},
};
use crate::{
    config::Config,
    control::Client,
    data::Data,
    doctor,
    status::{AuditLog, Boats, Counters},
};

const WATCH_EVERY: Duration = Duration::from_secs(2);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[J";
pub const NOT_SHORE: &str = "only shore knows the fleet; name its config with --config";

#[derive(Args)]
pub struct Hold {
    /// How long from now, as in 40m. It replaces any earlier hold, so 0s ends one
    #[arg(value_parser = super::quantities::duration)]
    lease: Duration,
    #[command(flatten)]
    station: StationArgs,
}

impl Hold {
    pub fn run(self, format: Format) -> Result<()> {
        Client::new(&self.station.config()?).hold(self.lease)?;
        let facts = json!({ "held_for_s": self.lease.as_secs() });
        if self.lease.is_zero() {
            return format.tell(facts, "Activation is not held.");
        }
        format.tell(
            facts,
            format_args!(
                "For {}, only a rollback changes the model.",
                humantime::format_duration(self.lease)
            ),
        )
    }
}

#[derive(Args)]
pub struct Status {
    /// At shore: list every boat
    #[arg(long, conflicts_with = "audit")]
    boats: bool,
    /// At shore: list its orders, verdicts and signatures
    #[arg(long)]
    audit: bool,
    /// Count what the transfer has done since the station started: rounds, collisions, chunks not sent and why
    #[arg(long, conflicts_with_all = ["boats", "audit"])]
    transfer: bool,
    /// Look again every two seconds, until interrupted
    #[arg(long)]
    watch: bool,
    #[command(flatten)]
    station: StationArgs,
}

impl Status {
    pub fn run(self, format: Format) -> Result<()> {
        let config = self.station.config()?;
        let mut look = self.look(&config, format)?;
        if !self.watch {
            return say(look);
        }
        let mut out = io::stdout();
        let clear = if out.is_terminal() && !format.json { CLEAR_SCREEN } else { "" };
        while writeln!(out, "{clear}{look}").is_ok() {
            thread::sleep(WATCH_EVERY);
            // A watch outlasts a restart of the station.
            look = self.look(&config, format).unwrap_or_else(|error| {
                let error = format!("{error:#}");
                format.render(json!({ "error": error }), error)
            });
        }
        Ok(())
    }

    fn look(&self, config: &Config, format: Format) -> Result<String> {
        let report = Client::new(config).status()?;
        let fleet = || report.fleet.as_ref().context(NOT_SHORE);
        Ok(match self {
            Self { boats: true, .. } => format
                .render(json!({ "boats": fleet()?.boats }), Boats(report.overview().context(NOT_SHORE)?)),
            Self { audit: true, .. } => format.render(json!({ "audit": fleet()?.audit }), AuditLog(fleet()?)),
            Self { transfer: true, .. } => {
                format.render(json!({ "transfer": report.status.transfer }), Counters(&report.status))
            }
            _ => format.render(report.json(), &report),
        })
    }
}

#[derive(Args)]
pub struct Doctor {
    /// Send nothing. The radio's test takes up to a minute, and about a second of air
    #[arg(long)]
    no_radio: bool,
    #[command(flatten)]
    pub(super) station: StationArgs,
}

impl Doctor {
    pub fn run(self, format: Format) -> Result<()> {
        let findings = busy("Examining", || doctor::examine(&self.station.config, !self.no_radio));
        format.print(&findings)?;
        ensure!(findings.problems() == 0, "this station is not fit for sea; fix each problem above");
        Ok(())
    }
}

pub fn dashboard(config: &Config, format: Format) -> Result<()> {
    let shore = Client::new(config);
    shore.status()?.fleet.context(NOT_SHORE)?;
    let link = shore.dashboard()?;
    format.tell(json!({ "url": link }), &link)
}

pub fn recover(config: &Config, format: Format) -> Result<()> {
    /// How often a version that cannot be read is tried again, a second apart. The detector is waiting.
    const TRIES: u32 = 10;
    const SECOND_PLACE: Duration = Duration::from_secs(2);
    let data = Data::open_both(config, SECOND_PLACE)?;
    let mut tries = 0..TRIES;
    let try_again =
        || tries.next().inspect(|_| std::thread::sleep(std::time::Duration::from_secs(1))).is_some();
    let release = busy("Verifying", || data.store.recover(&data.contents, try_again)).context(
        "no version on this disk can be made current; start `driftnet boat`, which repairs models from its neighbours",
    )?;
    if let Err(error) = data.merge_places(SECOND_PLACE) {
        warn(format_args!("warning: {error:#}"));
    }
    format.tell(
        json!({ "current": release.version }),
        format_args!("`current` is version {}, verified.", release.version),
    )
}
