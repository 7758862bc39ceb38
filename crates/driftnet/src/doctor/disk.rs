//! Checks that the daemon can write its data folder, that the detector can read it, and that it has enough room.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use driftnet_host::timed;
use driftnet_node::{Ledger, Ledgers, Retention};
use driftnet_release::{BoatId, Part};
use driftnet_store::{AUDIT, CHUNKS, RECORDS, SECOND_DELTAS, VERSIONS};
use rustix::{
    fs::{Access, access},
    io::Errno,
};

use super::{Findings, Grade};

/// Until there is a release to go by, a delta is taken to be this part of its model: Kestrel's are 45 MB of 600.
const USUAL_DELTA: f64 = 45.0 / 600.0;

pub(super) fn can_write(data: &Path) -> Result<()> {
    let written = tempfile::tempfile_in(data).and_then(|file| file.sync_all());
    written.with_context(|| format!("cannot write in {}; run this as the station's user", data.display()))?;
    let mut paths = [CHUNKS, VERSIONS, AUDIT].iter().chain(&RECORDS).map(|name| data.join(name));
    paths.try_for_each(|path| match access(&path, Access::READ_OK | Access::WRITE_OK) {
        // The daemon makes what is missing.
        Err(Errno::NOENT) => Ok(()),
        result => result.with_context(|| {
            format!("cannot write {}; `chown -R` the station's folder to the daemon's user", path.display())
        }),
    })
}

/// An earlier version left these folders to the umask.
pub(super) fn access_to_model(data: &Path, current: PathBuf, findings: &mut Findings) {
    let is_closed = |folder: &PathBuf| fs::metadata(folder).is_ok_and(|about| about.mode() & 0o050 != 0o050);
    if [data.to_owned(), data.join(VERSIONS), current].iter().any(is_closed) {
        let advice = format!("run `chmod g+rx {0}; chmod -R g+rX {0}/{VERSIONS}`", data.display());
        findings.add(
            "access",
            Grade::Warning,
            format!("only the daemon's user can read the model; {advice}"),
        );
    }
}

/// `spares` is where shore keeps a second copy of each delta.
pub(super) fn room(
    data: &Path,
    spares: Option<&Path>,
    ledgers: &Ledgers,
    station: BoatId,
    retention: Retention,
) -> Result<String> {
    let disk = rustix::fs::statvfs(data)?;
    let (device, spares) = (fs::metadata(data)?.dev(), spares.map(Path::to_owned));
    // The second place may hang, and is then on another disk.
    let is_beside = move || Ok(spares.filter(|it| fs::metadata(it).is_ok_and(|about| about.dev() == device)));
    let spares = timed::briefly(is_beside).unwrap_or(None).map(|it| bytes_in(&it.join(SECOND_DELTAS)));
    let held = bytes_in(&data.join(VERSIONS)) + bytes_in(&data.join(CHUNKS)) + spares.unwrap_or(0);
    let copies_of_deltas = if spares.is_some() { 2 } else { 1 };
    let needed = ledgers
        .iter()
        .map(|it| needed(it, station, retention, copies_of_deltas))
        .fold(0, u64::saturating_add);
    let (free, wanted) = (disk.f_bavail * disk.f_frsize, needed.saturating_sub(held));
    let is_enough = free >= wanted;
    let [free, wanted] = [free, wanted].map(|bytes| ByteSize(bytes).display().si());
    ensure!(
        is_enough,
        "{free} is free, and the next releases need {wanted}; make room, or keep fewer in [disk]"
    );
    Ok(format!("{free} free"))
}

/// A station builds the next version before it clears the oldest away, and gives none up for room.
fn needed(ledger: &Ledger, station: BoatId, retention: Retention, copies_of_deltas: u64) -> u64 {
    let (versions, deltas) = (retention.versions, retention.deltas_on_disk());
    let model = ledger.newest_live().model.len;
    let known: Vec<_> =
        ledger.in_demand(deltas).iter().map(|release| release.layout(Part::Delta).len).collect();
    let delta = known
        .iter()
        .sum::<u64>()
        .checked_div(known.len() as u64)
        .unwrap_or((model as f64 * USUAL_DELTA) as u64);
    let models = model.saturating_mul((versions as u64).saturating_add(1));
    let builds = station.is_shore() || ledger.trust().is_run_by(ledger.track(), station);
    let models = if builds { models.saturating_add(ledger.factory().model.len) } else { 0 };
    models.saturating_add(delta.saturating_mul(deltas as u64 * copies_of_deltas))
}

/// The size of a folder, without whatever cannot be read or is cleared away meanwhile.
fn bytes_in(folder: &Path) -> u64 {
    let size = |entry: io::Result<fs::DirEntry>| {
        let entry = entry.ok()?;
        let about = entry.metadata().ok()?;
        Some(if about.is_dir() { bytes_in(&entry.path()) } else { about.len() })
    };
    fs::read_dir(folder).into_iter().flatten().filter_map(size).sum()
}
