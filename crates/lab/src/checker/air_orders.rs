//! Part of promise 5: a station obeys an order about the air for its time and no longer, and a paused boat fetches no release.
//!
//! | A station that | Breaks this, unless |
//! |---|---|
//! | Says that an order binds it | The operator gave one like it, for as long. |
//! | Ends a pause or a cap early | Another order has come, or the keys were rotated. |
//! | Is bound for longer than it said | It has stopped meanwhile. |
//! | Takes all the air again after a restart | Another such order has come, or its disk may not have saved the first. |
//! | Completes a delta in a pause | Some station may have lacked a sound model by then. |

use std::collections::{BTreeMap, BTreeSet};

use driftnet_release::{Allowance, TrackName};

use super::Violation;
use crate::{
    history::{Happening, Line, is_shore},
    scenario::Version,
    units::seconds,
};

/// Seconds for a chunk that was on its way to the disk, for a save, or for rounding.
const SLACK: f64 = 10.0;
/// Orders that are given within so many seconds, at different shores, can be entered in either order.
const MAY_CROSS: f64 = 35.0;

struct Given {
    at: f64,
    allowance: Allowance,
    length: f64,
}

#[derive(Default)]
struct Station {
    /// What it last said in this run: the allowance, when, and for how long.
    bound: Option<(Allowance, f64, f64)>,
    /// How many orders for all the air had been given when it restarted under one.
    restarted_after: Option<usize>,
    delivered: BTreeSet<(TrackName, Version)>,
    /// It has been frozen, cloned or captured, so its lines do not keep time.
    is_unsteady: bool,
}

#[derive(Default)]
struct Fleet {
    given: Vec<Given>,
    was_rotated: bool,
    /// Something has befallen a disk, a model or a detector.
    has_had_trouble: bool,
}

pub(super) fn check<'a>(history: &'a [Line]) -> Vec<Violation> {
    let (mut fleet, mut stations) = (Fleet::default(), BTreeMap::<&str, Station>::new());
    let breach = |line: &'a Line| {
        let station = stations.entry(&line.boat).or_default();
        fleet.follow(line);
        let what = station.follow(&fleet, line, || is_shore(history, &line.boat))?;
        Some(Violation { promise: 5, boat: line.boat.clone(), track: line.track, t: line.t, what })
    };
    history.iter().filter_map(breach).collect()
}

impl Fleet {
    fn follow(&mut self, Line { t, event, .. }: &Line) {
        use Happening::*;
        match *event {
            OrderDeliveries { allowance, time } => {
                self.given.push(Given { at: *t, allowance, length: seconds(time.0) })
            }
            Rotate => self.was_rotated = true,
            Restore { .. }
            | Wipe { .. }
            | CopyData { .. }
            | Clone { .. }
            | Rot { .. }
            | FillDisk
            | ReadOnly { .. }
            | FailDisk { .. }
            | Second { .. }
            | Detector { .. }
            | Damaged { .. }
            | LoadFailed { .. }
            | Stopped => self.has_had_trouble = true,
            _ => {}
        }
    }

    /// The soonest that an order of this allowance, which a station first obeyed at `since`, may have been meant to end.
    fn soonest_end(&self, allowance: Allowance, since: f64, left: f64) -> f64 {
        let is_it = |it: &&Given| it.allowance == allowance && it.at <= since && it.length + SLACK >= left;
        let Some(first) = self.given.iter().find(is_it) else { return f64::MIN };
        let others =
            self.given.iter().filter(|it| it.at >= first.at - MAY_CROSS && !std::ptr::eq(*it, first));
        others.map(|it| it.at).fold(first.at + first.length, f64::min)
    }

    fn orders_for_all_the_air(&self) -> usize {
        self.given.iter().filter(|it| it.allowance == Allowance::All).count()
    }
}

impl Station {
    fn follow(&mut self, fleet: &Fleet, line: &Line, is_shore: impl Fn() -> bool) -> Option<String> {
        let t = line.t;
        self.is_unsteady |=
            matches!(line.event, Happening::Pause | Happening::Clone { .. } | Happening::Hostile { .. });
        if let Some((allowance, ..)) = self.bound.take_if(|&mut (_, since, left)| t > since + left + SLACK) {
            return (!self.is_unsteady)
                .then(|| format!("obeyed the order {allowance:?} for longer than its time"));
        }
        match line.event {
            Happening::Deliveries { allowance, seconds } => {
                let before = self.bound.take();
                self.bound = (allowance != Allowance::Usual).then_some((allowance, t, seconds.into()));
                self.judge_change(fleet, t, before, is_shore).filter(|_| !self.is_unsteady)
            }
            Happening::Delivered { version } if self.delivered.insert((line.track, version)) => {
                let is_paused =
                    matches!(self.bound, Some((Allowance::Paused, since, _)) if t > since + SLACK);
                (is_paused && !fleet.has_had_trouble && !self.is_unsteady && !is_shore())
                    .then(|| format!("fetched version {version} while deliveries were paused"))
            }
            ref event if event.stops() => {
                if matches!(self.bound.take(), Some((Allowance::All, since, _)) if t > since + SLACK) {
                    self.restarted_after = Some(fleet.orders_for_all_the_air());
                }
                None
            }
            _ => None,
        }
    }

    fn judge_change(
        &self,
        fleet: &Fleet,
        t: f64,
        before: Option<(Allowance, f64, f64)>,
        is_shore: impl Fn() -> bool,
    ) -> Option<String> {
        if let Some((allowance, _, left)) = self.bound {
            if !fleet.given.iter().any(|it| it.allowance == allowance && it.length + SLACK >= left) {
                return Some(format!("obeys the order {allowance:?} for {left} s, which nobody gave"));
            }
            let is_again = allowance == Allowance::All
                && self.restarted_after == Some(1)
                && fleet.orders_for_all_the_air() == 1;
            if is_again && !fleet.has_had_trouble && !fleet.was_rotated && !is_shore() {
                return Some("took all the air again after a restart".into());
            }
        }
        let (allowance, since, left) = before.filter(|it| it.0 != Allowance::All && !fleet.was_rotated)?;
        let early = fleet.soonest_end(allowance, since, left) - t;
        (early > SLACK).then(|| format!("ended the order {allowance:?} {early:.0} s early"))
    }
}
