//! The shore station's mind. This file is what may be signed, given the records so far.
//!
//! - `logbook`, `caller`, `cohort`: what the boats have reported, telling them so, and which of them a stage includes.
//! - `evidence`, `verdict`, `poll`, `trial`: whether the newest staged version is healthy.
//! - `orders`, `pilot`: what the operator asks for, and the steps that shore takes by itself.
//! - `audit`, `clerk`, `view`: the record of it all, and the picture for the operator.

mod audit;
mod caller;
mod clerk;
mod cohort;
mod evidence;
mod logbook;
mod orders;
mod pilot;
mod poll;
mod trial;
mod verdict;
mod view;

use driftnet_release::{
    Record, Release, Rollback, Roster, Secret, Stage, Verified, VerifyError, Version, role,
};

pub(crate) use self::pilot::{Helm, Pilot};
pub use self::{
    audit::{Author, Deed, Ending, Entry, Plan, Rollout},
    cohort::{Picks, cohort_size},
    evidence::{Evidence, Group, Place, Witness},
    logbook::{Heard, LATELY},
    orders::{Order, Staging},
    verdict::{Doubt, FEWEST_CANARIES, Finding, Judge, Verdict},
    view::{BoatView, FleetView, TrialView},
};
use self::{cohort::Draw, logbook::Logbook};
use crate::{Ledger, Time};

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Refusal {
    #[error("version {version} does not rise: the newest so far is {newest}, so publish a higher one")]
    DoesNotRise { version: Version, newest: Version },
    #[error("there is no version {0}; `driftnet status` lists the versions")]
    Unknown(Version),
    #[error("the release that this one is based on is not known here")]
    UnknownBase,
    #[error("version {0} is so old that shore can no longer build on it; publish again from a newer base")]
    BaseGone(Version),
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
    #[error("version {0} is so old that boats have forgotten it; publish its model again")]
    Forgotten(Version),
    #[error("stages must rise, as in 3,25,100")]
    StagesDoNotRise,
    #[error("version {newer} is staged already, so version {version} has no more boats to go to")]
    Superseded { version: Version, newer: Version },
    #[error("no boat is named {0:?}; `driftnet status --boats` lists them")]
    NoSuchBoat(String),
    #[error("{0} cannot be both pinned and excluded")]
    PinnedAndExcluded(String),
    #[error("the stage has room for {size} boats, but {chosen} are pinned or staged; pin fewer, or widen it")]
    Overfull { size: usize, chosen: usize },
    #[error("too few boats are left for a stage of {size}; exclude fewer")]
    TooFewLeft { size: usize },
    #[error("no rollout of version {0} is under way; `driftnet rollout {0}` begins one")]
    NoRollout(Version),
    #[error("the rollout of version {0} has no further stage; `driftnet stage` can widen it")]
    LastStage(Version),
    #[error(
        "shore has not compared records with a boat since it started, and until then signs only rollbacks; \
         check its radio, and try again"
    )]
    NotRecovered,
    #[error("only shore can do that; name its config with --config")]
    NotShore,
    #[error("the record would be refused by the boats: {0}")]
    Unsound(#[from] VerifyError),
}

/// The holder of the rollout key.
#[derive(Clone)]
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

    /// The one that is in force.
    pub fn key(&self, ledger: &Ledger) -> Result<&Secret<role::Rollout>, Refusal> {
        let wanted = ledger.trust().keys().rollout;
        self.keys.iter().find(|key| key.public() == wanted).ok_or(Refusal::RetiredKey(wanted.fingerprint()))
    }

    /// Includes every boat of the version's earlier stages, and of one that is `unsure` to have been saved.
    fn stage(
        &self,
        ledger: &Ledger,
        &Staging { version, percent, watch, ref picks }: &Staging,
        unsure: Option<&Stage>,
        logbook: &Logbook,
        now: Time,
    ) -> Result<Verified<Record>, Refusal> {
        let release = live(ledger, published(ledger, version)?)?;
        if !ledger.is_recent(version) {
            return Err(Refusal::Forgotten(version));
        }
        if ledger.live().any(|other| other.version == version && other != release) {
            return Err(Refusal::Twins(version));
        }
        check_percent(percent)?;
        if percent < ledger.staged_percent(release) {
            return Err(Refusal::Narrower { version, percent: ledger.staged_percent(release) });
        }
        let earlier =
            ledger.stages(release).iter().chain(unsure.filter(|stage| stage.release == release.id()));
        let earlier = earlier.flat_map(|stage| &stage.boats).flat_map(|boats| boats.iter()).collect();
        let draw = Draw { release: release.id(), roster: &self.roster(ledger), logbook, now };
        let boats = (percent < 100.0).then(|| draw.cohort(percent, earlier, picks)).transpose()?;
        let stage =
            Stage { release: release.id(), version, epoch: ledger.trust().epoch(), percent, boats, watch };
        Ok(stage.sign(self.key(ledger)?, ledger.trust())?)
    }

    pub fn rollback(&self, ledger: &Ledger, version: Version) -> Result<Verified<Record>, Refusal> {
        rollback(self.key(ledger)?, ledger, version)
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
        None => Ok(ledger.newest_live()),
    }
}

/// Whether a signed release may still be published: the records may have moved on while it was packed.
pub(crate) fn check_release(
    ledger: &Ledger,
    release: &Release,
    is_gone: impl Fn(&Release) -> bool,
) -> Result<(), Refusal> {
    // It is published already, and only its delta is being handed over.
    if ledger.releases().contains(&release) {
        return live(ledger, release).map(drop);
    }
    let base = ledger.base_of(release).ok_or(Refusal::UnknownBase)?;
    base_for(ledger, release.version, Some(base.version))?;
    if is_gone(base) { Err(Refusal::BaseGone(base.version)) } else { Ok(()) }
}

fn check_percent(percent: f64) -> Result<(), Refusal> {
    if percent > 0.0 && percent <= 100.0 { Ok(()) } else { Err(Refusal::BadPercent(percent)) }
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
