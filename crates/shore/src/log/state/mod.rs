//! All that shore remembers across a restart, besides the signed records. It is a pure function of the log.
//!
//! To remember something new, add a kind of entry, a field here and an arm in [`State::apply`]. Snapshots are stored, so
//! the rules in `log/note.rs` hold for these types too. How far a rollout has come is not kept here: it is read from
//! the signed stages, so the two can never disagree.

mod approvals;
mod branches;
mod clones;
mod doubts;
mod exposure;
mod instructions;
mod own_orders;
mod own_stages;
mod pauses;
mod refused_rollbacks;
mod releases;
mod settings;
mod snapshots;
mod steering;
#[cfg(test)]
mod tests;
mod tokens;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::LazyLock,
};

use bytes::Bytes;
use driftnet_release::{BoatId, TrackName, Version};
use serde::{Deserialize, Serialize};

pub(crate) use self::clones::Clones;
pub(crate) use self::exposure::{Exposures, Parting, Runners};
pub(crate) use self::instructions::{Counted, StandingHold};
pub(crate) use self::own_orders::{OwnOrder, OwnOrders};
pub(crate) use self::own_stages::{OwnStage, OwnStages};
pub(crate) use self::pauses::LoggedPause;
use self::{
    approvals::Approvals, branches::Branches, doubts::Doubts, instructions::Instructions, releases::Releases,
    snapshots::Coverage, steering::Steering, tokens::Tokens,
};
pub use self::{releases::PastRollback, tokens::Token};
use super::{AuditAction, Author, Changes, Ending, Entry, EntryId, OrderLog, OrderedAir, Revision};
use crate::{
    delivery::forecast::{PastDelivery, REMEMBERED},
    findings::WithoutFallback,
    orders::Rollout,
};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct State {
    /// How many entries this sums up.
    applied: u64,
    #[serde(default = "Coverage::unstated")]
    coverage: Coverage,
    /// The number of the latest amendment that has an entry.
    amendments: u32,
    pub steering: Steering,
    pub branches: Branches,
    #[serde(skip_serializing_if = "Instructions::is_unused")]
    pub instructions: Instructions,
    pub releases: Releases,
    #[serde(skip_serializing_if = "Exposures::is_unused")]
    pub exposures: Exposures,
    newest_ordered: Option<Version>,
    /// The last stage of shore's own, unless something since has ruled it out. It belongs on the air.
    pub stage_to_send: Option<Bytes>,
    #[serde(skip_serializing_if = "OwnStages::is_unused")]
    pub own_stages: OwnStages,
    #[serde(skip_serializing_if = "OwnOrders::is_unused")]
    pub own_orders: OwnOrders,
    pub without_fallback: WithoutFallback,
    #[serde(skip_serializing_if = "Doubts::is_unused")]
    pub doubts: Doubts,
    /// The last few deliveries, oldest first.
    pub deliveries: Vec<PastDelivery>,
    /// The fields above are the default track's. Each other track has a state of its own here, without `applied`,
    /// `amendments`, `branches` and `instructions`, which are about the whole log.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    tracks: BTreeMap<TrackName, Self>,
    /// Tokens hold for every track.
    #[serde(skip_serializing_if = "Tokens::is_unused")]
    pub tokens: Tokens,
    #[serde(skip_serializing_if = "Approvals::is_unused")]
    pub approvals: Approvals,
    /// Every restore in the log. Each overrules whatever was written without knowing of it, wherever that stands.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub restores: BTreeSet<EntryId>,
    #[serde(skip_serializing_if = "Clones::is_unused")]
    pub clones: Clones,
    /// The latest order about the air, which holds for every track.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub air_order: Option<OrderedAir>,
}

