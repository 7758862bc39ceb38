//! The whole fleet, as `driftnet status` prints it at shore.

use std::{
    collections::BTreeMap,
    fmt::{self, Display},
    time::{Duration, UNIX_EPOCH},
};

use driftnet_node::ReleaseStatus;
use driftnet_release::BoatId;
use driftnet_shore::{Delivery, Entry, FleetView, Rollout, TrialView};
use humantime::format_rfc3339_seconds;

use super::{
    Recall,
    diagnosis::{daemon, why},
    words::{self, grounds, or_dash, stages, state, verdict},
};

/// The end of the year 9999. A clock that was set later than that cannot be printed.
const LAST_DATE_S: u64 = 253_402_300_799;

/// The summary gives the trouble of this many boats.
const TROUBLES_SHOWN: usize = 10;

/// The rollout, its verdict, and how many boats are in each state.
pub struct Summary<'a>(pub &'a FleetView, pub &'a [ReleaseStatus]);
pub struct Boats<'a>(pub &'a FleetView);
pub struct AuditLog<'a>(pub &'a FleetView);

impl Display for Summary<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self(fleet, releases) = self;
        fleet.alerts.iter().try_for_each(|alert| writeln!(f, "{}.", words::alert(alert)))?;
        Recall::latest(fleet, releases).iter().try_for_each(|recall| writeln!(f, "{recall}"))?;
        if fleet.restored {
            writeln!(f, "Shore was restored or replaced, and may lack later releases and rollbacks.")?;
        }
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
        if let Some(Delivery { version, lacking: lacking @ 1.., remaining_s, .. }) = &fleet.delivery {
            match remaining_s {
                None => writeln!(f, "Version {version} is on its way. No boat has said yet how fast.")?,
                Some(0) => {
                    writeln!(f, "Boats that have yet to say that they hold version {version}: {lacking}.")?
                }
                Some(left_s) => writeln!(
                    f,
                    "Version {version} should reach the connected boats in about {}.",
                    words::span(*left_s)
                )?,
            }
        }
        if let Some(TrialView { version, percent, finding: Some(finding), .. }) = &fleet.trial {
            writeln!(f, "Version {version} at {percent}%: {}.\n  {}", verdict(finding), grounds(finding))?;
            let evidence = &finding.evidence;
            for (title, boats) in [("Unhealthy", &evidence.unhealthy), ("Waiting for", &evidence.awaited)] {
                if !boats.is_empty() {
                    writeln!(f, "  {title}: {}.", names(fleet, boats))?;
                }
            }
        }
        let troubles: Vec<_> = fleet.boats.iter().filter_map(|boat| Some((&boat.name, why(boat)?))).collect();
        troubles
            .iter()
            .take(TROUBLES_SHOWN)
            .try_for_each(|(name, why)| writeln!(f, "Boat {name}: {why}."))?;
        if troubles.len() > TROUBLES_SHOWN {
            writeln!(f, "{} more report trouble: see `--boats`.", troubles.len() - TROUBLES_SHOWN)?;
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
        let newest = self.0.delivery.as_ref().map(|delivery| delivery.version);
        write!(f, "{:width$}  {:>10}  DAEMON  HOPS  HELD  HEALTH  STATE", "BOAT", "HEARD")?;
        for boat in &self.0.boats {
            let report = boat.report.as_ref();
            let heard = or_dash(boat.heard_s_ago.map(|ago| format!("{ago} s ago")));
            let daemon = or_dash(daemon(boat));
            let hops = or_dash(report.map(|report| report.hops));
            // A report from before the newest release tells what the boat held of another.
            let current = report.filter(|report| Some(report.state.newest) >= newest);
            let held = or_dash(current.map(|report| format!("{}%", report.state.held_percent)));
            let score = or_dash(report.and_then(|report| report.health.score));
            write!(
                f,
                "\n{:width$}  {heard:>10}  {daemon:>6}  {hops:>4}  {held:>4}  {score:>6}  {}",
                boat.name,
                state(boat)
            )?;
            why(boat).iter().try_for_each(|why| write!(f, "; {why}"))?;
        }
        Ok(())
    }
}

impl Display for AuditLog<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:20}  VERSION  ENTRY", "TIME")?;
        for entry @ Entry { unix_s, version, .. } in &self.0.audit {
            let time = format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(LAST_DATE_S.min(*unix_s)));
            write!(f, "\n{time}  {:7}  {}", version.0, words::entry(entry))?;
        }
        Ok(())
    }
}

fn names(fleet: &FleetView, boats: &[BoatId]) -> String {
    let named = fleet.boats.iter().filter(|boat| boats.contains(&boat.id));
    named.map(|boat| boat.name.as_str()).collect::<Vec<_>>().join(", ")
}
