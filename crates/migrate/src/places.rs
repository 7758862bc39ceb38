//! The small files that a station keeps beside its log.

use std::{
    path::{Path, PathBuf},
    time::SystemTime,
};

use serde_json::json;

/// Release 0.1.0 knew shore's second place only by the time of its charter. Returns today's note for such a one, and
/// `None` for any other.
pub fn upgrade_last_second(note: &[u8]) -> Option<Vec<u8>> {
    let founded: SystemTime = serde_json::from_slice(note).ok()?;
    Some(json!({ "random": null, "founded": founded }).to_string().into_bytes())
}

/// Where a boat has a file that `enrol` now puts in `identity/`. Earlier releases left out `charter` and `chain`, and the
/// daemon may not write in that folder, so such a boat keeps them beside its config.
pub fn identity_file(identity: &Path, config_folder: &Path, name: &str) -> PathBuf {
    let enrolled = identity.join(name);
    if enrolled.exists() { enrolled } else { config_folder.join(name) }
}
