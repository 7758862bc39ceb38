//! Which rollback the operator is told of, and why it was signed.

use std::{
    collections::BTreeSet,
    fmt::{self, Display},
};

use driftnet_node::ReleaseStatus;
use driftnet_release::{BoatId, Description, Version};
use driftnet_shore::{Alert, AuditAction, Author, Entry, FleetView, PastRollback};
use serde::Serialize;

use super::{
    unreverted,
    verdict::{self, Logged, Series},
    words,
};

#[derive(Serialize)]
pub struct Recall {
    pub version: Version,
    /// `None` until the log has an entry for it.
    unix_s: Option<u64>,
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

/// A rotation can withdraw a release and free its number, so this is about the last release with the number.
fn rollback_of(fleet: &FleetView, version: Version) -> Option<&PastRollback> {
    fleet.history.rollbacks.iter().find(|it| it.entry.version == version)
}

/// The versions that are rolled back or withdrawn.
fn forbidden(fleet: &FleetView, releases: &[ReleaseStatus]) -> BTreeSet<Version> {
    let logged = fleet.history.rollbacks.iter().map(|it| it.entry.version);
    let live = BTreeSet::from_iter(releases.iter().filter(|it| !it.rolled_back).map(|it| it.version));
    logged.chain(releases.iter().map(|it| it.version)).filter(|version| !live.contains(version)).collect()
}

impl Recall {
    /// The newest rollback, until a newer version is staged after it, or that version's rollout is begun.
    pub fn latest(fleet: &FleetView, releases: &[ReleaseStatus]) -> Option<Self> {
        let forbidden = forbidden(fleet, releases);
        let logged = || {
            let newest = fleet.history.rollbacks.iter().rfind(|it| forbidden.contains(&it.entry.version))?;
            Self::of(fleet, newest.entry.version).filter(|_| !newest.has_moved_on)
        };
        let recall = Self::unlogged(fleet, releases).or_else(logged)?;
        let release = releases.iter().find(|release| release.version == recall.version);
        Some(Self { description: release.map(|it| it.description.clone()).unwrap_or_default(), ..recall })
    }

    /// A signed rollback comes by radio too, so it can be far ahead of the log.
    fn unlogged(fleet: &FleetView, releases: &[ReleaseStatus]) -> Option<Self> {
        let newest = releases.iter().take_while(|it| it.rolled_back || it.staged_percent == 0.0);
        let mut versions = newest.filter(|it| it.rolled_back).map(|it| it.version);
        let version = versions.find(|it| fleet.unlogged_rollbacks.contains(it))?;
        // Its stages may be on their way too.
        Some(Self::bare(fleet, version, true))
    }

    pub fn of(fleet: &FleetView, version: Version) -> Option<Self> {
        let PastRollback { entry, verdict, reached, staged_since, .. } = rollback_of(fleet, version)?;
        let bare = Self::bare(fleet, version, *reached > 0.0);
        let age = words::span(fleet.unix_s.saturating_sub(entry.unix_s));
        Some(Self {
            unix_s: Some(entry.unix_s),
            why: why(entry, verdict.as_ref().and_then(|it| Logged::of(&it.action)), *reached),
            scores: verdict::series(&entry.scores),
            outcome: format!("That was {age} ago. {}", bare.outcome),
            staged_since: staged_since.iter().copied().collect(),
            ..bare
        })
    }

    /// All that can be said without the log.
    fn bare(fleet: &FleetView, version: Version, was_staged: bool) -> Self {
        let not_reverted: Vec<_> = unreverted::boats(fleet, version).map(|boat| boat.id).collect();
        let answers = match not_reverted.len() {
            0 if fleet.alerts.contains(&Alert::UnknownBoats) => {
                "Shore cannot tell what the boats that it does not know run"
            }
            0 if was_staged => "Each boat of its stages has since said that it does not run it",
            0 => "Shore knows of no stage of it",
            _ => "Not every boat has answered",
        };
        let revoked = match &fleet.revoked_unreverted[..] {
            [] => String::new(),
            names => format!(
                " That leaves out the revoked boats: {}.",
                words::names(names.iter().map(String::as_str))
            ),
        };
        Self {
            version,
            unix_s: None,
            description: Description::default(),
            why: "This shore has the signed rollback, but its log does not yet say who gave it, or why."
                .into(),
            scores: Vec::new(),
            not_reverted,
            outcome: format!("{answers}.{revoked}"),
            was_staged,
            staged_since: Vec::new(),
        }
    }

    /// An alert in words. One about an earlier recall names this one too, so that it is not taken for the latest.
    pub fn beside(latest: Option<&Self>, alert: &Alert) -> String {
        match (latest, alert) {
            (Some(Self { version, .. }), Alert::Recalled(earlier)) if version != earlier => format!(
                "ALERT: version {version} is rolled back, and before that {}. {}",
                words::trouble(alert),
                words::remedy(alert)
            ),
            _ => words::alert(alert),
        }
    }

    /// Whether the rollback may have sent boats back to this version. One that was staged since is on its way forward.
    pub fn falls_back_to(&self, version: Version) -> bool {
        self.was_staged && version < self.version && !self.staged_since.contains(&version)
    }
}

/// Whether any rollback may have sent boats back to this version, and not only the latest.
pub fn is_any_fallback(fleet: &FleetView, releases: &[ReleaseStatus], version: Version) -> bool {
    let sent_back = |&newer: &Version| match rollback_of(fleet, newer) {
        Some(it) => it.reached > 0.0 && !it.staged_since.contains(&version),
        None => releases.iter().any(|it| it.version == newer && it.staged_percent > 0.0),
    };
    forbidden(fleet, releases).range(version..).any(sent_back)
}

fn why(rollback: &Entry, judged: Option<Logged>, reached: f64) -> String {
    let by_shore = rollback.action == AuditAction::RolledBack { by: Author::Shore };
    let is_wider = reached > judged.as_ref().map_or(0.0, |it| it.percent);
    let stage = if is_wider { format!(" It had been staged to {reached}%.") } else { String::new() };
    match judged {
        Some(Logged { percent, symptoms: Some(symptoms), .. }) if by_shore => {
            format!("Shore rolled it back at {percent}%, because {symptoms}")
        }
        Some(Logged { percent, summary, .. }) => {
            format!(
                "It was {}.{stage} Shore's last verdict, at {percent}%, was: {summary}.",
                words::entry(rollback)
            )
        }
        None => format!("It was {}.{stage} This shore has no verdict on it.", words::entry(rollback)),
    }
}

impl Display for Recall {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Version {} is recalled. {}", self.version, self.why)
    }
}
