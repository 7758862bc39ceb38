//! The settings of shore's API.

use std::{net::SocketAddr, path::PathBuf};

use serde::Deserialize;

/// The `[api]` table of shore's config.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Api {
    pub listen: SocketAddr,
    /// The host names and addresses in the certificate that shore makes for itself.
    #[serde(default)]
    pub names: Vec<String>,
    /// The operator's own certificate chain and its key, both in PEM.
    pub certificate: Option<PathBuf>,
    pub key: Option<PathBuf>,
}

impl Api {
    /// The files that the table names, as it names them.
    pub fn files(&self) -> impl Iterator<Item = &PathBuf> {
        self.certificate.iter().chain(&self.key)
    }
}
