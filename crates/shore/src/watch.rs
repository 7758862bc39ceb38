//! Which stages shore judges: the widest of every live version that boats run, and any whose recall is pending.

use std::collections::BTreeSet;

use driftnet_node::Ledger;
use driftnet_release::{Release, Stage, Version};

use crate::{
    AuditAction, Doubt, Heard, Shore, Verdict, Widening,
    trial::{self, Sight, Trial},
};

/// How many releases with one number are judged. A thief can sign thousands, and a rollback takes them all.
const MOST_TWINS: usize = 4;

impl Shore {
    pub(crate) fn judge(&mut self) {
        let mut before: Vec<_> = self.trial.take().into_iter().chain(self.other_trials.drain(..)).collect();
        let mut judged = Vec::new();
        if std::mem::take(&mut self.is_first_look) {
            before.extend(self.pending_recalls().map(Trial::resumed));
        }
        for (place, stage) in self.watched_stages(&before).into_iter().enumerate() {
            let mut trial = match before.iter().position(|trial| trial.is_of(&stage)) {
                Some(at) => before.remove(at),
                None => self.begin_trial(&stage, &before),
            };
            self.look(&mut trial, place == 0);
            judged.push(trial);
        }
        let mut judged = judged.into_iter();
        (self.trial, self.other_trials) = (judged.next(), judged.collect());
    }

    fn begin_trial(&self, stage: &Stage, before: &[Trial]) -> Trial {
        let mut trial = match self.last_alerted(stage) {
            true => Trial::alerting(stage),
            false => Trial::new(stage, before.iter().find(|it| it.stage.release == stage.release)),
        };
        if self.doubted_scores(stage.version) {
            trial.need_other_boats();
        }
        trial
    }

    /// The stages that looked sick when shore stopped, and that a wider one has followed.
    fn pending_recalls(&self) -> impl Iterator<Item = &Stage> {
        let (ledger, pending) = (self.node.ledger(), self.looked_sick());
        let narrower = ledger.staged().flat_map(|(release, widest)| {
            ledger.stages(release).iter().filter(|stage| stage.percent < widest.percent)
        });
        narrower.filter(move |stage| pending.contains(&(stage.version, stage.percent)))
    }

    /// The one on trial comes first.
    fn watched_stages(&self, before: &[Trial]) -> Vec<Stage> {
        let ledger = self.node.ledger();
        let roster = self.credentials.roster(ledger);
        let heard = roster.boats.iter().filter(|it| self.reports.heard(it.id, self.now) == Heard::Lately);
        let run: BTreeSet<_> =
            heard.filter_map(|it| self.reports.current(it.id).and(self.reports.last_ran(it.id))).collect();
        let widest =
            ledger.staged().enumerate().filter(|(place, (it, _))| *place == 0 || run.contains(&it.version));
        let widest: Vec<_> = widest.map(|(_, (_, stage))| stage).collect();
        let twins = widest.chunk_by(|one, other| one.version == other.version);
        let mut stages: Vec<_> = twins.flat_map(|it| it.iter().copied().take(MOST_TWINS)).cloned().collect();
        // A wider stage dilutes the evidence, and the last leaves no boat to compare with.
        for trial in
            before.iter().filter(|trial| trial.is_pending() && release_of(ledger, &trial.stage).is_some())
        {
            if !stages.contains(&trial.stage) {
                stages.push(trial.stage.clone());
            }
        }
        stages
    }

    fn look(&mut self, trial: &mut Trial, is_on_trial: bool) {
        let (ledger, stage) = (self.node.ledger(), &trial.stage);
        let Some(release) = release_of(ledger, stage) else { return };
        let roster = self.credentials.roster(ledger);
        let observations = trial::observations(&roster, ledger, release, stage, &self.reports, self.now);
        let rollout = self.state.rollout().filter(|_| is_on_trial);
        let widening = rollout.map_or(Widening::Manual, |it| it.widening(stage, roster.boats.len()));
        let (version, stamp) = (release.version, self.missing_lists.stamp());
        let rest = self.audit_rest();
        let sight = Sight { now: self.now, reports: &self.reports, stamp, widening, is_on_trial, rest };
        if let Some(action) = trial.look(self.node.rng(), observations, sight) {
            self.audit(version, action, None);
        }
    }

