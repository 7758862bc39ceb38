//! What the host tells a node of the other traffic on each radio, and what the host's gate needs to know.

use driftnet_base::{RadioNumber, Rests, Time};

use super::Node;
use crate::air::{InterfaceCounters, OtherTraffic, YieldStatus};

impl Node {
    /// Call about once a second with the totals of the radio's own interface, less Driftnet's own frames. Never pass those
    /// of loopback.
    pub fn handle_counters(&mut self, now: Time, radio: RadioNumber, counters: InterfaceCounters) {
        let place = self.place_of(radio);
        self.interfaces[place].handle_counters(now, counters);
    }

    /// Says whether the radio's gate is holding other traffic for the [rests](Self::rests). Word that it works lapses
    /// after five seconds, so repeat it.
    pub fn handle_gate(&mut self, now: Time, radio: RadioNumber, works: bool) {
        let place = self.place_of(radio);
        self.interfaces[place].yielding.handle_gate(now, works);
    }

    /// Takes what the config says of other traffic.
    pub fn state_other_traffic(&mut self, radio: RadioNumber, stated: OtherTraffic) {
        let place = self.place_of(radio);
        self.interfaces[place].yielding.stated = stated;
    }

    /// The rests for which a gate should hold other traffic, or `None` if it should hold nothing. Ask about once a second.
    pub fn rests(&self, now: Time, radio: RadioNumber) -> Option<Rests> {
        let place = self.place_of(radio);
        self.interfaces[place].spells()?;
        let (spells, until) = self.interfaces[place].yielding.gated_spells(now)?;
        let first = self.transfers[place].strategy.spell_ends_at(now, spells)?;
        let rests = Rests { first, length: spells.period - spells.length(), period: spells.period, until };
        Some(self.interfaces[place].yielding.own_part(rests, self.id()))
    }

    pub fn yielding(&self, radio: RadioNumber) -> YieldStatus {
        self.interfaces[self.place_of(radio)].yielding.status
    }
}
