//! Which boats a stage adds, and which of their neighbours they are compared with.

use driftnet_base::{BitSet, BoatId, Rng};

use crate::{Lots, Stage};

pub struct Order<'a> {
    /// How many boats are enrolled.
    pub fleet: usize,
    /// How many boats are to be staged in all. The whole fleet makes it the last stage.
    pub size: usize,
    /// Boats that the operator wants in this stage.
    pub pinned: &'a [BoatId],
    pub style: Style,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Style {
    /// The `stage` command: no turns, and no holdback.
    ByHand,
    /// A stage of a rollout. The last one goes in turns, and holds this many boats back.
    Rollout { hold_back: usize },
    /// A few more boats for a stage in doubt.
    Again(Widening),
}

/// The verdict's request for more tosses.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Widening {
    /// How many boats are then staged in all.
    pub size: usize,
    /// The boats among which the doubt lies. Empty if it lies nowhere in particular.
    pub among: BitSet,
}

/// A boat that may be drawn.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub id: BoatId,
    /// Whether shore has heard from it lately. The others are drawn only when these run out.
    pub is_heard: bool,
}

/// What to sign.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cohort {
    /// With every boat of the earlier stages. `None` is everyone.
    pub boats: Option<BitSet>,
    pub lots: Lots,
}

/// The tour has too few boats to fill the stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TooFewBoats;

/// How many boats are in `percent` of a fleet.
pub fn cohort_size(fleet: usize, percent: f64) -> usize {
    // The allowance keeps an exact share such as 1.1% of 1,000 from rounding up to 12.
    ((percent * fleet as f64 / 100.0 - 1e-9).ceil() as usize).max(1)
}

/// How many boats a rollout holds back unless the operator says otherwise.
pub fn default_hold_back(fleet: usize) -> usize {
    if fleet < 60 { 0 } else { (fleet / 50).clamp(6, 32) }
}

/// Draws the next stage of a release that has these `stages` so far.
///
/// The `tour` lists the boats that may be drawn, so that neighbours lie together. No boat may be able to predict `rng`.
pub fn draw(
    _order: &Order,
    _stages: &[Stage],
    _tour: &[Candidate],
    _rng: &mut Rng,
) -> Result<Cohort, TooFewBoats> {
    todo!()
}
