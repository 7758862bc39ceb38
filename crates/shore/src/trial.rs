//! The judging of one stage, and which of its verdicts go in the audit log.

use std::time::Duration;

use driftnet_base::{Rng, Time};
use driftnet_node::Ledger;
use driftnet_release::{BoatId, Release, Roster, Stage, Stamp, State};

use crate::{
    AuditAction, Circumstances, Doubt, Evidence, Finding, Judge, Membership, Observation, ReportTable,
    Restarting, Verdict, Widening,
    orders::REST,
    poll::{ASKED, Poll},
    silence::Silence,
    unscored::cannot_score,
    verdict::{FLOODED, Since},
};

pub(crate) struct Trial {
    pub stage: Stage,
    pub finding: Option<Finding>,
    judge: Judge,
    /// While the version looks sick.
    poll: Option<Poll>,
    /// So long too: the last that was seen of the boats outside the stage, should a wider one bring them the version.
    outside: Vec<Observation>,
    silence: Silence,
    /// Its recall was pending when shore stopped, and the boats have yet to be heard again: for how long some have been.
    resumed: Option<Since>,
    was_on_trial: bool,
    /// The verdict and the alert that were last written down.
    logged: Option<((Verdict, bool), Time)>,
}

/// What shore brings to one look.
pub(crate) struct Sight<'a> {
    pub now: Time,
    pub reports: &'a ReportTable,
    /// The latest missing-report list's.
    pub stamp: Stamp,
    pub widening: Widening,
    /// It is the widest stage of the newest staged version.
    pub is_on_trial: bool,
    /// The least time before an entry, unless that is the first of some trouble.
    pub rest: Duration,
}

impl Trial {
    /// It takes over the doubt of the trial `before`, if this stage is there to settle that.
    pub fn new(stage: &Stage, before: Option<&Self>) -> Self {
        let doubtful = Some(Verdict::NotEnoughEvidence(Doubt::Inconclusive));
        let before = before.filter(|it| it.verdict() == doubtful);
        let (judge, silence) = before.map(|it| (it.judge.widened(), it.silence.clone())).unwrap_or_default();
        let (stage, outside) = (stage.clone(), Vec::new());
        Self {
            stage,
            finding: None,
            judge,
            poll: None,
            outside,
            silence,
            resumed: None,
            was_on_trial: false,
            logged: None,
        }
    }

    /// For a stage that the audit log shows to have alerted when it was last judged.
    pub fn alerting(stage: &Stage) -> Self {
        Self { judge: Judge::alerting(), ..Self::new(stage, None) }
    }

    /// For a narrower stage that the audit log shows to have looked sick when it was last judged.
    pub fn resumed(stage: &Stage) -> Self {
        Self { resumed: Some(Since::default()), ..Self::new(stage, None) }
    }

    pub fn need_other_boats(&mut self) {
        self.judge.need_other_boats();
    }

    /// An older version has been recalled, so it was no storm that ailed its boats.
    pub fn forget_storm(&mut self) {
        self.judge.forget_storm();
    }

    pub fn is_of(&self, stage: &Stage) -> bool {
        self.stage == *stage
    }

    pub fn looks_sick(&self) -> bool {
        self.finding.as_ref().is_some_and(|finding| finding.verdict.looks_sick())
    }

    /// It looks sick, or the audit log still says so.
    pub fn is_pending(&self) -> bool {
        self.looks_sick() || self.resumed.is_some() || self.logged.is_some_and(|((it, _), _)| it.looks_sick())
    }

    /// The boats that a recall waits for.
    pub fn polled(&self, reports: &ReportTable) -> impl Iterator<Item = BoatId> {
        let others = self.poll.iter().flat_map(|poll| poll.unanswered(reports));
        let others = others.chain(self.silence.asking.iter().copied()).take(ASKED);
        self.judge.unconfirmed_accusers().chain(others)
    }

    /// The boats that a promotion would wait for.
    pub fn called(&self) -> &[BoatId] {
        self.judge.called()
    }

    /// Returns an entry for the log if the verdict has changed.
    pub fn look(
        &mut self,
        rng: &mut Rng,
        mut observations: Vec<Observation>,
        sight: Sight,
    ) -> Option<AuditAction> {
        let Sight { now, reports, stamp, widening, is_on_trial, rest } = sight;
        let Stage { version, percent, watch, .. } = self.stage;
        for earlier in &self.outside {
            let has_switched = |it: &&mut Observation| it.boat == earlier.boat && it.runs(version);
            observations.iter_mut().find(has_switched).into_iter().for_each(|it| *it = *earlier);
        }
        let checked = self.poll.as_ref().is_some_and(|poll| poll.has_passed(reports));
        self.silence.review(now, &mut observations, reports, self.judge.needs_answers());
        let may_promote = is_on_trial && (percent < 100.0 || widening != Widening::Manual);
        let circumstances = Circumstances { checked, widening, may_promote };
        let finding = self.judge.look(now, version, watch, &observations, circumstances);
        let news = (finding.verdict, finding.alert);
        self.finding = Some(finding.clone());
        if self.looks_sick() {
            self.poll.get_or_insert_with(|| Poll::begin(&observations, &finding.evidence, stamp, rng));
            self.outside =
                observations.into_iter().filter(|it| it.membership == Membership::Outside).collect();
        } else {
            (self.poll, self.outside) = (None, Vec::new());
        }
        self.is_news(now, &finding, is_on_trial, rest).then(|| {
            (self.logged, self.resumed) = (Some((news, now)), None);
            AuditAction::Judged { percent, finding: Box::new(finding) }
        })
    }

