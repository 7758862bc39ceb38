use driftnet_base::{Coordinates, EARTH_RADIUS, Position, Rng, UNREACHABLE};

use super::*;
use crate::tdma::testing::World;

const RANGE_METRES: f64 = 5000.0;

/// Places in radio ranges from shore, which is the first. A boat's number is its place in the list.
struct Fleet(Vec<[f64; 2]>);

impl Fleet {
    fn new(boats: impl IntoIterator<Item = [f64; 2]>) -> Self {
        Self([[0.0, 0.0]].into_iter().chain(boats).collect())
    }

    fn chain(boats: u8) -> Self {
        Self::new((1..=boats).map(|hop| [0.9 * f64::from(hop), 0.0]))
    }

    /// Two boats in range of shore lead to a crowd that is too wide for one sender, with a chain beyond it.
    fn harbour(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let crowd = Vec::from_iter((0..80).map(|_| [1.3 + 1.4 * rng.f64(), 1.4 * rng.f64() - 0.7]));
        Self::new([[0.9, 0.1], [0.9, -0.1], [3.3, 0.0], [4.2, 0.0], [5.1, 0.0]].into_iter().chain(crowd))
    }

    /// Two chains leave a crowd of 600, and only one of its boats reaches both.
    fn fork() -> Self {
        let mut rng = Rng::with_seed(1);
        let sides = [0.3, -0.4].into_iter().cycle().take(600);
        let crowd = sides.map(|side| [1.7 + 0.1 * rng.f64(), side + 0.1 * rng.f64()]);
        Self::new(
            [[0.9, 0.0], [1.8, 0.0], [2.2, 0.8], [2.2, -0.8], [2.7, 1.5], [2.7, -1.5]]
                .into_iter()
                .chain(crowd),
        )
    }

    fn in_range(&self, of: usize) -> impl Iterator<Item = usize> {
        let [x, y] = self.0[of];
        (0..self.0.len()).filter(move |&it| it != of && (self.0[it][0] - x).hypot(self.0[it][1] - y) <= 1.0)
    }

    /// What the boats would report.
    fn map(&self) -> Vec<Whereabouts> {
        let mut hops = vec![UNREACHABLE; self.0.len()];
        hops[0] = 0;
        for station in (0..self.0.len()).cycle().take(10 * self.0.len()) {
            hops[station] = self.in_range(station).map(|it| hops[it] + 1).fold(hops[station], u8::min);
        }
        let report = |boat: usize| {
            let [longitude, latitude] =
                self.0[boat].map(|it| (it * RANGE_METRES / EARTH_RADIUS).to_degrees());
            let nearer = self.in_range(boat).filter(|&it| hops[it] < hops[boat]);
            Whereabouts {
                boat: BoatId(boat as u16),
                position: Position::new(Coordinates { latitude, longitude }),
                hops: hops[boat],
                neighbours: nearer.take(3).map(|it| BoatId(it as u16)).collect(),
            }
        };
        (1..self.0.len()).map(report).collect()
    }

    fn shore(&self) -> World {
        let mut shore = World::new(0);
        self.in_range(0).for_each(|it| shore.neighbours.greeted(shore.now, BoatId(it as u16), 0));
        shore
    }

    /// Shore's timetable from this map, or why there was no search.
    fn plan(&self, map: Vec<Whereabouts>) -> Result<Timetable, &'static str> {
        let (mut shore, mut planner) = (self.shore(), Planner { map: map.into(), ..Planner::default() });
        planner.start(&mut shore.cx(), false);
        while planner.deadline() < Time::NEVER {
            planner.poll(planner.deadline());
        }
        planner.finish(7).ok_or_else(|| shore.counters.keys().next().unwrap().1)
    }

    /// Whether a chunk reaches every boat while all the senders keep to the timetable.
    fn is_served_by(&self, timetable: &Timetable) -> bool {
        let mut has_it = Vec::from_iter((0..self.0.len()).map(|station| station == 0));
        for phase in (0..3).cycle().take(30) {
            let (had_it, sends) =
                (has_it.clone(), |it: &usize| timetable.phase_of(BoatId(*it as u16)) == Some(phase));
            for boat in (0..self.0.len()).filter(|it| !sends(it)) {
                has_it[boat] |=
                    matches!(Vec::from_iter(self.in_range(boat).filter(sends))[..], [only] if had_it[only]);
            }
        }
        has_it.into_iter().all(|it| it)
    }
}

