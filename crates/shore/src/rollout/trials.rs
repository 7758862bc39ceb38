//! Which releases shore judges, and which of the verdicts go in the audit log.
//!
//! Shore judges the newest staged release, and every older live one that a boat in contact still runs or is due to get.
//! It acts on a verdict only once that is in the log, so the log explains every stage and every recall.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use driftnet_base::Time;
use driftnet_release::{
    BoatId, RecordId, Release, ReleaseId, Report, Roster, Stage, Version,
    verdict::{self, Alert, Clock, Reason, Rule},
};

use super::{
    audience,
    case::{Prospect, holdback_is_over, is_about, is_in_transit, is_withheld},
};
use crate::{
    context::{Conclusion, TrackFacts},
    findings::{Alarm, Finding, Gravity, Sample, Scores, Verdict},
    log::AuditAction,
    reports::Heard,
    timers::{LATELY, MIN_AUDIT_INTERVAL},
};

/// How many releases with one number are judged. A thief can sign thousands, and a rollback takes them all.
const MOST_TWINS: usize = 4;

/// All that shore keeps in memory about one track's verdicts. None of it has to outlast a restart.
#[derive(Default)]
pub(crate) struct Judging {
    /// Newest release first.
    trials: Vec<Trial>,
    scores: Scores,
    /// The version and share of the last stage that shore signed by itself, and when. The disk may have refused it.
    pub(super) attempt: Option<((Version, f64), Time)>,
    /// The sick versions whose rollbacks are signed, and on their way to the disk.
    pub(super) recalls_being_saved: BTreeSet<Version>,
    /// When to try again with each voided stage that has lately been signed again, should its entry not be committed.
    pub(super) repeats: BTreeMap<RecordId, Time>,
}

/// The latest look at one release.
pub(crate) struct Trial {
    release: ReleaseId,
    version: Version,
    /// The date and the share of the release's newest stage.
    signed_at: Clock,
    percent: f64,
    pub(super) prospect: Prospect,
    pub(super) answer: verdict::Finding,
    pub finding: Finding,
    alarm: Alarm,
    logged: Option<Logged>,
    was_healthy: bool,
    /// Since when the verdict has asked for an extra draw at every look.
    pub(super) wants_more_since: Option<Time>,
}

#[derive(Clone, Copy)]
struct Logged {
    verdict: Verdict,
    /// The gravest entry of the alert, if there is one.
    alert: Option<Gravity>,
    at: Time,
}

impl Logged {
    fn new(now: Time, finding: &Finding, earlier: Option<Self>) -> Self {
        let gravest = earlier.and_then(|it| it.alert).max(Some(finding.gravity()));
        Self { verdict: finding.verdict, alert: gravest.filter(|_| finding.alert), at: now }
    }
}

impl Judging {
    /// The scores that the entry of this version's rollback is to have.
    pub fn scores_of(&self, version: Version) -> Vec<Sample> {
        self.scores.of(version)
    }

    /// Ends every trial, at a shore that leaves the verdict to another.
    pub fn stop(&mut self) {
        self.trials.clear();
    }

    /// Whether the latest look found the release sick, and made the entry that says so.
    pub(super) fn has_entered_sickness(&self, release: &Release) -> bool {
        self.trials
            .iter()
            .any(|trial| trial.verdict() == Some(Verdict::Sick) && trial.release == release.id())
    }

    /// The trial of which this is the newest stage. There is none in the second after a stage is signed.
    pub fn trial(&self, stage: &Stage) -> Option<&Trial> {
        self.trials.iter().find(|trial| trial.is_of(stage))
    }

    /// The boats whose reports the verdicts are waiting for, those of the newest release first.
    pub fn wanted(&self) -> impl Iterator<Item = BoatId> {
        self.trials.iter().flat_map(|trial| &trial.answer.wanted).copied()
    }

    /// The boats that have fallen, whichever version they run.
    pub fn fallen(&self) -> BTreeSet<BoatId> {
        let tallies = self.trials.iter().map(|trial| &trial.answer.tally);
        tallies.flat_map(|tally| tally.fallen.iter().chain(&tally.others_fallen)).copied().collect()
    }

    /// The staged boats that their neighbours have lost.
    pub fn lost(&self) -> BTreeSet<BoatId> {
        self.trials.iter().flat_map(|trial| &trial.answer.tally.lost).copied().collect()
    }

