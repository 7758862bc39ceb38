//! The two keys that a station's frames travel under.
//!
//! Gossip of records stays under the founding key for good. So a rollback, or the amendment that carries a new
//! key, reaches any station however long it has slept. Everything else, every byte of a model included, goes
//! under the newest key, and is heeded under no other. Until a boat is revoked, the two are the same.

use std::sync::Arc;

use aes_gcm_siv::{Aes256GcmSiv, KeyInit};
use driftnet_release::{BoatId, FrameKey, Generation, Secret, Trust, role};

use super::{Frame, Message};

/// A frame's first byte says which key to try, so that opening one is a single check.
const FOUNDING: u8 = 1;
const REPLACEMENT: u8 = 2;

#[derive(Clone)]
pub struct Keyring {
    founding: Seal,
    replacement: Option<Seal>,
}

#[derive(Clone, Debug)]
pub(super) struct Seal {
    pub generation: Generation,
    pub cipher: Arc<Aes256GcmSiv>,
}

impl Keyring {
    pub fn new(founding: &FrameKey) -> Self {
        Self { founding: Seal::new(Generation::FOUNDING, founding), replacement: None }
    }

    /// Takes up the newest key that the amendments hold for this station.
    pub fn follow(&mut self, trust: &Trust, id: BoatId, key: &Secret<role::Boat>) {
        if self.generation() < trust.generation() {
            self.replacement = trust.frame_key(id, key).map(|(generation, key)| Seal::new(generation, &key));
        }
    }

    pub fn generation(&self) -> Generation {
        self.newest().generation
    }

    pub(crate) fn is_newest(&self, frame: &Frame) -> bool {
        frame.generation == self.generation()
    }

    /// The messages that the frame's key is good for.
    pub(crate) fn heeded<'a>(
        &self,
        frame: &Frame,
        messages: &'a [Message],
    ) -> impl Iterator<Item = &'a Message> + use<'a> {
        let (newest, founding) = (self.is_newest(frame), frame.generation == Generation::FOUNDING);
        messages.iter().filter(move |message| newest || founding && is_gossip(message))
    }

    pub(super) fn newest(&self) -> &Seal {
        self.replacement.as_ref().unwrap_or(&self.founding)
    }

    pub(super) fn for_messages(&self, messages: &[Message]) -> &Seal {
        if messages.iter().all(is_gossip) { &self.founding } else { self.newest() }
    }

    pub(super) fn named(&self, name: u8) -> Option<&Seal> {
        [&self.founding, self.newest()].into_iter().find(|seal| seal.name() == name)
    }
}

impl Seal {
    fn new(generation: Generation, key: &FrameKey) -> Self {
        Self { generation, cipher: Arc::new(Aes256GcmSiv::new(&key.0.into())) }
    }

    pub fn name(&self) -> u8 {
        if self.generation == Generation::FOUNDING { FOUNDING } else { REPLACEMENT }
    }
}

fn is_gossip(message: &Message) -> bool {
    matches!(
        message,
        Message::Hello(..)
            | Message::Inventory(..)
            | Message::WantRecord { .. }
            | Message::Piece(..)
            | Message::Chain { .. }
            | Message::Installed(..)
            | Message::Summary(..)
            | Message::OlderInventory(..)
            | Message::RollbackHash(..)
    )
}
