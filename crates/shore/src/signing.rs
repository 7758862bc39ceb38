//! What may be signed, given the records so far.

use driftnet_release::{Record, Release, Rollback, Roster, Secret, Verified, Version, role};

use crate::{Membership, Refusal};
use driftnet_node::{Ledger, LedgerError};

/// What makes a station shore: the rollout key and the roster.
#[derive(Clone)]
pub struct Credentials {
    /// More than one, so that shore can be given the next before the rotation and never be without.
    keys: Vec<Secret<role::Rollout>>,
    pub(crate) roster: Verified<Roster>,
    pub(crate) membership: Option<Membership>,
}

impl Credentials {
    pub fn new(keys: Vec<Secret<role::Rollout>>, roster: Verified<Roster>) -> Self {
        Self { keys, roster, membership: None }
    }

    /// For a shore that shares its log with others. Its driver must then serve the [`backhaul`](crate::backhaul).
    pub fn among_several(self, membership: Membership) -> Self {
        Self { membership: Some(membership), ..self }
    }

    /// The boats that run the ledger's track, after enrolments and revocations.
    pub fn roster(&self, ledger: &Ledger) -> Roster {
        let mut roster = self.roster.amended(ledger.trust());
        roster.boats.retain(|boat| ledger.trust().is_run_by(ledger.track(), boat.id));
        roster
    }

    /// The one that is in force.
    pub fn key(&self, ledger: &Ledger) -> Result<&Secret<role::Rollout>, Refusal> {
        let wanted = ledger.trust().keys().rollout;
        self.keys.iter().find(|key| key.public() == wanted).ok_or(Refusal::RetiredKey(wanted.fingerprint()))
    }
}

/// Needs no roster, so it can be signed away from shore.
pub fn rollback(
    key: &Secret<role::Rollout>,
    ledger: &Ledger,
    version: Version,
) -> Result<Verified<Record>, Refusal> {
    published(ledger, version)?;
    Ok(Rollback { track: ledger.track(), version, epoch: ledger.trust().epoch() }
        .sign(key, ledger.trust())?)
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
