//! A station's status in Prometheus' text format. No label names a boat, so a fleet of any size has few series.

use std::{
    collections::BTreeMap,
    fmt::{self, Display, Formatter},
};

use driftnet_node::{ReleaseStatus, Status, Stop};
use driftnet_release::Version;
use driftnet_shore::{Alert, FleetView, TrialView, Verdict};

use super::delivery::{Delivery, is_silent};
use crate::{control::Traffic, status::StationStatus};

pub const CONTENT_TYPE: &str = "text/plain; version=0.0.4";

pub struct Metrics<'a>(pub &'a StationStatus, pub Option<&'a Delivery>);

impl Display for Metrics<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let StationStatus { status, traffic, fleet, .. } = self.0;
        let out = &mut Out(f);
        station(out, status)?;
        releases(out, &status.releases)?;
        radio(out, traffic)?;
        let Some(fleet) = fleet else { return Ok(()) };
        alerts(out, &fleet.alerts)?;
        boats(out, fleet, self.1)?;
        rollout(out, fleet)
    }
}

fn station(out: &mut Out, status: &Status) -> fmt::Result {
    out.single("running_version", "What the detector has confirmed; absent if not known.", status.running)?;
    let stop = |outcome| [u8::from(status.stop == Some(outcome))];
    out.single(
        "stopped",
        "1 if a rollback stopped the detector, and nothing has loaded.",
        stop(Stop::Confirmed),
    )?;
    out.single("stop_failed", "1 if a rolled-back version may still run.", stop(Stop::Failed))?;
    out.single("neighbours", "Stations in direct range.", [status.neighbours])?;
    out.single("records", "Signed records held.", [status.records])?;
    out.single("shut_out", "1 if it lacks the fleet's newest frame key.", [u8::from(status.shut_out)])?;
    out.labelled("transfer_events_total", "What the transfer strategy has done.", "event", &status.transfer)?;
    out.single("hold_seconds", "What is left of a hold on activation.", [status.held_for_s])
}

fn releases(out: &mut Out, releases: &[ReleaseStatus]) -> fmt::Result {
    // Two releases can have one number, and Prometheus refuses a series that comes twice.
    let releases: BTreeMap<Version, _> = releases.iter().map(|release| (release.version, release)).collect();
    let mut each = |name, help, value: fn(&ReleaseStatus) -> f64| {
        out.labelled(name, help, "version", releases.iter().map(|(version, r)| (version, value(r))))
    };
    each("release_delta_bytes", "The size of its delta.", |r| r.delta_bytes as f64)?;
    each("release_held_bytes", "How much of that is verified and on disk.", |r| r.held_bytes as f64)?;
    each("release_staged_ratio", "The share of the fleet that may run it.", |r| r.staged_percent / 100.0)?;
    each("release_rolled_back", "1 if it is rolled back.", |r| r.rolled_back.into())?;
    each("release_damaged", "1 if it has rotted on this disk.", |r| r.damaged.into())?;
    each("release_load_failed", "1 if the detector refused it.", |r| r.failed.into())
}

fn radio(out: &mut Out, traffic: &Traffic) -> fmt::Result {
    let Traffic { sent, sent_bytes, received, received_bytes, rejected, errors } = *traffic;
    out.labelled("datagrams_total", "Datagrams.", "way", [("sent", sent), ("received", received)])?;
    out.labelled("bytes_total", "Their bytes.", "way", [("sent", sent_bytes), ("received", received_bytes)])?;
    out.single("rejected_total", "Datagrams that were damaged, or not from this fleet.", [rejected])?;
    out.single("radio_errors_total", "Times that the radio's socket failed.", [errors])
}

