//! Promise 4: a boat activates a version only when a signed stage includes it, and only moves forward,
//! except for signed rollbacks.
//!
//! One unsigned step back is allowed: a swap cut short has not happened. That is a kill just after the
//! detector loaded a new version, and before the boat said that it had synced the fact.

use std::collections::BTreeSet;

use super::{Breach, Log, log::Signed};
use crate::{
    history::Happening,
    scenario::{FACTORY, Version},
};

/// Seconds awake in which a swap counts as unfinished. It needs a few syncs, so this is generous.
const SWAP_MOMENT: f64 = 2.0;

pub(super) fn check(boat: &str, log: &Log, signed: &Signed) -> Vec<Breach> {
    let mut breaches = Vec::new();
    let mut loaded = BTreeSet::from([FACTORY]);
    let mut running = FACTORY;
    // A version that loaded for the first time, the one before it, and when; until the boat says `activated`.
    let mut unfinished = None;
    for entry in &log.entries {
        match *entry.event {
            Happening::Running { version, .. } => {
                let included = signed.stages.get(&version).and_then(|boats| boats.get(boat));
                if version != FACTORY && included.is_none_or(|&at| at > entry.t) {
                    breaches.push((entry.t, format!("ran version {version}, and no stage included it")));
                }
                let rolled_back = signed.rolled_back_by(entry.t);
                if let Some(kept) =
                    last_known_good(&loaded, running, &rolled_back).filter(|&good| good > version)
                {
                    breaches
                        .push((entry.t, format!("stepped back to version {version}, past version {kept}")));
                }
                unfinished = loaded.insert(version).then_some((version, running, entry.awake));
                running = version;
            }
            Happening::Activated { version } => _ = unfinished.take_if(|(swapped, ..)| *swapped == version),
            Happening::Kill => {
                if let Some((version, before, _)) =
                    unfinished.take().filter(|(.., at)| entry.awake - at <= SWAP_MOMENT)
                {
                    loaded.remove(&version);
                    running = before;
                }
            }
            _ => {}
        }
    }
    breaches
}

/// The version below which the boat may not fall. It keeps one fallback built, so once that has been rolled
/// back too, it may have to fall further than the next good version that it ever loaded.
fn last_known_good(
    loaded: &BTreeSet<Version>,
    running: Version,
    rolled_back: &BTreeSet<Version>,
) -> Option<Version> {
    if !rolled_back.contains(&running) {
        return Some(running);
    }
    let mut newest_two = loaded.iter().rev().take(2).copied();
    newest_two.find(|version| !rolled_back.contains(version))
}