    /// The versions below the newest staged one whose verdicts alert.
    pub fn older_in_doubt(&self) -> impl Iterator<Item = Version> {
        let newest = self.trials.first().map(|trial| trial.version);
        let alerting = self.trials.iter().filter(|trial| trial.finding.alert).map(|trial| trial.version);
        alerting.filter(move |&version| Some(version) < newest)
    }
}

impl Trial {
    fn is_of(&self, stage: &Stage) -> bool {
        (self.release, self.signed_at, self.percent) == (stage.release, stage.plan.signed_at, stage.percent)
    }

    /// The verdict to act on: the present one, once it is in the log.
    pub(super) fn verdict(&self) -> Option<Verdict> {
        Some(self.logged?.verdict).filter(|&logged| logged == self.finding.verdict)
    }

    /// A stage that has passed is still called healthy while it alerts. Absent boats are no trouble if the rest are well.
    pub(super) fn alerts_since_it_passed(&self) -> bool {
        self.prospect.has_passed
            && match self.answer.alert {
                None => self.finding.alert,
                Some(Alert::Unheard(_)) => !self.answer.is_well,
                Some(_) => true,
            }
    }

    /// Whether the finding belongs in the log now. `rest` keeps a wavering boat from filling the disk.
    fn is_news(&self, now: Time, is_newest: bool, rest: Duration) -> bool {
        let Finding { verdict, alert, .. } = self.finding;
        let is_trouble = verdict == Verdict::Sick || alert;
        let Some(logged) = self.logged else { return is_newest || is_trouble };
        let rest = if is_trouble && logged.alert.is_none() { MIN_AUDIT_INTERVAL } else { rest };
        // Of an older release, or a stage that has passed, only trouble and its end are news.
        let is_open = is_newest && (!self.prospect.has_passed || logged.verdict != Verdict::Healthy);
        let matters = is_open || is_trouble || logged.alert.is_some();
        let has_changed = (verdict, alert) != (logged.verdict, logged.alert.is_some())
            || alert && Some(self.finding.gravity()) > logged.alert;
        matters && has_changed && (verdict == Verdict::Sick || now - logged.at >= rest)
    }
}

impl Judging {
    /// Takes a new look at every release that is watched, and returns the verdicts that belong in the log. Only a shore that
    /// `is_in_charge` enters any, and one that is not urgent must `rest` after the last.
    pub fn judge(&mut self, track: TrackFacts, is_in_charge: bool, rest: Duration) -> Vec<Conclusion> {
        let (roster, now) = (track.roster(), track.cx.now);
        let mut trials: Vec<_> = watched(track, &roster)
            .into_iter()
            .map(|(release, stage)| self.look(track, release, stage, &audience::among(&roster, stage)))
            .collect();
        let mut news = Vec::new();
        for (place, trial) in trials.iter_mut().enumerate() {
            if is_in_charge
                && (trial.is_news(now, place == 0, rest) || has_new_shortfalls(track, trial, rest))
            {
                let finding = Box::new(trial.finding.clone());
                trial.logged = Some(Logged::new(now, &finding, trial.logged));
                news.push((trial.version, AuditAction::Judged { percent: trial.percent, finding }));
            }
        }
        if let Some(newest) = trials.first() {
            self.scores.note(newest.version, track.cx.unix_s(now), &newest.finding.evidence);
        }
        self.trials = trials;
        news
    }

