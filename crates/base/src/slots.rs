//! The control slots of a TDMA schedule, as the transfer announces them.

use std::{ops::Range, time::Duration};

use crate::{Rng, Time, seconds};

/// The schedule is a neighbour's word, so no frame waits longer than this for a slot.
const MAX_WAIT: Duration = seconds(30);

/// The moments in which no neighbour sends symbols, so that a small frame gets past hidden senders.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ControlSlots {
    /// The next few, in order.
    pub slots: Vec<Range<Time>>,
    /// The starts of those that the transfer needs for itself. Only alarms and rollbacks may use them.
    pub reserved: Vec<Time>,
}

impl ControlSlots {
    /// A random moment in the next slot, if one is known.
    pub fn next(&self, now: Time, rng: &mut Rng, may_be_reserved: bool) -> Option<Time> {
        let is_open = |slot: &&Range<Time>| may_be_reserved || !self.reserved.contains(&slot.start);
        let slot = self.slots.iter().filter(is_open).find(|slot| slot.start > now)?;
        Some(Time(rng.u64(slot.start.0..=slot.end.0)).min(now + MAX_WAIT))
    }

    /// When a frame that takes this long can next be queued without running into a slot.
    pub fn clear_at(&self, now: Time, frame: Duration) -> Time {
        let next = self.slots.iter().find(|slot| now < slot.end + frame / 4);
        next.filter(|slot| slot.start < now + frame * 3 / 2).map_or(now, |slot| slot.end + frame / 4)
    }
}
