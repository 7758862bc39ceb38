//! The rollout under way, the versions that are paused, and their settings.
//!
//! A pause belongs to a version, and lasts until it is resumed or rolled back. It outlasts the rollout, since shore would
//! otherwise go on with that version by itself: when the rollout is begun again, or when its holdback is over.

use std::collections::{BTreeMap, BTreeSet};

use driftnet_release::{TrackName, Version};
use serde::{Deserialize, Serialize};

use super::{pauses::Pauses, refused_rollbacks::RefusedRollbacks, settings::Settings};
use crate::{
    findings::Alert,
    log::{AuditAction, Author, Ending, Entry, Position},
    orders::{Named, Picks, Refusal, Rollout},
};

/// With more than these, a pause counts as not its publisher's alone.
const MOST_PAUSERS: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Steering {
    pub(super) rollout: Option<Rollout>,
    /// The paused versions, but for that of the rollout under way.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    also_paused: BTreeSet<Version>,
    /// For each paused version, all who have paused it since it was last resumed. It has no entry here if shore itself is
    /// among them, or if the log cannot tell.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    paused_by: BTreeMap<Version, BTreeSet<String>>,
    /// The versions that have been resumed since the last restore.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    resumed: BTreeSet<Version>,
    #[serde(skip_serializing_if = "Settings::is_unused")]
    settings: Settings,
    #[serde(skip_serializing_if = "RefusedRollbacks::is_unused")]
    pub refused_rollbacks: RefusedRollbacks,
    #[serde(skip_serializing_if = "Pauses::is_unused")]
    pub pauses: Pauses,
    /// A release later than 0.2.0 has written to this log, and from then on no beginning ends a pause.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    keeps_pauses: bool,
    /// In a log that was shared with 0.2.0: that release began the paused rollout again, and took the pause to be over.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_pause_disputed: bool,
    /// The position of the entry that began the last rollout, which may have ended since.
    began: Position,
    switch: Switch,
    /// Shore, and not the operator, has paused the rollout.
    is_stuck: bool,
    /// The number of the first amendment that was entered after the rollout began.
    pub next_amendment: Option<u32>,
}

/// The last entry that began, paused or resumed a rollout.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Switch {
    at: Position,
    /// `None` stands for whichever rollout is under way.
    version: Option<Version>,
    paused: bool,
}

impl Steering {
    pub(super) fn apply(&mut self, entry: &Entry) {
        let (at, version) = (entry.position(), entry.version);
        self.settings.apply(entry, self.rollout.as_ref().filter(|it| it.version == version));
        self.refused_rollbacks.apply(entry);
        self.pauses.apply(entry);
        self.keeps_pauses |= entry.basis.keeps_pause;
        if entry.action == AuditAction::Paused {
            self.note_pauser(version, entry.who.as_ref());
        }
        match &entry.action {
            AuditAction::Began(plan) => {
                let paused = self.keeps_pauses && self.is_paused(version);
                let is_stuck = paused && self.stuck() == Some(version);
                self.end_rollout();
                self.also_paused.remove(&version);
                let plan = match entry.basis.named {
                    Some(_) => self.named(version).applied_to(plan.watch.clone(), plan.picks.clone()),
                    None => plan.clone(),
                };
                self.rollout = Some(Rollout { version, plan, paused });
                self.is_pause_disputed = paused && !entry.basis.keeps_pause;
                self.switch = Switch { at, version: Some(version), paused };
                (self.began, self.is_stuck, self.next_amendment) = (at, is_stuck, None);
            }
            // That shore, or another like it, leads and has gone on.
            AuditAction::Staged { by: Author::Shore, .. } if self.is_pause_disputed => {
                self.flip(Switch { at, version: Some(version), paused: false })
            }
            AuditAction::Paused => {
                self.also_paused.extend(self.rollout_of(version).is_none().then_some(version));
                self.flip(Switch { at, version: Some(version), paused: true });
            }
            AuditAction::Resumed => {
                self.resumed.insert(version);
                self.also_paused.remove(&version);
                self.flip(Switch { at, version: Some(version), paused: false });
            }
            AuditAction::Restored => {
                self.resumed.clear();
                self.flip(Switch { at, version: None, paused: true });
            }
            // Shore cannot tell what the operator last wanted, and waiting is the safe guess.
            AuditAction::Rejoined | AuditAction::Unreadable { .. } => {
                self.is_stuck |= self.rollout.as_ref().is_some_and(|it| !it.paused);
                self.flip(Switch { at, version: None, paused: true });
            }
            AuditAction::CannotSign(_) | AuditAction::Alerted(Alert::Stuck(_)) => self.is_stuck = true,
            // After a rotation, the number can go to another release.
            AuditAction::Ended(Ending::RolledBack) => {
                self.rollout.take_if(|it| it.version == version);
                self.also_paused.remove(&version);
            }
            AuditAction::RolledBack { .. } | AuditAction::Withdrawn { .. } => {
                _ = self.also_paused.remove(&version)
            }
            AuditAction::Ended(_) if self.rollout_of(version).is_some() => self.end_rollout(),
            AuditAction::Amended { number, .. } => _ = self.next_amendment.get_or_insert(*number),
            _ => {}
        }
        self.tidy(entry.basis.forgotten_before);
    }

