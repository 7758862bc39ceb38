//! Whether versions need a second person's approval, who published each, and whose rollouts are approved.
//!
//! A version is kept until boats have forgotten it, since shore can stage it until then.

use std::collections::{BTreeMap, BTreeSet};

use driftnet_release::{TrackName, Version};
use serde::{Deserialize, Serialize};

use super::Tokens;
use crate::log::{AuditAction, Author, Entry, Position};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Approvals {
    pub are_required: bool,
    /// The position of the entry that said so.
    ruled_at: Option<Position>,
    tracks: BTreeMap<TrackName, BTreeMap<Version, OfVersion>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct OfVersion {
    /// Each is a [person](Tokens::person). There are several only if releases have shared the number.
    publishers: BTreeSet<String>,
    /// The digest that its plan is approved for, and the position of the entry that last changed that.
    #[serde(skip_serializing_if = "Option::is_none")]
    approved: Option<(Position, Option<String>)>,
}

impl Approvals {
    pub(super) fn is_unused(&self) -> bool {
        *self == Self::default()
    }

    /// Nobody, if the release came by radio.
    pub fn publishers(&self, track: TrackName, version: Version) -> impl Iterator<Item = &String> {
        self.of(track, version).into_iter().flat_map(|it| &it.publishers)
    }

    pub fn approved_digest(&self, track: TrackName, version: Version) -> Option<&str> {
        self.of(track, version)?.approved.as_ref()?.1.as_deref()
    }

    pub(super) fn apply(&mut self, entry: &Entry, tokens: &Tokens) {
        let (track, version, at) = (entry.track, entry.version, entry.position());
        let is_begun = matches!(entry.action, AuditAction::Began(_));
        if let (Some(first), Some(versions)) = (entry.basis.forgotten_before, self.tracks.get_mut(&track)) {
            // The rollout under way may be of such a version, and must end for that reason and no other.
            let last_approved = versions.values().filter_map(|it| it.approved.clone()).max();
            versions.retain(|&it, known| {
                it >= first || known.approved.is_some() && known.approved == last_approved
            });
        }
        match entry.action {
            AuditAction::TwoPeople { is_required } => {
                (self.are_required, self.ruled_at) = (is_required, Some(at))
            }
            AuditAction::Published { by: Author::Operator } => {
                self.touch(track, version).publishers.insert(tokens.person(entry.who.as_deref()));
            }
            // The number can go to another release.
            AuditAction::Withdrawn { .. } => _ = self.tracks.get_mut(&track).map(|it| it.remove(&version)),
            _ if entry.approved.is_some() && is_begun => {
                self.touch(track, version).approved = Some((at, entry.approved.clone()))
            }
            // Such an order may have changed the plan in any way.
            _ if (is_begun || entry.basis.named.is_some())
                && entry.approved.is_none()
                && !entry.basis.is_under_the_rule
                && self.approved_digest(track, version).is_some() =>
            {
                self.touch(track, version).approved = Some((at, None))
            }
            _ => {}
        }
    }

    /// The later word counts, whichever of the two has it.
    pub(super) fn merged_with(&self, snapshot: &Self) -> Self {
        let (earlier, later) =
            if self.ruled_at > snapshot.ruled_at { (snapshot, self) } else { (self, snapshot) };
        let mut merged = later.clone();
        for (&track, versions) in &earlier.tracks {
            for (&version, other) in versions {
                let known = merged.touch(track, version);
                known.publishers.extend(other.publishers.iter().cloned());
                known.approved = known.approved.take().max(other.approved.clone());
            }
        }
        merged
    }

    fn of(&self, track: TrackName, version: Version) -> Option<&OfVersion> {
        self.tracks.get(&track)?.get(&version)
    }

    fn touch(&mut self, track: TrackName, version: Version) -> &mut OfVersion {
        self.tracks.entry(track).or_default().entry(version).or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{log::State, orders::Plan};

    const TWO: Version = Version(2);

    fn log(last: impl IntoIterator<Item = Entry>) -> Vec<Entry> {
        let first = [
            Entry::new(0, TWO, AuditAction::TwoPeople { is_required: true }),
            Entry {
                who: Some("token ci".into()),
                ..Entry::new(0, TWO, AuditAction::Published { by: Author::Operator })
            },
            Entry { approved: Some("d".into()), ..begun() },
        ];
        (1..).zip(first.into_iter().chain(last)).map(|(serial, entry)| Entry { serial, ..entry }).collect()
    }

    fn begun() -> Entry {
        Entry::new(0, TWO, AuditAction::Began(Plan::default()))
    }

    fn heading(state: State) -> Entry {
        let mut entry = Entry::new(0, TWO, AuditAction::CaughtUp);
        entry.basis.snapshot = Some(state.into());
        Entry::from_note(&entry.to_note())
    }

    #[test]
    fn all_of_it_outlasts_archiving_and_a_snapshot_that_lacks_it() {
        let state = State::of(&log([]));
        let older = State { approvals: Approvals::default(), ..state.clone() };
        for entries in [vec![heading(state.clone())], log([heading(older)])] {
            let approvals = State::of(&entries).approvals;
            assert!(approvals.are_required && approvals.publishers(TrackName::DEFAULT, TWO).eq(["token ci"]));
            assert_eq!(approvals.approved_digest(TrackName::DEFAULT, TWO), Some("d"));
        }
    }

    #[test]
    fn a_version_leaves_the_table_once_boats_have_forgotten_it() {
        let published = |version, forgotten_before| {
            let mut entry = Entry::new(0, Version(version), AuditAction::Published { by: Author::Operator });
            entry.basis.forgotten_before = Some(Version(forgotten_before));
            entry
        };
        for (forgotten_before, kept) in [(3, &[2, 3, 99][..]), (4, &[2, 99])] {
            let approvals = State::of(&log([published(3, 2), published(99, forgotten_before)])).approvals;
            assert!(approvals.tracks[&TrackName::DEFAULT].keys().map(|it| &it.0).eq(kept));
        }
    }

    #[test]
    fn a_plan_that_was_not_held_to_the_rule_ends_the_approval_for_good() {
        let approvals = State::of(&log([begun(), heading(State::of(&log([])))])).approvals;
        assert_eq!(approvals.approved_digest(TrackName::DEFAULT, TWO), None);
    }
}