/// What the operator's tools need of the state. Unlike the audit log that they are shown, it outlasts archiving.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    /// The last few rollbacks and withdrawals, oldest first.
    pub rollbacks: Vec<PastRollback>,
    /// The widest stage that this shore has signed of each recent version, in percent.
    pub staged_here: BTreeMap<Version, f64>,
    /// How the latest rollout of each recent version ended.
    #[serde(default)]
    pub endings: BTreeMap<Version, Ending>,
    /// The versions among those whose rollouts the operator completed, though the last stage was stuck.
    #[serde(default)]
    pub promoted: BTreeSet<Version>,
    /// How often each version's unfinished rollout has given way to one with another plan.
    #[serde(default)]
    pub replaced: BTreeMap<Version, u32>,
    pub deliveries: Vec<PastDelivery>,
}

impl State {
    /// The entries must be in the log's order.
    pub fn of(entries: &[Entry]) -> Self {
        let mut state = Self::default();
        entries.iter().for_each(|entry| state.apply(entry));
        state
    }

    /// Applies what the log has committed since `revision`, and moves that on.
    pub fn follow(&mut self, log: &impl OrderLog, revision: &mut Revision) {
        let (changes, latest) = log.watch(*revision);
        match changes {
            Changes::Appended(entries) => entries.iter().for_each(|entry| self.apply(entry)),
            Changes::Replaced(entries) => *self = Self::of(entries),
        }
        *revision = latest;
    }

    pub fn apply(&mut self, entry: &Entry) {
        if let Some(snapshot) = &entry.basis.snapshot {
            self.take_in(snapshot, entry.position());
        }
        self.applied += 1;
        self.restores.extend(entry.suspends_tokens().then(|| entry.name()));
        // An entry of 0.2.0 does not say what its writer knew.
        let is_blind = entry.basis.restores.as_ref().map(|known| !self.restores.is_subset(known));
        self.branches.apply(entry, is_blind == Some(true));
        if entry.is_outdated() || self.repeats_an_amendment(entry) {
            return;
        }
        if let AuditAction::Amended { number, .. } = entry.action {
            self.amendments = self.amendments.max(number);
        }
        if let Some(boat) = self.clones.apply(&entry.action) {
            self.note_parting(boat);
        }
        self.instructions.apply(entry);
        if let AuditAction::OrderedAir(order) = entry.action {
            self.air_order = self.air_order.filter(|it| it.number > order.number).or(Some(order));
        }
        self.tokens.apply(entry, is_blind.unwrap_or(!self.restores.is_empty()));
        self.approvals.apply(entry, &self.tokens);
        if !entry.track.is_default() {
            self.tracks.entry(entry.track).or_default();
        }
        if let Some(heir) = entry.basis.heir {
            self.track_mut(entry.track).exposures.heirs.insert(heir);
        }
        for runners in &entry.basis.runners {
            self.track_mut(runners.track).exposures.note_runners(runners);
        }
        for (track, version, picks) in &entry.basis.voided {
            self.track_mut(*track).steering.keep_picks(*version, picks, entry.position());
        }
        if entry.bears_on(TrackName::DEFAULT) {
            self.apply_to_track(entry);
        }
        let tracks = self.tracks.iter_mut().filter(|(track, _)| entry.bears_on(**track));
        tracks.for_each(|(_, state)| state.apply_to_track(entry));
        if is_blind == Some(true) {
            self.steering.overrule(TrackName::DEFAULT, entry);
            self.tracks.iter_mut().for_each(|(&track, state)| state.steering.overrule(track, entry));
        }
    }

    fn note_parting(&mut self, boat: BoatId) {
        let newest = self.releases.all().map(|(version, _)| version).max();
        self.exposures.partings.extend(newest.map(|newest| Parting { boat, newest }));
        self.tracks.values_mut().for_each(|track| track.note_parting(boat));
    }

    /// Whether an entry from a time that has been archived still matters.
    pub fn has_missed(&self, entry: &Entry) -> bool {
        self.tokens.has_missed(entry) || entry.suspends_tokens() && !self.restores.contains(&entry.name())
    }

    /// Other shores may have heard an amendment and entered it before the shore that took it could. Its second entry must
    /// not make all that was ordered in between seem older than the amendment.
    fn repeats_an_amendment(&self, entry: &Entry) -> bool {
        entry.basis.sharing.is_some()
            && matches!(entry.action, AuditAction::Amended { number, .. } if number <= self.amendments)
    }

