//! The terms that no later term continues, and whether a restore in each has caught up with the boats.
//!
//! There is one such term, unless the log has forked. That takes two runs of shore that knew nothing of each other, such
//! as a lost shore and the one that replaced it. What one of them learnt from the boats then says nothing of the other.

use std::collections::BTreeMap;

use driftnet_release::{TrackName, Version};
use serde::{Deserialize, Serialize};

use crate::log::{AuditAction, Author, Entry};

/// The branches of the log, by the ID of each one's term.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Branches(BTreeMap<u32, Branch>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct Branch {
    /// Shore was restored, and has not compared records with a boat since.
    is_behind: bool,
    /// The versions that the operator has rolled back meanwhile, and whether each number has been published here since.
    rollbacks: BTreeMap<Version, bool>,
    /// What `rollbacks` holds, for each track besides the default one.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    on_tracks: BTreeMap<TrackName, BTreeMap<Version, bool>>,
}

impl Branch {
    fn rollbacks_on(&mut self, track: TrackName) -> &mut BTreeMap<Version, bool> {
        if track.is_default() { &mut self.rollbacks } else { self.on_tracks.entry(track).or_default() }
    }
}

impl Branches {
    /// An entry `is_blind` if its writer did not know of some restore.
    pub(super) fn apply(&mut self, entry: &Entry, is_blind: bool) {
        let branch = self.branch_of(entry);
        match entry.action {
            AuditAction::Restored => branch.is_behind = true,
            AuditAction::CaughtUp if !is_blind => *branch = Branch::default(),
            AuditAction::RolledBack { by: Author::Operator } if branch.is_behind => {
                branch.rollbacks_on(entry.track).insert(entry.version, false);
            }
            AuditAction::Published { by: Author::Operator } if branch.is_behind => {
                branch
                    .rollbacks_on(entry.track)
                    .entry(entry.version)
                    .and_modify(|is_published| *is_published = true);
            }
            _ => {}
        }
    }

    fn branch_of(&mut self, entry: &Entry) -> &mut Branch {
        let term = &entry.basis.term;
        // An entry that is ahead will be placed in the shared log's term, so it makes no fork.
        if entry.is_ahead()
            && entry.action != AuditAction::Rejoined
            && let Some(head) = self.0.keys().copied().max_by_key(|&id| id == term.id)
        {
            return self.0.entry(head).or_default();
        }
        let mut inherited = Branch::default();
        let first_term = (!term.is_first()).then_some(0);
        for parent in term.parents.iter().copied().chain(first_term).filter_map(|id| self.0.remove(&id)) {
            inherited.is_behind |= parent.is_behind;
            inherited.rollbacks.extend(parent.rollbacks);
            parent.on_tracks.into_iter().for_each(|(track, its)| inherited.rollbacks_on(track).extend(its));
        }
        self.0.entry(term.id).or_insert(inherited)
    }

    pub fn heads(&self) -> impl Iterator<Item = u32> {
        self.0.keys().copied()
    }

    pub fn is_forked(&self) -> bool {
        self.0.len() > 1
    }

    pub fn awaits_catching_up(&self) -> bool {
        self.0.values().any(|branch| branch.is_behind)
    }

    /// What the operator has rolled back while shore was behind, and whether that number has been published here since.
    pub fn blind_rollbacks(&self, track: TrackName) -> impl Iterator<Item = (Version, bool)> {
        self.0
            .values()
            .filter_map(
                move |it| if track.is_default() { Some(&it.rollbacks) } else { it.on_tracks.get(&track) },
            )
            .flatten()
            .map(|(&version, &published)| (version, published))
    }

    /// A snapshot cannot speak for a branch that its writer never saw.
    pub(super) fn updated_by(&self, snapshot: &Self) -> Self {
        Self(self.0.clone().into_iter().chain(snapshot.0.clone()).collect())
    }
}
