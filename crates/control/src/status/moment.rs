//! What `status` says of the boats' `may_switch` commands.

use driftnet_release::MaySwitch;
use driftnet_shore::{BoatView, FleetView};

use super::words;

/// How long the boat had waited when it last reported, and why.
pub fn of_boat(boat: &BoatView) -> Option<String> {
    let waited = words::span(boat.may_switch.waited_s()?.into());
    Some(format!("`may_switch` had put it off for {waited}"))
}

pub fn trouble(boat: &BoatView) -> Option<String> {
    boat.may_switch.is_failing().then(|| "`may_switch` keeps failing, and `driftnet logs` says how".into())
}

/// A boat's own status.
pub fn aboard(may_switch: MaySwitch) -> Option<String> {
    let waited = words::span(may_switch.waited_s()?.into());
    let why = if may_switch.is_failing() { "keeps failing" } else { "says \"not now\"" };
    Some(format!("It has waited {waited} for a safe moment to switch: `may_switch` {why}."))
}

/// Nothing, unless some boat has the command.
pub fn lines(fleet: &FleetView) -> Vec<String> {
    let boats = || fleet.boats.iter().filter(|boat| boat.report.is_some() && !boat.is_off_track);
    let line = |text: &str, test: fn(&BoatView) -> bool| {
        let names = words::names(boats().filter(|boat| test(boat)).map(|boat| boat.name.as_str()));
        (!names.is_empty()).then(|| format!("{text}: {names}."))
    };
    if boats().all(|boat| boat.may_switch.is_unset()) {
        return Vec::new();
    }
    let longest = boats().filter_map(|boat| boat.may_switch.waited_s()).max().unwrap_or(0);
    let waiting =
        format!("Waiting for a safe moment, for up to {} when last heard", words::span(longest.into()));
    let lacking = "Switching at any moment, since their config or program has no `may_switch`";
    let lines = [
        line(&waiting, |boat| boat.may_switch.is_waiting()),
        line("Waived, and not yet heard to have switched", |boat| {
            boat.may_switch.is_waiting() && boat.is_waived
        }),
        line(lacking, |boat| boat.may_switch.is_unset()),
    ];
    lines.into_iter().flatten().collect()
}
