//! A station's status as Prometheus metrics. No label names a boat, so a fleet of any size has few series.

use std::collections::BTreeMap;

use driftnet_control::{
    RadioTraffic, Traffic,
    status::{
        Boat, Overview, StationStatus, by_version, diagnosis,
        news::{self, News},
        radios::{self, Fitted},
        sharing::{GateState, Sharing},
    },
};
use driftnet_node::{RadioStatus, ReleaseStatus, Status, Stop};
use driftnet_release::Allowance;
use driftnet_release::{Diagnosis, DiskTrouble};
use driftnet_shore::{Alert, FleetView};

use super::series::Metrics;

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Takes each track's status, the default one's first.
pub fn render(tracks: &[(&StationStatus, Option<Overview>)]) -> String {
    let mut metrics = Metrics::default();
    for (StationStatus { status, traffic, traffic_by_radio, sharing, fleet, .. }, overview) in tracks {
        let out = metrics.on_track(status.track);
        detector(out, status);
        releases(out, &status.releases);
        if status.track.is_default() {
            station(out, status);
            radio(out, traffic);
            each_radio(out, &status.radios, traffic_by_radio);
            sharing.iter().for_each(|sharing| other_traffic(out, sharing));
            air_order(out, status, fleet.as_ref());
            fleet.iter().for_each(|fleet| shores(out, fleet));
            fleet.iter().for_each(|fleet| fleets_radios(out, fleet));
        }
        if let Some((fleet, overview)) = fleet.as_ref().zip(overview.as_ref()) {
            let is_own = |alert: &&Alert| fleet.track.is_default() || alert.is_about_a_track();
            alerts(out, &Vec::from_iter(fleet.alerts.iter().filter(is_own).cloned()));
            boats(out, fleet, &overview.boats);
            troubles(out, fleet);
            rollout(out, fleet, overview);
        }
    }
    metrics.into_page()
}

fn detector(out: &mut Metrics, status: &Status) {
    if let Some(version) = status.running {
        out.gauge(
            "running_version",
            "The version that the detector has confirmed; absent if not known",
            version.0,
        );
    }
    let stop = |outcome| status.stop == Some(outcome);
    out.gauge(
        "stopped",
        "1 if a rollback stopped the detector, and nothing has loaded",
        stop(Stop::Confirmed),
    );
    out.gauge(
        "stop_failed",
        "1 if a rolled-back version may still run",
        stop(Stop::Failed) || stop(Stop::Repeated),
    );
    out.gauge("hold_seconds", "The time left of a hold on activation", status.held_for_s);
}

fn station(out: &mut Metrics, status: &Status) {
    out.gauge("neighbours", "Stations in direct range", status.neighbours);
    out.gauge("boats_in_range", "Boats in direct range", status.boats_in_range);
    out.gauge("records", "Signed records held", status.records as u64);
    out.gauge("shut_out", "1 if this station lacks the fleet's newest frame key", status.shut_out);
    let events = status.transfer.iter().map(|(event, &count)| (event, count));
    out.counters("transfer_events", "What the transfer strategy has done", "event", events);
}

fn releases(out: &mut Metrics, releases: &[ReleaseStatus]) {
    // Twins share a number, and so a series, which has the larger of their values.
    let by_number = || releases.chunk_by(|a, b| a.version == b.version);
    let widest = |twins: &[ReleaseStatus]| twins.iter().map(|it| it.staged_percent).fold(0.0, f64::max);
    let ratios = by_number().map(|twins| (twins[0].version, widest(twins) / 100.0));
    out.gauges("release_staged_ratio", "The share of the fleet that may run the release", "version", ratios);
    let mut each = |name, help, value: fn(&ReleaseStatus) -> u64| {
        out.gauges(
            name,
            help,
            "version",
            by_number().map(|twins| (twins[0].version, twins.iter().map(value).fold(0, u64::max))),
        );
    };
    each("release_delta_bytes", "The size of the release's delta", |r| r.delta_bytes);
    each("release_held_bytes", "How much of the delta is verified and on disk", |r| r.held_bytes);
    each("release_rolled_back", "1 if the release is rolled back", |r| r.rolled_back.into());
    each("release_damaged", "1 if the release is corrupt on this disk", |r| r.damaged.into());
    each("release_load_failed", "1 if the detector refused the release", |r| r.failed.into());
}

