//! On whose behalf a request is made. That decides what it may do, and its name in the audit log.

use std::env;

use driftnet_shore::TokenHash;
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub enum Who {
    /// The station's own user, who may do anything. The name is their own word: they can read the rollout key, so shore
    /// could prove no more.
    User(String),
    /// Someone on shore's computer with the address from `driftnet dashboard`, under the name that they typed.
    Dashboard(String),
    Token(TokenHash),
}

impl Who {
    /// Commands are run as the station's user, so the person is the one who called `sudo`.
    pub fn of_this_process() -> Self {
        let mut names = ["DRIFTNET_OPERATOR", "SUDO_USER", "USER"].into_iter().flat_map(env::var);
        let name = names.find(|name| !name.is_empty());
        Self::User(name.unwrap_or_else(|| format!("user {}", rustix::process::getuid().as_raw())))
    }
}
