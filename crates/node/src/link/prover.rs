//! A few rare messages are rationed by their sender's name: route adverts, and the floor's. A liar must then have no name
//! but its own, so they always go with a [`Proof`].

use bytes::Bytes;
use driftnet_base::{Recent, Rng};
use driftnet_release::{BoatId, FleetId, Secret, Trust, role};

use crate::wire::{self, Message, Proof};

/// About the bytes of a proof.
pub(super) const ADDS: usize = 190;
const SIGNERS_KEPT: usize = 256;
/// Serial numbers that are further apart than this are from different starts.
const ONE_START: u64 = 1 << 32;

pub(crate) struct Prover {
    key: Secret<role::Boat>,
    licence: Bytes,
    fleet: FleetId,
    serial: Option<u64>,
    /// The latest serial number from each start of each neighbour, so that its old words cannot be said again.
    heard: Recent<(BoatId, u64), SIGNERS_KEPT>,
}

impl Prover {
    pub fn new(key: Secret<role::Boat>, licence: Bytes, fleet: FleetId) -> Self {
        Self { key, licence, fleet, serial: None, heard: Recent::default() }
    }

    /// Adds a proof, if there is room.
    pub(super) fn prove(&mut self, rng: &mut Rng, messages: &mut Vec<Message>) {
        let serial = self.serial.get_or_insert_with(|| rng.u64(..u64::MAX / 2));
        *serial += 1;
        messages.push(Message::Proof(Proof::new(
            messages,
            *serial,
            &self.key,
            self.licence.clone(),
            self.fleet,
        )));
        if !wire::fits(messages) {
            messages.pop();
        }
    }

    /// Whether those of these messages that need a proof are truly `from` that boat, and are not old.
    pub fn check(&mut self, trust: &Trust, from: BoatId, messages: &[Message]) -> bool {
        let proof = messages.iter().find_map(|it| if let Message::Proof(it) = it { Some(it) } else { None });
        let Some(&Proof { serial, .. }) = proof.filter(|it| it.is_by(from, messages, trust)) else {
            return false;
        };
        let last = self.heard.take(|&(boat, last)| boat == from && last.abs_diff(serial) < ONE_START);
        self.heard.push((from, last.map_or(serial, |(_, last)| last.max(serial))));
        last.is_none_or(|(_, last)| last < serial)
    }
}
