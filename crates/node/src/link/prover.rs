//! A few rare messages are rationed by their sender's name: route adverts, and the floor's. A liar must then have no name
//! but its own, so they always go with a [`Proof`].

use std::collections::BTreeMap;

use bytes::Bytes;
use driftnet_base::{Recent, Rng};
use driftnet_release::{BoatId, FleetId, Secret, Trust, role};

use crate::wire::{self, Message, Proof};

/// About the bytes of a proof.
pub(super) const ADDS: usize = 190;
const STARTS_KEPT: usize = 32;
/// Serial numbers that are further apart than this are from different starts.
const ONE_START: u64 = 1 << 32;

pub(crate) struct Prover {
    key: Secret<role::Boat>,
    licence: Bytes,
    fleet: FleetId,
    serial: Option<u64>,
    /// The latest serial number from each start of each neighbour, so that its old words cannot be said again. Only licensed
    /// stations can be here, and none can push out another's.
    heard: BTreeMap<BoatId, Recent<u64, STARTS_KEPT>>,
}

impl Prover {
    pub fn new(key: Secret<role::Boat>, licence: Bytes, fleet: FleetId) -> Self {
        Self { key, licence, fleet, serial: None, heard: BTreeMap::new() }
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
        let starts = self.heard.entry(from).or_default();
        let last = starts.take(|last| last.abs_diff(serial) < ONE_START);
        starts.push(last.map_or(serial, |last| last.max(serial)));
        last.is_none_or(|last| last < serial)
    }
}
