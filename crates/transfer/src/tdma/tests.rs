//! The switches whose worth a fleet's noise hides. Each is tried on and off, on one boat that hears one neighbour.

use super::{
    testing::{SCHEDULE, World},
    *,
};
use crate::pull;

const NEIGHBOUR: BoatId = BoatId(2);

struct Boat {
    world: World,
    tdma: Box<dyn Strategy>,
}

impl Boat {
    fn new(tdma: Config) -> Self {
        let mut world = World::new(1);
        world.neighbours.greeted(world.now, NEIGHBOUR, 0);
        Self { world, tdma: new(&crate::Config { tdma, ..crate::Config::default() }) }
    }

    /// The neighbour has every chunk, and bids for the round. Its clock is `ahead` of ours, and it keeps renewing the lease.
    fn hear_beacon(&mut self, ahead: Duration) {
        let clock = self.world.now + ahead;
        let expires = (clock.0 / 20_000_000 + 3) * 20_000_000;
        let beacon = Beacon {
            tag: SCHEDULE.tag(),
            clock: clock.0 / Beacon::TICK,
            is_delegate: true,
            own: Claim { score: 500, ..Claim::default() },
            schedule: Some(Schedule { expires, ..SCHEDULE }),
            ..Beacon::default()
        };
        let payload = &Payload::new(&Message::Beacon(Box::new(beacon)));
        self.tdma.handle(&mut self.world.cx(), Input::Message { from: NEIGHBOUR, payload });
    }

    /// Beacons keep coming, and no symbol does.
    fn wait(&mut self, span: Duration) {
        let end = self.world.now + span;
        while self.world.now < end {
            self.hear_beacon(Duration::ZERO);
            self.tdma.handle(&mut self.world.cx(), Input::Changed);
            self.tdma.poll(&mut self.world.cx());
            self.world.now = self.tdma.deadline().min(self.world.now + millis(50));
        }
    }

    fn has_joined(&self) -> bool {
        self.world.counters.contains_key(&("schedule", "joined"))
    }

    fn has_asked(&self) -> bool {
        let is_ask =
            |it: &Payload| matches!(it.decode(), Some(pull::Message::Ask(ask)) if ask.provider == NEIGHBOUR);
        self.world.air.0.iter().any(is_ask)
    }

    /// The schedule's clock, by this boat's last beacon.
    fn clock(&self) -> Option<Time> {
        self.world.air.0.iter().rev().find_map(|payload| match payload.decode()? {
            Message::Beacon(beacon) => Some(Time(beacon.sent_at())),
            _ => None,
        })
    }
}

#[test]
fn a_boat_joins_on_two_beacons_that_agree_and_not_on_an_altered_one() {
    let joins = |config| {
        let mut boat = Boat::new(config);
        [seconds(9), seconds(0), seconds(0)].map(|ahead| {
            boat.hear_beacon(ahead);
            boat.has_joined()
        })
    };
    assert_eq!(joins(Config::default()), [false, false, true]);
    assert_eq!(joins(Config { confirm_schedules: false, ..Config::default() }), [true; 3]);
}

#[test]
fn one_altered_beacon_does_not_move_the_clock() {
    let is_moved = |config| {
        let mut boat = Boat::new(config);
        boat.wait(seconds(5));
        boat.hear_beacon(seconds(9));
        boat.wait(seconds(10));
        boat.clock().unwrap() > boat.world.now + seconds(1)
    };
    assert!(!is_moved(Config::default()));
    assert!(is_moved(Config { limit_clock_slew: false, ..Config::default() }));
}

#[test]
fn a_boat_that_the_schedule_sends_nothing_asks_a_neighbour_in_the_end() {
    let asks = |config| {
        let mut boat = Boat::new(config);
        [seconds(10), seconds(200)].map(|span| {
            boat.wait(span);
            boat.has_asked()
        })
    };
    assert_eq!(asks(Config::default()), [false, true]);
    assert_eq!(asks(Config { pull_when_starved: false, ..Config::default() }), [false; 2]);
}
