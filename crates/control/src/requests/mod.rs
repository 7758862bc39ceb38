//! The requests by which commands talk to a running station, and the station's replies.
//!
//! A request comes in by the control socket, which only the station's own user can reach, or at shore by the
//! [API](crate::api). Either way the same server answers it, and verifies all that it is handed.

pub mod sharing;
mod stand_ins;
mod traffic;
mod who;
pub mod wire;

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Result, bail};
use bytes::Bytes;
use driftnet_host::{config::Config, file_list::Lines, identity};
use driftnet_node::{Ledgers, Radio, Retention, Status, Unconfirmed};
use driftnet_release::{BoatId, Public, ReleaseId, SigningKey, TrackName, Trust, Version, role};
use driftnet_shore::{BoatLog, FleetView, Order, OrderKind, Patience, Role, Token};
use serde::{Deserialize, Serialize};

pub use self::{
    traffic::{RadioTraffic, Traffic},
    who::Who,
};
use crate::{
    certificate::{Authority, Pin},
    history,
};

pub(crate) const MISMATCH: &str = "the station's reply does not fit the request";

/// What a command sends.
#[derive(Serialize, Deserialize)]
pub struct Call {
    pub track: TrackName,
    pub who: Who,
    pub request: Request,
    /// How long a status waits for proof that it is current.
    #[serde(default)]
    pub patience: Patience,
}

/// Variants and fields are sent by name. [`wire`] says how to change them.
#[derive(Serialize, Deserialize)]
pub enum Request {
    About,
    Status,
    Records,
    /// Of the records, only [`Ledger::outline`](driftnet_node::Ledger::outline).
    Outline,
    Order(Order),
    /// A bundle follows. Any record in it that the root key has signed must be known already.
    Submit,
    /// A bundle follows that may also change the fleet's keys, boats, tracks or labels.
    Amend,
    /// The release's delta, as one run of bytes.
    Delta(ReleaseId),
    /// The release's model, as a tar archive.
    Model(ReleaseId),
    /// A backup of shore without its keys, as a tar archive.
    Backup,
    Hold(Duration),
    Dashboard,
    TestNotify,
    /// Lines to add to shore's list of published files.
    FileList(Lines),
    /// The station's copy of this version seems to be corrupt.
    Doubt(Version),
    Tokens,
    /// The last log that each of these boats has sent to shore.
    BoatLogs(BTreeSet<BoatId>),
    History(history::Question),
    /// Signed pauses and resumes, which came with an export.
    Pauses(Vec<Bytes>),
}

impl Request {
    /// The least role that a token needs for this. `None` means that only the station's own user may ask.
    pub fn role(&self) -> Option<Role> {
        match self {
            Self::About | Self::Status | Self::Records | Self::Outline | Self::History(_) => Some(Role::View),
            Self::Order(order) => Some(order.properties().role),
            Self::Submit | Self::Pauses(_) => Some(OrderKind::Publish.properties().role),
            Self::Amend => Some(OrderKind::Amend.properties().role),
            Self::Delta(_) | Self::Model(_) | Self::FileList(_) | Self::Doubt(_) => Some(Role::Publish),
            // A boat's commands may print anything, so its log is more than a viewer should see.
            Self::BoatLogs(_) => Some(Role::Release),
            Self::Backup | Self::Tokens | Self::TestNotify => Some(Role::Admin),
            // The dashboard's address holds a secret under which orders have no verified name.
            Self::Hold(_) | Self::Dashboard => None,
        }
    }

    pub(crate) fn is_order(&self) -> bool {
        matches!(self, Self::Order(_) | Self::Submit | Self::Amend | Self::Hold(_))
    }

    /// Whether another shore may be asked after the answer was lost. A second rollback changes nothing, but any other
    /// order might: a second `promote` would sign one stage more.
    pub(crate) fn may_be_repeated(&self) -> bool {
        use Request::*;
        matches!(
            self,
            About
                | Status
                | Records
                | Outline
                | Tokens
                | BoatLogs(_)
                | History(_)
                | FileList(_)
                | Order(self::Order::Abort(_))
        )
    }
}

/// The caller's token does not allow the request.
#[derive(Debug, thiserror::Error, Serialize, Deserialize)]
pub enum Denied {
    #[error(
        "the token is wrong, or has been revoked, or is suspended after a restore; see `driftnet token list` at shore"
    )]
    UnknownToken,
    #[error("{0}")]
    Forbidden(String),
    /// This says nothing about the token. It leaves the web server as the status 503, which commands take for silence.
    #[error(
        "shore cannot tell whether the token stands: it is still starting, or has not reached etcd or its second place \
         since it started or since another shore made or revoked a token; a rollback on shore's own computer still works"
    )]
    NotReady,
}

/// The station took an order, and died or fell silent. The order may be in force.
#[derive(Debug, thiserror::Error)]
#[error("the station did not confirm; see with `driftnet status` what took effect")]
pub struct Unanswered;

