//! Finds broken promises, from the history alone. Each safety promise has one small checker, which reads
//! one boat's lines at a time against what was signed.

mod air_orders;
mod alone;
mod approvals;
mod clones;
mod disk;
mod fallback;
mod holds;
mod integrity;
mod log;
mod moments;
mod orders;
mod pauses;
mod rollback;
mod second;
mod staging;

use std::{collections::BTreeSet, fmt};

use driftnet_release::TrackName;
use serde::{Deserialize, Serialize};

pub(crate) use self::{
    alone::was_alone,
    disk::SAYS_WITHIN,
    log::{Entry, Log, Logs},
    rollback::reverts,
};
pub use self::{approvals::OVERREACH, orders::Standing};
use crate::history::{Line, is_shore, of_track};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    pub promise: u8,
    pub boat: String,
    #[serde(default, skip_serializing_if = "TrackName::is_default")]
    pub track: TrackName,
    pub t: f64,
    pub what: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "promise {} broken at {:.3} s: {} {}", self.promise, self.t, self.boat, self.what)?;
        if self.track.is_default() { Ok(()) } else { write!(f, ", on the track {}", self.track) }
    }
}

/// When a promise was broken, and how.
type Breach = (f64, String);

/// Every violation, in time order. The promises hold for each track by itself.
pub fn check(history: &[Line]) -> Vec<Violation> {
    let tracks: BTreeSet<_> = history.iter().map(|line| line.track).collect();
    let mut violations: Vec<_> =
        tracks.into_iter().flat_map(|track| check_track(track, &of_track(history, track))).collect();
    violations.extend(air_orders::check(history));
    violations.extend(approvals::check(history));
    violations.extend(orders::check(history));
    violations.sort_by(|a, b| a.t.total_cmp(&b.t));
    violations
}

fn check_track(track: TrackName, history: &[Line]) -> Vec<Violation> {
    let Logs { boats, signed } = Logs::new(history);
    let of_shore =
        |(shore, (t, what)): (&str, Breach)| Violation { promise: 4, boat: shore.into(), track, t, what };
    let mut violations = Vec::from_iter(holds::check_holdbacks(history).into_iter().map(of_shore));
    violations.extend(pauses::check(track, history));
    let is_asked = moments::is_asked(history);
    for (&boat, log) in &boats {
        let unasked = if is_asked { moments::check(log) } else { Vec::new() };
        let breaches = [
            integrity::check(log, &signed),
            [
                rollback::check(log, &boats),
                if track.is_default() { clones::check(log, &boats) } else { Vec::new() },
            ]
            .concat(),
            fallback::check(is_shore(history, boat), log),
            [staging::check(boat, log, &signed), holds::check(log), unasked].concat(),
        ];
        for (promise, breaches) in (1..).zip(breaches) {
            violations.extend(breaches.into_iter().map(|(t, what)| Violation {
                promise,
                boat: boat.into(),
                track,
                t,
                what,
            }));
        }
    }
    violations
}
