//! Answers the launcher's two questions: where the data folder is, and whether a slot may be started.
//!
//! The launcher always asks the packaged program, so no release vouches for itself.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use driftnet_launcher::{
    Kind,
    protocol::{Station, Verified},
};
use driftnet_node::Ledgers;
use driftnet_release::{Direct, Index, ModelSource};
use driftnet_store::{FORMAT, ModelFiles, version_folder};
use rustix::process::geteuid;

use super::{StationArgs, terminal::say};
use crate::{config::Config, data, identity::Nameplate, own_tracks};

#[derive(Args)]
pub struct Slot {
    /// The name of a release's folder. Without it, this describes the station
    name: Option<String>,
    #[command(flatten)]
    pub(super) station: StationArgs,
}

impl Slot {
    pub fn run(self) -> Result<()> {
        let config = self.station.config()?;
        say(match self.name {
            Some(name) => serde_json::to_string(&Verified { file: verify(&config, &name)? })?,
            None => serde_json::to_string(&Station {
                data: config.data,
                user: geteuid().as_raw(),
                format: FORMAT,
            })?,
        })
    }
}

/// Returns the file that this boat needs from the release.
fn verify(config: &Config, name: &str) -> Result<PathBuf> {
    let contents = data::glance(config)?;
    let built = contents.of_each_track().flat_map(|track| &track.built);
    let mut slots = built.filter_map(|release| Some((own_tracks::slot_of(release)?, release)));
    let (slot, release) =
        slots.find(|(slot, _)| slot.name == name).context("no such release is built here")?;

    let (ledgers, track) =
        (Ledgers::with_records(contents.trust.clone(), &contents.records), release.track());
    let has_own_key = contents.trust.founding(track).is_some_and(|founding| founding.key.is_some());
    ensure!(has_own_key, "the track {track} has no release key of its own");
    ensure!(!ledgers.is_rolled_back(release), "the release is rolled back");
    let boat = Nameplate::read(&config.identity)?.number;
    ensure!(ledgers.of(track)?.allows(release, boat), "no stage of the release includes this boat");

    let folder = config.data.join(version_folder(release));
    let files = ModelFiles::open(&folder)?.expecting(release.model);
    let is_intact = Index::of(&files, &Direct).is_ok_and(|index| index.model() == release.model);
    ensure!(is_intact, "the files are not those that were signed");
    let wanted = (slot.kind == Kind::Program).then(own_tracks::program_for_this_boat);
    let file = files.files().iter().find(|file| wanted.as_ref().is_none_or(|wanted| file.path == *wanted));
    let file = file.with_context(|| format!("the release has no {}", wanted.unwrap_or_default()))?;
    Ok(folder.join(&file.path))
}
