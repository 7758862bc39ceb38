//! Deltas and models on their way out of the data folder, for a command that may be on another computer.

use std::{io::Write, path::Path};

use anyhow::{Context, Result, bail};
use driftnet_release::{Direct, Release};
use driftnet_store::{JobError, RealDisk, StoredDelta, version_folder};

use crate::archive;

/// Each chunk is checked before it is written.
pub fn delta(data: &Path, release: &Release, out: &mut dyn Write) -> Result<()> {
    let disk = RealDisk::only_to_read(data);
    for chunk in StoredDelta::open(&disk, release)?.chunks(&Direct) {
        match chunk {
            Err(JobError::Damaged) => {
                bail!("the delta of version {} is corrupt here; export from another station", release.version)
            }
            chunk => out.write_all(&chunk?.bytes)?,
        }
    }
    Ok(())
}

/// The receiver checks the model against its manifest.
pub fn model(data: &Path, release: &Release, out: &mut dyn Write) -> Result<()> {
    archive::pack(&data.join(version_folder(release)), out)
        .with_context(|| format!("shore cannot read its copy of version {}", release.version))
}
