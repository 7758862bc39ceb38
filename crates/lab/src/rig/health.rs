//! The stand-in for every boat's `health` command. The rig and the stand-in detector leave it files to go by.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use anyhow::Result;
use serde::{Serialize, de::DeserializeOwned};

use super::clock::wall_clock;
use crate::{
    scenario::{Station, Version},
    seed::dice,
    sickness::{self, Sickness, Weather},
    units::Micros,
};

/// This file is in the boat's folder, where its commands run. The times in it are the wall clock's.
const WEATHER_FILE: &str = "weather.json";

#[derive(clap::Args)]
pub struct Health {
    /// The run's folder
    root: PathBuf,
    station: Station,
    /// Add this to the score
    #[arg(long, default_value_t = 0.0)]
    offset: f64,
    #[arg(long, env = "DRIFTNET_VERSION")]
    version: Version,
}

impl Health {
    /// Prints one score. The command runs in the boat's folder.
    pub fn print(&self) -> Result<bool> {
        let sickness: Option<Sickness> = read_note(&sickness_file(&self.root, self.version))?;
        let weather: Weather = read_note(Path::new(WEATHER_FILE))?.unwrap_or_default();
        let loaded_for = fs::metadata(stamp(self.version))?.modified()?.elapsed().unwrap_or_default();
        let (loaded_for, shift) = (loaded_for.as_micros() as Micros, self.offset + weather.at(wall_clock()));
        let dice = &mut dice(wall_clock(), "health", self.station as u64);
        println!("{}", sickness::score(sickness.as_ref(), self.station, loaded_for, shift, dice));
        Ok(true)
    }
}

pub(super) fn sicken(root: &Path, version: Version, sickness: &Sickness) -> Result<()> {
    write_note(&sickness_file(root, version), sickness)
}

pub(super) fn set_weather(boat_folder: &Path, by: f64, over: Micros) -> Result<()> {
    let file = boat_folder.join(WEATHER_FILE);
    let mut weather: Weather = read_note(&file)?.unwrap_or_default();
    weather.turn(wall_clock(), by, over);
    write_note(&file, &weather)
}

/// What the rig has left for a stand-in, if anything.
pub(super) fn read_note<T: DeserializeOwned>(file: &Path) -> Result<Option<T>> {
    Ok(fs::read(file).ok().map(|json| serde_json::from_slice(&json)).transpose()?)
}

/// Replaces the file in one step, since a stand-in may be reading it.
pub(super) fn write_note(file: &Path, note: &impl Serialize) -> Result<()> {
    let draft = file.with_extension("draft");
    fs::write(&draft, serde_json::to_vec(note)?)?;
    Ok(fs::rename(draft, file)?)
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
