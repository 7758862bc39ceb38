//! The time that a central scheduler, which knows everything for free, takes to bring a release to the last boat.
//!
//! The yardstick tells a hard fleet from a weak protocol. It is no lower bound: it is what one good scheduler achieves. Time
//! passes in slots long enough for one chunk. Before each slot the scheduler works out the `demand`, has a
//! `search` pick the senders, and then plays the slot frame by frame with random losses.
//!
//! The yardstick always moves 45 MB, and scales the time to the scenario's delta. It knows nothing of fades, drift, shadowing,
//! latency, a cap or events. Deadlines are set from it, so its constants are part of its definition: do not tune them.
//! It leaves other traffic that traffic's share of the time, everywhere at once, and meets none of it.
//!
//! A further channel that all boats have, and that reaches as many as the first, takes the share of the delta that it can
//! bring in the same time. No other radio counts.

mod demand;
mod network;
mod search;

use anyhow::{Context, Result, bail, ensure};
use rand::RngExt;

use self::{
    demand::Demand,
    network::{Air, Link, Network, Rules},
};
use crate::{
    radio::MAX_DATAGRAM,
    scenario::{Point, RadioKind, RadioSettings, SHORE, Scenario, Station},
    seed::{Dice, dice},
    units::seconds,
};

/// Raise this when the scheduler changes, so that answers that were kept are worked out again.
const REVISION: u32 = 1;
const BYTES: f64 = 45e6;
const CHUNKS: usize = 78;
/// The symbols that decode a chunk. Each carries 1,436 bytes.
const SYMBOLS: u16 = 402;
/// A slot has frames to spare for a listener whose losses are this many standard deviations over the mean.
const SIGMAS: f64 = 2.5;
/// The gap between slots, in frames.
const GUARD: f64 = 0.5;
/// One slot of a backoff, in seconds.
const BACKOFF_SLOT: f64 = 20e-6;
/// About fifteen times what a fleet that fits the brief needs.
const MOST_SLOTS: usize = 4000;

/// For each chunk, the symbols that a station still needs.
type Missing = [u16; CHUNKS];

/// All that the yardstick of a scenario depends on.
#[derive(Debug)]
pub struct Job {
    points: Vec<Point>,
    rules: Rules,
    /// The seconds that a full frame and its mean backoff take, with other traffic's part of the time.
    frame: f64,
    bytes: u64,
    /// The same job on each further channel that all boats have.
    further: Vec<Job>,
}

impl Job {
    /// To deliver the scenario's first release.
    pub fn new(scenario: &Scenario) -> Result<Self> {
        let is_everywhere =
            |it: &RadioSettings| scenario.carriers(it).len() == scenario.chart.stations().len();
        let counts =
            |it: &&RadioSettings| it.kind == RadioKind::Channel && it.loss.0 < 1.0 && is_everywhere(it);
        let further = scenario.radios.values().filter(counts).map(|it| Self::on(scenario, it));
        Ok(Self { further: further.collect::<Result<_>>()?, ..Self::on(scenario, &scenario.radio)? })
    }

    fn on(scenario: &Scenario, radio: &RadioSettings) -> Result<Self> {
        ensure!(radio.kind == RadioKind::Channel, "only a scenario on a channel has a yardstick");
        ensure!(radio.loss.0 < 1.0, "a radio that loses every frame has no yardstick");
        let frame = seconds(radio.airtime(MAX_DATAGRAM)) + BACKOFF_SLOT * (radio.window - 1) as f64 / 2.0;
        Ok(Self {
            points: scenario
                .chart
                .points()
                .into_iter()
                .map(|point| point.map(|it| it / radio.range()))
                .collect(),
            rules: Rules::new(radio),
            frame: frame / (1.0 - radio.other_traffic.share.0),
            bytes: scenario.releases().next().context("the scenario publishes nothing")?.delta.0,
            further: Vec::new(),
        })
    }

    /// Equal for jobs that have the same answer.
    pub fn fingerprint(&self) -> blake3::Hash {
        blake3::hash(format!("{REVISION} {self:?}").as_bytes())
    }

    /// Boats that shore cannot reach are left out.
    pub fn seconds(&self) -> Result<f64> {
        let (first, reached) = self.alone()?;
        self.further.iter().try_fold(first, |so_far, job| {
            let (own, reaches) = job.alone()?;
            Ok(if reaches < reached { so_far } else { so_far * own / (so_far + own) })
        })
    }

    /// The seconds that one radio takes by itself, and how many stations it reaches.
    fn alone(&self) -> Result<(f64, usize)> {
        let mut dice = dice(0, "the yardstick", 0);
        let network = Network::new(&self.points, self.rules, &mut dice);
        let (symbols, loss) = (f64::from(SYMBOLS), self.rules.loss);
        let slot = ((symbols + SIGMAS * (symbols * loss).sqrt()) / (1.0 - loss)).ceil() as usize;
        let importance = demand::importance(&network);
        let mut missing = vec![[SYMBOLS; CHUNKS]; network.size()];
        missing[SHORE] = [0; CHUNKS];
        for slots_before in 0..MOST_SLOTS {
            let demand = Demand::new(&network, &missing, &importance);
            let air = search::best_senders(&network, &demand, &mut dice);
            let turns = air
                .senders()
                .iter()
                .map(|&sender| send(sender, slot, &air, &demand, &mut missing, &mut dice));
            let used = turns.max().unwrap_or(0);
            if missing.iter().all(|missing| *missing == [0; CHUNKS]) {
                let frames = slots_before as f64 * (slot as f64 + GUARD) + used as f64;
                return Ok((frames * self.frame * self.bytes as f64 / BYTES, network.size()));
            }
        }
        bail!("the scheduler had not finished after {MOST_SLOTS} slots")
    }
}

/// Plays one sender's slot, and returns the frames that it used. It goes on to its next best chunk as soon as all
/// its listeners have the one that it is sending.
fn send(
    sender: Station,
    slot: usize,
    air: &Air,
    demand: &Demand,
    missing: &mut [Missing],
    dice: &mut Dice,
) -> usize {
    let mut frames = 0;
    for chunk in demand.best_first(sender, air) {
        let mut listeners: Vec<&Link> = air.clear_links(sender).collect();
        while frames < slot {
            listeners.retain(|link| missing[link.to][chunk] > 0);
            if listeners.is_empty() {
                break;
            }
            for link in &listeners {
                missing[link.to][chunk] -= u16::from(dice.random::<f32>() < link.delivery);
            }
            frames += 1;
        }
    }
    frames
}
