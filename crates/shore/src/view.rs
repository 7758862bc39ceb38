//! All that shore knows of the fleet, as one value for the operator's tools.

use driftnet_release::{
    BoatId, Label, Report, Score, Selection, State, TrackName, Version, Waiting,
    verdict::{Clock, Metric},
};
use serde::{Deserialize, Serialize};

use crate::{Alert, Delivery, Entry, Finding, History, HoldView, Rollout, Shore, ShoreView, Watch};
use driftnet_node::{Time, transfer::USUAL_HOPS, wire::UNREACHABLE};

/// All that shore knows of one track.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FleetView {
    pub track: TrackName,
    /// When the view was taken, by the clock that dates the audit log.
    pub unix_s: u64,
    /// False after a start, until records have been compared with a boat. Only rollbacks are signed meanwhile.
    pub recovered: bool,
    /// Whether shore was made from a backup, and has compared records with no boat since. Shore may then lack some records.
    pub restored: bool,
    pub alerts: Vec<Alert>,
    pub rollout: Option<Rollout>,
    /// The newest staged version, which shore watches whether or not a rollout is under way.
    pub trial: Option<TrialView>,
    /// The delivery of the newest live release, unless that is the factory's.
    pub delivery: Option<Delivery>,
    /// Every boat that runs the track.
    pub boats: Vec<BoatView>,
    /// Every shore, this one first. The list is empty at a shore that stands alone.
    pub shores: Vec<ShoreView>,
    /// The boats that are connected to this shore by the backhaul.
    pub gateways: Vec<String>,
    pub history: History,
    /// The latest entries that bear on the track, oldest first.
    pub audit: Vec<Entry>,
}

