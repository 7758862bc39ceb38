//! Shores date their stages, holds and lists by one clock, whatever their wall clocks say.
//!
//! Each run starts its clock from its own wall clock. It then takes on that of any shore whose clock has run for longer,
//! along with that clock's age. So the clock that dated the standing holds lasts for as long as any shore stays up.

use driftnet_release::BoatId;

use crate::{
    backhaul::{Body, ClockReading},
    shore::Shore,
};

/// Readings are whole seconds, and take time to arrive.
const SLACK_S: u32 = 3;

#[derive(Default)]
pub(super) struct Pedigree {
    /// The boot of the run that started the clock, if that is not this one.
    origin: Option<u32>,
    /// How old the clock was when this run started.
    age_at_start_s: u32,
}

impl Shore {
    pub(super) fn tell_clock(&mut self) {
        let reading = self.clock_reading();
        self.backhaul.tell_shores(&Body::Clock(reading));
    }

    pub(super) fn handle_clock(&mut self, from: BoatId, theirs: ClockReading) {
        let own = self.clock_reading();
        // Of two clocks of about one age, that of the lower number wins. The ranges overlap, so one side always yields.
        let yields = match from < self.node.id() {
            true => theirs.age_s.saturating_add(2 * SLACK_S) >= own.age_s,
            false => theirs.age_s > own.age_s.saturating_add(SLACK_S),
        };
        if theirs.origin != own.origin && yields {
            let age_at_start_s = theirs.age_s.saturating_sub(self.uptime_s());
            self.cluster().pedigree = Pedigree { origin: Some(theirs.origin), age_at_start_s };
            if theirs.seconds.abs_diff(own.seconds) > SLACK_S {
                self.set_counted_seconds(theirs.seconds);
            }
        }
    }

    fn clock_reading(&mut self) -> ClockReading {
        let Pedigree { origin, age_at_start_s } = self.cluster().pedigree;
        ClockReading {
            origin: origin.unwrap_or(self.node.boot()),
            age_s: age_at_start_s.saturating_add(self.uptime_s()),
            seconds: self.counted_seconds(),
        }
    }

    fn uptime_s(&self) -> u32 {
        (self.now - self.started).as_secs() as u32
    }
}
