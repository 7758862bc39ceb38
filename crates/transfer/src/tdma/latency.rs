//! Measures how long a small frame takes to reach a neighbour, by round trips. The clocks' offset cancels out.

use std::collections::BTreeSet;

use driftnet_base::{BoatId, Time};

use super::{Message, timers};

/// With 10 ms of jitter, this many round trips give the least latency to within 0.3 ms.
const PONGS: usize = 30;
const MAX_PINGS: u32 = 300;
/// Round trips above this multiple of the median are left out. An answer that a third boat has copied takes 1.5 times
/// as long as the true one.
const SLOWEST: f64 = 1.25;

pub(super) struct Pings {
    to: BoatId,
    /// The most latency that this boat [believes](super::long_latency).
    pub most_latency: u32,
    /// The first answer starts the count afresh, since pings until then may have waited behind our own symbols.
    is_answered: bool,
    sent: u32,
    /// When each unanswered ping was sent.
    unanswered: BTreeSet<u32>,
    /// The time out and the time back of each round trip, as the two clocks show them.
    trips: Vec<(i32, i32)>,
}

impl Pings {
    pub fn new(to: BoatId) -> Self {
        let (most_latency, unanswered) = (timers::USUAL_MAX_LATENCY_US, BTreeSet::new());
        Self { to, most_latency, is_answered: false, sent: 0, unanswered, trips: Vec::new() }
    }

    /// Begins the count again, with this boat or else the same one.
    pub fn begin_again(&mut self, to: Option<BoatId>) {
        *self = Self { most_latency: self.most_latency, ..Self::new(to.unwrap_or(self.to)) };
    }

    pub fn are_enough(&self) -> bool {
        self.trips.len() >= PONGS || self.sent >= MAX_PINGS
    }

    /// Whether more answers came than a liar could afford to send.
    pub fn are_credible(&self) -> bool {
        self.trips.len() >= PONGS * 2 / 3 && self.latency().is_some()
    }

    pub fn ping(&mut self, now: Time) -> Message {
        let now = now.0 as u32;
        self.sent += 1;
        self.unanswered.insert(now);
        Message::Ping { to: self.to, sent: now }
    }

    /// Only the first answer to a ping counts. Any other is a copy.
    pub fn handle_pong(&mut self, now: Time, sender: BoatId, sent: u32, heard: u32) {
        let now = now.0 as u32;
        // Once there are enough answers, symbols are sent again, and any later answer would have waited behind those.
        if sender != self.to || self.trips.len() >= PONGS || !self.unanswered.remove(&sent) {
            return;
        }
        if !self.is_answered {
            self.begin_again(None);
            self.is_answered = true;
        // A longer trip has waited in a queue. A schedule on that figure would find every beacon early.
        } else if now.wrapping_sub(sent) <= 2 * self.most_latency {
            self.trips.push((heard.wrapping_sub(sent) as i32, now.wrapping_sub(heard) as i32));
        }
    }

    /// The least time that a small frame takes, and the most.
    pub fn latency(&self) -> Option<(u32, u32)> {
        let trips = self.usual_trips()?;
        let &(out, back) = trips.first().filter(|_| trips.len() >= 4)?;
        let way = |pick: &dyn Fn(&(i32, i32)) -> i32| {
            let mut times: Vec<_> = trips.iter().map(|trip| i64::from(pick(trip))).collect();
            times.sort_unstable();
            (times[0], 3 * (times[times.len() / 3] - times[0]))
        };
        let (least_out, jitter_out) = way(&|trip| trip.0.wrapping_sub(out));
        let (least_back, jitter_back) = way(&|trip| trip.1.wrapping_sub(back));
        let jitter = (jitter_out + jitter_back) / 2;
        // The least of n samples lies about 1/n of the jitter above the floor.
        let least = (i64::from(out.wrapping_add(back)) + least_out + least_back) / 2
            - (jitter / trips.len() as i64).min(700);
        Some((u32::try_from(least.max(0)).ok()?, u32::try_from(least.max(0) + jitter).ok()?))
    }

    /// The round trips without the slow outliers, quickest first. An altered time in an outlier would pass for the
    /// least latency.
    fn usual_trips(&self) -> Option<Vec<(i32, i32)>> {
        let mut trips = self.trips.clone();
        trips.sort_by_key(round_trip);
        let longest = f64::from(round_trip(trips.get(trips.len() / 2)?)) * SLOWEST;
        trips.retain(|trip| f64::from(round_trip(trip)) <= longest);
        Some(trips)
    }
}

fn round_trip(&(out, back): &(i32, i32)) -> i32 {
    out.wrapping_add(back)
}

#[cfg(test)]
mod tests {
    use driftnet_base::Rng;

    use super::*;

    #[test]
    fn the_least_latency_and_the_jitter_are_found_whatever_the_other_clock_reads() {
        let (mut pings, mut rng) = (Pings::new(BoatId(2)), Rng::with_seed(1));
        for sent in (0..=PONGS as u64).map(|count| count * 6000) {
            let heard = sent + 20_000 + rng.u64(..10_000);
            pings.ping(Time(sent));
            let other_clock = (heard as u32).wrapping_add(u32::MAX - 50_000);
            pings.handle_pong(Time(heard + 20_000 + rng.u64(..10_000)), BoatId(2), sent as u32, other_clock);
        }
        let (least, most) = pings.latency().unwrap();
        assert!((19_500..20_700).contains(&least) && (26_000..34_000).contains(&most), "{least} to {most}");
    }

    /// After pings that each take so many microseconds each way, and that this boat answers.
    fn answered_by(boat: u16, ways: &[u64]) -> Pings {
        let mut pings = Pings::new(BoatId(2));
        for (sent, way) in (0..).step_by(6000).zip(ways) {
            pings.ping(Time(sent));
            pings.handle_pong(Time(sent + 2 * way), BoatId(boat), sent as u32, (sent + way) as u32);
        }
        pings
    }

    #[test]
    fn pings_go_on_until_enough_are_answered_or_too_many_are_not() {
        let are_enough = |boat, count| answered_by(boat, &vec![20_000; count]).are_enough();
        assert!(!are_enough(2, PONGS) && are_enough(2, PONGS + 1));
        assert!(!are_enough(3, MAX_PINGS as usize - 1) && are_enough(3, MAX_PINGS as usize));
    }

    #[test]
    fn answers_that_come_after_there_are_enough_do_not_count() {
        let ways = [[500_000; PONGS + 1], [520_000; PONGS + 1], [520_000; PONGS + 1]].concat();
        assert_eq!(answered_by(2, &ways).latency(), Some((500_000, 500_000)));
    }

    #[test]
    fn a_slow_answer_with_an_altered_time_does_not_pass_for_the_quickest() {
        let mut pings = answered_by(2, &[20_000; 9]);
        pings.ping(Time(100_000));
        pings.handle_pong(Time(160_000), BoatId(2), 100_000, 101_000);
        assert_eq!(pings.latency(), Some((20_000, 20_000)));
    }

    #[test]
    fn a_trip_that_waited_in_a_queue_or_that_another_boat_answered_does_not_count() {
        assert_eq!(answered_by(2, &[700_000; 9]).latency(), Some((700_000, 700_000)));
        assert_eq!(answered_by(2, &[900_000; 9]).latency(), None);
        assert_eq!(answered_by(3, &[20_000; 9]).latency(), None);
    }
}