impl FleetView {
    /// How many hops deep the fleet is, by its reports. A boat can claim any number, so the deepest few are left out.
    pub fn depth(&self) -> u8 {
        let reported = self.boats.iter().filter_map(|boat| Some(boat.report.as_ref()?.hops));
        let mut hops: Vec<_> = reported.filter(|&hops| hops < UNREACHABLE).collect();
        hops.sort_unstable();
        hops.iter().rev().nth(1 + hops.len() / 50).copied().unwrap_or(USUAL_HOPS)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TrialView {
    pub version: Version,
    pub percent: f64,
    pub watch: Watch,
    /// The labels that the version is limited to.
    pub labels: Selection,
    /// `None` in the second after the stage is signed.
    pub finding: Option<Finding>,
    /// The boats that the operator has left out of the stages below 100%. The stage of 100% has taken them in.
    pub excluded: Vec<BoatId>,
    /// The boats that stay on their old version after the stage of 100%, as a comparison.
    pub held_back: Vec<BoatId>,
    /// How much longer they stay. At zero they wait for the version to be found healthy.
    pub held_for_s: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BoatView {
    pub id: BoatId,
    pub name: String,
    pub labels: Vec<Label>,
    /// Whether a stage of the version on trial includes the boat.
    pub staged: bool,
    /// The boat's latest report since shore started, and how long ago that arrived.
    pub report: Option<Report>,
    pub heard_s_ago: Option<u64>,
    /// Whether that report is known to have been written since shore started. Otherwise it may be a replay.
    pub is_current: bool,
    /// The state in its latest report that names a model, and how many seconds ago that arrived.
    pub last_ran: Option<(State, u64)>,
    /// The rolled-back versions that a stage had let it run.
    pub rolled_back_stages: Vec<Version>,
    /// `heard_s_ago`, or with no report the time since shore started.
    pub quiet_s: u64,
    /// Whether a watched metric has fallen, or the version on trial would not load.
    pub unhealthy: bool,
    /// The boat's score before the first stage of the version on trial.
    pub baseline: Option<Score>,
    /// [`Waiting::Stopped`] or [`Waiting::StopFailed`], if that was its last word. This outlasts a restart of shore.
    pub no_fallback: Option<Waiting>,
    /// Whether the boat has no fallback, or its detector has confirmed no model for five minutes.
    pub no_model: bool,
    pub hold: Option<HoldView>,
    /// Whether shore has asked for its log, and not yet had it.
    pub log_awaited: bool,
}

impl FleetView {
    /// The boats that a version is meant for, by the labels of its stages or of its rollout.
    pub fn audience(&self, version: Version) -> impl Iterator<Item = &BoatView> {
        let labels = self.labels_of(version);
        self.boats
            .iter()
            .filter(move |boat| labels.is_none_or(|it| it.picks(|label| boat.labels.contains(label))))
    }

    /// The labels that a version is limited to, if it is, and is on trial or rolling out.
    pub fn labels_of(&self, version: Version) -> Option<&Selection> {
        let staged = self.trial.as_ref().filter(|it| it.version == version).map(|it| &it.labels);
        let planned =
            self.rollout.as_ref().filter(|it| it.version == version).map(|it| &it.plan.picks.labels);
        staged.or(planned).filter(|labels| !labels.is_everyone())
    }
}

impl Shore {
    pub(crate) fn view(&self, now: Time) -> FleetView {
        let ledger = self.node.ledger_of(self.track);
        let on_trial = ledger.on_trial();
        let first_stage =
            on_trial.and_then(|(it, _)| ledger.stages(it).iter().map(|it| it.plan.signed_at).min());
        let fallen = self.judging.fallen();
        let (holds, awaited_logs) = (self.holds(), self.awaited_logs());
        let rolled_back: Vec<_> = ledger
            .releases()
            .into_iter()
            .filter(|it| ledger.is_rolled_back(it))
            .map(|it| (it.version, ledger.stages(it)))
            .collect();
        let boats = self.credentials.roster(ledger).boats.into_iter().map(|member| {
            let (id, reports) = (member.id, &self.reports);
            let (silence, no_fallback) = (reports.silence(id, now), self.no_fallback(id));
            BoatView {
                id,
                name: member.name,
                labels: ledger.trust().labels_of(id).into_iter().cloned().collect(),
                staged: on_trial.is_some_and(|(release, _)| ledger.allows(release, id)),
                report: reports.report(id).cloned(),
                heard_s_ago: silence.map(|silence| silence.as_secs()),
                is_current: reports.since_start(id).is_some(),
                last_ran: reports.last_ran(id).map(|(state, at)| (state, (now - at).as_secs())),
                rolled_back_stages: (rolled_back.iter())
                    .filter(|(_, stages)| stages.iter().any(|stage| stage.includes(id)))
                    .map(|&(version, _)| version)
                    .collect(),
                quiet_s: silence.unwrap_or(now - self.started).as_secs(),
                unhealthy: fallen.contains(&id) || reports.report(id).is_some_and(Report::is_unhealthy),
                baseline: reports.report(id).zip(first_stage).and_then(|(report, at)| baseline(report, at)),
                no_fallback,
                no_model: no_fallback.is_some() || reports.is_long_unconfirmed(id),
                hold: holds.get(&id).copied(),
                log_awaited: awaited_logs.contains(id.0),
            }
        });
        let trial = on_trial.map(|(_, stage)| TrialView {
            version: stage.version,
            percent: stage.percent,
            labels: stage.selection(),
            watch: Watch::of(&stage.plan),
            finding: self.judging.trial(stage).map(|trial| trial.finding.clone()),
            excluded: stage.excluded.iter().map(BoatId).collect(),
            held_back: stage.plan.lots.held.iter().map(BoatId).collect(),
            held_for_s: self.hold_back_left_s(stage),
        });
        FleetView {
            track: self.track,
            recovered: self.recovery.has_met_a_boat,
            unix_s: self.clock.unix_s(now),
            restored: self.is_behind(),
            alerts: self.alerts(now),
            rollout: self.state.track(self.track).rollout().cloned(),
            trial,
            delivery: self.tracker.as_ref().map(|tracker| tracker.delivery.clone()),
            boats: boats.collect(),
            shores: self.shores(now),
            gateways: self.gateways(),
            history: self.state.track(self.track).history(),
            audit: self.log.entries().iter().filter(|entry| entry.bears_on(self.track)).cloned().collect(),
        }
    }
}

fn baseline(report: &Report, signed_at: Clock) -> Option<Score> {
    report.health.measurements.baseline(Metric::SCORE, signed_at).map(Score::new)
}
