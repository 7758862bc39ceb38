//! Which boats a stage includes.
//!
//! A cohort has exactly the share that was asked for, rounded up, and every boat of the earlier ones. The verdict draws
//! the rest along a tour of the mesh, on which neighbours lie together. Each release has its own tour, so the same boats
//! are not always the canaries. A boat chooses its place on the tour by the neighbour that it names, so the lots come
//! from a secret: no boat can know which places will be drawn.
//!
//! Stages are compared by their boats. A stage's percent never falls, though, since every station ranks stages by it.

use std::collections::BTreeMap;

use driftnet_base::{Rng, UNREACHABLE};
use driftnet_release::{
    Audience, BitSet, BoatId, Hash, Stage, Version,
    verdict::{Candidate, Clock, Order, Plan, Style, TooFewBoats, cohort_size, draw},
};

use super::{audience::audience, case, room::check_metrics, settings::settings};
use crate::{
    context::{Conclusion, Context, TrackFacts},
    log::AuditAction,
    orders::{Refusal, Step, Wishes, check_percent, stageable},
    reports::Heard,
    view::Event,
};

/// `on_hold` are the boats that shore has ordered to hold.
pub(crate) fn draw_stage(track: TrackFacts, step: &Step, on_hold: &BitSet) -> Result<Stage, Refusal> {
    let (ledger, version, percent) = (track.ledger, step.staging.version, step.staging.percent);
    let release = stageable(ledger, version)?;
    check_percent(percent)?;
    let secret = match track.cx.credentials.outside_key(ledger) {
        // Every shore has the same station key, so they all make the same tour.
        Some(_) => track.cx.node.station_key().lottery(&release.id().0.0),
        None => track.cx.credentials.key(ledger)?.lottery(&release.id().0.0),
    };
    let (selection, mut roster) = audience(track, version, &step.staging.picks)?;
    roster.boats.retain(|boat| step.within.as_ref().is_none_or(|it| it.contains(boat.id.0)));
    let (earlier, widest) = (ledger.stages(release), ledger.staged_percent(release));
    if step.style == Style::ByHand && percent < 100.0 {
        Wishes::check_exclusions(&step.staging.picks, &roster, earlier)?;
    }
    let wishes = Wishes::of(&step.staging.picks, &roster, earlier)?;

    let fleet = roster.boats.len();
    let (size, percent) = if let Style::Again(widening) = &step.style {
        let size = widening.size.min(wishes.most_canaries(&roster));
        (size, share(fleet, size).max(widest))
    } else {
        let size = cohort_size(fleet, percent);
        if percent < widest && (size <= wishes.staged() || widest == 100.0) {
            return Err(Refusal::Narrower { version, percent: widest });
        }
        wishes.check_room(&roster, percent)?;
        (size, percent.max(widest))
    };
    let may_be_drawn = |boat: &BoatId| percent == 100.0 || !wishes.excluded.contains(boat.0);
    let tour = tour(track, on_hold, roster.boats.iter().map(|member| member.id).filter(may_be_drawn), secret);
    let named =
        Vec::from_iter(roster.boats.iter().filter(|it| step.named.contains(&it.name)).map(|it| it.id));
    let order = Order { fleet, size, pinned: &wishes.pinned, named: &named, style: step.style.clone() };
    let mut rng = Rng::with_seed(lot(secret, &(size as u64).to_le_bytes()));
    let cohort = draw(&order, &case::drawn_stages(earlier), &tour, &mut rng)
        .map_err(|TooFewBoats| Refusal::TooFewLeft { size })?;

    let after_the_last = earlier.iter().map(|stage| Clock(stage.plan.signed_at.0.saturating_add(1)));
    let signed_at = after_the_last.fold(track.cx.verdict_clock(), Clock::max);
    let plan = Plan { lots: cohort.lots, ..step.staging.watch.to_plan(signed_at)? };
    check_metrics(track, release, &plan, &roster)?;
    // A stage below 100% names its boats even if they are the whole fleet, so that it takes in no later enrolments.
    let named = || roster.boats.iter().map(|member| member.id.0).collect();
    Ok(Stage {
        track: track.name,
        audience: (!selection.is_everyone()).then(|| Box::new(Audience { selection, boats: named() })),
        release: release.id(),
        version,
        epoch: ledger.trust().epoch(),
        percent,
        boats: (percent < 100.0).then(|| cohort.boats.unwrap_or_else(named)),
        plan,
        excluded: wishes.excluded,
        hold_back_s: step.hold_back_s,
        retry: 0,
    })
}

