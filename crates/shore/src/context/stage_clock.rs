//! The seconds by which stages are dated, and by which boats line up their measurements.
//!
//! The clock starts from the wall clock. From there it only counts, and it never reads less than a signed stage says.
//! Holds and holdbacks do not go by it: they are [counted down](crate::countdowns).

use driftnet_base::Time;
use driftnet_node::Ledger;
use driftnet_release::{Epoch, verdict::Clock};

/// Boats take one clock from shore's lists, so every track dates its stages by the same one.
pub(crate) struct StageClock {
    started: Time,
    unix_s_at_start: u32,
    /// How far the clock has been put forward to pass the signed stages, and under which keys.
    lead: (u32, Epoch),
}

impl StageClock {
    pub fn new(now: Time, unix_s: u64) -> Self {
        Self { started: now, unix_s_at_start: unix_s as u32, lead: (0, Epoch::FIRST) }
    }

    pub fn at(&self, now: Time) -> Clock {
        let counted = (now - self.started).as_secs() as u32;
        Clock(self.unix_s_at_start.saturating_add(counted).saturating_add(self.lead.0))
    }

    pub fn at_start(&self) -> Clock {
        self.at(self.started)
    }

    /// Puts the clock forward to the latest stage. A rotation undoes that, since a thief may have dated the stage.
    pub fn keep_up_with(&mut self, ledger: &Ledger, now: Time) {
        if self.lead.1 != ledger.trust().epoch() {
            self.lead = (0, ledger.trust().epoch());
        }
        let latest = ledger.staged().map(|(_, stage)| stage.plan.signed_at.0).max().unwrap_or(0);
        self.put_forward_to(now, latest);
    }

    /// Boats take their clocks from any shore's lists, so the shores go by the one that is furthest ahead.
    pub fn keep_up_with_list(&mut self, now: Time, reading: u32) {
        // Readings are whole seconds, so two shores that followed each other exactly would push each other on.
        self.put_forward_to(now, reading.saturating_sub(1));
    }

    fn put_forward_to(&mut self, now: Time, reading: u32) {
        self.lead.0 += reading.saturating_sub(self.at(now).0);
    }
}
