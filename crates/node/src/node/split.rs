//! What a node does about a station that follows another branch of the amendments.

use std::mem;

use bytes::Bytes;
use driftnet_base::Time;
use driftnet_release::{Content, Record, SplitReport, Verified, VerifyError};

use super::Node;
use crate::{
    output::Notice,
    saves::{Save, Urgency},
    wire::{Envelope, Priority},
};

const PRIORITY: Priority = Priority::Soon;

impl Node {
    /// Takes a record from the backhaul that did not verify. It may be an amendment of another branch.
    pub fn hear_refused(&mut self, now: Time, bytes: &Bytes) {
        self.cx.now = now;
        self.gossip.split.hear_amendment(now, self.ledgers.trust(), bytes);
        self.cross_if_ordered();
    }

    /// Takes the operator's records, whose amendments may be of a branch that this station is to follow instead.
    pub(super) fn cross_for(&mut self, records: &[Verified<Record>]) -> Result<(), VerifyError> {
        for record in records.iter().filter(|it| matches!(it.content, Content::Amendment(_))) {
            if !self.ledgers.trust().upholds(record) {
                self.hear_refused(self.cx.now, &record.bytes);
            }
        }
        let is_refused = |it: &Verified<Record>| {
            matches!(it.content, Content::Amendment(_))
                && self.ledgers.trust().verify(it.bytes.clone()).err() == Some(VerifyError::Fork)
        };
        if records.iter().any(is_refused) { Err(VerifyError::Fork) } else { Ok(()) }
    }

    /// A boat that only its own branch has enrolled stays there, since the other would shut it out.
    pub(super) fn cross_if_ordered(&mut self) {
        let Some(branch) = self.gossip.split.take_grown() else { return };
        let own = self.ledgers.trust();
        if own.fork_with(branch.trust()).is_none_or(|place| own.has_enrolled_since(place, self.cx.id)) {
            return;
        }
        let mut left = Vec::from_iter(self.ledgers.records().cloned());
        let Some(new) = self.ledgers.cross_to(branch) else { return };
        left.retain(|old| self.ledgers.record(old.id.into()).is_none());
        // What a rotation on the old branch dropped may stand on this one.
        self.lapsed.retain(|old| self.ledgers.trust().verify(old.bytes.clone()).is_err());
        self.cx.sealer.keyring.forget_replacement();
        self.interfaces.rekeyed();
        for (at, record) in new.iter().enumerate() {
            let lapsed = if at + 1 == new.len() { mem::take(&mut left) } else { Vec::new() };
            self.act_on(record, lapsed, true);
        }
        self.out.notice(Notice::Saving(new.clone(), None));
        let mut save = Save::new(self.cx.now, Urgency::Urgent, new.iter().cloned().map(Into::into).collect());
        save.news = new;
        self.saves.push(save);
    }

    pub(super) fn report_split(&mut self) {
        let (cx, interface, router) = (&self.cx, self.interfaces.homeward(), &mut self.router);
        let is_ashore = cx.id.is_shore();
        if (is_ashore || router.relay.has_way(cx, interface, PRIORITY))
            && self.gossip.split.take_report_due(cx.now)
        {
            let report = SplitReport::sign(cx.id, &self.key, self.ledgers.trust());
            match is_ashore {
                true => self.out.notice(Notice::Report(report)),
                false => router.relay.post(cx, interface, Envelope { priority: PRIORITY, report }),
            }
        }
    }
}
