//! The channel with `propagation = "physical"`: power falls with distance, and the powers of all senders add up.
//!
//! Invariant: a station's `total` is exactly the sum of the powers there of the frames on the air. Powers are
//! integers, and a sender's row of them is worked out anew only as its frame starts, so an end undoes a start.

use rand::RngExt;

use super::Medium;
use crate::{
    scenario::{Scenario, Station},
    seed::dice,
    units::Micros,
};

/// In parts of [`UNIT`].
type Power = u64;

/// The power of a sender one range away.
const UNIT: f64 = 65_536.0;
/// The power of a sender 0.003 ranges away. Nearer ones count as no stronger, so that the sums cannot overflow.
const STRONGEST: f64 = 1e10 * UNIT;
const NOISE: f64 = 0.07 * UNIT;
/// How many times stronger than all else a frame must stay: 4 dB.
const CAPTURE_RATIO: f64 = 2.5;

pub(super) struct Physical {
    /// By sender.
    rows: Vec<Row>,
    /// The frames on the air: when each ends, and its sender. The last to end comes first.
    on_air: Vec<(Micros, Station)>,
    total: Vec<Power>,
    /// The sender whose frame began clear at each station. No two frames can both be clear.
    locked_on: Vec<Option<Station>>,
    /// The highest `total` since that frame began.
    peak: Vec<Power>,
    sending: Vec<bool>,
    /// The least `total` that pauses a backoff.
    busy: Power,
}

struct Row {
    /// The fixed factor on this sender's power at each station.
    shadowing: Vec<f32>,
    power: Vec<Power>,
    /// The [`Medium::placings`] that `power` is from.
    placing: u64,
}

impl Physical {
    pub fn new(scenario: &Scenario) -> Self {
        let (stations, radio) = (scenario.chart.stations().len(), &scenario.radio);
        let row = || Row { shadowing: vec![1.0; stations], power: vec![0; stations], placing: 0 };
        let mut rows: Vec<Row> = (0..stations).map(|_| row()).collect();
        let mut dice = dice(scenario.seed, "shadowing", 0);
        for (a, b) in (0..stations).flat_map(|a| (0..a).map(move |b| (a, b))) {
            let decibels = radio.shadowing * dice.random_range(-1.0..=1.0);
            let factor = 10f64.powf(decibels / 10.0) as f32;
            (rows[a].shadowing[b], rows[b].shadowing[a]) = (factor, factor);
        }
        Self {
            rows,
            on_air: Vec::new(),
            total: vec![0; stations],
            locked_on: vec![None; stations],
            peak: vec![0; stations],
            sending: vec![false; stations],
            busy: ((UNIT / radio.sense.powi(4)).round() as Power).max(1),
        }
    }

    pub fn start(&mut self, medium: &Medium, from: Station, until: Micros) {
        let power = self.rows[from].refresh(medium, from);
        for ((total, peak), power) in self.total.iter_mut().zip(&mut self.peak).zip(power) {
            *total += power;
            *peak = (*peak).max(*total);
        }
        (self.sending[from], self.locked_on[from]) = (true, None);
        for &to in &medium.hearers[from] {
            if !self.sending[to] && is_clear(power[to], self.total[to]) {
                (self.locked_on[to], self.peak[to]) = (Some(from), self.total[to]);
            } else {
                self.locked_on[to].take_if(|earlier| *earlier == from);
            }
        }
        self.on_air.insert(self.on_air.partition_point(|&(ends, _)| ends > until), (until, from));
    }

    pub fn end(&mut self, from: Station) {
        self.total.iter_mut().zip(&self.rows[from].power).for_each(|(total, power)| *total -= power);
        self.on_air.retain(|&(_, sender)| sender != from);
        self.sending[from] = false;
    }

    /// Whether the frame that `from` has just ended was clear at `to` from its start to its end.
    pub fn was_heard(&self, from: Station, to: Station) -> bool {
        self.locked_on[to] == Some(from) && is_clear(self.rows[from].power[to], self.peak[to])
    }

    /// If the station senses the channel busy, when that will end unless another frame starts.
    pub fn busy_until(&self, station: Station) -> Option<Micros> {
        if self.total[station] < self.busy {
            return None;
        }
        let mut lasting = 0;
        self.on_air.iter().find_map(|&(ends, sender)| {
            lasting += self.rows[sender].power[station];
            (lasting >= self.busy).then_some(ends)
        })
    }
}

impl Row {
    fn refresh(&mut self, medium: &Medium, from: Station) -> &[Power] {
        if std::mem::replace(&mut self.placing, medium.placings) != medium.placings {
            for (to, (power, &factor)) in self.power.iter_mut().zip(&self.shadowing).enumerate() {
                let exact = UNIT * f64::from(factor) / medium.sea.square_distance(from, to).powi(2);
                *power = if to == from { 0 } else { (exact.min(STRONGEST) + 0.5) as Power };
            }
        }
        &self.power
    }
}

/// `total` includes the frame's own `power`.
fn is_clear(power: Power, total: Power) -> bool {
    power as f64 >= CAPTURE_RATIO * (NOISE + total.saturating_sub(power) as f64)
}
