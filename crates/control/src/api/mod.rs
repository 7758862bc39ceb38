//! Shore's API: its tokens, and the client behind `--shore`. The routes are in the daemon's `web`.
//!
//! ```text
//!   driftnet COMMAND ─────────────────────────────────────┐
//!   driftnet COMMAND --shore ─┐                           ├→ control socket → server → protocol loop
//!   curl, the dashboard ──────┴→ HTTPS → web (the token) ─┘                 (the role)
//! ```

mod access;
pub mod bodies;
mod secret;
mod shores;
mod timers;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::{
    access::Access,
    secret::TokenSecret,
    shores::{Link, ShoreUrl, Shores},
};

/// The route that carries the control socket's own messages, for `--shore`.
pub const CONTROL_PATH: &str = "/v1/control";

/// The body of every response that is not a success.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// What went wrong, and what to do next.
    pub error: String,
}
