//! Why shore will not sign something, and what the operator should do instead.

use driftnet_node::LedgerError;
use driftnet_release::{Hash, SelectionError, TrackName, VerifyError, Version};

use super::Role;
use crate::findings::Unproven;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Refusal {
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    #[error("two releases are numbered {0}; roll it back, and publish the right one under a higher number")]
    Twins(Version),
    #[error("version {0} was found sick, and is rolled back as soon as shore can sign; publish a mended one")]
    Sick(Version),
    #[error("a rollback of version {0} has been ordered, and is signed as soon as shore can")]
    RollbackOwed(Version),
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
    /// No operator is told this. The order waits, and is decided again once the statement of this name is signed.
    #[error("the rollout key's signer has not answered yet")]
    AwaitingSigner(Hash),
    #[error("nothing was signed: {0}")]
    SignerFailed(String),
    #[error("version {0} is so old that boats have forgotten it; publish its model again")]
    Forgotten(Version),
    #[error(
        "so many releases have followed version {0} that stations have cleared it away, and no boat runs it; publish its \
         model again"
    )]
    ClearedAway(Version),
    #[error("{0}")]
    BadMetrics(&'static str),
    #[error("{0}; have `health` give one of them another name")]
    AlikeMetrics(String),
    #[error(
        "boats still report on version {beside}, and {why}; leave a metric out, or stage version {beside} again without it"
    )]
    CrowdedMetrics { beside: Version, why: String },
    #[error("version {version} has no metric {name:?} to switch off; it is judged by: {watched}")]
    NotWatched { version: Version, name: String, watched: String },
    #[error("a rollout can hold back at most {most}% of the fleet")]
    BadHoldBack { most: f64 },
    #[error("an order can name at most {most} {what}")]
    LongList { most: usize, what: &'static str },
    #[error("stages must rise, as in 3,25,100")]
    StagesDoNotRise,
    #[error("version {newer} is staged already, so version {version} has no more boats to go to")]
    Superseded { version: Version, newer: Version },
    #[error("no boat is named {0:?}; `driftnet status --boats` lists them")]
    NoSuchBoat(String),
    #[error("shore knows of no clone of {0:?}; `driftnet status` has an alert for each boat that has one")]
    NotCloned(String),
    #[error(
        "the labels of {0} leave it out of this track or this version; `driftnet status --boats` shows them"
    )]
    LeftOut(String),
    #[error("no stage of version {version} includes {name}, so it has not tried it")]
    NotStaged { version: Version, name: String },
    #[error(
        "a stage of version {version} already includes {name}, and cannot be taken back; `driftnet hold` keeps a boat \
         from switching, and a rollback takes the version off every boat"
    )]
    StagedAlready { version: Version, name: String },
    #[error("a hold from shore lasts 30 days at most; order a shorter one, and renew it")]
    LongHold,
    #[error("an order about deliveries lasts from a second to a day; give it again to prolong it")]
    BadAirOrderLength,
    #[error("a cap on deliveries is from 20% to 99% of the air; to stop them, pause them")]
    BadCap,
    #[error("shore keeps at most {0} separate holds; name several boats in one order, which replaces theirs")]
    TooManyInstructions(usize),
    #[error("name the boats that the order is for")]
    NobodyToRetry,
    #[error(
        "the rollout of version {version} has no stage left that could wait for {name}; add a wider one, or pin the boat \
         with `driftnet stage`, or give {name}:off to --pin"
    )]
    LatePin { version: Version, name: String },
    #[error("{0} cannot be both pinned and excluded")]
    PinnedAndExcluded(String),
    #[error("the stage has room for {size} boats, but {chosen} are pinned or staged; pin fewer, or widen it")]
    Overfull { size: usize, chosen: usize },
    #[error(
        "too few boats are left for a stage of {size}; exclude fewer, or pin some that an earlier stage excluded"
    )]
    TooFewLeft { size: usize },
    #[error(transparent)]
    Selection(#[from] SelectionError),
    #[error(
        "version {version} was first staged with {first}, and its later stages keep to that; to give its model to other \
         boats, publish it again"
    )]
    OtherLabels { version: Version, first: String },
    #[error("no rollout of version {version} is under way; `driftnet rollout {version}{}` begins one", track.flag())]
    NoRollout { track: TrackName, version: Version },
    #[error("the rollout of version {0} has no further stage; `driftnet stage` can widen it")]
    LastStage(Version),
    #[error("the stage or the verdict has changed since this was asked for; look at it again")]
    NotAsShown,
    #[error(
        "the rollout of version {0} was paused while this order waited; give it again if it is still wanted"
    )]
    PausedMeanwhile(Version),
    #[error(
        "the plan is too large: those of all rollouts under way may take {most} bytes together; name each boat once, or \
         choose boats by their labels"
    )]
    LargePlan { most: usize },
    #[error(
        "shore has not compared records with a boat since it started, and until then signs only rollbacks; \
         check its radio, and try again"
    )]
    NotRecovered,
    #[error("{0}, so it may lack releases, rollbacks and orders; {remedy}", remedy = .0.remedy())]
    Unproven(Unproven),
    #[error("shore is not known to be behind, so there is nothing to vouch for")]
    NothingToVouchFor,
    #[error(
        "shore's disk has not saved what came before, so nothing was done; see to the disk, and try again"
    )]
    DiskHangs,
    #[error(
        "the second place has not answered since the start, and may hold a pause; see to it, and resume the rollout"
    )]
    SecondPlaceUnread,
    #[error(
        "the second place was empty at the start, or another than before, and that one may hold a pause; see that it is \
         mounted, and resume the rollout"
    )]
    SecondPlaceBlank,
    #[error("another shore leads, and this one stands by; give the order there, or stop that shore first")]
    StandingBy,
    #[error(
        "this shore reaches no majority, so it takes only rollbacks; give the order at another shore, or see to etcd: {0}"
    )]
    NoMajority(String),
    #[error(
        "a token's name has up to {longest} letters, digits, -, _, . and @, and begins with a letter or a digit"
    )]
    BadTokenName { longest: usize },
    #[error("there is already a token named {0}; revoke it first, or choose another name")]
    TokenExists(String),
    #[error("there are already {0} tokens, which is the limit; revoke one first")]
    TooManyTokens(usize),
    #[error("no token is named {0:?}; `driftnet token list` shows them")]
    NoSuchToken(String),
    #[error(
        "{what} needs a second person's approval; `driftnet approve {version} --digest DIGEST{}` gives it, with the \
         options of `rollout`, or with --percent for one stage",
        track.flag()
    )]
    NeedsApproval { what: String, track: TrackName, version: Version },
    #[error(
        "version {version} was published by {person}, so someone else must approve it; a token and those that it made \
         count as one person"
    )]
    OwnVersion { version: Version, person: String },
    #[error(
        "shore does not know who published version {0}, so a token of the role release cannot approve it; use one of the \
         role approve"
    )]
    UnknownPublisher(Version),
    #[error(
        "someone else, or shore itself, may have paused version {0}, so only a second person can let it go on; its \
         publisher can end only its own pause"
    )]
    OthersPause(Version),
    #[error("every stage needs a second person's approval; see `driftnet approve`")]
    ImportedStage,
    #[error("a stage needs a token with the role {0}")]
    RoleCannotStage(Role),
    #[error(
        "the rollouts of this track that have yet to sign a stage may name {most} boats together, and version {version} \
         names some already; stage that version or roll it back, or choose boats by their labels"
    )]
    TooManyNamed { most: usize, version: Version },
    #[error("version {0} has another digest, so it is not the model that you mean to approve")]
    OtherDigest(Version),
    #[error(
        "name the model by its digest, or by the first {0} or more digits of that, as `publish --json` prints it"
    )]
    BadDigest(usize),
    #[error("only the beginning of a rollout, or a stage, can be approved")]
    NotApprovable,
    #[error("the token has been revoked")]
    TokenRevoked,
    #[error("shore has been restored, so the token is suspended; see `driftnet token list` at shore")]
    TokenSuspended,
    #[error("no token is suspended, so there is nothing to confirm")]
    NoSuspendedToken,
    #[error(
        "the boats say that the token {0} was revoked after the backup; give `driftnet token revoke {0}`"
    )]
    WasRevoked(String),
    #[error("only shore can do that; name its config with --config")]
    NotShore,
    #[error("the record would be refused by the boats: {0}")]
    Unsound(#[from] VerifyError),
}
