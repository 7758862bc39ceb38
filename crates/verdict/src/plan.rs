//! What a signed stage says about how it is judged.

use std::time::Duration;

use driftnet_base::{BitSet, BoatId};
use serde::{Deserialize, Serialize};

/// Each metric adds about 30 bytes to every report.
pub const MOST_METRICS: usize = 4;
const LONGEST_NAME: usize = 32;

/// Seconds on shore's clock. Boats learn it from shore's signed lists, and use it only to line up their measurements.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Clock(pub u32);

/// The part of a signed stage that the verdict reads.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// Orders the stages of a release, and names the baseline that each boat takes when it hears of this one.
    pub signed_at: Clock,
    /// How long the boats of this stage must run the version before it passes.
    pub soak_s: u32,
    pub metrics: Vec<Metric>,
    /// Whether a boat whose own scores have fallen may try its previous version.
    pub step_back: bool,
    pub lots: Lots,
}

/// A number that `health` prints.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Metric {
    pub name: String,
    pub better: Better,
    /// The smallest change for the worse that matters, in the metric's own unit.
    pub drop: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Better {
    Higher,
    Lower,
}

/// What shore drew by lot for one stage. A stage that the operator signs by hand has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lots {
    pub draws: Vec<Draw>,
    /// The boats in `turns[k]` let `k + 1` turns pass before they switch.
    pub turns: Vec<BitSet>,
    /// The boats that stay on their old version, although the stage is for everyone.
    pub held: BitSet,
    /// Whether this stage only adds a few boats to the last, because that left a doubt.
    pub is_extra: bool,
}

/// Tosses that were drawn together, in the order of shore's tour of the mesh.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draw {
    pub tosses: Vec<Toss>,
}

/// A group of neighbours, of which the lot picked one: to switch first, or to be held back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Toss {
    pub drawn: BoatId,
    pub controls: Vec<BoatId>,
}

/// One signed stage of a release.
#[derive(Clone, Copy, Debug)]
pub struct Stage<'a> {
    /// `None` is every boat that is not held back, also those that are enrolled later.
    pub boats: Option<&'a BitSet>,
    pub plan: &'a Plan,
}

/// How long a staged boat waits before it switches. Both waits must be over.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Turn {
    /// From when the boat first knew that it was staged.
    pub after_staged: Duration,
    /// From when the boat first had both the release's bytes and any of its stages. This makes an island that hears
    /// every stage at once go through them in order.
    pub after_ready: Duration,
}

impl Plan {
    /// A plan with no lots, and no licence to step back.
    pub fn new(signed_at: Clock, soak_s: u32, metrics: Vec<Metric>) -> Self {
        Self { signed_at, soak_s, metrics, step_back: false, lots: Lots::default() }
    }

    /// Says what is wrong with a plan that must not be signed or believed.
    pub fn check(&self) -> Result<(), &'static str> {
        if !(1..=MOST_METRICS).contains(&self.metrics.len()) {
            return Err("a stage watches from one to four metrics");
        }
        self.metrics.iter().try_for_each(Metric::check)
    }
}

impl Metric {
    /// The name of the metric when `health` prints a bare number.
    pub const SCORE: &str = "score";
    /// The name of the built-in count of crashes, failed loads and failed `health` runs.
    pub const FAULTS: &str = "faults";

    pub fn score(drop: f64) -> Self {
        Self { name: Self::SCORE.to_owned(), better: Better::Higher, drop }
    }

    pub fn check(&self) -> Result<(), &'static str> {
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "_-.".contains(c);
        if !(1..=LONGEST_NAME).contains(&self.name.len()) || !self.name.chars().all(is_plain) {
            return Err("a metric's name has 1 to 32 letters, digits, dots, dashes or underscores");
        }
        if self.name == Self::FAULTS {
            return Err("the metric `faults` is built in");
        }
        if !(self.drop.is_finite() && self.drop > 0.0) {
            return Err("a metric's drop must be above zero");
        }
        Ok(())
    }
}

impl Stage<'_> {
    pub fn includes(&self, boat: BoatId) -> bool {
        let is_named = self.boats.is_none_or(|boats| boats.contains(boat.0));
        boat != BoatId::SHORE && is_named && !self.plan.lots.held.contains(boat.0)
    }
}

/// The boat's turn among the stages of one release, or `None` if none includes it.
pub fn turn(_stages: &[Stage], _boat: BoatId) -> Option<Turn> {
    todo!()
}
