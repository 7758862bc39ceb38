//! What may be signed, given the records so far.

use driftnet_node::{Ledger, LedgerError};
use driftnet_release::{Release, Rollback, Version};

use super::Refusal;

/// The rollback of a published version. This needs no roster, so it can be signed away from shore.
pub fn rollback(ledger: &Ledger, version: Version) -> Result<Rollback, Refusal> {
    // A boat may still run a version whose manifest no station passes on.
    let is_forgotten =
        Version::FACTORY < version && version < ledger.releases()[0].version && !ledger.is_recent(version);
    if !is_forgotten {
        published(ledger, version)?;
    }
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
