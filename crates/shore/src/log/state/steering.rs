//! The rollout under way, and whether it is paused.

use driftnet_release::Version;
use serde::{Deserialize, Serialize};

use crate::{
    findings::Alert,
    log::{AuditAction, Entry, Position},
    orders::Rollout,
};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Steering {
    pub(super) rollout: Option<Rollout>,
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
        match &entry.action {
            AuditAction::Began(plan) => {
                let rollout = Some(Rollout { version, plan: plan.clone(), paused: false });
                let switch = Switch { at, version: Some(version), paused: false };
                *self = Self { rollout, began: at, switch, ..Self::default() };
            }
            AuditAction::Paused => self.flip(Switch { at, version: Some(version), paused: true }),
            AuditAction::Resumed => self.flip(Switch { at, version: Some(version), paused: false }),
            AuditAction::Restored => self.flip(Switch { at, version: None, paused: true }),
            // Shore cannot tell what the operator last wanted, and waiting is the safe guess.
            AuditAction::Rejoined | AuditAction::Unreadable { .. } => {
                self.is_stuck |= self.rollout.as_ref().is_some_and(|it| !it.paused);
                self.flip(Switch { at, version: None, paused: true });
            }
            AuditAction::CannotSign(_) | AuditAction::Alerted(Alert::Stuck(_)) => self.is_stuck = true,
            AuditAction::Ended(_) => _ = self.rollout.take_if(|it| it.version == version),
            AuditAction::Amended { number, .. } => _ = self.next_amendment.get_or_insert(*number),
            _ => {}
        }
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
        if earlier.switch.at > later.switch.at {
            merged.flip(earlier.switch);
        }
        merged
    }

    fn flip(&mut self, switch: Switch) {
        match &mut self.rollout {
            Some(rollout) if switch.version.is_some_and(|version| version != rollout.version) => return,
            Some(rollout) => rollout.paused = switch.paused,
            // The rollout's beginning may be archived, and a snapshot still to come.
            None => {}
        }
        self.is_stuck &= switch.paused;
        self.switch = switch;
    }
}
