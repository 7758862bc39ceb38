//! What the stand-in for a boat's `may_switch` command does.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Reply {
    #[default]
    Yes,
    No,
    Fails,
    Hangs,
}