    fn trials(&self) -> impl Iterator<Item = &Trial> {
        self.trial.iter().chain(&self.other_trials)
    }

    /// The verdict on the stage that is on trial. There is none while a narrower stage of it looks sick.
    pub(crate) fn verdict(&self) -> Option<Verdict> {
        let (_, stage) = self.node.ledger().on_trial()?;
        let is_pending = self.other_trials.iter().any(|trial| trial.stage.release == stage.release);
        self.trial.as_ref().filter(|trial| trial.is_of(stage) && !is_pending)?.verdict()
    }

    pub(crate) fn older_in_doubt(&self) -> impl Iterator<Item = Version> {
        let newest = self.trial.as_ref().map(|trial| trial.stage.version);
        let in_doubt = self.other_trials.iter().filter(|it| it.finding.as_ref().is_some_and(|it| it.alert));
        in_doubt.map(|trial| trial.stage.version).filter(move |&version| Some(version) < newest)
    }

    /// A live version that has been found sick. Its trials end, so it is judged afresh should signing fail.
    pub(crate) fn take_sick(&mut self) -> Option<Version> {
        let is_live = |trial: &Trial| release_of(self.node.ledger(), &trial.stage).is_some();
        let sick = self.trials().find(|trial| trial.verdict() == Some(Verdict::Sick) && is_live(trial))?;
        let version = sick.stage.version;
        self.trial.take_if(|trial| trial.stage.version == version);
        self.other_trials.retain(|trial| trial.stage.version != version);
        let newer =
            self.trial.iter_mut().chain(&mut self.other_trials).filter(|it| it.stage.version > version);
        newer.for_each(Trial::forget_storm);
        Some(version)
    }
}

/// If it is live.
fn release_of<'a>(ledger: &'a Ledger, stage: &Stage) -> Option<&'a Release> {
    ledger.live().find(|release| release.id() == stage.release)
}

impl Shore {
    /// Whether the last verdict on its version was of this stage and alerted, with no stage or rollback signed since.
    fn last_alerted(&self, stage: &Stage) -> bool {
        let latest = self.log.entries().iter().rev().find_map(|entry| match &entry.action {
            AuditAction::Judged { percent, finding } if entry.version == stage.version => {
                Some(*percent == stage.percent && finding.alert)
            }
            AuditAction::Staged { .. } | AuditAction::RolledBack { .. } => Some(false),
            _ => None,
        });
        latest == Some(true)
    }

    /// Whether a storm, or scores below the other boats', has held the version since it was last healthy.
    fn doubted_scores(&self, version: Version) -> bool {
        let verdicts =
            self.log.entries().iter().filter(|it| it.version == version).filter_map(|it| match &it.action {
                AuditAction::Judged { finding, .. } => Some(finding.verdict),
                _ => None,
            });
        verdicts.fold(false, |doubted, verdict| match verdict {
            Verdict::Healthy => false,
            Verdict::NotEnoughEvidence(Doubt::Weather | Doubt::Lower) => true,
            _ => doubted,
        })
    }

    /// The stages, by version and percent, that looked sick when they were last judged.
    fn looked_sick(&self) -> Vec<(Version, f64)> {
        let mut pending = Vec::new();
        for entry in self.log.entries() {
            if let AuditAction::Judged { percent, finding } = &entry.action {
                let stage = (entry.version, *percent);
                pending.retain(|&it| it != stage);
                pending.extend(finding.verdict.looks_sick().then_some(stage));
            }
        }
        pending
    }
}
