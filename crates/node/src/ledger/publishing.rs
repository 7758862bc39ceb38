//! Whether a new release may follow the ones that are known.

use driftnet_release::{Release, TrackName, Trust, Version};

use super::Ledger;

/// Why the records do not allow a release or a rotation, and what the operator should do instead.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum LedgerError {
    #[error("the fleet's keys were rotated while it was being handed in; sign it again")]
    RotatedMeanwhile,
    #[error("version {version} does not rise: the newest so far is {newest}, so publish a higher one")]
    DoesNotRise { version: Version, newest: Version },
    #[error(
        "version {0} was withdrawn, and no number is used twice; publish another, or leave out --version"
    )]
    Withdrawn(Version),
    #[error("there is no version {0}; `driftnet status` lists the versions")]
    Unknown(Version),
    #[error("the release that this one is based on is not known here")]
    UnknownBase,
    #[error(
        "shore does not have version {base} to build on: it is lost, or still on its way from the boats; wait until \
         `driftnet status` shows it built, or publish again with `--base {instead}`"
    )]
    BaseLacking { base: Version, instead: Version },
    #[error(
        "version {base} is so old that shore can no longer build on it; publish again with `--base {instead}`"
    )]
    BaseGone { base: Version, instead: Version },
    #[error(
        "there have been {0} releases, and each adds to what stations keep for good; see what that costs in \
         docs/disk.md, and raise `disk.releases` at shore"
    )]
    TooManyReleases(usize),
    #[error("version {0} is rolled back, for good; publish a new version from another base")]
    RolledBack(Version),
    #[error("version {0} is not in the records, or an earlier rotation kept it; roll it back instead")]
    CannotWithdraw(Version),
    #[error(
        "the records hold {0} releases, which is more than a rotation can keep; leave out the thief's, with \
         `--withdraw unstaged` or a range such as `--withdraw 66-`"
    )]
    TooManyToKeep(usize),
    #[error(
        "version {version} leaves too few numbers for later releases, and a rotation would keep it for good, even if it is \
         rolled back; add `--withdraw {track}:{version}-`"
    )]
    TooHighToKeep { track: TrackName, version: Version },
    #[error("this station knows no track named {track}; its tracks are: {known}")]
    NoSuchTrack { track: TrackName, known: String },
}

impl LedgerError {
    pub fn no_such_track(track: TrackName, trust: &Trust) -> Self {
        let known: Vec<_> = trust.tracks().iter().map(TrackName::to_string).collect();
        Self::NoSuchTrack { track, known: known.join(", ") }
    }
}

impl Ledger {
    /// The release to make `version` from: `base`, or the newest that is not rolled back.
    pub fn base_for(&self, version: Version, base: Option<Version>) -> Result<&Release, LedgerError> {
        // Only manifests count, or a stolen rollout key could use up every number.
        let newest = self.releases()[0].version;
        if version <= newest {
            return Err(LedgerError::DoesNotRise { version, newest });
        }
        if self.trust().has_withdrawn(self.track(), version) {
            return Err(LedgerError::Withdrawn(version));
        }
        base.map_or(Ok(self.newest_live()), |base| self.live_release(base))
    }

    /// The release with this number, if it is known and not rolled back.
    pub fn live_release(&self, version: Version) -> Result<&Release, LedgerError> {
        let release = self.release(version).ok_or(LedgerError::Unknown(version))?;
        if self.is_rolled_back(release) { Err(LedgerError::RolledBack(version)) } else { Ok(release) }
    }

    /// Returns the base of a new release, if that may still be published. The records may have changed while it
    /// was being packed.
    pub(crate) fn check_release(&self, release: &Release) -> Result<&Release, LedgerError> {
        let base = self.base_of(release).ok_or(LedgerError::UnknownBase)?;
        self.base_for(release.version, Some(base.version)).map(|_| base)
    }
}
