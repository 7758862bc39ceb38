//! Gathers all that shore knows of a track into a [`FleetView`].

use driftnet_base::Time;
use driftnet_release::{
    BoatId, Report, Score, TrackName, Version,
    verdict::{Clock, Metric},
};

use super::Shore;
use crate::{
    air_orders,
    alerts::{self, Causes},
    cluster::Cluster,
    context::{Context, TrackFacts},
    decisions::approval,
    findings::Alert,
    history::Scope,
    log::History,
    orders::Watch,
    reverts::Forbidden,
    rollout,
    view::{BoatView, FleetView, HoldOrder, TrialView},
};

impl Shore {
    pub(crate) fn view(&self, name: TrackName, now: Time) -> FleetView {
        let (cx, own) = (&self.cx, &self.tracks[name]);
        let (track, judging) = (own.facts(cx), &own.judging);
        let ledger = track.ledger;
        let on_trial = ledger.on_trial();
        let first_stage =
            on_trial.and_then(|(it, _)| ledger.stages(it).iter().map(|it| it.plan.signed_at).min());
        let lost = judging.lost();
        let fallen = &judging.fallen() - &lost;
        let (holds, awaited_logs) =
            (self.holds.shown(track, self.is_in_charge()), self.boat_logs.awaited(cx));
        let (forbidden, trust) = (Forbidden::on(track), ledger.trust());
        let (history, unlogged_rollbacks) =
            (history(track), unlogged_rollbacks(track, self.cluster.as_ref()));
        let logged = history.rollbacks.iter().map(|it| it.entry.version);
        let latest = logged.chain(unlogged_rollbacks.iter().copied()).collect();
        let enrolled = cx.credentials.roster.ever_enrolled(trust);
        let (revoked, fleet): (Vec<_>, Vec<_>) = enrolled
            .map(|it| (it, forbidden.standing_of(it.id).reverts(&latest)))
            .partition(|(it, _)| trust.is_revoked(it.id));
        let revoked = revoked.into_iter().filter(|(_, reverts)| reverts.are_owed());
        let shown = fleet
            .into_iter()
            .filter(|(it, reverts)| trust.is_run_by(track.name, it.id) || reverts.are_owed());
        let boats = shown.map(|(member, reverts)| {
            let (id, reports) = (member.id, track.reports);
            let (silence, no_fallback) = (reports.silence(id, now), alerts::no_fallback(track, id));
            let hold_order = holds.get(&id).map(|&(order, _)| order);
            BoatView {
                id,
                name: member.name.clone(),
                labels: ledger.trust().labels_of(id).into_iter().cloned().collect(),
                is_off_track: !trust.is_run_by(track.name, id),
                staged: on_trial.is_some_and(|(release, _)| ledger.allows(release, id)),
                report: reports.report(id).map(|it| as_shown(it, hold_order)),
                heard_s_ago: reports.age(id, now).map(|age| age.as_secs()),
                radios: reports.report(id).map(|it| it.radios.clone()).unwrap_or_default(),
                may_switch: reports.report(id).map(|it| it.health.may_switch).unwrap_or_default(),
                is_waived: on_trial.is_some_and(|(release, _)| ledger.waives(release, id)),
                is_current: reports.since_start(id).is_some(),
                last_ran: reports.last_ran(id).map(|it| (it.state, (now - it.written_by).as_secs())),
                rolled_back_stages: reverts.exposed_to,
                has_left: reverts.has_left,
                quiet_s: silence.unwrap_or(now - cx.started).as_secs(),
                is_lost: lost.contains(&id),
                unhealthy: fallen.contains(&id) || reports.report(id).is_some_and(Report::is_unhealthy),
                baseline: reports.report(id).zip(first_stage).and_then(|(report, at)| baseline(report, at)),
                no_fallback,
                no_model: no_fallback.is_some() || reports.is_long_unconfirmed(id),
                hold: holds.get(&id).and_then(|&(_, shown)| shown),
                hold_order,
                log_awaited: awaited_logs.contains(id.0),
            }
        });
        let trial = on_trial.map(|(_, stage)| TrialView {
            version: stage.version,
            percent: stage.percent,
            labels: stage.selection(),
            watch: Watch::of(&stage.plan),
            finding: judging.trial(stage).map(|trial| trial.finding.clone()),
            excluded: stage.excluded.iter().map(BoatId).collect(),
            held_back: stage.plan.lots.held.iter().map(BoatId).collect(),
            held_for_s: cx.counting.hold_back_left_s(cx.now, stage),
            paused: track.state.steering.is_paused(stage.version),
        });
        FleetView {
            track: track.name,
            recovered: self.recovery.has_met_a_boat() && self.proof().awaited_witnesses().is_none(),
            no_boat_knows_last_order: !self.recovery.are_orders_at_sea(cx),
            unix_s: cx.unix_s(now),
            restored: self.recovery.is_behind(track),
            may_be_old: self.proof().may_be_old_unasked(now),
            alerts: self.alerts(name, now),
            rollout: rollout::under_way(track),
            trial,
            delivery: own.delivery().cloned(),
            radios_as_one: own.radios_as_one(cx),
            air_order: air_orders::shown(&self.tracks.facts(cx)),
            pauses: self.pause_receipts.shown(track),
            boats: boats.collect(),
            revoked_unreverted: revoked.map(|(member, _)| member.name.clone()).collect(),
            shores: self.cluster.as_ref().map_or_else(Vec::new, |it| {
                self.historian.mark_awaited(cx, it.shores(cx, &self.signing, name, now))
            }),
            gateways: gateways(cx),
            history,
            unlogged_rollbacks,
            labelled: labelled(track),
            audit: cx.log.entries().iter().filter(|entry| entry.bears_on(track.name)).cloned().collect(),
            needs_two_people: cx.state.approvals.are_required,
            may_have_lost_two_people: cx.state.may_have_lost_the_rule(),
            unapproved: approval::awaited(track),
            displaced: Vec::new(),
            displaced_since_0_4_0: Vec::new(),
        }
    }