/// The station did not answer a question.
#[derive(Debug, thiserror::Error)]
#[error("the station did not answer")]
pub struct Silent;

/// The station has answered that it will not do it, and why.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refused(pub String);

#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a command gets one reply")]
pub enum Reply {
    About(About),
    Status {
        name: String,
        status: Status,
        traffic: Traffic,
        /// Empty from version 0.3.0 and earlier.
        #[serde(default)]
        traffic_by_radio: Vec<RadioTraffic>,
        #[serde(default)]
        sharing: Vec<sharing::Sharing>,
        #[serde(default, with = "stand_ins::optional")]
        fleet: Option<FleetView>,
    },
    Records {
        charter: Bytes,
        records: Vec<Bytes>,
    },
    /// The order is synced, and this is the fleet after it.
    Obeyed(#[serde(with = "stand_ins")] FleetView),
    /// The bundle or the hold is synced.
    Done,
    Refused(String),
    /// The dashboard's address, with the token of this start.
    Dashboard(String),
    /// The routes that took the test.
    Notified(Vec<String>),
    /// Shore's whole list of published files.
    FileList(Lines),
    /// The order is in force, and this is why some place lacks it.
    Unsynced(String),
    /// The start of the bundle has taken effect, and the rest is refused.
    Unfinished(String),
    /// The order went to the shores' shared log, and this is why nothing more is known.
    Unknown(String),
    Denied(Denied),
    /// The valid tokens, in the order of their names.
    Tokens(Vec<Token>),
    /// Part of a download. Further replies follow, and the last says how the download ended.
    Piece(Bytes),
    BoatLogs(Vec<BoatLog>),
    History(Result<history::History, history::Unanswerable>),
}

/// What commands need to know of a station whose config they may not have.
#[derive(Clone, Serialize, Deserialize)]
pub struct About {
    pub radio: Radio,
    /// How many of the newest versions the station keeps built.
    pub versions_kept: usize,
    /// How many of the newest deltas the station keeps, and how many of them boats fetch.
    pub deltas_kept: usize,
    pub deltas_in_demand: usize,
    /// At shore: why an alert would wake nobody, if that is so.
    pub no_route: Option<String>,
    /// At shore: the fingerprint of its certificate authority, which goes into each token.
    pub pin: Option<Pin>,
    /// At shore: the rollout keys that it has read, and why it could not read another.
    #[serde(default)]
    pub rollout_keys: Vec<Public<role::Rollout>>,
    #[serde(default)]
    pub spoilt_key: Option<String>,
    /// See [`Station::is_fit_for_orders`](driftnet_shore::Station::is_fit_for_orders).
    pub is_fit_for_orders: bool,
    /// Why the station would refuse stages that this caller hands in, and take the rest of the bundle.
    #[serde(default)]
    pub why_no_stages: Option<String>,
    /// Why it would refuse the whole of a bundle from this caller that changes the fleet's keys, boats, tracks or labels.
    #[serde(default)]
    pub why_no_amendments: Option<String>,
}

impl About {
    /// All but what depends on the caller or the moment.
    pub fn of(config: &Config, is_shore: bool) -> Result<Self> {
        let retention = config.disk.retention(if is_shore { Retention::SHORE } else { Retention::BOAT });
        let (keys, errors) =
            if is_shore { identity::read_each_key(&config.identity)? } else { Default::default() };
        Ok(Self {
            radio: config.radio.nominal(),
            versions_kept: retention.versions,
            deltas_kept: retention.deltas_on_disk(),
            deltas_in_demand: config.disk.retention(Retention::BOAT).deltas,
            no_route: config.notify.check().err().map(|error| error.to_string()),
            pin: is_shore.then(|| Authority::of_shore(&config.identity)).transpose()?.map(|it| it.pin()),
            rollout_keys: keys.iter().map(|key| key.public()).collect(),
            spoilt_key: errors.first().map(|error| format!("{error:#}")),
            is_fit_for_orders: false,
            why_no_stages: None,
            why_no_amendments: None,
        })
    }
}

impl From<Unconfirmed> for Reply {
    fn from(unconfirmed: Unconfirmed) -> Self {
        match unconfirmed {
            Unconfirmed::Refused(reason) => Self::Refused(reason),
            Unconfirmed::Unsynced(reason) => Self::Unsynced(reason),
            Unconfirmed::Unknown(reason) => Self::Unknown(reason),
            Unconfirmed::Uncopied | Unconfirmed::Kept(_) => Self::Unfinished(unconfirmed.to_string()),
        }
    }
}

/// What [`Reply::Records`] holds, verified.
pub fn ledgers_from(reply: Reply) -> Result<Ledgers> {
    let Reply::Records { charter, records } = reply else { bail!(MISMATCH) };
    let mut trust = Trust::from_bytes(charter)?;
    let records = trust.replay(records);
    Ok(Ledgers::with_records(trust, &records))
}
