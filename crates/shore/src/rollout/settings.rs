//! A version's settings. Every stage is signed with these, whoever asks for it.
//!
//! Each setting is as the operator last named it. If the log does not say, it is as the newest stage has it, or else the default.

use std::collections::BTreeSet;

use driftnet_release::{Content, Member, Release, Roster, Stage, TrackName, Version};

use super::audience::{selected, stages};
use crate::{
    context::{Context, TrackFacts},
    orders::{Named, Pick, Picks, Plan, Refusal, Rollout, Watch},
};

/// A rotation's entry has the picks of this many of a track's versions: those in service, and then the newest. A thief can stage thousands.
const MOST_NOTED: usize = 8;

pub(crate) fn settings(track: TrackFacts, version: Version) -> Plan {
    with_order(track, version, &Named::default())
}

/// The settings that the version would have after an order, whose own picks are `picks`.
pub(crate) fn settings_after(
    track: TrackFacts,
    version: Version,
    order: &Named,
    picks: &Picks,
) -> Result<Plan, Refusal> {
    let fleet = track.cx.fleet();
    picks.resolve(&fleet)?;
    check_switched_off(track, version, order)?;
    let mut freed = order.boats.iter().filter(|(_, pick)| **pick == Pick::ByLot);
    let names = BTreeSet::from_iter(fleet.boats.iter().map(|boat| &boat.name));
    match freed.find(|(name, _)| !names.contains(name)) {
        Some((name, _)) => Err(Refusal::NoSuchBoat(name.clone())),
        None => Ok(with_order(track, version, order)),
    }
}

/// Refuses to switch off a metric that the version has never had. An order may still be given twice.
fn check_switched_off(track: TrackFacts, version: Version, order: &Named) -> Result<(), Refusal> {
    let watched = Vec::from_iter(settings(track, version).watch.all_metrics().into_iter().map(|it| it.name));
    let named = track.state.steering.named(version).metrics;
    let signed = || stages(track.ledger, version).iter().flat_map(|it| &it.plan.metrics);
    let is_known = |name: &String| {
        watched.contains(name) || named.iter().any(|it| it.0 == *name) || signed().any(|it| it.name == *name)
    };
    match order.metrics.iter().find(|(name, rule)| rule.is_none() && !is_known(name)) {
        Some((name, _)) => {
            Err(Refusal::NotWatched { version, name: name.clone(), watched: watched.join(", ") })
        }
        None => Ok(()),
    }
}

/// The rollout under way, with its version's settings.
pub(crate) fn under_way(track: TrackFacts) -> Option<Rollout> {
    let &Rollout { version, paused, .. } = track.state.rollout()?;
    Some(Rollout { version, plan: settings(track, version), paused })
}

fn with_order(track: TrackFacts, version: Version, order: &Named) -> Plan {
    let ledger = track.ledger;
    let newest = ledger.staged().find(|(release, _)| release.version == version).map(|(_, stage)| stage);
    let steering = &track.state.steering;
    let mut named = steering.named(version);
    // The first stage fixes the labels. A rollout that was confirmed with others keeps them, and so cannot go on.
    named.labels.take_if(|_| newest.is_some() && steering.rollout_of(version).is_none());
    named.add(order);
    let signed = newest.map(|it| (Watch::of(&it.plan), picks_of(it, &track.roster())));
    let (watch, picks) = signed.unwrap_or_default();
    let mut plan = named.applied_to(watch, picks);
    // Boats with no model are no comparison, so the usual holdback needs an older version that reached them.
    let is_first_model = ledger.factory().model == Release::blank().model
        && !ledger.staged().any(|(release, stage)| release.version < version && stage.percent == 100.0);
    plan.hold_back.take_if(|held| is_first_model && held.percent.is_none());
    if plan.picks.pin.len() + plan.picks.exclude.len() > 0 {
        // An earlier order's boat may since have been revoked, relabelled, or taken in by the last stage.
        let mut audience = selected(track, version, &plan.picks.labels);
        let is_new = |name: &String| order.boats.contains_key(name);
        Picks::keep(&mut plan.picks.pin, &audience, is_new);
        let stages = stages(ledger, version);
        audience.boats.retain(|boat| !stages.iter().any(|stage| stage.includes(boat.id)));
        Picks::keep(&mut plan.picks.exclude, &audience, is_new);
    }
    plan
}

/// If the record is a rotation: the boats that were left out of each version that it keeps with no stage. The stages may
/// be a thief's, so nothing else of them is kept.
pub(crate) fn picks_to_note(cx: &Context, record: &Content) -> Vec<(TrackName, Version, Picks)> {
    let Content::Amendment(amendment) = record else { return Vec::new() };
    let Some(rotation) = amendment.change.rotation() else { return Vec::new() };
    let mut noted = Vec::new();
    for ledger in cx.node.ledgers().iter() {
        let (epoch, roster) = (ledger.trust().epoch(), cx.credentials.roster(ledger));
        let standing = BTreeSet::from_iter(ledger.records().filter_map(|it| match &it.content {
            Content::Stage(stage) if stage.epoch < epoch || rotation.stages.contains(&it.id) => {
                Some(stage.release)
            }
            _ => None,
        }));
        let voided = ledger.staged().filter(|(release, _)| {
            (release.epoch < epoch || rotation.keeps(release)) && !standing.contains(&release.id())
        });
        let mut voided = Vec::from_iter(voided);
        voided.sort_by_key(|(release, _)| !ledger.in_service().any(|it| it == *release));
        let picks = voided.into_iter().map(|(release, stage)| {
            (ledger.track(), release.version, Picks { pin: Vec::new(), ..picks_of(stage, &roster) })
        });
        noted.extend(picks.filter(|(.., picks)| *picks != Picks::default()).take(MOST_NOTED));
    }
    noted
}

fn picks_of(stage: &Stage, roster: &Roster) -> Picks {
    let name = |boat: &Member| boat.name.clone();
    Picks {
        pin: stage.plan.lots.pinned().filter_map(|boat| roster.get(boat)).map(name).collect(),
        exclude: roster.boats.iter().filter(|boat| stage.excluded.contains(boat.id.0)).map(name).collect(),
        labels: stage.selection(),
    }
}
