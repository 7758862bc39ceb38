//! The boats that a release is meant for. Its stages are drawn, and it is judged, as if they were the whole fleet.
//!
//! The first stage fixes the labels. A later one could not change them, since its share would be of other boats.

use std::borrow::Cow;

use driftnet_node::Ledger;
use driftnet_release::{Member, Roster, Selection, Stage, Version};

use crate::{
    context::TrackFacts,
    orders::{Picks, Refusal},
};

/// The boats of the roster that the stage is meant for.
pub(super) fn among<'a>(roster: &'a Roster, stage: &Stage) -> Cow<'a, Roster> {
    if stage.audience.is_none() {
        return Cow::Borrowed(roster);
    }
    Cow::Owned(Roster {
        boats: roster.boats.iter().filter(|it| stage.is_meant_for(it.id)).cloned().collect(),
    })
}

/// The labels and the boats for a version's next stage.
pub(crate) fn audience(
    track: TrackFacts,
    version: Version,
    picks: &Picks,
) -> Result<(Selection, Roster), Refusal> {
    let (ledger, wished) = (track.ledger, &picks.labels);
    let selection = stages(ledger, version).first().map_or_else(|| wished.clone(), Stage::selection);
    if selection != *wished && !wished.is_everyone() {
        let first = if selection.is_everyone() { "no labels".into() } else { selection.to_string() };
        return Err(Refusal::OtherLabels { version, first });
    }
    let roster = selected(track, version, &selection);
    if !selection.is_everyone() || !track.name.is_default() {
        ledger.trust().check_selection(&selection, &roster)?;
        let mut fleet = track.cx.fleet().boats.into_iter();
        let is_named = |boat: &Member| picks.pin.contains(&boat.name) || picks.exclude.contains(&boat.name);
        if let Some(boat) = fleet.find(|boat| roster.get(boat.id).is_none() && is_named(boat)) {
            return Err(Refusal::LeftOut(boat.name));
        }
    }
    Ok((selection, roster))
}

/// A boat that is staged already stays among them, whatever its labels have become.
pub(super) fn selected(track: TrackFacts, version: Version, selection: &Selection) -> Roster {
    let ledger = track.ledger;
    let is_staged = |boat: &Member| stages(ledger, version).iter().any(|stage| stage.includes(boat.id));
    let mut roster = track.roster();
    roster.boats.retain(|boat| ledger.trust().selects(selection, boat.id) || is_staged(boat));
    roster
}

pub(super) fn stages(ledger: &Ledger, version: Version) -> &[Stage] {
    ledger.release(version).map_or(&[], |release| ledger.stages(release))
}