/// How many boats a version's stage of this share will have, unless none is left for an extra draw before it. The
/// verdict knows only the `judged` boats, and not those that have gained the labels since the last stage.
pub(super) fn next_size(track: TrackFacts, version: Version, percent: f64, judged: usize) -> Option<usize> {
    let (ledger, picks) = (track.ledger, settings(track, version).picks);
    let (_, roster) = audience(track, version, &picks).ok()?;
    let wishes = Wishes::of(&picks, &roster, ledger.stages(stageable(ledger, version).ok()?)).ok()?;
    // The verdict sees for itself when all but one of its boats are staged.
    let has_room = wishes.staged() < wishes.most_canaries(&roster) || wishes.staged() + 1 >= judged;
    has_room.then(|| cohort_size(roster.boats.len().min(judged), percent))
}

/// Tells the station's log whom a new stage includes. Returns the entry for any exclusion that this ends.
pub(crate) fn announce_cohort(cx: &mut Context, stage: &Stage) -> Option<Conclusion> {
    let mut included = cx.credentials.roster(cx.node.ledger_of(stage.track)).boats;
    included.retain(|member| stage.includes(member.id));
    let boats = included.iter().map(|member| member.id).collect();
    let Stage { version, percent, .. } = *stage;
    cx.out.event_of(stage.track, Event::Cohort { version, percent, boats, step_back: stage.plan.step_back });
    included.retain(|member| stage.excluded.contains(member.id.0));
    let names = Vec::from_iter(included.into_iter().map(|member| member.name));
    (!names.is_empty()).then_some((version, AuditAction::TookIn(names)))
}

/// The boats in an order in which those of one kind, and among them those behind one strait, lie together. A boat on
/// `hold` would not switch, so it is drawn as late as one that shore cannot hear.
fn tour(
    track: TrackFacts,
    on_hold: &BitSet,
    boats: impl Iterator<Item = BoatId>,
    secret: [u8; 32],
) -> Vec<Candidate> {
    let (trust, mut kinds) = (track.cx.node.ledgers().trust(), BTreeMap::new());

    let candidate = |id| {
        let next_kind = kinds.len();
        let kind = *kinds.entry(trust.labels_of(id)).or_insert(next_kind);
        let is_on_hold =
            track.reports.report(id).is_some_and(|report| report.health.is_held) || on_hold.contains(id.0);
        Candidate {
            id,
            kind,
            is_heard: track.reports.heard(id, track.cx.now) == Heard::Lately && !is_on_hold,
        }
    };
    let mut tour: Vec<_> = boats.map(candidate).collect();
    tour.sort_by_cached_key(|candidate| (candidate.kind, way_out(track, candidate.id, secret)));
    tour
}

/// The lots of the boats from shore out to this one.
fn way_out(track: TrackFacts, boat: BoatId, secret: [u8; 32]) -> Vec<u64> {
    let inward = |&boat: &BoatId| track.reports.report(boat)?.neighbours.first().copied();
    let way = std::iter::successors(Some(boat), inward).take(UNREACHABLE.into());
    let mut lots: Vec<_> = way.map(|boat| lot(secret, &boat.0.to_le_bytes())).collect();
    lots.reverse();
    lots
}

/// The percent that `size` boats are, rounded down to the fewest decimals that still round up to so many.
fn share(fleet: usize, size: usize) -> f64 {
    let steps = if fleet <= 10_000 { 100 } else { 1000 };
    (size * 100 * steps / fleet.max(1)) as f64 / steps as f64
}

fn lot(secret: [u8; 32], subject: &[u8]) -> u64 {
    Hash::of(&[&secret[..], subject].concat()).short()
}
