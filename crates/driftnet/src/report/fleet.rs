//! The whole fleet, as `driftnet status` prints it at shore.

use std::{
    collections::BTreeMap,
    fmt::{self, Display},
    time::{Duration, UNIX_EPOCH},
};

use driftnet_node::shore::{
    Author, BoatView, Deed, Doubt, Ending, Entry, Finding, FleetView, Group, Rollout, TrialView, Verdict,
};
use driftnet_release::{BoatId, State, Waiting};
use humantime_serde::re::humantime::{format_duration, format_rfc3339_seconds};

/// The rollout, its verdict, and how many boats are in each state.
pub struct Summary<'a>(pub &'a FleetView);
pub struct Boats<'a>(pub &'a FleetView);
pub struct AuditLog<'a>(pub &'a FleetView);

impl Display for Summary<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self(fleet) = self;
        if !fleet.recovered {
            writeln!(f, "Until it has compared records with a boat, shore signs only rollbacks.")?;
        }
        if let Some(Rollout { version, plan, paused }) = &fleet.rollout {
            let mode = match (paused, plan.gate) {
                (true, _) => "is paused",
                (false, true) => "waits for `promote` after each stage",
                (false, false) => "runs by itself",
            };
            writeln!(f, "The rollout of version {version} ({}) {mode}.", stages(&plan.stages))?;
        }
        if let Some(TrialView { version, percent, finding: Some(finding), .. }) = &fleet.trial {
            writeln!(f, "Version {version} at {percent}%: {}.\n  {}", verdict(finding), grounds(finding))?;
            let evidence = &finding.evidence;
            for (title, boats) in [("Down", &evidence.down), ("Waiting for", &evidence.awaited)] {
                if !boats.is_empty() {
                    writeln!(f, "  {title}: {}.", names(fleet, boats))?;
                }
            }
        }
        let mut counts = BTreeMap::<_, usize>::new();
        fleet.boats.iter().for_each(|boat| *counts.entry(state(boat)).or_default() += 1);
        write!(f, "BOATS  STATE")?;
        counts.iter().try_for_each(|(state, boats)| write!(f, "\n{boats:5}  {state}"))
    }
}

impl Display for Boats<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let width = self.0.boats.iter().map(|boat| boat.name.len()).fold(4, usize::max);
        write!(f, "{:width$}  {:>10}  HOPS  HELD  HEALTH  STATE", "BOAT", "HEARD")?;
        for boat in &self.0.boats {
            let report = boat.report.as_ref();
            let heard = or_dash(boat.heard_s_ago.map(|ago| format!("{ago} s ago")));
            let hops = or_dash(report.map(|report| report.hops));
            let held = or_dash(report.map(|report| format!("{}%", report.state.held_percent)));
            let score = or_dash(report.and_then(|report| report.health.score));
            write!(
                f,
                "\n{:width$}  {heard:>10}  {hops:>4}  {held:>4}  {score:>6}  {}",
                boat.name,
                state(boat)
            )?;
        }
        Ok(())
    }
}

impl Display for AuditLog<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:20}  VERSION  ENTRY", "TIME")?;
        for Entry { unix_s, version, deed, .. } in &self.0.audit {
            let time = format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(*unix_s));
            write!(f, "\n{time}  {:7}  {}", version.0, describe(deed))?;
        }
        Ok(())
    }
}

fn describe(deed: &Deed) -> String {
    let author = |by: &Author| if *by == Author::Shore { "shore" } else { "the operator" };
    match deed {
        Deed::Began(plan) => {
            format!("rollout begun: {}; soak {}", stages(&plan.stages), format_duration(plan.watch.soak()))
        }
        Deed::Paused => "rollout paused".into(),
        Deed::Resumed => "rollout resumed".into(),
        Deed::Judged { percent, finding } => {
            format!("at {percent}%, {}. {}", verdict(finding), grounds(finding))
        }
        Deed::Staged { percent, by } => format!("staged to {percent}% by {}", author(by)),
        Deed::RolledBack { by } => format!("rolled back by {}", author(by)),
        Deed::Ended(Ending::Complete) => "rollout complete".into(),
        Deed::Ended(Ending::RolledBack) => "rollout ended by the rollback".into(),
        Deed::Ended(Ending::Superseded) => "rollout ended by a newer version".into(),
    }
}

fn verdict(finding: &Finding) -> String {
    let doubt = match finding.verdict {
        Verdict::Healthy => return "healthy".into(),
        Verdict::Sick => return "sick".into(),
        Verdict::NotEnoughEvidence(Doubt::Soaking) => "the soak is not covered yet",
        Verdict::NotEnoughEvidence(Doubt::Suspect) => "more staged boats are down than others",
        Verdict::NotEnoughEvidence(Doubt::Inconclusive) => "the soak is over, and a few too many are down",
        Verdict::NotEnoughEvidence(Doubt::Weather) => "scores are down on every version",
        Verdict::NotEnoughEvidence(Doubt::Confirming) => "it looks sick, and goes back if it stays so",
        Verdict::NotEnoughEvidence(Doubt::FleetWideDrop) => {
            return "ALERT: scores have fallen, and no boat is left to compare with; you must decide".into();
        }
    };
    format!("not enough evidence ({doubt})")
}

fn grounds(Finding { p_value, evidence, .. }: &Finding) -> String {
    let group = |Group { boats, down, score, baseline }: Group| {
        format!("{down} of {boats} down, score {} (was {})", or_dash(score), or_dash(baseline))
    };
    let (staged, others) = (group(evidence.staged), group(evidence.others));
    format!(
        "Staged: {staged}, {} failed to load. Others: {others}. p = {p_value:.1e}. Soaked: {} of {}.",
        evidence.refused, evidence.soaked, evidence.newcomers
    )
}

fn state(boat: &BoatView) -> String {
    let Some(report) = &boat.report else { return "not heard from".into() };
    let State { running, newest, waiting, .. } = report.state;
    let next = match waiting {
        None => String::new(),
        Some(Waiting::Downloading) => format!(", downloading {newest}"),
        Some(Waiting::NoStage) => format!(", waiting for a stage of {newest}"),
        Some(Waiting::Installing) => format!(", installing {newest}"),
        Some(Waiting::Held) => format!(", holding off {newest}"),
        Some(Waiting::LoadFailed) => format!(", could not load {newest}"),
        Some(Waiting::Mending) => format!(", mending {newest}"),
    };
    let health = if report.health.fell_at_s.is_some() { ", health down" } else { "" };
    format!("runs {}{next}{health}", running.map_or("nothing".into(), |version| version.to_string()))
}

fn stages(percents: &[f64]) -> String {
    percents.iter().map(|percent| format!("{percent}%")).collect::<Vec<_>>().join(", ")
}

fn names(fleet: &FleetView, boats: &[BoatId]) -> String {
    let named = fleet.boats.iter().filter(|boat| boats.contains(&boat.id));
    named.map(|boat| boat.name.as_str()).collect::<Vec<_>>().join(", ")
}

fn or_dash(value: Option<impl Display>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}
