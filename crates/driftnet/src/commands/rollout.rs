//! A rollout that runs itself, and the operator's hand on it.

use std::{process::ExitCode, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use driftnet_release::{Score, Version, Watch};
use driftnet_shore::{FEWEST_CANARIES, FleetView, Order, Picks, Plan, cohort_size};
use humantime::format_duration;
use serde_json::json;

use super::{
    Format, StationArgs,
    quantities::{Share, duration, name, percents},
    reverts::Reverts,
    stage::warn_unless_shared,
    wait::wait,
};
use crate::{Unfinished, control::Client, warn};

/// However short the timeout, a shore that works is given time to confirm the order.
const TIME_TO_CONFIRM: Duration = Duration::from_secs(10);

#[derive(Args)]
pub struct Rollout {
    version: u32,
    /// What to do with the rollout that is under way [default: begin one]
    #[arg(conflicts_with_all = ["stages", "gate", "soak", "drop", "pin", "exclude"])]
    action: Option<Action>,
    /// Shares of the fleet, in percent, as in 3,25,100 or 3%,25%
    #[arg(long, value_delimiter = ',', default_value = "3,25,100")]
    stages: Vec<Share>,
    /// After each stage, wait for `promote`
    #[arg(long)]
    gate: bool,
    /// Show progress until it ends. Exits 0 if it is complete, 3 if recalled, 4 on --timeout and 5 if replaced
    #[arg(long)]
    wait: bool,
    /// Stop waiting after this long. The rollout goes on
    #[arg(long, value_name = "TIME", value_parser = duration)]
    timeout: Option<Duration>,
    #[command(flatten)]
    rules: Rules,
    #[command(flatten)]
    station: StationArgs,
}

#[derive(Clone, Copy, ValueEnum)]
enum Action {
    /// Sign no more stages. Shore still rolls a sick version back
    Pause,
    Resume,
    /// Sign the next stage now, whatever the verdict
    Promote,
    /// Roll the version back, for good
    Abort,
    /// Order nothing, and wait as --wait does
    Wait,
}

/// Whom a stage includes, and how it is judged.
#[derive(Args)]
pub struct Rules {
    /// How long each boat of a stage is watched [default: 5m]
    #[arg(long, value_name = "TIME", value_parser = duration)]
    soak: Option<Duration>,
    /// The smallest fall in a boat's health score that matters
    #[arg(long, value_name = "SCORE", default_value_t = Watch::default().drop.value())]
    drop: f64,
    /// Boats that must be among the canaries
    #[arg(long, value_name = "NAMES", value_delimiter = ',', value_parser = name)]
    pin: Vec<String>,
    /// Boats that get the version only at 100%
    #[arg(long, value_name = "NAMES", value_delimiter = ',', value_parser = name)]
    exclude: Vec<String>,
}

impl Rules {
    pub fn parse(self) -> Result<(Watch, Picks)> {
        let Self { soak, drop, pin, exclude } = self;
        ensure!((0.001..=1.0).contains(&drop), "--drop must be from 0.001 to 1");
        let soak_s =
            soak.map_or(Watch::default().soak_s, |soak| soak.as_secs().try_into().unwrap_or(u32::MAX));
        ensure!(soak_s > 0, "--soak must be a second or more; `driftnet stage` needs no soak");
        Ok((Watch { soak_s, drop: Score::new(drop) }, Picks { pin, exclude }))
    }
}

impl Rollout {
    pub fn run(self, format: Format) -> Result<ExitCode> {
        let (version, config, timeout) = (Version(self.version), self.station.config()?, self.timeout);
        let waits = self.wait || matches!(self.action, Some(Action::Wait));
        ensure!(waits || timeout.is_none(), "--timeout goes with --wait");
        let shore = Client::new(&config);
        if matches!(self.action, Some(Action::Wait)) {
            shore.reach()?;
            return wait(&shore, version, timeout, format);
        }
        let aborts = matches!(self.action, Some(Action::Abort));
        let shore = timeout.map_or(shore.clone(), |it| shore.with_patience(it.max(TIME_TO_CONFIRM)));
        let begins = self.action.is_none();
        let (fleet, text) = self.order(&shore, version)?;
        if begins && let Err(no_route) = config.notify.check() {
            warn(format_args!("Warning: {no_route}."));
        }
        if aborts {
            warn_unless_shared(&shore);
        }
        if waits {
            return wait(&shore, version, timeout, format)
                .context(Unfinished("shore has taken the order, but the waiting has failed".into()));
        }
        format.tell(json!({ "version": version, "rollout": fleet.rollout }), text)?;
        Ok(ExitCode::SUCCESS)
    }

    /// Returns the fleet after the order, and what to tell the operator.
    fn order(self, shore: &Client, version: Version) -> Result<(FleetView, String)> {
        let (order, outcome) = match self.action {
            Some(Action::Wait) => unreachable!("waiting orders nothing"),
            Some(Action::Pause) => (Order::Pause(version), "is paused"),
            Some(Action::Resume) => (Order::Resume(version), "goes on"),
            Some(Action::Promote) => (Order::Promote(version), "has moved to its next stage"),
            Some(Action::Abort) => {
                let reverts = Reverts::foresee(version, &shore.outline()?, shore);
                let text =
                    format!("The rollout of version {version} is over, and the version is rolled back.");
                return Ok((shore.order(Order::Abort(version))?, format!("{text} {reverts}")));
            }
            None => {
                let ((watch, picks), stages) = (self.rules.parse()?, percents(&self.stages)?);
                let plan = Plan { stages: stages.clone(), watch, gate: self.gate, picks };
                let fleet = shore.order(Order::Begin(version, plan))?;
                warn_of_weak_evidence(&fleet, stages[0]);
                warn_of_odd_stages(&fleet, version, &stages);
                warn_of_another_soak(&fleet, version, watch);
                let next = "`driftnet status --watch` shows how it goes";
                return Ok((fleet, format!("The rollout of version {version} has begun. {next}.")));
            }
        };
        Ok((shore.order(order)?, format!("The rollout of version {version} {outcome}.")))
    }
}

/// A plan with no canaries, or one that leaves boats out, may be meant. The operator should still know.
fn warn_of_odd_stages(fleet: &FleetView, version: Version, stages: &[f64]) {
    let had_canaries = fleet.trial.as_ref().is_some_and(|trial| trial.version == version);
    if stages[0] == 100.0 && !had_canaries {
        warn(
            "Warning: a first stage of 100% has no canaries. A bad version would reach the whole fleet before it \
             is recalled. `--stages 3,25,100` tries it on a few boats first.",
        );
    }
    if let Some(&last) = stages.last().filter(|&&last| last < 100.0) {
        let boats = fleet.boats.len();
        warn(format_args!(
            "Warning: the stages end at {last}%, short of 100%. The rollout will be complete with {} of the \
             {boats} boats.",
            cohort_size(boats, last)
        ));
    }
}

/// A stage that is signed already keeps the rules that it was signed with.
fn warn_of_another_soak(fleet: &FleetView, version: Version, watch: Watch) {
    if let Some(trial) = fleet.trial.as_ref().filter(|trial| trial.version == version && trial.watch != watch)
    {
        warn(format_args!(
            "Warning: the stage of {}% keeps its soak of {} and its drop of {}. The new ones apply from the next \
             stage, which `driftnet rollout {version} promote` signs now.",
            trial.percent,
            format_duration(trial.watch.soak()),
            trial.watch.drop
        ));
    }
}

pub fn warn_of_weak_evidence(fleet: &FleetView, percent: f64) {
    let canaries = cohort_size(fleet.boats.len(), percent);
    if canaries < FEWEST_CANARIES && percent < 100.0 {
        warn(format_args!(
            "Warning: {percent}% is only {canaries} of the boats. Among fewer than {FEWEST_CANARIES} canaries, \
             faulty or captured ones can stop a good version or hide a bad one."
        ));
    }
    let mut reports = fleet.boats.iter().filter_map(|boat| boat.report.as_ref()).peekable();
    if reports.peek().is_some() && reports.all(|report| report.health.score.is_none()) {
        warn(format_args!(
            "Warning: no boat has reported a score. Without a `health` command in their configs, no stage is \
             ever found healthy."
        ));
    }
}
