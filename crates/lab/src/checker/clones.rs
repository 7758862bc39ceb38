//! Part of promise 2, since a shore's word is how anyone knows that the boats have reverted.
//!
//! - A shore names no clone where there has been none.
//! - Once it has entered one in its log, it goes on alerting, and believes no good news in that boat's name. Only the loss of
//!   its records frees it, or a stop before its disk could have saved the entry.

use std::collections::BTreeMap;

use driftnet_shore::{Alert, AuditAction};

use super::{Breach, Log};
use crate::history::Happening;

/// Seconds awake in which a shore saves an entry, and then the lab looks at its status.
const SAVES_WITHIN: f64 = 10.0;

pub(super) fn check(log: &Log, fleet: &BTreeMap<&str, Log>) -> Vec<Breach> {
    let mut breaches = Vec::new();
    // When each clone was entered, in seconds awake, and what shore last said wrongly of each.
    let (mut entered, mut wrong) = (BTreeMap::<&str, f64>::new(), BTreeMap::<&str, &str>::new());
    let mut has_had_disk_faults = false;
    for entry in &log.entries {
        entered.retain(|whom, &mut at| {
            let deed = wrong.get(whom).filter(|_| entry.awake > at + SAVES_WITHIN);
            breaches.extend(
                deed.map(|it| (entry.t, format!("{it} {whom}, though it had seen a clone of that boat"))),
            );
            deed.is_none()
        });
        match entry.event {
            _ if entry.forgets => entered.clear(),
            Happening::Audit { action: AuditAction::Alerted(Alert::Cloned { name, .. }), .. } => {
                let cloned_at =
                    fleet.get(&**name).and_then(|it| it.first(|it| matches!(it, Happening::Clone { .. })));
                if cloned_at.is_some_and(|at| at <= entry.t) {
                    entered.entry(name).or_insert(entry.awake);
                } else {
                    breaches.push((entry.t, format!("said that {name} has a clone, and it has none")));
                }
            }
            Happening::SaysOfClone { whom, is_alerting: true, believes_it: false } => {
                _ = wrong.remove(&**whom)
            }
            Happening::SaysOfClone { whom, is_alerting, .. } => {
                wrong.insert(whom, if *is_alerting { "believed" } else { "had no alert for" });
            }
            Happening::FillDisk | Happening::ReadOnly { .. } | Happening::FailDisk { .. } => {
                has_had_disk_faults = true
            }
            event if event.stops() => {
                entered.retain(|_, at| !has_had_disk_faults && entry.awake > *at + SAVES_WITHIN)
            }
            _ => {}
        }
    }
    breaches
}
