//! Shore's backup, and a new station from it.
//!
//! A backup is a folder laid out as a station is. It can be taken while shore runs, since the store is made to be
//! opened after a power cut at any moment: every file but the log of records gets its name whole, and the log is only
//! appended to or replaced whole. The log is copied first, so nothing that it promises is newer than the files.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use driftnet_node::Ledger;
use driftnet_release::role;
use driftnet_store::{RECORDS, VERSIONS};
use serde_json::json;

use super::{Format, StationArgs, terminal::busy};
use crate::{
    config::{self, Config},
    data::Data,
    files::{self, DraftFolder},
    identity, web,
};

#[derive(Args)]
pub struct Backup {
    /// The folder to make. It will hold shore's keys
    folder: PathBuf,
    #[command(flatten)]
    station: StationArgs,
}

impl Backup {
    pub fn run(self, format: Format) -> Result<()> {
        let config = self.station.config()?;
        let draft = DraftFolder::new(&self.folder)?;
        let summary = busy("Copying", || copy_station(&config, &self.station.config, draft.path()))?;
        draft.finish()?;
        let text = format!("Backed up {summary}. It holds the rollout key, so guard it as you do shore.");
        format.tell(json!({ "backup": self.folder.to_string_lossy() }), text)
    }
}

#[derive(Args)]
pub struct Restore {
    /// The folder that `backup` made
    backup: PathBuf,
    /// The station's folder to make. It must be empty, or not exist
    #[arg(long, value_name = "FOLDER")]
    out: PathBuf,
}

impl Restore {
    pub fn run(self, format: Format) -> Result<()> {
        let file = self.backup.join(config::FILE_NAME);
        let config = Config::load(&file).context("name a folder that `driftnet backup` made")?;
        let draft = DraftFolder::new(&self.out)?;
        let summary = busy("Copying", || copy_station(&config, &file, draft.path()))?;
        draft.finish()?;
        let text = format!("Restored {summary}. Stop any other shore, then run `driftnet shore` there.");
        format.tell(json!({ "shore": self.out.to_string_lossy() }), text)
    }
}

/// Then opens the copy as the daemon would, and says what is in it.
fn copy_station(config: &Config, config_file: &Path, to: &Path) -> Result<String> {
    identity::read_keys::<role::Rollout>(&config.identity)
        .context("only shore is backed up; name its config with --config")?;
    let real = fs::canonicalize(to)?;
    for folder in [&config.data, &config.identity] {
        ensure!(!real.starts_with(fs::canonicalize(folder)?), "choose a place outside {}", folder.display());
    }
    // Wherever the original keeps its folders, the copy has them in the usual places.
    let mut settings: toml::Table = fs::read_to_string(config_file)?.parse()?;
    settings.retain(|key, _| ![config::DATA, config::IDENTITY].contains(&key));
    files::create(&to.join(config::FILE_NAME), settings.to_string().as_bytes(), files::PUBLIC)?;
    for (from, name) in [(&config.identity, config::IDENTITY), (&config.data, config::DATA)] {
        copy_folder(from, &to.join(name)).with_context(|| format!("cannot copy {}", from.display()))?;
    }
    File::open(to)?.sync_all()?;

    let Data { contents, .. } = Data::open(&to.join(config::DATA))?;
    identity::read_roster(&to.join(config::IDENTITY), &contents.trust)?;
    let (entries, ledger) = (contents.notes.len(), Ledger::with_records(contents.trust, contents.records));
    Ok(format!(
        "shore at version {}, with {entries} recent entries of its audit log",
        ledger.releases()[0].version
    ))
}

fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    let mut entries = fs::read_dir(from)?.collect::<io::Result<Vec<_>>>()?;
    entries.sort_by_key(|entry| !RECORDS.iter().any(|&log| entry.file_name() == log));
    fs::create_dir(to)?;
    for entry in entries {
        let (name, path) = (entry.file_name(), entry.path());
        if name == web::LINK_FILE || path.extension().is_some_and(|extension| extension == "draft") {
            continue;
        }
        let target = to.join(name);
        match copy_entry(&path, &target) {
            // Shore has cleared it away meanwhile. A version goes whole, since part of one would look corrupt.
            Err(error) if error.kind() == ErrorKind::NotFound && fs::symlink_metadata(&path).is_err() => {
                if from.ends_with(VERSIONS) && target.is_dir() {
                    fs::remove_dir_all(&target)?;
                }
            }
            result => result?,
        }
    }
    fs::set_permissions(to, fs::metadata(from)?.permissions())?;
    File::open(to)?.sync_all()
}

/// Leaves out the control socket.
fn copy_entry(from: &Path, to: &Path) -> io::Result<()> {
    match fs::symlink_metadata(from)?.file_type() {
        kind if kind.is_dir() => copy_folder(from, to),
        kind if kind.is_symlink() => symlink(fs::read_link(from)?, to),
        kind if kind.is_file() => fs::copy(from, to).and_then(|_| File::open(to)?.sync_all()),
        _ => Ok(()),
    }
}
