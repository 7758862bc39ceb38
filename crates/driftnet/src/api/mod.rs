//! Shore's API: its tokens, its certificate, and the client behind `--shore`. The routes are in [`web`](crate::web).
//!
//! ```text
//!   driftnet COMMAND ─────────────────────────────────────┐
//!   driftnet COMMAND --shore ─┐                           ├→ control socket → server → protocol loop
//!   curl, the dashboard ──────┴→ HTTPS → web (the token) ─┘                 (the role)
//! ```

mod access;
pub mod bodies;
pub mod certificate;
mod secret;
mod shores;
mod timers;
mod trust;

use std::{net::SocketAddr, path::PathBuf};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::{
    access::Access,
    secret::TokenSecret,
    shores::{Link, ShoreUrl, Shores},
    trust::Pin,
};

/// The route that carries the control socket's own messages, for `--shore`.
pub const CONTROL_PATH: &str = "/v1/control";

/// The `[api]` table of shore's config.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub listen: SocketAddr,
    /// The host names and addresses in the certificate that shore makes for itself.
    #[serde(default)]
    names: Vec<String>,
    /// The operator's own certificate chain and its key, both in PEM.
    certificate: Option<PathBuf>,
    pub key: Option<PathBuf>,
}

impl Settings {
    /// The files that the table names, as it names them.
    pub fn files(&self) -> impl Iterator<Item = &PathBuf> {
        self.certificate.iter().chain(&self.key)
    }
}

/// The body of every response that is not a success.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// What went wrong, and what to do next.
    pub error: String,
}
