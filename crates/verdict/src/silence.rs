//! Whether a boat has gone silent, and which version answers for that: the one that it was checking, loading or running.
//!
//! The boat's own last report may be from before the switch, so its neighbours say what it had in hand. Those on version 0.4.0
//! cannot, and nor can a boat that runs that. A silence that no version answers for recalls nothing, and raises an alert.

use std::cmp::Ordering;

use driftnet_base::BoatId;
use serde::{Deserialize, Serialize};

use crate::{
    Boat, Clock, Measurements, Runs, Stage,
    case::Scene,
    constants::{CLOCKS_DIFFER_S, FRESH_S, LOST_AFTER_S, STILL_THERE_S},
    measurements::Tag,
};

/// What a boat knows of a group mate that it has lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastWord {
    pub boat: BoatId,
    pub heard_at: Clock,
    /// The newest version that the mate was then checking, loading or running, if it said.
    pub version: Option<u64>,
}

impl<'a> Scene<'a> {
    /// The boats that have lost some mate. One that is no evidence itself can still hear.
    pub fn listeners(&self) -> Vec<&'a Boat<'a>> {
        self.case
            .boats
            .iter()
            .filter(|boat| boat.measurements.is_some_and(|it| !it.lost.is_empty()))
            .collect()
    }

    /// How many of these boats have signed that their radios lost the boat, after its own last report.
    /// A report that merely fails to arrive proves nothing, since a relay can drop what it likes.
    pub fn witnesses(&self, boat: &Boat, mates: &[&Boat<'a>]) -> usize {
        if self.unheard_s(boat) < LOST_AFTER_S {
            return 0;
        }
        let last_report = boat.measurements.map_or(Clock(0), |it| it.until);
        // Until a mate hears that this release has staged the boat, it may name it for a silence that began earlier.
        let staged = self.stages.iter().position(|stage| stage.includes(boat.id)).unwrap_or(0);
        let knows_the_stage = |mate: &Measurements| {
            (staged..self.stages.len()).any(|stage| mate.since(self.tag(stage)).is_some())
        };
        let had_gone = |mate: &Boat| {
            let is_early = |word: &LastWord| {
                self.stages[0].plan.signed_at.since(word.heard_at) > STILL_THERE_S + CLOCKS_DIFFER_S
            };
            self.case
                .last_words
                .iter()
                .any(|(witness, word)| (*witness, word.boat) == (mate.id, boat.id) && is_early(word))
        };
        let has_lost_it = |mate: &Measurements| {
            mate.until > last_report && mate.lost.contains(&boat.id) && knows_the_stage(mate)
        };
        mates.iter().filter(|mate| self.fresh(mate).is_some_and(has_lost_it) && !had_gone(mate)).count()
    }

    /// Whether this release answers for the silence of a boat that it has staged.
    pub fn answers_for(&self, boat: &Boat) -> bool {
        let [older, this, newer] =
            [Ordering::Less, Ordering::Equal, Ordering::Greater].map(|it| self.had_in_hand(boat, it));
        let is_named = this > newer;
        match boat.runs {
            Runs::This => is_named || !self.may_have_moved_on(boat),
            _ if older + this + newer > 0 => is_named && this >= older,
            // Its neighbours heard nothing of a try, and it never said that it knew of its stage.
            _ if self.last_words(boat).next().is_some() && !self.knew_its_stage(boat) => false,
            // It or its neighbours run 0.4.0. It may have been loading the release, unless it had said what kept it from that.
            Runs::Older => !self.was_kept(boat) && !self.may_have_moved_on(boat),
            _ => false,
        }
    }

    /// Whether the boat's neighbours, or else its own last report, say that it had the release.
    pub fn had_it(&self, boat: &Boat) -> bool {
        boat.runs == Runs::This || self.had_in_hand(boat, Ordering::Equal) > 0
    }

    /// Whether the boat may have loaded a newer release since its last report. A boat drops a release's baselines when it
    /// hears of the rollback.
    pub fn may_have_moved_on(&self, boat: &Boat) -> bool {
        let has_outlived = |stage: &Stage| {
            let signed_at = stage.plan.signed_at;
            boat.measurements.is_some_and(|it| {
                it.until.since(signed_at) > FRESH_S && it.since(Tag::of_stage(signed_at)).is_none()
            })
        };
        self.case.newer.iter().any(|stage| stage.includes(boat.id))
            || self.case.newer_rolled_back.iter().any(|stage| stage.includes(boat.id) && !has_outlived(stage))
    }

    fn last_words(&self, boat: &Boat) -> impl Iterator<Item = &'a LastWord> {
        self.case.last_words.iter().map(|(_, word)| word).filter(move |word| word.boat == boat.id)
    }

    /// How many neighbours say that the boat's version compared so with this one. A report that it wrote later knows better.
    fn had_in_hand(&self, boat: &Boat, ordering: Ordering) -> usize {
        let last_report = boat.measurements.map_or(Clock(0), |it| it.until);
        let current =
            self.last_words(boat).filter(|word| last_report.since(word.heard_at) <= CLOCKS_DIFFER_S);
        current.filter(|word| word.version.is_some_and(|it| it.cmp(&self.case.version) == ordering)).count()
    }

    fn knew_its_stage(&self, boat: &Boat) -> bool {
        self.staging(boat.id)
            .zip(boat.measurements)
            .is_some_and(|(stage, heard)| heard.follows(stage.plan.signed_at))
    }

    /// Whether the boat was last heard while its switch was put off, or while deliveries were paused.
    fn was_kept(&self, boat: &Boat) -> bool {
        let Some(signed_at) = self.staging(boat.id).map(|it| it.plan.signed_at) else { return false };
        let last_report = boat.measurements.map_or(Clock(0), |it| it.until);
        boat.measurements.is_some_and(|it| it.was_put_off(signed_at))
            || self.case.paused_until > last_report.max(signed_at)
    }
}
