//! A backup through the API. Shore makes and verifies it as usual, and sends only what it knows to hold no key, because
//! no token may read one. An operator may keep keys anywhere, the data folder included.

use std::{fs, io::Write, path::Path};

use anyhow::{Context, Result};
use driftnet_host::{
    config::{self, Config},
    file_list,
};
use driftnet_store::{AUDIT, CHUNKS, CURRENT, VERSIONS};

use super::{copy::remove, make, sums};
use crate::archive;

/// The file in which shore describes the backup.
pub const NOTE: &str = "README";

/// This stands in the backup's note, and `restore` repeats it.
const NO_ROUTES: &str = "Warning: the backup has no `webhook` or `command` under [notify], since those hold secrets. \
    Add them to the restored config, or nobody will be woken by an alert.";

/// Shore's end, which writes the backup as an archive.
pub fn send(config: &Config, out: &mut dyn Write) -> Result<()> {
    let copy = tempfile::tempdir().context("shore cannot make a temporary folder")?;
    let (data, mut warnings) = make(config, copy.path(), drop)?;
    let summary = super::summary(&data);
    remove_keys(config, copy.path())?;
    warnings.extend(remove_routes(&copy.path().join(config::FILE_NAME))?);
    warnings.extend(super::gaps::api_files(copy.path()));
    let note = format!(
        "This backup of {summary}, has no keys. Before you restore it, copy shore's identity folder into it.\n{}",
        warnings.join("\n")
    );
    sums::write(copy.path())?;
    fs::write(copy.path().join(NOTE), note)?;
    Ok(archive::pack(copy.path(), out)?)
}

fn remove_keys(config: &Config, copy: &Path) -> Result<()> {
    let (original, data) = (fs::canonicalize(&config.data)?, copy.join(config::DATA));
    keep_only(copy, |name| [config::DATA, config::FILE_NAME].contains(&name))?;
    keep_only(&data, is_shores_own)?;
    // The config may also put a key, or the target of a link to one, inside a folder that is shore's own.
    let mut keys: Vec<_> = fs::read_dir(&config.identity)?.map(|it| Ok(it?.path())).collect::<Result<_>>()?;
    keys.extend(config.api.iter().flat_map(|api| &api.key).map(|key| config.folder.join(key)));
    for key in keys.iter().filter(|key| key.is_file()) {
        if let Ok(place) = fs::canonicalize(key)?.strip_prefix(&original) {
            remove(&data.join(place))?;
        }
    }
    Ok(())
}

/// Whoever knows a webhook's address can post to it, and a command often holds such an address or a password.
fn remove_routes(file: &Path) -> Result<Option<String>> {
    let mut settings: toml::Table = fs::read_to_string(file)?.parse()?;
    let Some(toml::Value::Table(notify)) = settings.get_mut("notify") else { return Ok(None) };
    if ["command", "webhook"].map(|route| notify.remove(route)) == [None, None] {
        return Ok(None);
    }
    fs::write(file, settings.to_string())?;
    Ok(Some(NO_ROUTES.to_owned()))
}

/// The warning for a backup whose config has lost its routes for alerts.
pub fn lost_routes(backup: &Path) -> Option<&'static str> {
    fs::read_to_string(backup.join(NOTE)).ok()?.contains(NO_ROUTES).then_some(NO_ROUTES)
}

fn keep_only(folder: &Path, is_kept: fn(&str) -> bool) -> Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if !entry.file_name().to_str().is_some_and(is_kept) {
            remove(&entry.path())?;
        }
    }
    Ok(())
}

/// Whether shore itself keeps a file or folder of this name in its data folder.
fn is_shores_own(name: &str) -> bool {
    let (stem, ending) = name.split_once('.').unwrap_or((name, ""));
    let without_track = stem.split_once('@').map_or(stem, |(file, _)| file);
    matches!(
        (without_track, ending),
        (AUDIT | CHUNKS | CURRENT | VERSIONS | file_list::NAME | "logs" | "last-second", "")
            | ("charter" | "records", "a" | "b")
            | ("factory", "index" | "parity")
            | ("notify-command" | "notify-webhook", "json")
            | ("api-ca", "pem")
            | ("history", "db")
    )
}
