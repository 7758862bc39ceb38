//! The last config that a station started on, kept in its second place. Nobody is aboard to mend a typo, and the boat
//! must still load its model and revert.

mod newer_keys;

use std::{
    fs, io,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use driftnet_store::{RealDisk, Store, StoreError};

use crate::{
    config::{self, Config},
    replica::Replica,
    timed,
};

/// How often to look whether the data folder has been mounted.
const MOUNT_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Every command looks at `data` first, and a rollback must not wait for a disk that hangs.
const DATA_CHECK_TIMEOUT: Duration = Duration::from_millis(500);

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
    if !timed::within(DATA_CHECK_TIMEOUT, is_bare).unwrap_or(false) {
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
    /// Waits until the folder is a data folder, and returns it.
    pub fn wait_out(self) -> PathBuf {
        while !is_data_folder(&self.0) {
            thread::sleep(MOUNT_POLL_INTERVAL);
        }
        self.0
    }
}

fn read_copy(file: &Path) -> Result<Config> {
    let second =
        Replica::at(&file.with_file_name("").join(second_named_in(&fs::read(file).unwrap_or_default())));
    let text = second.read(&name_of_copy(file))?.context("there is no copy")?;
    let config = Config::from_text(newer_keys::revealed(String::from_utf8(text)?), file)?;
    let ours = Store::charter(&RealDisk::new(&config.data));
    ensure!(!ours.is_ok_and(|ours| second.has_charter(ours.bytes()) == Some(false)), "it is another fleet's");
    Ok(config)
}

/// The rest of the text may be anything, so each line is read by itself.
fn second_named_in(text: &[u8]) -> PathBuf {
    let named = |line: &str| Some(line.parse::<toml::Table>().ok()?.get("second")?.as_str()?.into());
    String::from_utf8_lossy(text).lines().find_map(named).unwrap_or(config::SECOND.into())
}

/// The copy has the config's own name, so that a slip in `--config` finds none.
fn name_of_copy(file: &Path) -> String {
    file.with_extension("toml").file_name().unwrap_or_default().to_string_lossy().into()
}

/// Call once the station has started.
pub fn keep(config: &Config, charter: Vec<u8>) -> io::Result<()> {
    let text = newer_keys::hidden(&config.text);
    let usual = config.folder.join(config::SECOND);
    if config.second != usual {
        // Only the config names that place, so one that is lost can be looked for only here.
        let (folder, charter) = (usual.clone(), charter.clone());
        Replica::at(&usual).keep(name_of_copy(&config.file), text.clone(), move |usual| {
            fs::create_dir_all(&folder).is_ok() && usual.has_charter(&charter) != Some(false)
        })?;
    }
    Replica::at(&config.second).keep_once_founded(name_of_copy(&config.file), text, charter)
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
