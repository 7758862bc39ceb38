//! Promise 3: a boat always has a verified model to fall back to, and restarts into a runnable one.
//!
//! The module `staging` checks that a boat restarts into the right version, as it checks every other step back.

use super::{Breach, Log};
use crate::history::Happening;

/// Seconds awake after which a restarted boat that runs nothing is stuck rather than slow. Checking and
/// loading 600 MB at the default disk speed takes 12.
const RESTART_LIMIT: f64 = 300.0;

pub(super) fn check(is_shore: bool, log: &Log) -> Vec<Breach> {
    let mut breaches = Vec::new();
    let mut without_model_since = None;
    let only_relays = log.first(|event| *event == Happening::OnlyRelays).is_some();
    for entry in &log.entries {
        match entry.event {
            Happening::NoFallback { .. } => {
                breaches.push((entry.t, "had no verified last-known-good version".into()))
            }
            Happening::Exited { reason } => breaches.push((entry.t, format!("exited unasked: {reason}"))),
            Happening::Running { .. } if only_relays => {
                breaches.push((entry.t, "ran a track that it should only relay".into()))
            }
            Happening::Running { .. } => without_model_since = None,
            _ => {}
        }
        if entry.event.stops() {
            without_model_since = Some(entry.awake);
        }
    }
    let end = log.end();
    // Shore has no detector.
    if !is_shore && !only_relays && without_model_since.is_some_and(|since| end.awake - since > RESTART_LIMIT)
    {
        breaches.push((end.t, "ran no model after it was restarted".into()));
    }
    breaches
}
