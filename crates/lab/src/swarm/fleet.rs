//! A random fleet on a random radio.

use std::{f64::consts::TAU, ops::Range};

use rand::{RngExt, seq::IndexedRandom};

use crate::seed::Dice;

/// One draw in so many has more boats, and deltas long enough for a channel to start a TDMA schedule.
const BIG: u32 = 12;

pub struct Fleet {
    pub boats: usize,
    /// More boats, to be captured. The others are connected without them.
    pub pirates: usize,
    /// Hulls that are on the roster only to carry a clone, and so never speak in their own names.
    pub spare_hulls: usize,
    /// In kB.
    pub deltas: Range<u64>,
    /// In kB.
    pub model: u64,
    pub kind: &'static str,
    pub mbps: u32,
    pub loss: f64,
    /// The cap, or one.
    pub share: f64,
    pub drifts: bool,
    /// The rest of `[fleet]`.
    pub stations: String,
    /// All of `[radio]`.
    pub radio: String,
    pub positions: String,
    /// Whether its story may have the faults and tactics that came later.
    pub is_wide: bool,
}

impl Fleet {
    pub fn is_crowd(&self) -> bool {
        self.boats >= 100
    }

    pub fn draw(dice: &mut Dice) -> Self {
        let (boats, deltas, model) = if dice.random_ratio(1, BIG) {
            (dice.random_range(10..30), 1000..4000, 5000)
        } else {
            (dice.random_range(2..10), 1..200, pick(dice, &[200, 600, 2500]))
        };
        let kind = pick(dice, &["channel", "links"]);
        let pirates = pick(dice, &[0, 0, 0, 1, 1, 2]);
        let loss = pick(dice, &[0.0, 0.1, 0.2, 0.2, 0.3, 0.4]);
        // Drift cannot be healed, so boats that drift start close enough to stay in reach for a hundred minutes.
        let (drift, gap) = pick(dice, &[(0.0, 0.95), (0.0, 0.95), (0.0, 0.95), (0.0, 0.95), (0.15, 0.5)]);
        let stations = [
            // The slowest takes as long over the largest model as a real disk over a real one.
            format!("disk = '{}MB/s'", pick(dice, &[1, 10, 100])),
            format!("keep.deltas = {}", pick(dice, &[1, 2, 12, 12])),
            format!("clock_ppm = {}", pick(dice, &[0, 50, 50, 200])),
            format!("drift = {drift}"),
        ];
        let mbps = pick(dice, &[1, 2, 2, 5]);
        let radio = [
            format!("kind = '{kind}'"),
            format!("rate = '{mbps}Mbps'"),
            format!("loss = {loss}"),
            format!("loss_spread = {}", pick(dice, &[0.0, loss / 2.0])),
            format!("loss_burst = '{}ms'", pick(dice, &[0, 0, 100, 1000])),
            format!("latency = '{}ms'", pick(dice, &[5, 20, 20, 100])),
            format!("jitter = '{}ms'", pick(dice, &[0, 10, 10, 50])),
            format!("corrupt = {}", pick(dice, &[0.0, 0.0, 0.02])),
            format!("sense = {}", pick(dice, &[1.0, 1.0, 1.5, 2.0])),
            format!("preamble = '{}us'", pick(dice, &[20, 100, 100, 386])),
            format!("window = {}", pick(dice, &[8, 16, 16, 32])),
        ];
        Self {
            boats,
            pirates,
            spare_hulls: 0,
            deltas,
            model,
            kind,
            mbps,
            loss,
            share: 1.0,
            drifts: drift > 0.0,
            stations: stations.join("\n") + "\n",
            radio: radio.join("\n") + "\n",
            positions: positions(boats, pirates, gap, dice),
            is_wide: false,
        }
    }
}

/// Each boat is within `gap` of one of the few before it, so the fleet is connected: a line, a crowd, or in between.
/// The later half are the group `far`.
fn positions(boats: usize, pirates: usize, gap: f64, dice: &mut Dice) -> String {
    let (mut points, mut rows) = (vec![(0.0, 0.0)], "name,x,y,group\nshore,0,0,shore\n".to_owned());
    let (reach, turn) = (pick(dice, &[1, 3, boats]), pick(dice, &[TAU / 4.0, TAU]));
    for boat in 1..=boats {
        let (x, y): (f64, f64) = pick(dice, &points[boat.saturating_sub(reach)..]);
        let (distance, bearing) = (dice.random_range(0.2..gap), dice.random_range(0.0..turn));
        let (x, y) = (x + distance * bearing.cos(), y + distance * bearing.sin());
        points.push((x, y));
        rows += &format!("boat{boat},{x:.3},{y:.3},{}\n", if boat > boats / 2 { "far" } else { "near" });
    }
    for pirate in 1..=pirates {
        let (x, y) = pick(dice, &points);
        rows += &format!("pirate{pirate},{:.3},{y:.3},pirates\n", x + dice.random_range(-0.9..0.9));
    }
    rows
}

pub fn pick<T: Copy>(dice: &mut Dice, choices: &[T]) -> T {
    *choices.choose(dice).expect("there is a choice")
}
