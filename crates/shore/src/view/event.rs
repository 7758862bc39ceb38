//! A station's events: all of its node's, and shore's own.

use driftnet_node as node;
use driftnet_release::{BoatId, Version};
use serde::{Deserialize, Serialize};

use crate::log::Entry;

/// Something that is worth a line in a station's log. A boat has only the `Node` kind.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// The boats that a stage includes. This comes with each `HeardStage`.
    Cohort {
        version: Version,
        percent: f64,
        boats: Vec<BoatId>,
        #[serde(default)]
        step_back: bool,
    },
    /// The audit log has a new entry.
    Audit { entry: Box<Entry> },
    /// The rollout key's signer has failed to sign something.
    CannotSign { reason: String },
    #[serde(untagged)]
    Node(node::Event),
}

impl From<node::Event> for Event {
    fn from(event: node::Event) -> Self {
        Self::Node(event)
    }
}

/// The end of one boat's log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BoatLog {
    pub boat: BoatId,
    /// When it reached shore.
    pub unix_s: u64,
    pub text: String,
}
