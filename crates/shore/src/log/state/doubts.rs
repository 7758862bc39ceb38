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
    /// This version is paused for no other reason than that its plan may be lost.
    pub paused_for_its_plan: Option<Version>,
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

    /// Whether the entry is the operator's own plan, which is all that its version's pause was waiting for. Call before `apply`.
    pub(super) fn ends_pause(&mut self, entry: &Entry) -> bool {
        use AuditAction::*;
        let (version, is_recovered) = (entry.version, entry.basis.is_recovered);
        let is_its = |it: &mut Version| *it == version;
        match &entry.action {
            Paused if is_recovered && entry.basis.pause.is_none() => self.paused_for_its_plan = Some(version),
            Began(_) if !is_recovered => return self.paused_for_its_plan.take_if(is_its).is_some(),
            // A restore pauses a holdback in any case, since shore would end it by itself.
            Began(plan) if plan.stages.first() != Some(&100.0) => {}
            Began(_) | Paused | Resumed => _ = self.paused_for_its_plan.take_if(is_its),
            Rejoined | Unreadable { .. } => self.paused_for_its_plan = None,
            _ => {}
        }
        false
    }

    /// Takes the entries that bear on one track.
    pub(super) fn apply(&mut self, entry: &Entry) {
        use AuditAction::*;
        let version = entry.version;
        match entry.action {
            Restored => {
                let air = Some(AirDoubt { since_unix_s: entry.unix_s, is_heard: false });
                *self =
                    Self { rule: true, planned: None, guessed: self.guessed, paused_for_its_plan: None, air };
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
