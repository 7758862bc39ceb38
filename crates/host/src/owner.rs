//! A station's folders are written only by the user who owns them.
//!
//! What root made there would be root's, and the daemon could never write it again. Root would also follow whatever
//! links that user had left for it.

use std::{
    fs::{self, Metadata},
    iter,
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
    files, identity, last_config, timed,
};

/// If this is root, it becomes the user whose station that is, for good. Call it before any thread is started: each
/// takes its user from the one that starts it.
pub fn become_owner(config_file: &Path, is_daemon: bool) -> Result<()> {
    if !geteuid().is_root() {
        return Ok(());
    }
    // A boat goes on with a config that cannot be read.
    let usual = path::absolute(config_file)?.with_file_name(config::DATA);
    let config = last_config::load(config_file).ok().map(|(config, _)| config);
    let data = config.as_ref().map_or(usual, |config| config.data.clone());
    // On a disk that hangs the daemon must still run `stop`, so the station's other folders stand in.
    let others = config.iter().flat_map(|config| [config.second.clone(), config.folder.clone()]);
    let above = iter::once(data.clone()).chain(others).find_map(with_those_above).unwrap_or_default();
    let Some(folder) = above.first() else { return Ok(()) };
    let is_roots_own = is_daemon && config.is_some_and(|config| has_keys_of_root(&config));
    if folder.uid() == 0 || is_roots_own || above.iter().any(|above| shuts_out(above, folder)) {
        return Ok(());
    }
    let groups: Vec<_> = above.iter().filter_map(|above| group_to_enter(above, folder)).collect();
    let (user, group) = (Uid::from_raw(folder.uid()), Gid::from_raw(folder.gid()));
    set_thread_groups(&groups)
        .and_then(|()| set_thread_res_gid(group, group, group))
        .and_then(|()| set_thread_res_uid(user, user, user))
        .with_context(|| format!("cannot become the owner of {}; run this as that user", data.display()))
}

/// The folder and all that lead to it, nearest first, without those that do not exist. `None` if the disk does not answer.
fn with_those_above(folder: PathBuf) -> Option<Vec<Metadata>> {
    timed::briefly(move || Ok(folder.ancestors().filter_map(|it| fs::metadata(it).ok()).collect())).ok()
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
    above.uid() == 0 && above.mode() & may_enter == 0 && group_to_enter(above, folder).is_none()
}

/// The group that the folder's owner must be in, if only one leads through `above`. Root's own is never taken for it.
fn group_to_enter(above: &Metadata, folder: &Metadata) -> Option<Gid> {
    let is_needed = above.uid() != folder.uid() && above.mode() & 0o011 == 0o010;
    (is_needed && above.gid() != 0).then(|| Gid::from_raw(above.gid()))
}

/// Whether only root can read the keys. If so, only root can run the station, and its data folder was only copied
/// with its owner.
fn has_keys_of_root(config: &Config) -> bool {
    fs::metadata(identity::frame_key_path(&config.identity))
        .is_ok_and(|key| key.uid() == 0 && key.mode() & 0o044 == 0)
}
