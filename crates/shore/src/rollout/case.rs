//! Turns the ledger and the boats' latest reports into the case that the verdict judges.

use driftnet_release::{
    BoatId, Release, Report, Roster, Score, Stage, Waiting,
    verdict::{self, Boat, Case, Clock, Metric, Reason, Runs, Shortfall},
};

use super::{
    cohort::next_size,
    trials::{Judging, logged_finding},
};
use crate::{
    context::TrackFacts,
    findings::{Finding, Group},
    pauses,
    reports::Heard,
};

/// What depends on the verdict about a release's newest stage.
#[derive(Clone, Copy)]
pub(super) struct Prospect {
    /// The share of the stage that shore would go on to by itself.
    pub next_percent: Option<f64>,
    /// A further stage is planned, and waits for the operator.
    pub is_gated: bool,
    /// The stage was found healthy before, and nothing waits for it to be found so again.
    pub has_passed: bool,
    /// When the release was last seen to be on its way.
    pub in_transit_until: Clock,
    /// When deliveries were last paused while a staged boat may have lacked the release.
    pub paused_until: Clock,
}

/// The stages that added boats. An order to retry is signed as a stage too, and adds none.
pub(super) fn drawn_stages(stages: &[Stage]) -> Vec<verdict::Stage<'_>> {
    stages.iter().filter(|stage| stage.retry == 0).map(Stage::for_verdict).collect()
}

/// A stage as the trial of another release sees it, where "everyone" is only the boats that its labels pick.
fn with_its_audience(stage: &Stage) -> verdict::Stage<'_> {
    let boats = stage.boats.as_ref().or(stage.audience.as_ref().map(|it| &it.boats));
    verdict::Stage { boats, plan: &stage.plan }
}

impl Judging {
    /// The verdict's answer about a release, and the same in the form that is stored.
    pub(super) fn try_case(
        &self,
        track: TrackFacts,
        release: &Release,
        prospect: Prospect,
        roster: &Roster,
    ) -> (verdict::Finding, Finding) {
        let stages = drawn_stages(track.ledger.stages(release));
        let boat = |id| {
            let report = track.reports.current(id);
            let runs = report.map_or(Runs::Older, |report| runs(track, release, report));
            Boat { id, runs, measurements: report.map(|report| &report.health.measurements) }
        };
        let boats: Vec<_> = roster.boats.iter().map(|member| boat(member.id)).collect();
        let ledger = track.ledger;
        let newest = ledger.staged().find(|(it, _)| it.id() == release.id());
        let is_awaited = newest.is_some_and(|(_, stage)| holdback_is_over(track, stage));
        let [newer, newer_rolled_back] = [false, true].map(|is_rolled_back| {
            let newer = ledger.releases().into_iter().take_while(|it| it.version > release.version);
            let newer = newer.filter(|it| ledger.is_rolled_back(it) == is_rolled_back);
            Vec::from_iter(newer.flat_map(|it| ledger.stages(it)).map(with_its_audience))
        });
        let followed =
            ledger.staged().find(|(it, stage)| it.version < release.version && stage.boats.is_none());
        let answer = verdict::judge(&Case {
            now: track.cx.verdict_clock(),
            listening_since: track.cx.stage_clock.at_start(),
            in_transit_until: prospect.in_transit_until,
            paused_until: prospect.paused_until,
            version: release.version.0.into(),
            stages: &stages,
            newer: &newer,
            newer_rolled_back: &newer_rolled_back,
            staying: &staying(track, release, roster),
            last_words: &Vec::from_iter(track.reports.last_words()),
            held_before: &Vec::from_iter(
                followed.iter().flat_map(|(_, stage)| stage.plan.lots.held.iter().map(BoatId)),
            ),
            boats: &boats,
            positions: &Vec::from_iter(
                boats.iter().filter_map(|it| Some((it.id, track.reports.current(it.id)?.position?))),
            ),
            next_size: prospect
                .next_percent
                .and_then(|it| next_size(track, release.version, it, boats.len())),
            is_gated: prospect.is_gated,
            has_passed: prospect.has_passed && !is_awaited && hears_most_of(track, &stages, &boats),
            shortfalls: self.shortfalls(track, release),
            preludes: self.last_answer(track, release).map_or(&[], |it| &it.preludes),
            waited_until: self.last_answer(track, release).map_or(Clock::default(), |it| it.waited_until),
        });
        let cause = cause_of_missing_metric(track, &answer, release, roster);
        let finding = Finding::new(&answer, groups(&stages, &boats), cause);
        (answer, Finding { stage: newest.map(|(_, stage)| stage.plan.signed_at), ..finding })
    }

    fn last_answer(&self, track: TrackFacts, release: &Release) -> Option<&verdict::Finding> {
        track.ledger.stages(release).iter().find_map(|stage| self.trial(stage)).map(|trial| &trial.answer)
    }

    /// Those of the last look at the release, or after a start those that the log has.
    fn shortfalls<'a>(&'a self, track: TrackFacts<'a>, release: &Release) -> &'a [Shortfall] {
        if let Some(answer) = self.last_answer(track, release) {
            return &answer.shortfalls;
        }
        let stages = track.ledger.stages(release);
        stages.iter().find_map(|stage| logged_finding(track, stage)).map_or(&[], |it| &it.shortfalls)
    }
}

