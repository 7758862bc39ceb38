//! Brings a shore any entries that it has missed or lost while it was connected to the others.
//!
//! Each shore goes round the boats, and tells the others the fingerprint of its chronicle of each. A shore whose own differs
//! sends all of that. Nothing of this is saved, so it works alike after any restore.

use std::collections::BTreeMap;

use driftnet_base::Time;
use driftnet_history::{Chronicle, Filing, Lookup};
use driftnet_release::BoatId;

use crate::{
    backhaul::{Body, HistoryMessage},
    context::Context,
    timers::CHRONICLE_INTERVAL,
};

#[derive(Default)]
pub(super) struct Sharing {
    /// The boat whose turn came last, until its chronicle has been read, and when the next turn comes.
    last: u16,
    is_unread: bool,
    next_at: Time,
    /// What each shore last said that it holds, until this one has read its own.
    claims: BTreeMap<BoatId, (BoatId, u64)>,
}

impl Sharing {
    pub fn review(&mut self, cx: &Context) -> Option<Filing> {
        if cx.now < self.next_at || cx.backhaul.shores().next().is_none() {
            return None;
        }
        self.next_at = cx.now + CHRONICLE_INTERVAL;
        (self.last, self.is_unread) = (self.last % cx.last_boat().max(1) + 1, true);
        Some(Filing::Read(BoatId(self.last), Lookup::Chronicle))
    }

    pub fn handle_claim(&mut self, shore: BoatId, boat: BoatId, fingerprint: u64) -> Filing {
        self.claims.insert(shore, (boat, fingerprint));
        Filing::Read(boat, Lookup::Chronicle)
    }

    pub fn handle_read(&mut self, cx: &mut Context, boat: BoatId, chronicle: &Chronicle) {
        let own = chronicle.fingerprint();
        if boat.0 == self.last && std::mem::take(&mut self.is_unread) {
            cx.backhaul.tell_shores(&Body::History(HistoryMessage::Holds(boat, own)));
        }
        let differing = self.claims.iter().filter(|&(_, &claim)| claim.0 == boat && claim.1 != own);
        for (&shore, _) in differing {
            for runs in chronicle.parts() {
                cx.backhaul.tell(shore, Body::History(HistoryMessage::Runs(boat, runs)));
            }
        }
        self.claims.retain(|_, claim| claim.0 != boat);
    }
}
