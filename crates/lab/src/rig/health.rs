//! The stand-in for every boat's `health` command. The rig and the stand-in detector leave it files to go by.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use anyhow::Result;

use super::clock::wall_clock;
use crate::{
    scenario::{Station, Version},
    seed::dice,
    sickness::{self, Sickness},
};

#[derive(clap::Args)]
pub struct Health {
    /// The run's folder
    root: PathBuf,
    station: Station,
    #[arg(long, env = "DRIFTNET_VERSION")]
    version: Version,
}

impl Health {
    /// Prints one score. It runs in the boat's folder.
    pub fn print(&self) -> Result<bool> {
        let sickness = fs::read(sickness_file(&self.root, self.version)).ok();
        let sickness: Option<Sickness> = sickness.map(|json| serde_json::from_slice(&json)).transpose()?;
        let loaded_for = fs::metadata(stamp(self.version))?.modified()?.elapsed().unwrap_or_default();
        let dice = &mut dice(wall_clock(), "health", self.station as u64);
        println!("{}", sickness::score(sickness.as_ref(), self.station, loaded_for.as_micros() as u64, dice));
        Ok(true)
    }
}

pub(super) fn sicken(root: &Path, version: Version, sickness: &Sickness) -> Result<()> {
    Ok(fs::write(sickness_file(root, version), serde_json::to_vec(sickness)?)?)
}

/// Notes, in the boat's folder, when the version was first loaded.
pub(super) fn note_loaded(version: Version) -> io::Result<()> {
    File::options().create(true).append(true).open(stamp(version)).map(drop)
}

fn sickness_file(root: &Path, version: Version) -> PathBuf {
    root.join(format!("sickness-{version}.json"))
}

fn stamp(version: Version) -> String {
    format!("loaded-{version}")
}
