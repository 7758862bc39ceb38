//! Whether the second place can stand in for the data folder.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use anyhow::{Context, Result, ensure};
use driftnet_host::{config::Config, timed};
use driftnet_release::Trust;
use driftnet_store::{RealDisk, Remembered, check_format};

use super::{Findings, Grade};

pub fn examine(config: &Config, trust: &Trust, findings: &mut Findings) {
    let (second, trust) = (config.second.clone(), trust.clone());
    let device = timed::briefly(move || device_of_usable(&second, &trust));
    let name = config.second.display();
    match findings.need("second", device.with_context(|| format!("cannot use {name}"))) {
        Some(device) if fs::metadata(&config.data).is_ok_and(|data| data.dev() == device) => findings.add(
            "second",
            Grade::Warning,
            format!("{name} would be lost with the data folder's disk; make it a link to another medium"),
        ),
        Some(_) => findings.add("second", Grade::Ok, format!("{name} is apart from the data folder")),
        None => {}
    }
}

fn device_of_usable(second: &Path, trust: &Trust) -> Result<u64> {
    check_format(&RealDisk::new(second))?;
    let remembered = Remembered::read(&RealDisk::new(second))?;
    ensure!(!remembered.is_foreign(trust), "it is another fleet's; empty it");
    // The daemon makes it, unless it is a link that leads nowhere.
    let is_made = second.symlink_metadata().is_ok();
    let folder = second.parent().filter(|_| !is_made).unwrap_or(second);
    let written = tempfile::tempfile_in(folder).and_then(|file| file.sync_all());
    written.context("it must be a folder that the station's user can write")?;
    Ok(fs::metadata(folder)?.dev())
}