    /// Call before the pause takes effect.
    fn note_pauser(&mut self, version: Version, who: Option<&String>) {
        let earlier =
            if self.is_paused(version) { self.paused_by.remove(&version) } else { Some(BTreeSet::new()) };
        if let (Some(mut pausers), Some(who)) = (earlier.filter(|it| it.len() < MOST_PAUSERS), who) {
            pausers.insert(who.clone());
            self.paused_by.insert(version, pausers);
        }
    }

    /// Whose pauses a resume of this version would end. `None` if it may end one of shore's own, or one that the log lacks.
    pub fn pausers(&self, version: Version) -> Option<BTreeSet<String>> {
        match self.is_paused(version) {
            true => self.paused_by.get(&version).cloned(),
            false => self.rollout_of(version).map(|_| BTreeSet::new()),
        }
    }

    /// Refuses an order that names more boats than the settings have room for.
    pub fn check_room_for(&self, version: Version, order: &Named) -> Result<(), Refusal> {
        self.settings.check_room_for(version, order)
    }

    fn tidy(&mut self, forgotten_before: Option<Version>) {
        let mut paused_by = std::mem::take(&mut self.paused_by);
        paused_by.retain(|&version, _| self.is_paused(version));
        self.paused_by = paused_by;
        self.settings.trim(self.rollout.as_ref().map(|it| it.version), forgotten_before);
    }

    /// Pauses this `track` again after an entry whose writer did not know of a restore, and so of what that may have lost.
    pub(super) fn overrule(&mut self, track: TrackName, entry: &Entry) {
        let is_a_start = matches!(entry.action, AuditAction::Began(_) | AuditAction::Resumed);
        if is_a_start && entry.track == track || entry.basis.snapshot.is_some() {
            self.flip(Switch { at: entry.position(), version: None, paused: true });
        }
    }

    /// Whether the entry begins a rollout, and does more than repeat the one under way. The same order can give another
    /// plan later on, since a plan leaves out the exclusions that are used up.
    pub(super) fn is_new_plan(&self, entry: &Entry) -> bool {
        let AuditAction::Began(plan) = &entry.action else { return false };
        let names_more = entry.basis.named.as_ref().is_none_or(|more| {
            let mut named = self.named(entry.version);
            named.add(more);
            named != self.named(entry.version)
        });
        self.rollout_of(entry.version).is_none_or(|it| it.plan != *plan && names_more)
    }

    pub fn is_paused(&self, version: Version) -> bool {
        self.rollout_of(version).map_or(self.also_paused.contains(&version), |it| it.paused)
    }

    /// Whether the log says if this version is to go on.
    pub fn has_a_word_on(&self, version: Version) -> bool {
        self.rollout_of(version).is_some() || self.is_paused(version) || self.resumed.contains(&version)
    }

    /// All that orders have named for the version.
    pub fn named(&self, version: Version) -> Named {
        self.settings.of(version, self.rollout_of(version))
    }

    /// Takes the picks of a stage that has become void. A rollout under way has its own.
    pub(super) fn keep_picks(&mut self, version: Version, picks: &Picks, at: Position) {
        if self.rollout_of(version).is_none() {
            self.settings.fill_in(version, picks.named(), at);
        }
    }

