//! The name under which an order goes into the audit log.
//!
//! It is the caller's own word. Whoever can give an order can also read the rollout key, so shore could prove no more.

use std::env;

use serde::{Deserialize, Serialize};

/// In characters.
const LONGEST: usize = 80;

#[derive(Clone, Serialize, Deserialize)]
pub struct Who(String);

impl Who {
    /// Commands are run as the station's user, so the person is the one who called `sudo`.
    pub fn of_this_process() -> Self {
        let mut names = ["DRIFTNET_OPERATOR", "SUDO_USER", "USER"].into_iter().flat_map(env::var);
        let name = names.find(|name| !name.is_empty());
        Self(name.unwrap_or_else(|| format!("user {}", rustix::process::getuid().as_raw())))
    }

    pub fn on_the_dashboard(name: &str) -> Self {
        Self(format!("{}, on the dashboard", if name.is_empty() { "someone" } else { name }))
    }

    /// One short line, whatever was sent.
    pub fn name(&self) -> String {
        self.0.chars().filter(|character| !character.is_control()).take(LONGEST).collect()
    }
}
