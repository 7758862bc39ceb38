//! Which rollback the operator is told of, and why it was signed, pieced together from the audit log.

use std::{
    collections::BTreeSet,
    fmt::{self, Display},
};

use driftnet_node::ReleaseStatus;
use driftnet_release::{BoatId, Description, Version};
use driftnet_shore::{AuditAction, Author, Entry, FleetView};
use serde::Serialize;

use super::{
    unreverted,
    verdict::{self, Logged, Series},
    words,
};

#[derive(Serialize)]
pub struct Recall {
    pub version: Version,
    unix_s: u64,
    description: Description,
    /// Who rolled it back, and on what grounds.
    why: String,
    scores: Vec<Series>,
    pub not_reverted: Vec<BoatId>,
    /// How long ago it was, and whether every boat has answered.
    pub outcome: String,
    was_staged: bool,
    /// Boats go forward to these, and not back.
    staged_since: Vec<Version>,
}

/// The audit log's record of one rollback.
pub struct Rollback<'a> {
    pub entry: &'a Entry,
    /// A rotation drops the stages of a version that is rolled back, so the signed records may no longer say.
    pub was_staged: bool,
}

impl<'a> Rollback<'a> {
    /// A rotation can withdraw a release and free its number, so this is about the last release with the number. A
    /// rollback that was signed again after a rotation counts from its first entry.
    pub fn of(fleet: &'a FleetView, version: Version) -> Option<Self> {
        let newest_first = || fleet.audit.iter().rev().filter(|entry| entry.version == version);
        let is_withdrawal = |entry: &Entry| matches!(entry.action, AuditAction::Withdrawn { .. });
        let last = newest_first().find(|entry| is_rollback(entry))?;
        let of_release = || newest_first().take_while(|it| it.serial >= last.serial || !is_withdrawal(it));
        Some(Self {
            entry: of_release().filter(|entry| is_rollback(entry)).last()?,
            was_staged: of_release().any(|entry| matches!(entry.action, AuditAction::Staged { .. }))
                || fleet.boats.iter().any(|boat| boat.rolled_back_stages.contains(&version)),
        })
    }
}

/// The versions that are rolled back or withdrawn.
pub fn forbidden(fleet: &FleetView, releases: &[ReleaseStatus]) -> BTreeSet<Version> {
    let logged = fleet.audit.iter().filter(|entry| is_rollback(entry)).map(|entry| entry.version);
    let is_live = |version| releases.iter().any(|it| it.version == version && !it.rolled_back);
    logged.chain(releases.iter().map(|it| it.version)).filter(|&version| !is_live(version)).collect()
}

impl Recall {
    /// The newest rollback, until a newer version is staged after it, or that version's rollout is begun.
    pub fn latest(fleet: &FleetView, releases: &[ReleaseStatus]) -> Option<Self> {
        let rollbacks = forbidden(fleet, releases).into_iter().filter_map(|it| Rollback::of(fleet, it));
        let newest = rollbacks.map(|it| it.entry).max_by_key(|entry| entry.serial)?;
        let moves_on = |entry: &Entry| {
            (entry.serial > newest.serial && entry.version > newest.version)
                && matches!(entry.action, AuditAction::Staged { .. } | AuditAction::Began(_))
        };
        let recall = Self::of(fleet, newest.version).filter(|_| !fleet.audit.iter().any(moves_on))?;
        let release = releases.iter().find(|release| release.version == recall.version);
        Some(Self { description: release.map(|it| it.description.clone()).unwrap_or_default(), ..recall })
    }

    pub fn of(fleet: &FleetView, version: Version) -> Option<Self> {
        let Rollback { entry: rollback, was_staged } = Rollback::of(fleet, version)?;
        let (before, since) =
            fleet.audit.split_at(fleet.audit.partition_point(|it| it.serial < rollback.serial));
        let judged =
            before.iter().rev().filter(|it| it.version == version).find_map(|it| Logged::of(&it.action));
        let stages = since.iter().filter(|entry| matches!(entry.action, AuditAction::Staged { .. }));
        let not_reverted: Vec<_> = unreverted::boats(fleet, version, true).map(|boat| boat.id).collect();
        let answers = match not_reverted.len() {
            0 if was_staged => "Each boat of its stages has since said that it runs another version",
            0 => "Shore knows of no stage of it",
            _ => "Not every boat has answered",
        };
        Some(Self {
            version,
            unix_s: rollback.unix_s,
            description: Description::default(),
            why: why(rollback, judged),
            scores: verdict::series(&rollback.scores),
            not_reverted,
            outcome: format!(
                "That was {} ago. {answers}.",
                words::span(fleet.unix_s.saturating_sub(rollback.unix_s))
            ),
            was_staged,
            staged_since: stages.map(|entry| entry.version).collect(),
        })
    }

    /// Whether the rollback may have sent boats back to this version. One that was staged since is on its way forward.
    pub fn falls_back_to(&self, version: Version) -> bool {
        self.was_staged && version < self.version && !self.staged_since.contains(&version)
    }
}

fn is_rollback(entry: &Entry) -> bool {
    matches!(entry.action, AuditAction::RolledBack { .. } | AuditAction::Withdrawn { .. })
}

fn why(rollback: &Entry, judged: Option<Logged>) -> String {
    let by_shore = rollback.action == AuditAction::RolledBack { by: Author::Shore };
    match judged {
        Some(Logged { percent, symptoms: Some(symptoms), .. }) if by_shore => {
            format!("Shore rolled it back at {percent}%, because {symptoms}")
        }
        Some(Logged { percent, summary, .. }) => {
            format!("It was {}. Shore's last verdict, at {percent}%, was: {summary}.", words::entry(rollback))
        }
        None => format!("It was {}. Shore had not judged it.", words::entry(rollback)),
    }
}

impl Display for Recall {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Version {} is recalled. {}", self.version, self.why)
    }
}
