//! The stand-in for the detector: every boat's `activate` and `stop` commands.
//!
//! The stand-in opens `current` and hashes what it finds, so the history's `running` lines never rest on the
//! daemon's word.

use std::{
    env,
    fs::File,
    io,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use driftnet_release::TrackName;

use super::{
    clock::wall_clock,
    health,
    log::{Entry, Logged},
};
use crate::{
    misbehaviour::{Misbehaviour, SLOWNESS},
    model::MODEL_FILE,
    scenario::{Scenario, Version},
};

/// This file is in the boat's folder, where its commands run.
const MISBEHAVIOUR_FILE: &str = "misbehaviour.json";

#[derive(clap::Args)]
pub struct StandIn {
    /// Fail to load this version
    #[arg(long)]
    refuse: Vec<Version>,
    /// Load nothing
    #[arg(long)]
    stop: bool,
    /// This is the process that has left the command's group
    #[arg(long)]
    escaped: bool,
    #[arg(long, env = "DRIFTNET_TRACK", default_value_t)]
    track: TrackName,
    #[arg(long, env = "DRIFTNET_VERSION")]
    version: Version,
    #[arg(long, env = "DRIFTNET_CURRENT")]
    model: PathBuf,
}

impl StandIn {
    pub(super) fn command_line(scenario: &Scenario) -> Result<Vec<String>> {
        let lab = env::current_exe()?.to_str().context("the lab's path is not UTF-8; move it")?.to_owned();
        let is_for_all = scenario.releases().all(|release| release.refused_by.is_none());
        ensure!(is_for_all, "only in `sim` can a release be `refused_by` some boats");
        let duds = scenario.releases().filter(|release| release.starts == Some(false));
        let refusals = duds.map(|release| format!("--refuse={}", release.version));
        Ok([lab, "stand-in".into()].into_iter().chain(refusals).collect())
    }

    /// Returns whether the model loaded.
    pub fn load(&self) -> Result<bool> {
        if self.stop {
            say(self.track, Logged::Stopped)?;
            return Ok(true);
        }
        let told: Option<Misbehaviour> = health::read_note(Path::new(MISBEHAVIOUR_FILE))?;
        let (version, misbehaviour) = (self.version, told.unwrap_or_default());
        if misbehaviour == Misbehaviour::Escapes && !self.escaped {
            let mut again = Command::new(env::current_exe()?);
            again.args(env::args_os().skip(1)).arg("--escaped").process_group(0);
            return Ok(again.status()?.success());
        }
        if misbehaviour == Misbehaviour::Hangs {
            thread::sleep(Duration::MAX);
        }
        if self.refuse.contains(&version) || misbehaviour == Misbehaviour::Refuses {
            return Ok(false);
        }
        // A model that is not there is no better than a wrong one, and the checker should hear of both.
        let hash =
            hash_file(&self.model.join(MODEL_FILE)).unwrap_or_else(|error| format!("unreadable: {error}"));
        let dawdle = |slow: bool| slow.then(|| thread::sleep(Duration::from_micros(SLOWNESS)));
        dawdle(self.escaped);
        health::note_loaded(version)?;
        say(self.track, Logged::Running { version, hash })?;
        dawdle(misbehaviour == Misbehaviour::ConfirmsLate);
        Ok(true)
    }
}

pub(super) fn misbehave(folder: &Path, misbehaviour: Misbehaviour) -> Result<()> {
    ensure!(misbehaviour != Misbehaviour::Spoils, "only in `sim` has the detector a `check`");
    let is_only_simulated = matches!(misbehaviour, Misbehaviour::Unstartable | Misbehaviour::Deaf);
    ensure!(!is_only_simulated, "only in `sim` can a detector be `unstartable` or `deaf`");
    health::write_note(&folder.join(MISBEHAVIOUR_FILE), &misbehaviour)
}

pub fn hash_file(path: &Path) -> io::Result<String> {
    Ok(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize().to_string())
}

fn say(track: TrackName, said: Logged) -> io::Result<()> {
    Entry { time_us: wall_clock(), track, said }.write(io::stdout())
}
