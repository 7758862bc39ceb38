//! The keys and the roster that make a station shore.

mod outside;

use driftnet_node::Ledger;
use driftnet_release::{Hash, Public, Roster, Secret, Signature, SigningKey, Verified, role};

pub use self::outside::SigningRequest;
pub(crate) use self::outside::{Draft, OutsideKey};
use crate::orders::Refusal;

/// What makes a shore one of several.
#[derive(Clone)]
pub struct Membership {
    pub name: String,
    /// Whether this is the fleet's first shore, whose own log is all the history that there is before the log is shared.
    pub is_founder: bool,
}

/// What makes a station shore: the rollout key and the roster.
#[derive(Clone)]
pub struct Credentials {
    /// There may be several rollout keys, so that shore can be given the next one before a rotation.
    keys: Vec<Secret<role::Rollout>>,
    /// The rollout keys that shore does not hold, and has its driver use.
    outside_keys: Vec<Public<role::Rollout>>,
    /// The seed of the key that signs lists in an outside key's place.
    pub(crate) seed: [u8; 32],
    pub(crate) roster: Verified<Roster>,
    pub(crate) membership: Option<Membership>,
}

impl Credentials {
    pub fn new(keys: Vec<Secret<role::Rollout>>, roster: Verified<Roster>) -> Self {
        Self { keys, outside_keys: Vec::new(), seed: [0; 32], roster, membership: None }
    }

    /// The driver must then answer shore's [`SigningRequest`]s. `seed` must be a new secret at each start.
    pub fn with_outside_keys(self, outside_keys: Vec<Public<role::Rollout>>, seed: [u8; 32]) -> Self {
        Self { outside_keys, seed, ..self }
    }

    /// Makes this a shore that shares its log with others. Its driver must then serve the [`backhaul`](crate::backhaul).
    pub fn among_several(self, membership: Membership) -> Self {
        Self { membership: Some(membership), ..self }
    }

    /// The boats that run the ledger's track, after enrolments and revocations.
    pub fn roster(&self, ledger: &Ledger) -> Roster {
        let mut roster = self.roster.amended(ledger.trust());
        roster.boats.retain(|boat| ledger.trust().is_run_by(ledger.track(), boat.id));
        roster
    }

    /// The rollout key that is in force, if shore holds it.
    pub fn key(&self, ledger: &Ledger) -> Result<&Secret<role::Rollout>, Refusal> {
        let wanted = ledger.trust().keys().rollout;
        self.keys.iter().find(|key| key.public() == wanted).ok_or(Refusal::RetiredKey(wanted.fingerprint()))
    }

    /// The rollout key that is in force, if shore can only have it used.
    pub(crate) fn outside_key(&self, ledger: &Ledger) -> Option<Public<role::Rollout>> {
        let is_in_force =
            |key: &Public<_>| *key == ledger.trust().keys().rollout && self.key(ledger).is_err();
        self.outside_keys.iter().copied().find(is_in_force)
    }
}

pub(crate) enum RolloutKey<'a> {
    Held(&'a Secret<role::Rollout>),
    Outside(&'a OutsideKey),
}

impl SigningKey<role::Rollout> for RolloutKey<'_> {
    type Error = Refusal;

    fn public(&self) -> Public<role::Rollout> {
        match self {
            Self::Held(secret) => secret.public(),
            Self::Outside(key) => key.public,
        }
    }

    fn sign_name(&self, name: Hash) -> Result<Signature, Refusal> {
        match self {
            Self::Held(secret) => Ok(secret.sign_name(name)?),
            Self::Outside(key) => key.answer(name),
        }
    }
}
