//! What the operator is shown of each of several shores.

use driftnet_release::Version;
use serde::{Deserialize, Serialize};

use crate::findings::Trouble;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShoreView {
    /// A shore that has not answered since this one started goes by its address.
    pub name: String,
    /// Whether this is the shore that was asked.
    pub is_here: bool,
    /// Whether it signs the stages of a rollout.
    pub leads: bool,
    /// How long it has been out of reach on the backhaul, if it is. Nothing else is known of it then.
    pub unreachable_s: Option<u64>,
    pub trouble: Option<Trouble>,
    /// Whether it takes no order but a rollback. That becomes its `trouble` only if it lasts.
    #[serde(default)]
    pub lacks_majority: bool,
    /// Only for the shore that was asked: why it takes no order but a rollback.
    pub log_error: Option<String>,
    /// Only for the shore that was asked: whether the shared log has every record and entry that it has.
    pub has_shared_all: bool,
    /// Of the tokens that were just revoked at the shore that was asked: those that this one has said it refuses too.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub has_revoked: Vec<String>,
    /// Whether the shore that was asked has yet to fetch this one's history of the boats.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_history_awaited: bool,
    /// The track's versions whose whole deltas it has synced, newest first.
    pub holds: Vec<Version>,
}
