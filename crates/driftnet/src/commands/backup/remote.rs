//! A backup through the API. Shore makes and verifies it as usual, and sends all but its identity folder, because no token
//! may read a key.

use std::{
    fs::{self, File, Permissions},
    io::Write,
    os::unix::fs::PermissionsExt,
    path::Path,
};

use anyhow::{Context, Result};

use super::{busy, make, sums, warn};
use crate::{
    archive,
    commands::timers,
    config::{self, Config},
    control::{Client, Request},
    files,
};

/// The file in which shore describes the backup.
const NOTE: &str = "README";

/// Shore's end.
pub fn send(config: &Config, out: &mut dyn Write) -> Result<()> {
    let copy = tempfile::tempdir().context("shore cannot make a temporary folder")?;
    let (data, warning) = make(config, copy.path())?;
    let summary = super::summary(&data);
    fs::remove_dir_all(copy.path().join(config::IDENTITY))?;
    let note = format!(
        "This backup of {summary}, has no keys. Before you restore it, copy shore's identity folder into it.\n{}",
        warning.unwrap_or_default()
    );
    sums::write(copy.path())?;
    fs::write(copy.path().join(NOTE), note)?;
    Ok(archive::pack(copy.path(), out)?)
}

/// The command's end. `folder` must be empty.
pub fn fetch(shore: &Client, folder: &Path) -> Result<()> {
    fs::set_permissions(folder, Permissions::from_mode(files::SECRET_FOLDER))?;
    busy("Fetching", || {
        archive::fetch(&shore.with_timeout(timers::REMOTE_BACKUP_TIMEOUT), Request::Backup, folder)
    })?;
    busy("Syncing", || anyhow::Ok(rustix::fs::syncfs(File::open(folder)?)?))?;
    busy("Comparing", || sums::check(folder, folder))?;
    warn(fs::read_to_string(folder.join(NOTE))?.trim_end());
    Ok(())
}
