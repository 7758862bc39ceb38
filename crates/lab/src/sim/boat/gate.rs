//! A station's notices to its host's gate, sent as often as a real daemon sends them.

use driftnet_gate::notice::{NOTICE_AT_LEAST_EVERY, NOTICE_EVERY, on_another_clock};
use driftnet_node::Time;

use super::Boat;
use crate::{sim::world::World, units::Micros};

impl Boat {
    /// Returns when the next notice is due, if nothing wakes the daemon before.
    pub(super) fn tell_the_gate(&mut self, world: &World) -> Micros {
        let (time, now) = (self.time(), Time(self.now));
        let Some(daemon) = self.daemon.as_mut().filter(|_| !world.gated.is_empty()) else {
            return Micros::MAX;
        };
        if now >= self.told_the_gate_at + NOTICE_EVERY {
            self.told_the_gate_at = now;
            for &(radio, _) in world.radios[self.station].iter().filter(|it| world.gated.contains(&it.0)) {
                let works = world.working_gates.get(&radio).is_none_or(|gates| gates[self.station]);
                daemon.node.handle_gate(time, radio, works);
                let rests = daemon.node.rests(time, radio).map(|rests| on_another_clock(rests, time, now));
                self.notices.push((radio, rests));
            }
        }
        (self.told_the_gate_at + NOTICE_AT_LEAST_EVERY).0
    }
}