fn shores(out: &mut Metrics, fleet: &FleetView) {
    out.gauge("gateways", "Boats that are connected by the backhaul", fleet.gateways.len() as u64);
    out.gauge(
        "may_be_old",
        "1 if shore cannot prove that it has every order and record",
        fleet.may_be_old.is_some(),
    );
    let Some(here) = fleet.shores.first() else { return };
    out.gauge("shore_leads", "1 if this shore signs the stages of rollouts", here.leads);
    out.gauge("shore_has_majority", "1 if this shore takes orders", here.log_error.is_none());
    let reachable = fleet.shores.iter().filter(|shore| shore.unreachable_s.is_none()).count();
    out.gauge("shores_reachable", "Shores on the backhaul, this one included", reachable as u64);
}

fn radio(out: &mut Metrics, traffic: &Traffic) {
    let Traffic { sent, sent_bytes, received, received_bytes, rejected, errors } = *traffic;
    out.counters("datagrams", "Datagrams on the radio", "way", [("sent", sent), ("received", received)]);
    out.counters("bytes", "Bytes on the radio", "way", [("sent", sent_bytes), ("received", received_bytes)]);
    out.counter("rejected", "Datagrams that were damaged, or not from this fleet", rejected);
    out.counter("radio_errors", "Times that the radio's socket failed", errors);
}

fn each_radio(out: &mut Metrics, radios: &[RadioStatus], traffic: &[RadioTraffic]) {
    let neighbours = radios.iter().map(|it| (it.number, u64::from(it.neighbours)));
    out.gauges("radio_neighbours", "Stations in direct range of the radio", "radio", neighbours);
    let strays = radios.iter().map(|it| (it.number, it.strays));
    out.counters(
        "radio_strays",
        "Frames that the radio heard, and that were made for another",
        "radio",
        strays,
    );
    let each = |value: fn(&Traffic) -> u64| traffic.iter().map(move |it| (it.radio, value(&it.traffic)));
    out.counters("radio_sent_bytes", "Bytes sent on the radio", "radio", each(|it| it.sent_bytes));
    out.counters(
        "radio_received_bytes",
        "Bytes received on the radio",
        "radio",
        each(|it| it.received_bytes),
    );
}

fn fleets_radios(out: &mut Metrics, fleet: &FleetView) {
    let fitted = radios::in_the_fleet(fleet);
    let each = |count: fn(&Fitted) -> usize| fitted.iter().map(move |it| (it.radio, count(it) as u64));
    out.gauges("fleet_radios", "Boats that have the radio, if any has several", "radio", each(|it| it.boats));
    out.gauges(
        "fleet_radios_alone",
        "Boats that hear nobody on the radio",
        "radio",
        each(|it| it.alone.len()),
    );
}

fn air_order(out: &mut Metrics, status: &Status, fleet: Option<&FleetView>) {
    let ordered = status.air_order.map(|it| match it.allowance {
        Allowance::Paused => ("pause".into(), it.left_s.into()),
        Allowance::Capped(percent) => (format!("cap-{percent}"), it.left_s.into()),
        Allowance::All | Allowance::Usual => ("all-air".into(), u64::from(it.left_s)),
    });
    out.gauges("air_order_seconds", "The time left of the order about deliveries, if any", "order", ordered);
    let order = fleet.and_then(|it| it.air_order.as_ref());
    let groups =
        order.map(|it| [("unconfirmed", &it.unconfirmed), ("unable", &it.unable), ("ended", &it.ended)]);
    let counts = groups.into_iter().flatten().map(|(why, boats)| (why, boats.len() as u64));
    out.gauges("air_order_boats", "Boats that may not obey the order about deliveries", "why", counts);
}

