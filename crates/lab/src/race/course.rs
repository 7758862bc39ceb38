//! What every variant must run: a fleet, on a radio, with one seed.

use std::{fs, path::PathBuf, str::FromStr};

use anyhow::Result;
use clap::ValueEnum;

use super::radios::Radio;
use crate::{
    fleets::{self, Kind},
    scenario::{Chart, Override, Scenario},
    seed::dice,
};

/// What a course's scenario calls its positions file.
pub const POSITIONS: &str = "fleet.csv";

/// The main job, for a drawn fleet. The model is small and few boats build it, since that costs the simulator much
/// and changes nothing on the air.
const MAIN_JOB: &str = r#"limit = "60m"

[fleet]
model = "60MB"

[radio]
kind = "channel"

[[event]]
at = "0s"
do = "publish"
version = 2
delta = "45MB"

[[event]]
at = "0s"
do = "stage"
version = 2
percent = 3
"#;

#[derive(Clone)]
pub enum Fleet {
    /// With its number of boats, if it names one.
    Drawn(Kind, Option<usize>),
    Scenario(PathBuf),
}

impl FromStr for Fleet {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text.ends_with(".toml") {
            return Ok(Self::Scenario(text.into()));
        }
        let (kind, boats) = text.split_once(':').map_or((text, None), |(kind, boats)| (kind, Some(boats)));
        let kind = Kind::from_str(kind, false)
            .map_err(|_| "that is no .toml file, and no kind in `fleet --help`")?;
        Ok(Self::Drawn(
            kind,
            boats.map(str::parse).transpose().map_err(|_| "write KIND:BOATS, such as crowd:200")?,
        ))
    }
}

pub struct Course {
    pub fleet: String,
    pub radio: String,
    pub seed: u64,
    /// A scenario file that needs nothing but [`POSITIONS`] beside it.
    pub text: String,
    pub chart: Chart,
}

impl Course {
    pub fn new(
        fleet: &Fleet,
        usual_boats: usize,
        radio: &Radio,
        seed: u64,
        overrides: &[Override],
    ) -> Result<Self> {
        let (name, text, chart) = match fleet {
            &Fleet::Drawn(kind, boats) => (
                kind.to_string(),
                MAIN_JOB.to_owned(),
                fleets::draw(kind, boats.unwrap_or(usual_boats), seed)?,
            ),
            Fleet::Scenario(path) => {
                let chart = Scenario::load(path, &[])?.chart;
                let name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
                (name, fs::read_to_string(path)?, chart)
            }
        };
        let (radio, mut changes) = radio.draw(&mut dice(seed, &format!("a radio for {name}"), 0));
        changes.extend_from_slice(overrides);
        for change in [format!("seed={seed}"), format!("fleet.positions={POSITIONS}")] {
            changes.push(change.parse().expect("it has a key and a value"));
        }
        Ok(Self { fleet: name, radio, seed, text: Override::apply(&changes, &text)?, chart })
    }
}
