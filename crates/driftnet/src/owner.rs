//! A station's folders are written only by the user who owns them.
//!
//! What root made there would be root's, and the daemon could never write it again. Root would also follow whatever
//! links that user had left for it.

use std::{
    fs::{self, Metadata},
    os::unix::fs::MetadataExt,
    path::{self, Path, PathBuf},
};

use anyhow::{Context, Result};
use rustix::{
    fs::{Access, access},
    io::Errno,
    process::{Gid, Uid, geteuid},
    thread::{set_thread_groups, set_thread_res_gid, set_thread_res_uid},
};

use crate::{
    config::{self, Config},
    files,
};

/// If this is root, it becomes the user whose station that is, for good. Call it before any thread is started: each
/// takes its user from the one that starts it.
pub fn become_owner(config_file: &Path) -> Result<()> {
    if !geteuid().is_root() {
        return Ok(());
    }
    // A boat goes on with a config that cannot be read.
    let usual = path::absolute(config_file)?.with_file_name(config::DATA);
    let data = Config::load(config_file).map_or(usual, |config| config.data);
    let Some(folder) = data.ancestors().find_map(|folder| fs::metadata(folder).ok()) else { return Ok(()) };
    let is_closed = |above: &Path| fs::metadata(above).is_ok_and(|above| shuts_out(&above, &folder));
    if folder.uid() == 0 || data.ancestors().any(is_closed) {
        return Ok(());
    }
    let (user, group) = (Uid::from_raw(folder.uid()), Gid::from_raw(folder.gid()));
    set_thread_groups(&[])
        .and_then(|()| set_thread_res_gid(group, group, group))
        .and_then(|()| set_thread_res_uid(user, user, user))
        .with_context(|| format!("cannot become the owner of {}; run this as that user", data.display()))
}

/// Puts a copy of this user's own in the place of each file that is another's and cannot be written, as an earlier
/// version of the program left the log. Nothing else may be writing them.
pub fn take_back(paths: &[PathBuf]) {
    let is_anothers = |path: &&PathBuf| {
        fs::symlink_metadata(path).is_ok_and(|file| file.is_file() && file.uid() != geteuid().as_raw())
            && access(*path, Access::WRITE_OK) == Err(Errno::ACCESS)
    };
    for path in paths.iter().filter(is_anothers) {
        // A station must start all the same. The doctor tells of it, as does each save that fails.
        let _ = fs::read(path).map(|bytes| files::replace(path, &bytes));
    }
}

/// Whether root keeps the folder's owner out. Then no daemon runs as that user: the folder was only copied with its
/// owner from another computer.
fn shuts_out(above: &Metadata, folder: &Metadata) -> bool {
    let may_enter = if above.gid() == folder.gid() { 0o010 } else { 0o001 };
    above.uid() == 0 && above.mode() & may_enter == 0
}
