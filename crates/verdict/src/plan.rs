//! What a signed stage says about how it is judged.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use driftnet_base::{BitSet, BoatId, seconds};
use serde::{Deserialize, Serialize};

use crate::{
    constants::{LARGEST_GROUP, LONGEST_SLOT_S, MOST_TOSSES, SETTLE_S, SLOTS, TURN_S, WATCHED_TOSSES},
    measurements::Tag,
};

/// Each metric adds about 30 bytes to every report.
pub const MOST_METRICS: usize = 4;
pub(crate) const LONGEST_NAME: usize = 32;
/// The last stage has the most draws: a holdback and two turns. Its pins take the place of one turn.
pub(crate) const MOST_DRAWS: usize = 3;

/// Seconds on shore's clock. Boats learn it from shore's signed lists, and use it only to line up their measurements.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Clock(pub u32);

impl Clock {
    /// Zero if `earlier` is not.
    pub fn since(self, earlier: Self) -> u32 {
        self.0.saturating_sub(earlier.0)
    }
}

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

/// Why one report cannot tell of some metrics.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Crowding {
    TooMany(Vec<String>),
    /// These two names have one tag.
    Alike(String, String),
}

/// What shore drew by lot for one stage. A stage that the operator signs by hand has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lots {
    pub draws: Vec<Draw>,
    /// The boats in `turns[k]` let `k + 1` turns pass before they switch.
    pub turns: Vec<BitSet>,
    /// Whether each of those turns lasts a whole soak. A small fleet has no holdback, and too few boats for a shorter turn
    /// to show much.
    pub has_long_turns: bool,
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

/// A group of neighbours, of which the lot picked one: to switch first, or to be held back. A pinned boat is
/// written as a toss with no controls, in a draw of such tosses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Toss {
    /// Where the group lay on the tour, from 0 to 255. This puts the tosses of different draws in one order.
    pub place: u8,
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
            return Err("a stage watches from one to four metrics, of which the score is one");
        }
        let is_too_large = |draw: &Draw| {
            draw.tosses.len() > MOST_TOSSES
                || draw.tosses.iter().any(|toss| toss.controls.len() >= LARGEST_GROUP)
        };
        if self.lots.draws.len().max(self.lots.turns.len()) > MOST_DRAWS
            || self.lots.draws.iter().any(is_too_large)
        {
            return Err("a stage has too many lots");
        }
        self.metrics.iter().try_for_each(Metric::check)
    }

    /// Says why a report could not tell of this plan's metrics beside those of the `other`, which may be the same plan.
    pub fn check_beside(&self, other: &Self) -> Result<(), Crowding> {
        let names = BTreeSet::from_iter(self.metrics.iter().chain(&other.metrics).map(|it| it.name.as_str()));
        let mut tags = BTreeMap::from([(Tag::of_metric(Metric::SCORE), Metric::SCORE)]);
        for &name in &names {
            if let Some(twin) = tags.insert(Tag::of_metric(name), name).filter(|&it| it != name) {
                return Err(Crowding::Alike(twin.to_owned(), name.to_owned()));
            }
        }
        if names.len() <= MOST_METRICS {
            Ok(())
        } else {
            Err(Crowding::TooMany(names.into_iter().map(Into::into).collect()))
        }
    }

    /// The length of a slot of measurements, unless `health` runs more seldom than this.
    pub(crate) fn slot_s(&self) -> u32 {
        (self.soak_s / SLOTS as u32).clamp(1, LONGEST_SLOT_S)
    }

    /// How long after a load a boat's scores are left out.
    pub fn settle(&self) -> Duration {
        seconds(SETTLE_S.min(self.soak_s / 4).into())
    }

    /// How long so many turns of this stage take.
    pub(crate) fn turns_s(&self, turns: usize) -> u32 {
        let turn_s = if self.lots.has_long_turns { self.soak_s } else { self.turn_s() };
        turn_s.saturating_mul(turns as u32)
    }

    pub(crate) fn turn_s(&self) -> u32 {
        TURN_S.min(self.soak_s / 2)
    }
}

impl Metric {
    /// The name of the metric when `health` prints a bare number.
    pub const SCORE: &str = "score";
    /// No metric, but the parser's mark in a sample whose score only repeats its one other value.
    pub const SCORE_IS_A_COPY: &str = "\0the score is a copy";
    /// The name of the built-in count of crashes, failed loads and failed `health` runs.
    pub const FAULTS: &str = "faults";