fn other_traffic(out: &mut Metrics, Sharing { radio, yielding, gate, .. }: &Sharing) {
    let mut gauge = |name, help, value: f64| out.gauges(name, help, "radio", [(radio, value)]);
    gauge("other_traffic_ratio", "The share of the air that other traffic takes in range", yielding.own_load);
    gauge("yields_to_ratio", "The load of other traffic that this station leaves room for", yielding.load);
    gauge("air_left_ratio", "The share of the air that yielding leaves for deliveries", yielding.share);
    gauge("long_spells", "1 if spells are long, since the gates nearby work", yielding.long_spells.into());
    if *gate != GateState::Absent {
        gauge(
            "gate_works",
            "1 if the gate works; absent if there is none",
            (*gate == GateState::Works).into(),
        );
    }
}

/// Every reason is always there, so that an alerting rule can be tried before it is needed.
fn alerts(out: &mut Metrics, alerts: &[Alert]) {
    let count = |is_it: fn(&Alert) -> bool| alerts.iter().filter(|alert| is_it(alert)).count() as u64;
    let reasons = [
        ("recalled", count(|alert| matches!(alert, Alert::Recalled(_)))),
        ("stage_voided", count(|alert| matches!(alert, Alert::StageVoided(_)))),
        ("bytes_lost", count(|alert| matches!(alert, Alert::BytesLost(_)))),
        ("older_in_doubt", count(|alert| matches!(alert, Alert::OlderInDoubt(_)))),
        ("no_rollout_key", count(|alert| *alert == Alert::NoRolloutKey)),
        ("signer_fails", count(|alert| matches!(alert, Alert::SignerFails(_)))),
        ("cannot_recall", count(|alert| matches!(alert, Alert::CannotRecall(_)))),
        ("rollback_refused", count(|alert| matches!(alert, Alert::RollbackRefused { .. }))),
        ("cannot_save", count(|alert| *alert == Alert::CannotSave)),
        ("tokens_suspended", count(|alert| *alert == Alert::TokensSuspended)),
        ("stuck", count(|alert| matches!(alert, Alert::Stuck(_)))),
        ("plan_lost", count(|alert| matches!(alert, Alert::PlanLost(_)))),
        ("air_order_lost", count(|alert| *alert == Alert::AirOrderLost)),
        ("unrecorded_rollback", count(|alert| matches!(alert, Alert::UnrecordedRollback(_)))),
        ("hears_no_boat", count(|alert| *alert == Alert::HearsNoBoat)),
        ("twins", count(|alert| matches!(alert, Alert::Twins(_)))),
        ("second_shore", count(|alert| matches!(alert, Alert::SecondShore { .. }))),
        ("shore", count(|alert| matches!(alert, Alert::Shore { .. }))),
        ("unknown_boats", count(|alert| *alert == Alert::UnknownBoats)),
        ("split", count(|alert| *alert == Alert::Split)),
        ("slow_radio", count(|alert| matches!(alert, Alert::SlowRadio { .. }))),
        ("may_switch_fails", count(|alert| *alert == Alert::MaySwitchFails)),
        ("cloned", count(|alert| matches!(alert, Alert::Cloned { .. }))),
    ];
    out.gauges("alerts", "What needs the operator. `driftnet status` says more", "reason", reasons);
}

