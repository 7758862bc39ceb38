//! What the commands, `status` and the dashboard say of the boats that a pause stops.

use driftnet_node::Status;
use driftnet_release::Version;
use driftnet_shore::{FleetView, PauseView};

use super::words::names;

/// A sentence for each group of staged boats that has yet to switch.
pub fn sentences(pause: &PauseView) -> Vec<String> {
    let version = pause.version;
    let groups = [
        (&pause.confirmed, format!("have confirmed the pause, and will not switch to version {version}")),
        (
            &pause.unconfirmed,
            format!("have not confirmed the pause, and may still switch to version {version}"),
        ),
        (
            &pause.unable,
            format!(
                "run a program that is too old to obey a pause, so hold them to keep them off version {version}"
            ),
        ),
        (&pause.freed, format!("were staged by hand since the pause, and may switch to version {version}")),
    ];
    let named = groups.into_iter().filter(|(boats, _)| !boats.is_empty());
    named
        .map(|(boats, text)| {
            format!("These staged boats {text}: {}.", names(boats.iter().map(String::as_str)))
        })
        .collect()
}

pub(super) fn lines(fleet: &FleetView) -> Vec<String> {
    fleet.pauses.iter().flat_map(sentences).collect()
}

/// What follows the answer to a `stage` or `promote` in a pause. It begins with a space, or is empty.
pub fn freed(fleet: &FleetView, version: Version) -> String {
    match fleet.pause_of(version).map(|it| it.freed.len()) {
        None | Some(0) => String::new(),
        Some(1) => " That frees one boat from the pause.".into(),
        Some(count) => format!(" That frees {count} boats from the pause."),
    }
}

pub(super) fn aboard(status: &Status) -> impl Iterator<Item = String> {
    let stopping = status.pauses.iter().filter(|it| it.stops_this_boat).map(|it| (it.version, ""));
    let until = " That pause is from before a rotation, and holds until shore repeats or ends it.";
    stopping.chain(status.voided_pauses.iter().map(move |&version| (version, until))).map(
        |(version, more)| {
            format!("The rollout of version {version} is paused, so this boat does not switch to it.{more}")
        },
    )
}
