//! Remembers what other boats measured just before a switch that had waited for a safe moment.
//!
//! The boat that switches takes its own baseline then. Its controls cannot, since they do not know when that is. But their
//! reports reach back five minutes, so shore asks for those and keeps the levels. If it is too late for that, or restarts,
//! both sides are compared from the stage instead. That is as fair, and noisier.

use std::{collections::BTreeMap, ops::Range};

use driftnet_base::{BitSet, BoatId, BoatMap};

use crate::{
    Boat, Measurements, Runs,
    case::Scene,
    constants::{FRESH_S, MOST_ASKED_OTHERS, PRELUDE_SLOTS, SLOTS},
    measurements::Tag,
};

/// The minutes just before some boats switched.
#[derive(Clone, Debug, PartialEq)]
pub struct Prelude {
    span: Range<i64>,
    /// The name of these levels among a boat's baselines, which no stage shares.
    tag: Tag,
    switched: Vec<BoatId>,
    /// Each metric's level, on those boats and on the ones that they are compared with.
    levels: BTreeMap<BoatId, Vec<(Tag, f64)>>,
}

/// What shore knows now, and whose reports it must have before those no longer reach back far enough.
#[derive(Default)]
pub(crate) struct Preludes {
    pub all: Vec<Prelude>,
    pub wanted: Vec<BoatId>,
}

impl Prelude {
    /// Until when a report can cover the span.
    fn in_reach_until(&self) -> i64 {
        self.span.start + (self.span.end - self.span.start) * SLOTS as i64 / i64::from(PRELUDE_SLOTS)
    }

    /// In a small fleet every boat is needed, since lots may not decide there.
    fn witnesses(&self, scene: &Scene) -> BitSet {
        if scene.case.boats.len() <= MOST_ASKED_OTHERS {
            return scene.case.boats.iter().map(|boat| boat.id.0).collect();
        }
        let switched: BitSet = self.switched.iter().map(|boat| boat.0).collect();
        let tosses = scene.tosses().filter(|toss| switched.contains(toss.drawn.0));
        tosses.flat_map(|toss| &toss.controls).map(|boat| boat.0).collect()
    }
}

impl Preludes {
    /// Adds what the latest reports show to the preludes of the last finding.
    pub fn new(scene: &Scene) -> Self {
        let mut preludes = Self { all: scene.case.preludes.to_vec(), wanted: Vec::new() };
        for boat in scene.boats().filter(|boat| boat.runs == Runs::This && scene.prelude(boat.id).is_none()) {
            preludes.note_switch(scene, boat);
        }
        let now = i64::from(scene.case.now.0);
        for prelude in preludes.all.iter_mut().filter(|it| now <= it.in_reach_until() + i64::from(FRESH_S)) {
            let (witnesses, is_in_reach) = (prelude.witnesses(scene), now < prelude.in_reach_until());
            for boat in scene.case.boats.iter().filter(|boat| witnesses.contains(boat.id.0)) {
                let heard = boat.measurements.filter(|it| it.end() >= prelude.span.end);
                match heard {
                    _ if prelude.levels.contains_key(&boat.id) || boat.runs == Runs::Unknown => {}
                    Some(heard) => {
                        let levels = levels(scene, |metric| heard.level_in(metric, &prelude.span));
                        prelude.levels.extend((!levels.is_empty()).then_some((boat.id, levels)));
                    }
                    None => preludes.wanted.extend(is_in_reach.then_some(boat.id)),
                }
            }
        }
        preludes
    }

    fn note_switch(&mut self, scene: &Scene, boat: &Boat) -> Option<()> {
        let heard = boat.measurements?;
        let signed_at = scene.staging(boat.id)?.plan.signed_at;
        let span = heard.prelude(signed_at)?;
        let at = self.all.iter().position(|it| it.span == span).unwrap_or(self.all.len());
        if at == self.all.len() {
            let is_taken = |tag: &Tag| {
                self.all.iter().any(|it| it.tag == *tag)
                    || scene
                        .case
                        .boats
                        .iter()
                        .any(|it| it.measurements.is_some_and(|it| it.since(*tag).is_some()))
            };
            let tag =
                (span.end..=span.end + i64::from(u8::MAX)).map(Tag::of_prelude).find(|it| !is_taken(it))?;
            self.all.push(Prelude { span, tag, switched: Vec::new(), levels: BTreeMap::new() });
        }
        let own = levels(scene, |metric| heard.before(metric, Tag::of_put_off(signed_at)));
        self.all[at].switched.push(boat.id);
        self.all[at].levels.insert(boat.id, own);
        Some(())
    }

    /// The reports with these levels among their baselines, each with its boat's index in `boats`.
    pub fn amendments(&self, boats: &[Boat]) -> Vec<(usize, Measurements)> {
        let amend = |(at, boat): (usize, &Boat)| {
            let added = self.all.iter().filter_map(|it| {
                Some((it.tag, it.span.end - it.span.start, it.levels.get(&boat.id)?.as_slice()))
            });
            let added = Some(Vec::from_iter(added)).filter(|it| !it.is_empty())?;
            let mut heard = boat.measurements?.clone();
            heard.add_baselines(&added);
            Some((at, heard))
        };
        boats.iter().enumerate().filter_map(amend).collect()
    }
}

/// For each boat whose switch was put off: when its prelude ends, and the name of the levels from then.
pub(crate) fn by_boat(preludes: &[Prelude]) -> BoatMap<(i64, Tag)> {
    let mut by_boat = BoatMap::default();
    for prelude in preludes {
        prelude.switched.iter().for_each(|&boat| by_boat.insert(boat, (prelude.span.end, prelude.tag)));
    }
    by_boat
}

fn levels(scene: &Scene, level: impl Fn(Tag) -> Option<f64>) -> Vec<(Tag, f64)> {
    let metrics = scene.plan.metrics.iter().map(|metric| Tag::of_metric(&metric.name));
    metrics.filter_map(|metric| Some((metric, level(metric)?))).collect()
}
