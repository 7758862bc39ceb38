//! The boats that are not staged, as witnesses of the weather around a boat.

use std::ops::Range;

use driftnet_base::BoatMap;
use smallvec::SmallVec;

use crate::{
    Boat, Change,
    case::Scene,
    constants::{MOST_OTHERS, NEAREST, WITNESSES},
    measurements::Tag,
    odds::{Gains, median},
    probe::Subject,
};

/// The time that changes are measured from.
#[derive(Clone, Copy)]
pub enum Since {
    /// The stage with this index.
    Stage(usize),
    Prelude(Tag),
}

pub struct Neighbours<'a> {
    scene: &'a Scene<'a>,
    /// Where on the tour each boat lay, if any toss had it.
    places: BoatMap<u8>,
    /// The unstaged boats with fresh reports.
    heard: Vec<&'a Boat<'a>>,
    /// Those of them that have a place, in its order.
    placed: Vec<(u8, &'a Boat<'a>)>,
}

impl Since {
    pub fn tag(self, scene: &Scene) -> Tag {
        match self {
            Self::Stage(stage) => scene.tag(stage),
            Self::Prelude(tag) => tag,
        }
    }
}

impl<'a> Neighbours<'a> {
    pub fn new(scene: &'a Scene<'a>, unstaged: &[&'a Boat<'a>]) -> Self {
        Self::among(scene, unstaged.iter().copied().filter(|boat| scene.fresh(boat).is_some()).collect())
    }

    /// The witnesses are these boats, however old their reports are.
    pub fn among(scene: &'a Scene<'a>, heard: Vec<&'a Boat<'a>>) -> Self {
        let places = scene.places();
        let mut placed: Vec<_> = heard.iter().filter_map(|&it| Some((*places.get(it.id)?, it))).collect();
        placed.sort_by_key(|&(place, _)| place);
        Self { scene, places, heard, placed }
    }

    /// The latest time before its switch from which a boat of the stage with this index can be compared with these boats.
    pub fn common_start(&self, boat: &Boat, stage: usize) -> Since {
        let shared = |_| self.scene.shared_prelude(boat.id, self.nearest(boat).into_iter());
        self.scene.prelude(boat.id).and_then(shared).map_or(Since::Stage(stage), Since::Prelude)
    }

    /// What the weather has cost around the boat by the time of the span, as a gain of zero or less.
    pub fn loss(&self, boat: &Boat, metric: Subject, since: Since, span: Range<i64>) -> f64 {
        self.loss_of(&self.nearest(boat), metric, since, span)
    }

    /// The same for the fleet as a whole.
    pub fn usual_loss(&self, metric: Subject, stage: usize, span: Range<i64>) -> f64 {
        self.loss_of(&self.spread(), metric, Since::Stage(stage), span)
    }

    /// The changes of the boat's nearest neighbours in just this span.
    pub fn changes(
        &self,
        boat: &Boat,
        metric: Subject,
        since: Since,
        span: Range<i64>,
    ) -> impl Iterator<Item = Change> {
        self.nearest(boat).into_iter().filter_map(move |it| self.change(it, metric, since, span.clone()))
    }

    /// A report that ends before the span does counts with its newest slots. One boat's word is not enough, since it may
    /// be captured.
    fn loss_of(&self, boats: &[&Boat], metric: Subject, since: Since, span: Range<i64>) -> f64 {
        let gain = |boat: &&Boat| {
            let early_s = (span.end - boat.measurements?.end()).max(0);
            Some(metric.gain(self.change(boat, metric, since, span.start - early_s..span.end - early_s)?))
        };
        let gains: Gains = boats.iter().filter_map(gain).collect();
        if gains.len() < WITNESSES { 0.0 } else { median(gains).min(0.0) }
    }

    /// A report has room for only so many baselines, and where one is missing the next stage's is the closest.
    fn change(&self, boat: &Boat, metric: Subject, since: Since, span: Range<i64>) -> Option<Change> {
        let change = |tag| metric.change(boat.measurements?, tag, span.clone());
        match since {
            Since::Stage(stage) => {
                (stage..self.scene.stages.len()).find_map(|stage| change(self.scene.tag(stage)))
            }
            Since::Prelude(tag) => change(tag),
        }
    }

    fn spread(&self) -> SmallVec<[&'a Boat<'a>; 8]> {
        self.heard.iter().copied().step_by(self.heard.len().div_ceil(MOST_OTHERS).max(1)).collect()
    }

    /// Where the lots do not tell who is near, boats from all over the fleet stand in.
    fn nearest(&self, boat: &Boat) -> SmallVec<[&'a Boat<'a>; 8]> {
        let Some(&place) = self.places.get(boat.id).filter(|_| self.placed.len() >= NEAREST) else {
            return self.spread();
        };
        let at = self.placed.partition_point(|&(other, _)| other < place);
        let around = &self.placed[at.saturating_sub(NEAREST)..self.placed.len().min(at + NEAREST)];
        let mut around: SmallVec<[_; 8]> = around.iter().collect();
        around.sort_by_key(|(other, _)| other.abs_diff(place));
        around.into_iter().take(NEAREST).map(|&(_, it)| it).collect()
    }
}