    fn look(&self, track: TrackFacts, release: &Release, stage: &Stage, roster: &Roster) -> Trial {
        let (before, in_log) = (self.trial(stage), logged_finding(track, stage));
        let was_healthy = match before {
            Some(before) => before.was_healthy || before.verdict() == Some(Verdict::Healthy),
            None => in_log.is_some_and(|finding| finding.verdict == Verdict::Healthy),
        };
        let rollout = track.state.rollout().filter(|it| it.version == release.version);
        let next_percent =
            rollout.filter(|it| track.may_widen(it)).and_then(|it| it.percent_after(stage.percent));
        let is_gated =
            rollout.is_some_and(|it| !track.may_widen(it) && it.percent_after(stage.percent).is_some());
        let in_transit_until = if is_in_transit(track, release, roster) {
            track.cx.verdict_clock()
        } else {
            before.map(|before| before.prospect.in_transit_until).unwrap_or_default()
        };
        let paused_until = match is_withheld(track, stage, roster) {
            true => track.cx.verdict_clock(),
            false => before.map(|before| before.prospect.paused_until).unwrap_or_default(),
        };
        let prospect = Prospect {
            next_percent,
            is_gated,
            has_passed: was_healthy && next_percent.is_none(),
            in_transit_until,
            paused_until,
        };
        let (answer, mut finding) = self.try_case(track, release, prospect, roster);
        let alarm = before.map_or(Alarm::after(in_log), |before| before.alarm);
        // Silence is no all-clear, so a shore that hears no boat at all ends no alert.
        let is_deaf = track.reports.last_heard().is_some_and(|at| track.cx.now - at >= LATELY);
        let alarm = match alarm {
            Alarm::Raised if is_deaf => alarm,
            _ => alarm.updated(
                &finding,
                prospect.has_passed && is_a_matter_of_odds(&answer),
                track.cx.now,
                track.cx.now - track.cx.started,
            ),
        };
        if let Some(logged) = in_log.filter(|_| alarm.is_raised() && !finding.alert) {
            finding.reason.clone_from(&logged.reason);
        }
        finding.alert = alarm.is_raised();
        finding.epoch = Some(release.epoch);
        let mut logged = before.and_then(|trial| trial.logged);
        if let Some(sickness) = track.state.releases.sickness(release) {
            finding.clone_from(sickness);
            logged = Some(Logged::new(track.cx.now, &finding, None));
        }
        let wants_more_since = matches!(answer.verdict, verdict::Verdict::TossAgain(_))
            .then(|| before.and_then(|trial| trial.wants_more_since).unwrap_or(track.cx.now));
        Trial {
            wants_more_since,
            release: stage.release,
            version: stage.version,
            signed_at: stage.plan.signed_at,
            percent: stage.percent,
            prospect,
            answer,
            finding,
            alarm,
            logged,
            was_healthy,
        }
    }
}

/// Whether the log lacks a shortfall, which a restart of shore must not forget.
fn has_new_shortfalls(track: TrackFacts, trial: &Trial, rest: Duration) -> bool {
    let last = track.state.releases.last_verdict(trial.version);
    let Some(AuditAction::Judged { finding, .. }) = last.map(|entry| &entry.action) else { return false };
    trial.finding.verdict != Verdict::Healthy
        && trial.finding.shortfalls.len() > finding.shortfalls.len()
        && trial.logged.is_some_and(|logged| track.cx.now - logged.at >= rest)
}

/// The last verdict in the log on the stage's version, if that was about this very stage.
pub(super) fn logged_finding<'a>(track: TrackFacts<'a>, stage: &Stage) -> Option<&'a Finding> {
    match &track.state.releases.last_verdict(stage.version)?.action {
        AuditAction::Judged { percent, finding } if is_about(track, finding, *percent, stage) => {
            Some(finding)
        }
        _ => None,
    }
}

/// The releases to judge, newest first, each with its newest stage.
fn watched<'a>(track: TrackFacts<'a>, roster: &Roster) -> Vec<(&'a Release, &'a Stage)> {
    let heard = roster.boats.iter().filter(|it| track.reports.heard(it.id, track.cx.now) == Heard::Lately);
    let reports = Vec::from_iter(heard.filter_map(|it| track.reports.report(it.id)));
    let in_use: BTreeSet<_> = reports.iter().copied().flat_map(versions_in_use).collect();
    let ledger = track.ledger;
    let is_awaited = |stage: &Stage| {
        let awaits = |report: &&Report| {
            let mut newer = ledger.live().filter(|it| it.version > stage.version);
            stage.plan.lots.held.contains(report.boat.0) && !newer.any(|it| ledger.allows(it, report.boat))
        };
        holdback_is_over(track, stage) && reports.iter().any(awaits)
    };
    let mut staged = ledger.staged();
    let newest = staged.next();
    let watched: Vec<_> = newest
        .into_iter()
        .chain(staged.filter(|(it, stage)| in_use.contains(&it.version) || is_awaited(stage)))
        .collect();
    let twins = watched.chunk_by(|(one, _), (other, _)| one.version == other.version);
    twins.flat_map(|twins| twins.iter().copied().take(MOST_TWINS)).collect()
}

fn is_a_matter_of_odds(answer: &verdict::Finding) -> bool {
    matches!(&answer.alert, Some(Alert::Stuck(Reason::Doubt(evidence))) if evidence.rule != Rule::Plain)
}

/// The versions that a boat runs, or has stepped back from.
pub(super) fn versions_in_use(report: &Report) -> impl Iterator<Item = Version> {
    let running = report.state.running.or(report.health.last_ran);
    running.into_iter().chain(report.health.stepped_back.map(|it| it.from))
}
