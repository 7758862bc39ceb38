//! What shore has decided, on its way to the disk and the air.

use std::time::Duration;

use driftnet_node::Urgency;
use driftnet_release::{Record, TrackName};
use driftnet_store::Noted;

use super::Desk;
use crate::{
    context::Context,
    timers::{MIN_AUDIT_INTERVAL, UNSAVED_AUDIT_INTERVAL},
};

const PILE: u32 = 50;

impl Desk {
    /// The least time since the last entry of its kind, for an entry that is not urgent.
    pub fn audit_rest(&self, cx: &Context) -> Duration {
        if self.unsaved >= PILE && cx.node.cannot_save().is_some() {
            UNSAVED_AUDIT_INTERVAL
        } else {
            MIN_AUDIT_INTERVAL
        }
    }

    /// Call with each entry that tells of no record.
    pub fn count_entry(&mut self, cx: &Context) {
        self.unsaved = cx.node.cannot_save().map_or(0, |_| self.unsaved + 1);
    }

    /// Sends shore's last stage if the ledger lacks it. A crash can come between the commit and the record's own save.
    /// Returns whether a stage has left.
    pub fn send_committed_stage(&mut self, cx: &mut Context, track: TrackName) -> bool {
        let Some(bytes) = &cx.state.track(track).stage_to_send else { return false };
        if self.stages_sent.get(&track) == Some(bytes) {
            return false;
        }
        self.stages_sent.insert(track, bytes.clone());
        let ledger = cx.node.ledger_of(track);
        let is_live = |it: &Record| it.content.version().is_some_and(|it| ledger.live_release(it).is_ok());
        let record = ledger.trust().verify(bytes.clone()).ok();
        let Some(record) = record.filter(|it| is_live(it) && ledger.record(it.id.into()).is_none()) else {
            return false;
        };
        cx.node.save_order(Noted { record: Some(record), note: None }, Urgency::Committed, None);
        cx.node.review_now(cx.now);
        true
    }
}
