//! The last config that a station started on, kept in its second place. Nobody is aboard to mend a typo, and the boat
//! must still load its model and revert.

use std::{
    fs, io,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::{Result, anyhow, ensure};
use driftnet_store::{RealDisk, SECOND_CHARTER, Store, StoreError};

use crate::{
    config::{self, Config},
    files, timed,
};

/// How soon to try again if the second place is not there yet, and how often to look that it still has the copy.
const TRY_AGAIN: Duration = Duration::from_secs(1);
const LOOK_AGAIN: Duration = Duration::from_secs(60);
/// Every command looks at `data` first, and a rollback must not wait for a disk that hangs.
const GLANCE: Duration = Duration::from_millis(500);

/// The config in `file`. If that cannot be used: the last that worked, and why.
pub fn load(file: &Path) -> Result<(Config, Option<anyhow::Error>)> {
    let (written, error) = match Config::load(file) {
        Ok(config) if config.identity.try_exists().is_ok_and(|exists| !exists) => {
            let error = anyhow!("`identity` names {}, which does not exist", config.identity.display());
            (Some(config), error)
        }
        Ok(config) => return Ok(check_data(config, file)),
        Err(error) => (None, error),
    };
    let file = file.to_owned();
    match timed::briefly(move || read_copy(&file)) {
        Ok(copy) if written.as_ref().is_none_or(|it| it.identity != copy.identity) => Ok((copy, Some(error))),
        _ => written.map(|config| (config, None)).ok_or(error),
    }
}

/// The config in `file`, unless its `data` is a slip. To open that would make it a data folder.
pub fn load_as_written(file: &Path) -> Result<Config> {
    let (config, error) = check_data(Config::load(file)?, file);
    error.map_or(Ok(config), Err)
}

/// A `data` with no charter is a slip, or a disk that is not yet mounted, if the last one is still there.
fn check_data(written: Config, file: &Path) -> (Config, Option<anyhow::Error>) {
    let (data, file) = (written.data.clone(), file.to_owned());
    let is_bare =
        move || Ok(matches!(Store::charter(&RealDisk::new(&data)), Err(StoreError::NotProvisioned)));
    if !timed::within(GLANCE, is_bare).unwrap_or(false) {
        return (written, None);
    }
    // To give up too soon would make a data folder of a mount point, for good.
    match timed::briefly(move || Ok(Some(read_copy(&file)?).filter(|copy| is_data_folder(&copy.data)))) {
        Ok(Some(copy)) => (copy, Some(NoData(written.data).into())),
        _ => (written, None),
    }
}

fn is_data_folder(folder: &Path) -> bool {
    Store::charter(&RealDisk::new(folder)).is_ok()
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("`data` names {}, which is no data folder", .0.display())]
pub struct NoData(PathBuf);

impl NoData {
    /// Returns the folder, once it is one.
    pub fn wait_out(self) -> PathBuf {
        while !is_data_folder(&self.0) {
            thread::sleep(TRY_AGAIN);
        }
        self.0
    }
}

fn read_copy(file: &Path) -> Result<Config> {
    let second = file.with_file_name("").join(second_named_in(&fs::read(file).unwrap_or_default()));
    let config = Config::from_text(fs::read_to_string(copy_in(&second, file))?, file)?;
    let theirs = fs::read(second.join(SECOND_CHARTER)).ok();
    let ours = Store::charter(&RealDisk::new(&config.data)).ok();
    ensure!(ours.zip(theirs).is_none_or(|(ours, theirs)| *ours.bytes() == theirs), "it is another fleet's");
    Ok(config)
}

/// The rest of the text may be anything, so each line is read by itself.
fn second_named_in(text: &[u8]) -> PathBuf {
    let named = |line: &str| Some(line.parse::<toml::Table>().ok()?.get("second")?.as_str()?.into());
    String::from_utf8_lossy(text).lines().find_map(named).unwrap_or(config::SECOND.into())
}

/// It has the config's own name, so that a slip in `--config` finds none.
fn copy_in(second: &Path, file: &Path) -> PathBuf {
    second.join(file.file_name().unwrap_or_default()).with_extension("toml")
}

/// Call once the station has started.
pub fn keep(config: &Config, charter: Vec<u8>) -> io::Result<()> {
    let usual = config.folder.join(config::SECOND);
    if config.second != usual {
        // Only the config names that place, so one that is lost can be looked for only here.
        let (folder, charter) = (usual.clone(), charter.clone());
        keep_file(copy_in(&usual, &config.file), config.text.clone(), move || {
            fs::create_dir_all(&folder).is_ok()
                && fs::read(folder.join(SECOND_CHARTER)).ok().is_none_or(|theirs| theirs == charter)
        })?;
    }
    keep_in_second(&config.second, copy_in(&config.second, &config.file), config.text.clone(), charter)
}

/// Keeps a `file` in the second place from now on, whenever that has the fleet's `charter`.
pub fn keep_in_second(second: &Path, file: PathBuf, text: String, charter: Vec<u8>) -> io::Result<()> {
    // The store makes the place, and tells of its troubles.
    let theirs = second.join(SECOND_CHARTER);
    keep_file(file, text, move || holds(&theirs, &charter))
}

fn holds(path: &Path, bytes: &[u8]) -> bool {
    fs::read(path).is_ok_and(|found| found == bytes)
}

/// The place may hang, so this has a thread of its own.
fn keep_file(copy: PathBuf, text: String, is_ours: impl Fn() -> bool + Send + 'static) -> io::Result<()> {
    let keep = move || {
        loop {
            let is_kept = is_ours()
                && (holds(&copy, text.as_bytes()) || files::replace_secret(&copy, text.as_bytes()).is_ok());
            thread::sleep(if is_kept { LOOK_AGAIN } else { TRY_AGAIN });
        }
    };
    thread::Builder::new().name("last-config".into()).spawn(keep).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_second_place_is_found_in_a_text_that_is_not_toml() {
        assert_eq!(second_named_in(b"[[ \xff\nsecond = '/mnt/card' # here\nx ="), Path::new("/mnt/card"));
        assert_eq!(second_named_in(b"# second = '/mnt/card'"), Path::new("second"));
    }
}