    fn is_news(&mut self, now: Time, finding: &Finding, is_on_trial: bool, rest: Duration) -> bool {
        let news = (finding.verdict, finding.alert);
        if let Some(heard) = &mut self.resumed {
            let Evidence { staged, others, .. } = finding.evidence;
            return heard.lasted(staged.boats + others.boats > 0, now) >= FLOODED || news.0 == Verdict::Sick;
        }
        // Of any other stage, only trouble and its end are news.
        let is_trouble = |(verdict, alert): (Verdict, bool)| verdict.looks_sick() || alert;
        let matters = is_on_trial || is_trouble(news) || self.logged.is_some_and(|(it, _)| is_trouble(it));
        // Only the log can tell a shore that restarts of a recall that is pending under a wider stage.
        let is_urgent = news.0 == Verdict::Sick || !is_on_trial && news.0.looks_sick() && self.was_on_trial;
        self.was_on_trial = is_on_trial;
        let rest = |logged| if is_trouble(news) && !is_trouble(logged) { REST } else { rest };
        matters && self.logged.is_none_or(|(it, at)| news != it && (is_urgent || now - at >= rest(it)))
    }

    /// The verdict to act on: the present one, once it is in the log.
    pub fn verdict(&self) -> Option<Verdict> {
        let ((logged, _), _) = self.logged?;
        (self.finding.as_ref()?.verdict == logged).then_some(logged)
    }
}

/// The fleet as it stands to this stage and the narrower ones.
pub(crate) fn observations(
    roster: &Roster,
    ledger: &Ledger,
    release: &Release,
    widest: &Stage,
    reports: &ReportTable,
    now: Time,
) -> Vec<Observation> {
    let boats = || roster.boats.iter().map(|member| member.id);
    let joined_at = |boat| {
        let including = ledger.stages(release).iter().filter(|stage| stage.includes(boat));
        including.map(|stage| stage.percent).filter(|&it| it <= widest.percent).min_by(f64::total_cmp)
    };
    let first = boats().filter_map(joined_at).min_by(f64::total_cmp);
    let last = boats().filter_map(joined_at).max_by(f64::total_cmp);
    let newer: Vec<_> =
        ledger.staged().map(|(it, _)| it.version).filter(|&it| it > release.version).collect();
    // What a rolled-back version scores tells nothing of the weather.
    let is_rolled_back = |version| ledger.release(version).is_some_and(|it| ledger.is_rolled_back(it));
    let observation = |boat| {
        let last_ran = reports.last_ran(boat);
        // A start notice may have shown that it has moved on since its report, though perhaps not as far as this version.
        let is_outdated = |running| Some(running) < last_ran && last_ran >= Some(release.version);
        // A staged boat that has just started is on an older version until it is heard to have run this one.
        let older = last_ran.filter(|&it| it < release.version && joined_at(boat).is_some());
        let known =
            |state: State| State { running: state.running.filter(|&it| !is_outdated(it)).or(older), ..state };
        let report = reports.current(boat).map(|report| (known(report.state), report.health));
        let is_mute = |state: &State| joined_at(boat).is_none() && state.running.is_some_and(is_rolled_back);
        let before = reports.score_before(boat, release.version).filter(|&(_, on)| !is_rolled_back(on));
        let has_left = last_ran.is_some_and(|it| newer.contains(&it));
        let is_on_newer = last_ran > Some(release.version);
        Observation {
            boat,
            membership: match joined_at(boat) {
                None => Membership::Outside,
                joined if joined == last => Membership::Newcomer,
                joined if joined == first => Membership::Canary,
                Some(_) => Membership::Earlier,
            },
            heard: reports.heard(boat, now),
            quiet: report.and(reports.silence(boat, now)).unwrap_or(Duration::MAX),
            report: report
                .filter(|(state, _)| !has_left && !is_mute(state))
                .map(|(state, health)| (state, health.about(release.version))),
            score_before: before.map(|(score, _)| score),
            unhealthy_already: newer.is_empty() && reports.was_unhealthy_already(boat),
            restarting: if is_on_newer { Restarting::No } else { reports.restarting(boat, now) },
            restarts: reports.restarts_on(boat, release.version),
            since_restart: reports.last_restart(boat).map(|at| now - at),
            cannot_score: reports.current(boat).is_some_and(cannot_score),
            silent: false,
            has_left,
        }
    };
    boats().map(observation).collect()
}