    pub fn score(drop: f64) -> Self {
        Self { name: Self::SCORE.to_owned(), better: Better::Higher, drop }
    }

    /// Whether a boat need not give this one of the `watched` metrics. A `health` that prints others may have no score.
    pub fn is_optional_among(&self, watched: &[Self]) -> bool {
        self.name == Self::SCORE && watched.len() > 1
    }

    /// A change in the metric, in drops, and positive if it is for the better.
    pub fn gain(&self, before: f64, now: f64) -> f64 {
        match self.better {
            Better::Higher => (now - before) / self.drop,
            Better::Lower => (before - now) / self.drop,
        }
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

impl Draw {
    /// Whether the group of the toss with this index reports unasked. Such groups are spread evenly along the tour.
    pub(crate) fn is_watched(&self, index: usize) -> bool {
        let watched_before = |index| index * WATCHED_TOSSES / self.tosses.len();
        watched_before(index) != watched_before(index + 1)
    }
}

impl Toss {
    /// The drawn boat, and then the controls.
    pub fn members(&self) -> impl Iterator<Item = BoatId> + '_ {
        std::iter::once(self.drawn).chain(self.controls.iter().copied())
    }
}

impl Lots {
    /// The boats that the operator chose.
    pub fn pinned(&self) -> impl Iterator<Item = BoatId> {
        let tosses = self.draws.iter().flat_map(|draw| &draw.tosses);
        tosses.filter(|toss| toss.controls.is_empty()).map(|toss| toss.drawn)
    }

    /// Whether chance had no part in the stage.
    pub(crate) fn is_by_hand(&self) -> bool {
        self.by_lot().next().is_none() && self.turns.is_empty()
    }

    /// The draws that chance decided.
    pub(crate) fn by_lot(&self) -> impl Iterator<Item = &Draw> {
        self.draws.iter().filter(|draw| draw.tosses.iter().any(|toss| !toss.controls.is_empty()))
    }

    /// Whether the lot picked this toss's boat to stay behind, and not to go first.
    pub(crate) fn holds_back(&self, toss: &Toss) -> bool {
        self.held.contains(toss.drawn.0)
    }
}

impl Stage<'_> {
    pub fn includes(&self, boat: BoatId) -> bool {
        let is_named = self.boats.is_none_or(|boats| boats.contains(boat.0));
        !boat.is_shore() && is_named && !self.plan.lots.held.contains(boat.0)
    }
}

/// The stages in the order in which they were signed. Those of the old kind have no time, and go by their size.
pub(crate) fn in_order<'a>(stages: &[Stage<'a>]) -> Vec<Stage<'a>> {
    let mut stages = stages.to_vec();
    stages.sort_by_cached_key(|stage| (stage.plan.signed_at, stage.boats.map_or(usize::MAX, BitSet::len)));
    stages
}

/// The index of the newest stage that is not an extra one, among stages in order.
pub(crate) fn newest_planned(stages: &[Stage]) -> usize {
    stages.iter().rposition(|stage| !stage.plan.lots.is_extra).unwrap_or(0)
}

/// When the stage was signed that left no boat on an older version, if no earlier one had the time for a soak. The stages
/// must be in order.
pub(crate) fn uncompared(stages: &[Stage]) -> Option<Clock> {
    let first = stages.first()?.plan;
    let whole = stages.iter().find(|stage| stage.boats.is_none() && stage.plan.lots.held.is_empty())?.plan;
    (whole.signed_at.since(first.signed_at) < first.soak_s).then_some(whole.signed_at)
}

/// The boat's turn among the stages of one release, or `None` if none includes it.
///
/// A stage without lots is the operator's own order, which waits for nothing.
pub fn turn(stages: &[Stage], boat: BoatId) -> Option<Turn> {
    let stages = in_order(stages);
    let turn_in = |(index, stage): (usize, &Stage)| {
        let lots = &stage.plan.lots;
        if lots.is_by_hand() {
            return Turn::default();
        }
        let in_stage = lots.turns.iter().position(|turn| turn.contains(boat.0)).map_or(0, |turn| turn + 1);
        let earlier = stages[..index].iter().filter(|stage| !stage.plan.lots.is_extra).count();

        Turn {
            after_staged: seconds(stage.plan.turns_s(in_stage).into()),
            after_ready: seconds(u64::from(stage.plan.turn_s()) * (earlier + in_stage) as u64),
        }
    };
    let turns = stages.iter().enumerate().filter(|(_, stage)| stage.includes(boat)).map(turn_in);
    turns.min_by_key(|turn| turn.after_ready)
}