/// The boats that are on hold or wait, and those that lack a part of the only release after this one that has staged them.
/// A boat on version 0.4.0 says that it waits even while a release keeps crashing it, but then names that as refused.
fn staying(track: TrackFacts, release: &Release, roster: &Roster) -> Vec<BoatId> {
    let ledger = track.ledger;
    let newer = Vec::from_iter(ledger.releases().into_iter().take_while(|it| it.version > release.version));
    let is_fetching = |report: &Report| {
        let others = newer.iter().filter(|it| it.version != report.state.newest);
        let mut stages = others.flat_map(|it| ledger.stages(it)).map(with_its_audience);
        report.state.held_percent < 100 && !stages.any(|it| it.includes(report.boat))
    };
    let is_staying = |report: &&Report| {
        let Report { state, health, .. } = report;
        let waits = health.is_held || health.may_switch.is_waiting() || state.waiting == Some(Waiting::Turn);
        waits && state.refused.is_none() || is_fetching(report)
    };
    let reports = roster.boats.iter().filter_map(|member| track.reports.current(member.id));
    reports.filter(is_staying).map(|report| report.boat).collect()
}

/// Whether a finding at this share is about the stage. One that names no stage is about the first of its share.
pub(super) fn is_about(track: TrackFacts, finding: &Finding, percent: f64, stage: &Stage) -> bool {
    let ledger = track.ledger;
    let first = || {
        let alike = ledger.stages(ledger.release(stage.version)?).iter().filter(|it| it.percent == percent);
        alike.map(|it| it.plan.signed_at).min()
    };
    percent == stage.percent && finding.stage.or_else(first) == Some(stage.plan.signed_at)
}

/// Whether the stage holds boats back, and they wait only for the version to be found healthy once more.
pub(super) fn holdback_is_over(track: TrackFacts, stage: &Stage) -> bool {
    let under_way = track.state.rollout().map(|rollout| rollout.version);
    under_way != Some(stage.version) && track.cx.counting.hold_back_left_s(track.cx.now, stage) == Some(0)
}

/// Whether a delta is moving near shore, and no boat has been heard to try this release.
pub(super) fn is_in_transit(track: TrackFacts, release: &Release, roster: &Roster) -> bool {
    let mut reports = roster.boats.iter().filter_map(|member| track.reports.current(member.id));
    track.cx.node.hears_a_transfer() && reports.all(|report| report.runs(release.version) == Runs::Older)
}

/// Whether the rollout is paused for the boats. Or deliveries are, and a boat of the stage has yet to say that it holds all that it needs.
pub(super) fn is_withheld(track: TrackFacts, stage: &Stage, roster: &Roster) -> bool {
    let holds_it = |it: &Report| it.state.newest >= stage.version && it.state.held_percent == 100;
    let mut staged = roster.boats.iter().filter(|it| stage.includes(it.id));
    pauses::is_in_force(track, stage.version)
        || track.cx.node.is_paused() && staged.any(|it| !track.reports.current(it.id).is_some_and(holds_it))
}

/// Silence is no all-clear, so a stage that has passed stays healthy only while most of its boats are heard.
fn hears_most_of(track: TrackFacts, stages: &[verdict::Stage], boats: &[Boat]) -> bool {
    let staged = || boats.iter().filter(|boat| stages.iter().any(|stage| stage.includes(boat.id)));
    let is_heard = |boat: &&Boat| {
        boat.measurements.is_some()
            && boat.runs != Runs::Unknown
            && track.reports.heard(boat.id, track.cx.now) != Heard::Never
    };
    2 * staged().filter(is_heard).count() > staged().count()
}

fn runs(track: TrackFacts, release: &Release, report: &Report) -> Runs {
    let ledger = track.ledger;
    let running = report.state.running.and_then(|version| ledger.release(version));
    // What a rolled-back version scores tells nothing of the weather, nor of the version that the boat goes to.
    match report.runs(release.version) {
        Runs::Older | Runs::Waiting | Runs::Newer if running.is_some_and(|it| ledger.is_rolled_back(it)) => {
            Runs::Unknown
        }
        runs => runs,
    }
}

/// What one boat has said of a `health` that gives no value, if the verdict turns on that.
fn cause_of_missing_metric(
    track: TrackFacts,
    answer: &verdict::Finding,
    release: &Release,
    roster: &Roster,
) -> Option<String> {
    match &answer.verdict {
        verdict::Verdict::Wait(Reason::Unmeasured(_)) => {}
        verdict::Verdict::Recall(evidence) if evidence.metric == Metric::FAULTS => {}
        _ => return None,
    }
    roster.boats.iter().find_map(|member| {
        let report = track.reports.current(member.id).filter(|it| it.runs(release.version) != Runs::Older)?;
        match track.reports.failure(member.id).filter(|failure| failure.version == release.version) {
            Some(failure) => Some(format!("On {}, {failure}.", member.name)),
            None => report.diagnosis.no_health.then(|| format!("{} has no `health` command.", member.name)),
        }
    })
}

/// The scores of the staged boats, and of the others.
fn groups(stages: &[verdict::Stage], boats: &[Boat]) -> [Group; 2] {
    let first = stages.iter().map(|stage| stage.plan.signed_at).min().unwrap_or(Clock::default());
    [true, false].map(|is_staged| {
        let belongs = |boat: &&Boat| {
            boat.runs.is_evidence() && stages.iter().any(|stage| stage.includes(boat.id)) == is_staged
        };
        let heard: Vec<_> = boats.iter().filter(belongs).filter_map(|boat| boat.measurements).collect();
        Group {
            boats: heard.len(),
            unhealthy: 0,
            score: median(heard.iter().filter_map(|it| it.latest(Metric::SCORE))),
            baseline: median(heard.iter().filter_map(|it| it.baseline(Metric::SCORE, first))),
        }
    })
}

fn median(scores: impl Iterator<Item = f64>) -> Option<Score> {
    let mut scores: Vec<_> = scores.map(Score::new).collect();
    let middle = scores.len().checked_sub(1)? / 2;
    Some(*scores.select_nth_unstable(middle).1)
}
