//! What the operator is shown of an order about the air.

use driftnet_release::Allowance;
use serde::{Deserialize, Serialize};

/// The order in force, or the end of one that some boat has yet to confirm. It is the same on every track.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AirOrderView {
    pub number: u32,
    pub allowance: Allowance,
    pub left_s: u32,
    /// False if shore has only heard the order from the fleet, as after a restore.
    pub is_logged: bool,
    /// The boats whose latest reports do not name the order.
    pub unconfirmed: Vec<String>,
    /// The boats whose program is too old to obey it.
    pub unable: Vec<String>,
    /// The boats on which it has already ended.
    pub ended: Vec<String>,
}
