//! What one boat does when it hears its neighbours.

use super::{
    testing::{SCHEDULE, World},
    *,
};

const NEIGHBOUR: BoatId = BoatId::SHORE;

struct Boat {
    world: World,
    tdma: Box<dyn Strategy>,
}

impl Boat {
    fn new() -> Self {
        let mut world = World::new(1);
        world.neighbours.greeted(world.now, NEIGHBOUR, 0);
        Self { world, tdma: new(&crate::Config::default()) }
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

    /// The schedule's clock, by this boat's last beacon.
    fn clock(&self) -> Option<Time> {
        self.world.air.0.iter().rev().find_map(|payload| match payload.decode()? {
            Message::Beacon(beacon) => Some(Time(beacon.sent_at())),
            _ => None,
        })
    }
}

#[test]
fn one_beacon_does_not_move_the_clock() {
    let mut boat = Boat::new();
    boat.wait(seconds(5));
    boat.hear_beacon(seconds(9));
    boat.wait(seconds(10));
    assert!(boat.clock().unwrap() < boat.world.now + seconds(1));
}
