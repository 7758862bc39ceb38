//! Whether this radio's frames really take longer than [`timers::USUAL_MAX_LATENCY_US`]. A false latency makes rounds long and
//! clocks race, so a boat takes no one neighbour's word for so long a one. It pings a few, and believes only as much as the
//! first answer shows. A liar can hold back its own answer, but not the others'.

use driftnet_base::Time;

use super::{Message, timers};
use crate::Context;

/// How many pings a check sends, each to a neighbour that is drawn by lot.
const PINGS: usize = 6;
/// A latency may be this many times what that answer shows, since the two were measured apart.
const TOLERANCE: f64 = 1.1;

#[derive(Default)]
pub(super) struct LongLatency {
    /// When the pings of the last check were sent, until one is answered.
    sent: Option<u32>,
    /// How long that answer took, in microseconds.
    round_trip: u32,
    next_check: Time,
}

impl LongLatency {
    /// The most latency that this boat believes.
    pub fn most(&self) -> u32 {
        let shown = (f64::from(self.round_trip / 2) * TOLERANCE) as u32;
        shown.clamp(timers::USUAL_MAX_LATENCY_US, timers::MAX_LATENCY_US)
    }

    /// A latency that is longer than usual begins a check, unless the last one still holds.
    pub fn consider(&mut self, cx: &mut Context, latency: u32) {
        let is_long = (timers::USUAL_MAX_LATENCY_US + 1..=timers::MAX_LATENCY_US).contains(&latency);
        if is_long && cx.now >= self.next_check {
            self.check(cx);
        }
    }

    pub fn believes(&mut self, cx: &mut Context, latency: u32) -> bool {
        self.consider(cx, latency);
        latency <= self.most()
    }

    fn check(&mut self, cx: &mut Context) {
        let (sent, neighbours) =
            (cx.now.0 as u32, Vec::from_iter(cx.neighbours.iter().map(|(boat, _)| boat)));
        let next_check = cx.now + cx.radio.stretched(timers::LATENCY_CHECK_RETRY);
        *self = Self { sent: Some(sent), round_trip: 0, next_check };
        for _ in 0..PINGS {
            if let Some(&to) = cx.rng.choice(&neighbours) {
                cx.broadcast(&Message::Ping { to, sent });
            }
        }
    }

    /// Takes an answer to any ping of this boat's.
    pub fn hear_pong(&mut self, now: Time, sent: u32) {
        if self.sent.take_if(|it| *it == sent).is_some() {
            self.round_trip = (now.0 as u32).wrapping_sub(sent);
            self.next_check = now + timers::ESTIMATE_LIFETIME;
        }
    }
}

#[cfg(test)]
mod tests {
    use driftnet_base::{BoatId, millis};

    use super::*;
    use crate::tdma::testing::World;

    /// Whether a boat believes a latency of 1.5 s, once its pings have been answered after so many milliseconds.
    fn believes_after(answers: &[u64]) -> bool {
        let (mut world, mut check) = (World::new(1), LongLatency::default());
        world.neighbours.greeted(world.now, BoatId::SHORE, 0);
        assert!(!check.believes(&mut world.cx(), 1_500_000));
        answers.iter().for_each(|&after| check.hear_pong(Time(0) + millis(after), 0));
        let believes = check.believes(&mut world.cx(), 1_500_000);
        assert_eq!(world.air.0.len(), PINGS);
        believes
    }

    #[test]
    fn a_long_latency_is_believed_only_if_no_neighbour_answers_sooner() {
        assert!(believes_after(&[3000, 3010]));
        assert!(!believes_after(&[]) && !believes_after(&[40, 3000]) && !believes_after(&[2000]));
    }

    #[test]
    fn a_usual_latency_and_an_impossible_one_cost_no_pings() {
        let (mut world, mut check) = (World::new(1), LongLatency::default());
        world.neighbours.greeted(world.now, BoatId::SHORE, 0);
        assert_eq!([800_000, 5_000_000].map(|it| check.believes(&mut world.cx(), it)), [true, false]);
        assert!(world.air.0.is_empty());
    }
}
