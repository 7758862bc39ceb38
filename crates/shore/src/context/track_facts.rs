//! What shore knows of one track.

use driftnet_node::Ledger;
use driftnet_release::{BoatId, Content, Record, Release, Roster, TrackName, Verified, Version};

use super::{Conclusion, Context};
use crate::{
    log::{AuditAction, State},
    orders::Rollout,
    reports::ReportTable,
};

/// A track's records, what the log says of it, and its boats' reports. Nothing can be changed through this.
#[derive(Clone, Copy)]
pub(crate) struct TrackFacts<'a> {
    pub cx: &'a Context,
    pub name: TrackName,
    pub ledger: &'a Ledger,
    /// The track's own part of the state. Holds, tokens and restores are in the context's.
    pub state: &'a State,
    pub reports: &'a ReportTable,
}

impl<'a> TrackFacts<'a> {
    pub fn new(cx: &'a Context, name: TrackName, reports: &'a ReportTable) -> Self {
        Self { cx, name, ledger: cx.node.ledger_of(name), state: cx.state.track(name), reports }
    }

    /// The boats that run the track.
    pub fn roster(self) -> Roster {
        self.cx.credentials.roster(self.ledger)
    }

    /// For an entry that is about no one version.
    pub fn conclusion(self, action: AuditAction) -> Conclusion {
        (self.cx.newest_version(self.name), action)
    }

    /// The record that forbids the release of this number.
    pub fn rollback_of(self, version: Version) -> Option<&'a Verified<Record>> {
        let release = self.ledger.release(version)?;
        self.ledger
            .records()
            .find(|it| matches!(&it.content, Content::Rollback(rollback) if rollback.forbids(release)))
    }

    /// Whether the rule of two people lets shore follow the version's plan.
    pub fn may_go_on(self, version: Version) -> bool {
        let approvals = &self.cx.state.approvals;
        let is_approved = |release| approvals.approved_digest(self.name, version) == Some(&digest(release));
        !approvals.are_required || self.ledger.release(version).is_some_and(is_approved)
    }

    /// Whether shore may sign further stages of the rollout without anyone's word.
    pub fn may_widen(self, rollout: &Rollout) -> bool {
        !rollout.paused && !rollout.plan.gate && self.may_go_on(rollout.version)
    }

    pub fn is_cloned(self, boat: BoatId) -> bool {
        let logged = &self.cx.state.clones;
        logged.standing.contains(&boat) || logged.ended_since(self.reports.clones()).any(|it| it == boat)
    }
}

/// What an approval names a release's model by.
pub(crate) fn digest(release: &Release) -> String {
    release.model.index.to_string()
}
