//! Where the stations are, and who is cut off from whom.

use std::{collections::BTreeMap, f64::consts::TAU, ops::Range};

use rand::RngExt;

use crate::{
    scenario::{Point, Scenario, Station},
    seed::Dice,
    units::{HOUR, MILLISECOND, Micros, SECOND},
};

/// How far a drifting boat may stray from its position, in ranges.
const DRIFT_RADIUS: f64 = 0.5;
/// Rounding must not part boats that the file puts exactly one range apart.
const ROUNDING: f64 = 1e-9;
/// How often moving boats are placed anew. A boat that crosses a range in a minute goes 0.002 in one step.
const SAILING_STEP: Micros = 100 * MILLISECOND;
/// How often boats are placed anew when they only drift, which is a hundred times slower than sailing.
const DRIFTING_STEP: Micros = SECOND;

pub(super) struct Sea {
    /// Each station's position, moves included and drift aside.
    anchors: Vec<Point>,
    wanderers: Vec<Wanderer>,
    /// Anchor and drift together.
    points: Vec<Point>,
    voyages: Vec<Voyage>,
    /// Zero is the side that no cut has named.
    sides: Vec<usize>,
    is_off: Vec<bool>,
    /// Whether each station has this radio at all.
    is_fitted: Vec<bool>,
    /// In the unit of the positions. Every distance that leaves this file is in ranges.
    range: f64,
    /// Stations hear each other only if these are equal. It is their side, or a number of its own for a radio that is off.
    circles: Vec<usize>,
    /// Ranges an hour.
    drift: f64,
    /// Only these drift.
    boats: Range<Station>,
    placed_at: Micros,
    dice: Dice,
}

/// Heads for a random point near its anchor, and on reaching it picks another.
#[derive(Clone, Copy, Default)]
struct Wanderer {
    offset: Point,
    goal: Point,
}

struct Voyage {
    stations: Vec<Station>,
    /// The way still to go.
    by: Point,
    ends: Micros,
}

impl Sea {
    pub fn new(scenario: &Scenario, dice: Dice) -> Self {
        let (chart, carriers) = (&scenario.chart, scenario.carriers(&scenario.radio));
        let anchors = chart.points();
        let (wanderers, sides) = (vec![Wanderer::default(); anchors.len()], vec![0; anchors.len()]);
        let mut sea = Self {
            points: anchors.clone(),
            anchors,
            wanderers,
            voyages: Vec::new(),
            is_off: vec![false; sides.len()],
            circles: sides.clone(),
            sides,
            is_fitted: chart.stations().map(|station| carriers.contains(&station)).collect(),
            range: scenario.radio.range(),
            drift: scenario.fleet.drift,
            boats: chart.boats(),
            placed_at: 0,
            dice,
        };
        sea.redraw_circles();
        sea
    }

    pub fn cut(&mut self, stations: &[Station]) {
        let unused = self.sides.iter().max().map_or(0, |side| side + 1);
        // Shifting each side by the same amount keeps apart those that earlier cuts had parted.
        stations.iter().for_each(|&station| self.sides[station] += unused);
        let mut renumbered = BTreeMap::from([(0, 0)]);
        for side in &mut self.sides {
            let next = renumbered.len();
            *side = *renumbered.entry(*side).or_insert(next);
        }
        self.redraw_circles();
    }

    pub fn heal(&mut self, stations: &[Station]) {
        stations.iter().for_each(|&station| self.sides[station] = 0);
        self.redraw_circles();
    }

    pub fn switch(&mut self, stations: &[Station], is_on: bool) {
        stations.iter().for_each(|&station| self.is_off[station] = !is_on);
        self.redraw_circles();
    }

    pub fn is_off(&self, station: Station) -> bool {
        self.is_off[station] || !self.is_fitted[station]
    }

    fn redraw_circles(&mut self) {
        for (station, circle) in self.circles.iter_mut().enumerate() {
            let is_off = self.is_off[station] || !self.is_fitted[station];
            *circle = if is_off { usize::MAX - station } else { self.sides[station] };
        }
    }

