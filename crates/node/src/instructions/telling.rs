//! When a station tells one radio's neighbours of its [air order](super::air_order). That is by Trickle, while the order
//! binds the station or is news. Afterwards the station only corrects a neighbour, so a fleet with no order says nothing.

use driftnet_base::{Rng, Time, Trickle};

use super::air_order::Heard;
use crate::timers;

/// A station keeps quiet once it has heard this many others say the same in one interval.
const REDUNDANCY: u32 = 2;

pub(crate) struct Telling {
    trickle: Trickle,
    is_news_until: Time,
    /// A crowd cannot speak for this station to a boat that hears no other, and one that lacks the order does not say so.
    speak_anyway_at: Time,
    /// A delivery leaves few gaps and may drown the first tellings, so they do not thin out before a neighbour says the same.
    awaits_an_echo_until: Time,
}

impl Default for Telling {
    fn default() -> Self {
        let trickle = Trickle::new(timers::MIN_ORDER_INTERVAL, timers::MAX_ORDER_INTERVAL, REDUNDANCY);
        let (is_news_until, awaits_an_echo_until) = Default::default();
        Self { trickle, is_news_until, speak_anyway_at: Time::NEVER, awaits_an_echo_until }
    }
}

impl Telling {
    pub fn hear(&mut self, now: Time, rng: &mut Rng, heard: Heard) {
        match heard {
            Heard::False => return,
            Heard::TheSame => {
                self.awaits_an_echo_until = now;
                return self.trickle.agree();
            }
            Heard::NewOrder => {
                self.awaits_an_echo_until = now + timers::ORDER_AWAITS_AN_ECHO;
                self.speak_anyway_at = now.between(rng, timers::MIN_ORDER_INTERVAL, timers::ORDER_IS_NEWS / 2)
            }
            Heard::NewEdition | Heard::Earlier => {}
        }
        self.is_news_until = now + timers::ORDER_IS_NEWS;
        self.trickle.disagree(now, rng);
    }

    pub fn deadline(&self) -> Time {
        self.trickle.deadline().min(self.speak_anyway_at)
    }

    /// Whether to tell the order now.
    pub fn poll(&mut self, now: Time, rng: &mut Rng, binds: bool) -> bool {
        let speaks = self.trickle.poll(now, rng) || now >= self.speak_anyway_at;
        if now < self.awaits_an_echo_until {
            self.trickle.disagree(now, rng);
        }
        if speaks {
            self.speak_anyway_at =
                now.between(rng, timers::LONGEST_ORDER_SILENCE / 2, timers::LONGEST_ORDER_SILENCE);
        }
        speaks && (binds || now < self.is_news_until)
    }
}
