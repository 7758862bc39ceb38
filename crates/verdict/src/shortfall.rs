//! Remembers the staged boats that did clearly worse than all their neighbours.
//!
//! A storm can take the neighbours down to the level of a sick boat, and a report reaches back only a few minutes. After
//! that the reports are those of a good release in a storm, so shore carries this from look to look.

use driftnet_base::BoatId;
use serde::{Deserialize, Serialize};

use crate::{
    Change, Metric, Runs,
    constants::{SHORTFALL_SLOTS, STEADY_GAIN, WITNESSES},
    measurements::Tag,
    neighbours::Neighbours,
    odds::Gains,
    probe::Subject,
    standing::{Staged, Standings, halves},
};

/// Until the boat comes near this level, no weather excuses it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shortfall {
    pub boat: BoatId,
    pub metric: String,
    /// What the boat would have measured, had it done as well as the worst of its neighbours.
    pub level: f64,
}

impl Shortfall {
    /// The level that the boat owes. `shortfalls` must be in the order of their boats.
    pub(crate) fn find(shortfalls: &[Self], boat: BoatId, metric: &Metric) -> Option<f64> {
        let from = shortfalls[shortfalls.partition_point(|it| it.boat < boat)..].iter();
        from.take_while(|it| it.boat == boat).find(|it| it.metric == metric.name).map(|it| it.level)
    }
}

/// The earlier shortfalls that have not been made good, and the new ones, in the order of their boats.
pub fn shortfalls(standings: &Standings, neighbours: &Neighbours) -> Vec<Shortfall> {
    let scene = standings.scene;
    let of = |staged: &Staged, metric: &Metric| {
        let is_made_good = |&level: &f64| {
            let heard = staged.boat.measurements.filter(|_| staged.boat.runs == Runs::This);
            let now = heard.and_then(|it| it.mean(Tag::of_metric(&metric.name), it.current(SHORTFALL_SLOTS)));
            now.is_some_and(|now| metric.gain(level, now) > STEADY_GAIN)
        };
        let earlier = Shortfall::find(scene.case.shortfalls, staged.boat.id, metric);
        let level =
            earlier.filter(|it| !is_made_good(it)).or_else(|| lag(standings, neighbours, staged, metric))?;
        Some(Shortfall { boat: staged.boat.id, metric: metric.name.clone(), level })
    };
    let of_boat = |staged| scene.plan.metrics.iter().filter_map(move |metric| of(staged, metric));
    standings.staged.iter().flat_map(of_boat).collect()
}

/// The level that the boat should have, if it has stayed a drop behind each of its neighbours, beyond its own noise.
fn lag(standings: &Standings, neighbours: &Neighbours, staged: &Staged, metric: &Metric) -> Option<f64> {
    let (scene, subject) = (standings.scene, Subject::of(metric));
    let heard = staged.boat.measurements.filter(|_| staged.boat.runs == Runs::This)?;
    let since = neighbours.common_start(staged.boat, staged.stage);
    let (span, stage) = (heard.last(SHORTFALL_SLOTS), since.tag(scene));
    // The boats that the last stage holds back are too few to share the weather of every other.
    if scene.is_last() || scene.fresh(staged.boat).is_none() || !heard.covers(&span) {
        return None;
    }
    let least_lead = |half: std::ops::Range<i64>| {
        let own = subject.change(heard, stage, half.clone())?;
        // A boat that has only gained less may have taken its baseline in better weather, so it must also be lower.
        let lead = |other: Change| {
            let is_ahead = staged.is_shown_fallen() || metric.gain(own.now, other.now) >= 1.0;
            Some(subject.gain(other) - subject.gain(own)).filter(|&lead| is_ahead && lead >= 1.0)
        };
        let others = neighbours.changes(staged.boat, subject, since, half);
        let leads: Gains = others.map(lead).collect::<Option<_>>()?;
        leads.iter().copied().reduce(f64::min).filter(|_| leads.len() >= WITNESSES)
    };
    let [earlier, later] = halves(span.clone());
    let behind = least_lead(later)?.min(least_lead(earlier)?) / metric.gain(0.0, 1.0);
    let level = subject.change(heard, stage, span)?.now + behind;
    heard.exceeds_noise(Tag::of_metric(&metric.name), stage, behind, SHORTFALL_SLOTS)?.then_some(level)
}
