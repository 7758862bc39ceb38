//! What a restore has put in doubt, until the boats or the operator settle it.

use driftnet_release::Version;
use serde::{Deserialize, Serialize};

use crate::log::{AuditAction, Author, Entry};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Doubts {
    /// An order about the rule of two people may be lost.
    pub rule: bool,
    /// The version whose rollout was last begun, unless a restore has come since.
    pub planned: Option<Version>,
    /// Shore has made up a plan for this version, and the operator has yet to act on that.
    pub guessed: Option<Version>,
    /// Set from a restore until the operator's next order about the air.
    pub air: Option<AirDoubt>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct AirDoubt {
    /// When the restore began, or ended if it has.
    pub since_unix_s: u64,
    /// The log's order is one that the boats have told of since.
    pub is_heard: bool,
}

impl Doubts {
    pub(super) fn is_unused(&self) -> bool {
        *self == Self::default()
    }

    /// Takes the entries that bear on one track.
    pub(super) fn apply(&mut self, entry: &Entry) {
        use AuditAction::*;
        let version = entry.version;
        match entry.action {
            Restored => {
                let air = Some(AirDoubt { since_unix_s: entry.unix_s, is_heard: false });
                *self = Self { rule: true, planned: None, guessed: self.guessed, air };
            }
            CaughtUp => {
                self.rule &= entry.basis.doubts_the_rule;
                self.air.iter_mut().for_each(|it| it.since_unix_s = entry.unix_s);
            }
            OrderedAir(order) => {
                self.air = self.air.filter(|_| order.is_heard).map(|it| AirDoubt { is_heard: true, ..it })
            }
            TwoPeople { .. } => self.rule = false,
            Began(_) => {
                (self.planned, self.guessed) = (Some(version), entry.basis.is_recovered.then_some(version))
            }
            Resumed | Ended(_) | Staged { by: Author::Operator, .. } => {
                self.guessed.take_if(|it| *it == version);
            }
            _ => {}
        }
    }
}
