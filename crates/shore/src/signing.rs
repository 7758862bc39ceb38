//! What may be signed, given the records so far.

use driftnet_release::{
    Hash, ListKey, Public, Release, Rollback, Roster, Secret, Signature, SigningKey, Trust, Verified,
    Version, role,
};

use crate::{Membership, Refusal, Shore, outside_key::OutsideKey};
use driftnet_node::{Ledger, LedgerError};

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

    /// The driver must then answer shore's [`SigningRequest`](crate::SigningRequest)s. `seed` must be a new secret at each start.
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

impl Shore {
    /// Signs with the rollout key in force. After [`Refusal::AwaitingSigner`], try again when the signer has answered.
    pub(crate) fn sign<T>(
        &mut self,
        sign: impl FnOnce(&RolloutKey, &Trust) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        self.follow_rollout_key();
        let ledger = self.node.ledger();
        let Some(key) = &mut self.outside_key else {
            return sign(&RolloutKey::Held(self.credentials.key(ledger)?), ledger.trust());
        };
        let result = sign(&RolloutKey::Outside(key), ledger.trust());
        if let Err(Refusal::AwaitingSigner(name)) = result {
            key.request(name);
        }
        result
    }

    pub(crate) fn lacks_rollout_key(&self) -> bool {
        let ledger = self.node.ledger();
        self.credentials.key(ledger).is_err() && self.credentials.outside_key(ledger).is_none()
    }

    pub(crate) fn list_key(&self) -> Option<ListKey> {
        match &self.outside_key {
            Some(key) => key.list_key.clone(),
            None => self.credentials.key(self.node.ledger()).ok().map(ListKey::from),
        }
    }
}

/// The rollback of a published version. This needs no roster, so it can be signed away from shore.
pub fn rollback(ledger: &Ledger, version: Version) -> Result<Rollback, Refusal> {
    published(ledger, version)?;
    Ok(Rollback { track: ledger.track(), version, epoch: ledger.trust().epoch() })
}

/// The one release that a stage of this version would be for.
pub(crate) fn stageable(ledger: &Ledger, version: Version) -> Result<&Release, Refusal> {
    let release = ledger.live_release(published(ledger, version)?.version)?;
    if !ledger.is_recent(version) {
        return Err(Refusal::Forgotten(version));
    }
    if has_twin(ledger, release) { Err(Refusal::Twins(version)) } else { Ok(release) }
}

/// Orders and reports name a version by its number alone, so they cannot tell two such releases apart.
pub(crate) fn has_twin(ledger: &Ledger, release: &Release) -> bool {
    ledger.live().any(|other| other.version == release.version && other != release)
}

pub(crate) fn check_percent(percent: f64) -> Result<(), Refusal> {
    if percent > 0.0 && percent <= 100.0 { Ok(()) } else { Err(Refusal::BadPercent(percent)) }
}

pub(crate) fn published(ledger: &Ledger, version: Version) -> Result<&Release, Refusal> {
    if version == Version::FACTORY {
        return Err(Refusal::Factory);
    }
    Ok(ledger.release(version).ok_or(LedgerError::Unknown(version))?)
}
