//! The speaker's side: it signs while it or a neighbour is alarmed.

use std::time::Duration;

use bytes::Bytes;
use driftnet_release::{FleetId, Hash, Secret, role};

use crate::{Settings, Time, time::seconds, wire::Signature};

/// Many times the gap between an alarmed neighbour's frames, even in an idle fleet.
const LASTS: Duration = seconds(300);
/// A licence is longer than a ballot. It goes with the first few signatures, and then only so often.
const FIRST_LICENCES: u8 = 6;
const LICENCE_EVERY: Duration = seconds(30);

pub(super) struct Signing {
    key: Secret<role::Boat>,
    licence: Bytes,
    fleet: FleetId,
    serial: u32,
    asked_until: Time,
    /// Licences owed at once, and when the next is due otherwise.
    licences: u8,
    licence_at: Time,
}

impl Signing {
    pub fn new(settings: &Settings, fleet: FleetId) -> Self {
        Self {
            key: settings.key.clone(),
            licence: settings.licence.clone(),
            fleet,
            serial: Hash::of(&settings.seed.to_le_bytes()).short() as u32,
            asked_until: Time::default(),
            licences: FIRST_LICENCES,
            licence_at: Time::default(),
        }
    }

    /// The asking need not be genuine. Anyone could raise the alarm anyway.
    pub fn hear(&mut self, now: Time, signature: &Signature) {
        if signature.alarmed {
            self.asked_until = now + LASTS;
        }
    }

    pub fn sign(&mut self, now: Time, messages: Vec<u8>, alarmed: bool) -> Option<Signature> {
        if !alarmed && now >= self.asked_until {
            self.licences = FIRST_LICENCES;
            return None;
        }
        let mut licence = Bytes::new();
        if self.licences > 0 || now >= self.licence_at {
            licence = self.licence.clone();
            (self.licences, self.licence_at) = (self.licences.saturating_sub(1), now + LICENCE_EVERY);
        }
        self.serial = self.serial.wrapping_add(1);
        let unsigned =
            Signature { serial: self.serial, alarmed, bytes: Bytes::new(), licence, covers: messages.into() };
        Some(Signature { bytes: unsigned.talk().signature(&self.key, self.fleet), ..unsigned })
    }
}
