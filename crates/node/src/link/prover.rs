//! A few rare messages are rationed by their sender's name: route adverts, and the floor's. A liar must then have no name
//! but its own, so they always go with a [`Proof`].
//!
//! A station's starts have no order, so a recording of one could pass for the next. But a serial number ends in the tag of its
//! signer's missing-report list, which a recording cannot keep up with.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftnet_base::{Recent, Rng};
use driftnet_release::{BoatId, FleetId, Secret, Trust, role};

use crate::wire::{self, Message, Proof};

/// About the bytes of a proof.
pub(super) const ADDS: usize = 190;
const STARTS_KEPT: usize = 32;
/// Serial numbers that are further apart than this are from different starts.
const ONE_START: u64 = 1 << 38;
/// Below this, a serial number is a list's tag.
const STEP: u64 = 1 << u16::BITS;

pub(crate) struct Prover {
    key: Secret<role::Boat>,
    licence: Bytes,
    fleet: FleetId,
    serial: Option<u64>,
    /// The tag of this station's missing-report list.
    pub list: Option<u16>,
    /// The latest serial number from each start of each neighbour, so that its old words cannot be said again. Only licensed
    /// stations can be here, and none can push out another's.
    heard: BTreeMap<BoatId, Recent<Start, STARTS_KEPT>>,
}

struct Start {
    serial: u64,
    /// Another start has shown this station's list since this one was first heard, and since it last did so itself.
    is_over: bool,
}

impl Prover {
    pub fn new(key: Secret<role::Boat>, licence: Bytes, fleet: FleetId) -> Self {
        Self { key, licence, fleet, serial: None, list: None, heard: BTreeMap::new() }
    }

    /// Adds a proof, if there is room.
    pub(super) fn prove(&mut self, rng: &mut Rng, messages: &mut Vec<Message>) {
        let serial = self.serial.get_or_insert_with(|| rng.u64(..u64::MAX / 2));
        *serial = (*serial / STEP + 1) * STEP + u64::from(self.list.unwrap_or(0));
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
        let last = starts.take(|last| last.serial.abs_diff(serial) < ONE_START);
        let is_new = last.as_ref().is_none_or(|last| last.serial < serial);
        let is_current = is_new && self.list == Some(serial as u16);
        starts.iter_mut().for_each(|other| other.is_over |= is_current);
        let is_over = !is_current && last.as_ref().is_some_and(|last| last.is_over);
        starts.push(Start { serial: last.map_or(serial, |last| last.serial.max(serial)), is_over });
        is_new && !is_over
    }
}