    pub fn is_cut(&self, station: Station) -> bool {
        self.sides[station] != 0
    }

    pub fn sail(&mut self, now: Micros, stations: &[Station], by: Point, over: Micros) {
        self.place(now);
        self.voyages.push(Voyage { stations: stations.to_vec(), by, ends: now + over });
        self.place(now);
    }

    /// For a sea in which nothing sails or drifts by itself.
    pub fn put(&mut self, points: Vec<Point>) {
        self.points = points;
    }

    pub fn points(&self) -> &[Point] {
        &self.points
    }

    /// When the positions will next be out of date.
    pub fn stale_at(&self) -> Micros {
        match self.voyages.iter().map(|voyage| voyage.ends).min() {
            Some(ends) => ends.min(self.placed_at + SAILING_STEP),
            None if self.drift > 0.0 => self.placed_at + DRIFTING_STEP,
            None => Micros::MAX,
        }
    }

    pub fn place(&mut self, now: Micros) {
        let before = std::mem::replace(&mut self.placed_at, now);
        for Voyage { stations, by, ends } in &mut self.voyages {
            let share = if now >= *ends { 1.0 } else { (now - before) as f64 / (*ends - before) as f64 };
            stations
                .iter()
                .for_each(|&station| self.anchors[station] = shifted(self.anchors[station], *by, share));
            *by = shifted(*by, *by, -share);
        }
        self.voyages.retain(|voyage| voyage.ends > now);
        let way = self.drift * (now - before) as f64 / HOUR as f64;
        self.wanderers[self.boats.clone()].iter_mut().for_each(|boat| boat.wander(way, &mut self.dice));
        let points =
            self.anchors.iter().zip(&self.wanderers).map(|(&at, boat)| shifted(at, boat.offset, 1.0));
        self.points = points.collect();
    }

    /// Whether two different stations are at most `range` apart and not cut off from each other.
    #[inline]
    pub fn are_within(&self, range: f64, a: Station, b: Station) -> bool {
        self.square_distance(a, b) <= (range + ROUNDING).powi(2) && a != b
    }

    /// Infinite across a cut, and to a radio that is off.
    #[inline]
    pub fn square_distance(&self, a: Station, b: Station) -> f64 {
        let [east, north] = shifted(self.points[a], self.points[b], -1.0);
        if self.circles[a] == self.circles[b] {
            (east * east + north * north) / (self.range * self.range)
        } else {
            f64::INFINITY
        }
    }

    /// For each station, in rising order, the others that it is within `range` of.
    pub fn within(&self, range: f64) -> Vec<Vec<Station>> {
        let x = |station: Station| self.points[station][0];
        let mut west_to_east = Vec::from_iter(0..self.points.len());
        west_to_east.sort_by(|&a, &b| x(a).total_cmp(&x(b)));

        let mut near = vec![Vec::new(); west_to_east.len()];
        for (rank, &a) in west_to_east.iter().enumerate() {
            for &b in west_to_east[rank + 1..]
                .iter()
                .take_while(|&&b| x(b) - x(a) <= (range + ROUNDING) * self.range)
            {
                if self.are_within(range, a, b) {
                    near[a].push(b);
                    near[b].push(a);
                }
            }
        }
        near.iter_mut().for_each(|others| others.sort_unstable());
        near
    }
}

impl Wanderer {
    fn wander(&mut self, mut way: f64, dice: &mut Dice) {
        while way > 0.0 {
            let ahead = shifted(self.goal, self.offset, -1.0);
            let distance = ahead[0].hypot(ahead[1]);
            if distance > way {
                self.offset = shifted(self.offset, ahead, way / distance);
                return;
            }
            way -= distance;
            let (radius, angle) = (DRIFT_RADIUS * dice.random::<f64>().sqrt(), TAU * dice.random::<f64>());
            *self = Self { offset: self.goal, goal: [radius * angle.cos(), radius * angle.sin()] };
        }
    }
}

#[inline]
fn shifted(point: Point, by: Point, times: f64) -> Point {
    [point[0] + by[0] * times, point[1] + by[1] * times]
}