/// Every reason is always there, so that a rule can be tried before it is needed.
fn alerts(out: &mut Out, alerts: &[Alert]) -> fmt::Result {
    let count = |is_it: fn(&Alert) -> bool| alerts.iter().filter(|alert| is_it(alert)).count();
    let reasons = [
        ("recalled", count(|alert| matches!(alert, Alert::Recalled(_)))),
        ("twins", count(|alert| matches!(alert, Alert::Twins(_)))),
        ("second_shore", count(|alert| matches!(alert, Alert::SecondShore { .. }))),
        ("cloned", count(|alert| matches!(alert, Alert::Cloned { .. }))),
    ];
    out.labelled("alerts", "What needs the operator. `driftnet status` says more.", "reason", reasons)
}

fn boats(out: &mut Out, fleet: &FleetView, delivery: Option<&Delivery>) -> fmt::Result {
    let states = || fleet.boats.iter().filter_map(|boat| Some(boat.report.as_ref()?.state));
    let silent = fleet.boats.iter().filter(|boat| boat.report.is_none() || is_silent(boat, delivery)).count();
    let running = tally(states().filter_map(|state| state.running));
    let reasons = states().filter_map(|state| serde_json::to_value(state.waiting?).ok());
    let waiting = tally(reasons.filter_map(|reason| reason.as_str().map(String::from)));
    out.single("fleet_boats", "Boats enrolled.", [fleet.boats.len()])?;
    out.single("fleet_silent", "Boats that are out of contact, or were never heard.", [silent])?;
    let unknown = states().filter(|state| state.running.is_none()).count();
    out.single("fleet_unconfirmed", "Boats whose detector had confirmed no version.", [unknown])?;
    out.labelled("fleet_running", "Boats, by the version that they last reported.", "version", running)?;
    out.labelled("fleet_waiting", "Boats, by why they do not run the newest.", "reason", waiting)
}

fn rollout(out: &mut Out, fleet: &FleetView) -> fmt::Result {
    let paused = fleet.rollout.as_ref().map(|rollout| u8::from(rollout.paused));
    out.single("rollout_paused", "1 if paused, 0 if under way; absent with no rollout.", paused)?;
    let Some(TrialView { version, finding: Some(finding), .. }) = &fleet.trial else { return Ok(()) };
    let verdict = match finding.verdict {
        Verdict::Healthy => "healthy",
        Verdict::Sick => "sick",
        Verdict::NotEnoughEvidence(_) if finding.alert => "alert",
        Verdict::NotEnoughEvidence(_) => "undecided",
    };
    let groups = [("staged", finding.evidence.staged), ("others", finding.evidence.others)];
    let scores = groups.iter().filter_map(|(name, group)| Some((name, group.score?.value())));
    out.single("trial_version", "The newest staged version, which shore watches.", [version])?;
    out.labelled("trial_verdict", "1 for the verdict on it.", "verdict", [(verdict, 1)])?;
    out.labelled("trial_boats", "Boats heard from.", "group", groups.map(|(name, g)| (name, g.boats)))?;
    out.labelled("trial_down", "Boats that are down.", "group", groups.map(|(name, g)| (name, g.unhealthy)))?;
    out.labelled("trial_score", "The median health score.", "group", scores)
}

fn tally<T: Ord>(items: impl Iterator<Item = T>) -> BTreeMap<T, usize> {
    let mut counts = BTreeMap::new();
    items.for_each(|item| *counts.entry(item).or_default() += 1);
    counts
}

struct Out<'a, 'b>(&'a mut Formatter<'b>);

impl Out<'_, '_> {
    fn single(&mut self, name: &str, help: &str, value: impl IntoIterator<Item: Display>) -> fmt::Result {
        self.describe(name, help)?;
        value.into_iter().try_for_each(|value| writeln!(self.0, "driftnet_{name} {value}"))
    }

    fn labelled<K: Display, V: Display>(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        series: impl IntoIterator<Item = (K, V)>,
    ) -> fmt::Result {
        self.describe(name, help)?;
        series.into_iter().try_for_each(|(k, v)| writeln!(self.0, "driftnet_{name}{{{label}=\"{k}\"}} {v}"))
    }

    fn describe(&mut self, name: &str, help: &str) -> fmt::Result {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        writeln!(self.0, "# HELP driftnet_{name} {help}\n# TYPE driftnet_{name} {kind}")
    }
}
