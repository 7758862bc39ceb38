//! What shore knows when it asks for a verdict.

use driftnet_base::BoatId;

use crate::{Clock, Measurements, Stage};

pub struct Case<'a> {
    pub now: Clock,
    /// When shore started, and so began to collect reports.
    pub listening_since: Clock,
    /// Every stage of the release, in any order.
    pub stages: &'a [Stage<'a>],
    /// Every enrolled boat, in any order.
    pub boats: &'a [Boat<'a>],
    /// How many boats the next stage will have. `None` if no stage is planned, and then no more are drawn.
    pub next_size: Option<usize>,
}

/// One boat, as its latest report shows it.
#[derive(Clone, Copy, Debug)]
pub struct Boat<'a> {
    pub id: BoatId,
    pub runs: Runs,
    /// `None` if shore has no report of the boat.
    pub measurements: Option<&'a Measurements>,
}

/// What a boat runs, seen from the release that is judged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Runs {
    /// An older version, or nothing that is known.
    Older,
    This,
    /// The version would not load, or the boat has stepped back from it and found that to help.
    Rejected,
    /// The boat is trying its previous version, and has no result yet.
    Testing,
    /// The boat is on `hold`, or has moved on to a newer version. Such a boat is no evidence, and raises no alert.
    Excused,
}
