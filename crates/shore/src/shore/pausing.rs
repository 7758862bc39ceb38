//! Keeps the [`pauses`] in shore's log and those at sea in step.

use driftnet_release::PauseOrder;

use super::Shore;
use crate::{
    log::{AuditAction, Proposal},
    pauses::{self, Lesson},
};

impl Shore {
    /// A pause waits for no proof, and for nothing else that is being saved. Nor does it wait for the shore in charge,
    /// whose program may know no pauses. An order from a log that is behind does nothing, since its number is lower.
    pub(super) fn sign_pauses(&mut self) {
        let tracks = self.tracks.facts(&self.cx).into_iter();
        for order in Vec::from_iter(tracks.flat_map(pauses::to_sign)) {
            self.sign_pause(order);
        }
    }

    fn sign_pause(&mut self, order: PauseOrder) {
        if let Some(key) = self.signing.list_key(&self.cx) {
            self.cx.node.take_pause(&order.sign(key, self.cx.trust()));
        }
    }

    /// Enters an order that the log has lost, or ends a thief's pause. Call only while nothing is being saved, and shore may
    /// steer. Returns whether it has made an entry.
    pub(super) fn learn_a_pause(&mut self) -> bool {
        let lost = |track| Some((track, pauses::to_learn(self.facts(track), &self.pause_receipts)?));
        let Some((track, lesson)) = self.tracks.names().into_iter().find_map(lost) else { return false };
        // One of several shores may only have yet to read it.
        if !self.cx.stands_alone() && !self.is_level_with_log() {
            return false;
        }
        match lesson {
            Lesson::End(resume) => self.sign_pause(resume),
            Lesson::Enter(version, order) => {
                let mut entry = self.entry(track, (version, AuditAction::Paused), None);
                entry.basis.pause = Some(Box::new(order));
                self.append(None, Proposal { entry, record: None, ticket: None });
            }
        }
        matches!(lesson, Lesson::Enter(..))
    }
}
