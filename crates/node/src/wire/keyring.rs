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

    /// Another branch of the amendments has other keys, even of the same generation.
    pub(crate) fn forget_replacement(&mut self) {
        self.replacement = None;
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
        messages.iter().filter(move |message| newest || founding && key_for(message) != Key::Newest)
    }

    pub(super) fn newest(&self) -> &Seal {
        self.replacement.as_ref().unwrap_or(&self.founding)
    }

    pub(super) fn for_messages(&self, messages: &[Message]) -> &Seal {
        if messages.iter().map(key_for).max() == Some(Key::Newest) { self.newest() } else { &self.founding }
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

/// The key that a message travels under. A frame takes the last of these that any of its messages names, so nothing that
/// is added to a list of records can hide it from a boat that lacks the newest key.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Key {
    /// Gossip that also rides in other frames.
    Either,
    Newest,
    /// The lists and requests by which a station gets the newest key.
    Founding,
}

fn key_for(message: &Message) -> Key {
    use Message::*;
    match message {
        Hello(_) | Piece(_) | Summary(_) | RollbackHash(_) => Key::Either,
        Inventory(_) | OlderInventory(..) | Chain { .. } | WantRecord { .. } => Key::Founding,
        Installed(_) | InstalledOnTracks(_) => Key::Founding,
        Transfer(_) | WantVouchers | Voucher(_) | Search(_) => Key::Newest,
        GradientAdvert(_) | Reports(_) | Taken { .. } | MissingList(_) | FloodedReport(_) => Key::Newest,
        Question(_) | Challenge(_) | Testimony(_) | Checkpoint(_) | RollCall(_) => Key::Newest,
        OtherTraffic(_) | Rate(_) | AirOrder(_) | Pause(_) => Key::Newest,
        Postscript(_) => Key::Newest,
        InHand(..) | Wary { .. } | WantLicences(_) | Proof(_) | Padding(_) | Retired => Key::Newest,
    }
}
