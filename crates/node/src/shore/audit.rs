//! The audit log: every order, verdict and signature, in order. It is also shore's only memory, for the rollout
//! under way is whatever the log adds up to. How far that has come is read from the signed stages alone, so
//! the two can never disagree.

use std::collections::VecDeque;

use bytes::Bytes;
use driftnet_release::{Version, Watch};
use serde::{Deserialize, Serialize};

use super::{Finding, Picks};

/// Entries kept in memory and shown. The disk keeps all.
const SHOWN: usize = 500;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub serial: u64,
    /// For people. Nothing is decided by it.
    pub unix_s: u64,
    pub version: Version,
    pub deed: Deed,
}

/// New kinds go at the end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Deed {
    Began(Plan),
    Paused,
    Resumed,
    Judged { percent: f64, finding: Finding },
    Staged { percent: f64, by: Author },
    RolledBack { by: Author },
    Ended(Ending),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Author {
    Operator,
    Shore,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    /// The last stage was healthy. Shore goes on watching it.
    Complete,
    RolledBack,
    /// A newer version was staged.
    Superseded,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// In percent, rising.
    pub stages: Vec<f64>,
    pub watch: Watch,
    /// Whether each stage after the first waits for the operator.
    pub gate: bool,
    pub picks: Picks,
}

impl Default for Plan {
    fn default() -> Self {
        Self { stages: vec![3.0, 25.0, 100.0], watch: Watch::default(), gate: false, picks: Picks::default() }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rollout {
    pub version: Version,
    pub plan: Plan,
    pub paused: bool,
}

#[derive(Default)]
pub(super) struct Audit {
    pub entries: VecDeque<Entry>,
    pub rollout: Option<Rollout>,
}

impl Entry {
    pub(super) fn to_note(&self) -> Bytes {
        postcard::to_stdvec(self).expect("a Vec always has room").into()
    }
}

impl Audit {
    pub fn from_notes(notes: &[Bytes]) -> Self {
        let mut entries: Vec<Entry> =
            notes.iter().filter_map(|note| postcard::from_bytes(note).ok()).collect();
        entries.sort_by_key(|entry| entry.serial);
        let mut audit = Self::default();
        entries.into_iter().for_each(|entry| audit.add(entry));
        audit
    }

    pub fn add(&mut self, entry: Entry) {
        let version = entry.version;
        match (&entry.deed, self.rollout.as_mut().filter(|rollout| rollout.version == version)) {
            (Deed::Began(plan), _) => {
                self.rollout = Some(Rollout { version, plan: plan.clone(), paused: false })
            }
            (Deed::Paused | Deed::Resumed, Some(rollout)) => rollout.paused = entry.deed == Deed::Paused,
            (Deed::Ended(_), Some(_)) => self.rollout = None,
            _ => {}
        }
        if self.entries.len() == SHOWN {
            self.entries.pop_front();
        }
        self.entries.push_back(entry);
    }
}