fn boats(out: &mut Metrics, fleet: &FleetView, boats: &[Boat]) {
    let states = || fleet.boats.iter().filter_map(|boat| Some(boat.report.as_ref()?.state));
    let silent = boats.iter().filter(|boat| boat.silent || boat.heard_s_ago.is_none()).count();
    let unknown = fleet.boats.iter().filter(|boat| boat.no_model).count();
    let running = by_version(boats).into_iter().map(|(version, boats)| (version, boats.len() as u64));
    let reasons = fleet
        .boats
        .iter()
        .filter_map(|boat| boat.no_fallback.or_else(|| boat.report.as_ref()?.state.waiting));
    let reasons = reasons.filter_map(|reason| serde_json::to_value(reason).ok());
    let waiting = tally(reasons.filter_map(|reason| reason.as_str().map(String::from)));
    out.gauge("fleet_boats", "Boats enrolled", fleet.boats.len() as u64);
    out.gauge("fleet_silent", "Boats that are out of contact, or were never heard", silent as u64);
    out.gauge(
        "fleet_unconfirmed",
        "Boats that are stopped, or have long confirmed no version",
        unknown as u64,
    );
    let without_model = boats.iter().filter(|boat| boat.without_model).count();
    out.gauge("fleet_without_model", "Boats on a version 1 that stands for no model", without_model as u64);
    let unreverted = boats.iter().filter(|boat| boat.unreverted).count();
    out.gauge("fleet_unreverted", "Boats that may still run a rolled-back version", unreverted as u64);
    let refusing = states().filter(|state| state.refused.is_some()).count();
    out.gauge("fleet_refusing", "Boats that cannot load the version on trial", refusing as u64);
    out.gauges("fleet_running", "Boats, by the version that they last reported", "version", running);
    out.gauges("fleet_waiting", "Boats, by why they do not run the newest version", "reason", waiting);
    let waits = || fleet.boats.iter().filter_map(|boat| boat.may_switch.waited_s());
    out.gauge("fleet_awaiting_moment", "Boats whose `may_switch` puts a switch off", waits().count() as u64);
    let longest = u64::from(waits().max().unwrap_or(0));
    out.gauge("fleet_longest_wait_seconds", "The longest such wait that a boat has reported", longest);
}

fn troubles(out: &mut Metrics, fleet: &FleetView) {
    let reports = || fleet.boats.iter().filter_map(|boat| boat.report.as_ref());
    let count =
        |has: fn(&Diagnosis) -> bool| reports().filter(|report| has(&report.diagnosis)).count() as u64;
    let reasons = [
        ("disk_full", count(|it| it.disk == Some(DiskTrouble::Full))),
        ("disk_read_only", count(|it| it.disk == Some(DiskTrouble::ReadOnly))),
        ("disk_failing", count(|it| it.disk == Some(DiskTrouble::Failing))),
        ("restarting", count(|it| it.short_runs >= diagnosis::MANY_RESTARTS)),
        ("command_failed", count(|it| it.failure.is_some())),
    ];
    out.gauges("fleet_trouble", "Boats, by what they report to be wrong", "reason", reasons);
    let daemons = tally(fleet.boats.iter().filter_map(diagnosis::daemon));
    out.gauges("fleet_daemons", "Boats, by the version of their daemon", "version", daemons);
}

fn rollout(out: &mut Metrics, fleet: &FleetView, overview: &Overview) {
    let last =
        fleet.history.rollbacks.iter().map(|it| &it.entry).rfind(|it| news::of(it, fleet) == News::Recall);
    out.gauge(
        "last_recall_timestamp_seconds",
        "When a version was last recalled, or 0",
        last.map_or(0, |it| it.unix_s),
    );
    if let Some(rollout) = &fleet.rollout {
        out.gauge("rollout_paused", "1 if paused, 0 if under way; absent with no rollout", rollout.paused);
    }
    let Some((trial, judgement)) = fleet.trial.as_ref().zip(overview.judgement.as_ref()) else { return };
    let (verdict, groups) = (judgement.metric, judgement.groups);
    let heard = groups.map(|(name, group)| (name, group.boats as u64));
    let unhealthy = groups.map(|(name, group)| (name, group.unhealthy as u64));
    let scores = groups.iter().filter_map(|(name, group)| Some((name, group.score?.value())));
    out.gauge("trial_version", "The newest staged version, which shore watches", trial.version.0);
    out.gauges("trial_verdict", "1 for shore's verdict on that version", "verdict", [(verdict, 1_u64)]);
    out.gauges("trial_boats", "Boats heard from", "group", heard);
    out.gauges("trial_down", "Boats that are unhealthy", "group", unhealthy);
    out.gauges("trial_score", "The median health score", "group", scores);
}

fn tally<T: Ord>(items: impl Iterator<Item = T>) -> BTreeMap<T, u64> {
    let mut counts = BTreeMap::new();
    items.for_each(|item| *counts.entry(item).or_default() += 1);
    counts
}
