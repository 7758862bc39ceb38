//! The one gate that every stage passes just before it enters the log, whether shore signs it or is handed it.

use driftnet_node::Ticket;
use driftnet_release::{Record, TrackName, Verified, Version};

use super::Shore;
use crate::{
    decisions::approval,
    desk,
    orders::{Caller, Refusal},
};

/// On whose word a stage comes.
#[derive(Clone, Copy)]
pub(super) enum Source<'a> {
    /// An order, which has just been held to the rule of two people.
    Order,
    /// The plan of the rollout under way.
    Plan,
    /// A stage that has passed already: it is signed again, or the boats that it held back have waited their time.
    Repeat,
    /// It was signed elsewhere, and this caller has handed it in.
    Import(Option<&'a Caller>),
}

impl Shore {
    pub(super) fn check_may_stage(
        &self,
        track: TrackName,
        version: Version,
        source: Source,
    ) -> Result<(), Refusal> {
        let facts = self.facts(track);
        match source {
            // A shore that no boat can reach catches up by an export.
            Source::Import(caller) => approval::check_may_import_stages(&self.cx.state, caller)?,
            _ if !self.recovery.has_met_a_boat() => return Err(Refusal::NotRecovered),
            Source::Plan if !facts.may_go_on(version) => {
                return Err(Refusal::NeedsApproval { what: format!("version {version}"), track, version });
            }
            Source::Order | Source::Plan | Source::Repeat => {}
        }
        if self.desk.owes_rollback(track, version) {
            return Err(Refusal::RollbackOwed(version));
        }
        self.tracks[track].judging.check_not_sick(facts, version)
    }

    pub(super) fn check_imported_stages(
        &mut self,
        ticket: Ticket,
        records: &[Verified<Record>],
    ) -> Result<(), Refusal> {
        self.follow_tracks();
        desk::new_stages(&self.cx, records).try_for_each(|stage| {
            self.cx.node.ledgers().of(stage.track)?;
            self.check_may_stage(stage.track, stage.version, Source::Import(self.desk.caller(ticket)))
        })
    }
}
