//! Keys, and the other files that say who a station is. They lie in the fleet's folder and in each `identity/`.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use driftnet_release::{BoatId, FrameKey, KeyError, Public, Role, Roster, Secret, Trust, Verified};
use serde::{Deserialize, Serialize};

use crate::files;

const FRAME_KEY: &str = "frame.key";
const PLATE: &str = "boat.toml";
const ROSTER: &str = "roster";

/// What a station is called, on the air and by people.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plate {
    pub number: BoatId,
    pub name: String,
}

impl Plate {
    pub fn shore() -> Self {
        Self { number: BoatId::SHORE, name: "shore".into() }
    }

    pub fn read(folder: &Path) -> Result<Self> {
        let path = folder.join(PLATE);
        let advice =
            || format!("cannot use {}; a boat needs a folder made by `driftnet enrol`", path.display());
        toml::from_str(&fs::read_to_string(&path).with_context(advice)?).with_context(advice)
    }

    pub fn write(&self, folder: &Path) -> Result<()> {
        files::create(&folder.join(PLATE), toml::to_string(self)?.as_bytes(), files::PUBLIC)
    }
}

pub fn random_seed() -> [u8; 32] {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed).expect("the operating system has a random source");
    seed
}

pub fn key_path<R: Role>(folder: &Path) -> PathBuf {
    folder.join(R::NAME).with_extension("key")
}

/// Reads a key, and checks that it is the one that the fleet's charter names.
pub fn read_key<R: Role>(path: &Path, expected: &Public<R>) -> Result<Secret<R>> {
    let key = parse_key(path, R::NAME, Secret::from_text)?;
    ensure!(
        key.public() == *expected,
        "{} is another fleet's; this fleet's {}.key is needed",
        path.display(),
        R::NAME
    );
    Ok(key)
}

pub fn write_key<R: Role>(folder: &Path, key: &Secret<R>) -> Result<()> {
    files::create(&key_path::<R>(folder), key.to_text().as_bytes(), files::SECRET)
}

pub fn read_frame_key(folder: &Path) -> Result<FrameKey> {
    parse_key(&folder.join(FRAME_KEY), "frame", FrameKey::from_text)
}

pub fn write_frame_key(folder: &Path, key: &FrameKey) -> Result<()> {
    files::create(&folder.join(FRAME_KEY), key.to_text().as_bytes(), files::SECRET)
}

fn parse_key<K>(path: &Path, role: &str, parse: fn(&str) -> Result<K, KeyError>) -> Result<K> {
    let advice = || format!("cannot use {}; this fleet's {role}.key is needed", path.display());
    parse(&String::from_utf8_lossy(&fs::read(path).with_context(advice)?)).with_context(advice)
}

pub fn roster_path(folder: &Path) -> PathBuf {
    folder.join(ROSTER)
}

pub fn read_roster(folder: &Path, trust: &Trust) -> Result<Verified<Roster>> {
    let path = roster_path(folder);
    let advice =
        || format!("cannot use {}; the roster that `driftnet enrol` wrote is needed", path.display());
    Roster::verify(&fs::read(&path).with_context(advice)?, trust).with_context(advice)
}
