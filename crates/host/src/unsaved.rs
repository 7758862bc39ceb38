//! Rollbacks that neither of a boat's places has taken, kept in the computer's shared memory until one does.
//!
//! They outlast the daemon there, though not a reboot. They are signed records, and are verified like the second place's.

use driftnet_node::{Node, wire::Digest};
use driftnet_store::Kept;

use crate::{
    boot_notes::{BootNotes, FOLDER},
    config::Config,
};

pub struct Unsaved {
    notes: BootNotes,
    /// The node's [stamp](Node::unsaved_stamp) at the last write.
    kept: Option<(Option<(Digest, bool)>, usize)>,
}

impl Unsaved {
    pub fn of(config: &Config) -> Self {
        Self { notes: BootNotes::of(config), kept: None }
    }

    pub fn read(&self) -> Vec<Kept> {
        self.notes.read::<Vec<Kept>>().flatten().collect()
    }

    /// Call before acting on the node's outputs. No disk is involved, so this never waits.
    pub fn follow(&mut self, node: &Node) {
        let state = node.unsaved_stamp();
        if self.kept.replace(state) == Some(state) {
            return;
        }
        let entries = node.unsaved_rollbacks();
        if let Err(error) =
            if entries.is_empty() { self.notes.remove() } else { self.notes.replace(&entries) }
        {
            tracing::warn!(%error, "cannot use {FOLDER}, so a restart would forget a rollback that no disk has taken");
        }
    }
}
