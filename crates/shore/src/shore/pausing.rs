//! Keeps the [`pauses`] in shore's log and those at sea in step.

use super::Shore;
use crate::{
    log::{AuditAction, Proposal},
    pauses,
};

impl Shore {
    /// A pause waits for no proof, and for nothing else that is being saved. Nor does it wait for the shore in charge,
    /// whose program may know no pauses. An order from a log that is behind does nothing, since its number is lower.
    pub(super) fn sign_pauses(&mut self) {
        let due = Vec::from_iter(self.tracks.facts(&self.cx).into_iter().flat_map(pauses::to_sign));
        for order in due {
            let Some(key) = self.signing.list_key(&self.cx) else { return };
            self.cx.node.take_pause(&order.sign(key, self.cx.trust()));
        }
    }

    /// Enters a pause that the log has lost. Call only while nothing is being saved, and shore may steer.
    /// Returns whether there was one.
    pub(super) fn learn_a_pause(&mut self) -> bool {
        let lost = |track| Some((track, pauses::to_learn(self.facts(track))?));
        let Some((track, (version, order))) = self.tracks.names().into_iter().find_map(lost) else {
            return false;
        };
        // One of several shores may only have yet to read it.
        if !self.cx.stands_alone() && !self.is_level_with_log() {
            return false;
        }
        let mut entry = self.entry(track, (version, AuditAction::Paused), None);
        entry.basis.pause = Some(Box::new(order));
        self.append(None, Proposal { entry, record: None, ticket: None });
        true
    }
}
