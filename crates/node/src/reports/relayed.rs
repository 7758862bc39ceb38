//! When a boat tells shore that it has never run a track.
//!
//! A label's declaration replaces the last, so the records cannot say who has run a track. After a rollback, only the
//! boat's own word clears it. That holds after a narrow stage too, which may have reached this hull as another's clone.
//! Shore sends no receipt, so the boat repeats itself, ever more seldom.
//!
//! Nor can the records say which boat is an [`Heir`], so such a boat speaks even before any rollback.

use driftnet_base::{Time, backoff};
use driftnet_release::{Epoch, Stamp, Version};

use super::{
    rota,
    timers::{LONGEST_RELAYED_REPEAT, MIN_PERIOD},
};
use crate::{air::Interface, context::Context, ledger::Ledger, routing::Router, wire::Priority};

/// A boat that only relays a track, whose detector may have a model of it from before the boat had this name.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Heir {
    /// The newest version that the detector is known to have been given.
    pub may_have: Version,
    pub has_stop_failed: bool,
}

#[derive(Default)]
pub(super) struct Relayed {
    /// The list that the boat last looked at, and what then called for its word: shore's boot, the epoch and the rollbacks.
    seen: Stamp,
    occasion: Option<(u32, Epoch, usize, Option<Heir>)>,
    due_at: Option<Time>,
    times_told: u32,
    rests_until: Time,
}

impl Relayed {
    /// The list to name, if the boat is to speak now. Shore can tell only by a new list that the word follows a rollback.
    pub fn take_turn(
        &mut self,
        cx: &Context,
        interface: &Interface,
        ledger: &Ledger,
        router: &Router,
        heir: Option<Heir>,
    ) -> Option<Stamp> {
        let stamp = router.flood.list()?.stamp;
        if std::mem::replace(&mut self.seen, stamp) != stamp {
            let (rollbacks, epoch) = (ledger.rolled_back_versions().count(), ledger.trust().epoch());
            let must_speak = rollbacks > 0 || epoch > Epoch::FIRST || heir.is_some();
            let occasion = must_speak.then_some((stamp.shore_boot, epoch, rollbacks, heir));
            if std::mem::replace(&mut self.occasion, occasion) != occasion {
                (self.times_told, self.rests_until, self.due_at) = (0, cx.now, None);
            }
            let turn = rota::turn_for_news(cx, router).max(self.rests_until);
            self.due_at = occasion.map(|_| self.due_at.unwrap_or(turn));
        }
        if cx.now < self.due_at? {
            return None;
        }
        if !router.relay.has_way(cx, interface, Priority::Whenever) {
            self.due_at = Some(rota::turn_to_retry(cx, interface, router));
            return None;
        }
        self.rests_until = cx.now + backoff(MIN_PERIOD, 2 * self.times_told, LONGEST_RELAYED_REPEAT);
        (self.times_told, self.due_at) = (self.times_told + 1, None);
        Some(stamp)
    }
}
