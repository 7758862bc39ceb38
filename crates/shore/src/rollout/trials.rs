//! Which releases shore judges, and which of the verdicts go in the audit log.
//!
//! Shore judges the newest staged release, and every older live one that a boat in contact still runs. It acts on a
//! verdict only once that is in the log, so the log explains every stage and every recall.

use std::{collections::BTreeSet, mem, time::Duration};

use driftnet_base::Time;
use driftnet_release::{BoatId, Release, ReleaseId, Roster, Stage, Version};
use driftnet_verdict::{self as verdict, Clock};

use super::{Finding, Verdict, clock::ShoreClock, scores::Scores};
use crate::{AuditAction, Heard, LATELY, Shore, audit_writer::REST};

/// How many releases with one number are judged. A thief can sign thousands, and a rollback takes them all.
const MOST_TWINS: usize = 4;

/// All that shore keeps in memory about its verdicts. None of it has to outlast a restart.
pub(crate) struct Judging {
    pub(super) clock: ShoreClock,
    /// Newest release first.
    trials: Vec<Trial>,
    pub scores: Scores,
    /// The version and share of the last stage that shore signed by itself, and when. The disk may have refused it.
    pub(super) attempt: Option<((Version, f64), Time)>,
}

/// The latest look at one release.
pub(crate) struct Trial {
    release: ReleaseId,
    version: Version,
    /// The date of the release's newest stage.
    signed_at: Clock,
    pub(super) answer: verdict::Finding,
    pub finding: Finding,
    logged: Option<Logged>,
}

#[derive(Clone, Copy)]
struct Logged {
    verdict: Verdict,
    alert: bool,
    at: Time,
}

impl Judging {
    pub fn new(now: Time, unix_s: u64) -> Self {
        Self { clock: ShoreClock::new(now, unix_s), trials: Vec::new(), scores: Scores::default(), attempt: None }
    }

    /// For a shore that leaves the verdict to another.
    pub fn stop(&mut self) {
        self.trials.clear();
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

    /// The versions below the newest staged one whose verdicts alert.
    pub fn older_in_doubt(&self) -> impl Iterator<Item = Version> {
        let newest = self.trials.first().map(|trial| trial.version);
        let alerting = self.trials.iter().filter(|trial| trial.finding.alert).map(|trial| trial.version);
        alerting.filter(move |&version| Some(version) < newest)
    }
}

impl Trial {
    fn is_of(&self, stage: &Stage) -> bool {
        (self.release, self.signed_at) == (stage.release, stage.plan.signed_at)
    }

    /// The verdict to act on: the present one, once it is in the log.
    pub(super) fn verdict(&self) -> Option<Verdict> {
        Some(self.logged?.verdict).filter(|&logged| logged == self.finding.verdict)
    }

    /// Whether the finding belongs in the log now. `rest` keeps a wavering boat from filling the disk.
    fn is_news(&self, now: Time, is_newest: bool, rest: Duration) -> bool {
        let Finding { verdict, alert, .. } = self.finding;
        let is_trouble = verdict == Verdict::Sick || alert;
        let Some(logged) = self.logged else { return is_newest || is_trouble };
        let rest = if is_trouble && !logged.alert { REST } else { rest };
        // Of an older release, only trouble and its end are news.
        let matters = is_newest || is_trouble || logged.alert;
        let has_changed = (verdict, alert) != (logged.verdict, logged.alert);
        matters && has_changed && (verdict == Verdict::Sick || now - logged.at >= rest)
    }
}

impl Shore {
    pub(crate) fn clock(&self) -> Clock {
        self.judging.clock.at(self.now)
    }

    /// Takes a new look at every release that is watched.
    pub(crate) fn judge(&mut self) {
        self.judging.clock.keep_up_with(self.node.ledger(), self.now);
        let (before, roster) = (mem::take(&mut self.judging.trials), self.credentials.roster(self.node.ledger()));
        let mut entries = Vec::new();
        let mut trials = Vec::new();
        for (release, stage) in self.watched(&roster) {
            let (answer, mut finding) = self.try_case(release, stage, &roster);
            finding.alert |= self.is_still_alerting(stage, &finding);
            let logged = before.iter().find(|trial| trial.is_of(stage)).and_then(|trial| trial.logged);
            let (version, signed_at) = (release.version, stage.plan.signed_at);
            let mut trial = Trial { release: stage.release, version, signed_at, answer, finding, logged };
            if trial.is_news(self.now, trials.is_empty(), self.audit_rest()) {
                let finding = Box::new(trial.finding.clone());
                trial.logged = Some(Logged { verdict: finding.verdict, alert: finding.alert, at: self.now });
                entries.push((version, AuditAction::Judged { percent: stage.percent, finding }));
            }
            trials.push(trial);
        }
        if let Some(newest) = trials.first() {
            self.judging.scores.note(newest.version, self.writer.unix_s(self.now), &newest.finding.evidence);
        }
        self.judging.trials = trials;
        entries.into_iter().for_each(|(version, action)| self.audit(version, action, None));
    }

    /// The releases to judge, newest first, each with its newest stage.
    fn watched(&self, roster: &Roster) -> Vec<(&Release, &Stage)> {
        let heard = roster.boats.iter().filter(|it| self.reports.heard(it.id, self.now) == Heard::Lately);
        let in_use: BTreeSet<_> = heard.filter_map(|it| self.reports.last_ran(it.id)).collect();
        let mut staged = self.node.ledger().staged();
        let newest = staged.next();
        let watched: Vec<_> = newest.into_iter().chain(staged.filter(|(it, _)| in_use.contains(&it.version))).collect();
        let twins = watched.chunk_by(|(one, _), (other, _)| one.version == other.version);
        twins.flat_map(|twins| twins.iter().copied().take(MOST_TWINS)).collect()
    }

    /// A restart loses the reports that an alert rested on. Until every boat has had time to report again, only a
    /// healthy verdict ends that alert.
    fn is_still_alerting(&self, stage: &Stage, finding: &Finding) -> bool {
        self.now - self.started < LATELY
            && matches!(finding.verdict, Verdict::NotEnoughEvidence(_))
            && self.writer.audit.last_alerted(stage)
    }

    /// A live version that has been found sick. Its trial ends, so that it is judged afresh should signing fail.
    pub(super) fn take_sick(&mut self) -> Option<Version> {
        let is_live = |trial: &Trial| self.node.ledger().live().any(|release| release.id() == trial.release);
        let trials = &mut self.judging.trials;
        let version = trials.iter().find(|it| it.verdict() == Some(Verdict::Sick) && is_live(it))?.version;
        trials.retain(|trial| trial.version != version);
        Some(version)
    }
}