#[test]
fn a_chain_sends_from_every_third_hop_and_its_last_boat_does_not_send() {
    let fleet = Fleet::chain(6);
    let mut senders = fleet.plan(fleet.map()).unwrap().senders;
    senders.iter_mut().for_each(|it| it.sort());
    assert_eq!(senders, [[0, 3], [1, 4], [2, 5]].map(|it| it.map(BoatId)));
}

#[test]
fn a_timetable_brings_a_chunk_to_every_boat() {
    for fleet in (1..=5).map(Fleet::harbour) {
        assert!(fleet.is_served_by(&fleet.plan(fleet.map()).unwrap()));
    }
}

#[test]
fn the_one_boat_that_can_feed_two_chains_is_found_in_fewer_tries_than_its_crowd_has_boats() {
    let fleet = Fleet::fork();
    let mut search = Search::new(Links::new(BoatId::SHORE, &fleet.shore().neighbours, &fleet.map()).unwrap());
    (0..500).for_each(|_| search.step());
    assert!(fleet.is_served_by(&Timetable { tag: 0, senders: search.best().unwrap() }));
}

#[test]
fn a_map_counts_although_a_third_of_the_boats_reported_before_they_knew_their_shortest_way() {
    let (fleet, mut map) = (Fleet::harbour(1), Fleet::harbour(1).map());
    map.iter_mut().step_by(3).for_each(|it| it.hops += 1);
    assert!(fleet.is_served_by(&fleet.plan(map).unwrap()));
}

#[test]
fn a_wide_fleet_gets_none() {
    let fleet = Fleet::new((0..81).map(|n| [0.5 + 0.45 * f64::from(n / 9), 0.45 * f64::from(n % 9) - 1.8]));
    assert_eq!(fleet.plan(fleet.map()), Err("fleet_is_wide"));
}

#[test]
fn a_fleet_that_needs_four_rounds_a_chunk_gets_none() {
    // Boats 2 and 3 hear each other and their feeder, and each is the only way to a chain. Boat 1 must also hear shore.
    let fleet = Fleet::new([
        [0.9, 0.0],
        [1.6, 0.45],
        [1.6, -0.45],
        [1.75, 1.4],
        [1.75, -1.4],
        [1.75, 2.3],
        [1.75, -2.3],
    ]);
    assert_eq!(fleet.plan(fleet.map()), Err("sought"));
}

#[test]
fn a_map_does_not_count_if_a_tenth_of_the_boats_have_no_position_or_links_do_not_follow_distance() {
    let fleet = Fleet::harbour(1);
    let mut unplaced = fleet.map();
    unplaced.iter_mut().rev().take(9).for_each(|it| it.position = None);
    let mut far_heard = fleet.map();
    far_heard.iter_mut().rev().take(20).for_each(|it| it.neighbours.push(BoatId(4)));
    assert_eq!([unplaced, far_heard].map(|map| fleet.plan(map)), [const { Err("map_does_not_fit") }; 2]);
}

#[test]
fn one_false_link_does_not_spoil_a_map() {
    let (fleet, mut map) = (Fleet::harbour(1), Fleet::harbour(1).map());
    map[0].neighbours.push(BoatId(5));
    assert_eq!(fleet.plan(map), Ok(fleet.plan(fleet.map()).unwrap()));
}

#[test]
fn a_timetable_may_not_make_delegates_of_a_crowd() {
    let mut neighbours = Neighbours::new(BoatId(999));
    (1..=50).for_each(|boat| neighbours.greeted(Time(0), BoatId(boat), 0));
    let is_credible = |boats: std::ops::Range<u16>| {
        Timetable { tag: 0, senders: [boats.map(BoatId).collect(), vec![], vec![]] }.is_credible(&neighbours)
    };
    assert_eq!([40..100, 20..100, 100..300].map(is_credible), [true, false, false]);
}
