//! Part of promise 4: a boat with a `may_switch` command leaves a sound model for a new version only just after that has
//! said yes, unless the command is waived for that version.

use std::collections::BTreeSet;

use super::{Breach, Log};
use crate::{
    history::{Happening, Line},
    scenario::FACTORY,
};

/// Seconds awake from a yes to the load. The slowest disk and the slowest detector take a third of that between them.
const JUST_BEFORE: f64 = 60.0;

pub(super) fn is_asked(history: &[Line]) -> bool {
    history.iter().any(|line| matches!(line.event, Happening::MaySwitch { .. }))
}

pub(super) fn check(log: &Log) -> Vec<Breach> {
    let (mut breaches, mut waived, mut newest) = (Vec::new(), BTreeSet::new(), FACTORY);
    // The sound version that the detector runs, and the latest yes. Neither a restart nor a failed load takes it off.
    let (mut running, mut yes) = (None, None);
    for entry in &log.entries {
        match *entry.event {
            Happening::Waive { version } => _ = waived.insert(version),
            Happening::SaidYes { version } => yes = Some((version, entry.awake)),
            Happening::Running { version, .. } => {
                let was_running = running.replace(version).is_some();
                let may = yes.is_some_and(|(to, at)| to == version && entry.awake - at <= JUST_BEFORE);
                if version > newest && was_running && !may && !waived.contains(&version) {
                    breaches.push((
                        entry.t,
                        format!("switched to version {version} with no yes from `may_switch`"),
                    ));
                }
                newest = newest.max(version);
            }
            Happening::HeardRollback { version } | Happening::Damaged { version }
                if running == Some(version) =>
            {
                running = None
            }
            Happening::Stopped => running = None,
            _ => {}
        }
    }
    breaches
}
