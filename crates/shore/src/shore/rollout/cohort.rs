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
    Audience, BoatId, Hash, Record, Stage, Verified, Version,
    verdict::{Candidate, Clock, Order, Plan, Style, TooFewBoats, cohort_size, draw},
};

use super::case;
use crate::{
    keys::Draft,
    log::AuditAction,
    orders::{Refusal, Step, Wishes, check_percent, stageable},
    reports::Heard,
    shore::Shore,
    view::Event,
};

impl Shore {
    /// Draws and signs a stage. It is not yet saved, or sent.
    pub(crate) fn sign_stage(&mut self, step: &Step) -> Result<Verified<Record>, Refusal> {
        let digest = self.node.ledger_of(self.track).digest();
        let is_alike =
            |draft: &&Draft| (&draft.step, draft.digest, draft.stage.track) == (step, digest, self.track);
        let draft = self.outside_key.iter().flat_map(|key| key.drafts()).find(is_alike);
        let stage = draft.map_or_else(|| self.draw_stage(step), |draft| Ok(draft.stage.clone()))?;
        let signed = self.sign(|key, trust| stage.sign(key, trust));
        if let (Err(Refusal::AwaitingSigner(name)), Some(key)) = (&signed, &mut self.outside_key) {
            key.keep_draft(*name, Draft { step: step.clone(), digest, stage });
        }
        signed
    }

    fn draw_stage(&self, step: &Step) -> Result<Stage, Refusal> {
        let (ledger, version, percent) =
            (self.node.ledger_of(self.track), step.staging.version, step.staging.percent);
        let release = stageable(ledger, version)?;
        check_percent(percent)?;
        let secret = match self.credentials.outside_key(ledger) {
            // Every shore has the same station key, so they all make the same tour.
            Some(_) => self.node.station_key().lottery(&release.id().0.0),
            None => self.credentials.key(ledger)?.lottery(&release.id().0.0),
        };
        let (selection, mut roster) = self.audience(version, &step.staging.picks)?;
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
        let tour = self.tour(roster.boats.iter().map(|member| member.id).filter(may_be_drawn), secret);
        let named =
            Vec::from_iter(roster.boats.iter().filter(|it| step.named.contains(&it.name)).map(|it| it.id));
        let order = Order { fleet, size, pinned: &wishes.pinned, named: &named, style: step.style.clone() };
        let mut rng = Rng::with_seed(lot(secret, &(size as u64).to_le_bytes()));
        let cohort = draw(&order, &case::drawn_stages(earlier), &tour, &mut rng)
            .map_err(|TooFewBoats| Refusal::TooFewLeft { size })?;

        let after_the_last = earlier.iter().map(|stage| Clock(stage.plan.signed_at.0.saturating_add(1)));
        let signed_at = after_the_last.fold(self.verdict_clock(), Clock::max);
        // A stage below 100% names its boats even if they are the whole fleet, so that it takes in no later enrolments.
        let named = || roster.boats.iter().map(|member| member.id.0).collect();
        Ok(Stage {
            track: self.track,
            audience: (!selection.is_everyone()).then(|| Box::new(Audience { selection, boats: named() })),
            release: release.id(),
            version,
            epoch: ledger.trust().epoch(),
            percent,
            boats: (percent < 100.0).then(|| cohort.boats.unwrap_or_else(named)),
            plan: Plan { lots: cohort.lots, ..step.staging.watch.to_plan(signed_at)? },
            excluded: wishes.excluded,
            hold_back_s: step.hold_back_s,
            retry: 0,
        })
    }

    /// How many boats a version's stage of this share will have, unless none is left for an extra draw before it. The
    /// verdict knows only the `judged` boats, and not those that have gained the labels since the last stage.
    pub(super) fn next_size(&self, version: Version, percent: f64, judged: usize) -> Option<usize> {
        let (ledger, picks) = (self.node.ledger_of(self.track), self.settings(version).picks);
        let (_, roster) = self.audience(version, &picks).ok()?;
        let wishes = Wishes::of(&picks, &roster, ledger.stages(stageable(ledger, version).ok()?)).ok()?;
        // The verdict sees for itself when all but one of its boats are staged.
        let has_room = wishes.staged() < wishes.most_canaries(&roster) || wishes.staged() + 1 >= judged;
        has_room.then(|| cohort_size(roster.boats.len().min(judged), percent))
    }

    /// Tells the station's log whom a new stage includes, and the audit log if that ends an exclusion.
    pub(crate) fn announce_cohort(&mut self, stage: &Stage) {
        let mut included = self.credentials.roster(self.node.ledger_of(self.track)).boats;
        included.retain(|member| stage.includes(member.id));
        let boats = included.iter().map(|member| member.id).collect();
        self.out.event(Event::Cohort {
            version: stage.version,
            percent: stage.percent,
            boats,
            step_back: stage.plan.step_back,
        });
        included.retain(|member| stage.excluded.contains(member.id.0));
        // A start announces the stages on the disk again, and those are in the log already.
        if !included.is_empty() && self.recovery.has_met_a_boat {
            let names = included.into_iter().map(|member| member.name).collect();
            self.audit(stage.version, AuditAction::TookIn(names), None);
        }
    }

    /// The boats in an order in which those of one kind, and among them those behind one strait, lie together. A boat on
    /// `hold` would not switch, so it is drawn as late as one that shore cannot hear.
    fn tour(&self, boats: impl Iterator<Item = BoatId>, secret: [u8; 32]) -> Vec<Candidate> {
        let (trust, mut kinds) = (self.node.ledgers().trust(), BTreeMap::new());
        let holds = self.holds();
        let candidate = |id| {
            let next_kind = kinds.len();
            let kind = *kinds.entry(trust.labels_of(id)).or_insert(next_kind);
            let is_on_hold = self.reports.report(id).is_some_and(|report| report.health.is_held)
                || holds.get(&id).and_then(|(_, shown)| *shown).is_some_and(|hold| hold.left_s > 0);
            Candidate { id, kind, is_heard: self.reports.heard(id, self.now) == Heard::Lately && !is_on_hold }
        };
        let mut tour: Vec<_> = boats.map(candidate).collect();
        tour.sort_by_cached_key(|candidate| (candidate.kind, self.way_out(candidate.id, secret)));
        tour
    }

    /// The lots of the boats from shore out to this one.
    fn way_out(&self, boat: BoatId, secret: [u8; 32]) -> Vec<u64> {
        let inward = |&boat: &BoatId| self.reports.report(boat)?.neighbours.first().copied();
        let way = std::iter::successors(Some(boat), inward).take(UNREACHABLE.into());
        let mut lots: Vec<_> = way.map(|boat| lot(secret, &boat.0.to_le_bytes())).collect();
        lots.reverse();
        lots
    }
}

/// The percent that `size` boats are, rounded down to the fewest decimals that still round up to so many.
fn share(fleet: usize, size: usize) -> f64 {
    let steps = if fleet <= 10_000 { 100 } else { 1000 };
    (size * 100 * steps / fleet.max(1)) as f64 / steps as f64
}

fn lot(secret: [u8; 32], subject: &[u8]) -> u64 {
    Hash::of(&[&secret[..], subject].concat()).short()
}
