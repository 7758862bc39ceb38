//! The coordinator's estimate of the worst [link](super::link) in steady use, which rounds must suit beside other traffic.
//!
//! It is kept as a ratio, and not as a share of what the coordinator's own listeners hear. Their figures change with the
//! senders around them, and say nothing of a far link. Journal entry 950 has the measurements.

/// Until a figure comes in, the worst link has this share of the coordinator's own ratio.
const ASSUMED: f64 = 0.75;
/// That guess weighs as much as this many figures.
const ASSUMED_FIGURES: u8 = 2;
/// The worst link never counts as less than this share, since any boat can make one up.
const FLOOR: f64 = 0.6;
/// The estimate moves by at least one part in this many of the way to each figure.
const ROUNDS: u8 = 9;

#[derive(Default)]
pub(super) struct WorstLink {
    ratio: Option<f64>,
    /// How many figures have lowered the estimate.
    falls: u8,
}

impl WorstLink {
    /// Takes one round's `figure`. The coordinator's listeners get the share `here` of its symbols.
    pub fn hear(&mut self, figure: f64, here: f64) {
        let (ratio, figure) = (self.ratio(here), bounded(figure, here));
        // The first figures are from the nearest hops only. So a bad one is news, and a good one is not.
        let is_worse = figure < ratio;
        self.falls = self.falls.saturating_add(is_worse.into());
        let parts = if is_worse { self.falls.saturating_add(ASSUMED_FIGURES).min(ROUNDS) } else { ROUNDS };
        self.ratio = Some(ratio + (figure - ratio) / f64::from(parts));
    }

    pub fn ratio(&self, here: f64) -> f64 {
        bounded(self.ratio.unwrap_or(ASSUMED * here), here)
    }
}

fn bounded(ratio: f64, here: f64) -> f64 {
    ratio.clamp(FLOOR * here, here)
}