    pub(crate) fn scope(&self, name: TrackName, version: Option<Version>) -> Scope {
        Scope::of(self.tracks[name].facts(&self.cx), version)
    }

    pub(super) fn alerts(&self, name: TrackName, now: Time) -> Vec<Alert> {
        let track = &self.tracks[name];
        let causes = Causes {
            judging: &track.judging,
            fleet: &self.fleet_troubles,
            signing: &self.signing,
            proof: self.proof(),
        };
        let mut alerts = track.troubles.alerts(track.facts(&self.cx), causes, now);
        alerts.extend(self.air_orders.alert(&self.tracks.facts(&self.cx)));
        alerts
    }
}

/// A signed stage comes by radio too, so a shore that is cut off can know of a wider one than its log does.
fn history(track: TrackFacts) -> History {
    let (ledger, mut history) = (track.ledger, track.state.history());
    for rollback in &mut history.rollbacks {
        let release = ledger.release(rollback.entry.version).filter(|it| ledger.is_rolled_back(it));
        rollback.reached = release.map_or(0.0, |it| ledger.staged_percent(it)).max(rollback.reached);
    }
    history
}

fn unlogged_rollbacks(track: TrackFacts, cluster: Option<&Cluster>) -> Vec<Version> {
    let (ledger, logged) = (track.ledger, &track.state.releases);
    let is_unlogged = |&version: &Version| match logged.of(version) {
        Some(facts) => !facts.is_rolled_back,
        // The log has either yet to hear of the release, or forgotten it.
        None => {
            !logged.have_crowded_out(version)
                && track
                    .rollback_of(version)
                    .is_some_and(|record| cluster.is_some_and(|it| it.is_unshared(record)))
        }
    };
    let rolled_back = ledger.releases().into_iter().filter(|it| ledger.is_rolled_back(it));
    rolled_back.map(|it| it.version).filter(is_unlogged).collect()
}

fn labelled(TrackFacts { ledger, .. }: TrackFacts) -> Vec<Version> {
    let live = ledger.live().filter(|it| ledger.stages(it).iter().any(|it| !it.selection().is_everyone()));
    live.map(|it| it.version).collect()
}

/// The names of the boats that are connected to this shore by the backhaul.
fn gateways(cx: &Context) -> Vec<String> {
    let member = |id| cx.credentials.roster.member(cx.trust(), id);
    cx.backhaul.peers().filter_map(member).map(|boat| boat.name.clone()).collect()
}

fn as_shown(report: &Report, order: Option<HoldOrder>) -> Report {
    let mut shown = report.clone();
    if let (Some(order), Some(named)) = (order, report.health.shore_hold) {
        shown.health.shore_hold = order.shown_for(named);
    }
    shown
}

fn baseline(report: &Report, signed_at: Clock) -> Option<Score> {
    report.health.measurements.baseline(Metric::SCORE, signed_at).map(Score::new)
}
