//! A rollout that runs itself, and the operator's hand on it.

use std::{collections::BTreeSet, process::ExitCode, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use driftnet_control::{
    Client,
    operations::options::PlanArgs,
    status::{held_back, pause, words::list},
};
use driftnet_host::{Unfinished, quantities::duration, warn};
use driftnet_release::{Version, verdict::cohort_size};
use driftnet_shore::{AuditAction, FleetView, Order, Plan};
use humantime::format_duration;
use serde_json::json;

use super::{
    ClientArgs, Format,
    evidence::{taken_in, warn_of_weak_evidence},
    reverts::Reverts,
    stage::{warn_unless_shared, warn_unless_witnessed},
    timers,
    wait::wait,
};

#[derive(Args)]
pub struct Rollout {
    version: u32,
    /// What to do with the rollout that is under way [default: begin one]
    #[arg(conflicts_with_all = ["stages", "gate", "Rules", "SelectionArgs", "HoldBackArgs"])]
    action: Option<Action>,
    /// Show progress until it ends. Exits 0 if the last stage was healthy, 3 if recalled, 4 on --timeout, 5 if replaced,
    /// and 9 if `promote` completed it
    #[arg(long)]
    wait: bool,
    /// Stop waiting after this long. The rollout goes on
    #[arg(long, value_name = "TIME", value_parser = duration)]
    timeout: Option<Duration>,
    #[command(flatten)]
    plan: PlanArgs,
    #[command(flatten)]
    station: ClientArgs,
}

#[derive(Clone, Copy, ValueEnum)]
enum Action {
    /// Sign no more stages of this version until `resume`. Shore still rolls a sick version back
    Pause,
    Resume,
    /// Sign the next stage now, whatever the verdict. If the last stage is stuck, complete the rollout
    Promote,
    /// Roll the version back, for good
    Abort,
    /// Order nothing, and wait as --wait does
    Wait,
}

impl Rollout {
    pub fn run(self, format: Format) -> Result<ExitCode> {
        let (version, shore, timeout) = (Version(self.version), self.station.client()?, self.timeout);
        let waits = self.wait || matches!(self.action, Some(Action::Wait));
        ensure!(waits || timeout.is_none(), "--timeout goes with --wait");
        if matches!(self.action, Some(Action::Wait)) {
            shore.reach()?;
            return wait(&shore, version, None, timeout, format);
        }
        let aborts = matches!(self.action, Some(Action::Abort));
        let pauses = matches!(self.action, Some(Action::Pause));
        let shore = timeout.map_or(shore.clone(), |it| shore.with_timeout(it.max(timers::MIN_ORDER_TIMEOUT)));
        let (mut fleet, synced, mut text) = self.order(&shore, version)?;
        if aborts {
            warn_unless_shared(&shore, &synced);
        } else if pauses {
            warn_unless_witnessed(&shore);
            shore.await_pause_receipts(version);
            // The pause is in force, so an older picture of the boats is better than an error.
            fleet.pauses = shore.status().ok().and_then(|it| it.fleet).map_or(fleet.pauses, |it| it.pauses);
            fleet
                .pause_of(version)
                .into_iter()
                .flat_map(pause::sentences)
                .for_each(|it| text += &format!("\n{it}"));
        }
        if waits && synced.is_ok() {
            return wait(&shore, version, Some(&fleet), timeout, format)
                .context(Unfinished("shore has taken the order, but the waiting has failed".into()));
        }
        synced.and(format.tell(
            json!({ "version": version, "rollout": fleet.rollout, "pause": fleet.pause_of(version) }),
            text,
        ))?;
        Ok(ExitCode::SUCCESS)
    }

    /// Returns the fleet after the order, whether every place has synced it, and what to tell the operator.
    fn order(self, shore: &Client, version: Version) -> Result<(FleetView, Result<()>, String)> {
        let (order, outcome) = match self.action {
            Some(Action::Wait) => unreachable!("waiting orders nothing"),
            Some(Action::Pause) => (Order::Pause(version), "is paused"),
            Some(Action::Resume) => (Order::Resume(version), "goes on"),
            Some(Action::Promote) => (Order::Promote(version), "has moved to its next stage"),
            Some(Action::Abort) => {
                let reverts = Reverts::foresee(version, &shore.outline()?, shore);
                let text =
                    format!("The rollout of version {version} is over, and the version is rolled back.");
                let (fleet, synced) = shore.put_in_force(Order::Abort(version))?;
                return Ok((fleet, synced, format!("{text} {reverts}")));
            }
            None => return self.begin(shore, version),
        };
        let (fleet, synced) = shore.put_in_force(order)?;
        let is_accepted = matches!(self.action, Some(Action::Promote)) && fleet.rollout.is_none();
        let (outcome, held) = match is_accepted {
            true => ("is complete", held_back::now(&fleet, version)),
            false if matches!(self.action, Some(Action::Resume)) && fleet.awaits_approval(version) => {
                ("is resumed, but still waits for approval", String::new())
            }
            false => (outcome, String::new()),
        };
        let taken_in = matches!(self.action, Some(Action::Promote))
            .then(|| taken_in(&fleet, version) + &pause::freed(&fleet, version));
        Ok((
            fleet,
            synced,
            format!("The rollout of version {version} {outcome}.{}{held}", taken_in.unwrap_or_default()),
        ))
    }

    fn begin(self, shore: &Client, version: Version) -> Result<(FleetView, Result<()>, String)> {
        let plan = self.plan.parse()?;
        shore.check_release()?;
        let no_route = match self.station.is_remote() {
            true => shore.about()?.no_route,
            false => self.station.config()?.notify.check().err().map(|error| error.to_string()),
        };
        let before = if plan.picks.labels.is_everyone() { None } else { shore.status()?.fleet };
        let (fleet, synced) = shore.put_in_force(Order::Begin(version, plan.clone()))?;
        let excluded = plan.picks.exclude.clone();
        let plan = fleet.rollout_of(version).map_or(plan, |rollout| rollout.plan.clone());
        if let Some(ended) = before.and_then(|fleet| fleet.rollout).filter(|it| it.version != version) {
            warn(format_args!(
                "Warning: this ends the rollout of version {}, whatever its labels. A track has one rollout at a time.",
                ended.version
            ));
        }
        warn_of_weak_evidence(&fleet, shore.track(), version, plan.stages[0], &plan.watch);
        warn_of_odd_stages(&fleet, version, &plan.stages);
        warn_of_other_rules(&fleet, version, &plan);
        if let Some(no_route) = no_route {
            warn(format_args!("Warning: {no_route}."));
        }
        let is_paused = fleet.rollout_of(version).is_some_and(|it| it.paused);
        if is_paused {
            warn(format_args!(
                "Warning: version {version} stays paused until `driftnet rollout {version} resume{}`.",
                fleet.track.flag()
            ));
        }
        let state = if is_paused { "has this plan, and is still paused" } else { "has begun" };
        let text = format!(
            "The rollout of version {version} {state}.{} `driftnet status --watch{}` shows how it goes.",
            about_the_last_stage(&fleet, version, &plan, &excluded),
            fleet.track.flag()
        );
        Ok((fleet, synced, text))
    }
}

/// Whom the stage of 100% will take in against an exclusion, and whom it will leave out.
fn about_the_last_stage(
    fleet: &FleetView,
    version: Version,
    plan: &Plan,
    just_excluded: &[String],
) -> String {
    if plan.stages.last() != Some(&100.0) {
        return String::new();
    }
    let excluded = BTreeSet::from_iter(plan.picks.exclude.iter().chain(just_excluded));
    let mut text = String::new();
    if !excluded.is_empty() {
        text += &format!(" The stage of 100% will take in the boats that are excluded: {}.", list(excluded));
    }
    if let Some(held) = plan.hold_back.filter(|held| held.boats(fleet.audience(version).count()) > 0) {
        text += &format!(
            " After the last stage, {} of the boats stay on their old version for {}, as a comparison.",
            held.boats(fleet.audience(version).count()),
            format_duration(Duration::from_secs(held.for_s.into()))
        );
    }
    text
}

/// A plan with no canaries, or one that leaves boats out, may be meant. The operator should still know.
fn warn_of_odd_stages(fleet: &FleetView, version: Version, stages: &[f64]) {
    // Shore may have signed the plan's first stage before it answered.
    let is_of_canaries =
        |it: &AuditAction| matches!(it, AuditAction::Staged { percent, .. } if *percent < 100.0);
    let had_canaries = fleet.trial_of(version).is_some_and(|trial| trial.percent < 100.0)
        || fleet.audit.iter().any(|it| it.version == version && is_of_canaries(&it.action));
    if stages[0] == 100.0 && !had_canaries {
        warn(
            "Warning: a first stage of 100% has no canaries. A bad version would reach the whole fleet before it \
             is recalled. `--stages 3,25,100` tries it on a few boats first.",
        );
    }
    if let Some(&last) = stages.last().filter(|&&last| last < 100.0) {
        let boats = fleet.audience(version).count();
        warn(format_args!(
            "Warning: the stages end at {last}%, short of 100%. The rollout will be complete with {} of the \
             {boats} boats.",
            cohort_size(boats, last)
        ));
    }
}

/// A stage that is signed already keeps the rules that it was signed with.
fn warn_of_other_rules(fleet: &FleetView, version: Version, plan: &Plan) {
    if let Some(trial) = fleet.trial_of(version).filter(|trial| trial.watch != plan.watch) {
        let flag = fleet.track.flag();
        let which = if plan.stages.last() > Some(&trial.percent) {
            format!("`driftnet rollout {version} promote{flag}` signs now")
        } else if trial.held_back.is_empty() {
            format!("`driftnet stage {version} --percent {}%{flag}` signs now", trial.percent)
        } else {
            "shore signs when the holdback ends".into()
        };
        warn(format_args!(
            "Warning: the stage of {}% keeps its soak of {}, and the metrics and drops that it was signed with. The \
             new ones apply from the next stage, which {which}.",
            trial.percent,
            format_duration(trial.watch.soak()),
        ));
    }
}
