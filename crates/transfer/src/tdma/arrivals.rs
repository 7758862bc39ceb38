//! What a listener can measure of each sender's run of symbols. A sender numbers its symbols in order, so gaps are losses.

use std::time::Duration;

use driftnet_base::{BoatId, ChunkId, Recent, Time};

use super::timers;

/// With more senders than this at once, none of them is heard well.
const MAX_RUNS: usize = 4;
/// A symbol this far from the last one belongs to another run.
const MAX_LEAP: i32 = 600;
/// A run is steady once this much of it is heard: more than a boat with a tenth of the air can send.
const STEADY: u32 = 4;
const STEADY_DELIVERY: f64 = 0.15;
/// Enough to time a batch.
const ARRIVALS_KEPT: usize = 64;

#[derive(Default)]
pub(super) struct Arrivals(Vec<SymbolRun>);

pub(super) struct SymbolRun {
    pub sender: BoatId,
    /// The chunk that its latest symbol helps with. A symbol that XORs two chunks which this boat lacks helps with none.
    pub chunk: Option<ChunkId>,
    pub heard: u32,
    pub heard_at: Time,
    /// The number of the furthest symbol, and its place in the run.
    furthest: (u16, i32),
    arrivals: Recent<(i32, Time), ARRIVALS_KEPT>,
}

impl Arrivals {
    /// Returns whether the symbol leads a run that has been going steadily, as no replayed one does.
    pub fn heard(
        &mut self,
        now: Time,
        sender: BoatId,
        chunk: Option<ChunkId>,
        number: u16,
        code_length: u16,
    ) -> bool {
        let length = i32::from(code_length);
        let leap = |run: &SymbolRun| {
            (i32::from(number) - i32::from(run.furthest.0) + length / 2).rem_euclid(length) - length / 2
        };
        let goes_on = |b: &SymbolRun| {
            b.sender == sender && now - b.heard_at < timers::RUN_TIMEOUT && (-64..MAX_LEAP).contains(&leap(b))
        };
        if self
            .of(sender)
            .is_some_and(|b| b.is_steady() && now - b.heard_at < timers::RUN_LIVE_GAP && !goes_on(b))
        {
            return false;
        }
        let at = self.0.iter().position(goes_on).unwrap_or_else(|| {
            self.0.retain(|run| run.sender != sender);
            self.0.sort_by_key(|run| std::cmp::Reverse(run.heard_at));
            self.0.truncate(MAX_RUNS - 1);
            let arrivals = Recent::default();
            self.0.push(SymbolRun {
                sender,
                chunk,
                heard: 0,
                heard_at: now,
                furthest: (number, 0),
                arrivals,
            });
            self.0.len() - 1
        });
        let run = &mut self.0[at];
        let place = run.furthest.1 + leap(run);
        if place > run.furthest.1 {
            run.furthest = (number, place);
            run.chunk = chunk;
        }
        run.heard += 1;
        run.heard_at = now;
        run.arrivals.push((place, now));
        place == run.furthest.1 && run.is_steady()
    }

    pub fn of(&self, sender: BoatId) -> Option<&SymbolRun> {
        self.0.iter().find(|run| run.sender == sender)
    }

    pub fn all(&self) -> &[SymbolRun] {
        &self.0
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}

impl SymbolRun {
    pub fn is_steady(&self) -> bool {
        self.heard >= STEADY && self.delivery() > STEADY_DELIVERY
    }

    /// How many symbols were sent while we listened.
    pub fn span(&self) -> u32 {
        self.furthest.1 as u32 + 1
    }

    pub fn delivery(&self) -> f64 {
        (f64::from(self.heard) / f64::from(self.span())).min(1.0)
    }

    /// The mean time from one symbol that was heard to the next, lately. `None` while the run is short.
    pub fn pace(&self) -> Option<Duration> {
        let &(_, oldest) = self.arrivals.get(ARRIVALS_KEPT - 1)?;
        Some((self.heard_at - oldest) / ARRIVALS_KEPT as u32)
    }

    /// The microseconds from one symbol to the next, fitted by least squares to the `count` that end at `last`.
    pub fn spacing(&self, last: u16, count: u8) -> Option<f64> {
        let end = self.furthest.1 + i32::from(last) - i32::from(self.furthest.0);
        let batch = self.arrivals.iter().filter(|(place, _)| (0..count.into()).contains(&(end - place)));
        let points: Vec<_> =
            batch.map(|&(place, at)| (f64::from(place), -(self.heard_at - at).as_secs_f64())).collect();
        let n = points.len() as f64;
        let (x, y) = points.iter().fold((0.0, 0.0), |sum, point| (sum.0 + point.0 / n, sum.1 + point.1 / n));
        let spread: f64 = points.iter().map(|point| (point.0 - x).powi(2)).sum();
        let slope = points.iter().map(|point| (point.0 - x) * (point.1 - y)).sum::<f64>() / spread;
        // A quarter of the spread that the whole batch would have.
        (spread > f64::from(count).powi(3) / 48.0).then_some(slope * 1e6)
    }
}
