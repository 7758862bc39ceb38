//! What shore does when it cannot obey a rollback or a revocation at once. Neither may be dropped in silence.

use driftnet_node::Ticket;

use super::Shore;
use crate::{
    cluster::Patience,
    decisions::tokens,
    desk::Rollback,
    findings::Alert,
    log::{AuditAction, Proposal},
    orders::Refusal,
};

impl Shore {
    pub(crate) fn handle_caller_gone(&mut self, ticket: Ticket) {
        self.desk.note_caller_gone(ticket);
    }

    /// Puts the order off, or obeys it after all, if the refusal need not be the last word.
    pub(super) fn insist_if_urgent(&mut self, ticket: Ticket, refusal: Refusal) -> Result<(), Refusal> {
        let (track, since) = (self.desk.queue.get(ticket).track, self.desk.queue.get(ticket).since);
        let behind = self.cluster.as_ref().filter(|it| it.unread_log(since).is_some());
        self.desk.queue.get(ticket).is_put_off = match (&refusal, behind) {
            (Refusal::SignerFailed(_) | Refusal::RetiredKey(_), _) => {
                self.desk.is_unattended_rollback(ticket)
            }
            // Another shore may have made the token, and the log applies a revocation by its name.
            (Refusal::NoSuchToken(name), Some(cluster)) => {
                if cluster.may_answer(&self.cx, self.cx.now, since, Patience::Brief) {
                    let conclusion = self.facts(track).conclusion(tokens::revoke_unknown(name.clone())?);
                    self.write_down(track, conclusion, Some(ticket));
                    return Ok(());
                }
                true
            }
            _ => false,
        };
        Err(refusal)
    }

    pub(super) fn serve_what_was_put_off(&mut self) {
        for ticket in self.desk.queue.take_put_off() {
            self.serve(ticket);
        }
    }

    /// Enters the refusal of a rollback whose caller has gone. That raises an alert.
    pub(super) fn tell_of_refused_rollback(&mut self, Rollback { targets, caller, .. }: Rollback, why: &str) {
        self.follow_tracks();
        for target in targets {
            // The order may name a track or a version that shore does not know.
            let track = Some(target.track).filter(|&it| self.tracks.get(it).is_some()).unwrap_or_default();
            let version = target.version.min(self.cx.newest_version(track));
            let alert = Alert::RollbackRefused { version: target.version, why: why.into() };
            let mut entry = self.entry(track, (version, AuditAction::Alerted(alert)), None);
            entry.who = caller.as_ref().map(|it| it.name.clone());
            self.append(None, Proposal { entry, record: None, ticket: None });
        }
        self.cx.node.review_now(self.cx.now);
    }
}
