//! Closes in on the coarseness that just meets the budget. Samples only estimate it, since they are not steered.

use crate::plan::{COARSEST, FINEST};

/// A coarseness, and the bytes that its steps really took.
#[derive(Clone, Copy)]
pub(crate) struct Trial {
    pub coarseness: f64,
    pub used: f64,
}

/// The latest trial on each side of the budget.
#[derive(Default)]
pub(crate) struct Trials {
    pub under: Option<Trial>,
    pub over: Option<Trial>,
}

impl Trials {
    /// The coarseness at which this many moved weights should take `wanted` bytes.
    pub fn aim_at(&self, wanted: f64, weights: u64) -> f64 {
        match (self.under, self.over) {
            (Some(under), _) if under.used >= wanted => under.coarseness,
            (Some(under), Some(over)) => {
                let share = (wanted - under.used) / (over.used - under.used);
                under.coarseness + share * (over.coarseness - under.coarseness)
            }
            (Some(last), None) | (None, Some(last)) if wanted > 0.0 => {
                // Halving fine steps adds a bit to each weight. Halving very coarse ones multiplies the cost.
                let bits = 8.0 * last.used / weights.max(1) as f64;
                (last.coarseness + (bits + 0.3) * (last.used.max(1.0) / wanted).ln()).clamp(FINEST, COARSEST)
            }
            _ => COARSEST,
        }
    }
}
