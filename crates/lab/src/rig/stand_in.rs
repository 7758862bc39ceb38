//! The stand-in for the detector: every boat's `activate` and `stop` commands.
//!
//! It opens the model that it is given and hashes it, so the history's `running` lines never rest on the
//! daemon's word.

use std::{
    env,
    fs::File,
    io,
    path::{Path, PathBuf},
    process,
};

use anyhow::{Context, Result};

use super::{
    clock::wall_clock,
    health,
    log::{Entry, Said},
};
use crate::{
    model::MODEL_FILE,
    scenario::{Scenario, Version},
};

#[derive(clap::Args)]
pub struct StandIn {
    /// Fail to load this version
    #[arg(long)]
    refuse: Vec<Version>,
    /// Load nothing
    #[arg(long)]
    stop: bool,
    #[arg(long, env = "DRIFTNET_VERSION")]
    version: Version,
    #[arg(long, env = "DRIFTNET_MODEL")]
    model: PathBuf,
}

impl StandIn {
    pub(super) fn command_line(scenario: &Scenario) -> Result<Vec<String>> {
        let lab = env::current_exe()?.to_str().context("the lab's path is not UTF-8; move it")?.to_owned();
        let duds = scenario.releases().filter(|release| release.starts == Some(false));
        let refusals = duds.map(|release| format!("--refuse={}", release.version));
        Ok([lab, "stand-in".into()].into_iter().chain(refusals).collect())
    }

    /// Returns whether the model loaded.
    pub fn load(&self) -> Result<bool> {
        if self.stop {
            say(Said::Stopped)?;
            return Ok(true);
        }
        let version = self.version;
        say(Said::Loading { version, pid: process::id() as i32 })?;
        if self.refuse.contains(&version) {
            return Ok(false);
        }
        // A model that is not there is no better than a wrong one, and the checker should hear of both.
        let hash =
            hash_file(&self.model.join(MODEL_FILE)).unwrap_or_else(|error| format!("unreadable: {error}"));
        health::note_loaded(version)?;
        say(Said::Running { version, hash })?;
        Ok(true)
    }
}

pub fn hash_file(path: &Path) -> io::Result<String> {
    Ok(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize().to_string())
}

fn say(said: Said) -> io::Result<()> {
    Entry { time_us: wall_clock(), said }.write(io::stdout())
}
