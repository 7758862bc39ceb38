//! Connects the operator's [order about the air](crate::instructions::LatestAirOrder) to the radios, the backhaul and shore.

use bytes::Bytes;
use driftnet_base::{Rng, Time};
use driftnet_release::{AirOrder, Allowance, Trust};

use super::Node;
use crate::{
    air::{Class, Interfaces, Turns},
    instructions::{AirOrderStatus, Heard, LatestAirOrder, Telling},
    output::Event,
    wire::{self, Message, PassedOrder},
};

pub(super) struct AirOrders {
    pub latest: LatestAirOrder,
    /// By the place of each radio.
    tellings: Vec<Telling>,
    turns: Turns,
    /// The order that the radios were last made to obey, if it binds the station.
    obeyed: Option<(u32, Allowance)>,
    rng: Rng,
}

impl AirOrders {
    pub fn new(interfaces: &Interfaces, trust: &Trust, seed: u64) -> Self {
        Self {
            latest: LatestAirOrder::new(trust),
            tellings: interfaces.each(|_| Telling::default()),
            turns: Turns::default(),
            obeyed: None,
            rng: Rng::with_seed(seed.swap_bytes()),
        }
    }

    pub fn deadline(&self) -> Time {
        self.tellings.iter().map(Telling::deadline).fold(self.turns.deadline(), Time::min)
    }

    /// Takes up the order in the boat's service record.
    pub fn recall(&mut self, now: Time, trust: &Trust, saved: Option<&Bytes>) {
        if let Some(saved) = saved {
            self.latest.recall(now, trust, saved);
            self.tell_every_radio(now, Heard::NewEdition);
        }
    }

    fn tell_every_radio(&mut self, now: Time, heard: Heard) {
        self.tellings.iter_mut().for_each(|it| it.hear(now, &mut self.rng, heard));
    }
}

impl Node {
    /// The latest order that this station has heard or signed, unless a rotation has voided it.
    pub fn air_order(&self) -> Option<AirOrderStatus> {
        self.air_orders.latest.status(self.cx.now)
    }

    /// Whether the operator has paused deliveries.
    pub fn is_paused(&self) -> bool {
        self.cx.is_paused
    }

    pub fn air_order_as_signed(&self) -> Option<AirOrder> {
        self.air_orders.latest.edition()
    }

    pub fn air_order_to_pass_on(&self) -> Option<PassedOrder> {
        self.air_orders.latest.to_pass_on(self.cx.now)
    }

    /// Takes an edition that this shore has signed, or that a peer has sent.
    pub fn take_air_order(&mut self, passed: &PassedOrder) {
        self.compare_air_order(passed);
    }

    pub(super) fn hear_air_order(&mut self, place: usize, passed: &PassedOrder) {
        let (now, heard) = (self.cx.now, self.compare_air_order(passed));
        if matches!(heard, Heard::TheSame | Heard::Earlier) {
            self.air_orders.tellings[place].hear(now, &mut self.air_orders.rng, heard);
        }
        let size = wire::size(&[Message::AirOrder(passed.clone())]);
        self.interfaces[place].egress.overheard(now, Class::Witness, size);
    }

    fn compare_air_order(&mut self, passed: &PassedOrder) -> Heard {
        let heard = self.air_orders.latest.hear(self.cx.now, self.ledgers.trust(), passed);
        if matches!(heard, Heard::NewOrder | Heard::NewEdition) {
            self.air_orders.tell_every_radio(self.cx.now, heard);
            self.review_at = self.cx.now;
        }
        heard
    }

    pub(super) fn poll_air_order(&mut self) {
        let Self { cx, interfaces, air_orders: AirOrders { latest, tellings, turns, obeyed, rng }, .. } =
            self;
        for (interface, telling) in interfaces.iter_mut().zip(tellings) {
            if telling.poll(cx.now, rng, obeyed.is_some()) && interface.neighbours.count() > 0 {
                turns.on(interface).get_or_insert_default();
            }
            if turns.take(cx, interface, Class::Witness)
                && let Some(passed) = latest.to_pass_on(cx.now)
            {
                interface.send(cx, Class::Witness, None, &[Message::AirOrder(passed)]);
            }
        }
    }

    /// Brings the radios, the tracks and the reports into line with the order.
    pub(super) fn review_air_order(&mut self) {
        let (now, AirOrders { latest, obeyed, .. }) = (self.cx.now, &mut self.air_orders);
        latest.follow(self.ledgers.trust());
        let (allowance, status) = (latest.allowance(now), latest.status(now).filter(|it| it.left_s > 0));
        let binding = status.map(|it| (it.number, it.allowance));
        if std::mem::replace(obeyed, binding) != binding {
            self.interfaces.iter_mut().for_each(|interface| interface.egress.obey(allowance));
            self.out.event(Event::Deliveries { allowance, seconds: status.map_or(0, |it| it.left_s) });
        }
        (self.cx.is_paused, self.cx.obedience) = (allowance == Allowance::Paused, latest.obedience(now));
    }
}
