//! Backing shore up, and making a new station from a backup.

use std::{
    fs::{self, File, Permissions},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use driftnet_control::{
    Client, Request, archive,
    operations::{
        backup::{Source, copy_station, gaps, make, remote, summary, sums, verify},
        timers,
    },
};
use driftnet_host::{
    config::{self, Config},
    data::{self},
    files::{self, DraftFolder},
    identity, warn,
};
use driftnet_store::RealDisk;
use serde_json::json;

use super::{
    ClientArgs, Format,
    terminal::{busy, spinner},
};

#[derive(Args)]
pub struct Backup {
    /// The folder to make. It will hold shore's keys, unless it is fetched with --shore
    folder: PathBuf,
    #[command(flatten)]
    pub(super) station: ClientArgs,
}

impl Backup {
    pub fn run(self, format: Format) -> Result<()> {
        let draft = DraftFolder::new(&self.folder)?;
        let text = if self.station.is_remote() {
            fetch(&self.station.client()?, draft.path())?;
            "Backed up shore, without its keys.".into()
        } else {
            let (data, warnings) = make(&self.station.local.config_as_written()?, draft.path(), spinner)?;
            warnings.into_iter().chain(gaps::api_files(draft.path())).for_each(warn);
            busy("Listing", || sums::write(draft.path()))?;
            let key = identity::find_key(
                &draft.path().join(config::IDENTITY),
                &data.contents.trust.keys().rollout,
            )?;
            let held = match key.is_outside() {
                true => {
                    "It holds shore's own keys, so guard it. It has the name of the signer, and not the rollout key."
                }
                false => "It holds the rollout key, so guard it as you do shore.",
            };
            format!("Backed up {}. {held}", summary(&data))
        };
        draft.finish()?;
        format.tell(json!({ "backup": self.folder.to_string_lossy() }), text)
    }
}

#[derive(Args)]
pub struct Restore {
    /// The folder that `backup` made
    backup: PathBuf,
    /// The station's folder to make. It may hold `second`, if that outlived the station, and nothing else
    #[arg(long, value_name = "FOLDER")]
    out: PathBuf,
}

impl Restore {
    pub fn run(self, format: Format) -> Result<()> {
        let [file, identity, data] =
            [config::FILE_NAME, config::IDENTITY, config::DATA].map(|name| self.backup.join(name));
        Config::load(&file).context("name a folder that `driftnet backup` made")?;
        ensure!(
            identity.exists(),
            "nothing was restored, because {} is missing; a backup that was taken with --shore has no keys, so copy shore's \
             identity folder there",
            identity.display()
        );
        let draft = DraftFolder::beside(&self.out, config::SECOND)?;
        let second = self.out.join(config::SECOND);
        let remembered = data::read_second(&second, timers::BACKUP_SECOND_PLACE_TIMEOUT)
            .with_context(|| format!("cannot read {}; to do without it, take it away", second.display()))?;
        let check = || {
            busy("Copying", || copy_station(&file, &identity, &data, draft.path(), Source::Backup))?;
            busy("Comparing", || sums::check(&self.backup, draft.path()))?;
            busy("Verifying", || verify(draft.path(), remembered.clone()))
        };
        let data = check().context("nothing was restored; try another backup")?;
        if !remembered.is_foreign(&data.contents.trust) {
            let taken = data.store.take_volumes(&RealDisk::only_to_read(&second));
            taken.with_context(|| format!("cannot take the audit log's files from {}", second.display()))?;
        }

        gaps::api_files(draft.path()).into_iter().for_each(warn);
        remote::lost_routes(&self.backup).into_iter().for_each(warn);
        let paused = data.mark_restored()?;
        draft.finish()?;
        let mut text =
            format!("Restored {}. Stop any other shore, then run `driftnet shore` there.", summary(&data));
        for (track, version) in &paused {
            text += &format!(
                "\nThe rollout of version {version} is paused, since it may have been stopped after the backup. \
                 Check its plan, which may have changed too. `driftnet rollout {version} resume{}` goes on with it.",
                track.flag()
            );
        }
        if Config::load(&file).is_ok_and(|config| config.api.is_some()) {
            text += "\nIts tokens are suspended. Check `driftnet token list`, and then give `driftnet token confirm`.";
        }
        text += "\nIf the rule of two people was switched on after the backup, it is lost unless a boat tells shore of it. \
                 `driftnet status` says if none can.";
        if Config::load(&file).is_ok_and(|config| config.backhaul.is_some()) {
            text += "\nIf other shores have kept the shared log, this one takes its orders and tokens from there instead.";
        }
        let paused = paused.iter().find_map(|(track, version)| track.is_default().then_some(version));
        format.tell(json!({ "shore": self.out.to_string_lossy(), "paused": paused }), text)
    }
}

/// Has shore send a backup through the API. `folder` must be empty.
fn fetch(shore: &Client, folder: &Path) -> Result<()> {
    fs::set_permissions(folder, Permissions::from_mode(files::SECRET_FOLDER))?;
    busy("Fetching", || {
        archive::fetch(&shore.with_timeout(timers::REMOTE_BACKUP_TIMEOUT), Request::Backup, folder)
    })?;
    busy("Syncing", || anyhow::Ok(rustix::fs::syncfs(File::open(folder)?)?))?;
    busy("Comparing", || sums::check(folder, folder))?;
    warn(fs::read_to_string(folder.join(remote::NOTE))?.trim_end());
    Ok(())
}
