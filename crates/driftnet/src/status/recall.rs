//! Why a version was rolled back, pieced together from the audit log.

use std::fmt::{self, Display};

use driftnet_node::ReleaseStatus;
use driftnet_release::{BoatId, Version};
use driftnet_shore::{
    Alert, AuditAction, Author, BoatView, Entry, Finding, FleetView, Group, PastVerdict, Sample, Verdict,
};
use serde::Serialize;

use super::words;

#[derive(Serialize)]
pub struct Recall<'a> {
    pub version: Version,
    unix_s: u64,
    /// Who rolled it back, and on what grounds.
    why: String,
    /// The last verdict before it.
    finding: Option<&'a Finding>,
    scores: &'a [Sample],
    /// Boats whose latest report has it running, or has no model at all: they may have failed to stop it.
    not_reverted: Vec<BoatId>,
    /// A rotation drops the stages of a version that is rolled back, so the records may no longer say.
    was_staged: bool,
    /// Boats go forward to these, and not back.
    staged_since: Vec<Version>,
}

impl<'a> Recall<'a> {
    /// The one that shore alerts of, or else the latest rollback, until a newer version is staged or its rollout begun.
    pub fn latest(fleet: &'a FleetView, releases: &[ReleaseStatus]) -> Option<Self> {
        let under_way = fleet.rollout.as_ref().map(|rollout| rollout.version);
        let newest = under_way.max(fleet.trial.as_ref().map(|trial| trial.version));
        // A rotation can withdraw a release, and free its number for another.
        let is_live = |version| releases.iter().any(|it| it.version == version && !it.rolled_back);
        let versions = fleet.audit.iter().filter(|entry| is_rollback(entry)).map(|entry| entry.version);
        let alerts = |&version: &Version| fleet.alerts.contains(&Alert::Recalled(version));
        let versions = versions.filter(|&it| (Some(it) >= newest || alerts(&it)) && !is_live(it));
        Self::of(fleet, versions.max_by_key(alerts)?)
    }

    pub fn of(fleet: &'a FleetView, version: Version) -> Option<Self> {
        let entries = || fleet.audit.iter().filter(move |entry| entry.version == version);
        // The first of the last release with this number.
        let rollbacks = || entries().rev().filter(|entry| is_rollback(entry));
        let since_freed =
            rollbacks().take_while(|entry| !matches!(entry.action, AuditAction::Withdrawn { .. }));
        let rollback = since_freed.last().or_else(|| rollbacks().next())?;
        let is_later_stage = |entry: &&Entry| {
            entry.serial > rollback.serial && matches!(entry.action, AuditAction::Staged { .. })
        };
        let judged = entries().rev().filter(|entry| entry.serial < rollback.serial).find_map(|entry| {
            let AuditAction::Judged { percent, finding } = &entry.action else { return None };
            Some((*percent, &**finding))
        });
        let past = entries().rev().filter(|entry| entry.serial < rollback.serial).find_map(|entry| {
            let AuditAction::PastVerdict(past) = &entry.action else { return None };
            judged.is_none().then_some(&**past)
        });
        let may_run = |boat: &&BoatView| {
            let running = boat.report.as_ref().map(|report| report.state.running);
            boat.no_fallback.is_some() || running.is_some_and(|it| it.is_none_or(|runs| runs == version))
        };
        Some(Self {
            version,
            unix_s: rollback.unix_s,
            why: why(rollback, judged.map(in_words).or(past.map(past_in_words))),
            finding: judged.map(|(_, finding)| finding),
            scores: &rollback.scores,
            not_reverted: fleet.boats.iter().filter(may_run).map(|boat| boat.id).collect(),
            was_staged: entries()
                .rev()
                .take_while(|entry| !matches!(entry.action, AuditAction::Withdrawn { .. }))
                .any(|entry| matches!(entry.action, AuditAction::Staged { .. })),
            staged_since: fleet.audit.iter().filter(is_later_stage).map(|entry| entry.version).collect(),
        })
    }
}

fn is_rollback(entry: &Entry) -> bool {
    matches!(entry.action, AuditAction::RolledBack { .. } | AuditAction::Withdrawn { .. })
}

/// The last verdict before a rollback, in words.
struct LastVerdict {
    percent: f64,
    verdict: String,
    /// If the version was found sick.
    symptoms: Option<String>,
}

fn in_words((percent, finding): (f64, &Finding)) -> LastVerdict {
    let symptoms = (finding.verdict == Verdict::Sick).then(|| symptoms(finding));
    LastVerdict { percent, verdict: words::verdict(finding), symptoms }
}

fn past_in_words(past: &PastVerdict) -> LastVerdict {
    let symptoms = past.sick.then(|| past.symptoms.clone());
    LastVerdict { percent: past.percent, verdict: past.verdict.clone(), symptoms }
}

fn why(rollback: &Entry, last: Option<LastVerdict>) -> String {
    let by_shore = rollback.action == AuditAction::RolledBack { by: Author::Shore };
    match last {
        Some(LastVerdict { percent, symptoms: Some(symptoms), .. }) if by_shore => {
            format!("Shore rolled it back at {percent}%, because {symptoms}")
        }
        Some(LastVerdict { percent, verdict, .. }) => {
            format!("It was {}. Shore's last verdict, at {percent}%, was: {verdict}.", words::entry(rollback))
        }
        None => format!("It was {}. Shore had not judged it.", words::entry(rollback)),
    }
}

fn symptoms(Finding { evidence, .. }: &Finding) -> String {
    let (staged, others) = (evidence.staged, evidence.others);
    let mut text = format!("{} of {} staged boats were unhealthy", staged.unhealthy, staged.boats);
    if others.boats > 0 {
        text += &format!(", against {} of {} on older versions", others.unhealthy, others.boats);
    }
    text += ".";
    if let Group { score: Some(score), baseline: Some(baseline), .. } = staged {
        text += &format!(" Their median score went from {baseline} to {score}.");
    }
    let causes = [
        (evidence.refused, "could not load it"),
        (evidence.restarting, "kept restarting"),
        (evidence.silent, "stopped answering"),
    ];
    for (boats, cause) in causes.into_iter().filter(|&(boats, _)| boats > 0) {
        text += &format!(" {boats} {cause}.");
    }
    text
}

impl Display for Recall<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Version {} is recalled. {}", self.version, self.why)
    }
}
