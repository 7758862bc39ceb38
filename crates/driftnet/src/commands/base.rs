//! Getting a release's base from shore, which may first have to build it.

use std::{path::Path, thread, time::Instant};

use anyhow::{Context, Error, Result, anyhow, ensure};
use driftnet_control::{Client, Request, archive};
use driftnet_host::warn;
use driftnet_node::{Ledger, LedgerError, ReleaseStatus};
use driftnet_release::{Release, Version};
use driftnet_shore::FleetView;
use driftnet_store::{ModelFiles, version_folder};
use tempfile::TempDir;

use super::{open_model, terminal::busy, timers};

/// Another base than the usual one, if the newest release was never staged and none of several shores holds it. That is
/// what a shore leaves behind if it is lost during `publish`.
pub fn instead_of_a_lost_one(ledger: &Ledger, fleet: &FleetView) -> Option<Version> {
    let is_lost = |version: &Version| {
        !fleet.shores.is_empty()
            && *version != Version::FACTORY
            && !fleet.history.staged_here.contains_key(version)
            && fleet.shores.iter().all(|shore| !shore.holds.contains(version))
    };
    let mut live = ledger.live().map(|release| release.version);
    let lost = live.next().filter(is_lost)?;
    let instead = live.find(|version| !is_lost(version))?;
    warn(format_args!(
        "No shore in reach holds version {lost}, which was never staged, so the base is version {instead}."
    ));
    Some(instead)
}

/// Returns the base's files. If they had to be downloaded, they last only as long as the folder that is returned too.
pub fn from_shore(shore: &Client, base: &Release) -> Result<(ModelFiles, Option<TempDir>)> {
    let folder = shore.data_folder().map(|data| data.join(version_folder(base)));
    wait_for_build(shore, folder.as_deref(), base)?;
    let open = || {
        if let Some(folder) = &folder {
            return Ok((open_model(folder)?, None));
        }
        let copy =
            tempfile::tempdir().context("cannot make a temporary folder; set TMPDIR to one with room")?;
        busy("Fetching the base", || archive::fetch(shore, Request::Model(base.id()), copy.path()))?;
        Ok((open_model(copy.path())?, Some(copy)))
    };
    let (files, copy) = open().map_err(|error| explain(shore, base.version, error))?;
    Ok((files.expecting(base.model), copy))
}

/// `folder` is where the base will appear, if shore is on this computer.
fn wait_for_build(shore: &Client, folder: Option<&Path>, base: &Release) -> Result<()> {
    let (version, track, start) = (base.version, base.track(), Instant::now());
    let (kept, mut fed) = (shore.about()?.versions_kept, None);
    let exists = |it: &Path| it.try_exists().with_context(|| format!("cannot look for {}", it.display()));
    while !folder.map_or(Ok(false), exists)? {
        let releases = shore.status()?.status.releases;
        let live = || releases.iter().filter(|release| !release.rolled_back);
        let found = live().enumerate().find(|(_, release)| release.version == version);
        let (place, base) = found.ok_or_else(|| rolled_back(version))?;
        if base.built && folder.is_none() {
            break;
        }
        let held: u64 = releases.iter().map(|release| release.held_bytes).sum();
        if fed.is_none() && place < kept {
            warn(format_args!("Waiting for the station to build version {version}..."));
        }
        let (_, fed_at) =
            *fed.insert(fed.filter(|&(before, _)| before >= held).unwrap_or((held, Instant::now())));
        let is_coming = is_at_hand(base, &releases) || fed_at.elapsed() < timers::BASE_FETCH_TIMEOUT;
        let instead =
            live().find(|release| release.built).map_or(Version::FACTORY, |release| release.version);
        ensure!(place < kept || base.built, LedgerError::BaseGone { base: version, instead });
        ensure!(
            is_coming || live().any(|release| release.built) || track.is_default(),
            "the station does not have the first model of the track {track}; `driftnet import` the file {track}.track \
             from the fleet's folder, and try again"
        );
        ensure!(is_coming, LedgerError::BaseLacking { base: version, instead });
        ensure!(
            start.elapsed() < timers::BASE_BUILD_TIMEOUT,
            "the station has not built version {version}; see its log, or publish again with `--base {instead}`"
        );
        thread::sleep(timers::BASE_POLL_INTERVAL);
    }
    Ok(())
}

/// Explains why a base could not be read. Shore removes the folder of a version that is rolled back.
pub fn explain(shore: &Client, base: Version, error: Error) -> Error {
    let is_gone = |release: &ReleaseStatus| release.version == base && release.rolled_back;
    match shore.status() {
        Ok(shore) if shore.status.releases.iter().any(is_gone) => rolled_back(base),
        _ => error,
    }
}

fn rolled_back(base: Version) -> Error {
    anyhow!("version {base} has been rolled back meanwhile; publish again, from another base")
}

/// Whether whole deltas lead to the release from a version that is built.
fn is_at_hand(release: &ReleaseStatus, releases: &[ReleaseStatus]) -> bool {
    let mut bases =
        releases.iter().filter(|base| Some(base.version) == release.base && base.version < release.version);
    release.built || release.held_bytes == release.delta_bytes && bases.any(|base| is_at_hand(base, releases))
}
