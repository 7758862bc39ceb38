//! How a channel carries other traffic, as 802.11 carries a frame for one neighbour.
//!
//! The addressee answers a try that it hears with an acknowledgement, after a short gap and with no backoff. Stations
//! that sense the try leave room for that. Those that are hidden from the sender do not, and the acknowledgement can
//! collide or be lost like any frame. A sender that hears none tries again, with its window doubled.

use std::cmp::Reverse;

use super::{Change, Channel, OnAir};
use crate::{
    radio::{Cargo, Medium, other_traffic::Hop},
    scenario::Station,
    units::Micros,
};

/// The gap before an acknowledgement, and the most slots that doubling gives, as in 802.11b.
const GAP: Micros = 10;
const WIDEST_WINDOW: u64 = 1024;

#[derive(Clone, Default)]
pub(super) struct Exchange {
    /// The station's own hop, from the start of a try until its timeout. It sends nothing else meanwhile.
    trying: Option<Box<Hop>>,
    is_acknowledged: bool,
    /// The station that it is about to acknowledge.
    owes: Option<Station>,
}

impl Exchange {
    pub fn is_trying(&self) -> bool {
        self.trying.is_some()
    }
}

pub(super) fn window_after(tries: u8, window: u64) -> u64 {
    window.saturating_mul(2u64.saturating_pow(tries.into())).min(WIDEST_WINDOW.max(window))
}

impl<F> Channel<F> {
    pub(super) fn begin_try(&mut self, medium: &mut Medium, from: Station, mut hop: Box<Hop>) {
        let (now, until) = (medium.now, medium.now + medium.other_airtime(from));
        let acknowledgement = medium.acknowledgement_airtime(hop.to);
        medium.with_others(|others, medium| {
            others.begin_try(now, from, &mut hop);
            others.occupy(medium, from, hop.to, until);
        });
        self.exchanges[from].trying = Some(hop);
        self.put_on_air(medium, from, OnAir::Try, until);
        let timeout = until + GAP + acknowledgement;
        medium.sensers[from].iter().for_each(|&station| self.antennas[station].sense(now, timeout));
        self.timers.push(Reverse((timeout, Change::Timeout, from)));
    }

    pub(super) fn end_try(&mut self, medium: &mut Medium, serial: u64, from: Station) {
        let to = self.exchanges[from].trying.as_ref().expect("a try has a hop").to;
        if !self.was_clear(serial, from, to) || !medium.passes(from, to) {
            return;
        }
        let hop = self.exchanges[from].trying.as_mut().expect("a try has a hop");
        medium.with_others(|others, medium| others.arrive(medium, hop));
        // A radio so fast that a whole try fits in the gap can still answer only one at a time.
        if self.exchanges[to].owes.is_none() && self.on_air[to].is_none() {
            self.exchanges[to].owes = Some(from);
            self.antennas[to].pause(medium.now, medium.now + GAP + medium.acknowledgement_airtime(to));
            self.timers.push(Reverse((medium.now + GAP, Change::Acknowledge, to)));
        }
    }

    pub(super) fn acknowledge(&mut self, medium: &mut Medium, from: Station) {
        let to = self.exchanges[from].owes.take().expect("only a station that owes one acknowledges");
        let until = medium.now + medium.acknowledgement_airtime(from);
        medium.with_others(|others, medium| others.occupy(medium, from, to, until));
        self.put_on_air(medium, from, OnAir::Acknowledgement { to }, until);
    }

    pub(super) fn end_acknowledgement(
        &mut self,
        medium: &mut Medium,
        serial: u64,
        from: Station,
        to: Station,
    ) {
        self.exchanges[to].is_acknowledged = self.was_clear(serial, from, to) && medium.passes(from, to);
    }

    pub(super) fn time_out(&mut self, medium: &mut Medium, from: Station) {
        let hop = self.exchanges[from].trying.take().expect("only a try times out");
        if !std::mem::take(&mut self.exchanges[from].is_acknowledged)
            && let Some(hop) = medium.with_others(|others, medium| others.retry(medium, hop))
        {
            self.queues[from].push_front(Cargo::Other(hop));
        }
        self.contend(medium, from);
    }
}
