//! What goes with every statement that a rollout is complete: who is held back, and until when.

use std::time::{Duration, UNIX_EPOCH};

use driftnet_release::Version;
use driftnet_shore::{Entry, FleetView, HeldBack};
use humantime::format_rfc3339_seconds;

use super::{fleet::LAST_DATE_S, words};

/// The usual holdback has at most this many boats.
const NAMES_SHOWN: usize = 32;

/// The sentences, behind a space, if the version holds boats back.
pub fn now(fleet: &FleetView, version: Version) -> String {
    let Some(held) = fleet.held_back(version) else { return String::new() };
    let mut text = format!(" {}.", clause(&held, fleet.unix_s));
    if fleet.trial_of(version).is_some_and(|trial| trial.paused) {
        text += &format!(" It also waits for `driftnet rollout {version} resume{}`.", fleet.track.flag());
    }
    text
}

/// The entry's action, and the boats that were then held back.
pub fn with_action(entry: &Entry) -> String {
    let held = entry.held_back.as_ref().map(|held| format!(". {}", clause(held, entry.unix_s)));
    words::action(&entry.action) + &held.unwrap_or_default()
}

fn clause(held: &HeldBack, unix_s: u64) -> String {
    let until = if held.until_unix_s > unix_s {
        let time = UNIX_EPOCH + Duration::from_secs(held.until_unix_s.min(LAST_DATE_S));
        format!("at {}, if the version is still healthy", format_rfc3339_seconds(time))
    } else {
        "once the version is found healthy".into()
    };
    let shown = &held.boats[..held.boats.len().min(NAMES_SHOWN)];
    let more = match held.count.saturating_sub(shown.len()) {
        0 => String::new(),
        more => format!(" and {more} more"),
    };
    format!("Held back for now, as a comparison: {}{more}. That ends {until}", shown.join(", "))
}
