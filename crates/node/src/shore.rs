//! What the operator may sign, given the records so far. Pure: hand the result to [`Node::submit`].
//!
//! [`Node::submit`]: crate::Node::submit

use driftnet_release::{
    BitSet, BoatId, Hash, Member, Record, Release, Rollback, Roster, Secret, Stage, Verified, VerifyError,
    Version, role,
};

use crate::Ledger;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Refusal {
    #[error("version {version} does not rise: the newest so far is {newest}, so publish a higher one")]
    DoesNotRise { version: Version, newest: Version },
    #[error("there is no version {0}; `driftnet status` lists the versions")]
    Unknown(Version),
    #[error("the release that this one is based on is not known here")]
    UnknownBase,
    #[error("version {0} is rolled back, for good; publish a new version from another base")]
    RolledBack(Version),
    #[error("two releases are numbered {0}; roll it back, and publish the right one under a higher number")]
    Twins(Version),
    #[error("version 1 is the factory version: every boat may run it, and it cannot be rolled back")]
    Factory,
    #[error("a stage is more than 0% and at most 100% of the fleet, not {0}%")]
    BadPercent(f64),
    #[error(
        "version {version} is already staged to {percent}%, and stages only widen; to stop it, roll it back"
    )]
    Narrower { version: Version, percent: f64 },
    #[error(
        "the rollout key has been rotated; copy rollout-{0}.key into shore's identity folder and restart it"
    )]
    RetiredKey(String),
    #[error("version {0} is not in the records, or an earlier rotation kept it; roll it back instead")]
    CannotWithdraw(Version),
    #[error("the record would be refused by the boats: {0}")]
    Unsound(#[from] VerifyError),
}

/// The holder of the rollout key.
pub struct Shore {
    /// More than one, so that shore can be given the next before the rotation and never be without.
    keys: Vec<Secret<role::Rollout>>,
    roster: Verified<Roster>,
}

impl Shore {
    pub fn new(keys: Vec<Secret<role::Rollout>>, roster: Verified<Roster>) -> Self {
        Self { keys, roster }
    }

    /// The fleet as it is now, after enrolments and revocations.
    pub fn roster(&self, ledger: &Ledger) -> Roster {
        self.roster.amended(ledger.trust())
    }

    pub fn member<'a>(&'a self, ledger: &'a Ledger, boat: BoatId) -> Option<&'a Member> {
        self.roster.member(ledger.trust(), boat)
    }

    /// The one that is in force.
    pub fn key(&self, ledger: &Ledger) -> Result<&Secret<role::Rollout>, Refusal> {
        let wanted = ledger.trust().keys().rollout;
        self.keys.iter().find(|key| key.public() == wanted).ok_or(Refusal::RetiredKey(wanted.fingerprint()))
    }

    /// Approves a version for `percent` of the fleet, rounded up, including every boat of its earlier stages.
    pub fn stage(
        &self,
        ledger: &Ledger,
        version: Version,
        percent: f64,
    ) -> Result<Verified<Record>, Refusal> {
        let release = live(ledger, published(ledger, version)?)?;
        if ledger.live().any(|other| other.version == version && other != release) {
            return Err(Refusal::Twins(version));
        }
        if !(percent > 0.0 && percent <= 100.0) {
            return Err(Refusal::BadPercent(percent));
        }
        if percent < ledger.staged_percent(release) {
            return Err(Refusal::Narrower { version, percent: ledger.staged_percent(release) });
        }
        let boats = (percent < 100.0).then(|| self.cohort(ledger, release, percent));
        let stage = Stage { release: release.id(), version, epoch: ledger.trust().epoch(), percent, boats };
        Ok(stage.sign(self.key(ledger)?, ledger.trust())?)
    }

    pub fn rollback(&self, ledger: &Ledger, version: Version) -> Result<Verified<Record>, Refusal> {
        rollback(self.key(ledger)?, ledger, version)
    }

    /// Each release draws its own order, so the same boats are not always the canaries.
    fn cohort(&self, ledger: &Ledger, release: &Release, percent: f64) -> BitSet {
        let draw = |boat: BoatId| Hash::of(&[&release.id().0.0[..], &boat.0.to_le_bytes()].concat());
        let mut boats: Vec<_> = self.roster(ledger).boats.iter().map(|boat| boat.id).collect();
        boats.sort_by_cached_key(|&boat| (!ledger.allows(release, boat), draw(boat)));
        // The allowance keeps an exact share such as 1.1% of 1,000 from rounding up to 12.
        let count = (percent * boats.len() as f64 / 100.0 - 1e-9).ceil() as usize;
        boats.iter().take(count.max(1)).map(|boat| boat.0).collect()
    }
}

/// Needs no roster, so it can be signed away from shore.
pub fn rollback(
    key: &Secret<role::Rollout>,
    ledger: &Ledger,
    version: Version,
) -> Result<Verified<Record>, Refusal> {
    let release = published(ledger, version)?;
    Ok(Rollback { release: release.id(), version, epoch: ledger.trust().epoch() }
        .sign(key, ledger.trust())?)
}

/// The release to make `version` from: `base`, or the newest that is not rolled back.
pub fn base_for(ledger: &Ledger, version: Version, base: Option<Version>) -> Result<&Release, Refusal> {
    // Only manifests count, or a stolen rollout key could use up every number.
    let newest = ledger.releases()[0].version;
    if version <= newest {
        return Err(Refusal::DoesNotRise { version, newest });
    }
    match base {
        Some(base) => live(ledger, ledger.release(base).ok_or(Refusal::Unknown(base))?),
        None => Ok(ledger.live().next().expect("the factory version is always live")),
    }
}

/// Whether a signed release may still be published: the records may have moved on while it was packed.
pub(crate) fn check_release(ledger: &Ledger, release: &Release) -> Result<(), Refusal> {
    // It is published already, and only its delta is being handed over.
    if ledger.releases().contains(&release) {
        return live(ledger, release).map(drop);
    }
    let base = ledger.base_of(release).ok_or(Refusal::UnknownBase)?;
    base_for(ledger, release.version, Some(base.version)).map(drop)
}

fn published(ledger: &Ledger, version: Version) -> Result<&Release, Refusal> {
    if version == Version::FACTORY {
        return Err(Refusal::Factory);
    }
    ledger.release(version).ok_or(Refusal::Unknown(version))
}

fn live<'a>(ledger: &Ledger, release: &'a Release) -> Result<&'a Release, Refusal> {
    if ledger.is_rolled_back(release) { Err(Refusal::RolledBack(release.version)) } else { Ok(release) }
}