    /// The state of one track.
    pub fn track(&self, track: TrackName) -> &Self {
        static NO_ENTRIES: LazyLock<State> = LazyLock::new(State::default);
        if track.is_default() { self } else { self.tracks.get(&track).unwrap_or(&NO_ENTRIES) }
    }

    fn track_mut(&mut self, track: TrackName) -> &mut Self {
        if track.is_default() { self } else { self.tracks.entry(track).or_default() }
    }

    /// The rollouts that are under way, on all tracks.
    pub fn rollouts(&self) -> impl Iterator<Item = (TrackName, &Rollout)> {
        let tracks = [TrackName::DEFAULT].into_iter().chain(self.tracks.keys().copied());
        tracks.filter_map(|track| Some((track, self.track(track).rollout()?)))
    }

    fn apply_to_track(&mut self, entry: &Entry) {
        use AuditAction::*;
        if self.steering.is_new_plan(entry) {
            self.releases.note_new_plan(entry.version);
        }
        self.steering.apply(entry);
        self.own_stages.apply(entry);
        self.own_orders.apply(entry);
        if self.doubts.ends_pause(entry) {
            let mut resumed = Entry { action: Resumed, ..entry.clone() };
            resumed.basis.named = None;
            self.steering.apply(&resumed);
        }
        self.doubts.apply(entry);
        // A stage that is only signed again does not show that the fleet has moved on from a recall.
        if entry.basis.own_stage.as_ref().is_none_or(|stage| !stage.is_repeat) {
            self.releases.apply(entry);
        }
        self.exposures.note_rollbacks(&self.releases.rollbacks);
        self.exposures.recalled.extend(matches!(entry.action, Withdrawn { .. }).then_some(entry.version));
        if matches!(entry.action, Began(_) | Staged { by: Author::Operator, .. }) {
            self.newest_ordered = self.newest_ordered.max(Some(entry.version));
        }
        match &entry.action {
            Staged { .. } => self.stage_to_send = entry.basis.stage.clone(),
            Began(_) | Paused | Restored | Rejoined | Unreadable { .. } | Amended { .. } => {
                self.stage_to_send = None;
            }
            // A thief's number can be far ahead, and must not outrank every later order.
            Withdrawn { .. } => _ = self.newest_ordered.take_if(|newest| *newest == entry.version),
            Published { .. } => self.exposures.reused.extend(self.exposures.recalled.get(&entry.version)),
            WithoutFallback(boats) => self.without_fallback = boats.clone(),
            &Delivered { delta_bytes, timing, radio } => {
                self.deliveries.push(PastDelivery { delta_bytes, timing, radio });
                self.deliveries.drain(..self.deliveries.len().saturating_sub(REMEMBERED));
            }
            _ => {}
        }
    }

    /// Whether the rule of two people is off only as far as a restored log knows.
    pub fn may_have_lost_the_rule(&self) -> bool {
        self.doubts.rule && !self.approvals.are_required
    }

    pub fn rollout(&self) -> Option<&Rollout> {
        self.steering.rollout.as_ref()
    }

    /// The newest version that the operator has had this shore stage, or roll out.
    pub fn newest_ordered(&self) -> Option<Version> {
        self.newest_ordered.max(self.rollout().map(|rollout| rollout.version))
    }

    pub fn history(&self) -> History {
        let staged_here = self.releases.all().map(|(version, facts)| (version, facts.staged_here));
        History {
            rollbacks: self.releases.rollbacks.clone(),
            staged_here: staged_here.filter(|&(_, percent)| percent > 0.0).collect(),
            endings: self
                .releases
                .all()
                .filter(|(version, _)| self.rollout().is_none_or(|it| it.version != *version))
                .filter_map(|(version, it)| Some((version, it.ending?)))
                .collect(),
            promoted: self
                .releases
                .all()
                .filter(|(_, it)| it.is_promoted)
                .map(|(version, _)| version)
                .collect(),
            replaced: self.releases.all().filter_map(|(version, it)| Some((version, it.replaced?))).collect(),
            deliveries: self.deliveries.clone(),
        }
    }
}
