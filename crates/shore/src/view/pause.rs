//! What the operator is shown of a pause that boats are to obey.

use driftnet_release::Version;
use serde::{Deserialize, Serialize};

/// Each staged boat that shore has not heard to run the version, or a newer one, is in one of the lists.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PauseView {
    pub version: Version,
    /// The boats that have saved the pause, and will not switch.
    pub confirmed: Vec<String>,
    /// The boats that have not said so, and may still switch.
    pub unconfirmed: Vec<String>,
    /// The boats whose program is too old to obey a pause.
    pub unable: Vec<String>,
    /// The boats of a stage that the operator has given by hand since the pause.
    pub freed: Vec<String>,
}
