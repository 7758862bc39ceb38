//! What shore knows of one track.

use driftnet_node::Ledger;
use driftnet_release::{BoatId, Content, Record, Roster, TrackName, Verified, Version};

use super::{Conclusion, Context};
use crate::{
    log::{AuditAction, State},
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

    pub fn is_cloned(self, boat: BoatId) -> bool {
        let logged = &self.cx.state.clones;
        logged.standing.contains(&boat) || logged.ended_since(self.reports.clones()).any(|it| it == boat)
    }
}
