//! When a station tells one radio's neighbours of its [air order](super::air_order). That is by Trickle, while the order
//! binds the station or is news. Afterwards the station only corrects a neighbour, so a fleet with no order says nothing.

use std::time::Duration;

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
    /// The longest that it next keeps quiet. That begins short and doubles, since any one telling may be lost.
    silence: Duration,
    /// A delivery leaves few gaps and may drown the first tellings, so they do not thin out before a neighbour says the same.
    awaits_an_echo_until: Time,
}

impl Default for Telling {
    fn default() -> Self {
        let trickle = Trickle::new(timers::MIN_ORDER_INTERVAL, timers::MAX_ORDER_INTERVAL, REDUNDANCY);
        let (is_news_until, awaits_an_echo_until) = Default::default();
        let silence = timers::LONGEST_ORDER_SILENCE;
        Self { trickle, is_news_until, speak_anyway_at: Time::NEVER, silence, awaits_an_echo_until }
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
                self.silence = timers::FIRST_ORDER_SILENCE;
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
            self.speak_anyway_at = now.between(rng, self.silence / 2, self.silence);
            self.silence = (2 * self.silence).min(timers::LONGEST_ORDER_SILENCE);
        }
        speaks && (binds || now < self.is_news_until)
    }
}

#[cfg(test)]
mod tests {
    use driftnet_base::{millis, seconds};

    use super::*;

    #[test]
    fn a_station_in_a_crowd_repeats_a_new_order_a_few_times_and_then_seldom() {
        for seed in 0..20 {
            let (mut telling, rng) = (Telling::default(), &mut Rng::with_seed(seed));
            telling.hear(Time(0), rng, Heard::NewOrder);
            let tells = |&now: &Time| {
                (0..REDUNDANCY).for_each(|_| telling.hear(now, rng, Heard::TheSame));
                telling.poll(now, rng, true)
            };
            let told = Vec::from_iter((0..12_000).map(|tenth| Time(0) + millis(100 * tenth)).filter(tells));
            let early = told.iter().filter(|&&at| at <= Time(0) + seconds(61)).count();
            assert!(early >= 3 && told.len() <= 14, "seed {seed}: {told:?}");
        }
    }
}
