//! Decides which boats may still run a forbidden version, which is one that is rolled back or withdrawn.
//!
//! A boat that could have got such a version counts until its own signed report clears it. No wall clock takes part, and a
//! restart of shore forgets only the good news.

use std::collections::{BTreeMap, BTreeSet};

use driftnet_release::{BoatId, Content, Stage, Version};

use super::Shore;
use crate::{log::Runners, timers::REVERT_QUESTION_DELAY};

/// Each forbidden version of one track, with its stages. `None` means that some are lost, so any boat may have been in them.
pub(crate) struct Forbidden<'a>(BTreeMap<Version, Option<Vec<&'a Stage>>>);

/// Where one boat stands.
pub(crate) struct Reverts {
    /// The forbidden versions that it could have got.
    pub exposed_to: Vec<Version>,
    /// Those of them that it has cleared itself of.
    pub has_left: Vec<Version>,
}

impl Reverts {
    pub fn are_owed(&self) -> bool {
        self.has_left.len() < self.exposed_to.len()
    }
}

impl Shore {
    pub(crate) fn forbidden(&self) -> Forbidden<'_> {
        let (ledger, state) = (self.node.ledger_of(self.track), self.state.track(self.track));
        let mut known = BTreeMap::<_, Vec<_>>::new();
        for release in ledger.releases().into_iter().filter(|it| ledger.is_rolled_back(it)) {
            known.entry(release.version).or_default().extend(ledger.stages(release));
        }
        let unless_lost = |(version, stages): (_, Vec<_>)| {
            let reached = state.releases.of(version).map_or(0.0, |facts| facts.reached);
            let are_whole = match stages.iter().map(|stage: &&Stage| stage.percent).reduce(f64::max) {
                Some(widest) => widest >= reached,
                None => !state.exposures.recalled.contains(&version),
            };
            (version, are_whole.then_some(stages))
        };
        let dropped = state.exposures.recalled.iter().filter(|&&it| ledger.release(it).is_none());
        Forbidden(known.into_iter().map(unless_lost).chain(dropped.map(|&it| (it, None))).collect())
    }

    pub(crate) fn reverts_of(&self, boat: BoatId, Forbidden(forbidden): &Forbidden) -> Reverts {
        let is_on_track = self.node.ledger().trust().is_run_by(self.track, boat);
        let (exposures, word) = (&self.state.track(self.track).exposures, self.reports.last_ran(boat));
        let is_exposed = |(&version, stages): (&Version, &Option<Vec<&Stage>>)| {
            let is_staged = stages.as_ref().is_none_or(|stages| stages.iter().any(|it| it.includes(boat)));
            let could_get = is_staged && (is_on_track || exposures.could_get(boat, version));
            (could_get || word.is_some_and(|it| it.state.running == Some(version))).then_some(version)
        };
        let exposed_to: Vec<_> = forbidden.iter().filter_map(is_exposed).collect();
        let word = word.filter(|_| self.reports.since_start(boat).is_some());
        let is_left = |&version: &Version| {
            // A boat on an older version could move on to this one, unless it has heard that it must not.
            word.is_some_and(|word| match word.state.running.cmp(&Some(version)) {
                std::cmp::Ordering::Less => {
                    !word.bound_for.iter().chain([&word.state.newest]).any(|it| forbidden.contains_key(it))
                        && self.reports.is_after_rollback(word, version)
                }
                order => order.is_gt(),
            })
        };
        Reverts { has_left: exposed_to.iter().copied().filter(is_left).collect(), exposed_to }
    }

    /// Finds the boats that would not speak again by themselves, though only a later report can clear them.
    pub(crate) fn watch_reverts(&mut self) {
        let (forbidden, trust) = (self.forbidden(), self.node.ledger().trust());
        let versions: BTreeSet<_> = forbidden.0.keys().copied().collect();
        let is_due = |it: &Version| {
            self.reports.forbidden_since(*it).is_some_and(|since| self.now - since >= REVERT_QUESTION_DELAY)
        };
        let must_be_asked = |&boat: &BoatId| {
            let Some(state) = self.reports.last_ran(boat).map(|word| word.state) else { return false };
            if state.running.into_iter().chain([state.newest]).any(|it| versions.contains(&it)) {
                return false;
            }
            let Reverts { exposed_to, has_left } = self.reverts_of(boat, &forbidden);
            exposed_to.iter().any(|it| has_left.binary_search(it).is_err() && is_due(it))
        };
        let is_behind = |&boat: &BoatId| {
            self.reports.last_ran(boat).is_some_and(|word| word.state.running.as_ref() < versions.last())
        };
        let boats = self.credentials.roster.ever_enrolled(trust).map(|it| it.id);
        let boats =
            boats.filter(is_behind).filter(must_be_asked).filter(|&it| !trust.is_revoked(it)).collect();
        self.reports.note_forbidden(self.now, versions, boats);
    }

    /// What the entry of this record must say of the labels, which a later declaration may replace.
    pub(crate) fn runners_to_note(&self, record: &Content) -> Vec<Runners> {
        let is_concerned = |track| match record {
            Content::Stage(stage) => stage.track == track,
            other => matches!(other, Content::Declaration(_)),
        };
        let ledgers = self.node.ledgers().iter().filter(|ledger| {
            let founding = ledger.trust().founding(ledger.track());
            is_concerned(ledger.track()) && founding.is_some_and(|it| !it.boats.is_everyone())
        });
        ledgers
            .map(|ledger| Runners {
                track: ledger.track(),
                newest: ledger.releases()[0].version,
                boats: self.credentials.roster(ledger).boats.iter().map(|it| it.id.0).collect(),
            })
            .collect()
    }
}