    pub fn rollout_of(&self, version: Version) -> Option<&Rollout> {
        self.rollout.as_ref().filter(|it| it.version == version)
    }

    /// The position of the entry that last began, paused or resumed the rollout.
    pub fn switched_at(&self) -> Position {
        self.switch.at
    }

    /// The version of the rollout under way, if shore paused that by itself.
    pub fn stuck(&self) -> Option<Version> {
        self.rollout.as_ref().filter(|it| it.paused && self.is_stuck).map(|it| it.version)
    }

    /// The rollout that began later, as the later switch left it. A snapshot gives no order of its own, so an order that
    /// came too late for it counts as it would with no snapshot.
    pub(super) fn merged_with(&self, snapshot: &Self) -> Self {
        let rank = |it: &Self| (it.began, it.rollout.is_none(), it.switch.at);
        let (later, earlier) = if rank(self) > rank(snapshot) { (self, snapshot) } else { (snapshot, self) };
        let mut merged = later.clone();
        // Only one of the two may have known of the pause that a beginning kept.
        if (earlier.switch.at, earlier.switch.paused) > (later.switch.at, later.switch.paused) {
            merged.flip(earlier.switch);
        }
        merged.also_paused.extend(earlier.also_paused.iter().filter(|&&it| later.rollout_of(it).is_none()));
        merged.resumed.extend(&earlier.resumed);
        merged.settings.merge(&earlier.settings);
        merged.refused_rollbacks.merge(&earlier.refused_rollbacks);
        merged.pauses.merge(&earlier.pauses);
        merged.keeps_pauses |= earlier.keeps_pauses;
        // Either side may lack the other's pause, unless both end with the same one.
        let (one, other) = (&later.paused_by, &earlier.paused_by);
        merged
            .paused_by
            .extend(other.iter().filter(|_| one.is_empty()).map(|(&version, it)| (version, it.clone())));
        merged.paused_by.retain(|&version, _| {
            let is_paused_in_both = later.is_paused(version) && earlier.is_paused(version);
            !is_paused_in_both || later.switch == earlier.switch || one.get(&version) == other.get(&version)
        });
        merged.tidy(None);
        merged
    }

    fn end_rollout(&mut self) {
        self.also_paused.extend(self.rollout.take().filter(|it| it.paused).map(|it| it.version));
    }

    fn flip(&mut self, switch: Switch) {
        if switch.version.is_none() {
            self.paused_by.clear();
        }
        match &mut self.rollout {
            Some(rollout) if switch.version.is_some_and(|version| version != rollout.version) => return,
            Some(rollout) => rollout.paused = switch.paused,
            // The rollout's beginning may be archived, and a snapshot still to come.
            None => {}
        }
        self.is_stuck &= switch.paused;
        (self.switch, self.is_pause_disputed) = (switch, false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{log::State, orders::Plan};

    const TWO: Version = Version(2);

    fn paused_by(count: usize) -> Vec<Entry> {
        let pauses = (0..count)
            .map(|at| Entry { who: Some(at.to_string()), ..Entry::new(0, TWO, AuditAction::Paused) });
        let entries = [Entry::new(0, TWO, AuditAction::Began(Plan::default()))].into_iter().chain(pauses);
        (1..).zip(entries).map(|(serial, entry)| Entry { serial, ..entry }).collect()
    }

    #[test]
    fn a_pause_with_more_givers_than_fit_needs_a_second_person() {
        let pausers = |count| State::of(&paused_by(count)).steering.pausers(TWO).map(|it| it.len());
        assert_eq!([MOST_PAUSERS, MOST_PAUSERS + 1].map(pausers), [Some(MOST_PAUSERS), None]);
    }

    #[test]
    fn no_snapshot_hides_a_pause_that_came_too_late_for_it() {
        let [one, both] = [1, 2].map(|count| State::of(&paused_by(count)).steering);
        assert_eq!(Steering::default().merged_with(&one).pausers(TWO), one.pausers(TWO));
        assert!(
            both.merged_with(&one).pausers(TWO).is_none() && one.merged_with(&both).pausers(TWO).is_none()
        );
    }
}
