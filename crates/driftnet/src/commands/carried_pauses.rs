//! The pauses and resumes that go with an export.
//!
//! They are in a file beside it, one signed order to a line. A boat's commands are as old as its package, and would refuse
//! a whole export, rollbacks and all, for one entry that they do not know.

use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use driftnet_control::Client;
use driftnet_host::{files, warn};
use driftnet_release::PauseOrder;

fn beside(export: &Path) -> PathBuf {
    let mut name = export.as_os_str().to_owned();
    name.push(".pauses");
    name.into()
}

/// A file that an earlier export has left can stay, since an old order changes nothing.
pub fn write(export: &Path, station: &Client) -> Result<()> {
    let pauses = station.every_status()?.into_iter().flat_map(|track| track.status.pauses);
    let (lines, path) = (String::from_iter(pauses.map(|it| it.signed + "\n")), beside(export));
    if !lines.is_empty() {
        files::replace(&path, lines.as_bytes())?;
        warn(format_args!(
            "Carry {} with it, and keep the two in one folder. It says which rollouts are paused or resumed.",
            path.display()
        ));
    }
    Ok(())
}

pub fn read(export: &Path) -> Result<Vec<Bytes>> {
    let path = beside(export);
    let text = match fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        text => text.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let order = |line| hex::decode(line).ok().filter(|it| PauseOrder::claimed(it).is_ok()).map(Bytes::from);
    let orders: Option<_> = text.split_whitespace().map(order).collect();
    orders.with_context(|| format!("{} is damaged or cut short; copy it again", path.display()))
}

/// A station that cannot take them must still get the export, which may have a rollback.
pub fn hand_in(orders: &[Bytes], station: &Client) {
    if !orders.is_empty()
        && let Err(error) = station.hand_in_pauses(orders.to_vec())
    {
        warn(format_args!(
            "Warning: the station may not know which rollouts are paused or resumed: {error:#}."
        ));
    }
}
