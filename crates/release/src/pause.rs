//! The operator's pause of a rollout, as boats hear it, and a boat's word that it obeys one.
//!
//! A pause is no record. It is in no digest, so a program that does not know it stays in step with the fleet.

use bytes::Bytes;
use driftnet_verdict::Clock;
use serde::{Deserialize, Serialize};

use crate::{
    BoatId, Epoch, ListKey, ReleaseId, Roster, Secret, Stage, TrackName, Trust, Verified, VerifyError, role,
    signed::{self, Statement, kind},
    warrant,
};

/// One edition of the latest `pause` or `resume` of a release. It has no length, and stands until a later one replaces it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PauseOrder {
    pub track: TrackName,
    pub release: ReleaseId,
    /// Rises with each order for the release.
    pub number: u32,
    pub stops: Stops,
    /// The order frees boats, and its shore may have lost a later one. So it ends no later pause that a rotation has voided.
    #[serde(default)]
    pub is_in_doubt: bool,
}

/// The boats that begin no switch to the release. They are named by their stages, so that an order fits in one frame in a
/// fleet of any size. Of two editions with one number, the greater counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stops {
    /// The rollout has been resumed.
    Nobody,
    All,
    /// The operator has signed a stage by hand in the pause, at this time. Its boats are free.
    AllButStagedBy(Clock),
}

impl Statement for PauseOrder {
    const KIND: u8 = kind::PAUSE;
    type Signer = role::Rollout;
}

impl PauseOrder {
    /// Of two editions for one release, the greater is the later. Only two copies of shore can give one number to a pause
    /// and a resume, and the pause then counts.
    pub fn rank(&self) -> (u32, Stops) {
        (self.number, self.stops)
    }

    /// Whether it takes the place of a pause that a rotation has voided. That pause may be a thief's, with any number.
    pub fn replaces_voided(&self, voided: &Self) -> bool {
        !self.is_in_doubt || self.rank() >= voided.rank()
    }

    pub fn is_a_pause(&self) -> bool {
        self.stops != Stops::Nobody
    }

    /// Whether it keeps the boat from a release that has these stages.
    pub fn stops(&self, boat: BoatId, stages: &[Stage]) -> bool {
        let is_freed_by = |by_hand: Clock| {
            stages.iter().any(|it| it.retry == 0 && it.plan.signed_at <= by_hand && it.includes(boat))
        };
        match self.stops {
            Stops::Nobody => false,
            Stops::All => true,
            Stops::AllButStagedBy(by_hand) => !is_freed_by(by_hand),
        }
    }

    pub fn sign(&self, key: impl Into<ListKey>, trust: &Trust) -> Bytes {
        key.into().sign(self, trust)
    }

    /// What the bytes say, true or not. It spares checking the signature of an old one.
    pub fn claimed(bytes: &[u8]) -> Result<Self, VerifyError> {
        signed::peek(warrant::split(bytes).1)
    }

    /// Only the rollout key in force counts, so a rotation voids whatever a thief has signed.
    pub fn verify(bytes: &[u8], trust: &Trust) -> Result<Verified<Self>, VerifyError> {
        let (warrant, order) = warrant::split(bytes);
        Ok(Verified(signed::verify(order, &warrant::signer(warrant, trust)?, trust.fleet())?.0))
    }
}

/// A boat has saved this pause, and is not switching to its release. It travels as a report does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PauseReceipt {
    pub boat: BoatId,
    /// The receipt holds only for this run of the daemon, since the next may be on another computer or an older program.
    pub boot: u16,
    /// It also ends with a rotation, which may void the pause.
    pub epoch: Epoch,
    pub release: ReleaseId,
    pub number: u32,
}

impl Statement for PauseReceipt {
    const KIND: u8 = kind::PAUSE_RECEIPT;
    type Signer = role::Boat;
}

impl PauseReceipt {
    pub fn sign(&self, key: &Secret<role::Boat>, trust: &Trust) -> Bytes {
        signed::sign(self, key, trust.fleet())
    }

    pub fn verify(bytes: &[u8], roster: &Roster, trust: &Trust) -> Result<Verified<Self>, VerifyError> {
        let Self { boat, .. } = signed::peek(bytes)?;
        let member = roster.member(trust, boat).ok_or(VerifyError::Invalid("no such boat is enrolled"))?;
        Ok(Verified(signed::verify(bytes, &member.key, trust.fleet())?.0))
    }
}

/// A boat holds this pause, which a rotation has voided, and has heard no order that replaces it. It travels as a report does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoidedPause {
    pub boat: BoatId,
    /// The [`PauseOrder`] as it was signed.
    pub order: Bytes,
}

impl Statement for VoidedPause {
    const KIND: u8 = kind::VOIDED_PAUSE;
    type Signer = role::Boat;
}

impl VoidedPause {
    pub fn sign(&self, key: &Secret<role::Boat>, trust: &Trust) -> Bytes {
        signed::sign(self, key, trust.fleet())
    }

    /// Returns the pause, and the last closed epoch whose key signed it. So it takes both a boat and a retired key to make
    /// one up.
    pub fn verify(bytes: &[u8], roster: &Roster, trust: &Trust) -> Result<(PauseOrder, Epoch), VerifyError> {
        let Self { boat, order } = signed::peek(bytes)?;
        let member = roster.member(trust, boat).ok_or(VerifyError::Invalid("no such boat is enrolled"))?;
        signed::verify::<Self>(bytes, &member.key, trust.fleet())?;
        let (warrant, order) = warrant::split(&order);
        let signed_in = |epoch| {
            let signer = warrant::signer_under(trust.keys_of(epoch)?.rollout, warrant, trust).ok()?;
            Some((signed::verify::<PauseOrder>(order, &signer, trust.fleet()).ok()?.0, epoch))
        };
        let found = (Epoch::FIRST.0..trust.epoch().0).rev().map(Epoch).find_map(signed_in);
        found.filter(|(it, _)| it.is_a_pause()).ok_or(VerifyError::Invalid("it is no pause by a retired key"))
    }
}
