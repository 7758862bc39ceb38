//! The judging of one stage, and which of its verdicts go in the audit log.

use std::time::Duration;

use driftnet_base::{Rng, Time, seconds};
use driftnet_release::{BoatId, Roster, Stage, Stamp};

use crate::{
    AuditAction, Circumstances, Doubt, Evidence, Finding, Judge, Membership, Observation, ReportTable,
    Verdict, Widening,
    poll::{ASKED, Poll},
    silence::Silence,
};

/// The least time between two entries, so that a wavering verdict cannot fill the disk.
const REST: Duration = seconds(5);

pub(crate) struct Trial {
    pub stage: Stage,
    pub finding: Option<Finding>,
    judge: Judge,
    /// While the version looks sick.
    poll: Option<Poll>,
    silence: Silence,
    /// The verdict and the alert that were last written down.
    logged: Option<((Verdict, bool), Time)>,
}

impl Trial {
    /// It takes over the doubt of the trial `before`, if this stage is there to settle that.
    pub fn new(stage: &Stage, before: Option<Self>) -> Self {
        let doubtful = Some(Verdict::NotEnoughEvidence(Doubt::Inconclusive));
        let before = before.filter(|it| it.stage.release == stage.release && it.verdict() == doubtful);
        let (judge, silence) = before.map(|it| (it.judge.widened(), it.silence)).unwrap_or_default();
        Self { stage: stage.clone(), finding: None, judge, poll: None, silence, logged: None }
    }

    pub fn is_of(&self, stage: &Stage) -> bool {
        self.stage == *stage
    }

    /// The boats that should report at once.
    pub fn polled(&self, reports: &ReportTable) -> impl Iterator<Item = BoatId> {
        let others = self.poll.iter().flat_map(|poll| poll.unanswered(reports));
        others.chain(self.silence.asking.iter().copied()).take(ASKED)
    }

    /// `stamp` is the latest missing-report list's. Returns an entry for the log if the verdict has changed.
    pub fn look(
        &mut self,
        now: Time,
        rng: &mut Rng,
        observations: &mut [Observation],
        reports: &ReportTable,
        stamp: Stamp,
        widening: Widening,
    ) -> Option<AuditAction> {
        let Stage { version, percent, watch, .. } = self.stage;
        let checked = self.poll.as_ref().is_some_and(|poll| poll.has_passed(reports));
        self.silence.review(now, observations, reports, self.judge.needs_answers());
        let evidence = Evidence::gather(version, watch, observations);
        let finding = self.judge.look(now, watch, evidence, Circumstances { checked, widening });
        let finding = self.finding.insert(finding);
        if matches!(finding.verdict, Verdict::Sick | Verdict::NotEnoughEvidence(Doubt::Confirming)) {
            self.poll.get_or_insert_with(|| Poll::begin(observations, &finding.evidence, stamp, rng));
        } else {
            self.poll = None;
        }
        let news = (finding.verdict, finding.alert);
        let is_news = |(logged, at)| news != logged && (finding.verdict == Verdict::Sick || now - at >= REST);
        self.logged.is_none_or(is_news).then(|| {
            self.logged = Some((news, now));
            AuditAction::Judged { percent, finding: Box::new(finding.clone()) }
        })
    }

    /// The verdict to act on: the present one, once it is in the log.
    pub fn verdict(&self) -> Option<Verdict> {
        let ((logged, _), _) = self.logged?;
        (self.finding.as_ref()?.verdict == logged).then_some(logged)
    }
}

pub(crate) fn observations(
    roster: &Roster,
    stages: &[Stage],
    reports: &ReportTable,
    now: Time,
) -> Vec<Observation> {
    let boats = || roster.boats.iter().map(|member| member.id);
    let joined_at = |boat| {
        let including = stages.iter().filter(|stage| stage.includes(boat));
        including.map(|stage| stage.percent).min_by(f64::total_cmp)
    };
    let first = boats().filter_map(joined_at).min_by(f64::total_cmp);
    let last = boats().filter_map(joined_at).max_by(f64::total_cmp);
    let observation = |boat| Observation {
        boat,
        membership: match joined_at(boat) {
            None => Membership::Outside,
            joined if joined == last => Membership::Newcomer,
            joined if joined == first => Membership::Canary,
            Some(_) => Membership::Earlier,
        },
        heard: reports.heard(boat, now),
        report: reports.current(boat).map(|report| (report.state, report.health)),
        unhealthy_already: reports.was_unhealthy_already(boat),
        restarting: reports.restarting(boat, now),
        silent: false,
    };
    boats().map(observation).collect()
}
