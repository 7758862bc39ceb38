//! Turns the ledger and the boats' latest reports into the case that the verdict judges.

use driftnet_release::{Hook, Release, Report, Roster, Score, Stage, Waiting};
use driftnet_verdict::{self as verdict, Boat, Case, Clock, Metric, Reason, Runs, cohort_size};

use super::{Finding, Group};
use crate::Shore;

/// The stages that added boats. An order to retry is signed as a stage too, and adds none.
pub(super) fn drawn_stages(stages: &[Stage]) -> Vec<verdict::Stage<'_>> {
    stages.iter().filter(|stage| stage.retry == 0).map(Stage::for_verdict).collect()
}

pub(super) fn is_on_hold(report: &Report) -> bool {
    report.state.waiting == Some(Waiting::Held)
}

impl Shore {
    /// The verdict's answer about a release whose newest stage is `stage`, and the same in the form that is stored.
    pub(super) fn try_case(
        &self,
        release: &Release,
        stage: &Stage,
        roster: &Roster,
    ) -> (verdict::Finding, Finding) {
        let stages = drawn_stages(self.node.ledger().stages(release));
        let boat = |id| {
            let report = self.reports.current(id);
            let runs = report.map_or(Runs::Older, |report| self.runs(release, report));
            Boat { id, runs, measurements: report.map(|report| &report.measurements) }
        };
        let boats: Vec<_> = roster.boats.iter().map(|member| boat(member.id)).collect();
        let rollout = self.writer.audit.rollout.as_ref().filter(|it| it.version == release.version);
        let next = rollout.filter(|it| it.runs_itself()).and_then(|it| it.percent_after(stage.percent));
        let answer = verdict::judge(&Case {
            now: self.clock(),
            listening_since: self.judging.clock.at_start(),
            stages: &stages,
            boats: &boats,
            next_size: next.map(|percent| cohort_size(boats.len(), percent)),
        });
        let cause = self.cause_of_missing_metric(&answer, release, roster);
        let finding = Finding::new(&answer, groups(&stages, &boats), cause);
        (answer, finding)
    }

    fn runs(&self, release: &Release, report: &Report) -> Runs {
        let ledger = self.node.ledger();
        // A boat that has just started does not yet know what its detector runs.
        let running = report.state.running.or(self.reports.last_ran(report.boat));
        // What a rolled-back version scores tells nothing of the weather.
        let is_rolled_back = running.and_then(|it| ledger.release(it)).is_some_and(|it| ledger.is_rolled_back(it));
        if running > Some(release.version) || is_rolled_back {
            Runs::Excused
        } else if report.state.refused == Some(release.version) {
            Runs::Rejected
        } else if running == Some(release.version) {
            Runs::This
        } else if is_on_hold(report) {
            Runs::Excused
        } else {
            Runs::Older
        }
    }

    /// What one boat has said of a `health` that gives no value, if the verdict turns on that.
    fn cause_of_missing_metric(
        &self,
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
            let failure = self.reports.current(member.id)?.diagnosis.failure.as_ref()?;
            (failure.version == release.version).then(|| format!("On {}: {failure}.", member.name))
        })
    }
}

/// The scores of the staged boats, and of the others.
fn groups(stages: &[verdict::Stage], boats: &[Boat]) -> [Group; 2] {
    let first = stages.iter().map(|stage| stage.plan.signed_at).min().unwrap_or(Clock::default());
    [true, false].map(|is_staged| {
        let belongs = |boat: &&Boat| {
            boat.runs != Runs::Excused && stages.iter().any(|stage| stage.includes(boat.id)) == is_staged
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
