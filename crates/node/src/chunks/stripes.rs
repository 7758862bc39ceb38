//! One radio's [`Stripe`] with each neighbour. It follows from which of the station's other radios hear that neighbour too,
//! so a radio takes over the chunks of one that has died, or does not reach, or that the neighbour lacks.

use driftnet_base::{BoatId, BoatMap, Radio, Time};
use driftnet_transfer::Stripe;

use super::timers::DEAD_AFTER;
use crate::air::{Interface, Interfaces};

/// A set of the station's radios, with a bit for each place.
type Places = usize;

pub(crate) struct Stripes {
    /// The station's first radio, if it has several.
    pub(super) first: Option<Radio>,
    /// This radio's stripe beside each set of others.
    beside: Vec<Stripe>,
    /// The radios that hear anyone, and those that hear each neighbour.
    working: Places,
    hearing: BoatMap<Places>,
}

impl Stripes {
    pub fn new(interfaces: &Interfaces, own: usize) -> Self {
        let beside = |others: Places| {
            let takes_part = |it: &Interface| it.place == own || others >> it.place & 1 == 1;
            Stripe::dealt(&interfaces.each(|it| takes_part(it).then_some(it.radio)), own)
        };
        Self {
            first: (interfaces.len() > 1).then_some(interfaces[0].radio),
            beside: (0..1 << interfaces.len()).map(beside).collect(),
            working: 0,
            hearing: BoatMap::default(),
        }
    }

    /// Call about once a second.
    pub fn review(&mut self, now: Time, interfaces: &Interfaces, own: usize) {
        let is_working =
            |it: &&Interface| it.heard_at.is_some_and(|at| now - at < it.radio.stretched(DEAD_AFTER));
        let others = || interfaces.iter().filter(|it| it.place != own).filter(is_working);
        self.working = others().map(|it| 1 << it.place).sum();
        self.hearing = BoatMap::default();
        for (boat, _) in interfaces[own].neighbours.iter().take_while(|_| self.working != 0) {
            self.hearing.insert(
                boat,
                others().filter(|it| it.neighbours.contains(boat)).map(|it| 1 << it.place).sum(),
            );
        }
    }

    pub(super) fn is_outpaced(&self) -> bool {
        self.beside[self.working].share() == 0.0
    }

    /// A boat of a crowd may be heard in the election before its hello is. It is taken to be fitted as this one is.
    pub(super) fn with(&self, boat: BoatId) -> Stripe {
        self.beside[self.hearing.get(boat).copied().unwrap_or(self.working)]
    }
}
