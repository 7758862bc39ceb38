//! The fleet's folder, from which every station's folder is made.
//!
//! It holds the four keys, the roster, and `factory/`: a data folder as it leaves the factory.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use clap::Args;
use driftnet_release::{Charter, Direct, FrameKey, Index, Roster, Secret, Trust, role};
use driftnet_store::{RealDisk, Store};

use super::say;
use crate::{
    config,
    data::Data,
    files::{self, DraftFolder},
    identity::{self, key_path, random_seed},
};

const FACTORY: &str = "factory";

#[derive(Args)]
pub struct NewFleet {
    /// The folder to make
    fleet: PathBuf,
    /// Version 1, which every boat keeps for good: a file or a folder
    #[arg(long, value_name = "PATH")]
    model: PathBuf,
}

impl NewFleet {
    pub fn run(self) -> Result<()> {
        let model = super::open_model(&self.model)?;
        let factory = Index::of(&model, &Direct)?.model();
        let [root, release, rollout, frame] = [(); 4].map(|()| random_seed());
        let (root, release, rollout) =
            (Secret::from_seed(root), Secret::from_seed(release), Secret::from_seed(rollout));
        let charter =
            Charter { root: root.public(), release: release.public(), rollout: rollout.public(), factory };
        let trust = charter.sign(&root)?;

        let folder = DraftFolder::new(&self.fleet)?;
        Store::provision(&RealDisk::new(folder.path().join(FACTORY)), &trust, &model)?;
        identity::write_key(folder.path(), &root)?;
        identity::write_key(folder.path(), &release)?;
        identity::write_key(folder.path(), &rollout)?;
        identity::write_frame_key(folder.path(), &FrameKey(frame))?;
        files::replace(&identity::roster_path(folder.path()), &Roster::default().sign(&root, &trust))?;
        folder.finish()?;
        say(format_args!(
            "Made the fleet in {}. Back it up, and keep root.key and release.key away from shore.\n\
             Next: `driftnet enrol`, then `driftnet new-shore`.",
            self.fleet.display()
        ))
    }
}

#[derive(Args)]
pub struct NewShore {
    #[command(flatten)]
    fleet: FleetArgs,
    /// The folder to make
    #[arg(long, value_name = "FOLDER")]
    out: PathBuf,
}

impl NewShore {
    pub fn run(self) -> Result<()> {
        let fleet = self.fleet.open()?;
        let key =
            identity::read_key(&key_path::<role::Rollout>(&fleet.folder), &fleet.trust().charter().rollout)?;
        let boats = identity::read_roster(&fleet.folder, fleet.trust())?.boats.len();
        let roster = fs::read(identity::roster_path(&fleet.folder))?;

        let station = fleet.draft_station(&self.out, |folder| {
            identity::write_key(folder, &key)?;
            files::replace(&identity::roster_path(folder), &roster)
        })?;
        station.finish()?;
        say(format_args!(
            "Made the shore station for {boats} boats. Set its radio in {}, then run `driftnet shore` there.",
            self.out.join(config::FILE_NAME).display()
        ))
    }
}

#[derive(Args)]
pub struct FleetArgs {
    /// The folder that `new-fleet` made
    #[arg(long, value_name = "FOLDER")]
    fleet: PathBuf,
    /// Hard-link the factory model instead of copying it, to save space while folders share a disk
    #[arg(long)]
    link: bool,
}

/// Locked while it is open, so that two enrolments cannot hand out the same number.
pub struct Fleet {
    pub folder: PathBuf,
    frame_key: FrameKey,
    factory: Data,
    link: bool,
}

impl FleetArgs {
    pub fn open(&self) -> Result<Fleet> {
        let folder = std::path::absolute(&self.fleet)?;
        let frame_key = identity::read_frame_key(&folder)
            .context("--fleet must name the folder that `new-fleet` made")?;
        Ok(Fleet { factory: Data::open(&folder.join(FACTORY))?, folder, frame_key, link: self.link })
    }
}

impl Fleet {
    pub fn trust(&self) -> &Trust {
        &self.factory.contents.trust
    }

    /// Makes what every station has. `own` adds this station's own files to its `identity/`.
    pub fn draft_station(&self, target: &Path, own: impl FnOnce(&Path) -> Result<()>) -> Result<DraftFolder> {
        let station = DraftFolder::new(target)?;
        let disk = RealDisk::new(station.path().join(config::DATA));
        if self.link {
            Store::provision_linked(&disk, self.trust(), &self.folder.join(FACTORY))
                .context("cannot link the factory model; leave out --link")?;
        } else {
            Store::provision(&disk, self.trust(), &self.factory.store.model(self.trust().factory())?)?;
        }
        let identity = station.path().join(config::IDENTITY);
        fs::create_dir(&identity)?;
        identity::write_frame_key(&identity, &self.frame_key)?;
        own(&identity)?;
        files::create(&station.path().join(config::FILE_NAME), config::STARTER.as_bytes(), files::PUBLIC)?;
        Ok(station)
    }
}
