//! The positions and times that stations are told. The seed decides where on Earth the chart lies, and how long a range is.

use std::{
    f64::consts::{PI, SQRT_2, TAU},
    ops::RangeInclusive,
};

use driftnet_node::{Coordinates, EARTH_RADIUS, Position};
use rand::RngExt;

use crate::{
    scenario::{Point, Scenario, Station},
    seed::{Dice, dice},
    units::{MILLISECOND, Micros, SECOND},
};

pub const FIX_EVERY: Micros = SECOND;
/// The root mean square of a fix's distance from the truth, in metres.
const ERROR: f64 = 5.0;
/// A computer whose clock is set by its receiver, with no pulse-per-second wire, is wrong by up to this much either way.
const TIME_ERROR: Micros = 10 * MILLISECOND;
const RANGE_METRES: RangeInclusive<f64> = 2_000.0..=10_000.0;

/// One station's receiver.
pub struct Gnss {
    /// From the Earth's centre to the chart's origin, and the ways east and north from there. Each is one long.
    axes: [[f64; 3]; 3],
    pub range_metres: f64,
    errors: Dice,
    /// How far its computer's time of day is ahead of the run's. Only the differences between stations matter.
    pub time_lead: Micros,
}

impl Gnss {
    /// `None` if the scenario's stations have none.
    pub fn new(scenario: &Scenario, station: Station) -> Option<Self> {
        let mut earth = dice(scenario.seed, "earth", 0);
        let range_metres = earth.random_range(RANGE_METRES);
        let (sin_north, cos_north) = earth.random_range(-1.0..=1.0_f64).asin().sin_cos();
        let (sin_east, cos_east) = earth.random_range(-PI..PI).sin_cos();
        let axes = [
            [cos_north * cos_east, cos_north * sin_east, sin_north],
            [-sin_east, cos_east, 0.0],
            [-sin_north * cos_east, -sin_north * sin_east, cos_north],
        ];
        let errors = dice(scenario.seed, "gnss", station as u64);
        let time_lead = dice(scenario.seed, "time of day", station as u64).random_range(0..=2 * TIME_ERROR);
        scenario.fleet.gnss.then_some(Self { axes, range_metres, errors, time_lead })
    }

    /// What it says when it is truly at this point of the chart. The chart is a plane that touches the globe.
    pub fn fix(&mut self, point: Point) -> Option<Position> {
        // Normal on each axis, by the Box-Muller transform.
        let off = ERROR / SQRT_2 * (-2.0 * (1.0 - self.errors.random::<f64>()).ln()).sqrt();
        let (sin, cos) = (TAU * self.errors.random::<f64>()).sin_cos();
        let way = [
            EARTH_RADIUS,
            point[0] * self.range_metres + off * cos,
            point[1] * self.range_metres + off * sin,
        ];
        let [x, y, z]: [f64; 3] =
            [0, 1, 2].map(|part| (0..3).map(|axis| way[axis] * self.axes[axis][part]).sum());
        Position::new(Coordinates {
            latitude: z.atan2(x.hypot(y)).to_degrees(),
            longitude: y.atan2(x).to_degrees(),
        })
    }
}
