//! Carrying records and releases by hand, from a signer or an export, into any station.

use std::{
    fs::File,
    io::{self, BufReader, Read, Seek, Write},
    iter::successors,
    os::unix::fs::FileTypeExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use driftnet_control::{
    About, Client,
    bundle::{BundleReader, Inspected},
    operations::proof::{caught_up, doubt_of},
    status::{
        StationStatus,
        words::{self, versions},
    },
};
use driftnet_host::{files, warn};
use driftnet_node::{Ledger, Ledgers, ReleaseStatus, Status};
use driftnet_release::{RecordId, Release, Trust, Version, join};
use serde_json::json;

use super::{
    ClientArgs, Format, carried_pauses,
    contents::Contents,
    preload::preload,
    terminal::{bar, busy},
};

#[derive(Args)]
pub struct Import {
    file: PathBuf,
    /// Go ahead even if a rotation in the file withdraws a live release from the whole fleet
    #[arg(long)]
    withdraw: bool,
    /// Go ahead even if it withdraws more than `rotate --withdraw` named, because its export lacked a release
    #[arg(long, requires = "withdraw")]
    withdraw_unnamed: bool,
    /// Verify the file and list what it would bring, but do not hand it in
    #[arg(long)]
    dry_run: bool,
    /// Put an export into a boat that is not running, such as an image at the factory. It needs no identity
    #[arg(long, conflicts_with_all = ["withdraw", "dry_run"])]
    stopped: bool,
    #[command(flatten)]
    pub(super) station: ClientArgs,
}

impl Import {
    pub fn run(self, format: Format) -> Result<()> {
        let failed = || format!("cannot import {}", self.file.display());
        let text = if self.stopped {
            ensure!(
                !self.station.is_remote(),
                "--stopped is for a folder on this computer; unset DRIFTNET_SHORE"
            );
            let can_build = rereadable(&self.file)
                .and_then(|file| preload(&file, &self.station.local))
                .with_context(failed)?;
            if can_build {
                "It is saved in the data folder. The boat builds it at its start, and switches once it meets the fleet."
            } else {
                "It is saved in the data folder."
            }
        } else if let Some(contents) = self.import().with_context(failed)? {
            return format.print(&contents);
        } else {
            "The station has saved it, and is passing it on."
        };
        format.tell(json!({ "imported": self.file.to_string_lossy() }), text)
    }

    /// Returns the contents after a dry run.
    fn import(&self) -> Result<Option<Contents>> {
        let station = self.station.client()?;
        let before = station.outlines()?;
        let (trust, from_the_root) = (before.trust().clone(), roots_records(&before));
        let live: Vec<_> = before.iter().flat_map(Ledger::live).cloned().collect();
        let known: Vec<_> = before.releases().cloned().collect();
        let (file, pauses) = (rereadable(&self.file)?, carried_pauses::read(&self.file)?);
        // This also reads all of the file, so that a damaged one has no effect at all.
        let Inspected { ledgers: after, published, has_deltas, is_from_a_station } =
            busy("Verifying", || open(rewound(&file)?, Some(&before))?.inspect(Some(before)))?;
        let published = published.filter(|release| !release.is_factory());
        if let Some(release) = &published {
            // Its number may have been used since the export that it was signed by.
            caught_up(&station)?;
            ensure_kept(release, after.of(release.track())?, &station.on_track(release.track()))?;
        }
        // A rotation that is in force at another station will come by radio anyway, and a rollback may be behind it.
        let must_ask = !self.withdraw && !is_from_a_station;
        let withdrawn: Vec<_> =
            live.iter().filter(|release| !after.trust().upholds_release(release)).collect();
        ensure!(
            withdrawn.is_empty() || !must_ask,
            "a rotation in it does not keep version {}, which boats would then stop running; \
             if that is intended, add --withdraw",
            versions(&withdrawn)
        );
        if !is_from_a_station && !self.withdraw_unnamed {
            ensure_only_the_named_go(&known, &withdrawn, after.trust())?;
        }
        if !is_from_a_station {
            ensure_one_folder_signed(&file, &trust, after.trust())?;
        }
        let rotates = after.trust().epoch() != trust.epoch();
        if rotates && !is_from_a_station {
            ensure_shore_can_sign(&station.about()?, &after)?;
            warn_if_behind(&station.status()?);
        }
        if self.dry_run {
            let before = station.ledgers()?;
            let after = open(rewound(&file)?, Some(&before))?.merge_into(Some(station.ledgers()?))?;
            let About { why_no_stages, why_no_amendments, .. } = station.about()?;
            if let Some(why) = why_no_amendments.filter(|_| roots_records(&after) != from_the_root) {
                bail!("it changes the fleet's keys, boats, tracks or labels, and would be refused: {why}");
            }
            return Ok(Some(Contents::new(&before, &after, why_no_stages)));
        }
        let staged = if rotates { station.every_status()? } else { Vec::new() };
        // A pause must be there before the stage that it stops, but may be signed by a key that the file brings.
        carried_pauses::hand_in(&pauses, &station);
        let bundle = bar("Saving", file.metadata()?.len()).wrap_read(rewound(&file)?);
        let synced = if roots_records(&after) == from_the_root {
            station.submit(bundle)
        } else {
            station.amend(bundle)
        };
        if synced.as_ref().is_err_and(|error| !Client::is_unsynced(error)) {
            return synced.map(|()| None);
        }
        if rotates {
            carried_pauses::hand_in(&pauses, &station);
        }
        if let Some(release) =
            published.filter(|release| !live.contains(release) && !after.is_rolled_back(release))
        {
            tell_of_copies(&station, &release);
        }
        if !withdrawn.is_empty() {
            warn(format_args!("Warning: a rotation in it has withdrawn version {}.", versions(&withdrawn)));
        }
        // The import has taken effect, so an error from here on is ignored.
        for before in staged {
            let after = station.on_track(before.status.track).status();
            after.iter().for_each(|after| warn_of_voided_stages(&before.status, &after.status));
        }
        let boat = station.every_status().into_iter().flatten().filter(|it| it.fleet.is_none() && has_deltas);
        boat.for_each(|track| warn_of_a_gap(&track.status));
        synced.map(|()| None)
    }
}

fn roots_records(ledgers: &Ledgers) -> Vec<RecordId> {
    ledgers.main().roots_records().into_iter().map(|record| record.id).collect()
}

/// Two copies of the fleet's folder number their declarations alike, and a station keeps only one of each such pair.
/// A file with a new amendment is never refused for that, since it may answer a theft.
fn ensure_one_folder_signed(file: &File, before: &Trust, after: &Trust) -> Result<()> {
    if after.links().ne(before.links()) {
        return Ok(());
    }
    let founded = Ledgers::new(Trust::from_bytes(before.bytes().clone())?);
    let folder = open(rewound(file)?, Some(&founded))?.merge_into(Some(founded))?;
    match [before, folder.trust()].into_iter().find_map(|it| it.declarations_lost_in(after).next()) {
        Some(lost) => bail!(
            "it comes from an old copy of the fleet's folder, and this change would be lost: {lost}; make your change \
             again in the newest copy"
        ),
        None => Ok(()),
    }
}

/// If a rotation names releases to withdraw, `--withdraw` was given for those, and says nothing about any other.
fn ensure_only_the_named_go(known: &[Release], withdrawn: &[&Release], trust: &Trust) -> Result<()> {
    let is_named = |it: &Release| !trust.upholds_release(it) && trust.has_withdrawn(it.track(), it.version);
    let unnamed: Vec<_> = withdrawn.iter().copied().filter(|it| !is_named(it)).collect();
    ensure!(
        unnamed.is_empty() || !known.iter().any(is_named),
        "a rotation in it would also withdraw version {}, which was not in its export; if that is intended, add \
         --withdraw-unnamed, and publish again any of them that is yours",
        versions(&unnamed)
    );
    Ok(())
}

/// Only a shore that has shown itself to be current knows every release that a rotation would withdraw.
fn warn_if_behind(station: &StationStatus) {
    let why = match station.fleet.as_ref().map(doubt_of) {
        None => "a boat may be behind shore".into(),
        Some(Some(why)) => why.to_string(),
        Some(None) => return,
    };
    warn(format_args!(
        "Warning: this station cannot tell all that the rotation withdraws, because {why}. Any release that was published \
         after the rotation's export is withdrawn, and must be published again."
    ));
}

/// A rotation cannot be undone, and a shore without its rollout key can recall nothing.
fn ensure_shore_can_sign(shore: &About, after: &Ledgers) -> Result<()> {
    match &shore.spoilt_key {
        Some(why) if !shore.rollout_keys.contains(&after.trust().keys().rollout) => bail!(
            "shore lacks the new rollout key, and could not read one of its keys ({why}); copy the key again, and restart \
             shore"
        ),
        _ => Ok(()),
    }
}

/// A station keeps the deltas of the newest releases, and of any that it is to build.
fn ensure_kept(release: &Release, outline: &Ledger, station: &Client) -> Result<()> {
    let is_recent = outline.in_demand(station.about()?.deltas_kept).contains(&release);
    let station = station.status()?;
    let is_staged = |it: &ReleaseStatus| it.version == release.version && it.staged_percent > 0.0;
    ensure!(
        is_recent || outline.is_rolled_back(release) || station.status.releases.iter().any(is_staged),
        "so many releases have followed version {} that the station would clear it away at once; publish its model again",
        release.version
    );
    Ok(())
}

/// Call once the station has confirmed the release. A delta takes minutes to spread.
pub fn tell_of_copies(station: &Client, release: &Release) {
    let (version, Ok(StationStatus { fleet, .. })) = (release.version, station.status()) else { return };
    match fleet.map(|fleet| fleet.shores) {
        Some(shores) if !shores.is_empty() => {
            warn(driftnet_control::status::shores::copies(&shores, version))
        }
        Some(_) => warn(format_args!(
            "Version {version} is saved here and in the second place, and no other station has it until it has spread."
        )),
        None => warn(format_args!(
            "Warning: version {version} is saved only in the data folder (a boat's second place takes no release), and no \
             other station has it until it has spread. Keep your copy until `driftnet status` shows that boats hold it."
        )),
    }
}

/// An export has only the deltas that its station keeps, which may not reach back to any model of this boat's.
fn warn_of_a_gap(Status { track, releases, .. }: &Status) {
    let Some(goal) = releases.iter().find(|release| release.allowed) else { return };
    let base = |release: &&ReleaseStatus| {
        let is_here = release.held_bytes == release.delta_bytes;
        releases.iter().find(|it| is_here && Some(it.version) == release.base)
    };
    if !successors(Some(goal), base).any(|release| release.built) {
        warn(format_args!(
            "Warning: the file's deltas do not lead from a model that this boat has to version {}{}. The boat gets that \
             version only from a neighbour, or from a file with the older deltas.",
            goal.version,
            words::of_track(*track)
        ));
    }
}

fn warn_of_voided_stages(before: &Status, after: &Status) {
    for now in after.releases.iter().filter(|release| !release.rolled_back) {
        let was = before.releases.iter().find(|was| was.id == now.id).map_or(0.0, |was| was.staged_percent);
        if was > now.staged_percent {
            warn(format_args!(
                "Warning: the rotation has voided the stage of version {}{} to {was}%. Shore signs again the stages that \
                 it has confirmed, and no others.",
                now.version,
                words::of_track(after.track)
            ));
        }
    }
}

/// Adds the file's records to those that are `known`. With nothing known, the file must be an export.
pub fn read_records(path: &Path, known: Option<Ledgers>) -> Result<Ledgers> {
    open(File::open(path)?, known.as_ref())?.merge_into(known)
}

/// What a station would hold that had only these files. They need not be exports.
pub fn read_branch(files: &[PathBuf], fleet: &Trust) -> Result<Ledgers> {
    files.iter().try_fold(Ledgers::new(fleet.before(0)), |known, path| {
        read_records(path, Some(known)).with_context(|| format!("cannot use {}", path.display()))
    })
}

pub fn open<R: Read>(input: R, known: Option<&Ledgers>) -> Result<BundleReader<BufReader<R>>> {
    BundleReader::new(BufReader::new(input), known.map(|ledger| ledger.trust().clone()))
}

/// A bundle is verified whole before any of it is submitted. A pipe can be read only once, so it is copied first.
fn rereadable(path: &Path) -> Result<File> {
    let mut input = File::open(path)?;
    let about = input.metadata()?;
    ensure!(!about.is_dir(), "it is a folder; name the bundle's file");
    if about.is_file() {
        return Ok(input);
    }
    ensure!(!about.file_type().is_char_device(), "it is a device; name the bundle's file, or pipe it in");
    let copy = tempfile::tempfile().and_then(|mut copy| io::copy(&mut input, &mut copy).map(|_| copy));
    copy.context("cannot copy the pipe to a temporary file; set TMPDIR to a folder with room")
}

pub fn rewound(mut file: &File) -> io::Result<&File> {
    file.rewind().map(|()| file)
}

/// Where something that was just signed goes.
#[derive(Args)]
pub struct Destination {
    /// Do not give it to the station: write it to this file, for `driftnet import`
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

impl Destination {
    pub fn is_station(&self) -> bool {
        self.out.is_none()
    }

    /// `write` writes a bundle of about `len` bytes, which is never held in memory whole.
    pub fn deliver(
        &self,
        len: u64,
        station: &Client,
        write: impl FnOnce(&mut dyn Write) -> Result<()> + Send,
    ) -> Result<()> {
        let Some(path) = &self.out else {
            let (bundle, mut pipe) = io::pipe()?;
            let (submitted, written) =
                join(|| station.submit(bar("Saving", len).wrap_read(bundle)), move || write(&mut pipe));
            // A refusal breaks the pipe. Any other failure to write is why the station found the bundle cut short.
            let is_refusal = |error: &anyhow::Error| {
                error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == io::ErrorKind::BrokenPipe)
            };
            return match written {
                Err(cause) if !is_refusal(&cause) => submitted.context(format!("{cause:#}")),
                _ => submitted,
            };
        };
        files::create_with(path, files::SECRET, |mut file| write(&mut file)).map_err(files::in_last_step)?;
        warn(format_args!("No station has this until `driftnet import {}`.", path.display()));
        Ok(())
    }
}

/// The versions of the releases that are on the default track.
pub fn numbers(releases: &[&Release]) -> Vec<Version> {
    releases.iter().filter(|release| release.track().is_default()).map(|release| release.version).collect()
}
