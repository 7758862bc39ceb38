//! The last version that a release key has published, noted beside that key.
//!
//! A shore whose folders were both put back by hand cannot tell that from a restart. The key is kept elsewhere, so its
//! folder can. One that cannot be written goes without.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Result, bail};
use driftnet_host::files;
use driftnet_node::Ledger;
use driftnet_release::{Epoch, Public, Version, role};
use driftnet_store::of_track;

pub struct LastPublished {
    file: PathBuf,
    epoch: Epoch,
}

impl LastPublished {
    pub fn beside(key: &Path, public: &Public<role::Release>, ledger: &Ledger) -> Self {
        let name = of_track(&format!("published-by-{}", public.fingerprint()), ledger.track());
        Self { file: key.with_file_name(name), epoch: ledger.trust().epoch() }
    }

    /// Call once the ledger has taken this number to be free. A rotation since may have made it so.
    pub fn ensure_below(&self, version: Version) -> Result<()> {
        let noted = fs::read(&self.file).ok().and_then(|json| serde_json::from_slice(&json).ok());
        match noted {
            Some((epoch, last)) if self.epoch <= epoch && version <= last => bail!(
                "this key has published version {last}, and shore has lost that and met no boat that knows it; wait \
                 for one, or choose a higher number"
            ),
            _ => Ok(()),
        }
    }

    pub fn note(&self, version: Version) {
        let json = serde_json::to_vec(&(self.epoch, version)).expect("it is plain data");
        let _ = files::replace(&self.file, &json);
    }
}
