//! The audit log: every order, verdict and signature, in order. It is also shore's only memory, for the rollout
//! under way is whatever the log adds up to. How far that has come is read from the signed stages alone, so
//! the two can never disagree.
//!
//! It is cut into volumes, each under a heading that repeats the rollout under way. So the newest two are all that
//! shore needs, and the rest go to files.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use driftnet_release::Version;
use driftnet_store::Volume;
use serde::{Deserialize, Serialize};

use crate::{
    Alert, Finding, PastVerdict, Plan, Rollout, Sample, Timing, WithoutFallback,
    steering::{self, Steered},
};

/// Entries in a volume, unless more came at once.
const VOLUME: usize = 500;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub serial: u64,
    /// For people. Nothing is decided by it.
    pub unix_s: u64,
    /// The newest that was known, if the action is about no version.
    pub version: Version,
    pub action: AuditAction,
    /// The person or pipeline that asked for it, by their own word.
    pub who: Option<String>,
    /// With a rollback: the scores that led up to it.
    #[serde(default)]
    pub scores: Vec<Sample>,
    #[serde(skip)]
    pub basis: Basis,
}

/// What only shore needs of an entry. It is stored, and not shown.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Basis {
    /// The restores that its writer knew of, each by a random number.
    pub(crate) restores: BTreeSet<u32>,
    /// Of a heading.
    pub(crate) steered: Option<Steered>,
    /// The signed stage, if this is only its [draft](crate::draft).
    pub(crate) draft: Option<Bytes>,
    /// The bytes that the entry was read from, by which the disk knows it.
    #[serde(skip)]
    pub(crate) note: Bytes,
}

/// Kinds and fields are stored by name: see [`note`](crate::note) for how to add them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AuditAction {
    Began(Plan),
    Paused,
    Resumed,
    Judged {
        percent: f64,
        finding: Box<Finding>,
    },
    Staged {
        percent: f64,
        by: Author,
    },
    RolledBack {
        by: Author,
    },
    Ended(Ending),
    Heading(Heading),
    Published {
        by: Author,
    },
    /// The root has changed the fleet's keys or boats. Amendments are counted from 1.
    Amended {
        number: u32,
        by: Author,
    },
    Alerted(Alert),
    Cleared(Alert),
    /// This many boats were ordered to try the version again.
    Retried {
        boats: u32,
        by: Author,
    },
    /// Nearly every boat in contact has said that it holds the release.
    Delivered {
        delta_bytes: u64,
        timing: Timing,
    },
    /// This shore was made from a backup, or in another's place. What came after the entry before this one may be lost.
    Restored,
    /// It has since compared records with a boat.
    CaughtUp,
    /// Why shore could not sign the stage that was due. It then pauses the rollout.
    CannotSign(String),
    WithoutFallback(WithoutFallback),
    /// A rotation did not keep this version, which had been staged. Its number is free again.
    Withdrawn {
        by: Author,
    },
    PastVerdict(Box<PastVerdict>),
    /// A stored entry that this program cannot read. A later release may have written it.
    Unreadable {
        why: String,
        /// The whole note: as text if it is text, and otherwise in hexadecimal.
        note: String,
    },
}

/// The first entry of each volume but the first.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heading {
    pub volume: u32,
    /// Volumes before this one are now removed, so the log itself says what it has lost.
    pub oldest_kept: u32,
    pub rollout: Option<Rollout>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Author {
    /// By an order, or by handing this shore a signed record.
    Operator,
    Shore,
    /// The record came over the radio. This shore may yet have signed it, and lost both its places since.
    Elsewhere,
    /// A power cut lost the first entry for this record.
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    /// The last stage was healthy. Shore goes on watching it.
    Complete,
    RolledBack,
    /// A newer version was staged.
    Superseded,
    /// Another release turned out to have the same number.
    Twins,
    /// Another shore leads, and any rollout is that one's.
    SecondShore,
}

#[derive(Default)]
pub(crate) struct Audit {
    /// Those that are not archived.
    entries: VecDeque<Entry>,
    /// They are shown nowhere, and go with the volume that they fall in.
    pub drafts: VecDeque<Entry>,
    pub rollout: Option<Rollout>,
    pub steered: Steered,
    /// All that any entry knows of.
    pub restores: BTreeSet<u32>,
}

