//! Part of promise 4: no hold from shore, and no holdback, ends before its time, whatever any clock says.
//!
//! A boat is bound by a hold from when it has heard it, and has had time to end any switch and to save the hold. Only
//! these set it free early:
//! - The operator orders a shorter hold.
//! - The boat stops before it could save the hold, or loses its records.

use std::collections::BTreeMap;

use driftnet_shore::{AuditAction, Author};

use super::{Breach, Log};
use crate::{
    history::{Happening, Line},
    scenario::{FACTORY, Version},
    units::seconds,
};

/// Seconds awake in which a boat ends a switch that is under way, and saves a hold.
const TAKES_EFFECT: f64 = 10.0;
/// Seconds by which rounding, drift and a slow save can make a wait seem short.
const SLACK: f64 = 5.0;
/// Orders that are given within so many seconds, at different shores, can be entered in either order.
const MAY_CROSS: f64 = 35.0;

/// When an order was given, and when its hold is to end.
struct Order {
    at: f64,
    until: f64,
}

pub(super) fn check(log: &Log) -> Vec<Breach> {
    let (mut breaches, mut orders, mut newest) = (Vec::new(), Vec::<Order>::new(), FACTORY);
    // When the boat heard the hold, in seconds awake, and when that ends.
    let mut bound: Option<(f64, f64)> = None;
    let mut is_disk_full = false;
    for entry in &log.entries {
        match *entry.event {
            _ if entry.forgets => bound = None,
            Happening::Hold { time } => {
                let until = entry.t + seconds(time.0);
                orders.push(Order { at: entry.t, until });
                bound = bound.map(|(heard, end)| (heard, end.min(until)));
            }
            Happening::HeardHold { seconds } => {
                let end = end_of_the_order_heard(&orders, entry.t + f64::from(seconds));
                bound = match bound.filter(|&(_, earlier)| earlier > entry.t) {
                    Some((_, earlier)) if end > earlier => Some((entry.awake, end)),
                    None => Some((entry.awake, end)),
                    unchanged => unchanged,
                };
            }
            Happening::FillDisk => is_disk_full = true,
            Happening::FreeDisk => is_disk_full = false,
            Happening::Running { version, .. } if version > newest => {
                newest = version;
                if let Some((_, end)) =
                    bound.filter(|it| entry.awake > it.0 + TAKES_EFFECT && entry.t + SLACK < it.1)
                {
                    breaches.push((
                        entry.t,
                        format!("moved to version {version}, {:.0} s before its hold's end", end - entry.t),
                    ));
                }
            }
            ref event if event.stops() => {
                bound.take_if(|&mut (heard, _)| {
                    entry.awake < heard + TAKES_EFFECT
                        || is_disk_full
                        || log.disk_failed(heard, heard + TAKES_EFFECT)
                });
            }
            _ => {}
        }
    }
    breaches
}

/// The boat has heard that it is held until `heard_until`. That is of the longest order which it covers, and an order
/// that has followed may cut it short. If it covers none, shore has listed too little of one.
fn end_of_the_order_heard(orders: &[Order], heard_until: f64) -> f64 {
    let cut_short = |order: &Order| {
        let later = orders.iter().filter(|it| it.at >= order.at - MAY_CROSS);
        later.map(|it| it.until).fold(order.until, f64::min)
    };
    let covered = orders.iter().filter(|it| it.until <= heard_until + SLACK).map(cut_short).reduce(f64::max);
    covered.or(orders.iter().map(|it| it.until).reduce(f64::min)).unwrap_or(f64::MIN)
}

/// Each time that shore took in the held-back boats by itself too soon, with the name of that shore.
pub(super) fn check_holdbacks(history: &[Line]) -> Vec<(&str, Breach)> {
    let mut breaches = Vec::new();
    // The shortest holdback that any rollout has named, and when the first stage of 100% was saved, with its size.
    let (mut lengths, mut begun) = (BTreeMap::<Version, f64>::new(), BTreeMap::new());
    let is_by_shore = |version, t: f64| {
        let action = AuditAction::Staged { percent: 100.0, by: Author::Shore };
        let entry = Happening::Audit { version, action };
        history.iter().any(|line| line.event == entry && (line.t - t).abs() < SLACK)
    };
    let is_by_hand = |version| {
        let action = AuditAction::Staged { percent: 100.0, by: Author::Operator };
        let entry = Happening::Audit { version, action };
        history.iter().any(|line| line.event == entry)
    };
    for Line { t, boat, event, .. } in history {
        match *event {
            Happening::Rollout { version, hold_back, .. } => {
                let length = hold_back.map_or(0.0, |it| seconds(it.time.0));
                lengths.entry(version).and_modify(|it| *it = it.min(length)).or_insert(length);
            }
            Happening::Stage { version, percent: 100.0, ref includes, .. } => {
                let (since, size) = *begun.entry(version).or_insert((*t, includes.len()));
                let early = since + lengths.get(&version).unwrap_or(&0.0) - t;
                if includes.len() > size && early > SLACK && is_by_shore(version, *t) && !is_by_hand(version)
                {
                    let what = format!("ended the holdback of version {version}, {early:.0} s early");
                    breaches.push((boat.as_str(), (*t, what)));
                }
            }
            _ => {}
        }
    }
    breaches
}
