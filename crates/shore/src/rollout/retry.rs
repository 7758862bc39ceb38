//! The operator's order that some boats try a version again.

use std::collections::BTreeMap;

use driftnet_release::{
    BitSet, Stage, Version,
    verdict::{Lots, Plan},
};

use crate::{
    context::TrackFacts,
    orders::{Refusal, stageable},
};

/// The order is signed as a stage, of boats that are staged already, so it lets no boat run what it could not before.
pub(crate) fn stage_to_retry(
    track: TrackFacts,
    version: Version,
    names: &[String],
) -> Result<Stage, Refusal> {
    let ledger = track.ledger;
    let (release, roster) = (stageable(ledger, version)?, track.roster());
    let ids: BTreeMap<_, _> = roster.boats.iter().map(|boat| (&boat.name, boat.id)).collect();
    let number = |name: &String| match ids.get(name) {
        Some(&boat) if ledger.allows(release, boat) => Ok(boat.0),
        Some(_) => Err(Refusal::NotStaged { version, name: name.clone() }),
        None => Err(Refusal::NoSuchBoat(name.clone())),
    };
    let boats: BitSet = names.iter().map(number).collect::<Result<_, _>>()?;
    let (stages, epoch) = (ledger.stages(release), ledger.trust().epoch());
    let widest = stages
        .iter()
        .max_by_key(|stage| (stage.percent.to_bits(), stage.plan.signed_at))
        .filter(|_| !boats.is_empty());
    let widest = widest.ok_or(Refusal::NobodyToRetry)?;
    let earlier = stages.iter().filter(|stage| stage.epoch == epoch).map(|stage| stage.retry);
    let retry = earlier.max().unwrap_or(0).saturating_add(1);
    let plan = Plan { lots: Lots::default(), ..widest.plan.clone() };
    Ok(Stage { epoch, boats: Some(boats), plan, excluded: BitSet::default(), retry, ..widest.clone() })
}