impl Entry {
    fn to_line(&self) -> String {
        serde_json::to_string(self).expect("an entry is plain data") + "\n"
    }
}

impl Audit {
    pub fn from_notes(notes: &[Bytes]) -> Self {
        let mut audit = Self::default();
        audit.extend(notes.iter().map(Entry::from_note));
        audit
    }

    /// Takes those that are new, in any order.
    pub fn extend(&mut self, entries: impl IntoIterator<Item = Entry>) {
        for entry in entries {
            self.restores.extend(&entry.basis.restores);
            let list = if entry.basis.draft.is_some() { &mut self.drafts } else { &mut self.entries };
            let at = list.partition_point(|other| other.serial <= entry.serial);
            if !list.range(..at).rev().take_while(|it| it.serial == entry.serial).any(|it| *it == entry) {
                list.insert(at, entry);
            }
        }
        (self.rollout, self.steered) = steering::add_up(self.entries.iter());
    }

    /// The highest that is taken.
    pub fn serial(&self) -> u64 {
        self.entries.back().into_iter().chain(self.drafts.back()).map(|it| it.serial).max().unwrap_or(0)
    }

    pub fn entries(&self) -> impl DoubleEndedIterator<Item = &Entry> {
        self.entries.iter()
    }

    pub fn last(&self) -> Option<&Entry> {
        self.entries.back()
    }

    /// What has been done about one version, oldest first.
    pub fn actions(&self, version: Version) -> impl Iterator<Item = &AuditAction> {
        self.entries.iter().filter(move |entry| entry.version == version).map(|entry| &entry.action)
    }

    /// The newest version that the operator has had this shore stage, or roll out.
    pub fn newest_ordered(&self) -> Option<Version> {
        let is_order = |action: &AuditAction| {
            matches!(action, AuditAction::Began(_) | AuditAction::Staged { by: Author::Operator, .. })
        };
        let ordered = self.entries.iter().filter(|entry| is_order(&entry.action)).map(|entry| entry.version);
        ordered.chain(self.rollout.as_ref().map(|rollout| rollout.version)).max()
    }

    /// All that is not in a file.
    pub fn shown(&self) -> Vec<Entry> {
        self.entries.iter().cloned().collect()
    }

    /// The heading of a new volume, if the newest is full, or if an order that came late would otherwise go to a file with
    /// no heading to repeat it. `kept` volumes stay besides the two in memory.
    pub fn heading_due(&self, kept: u32) -> Option<Heading> {
        let (begins, volume) = self.headings().last().map_or((0, 2), |(at, last)| (at, last.volume + 1));
        let oldest_kept = (volume - 1).saturating_sub(kept).max(1);
        let is_full = self.entries.len() - begins >= VOLUME;
        let loses_an_order =
            |(len, _, _): (usize, _, _)| steering::add_up(self.entries.range(len..)).0 != self.rollout;
        (is_full || self.oldest_volume().is_some_and(loses_an_order)).then(|| Heading {
            volume,
            oldest_kept,
            rollout: self.rollout.clone(),
        })
    }

    pub fn to_archive(&self) -> Option<Volume> {
        let (len, next, newest) = self.oldest_volume()?;
        let drafts = self.drafts.iter().filter(|draft| draft.serial < self.entries[len].serial);
        Some(Volume {
            number: next.volume - 1,
            notes: self.entries.range(..len).chain(drafts).map(|it| it.basis.note.clone()).collect(),
            text: self.entries.range(..len).map(Entry::to_line).collect::<String>().into(),
            oldest_kept: newest.oldest_kept,
        })
    }

    /// If two volumes follow it: its length, the next one's heading and the newest.
    fn oldest_volume(&self) -> Option<(usize, &Heading, &Heading)> {
        let mut later = self.headings().filter(|&(at, _)| at > 0);
        let ((len, next), (_, newest)) = (later.next()?, later.last()?);
        Some((len, next, newest))
    }

    pub fn remove(&mut self, notes: &[Bytes]) {
        for list in [&mut self.entries, &mut self.drafts] {
            list.retain(|entry| !notes.contains(&entry.basis.note));
        }
    }

    fn headings(&self) -> impl Iterator<Item = (usize, &Heading)> {
        self.entries.iter().enumerate().filter_map(|(at, entry)| match &entry.action {
            AuditAction::Heading(heading) => Some((at, heading)),
            _ => None,
        })
    }
}
