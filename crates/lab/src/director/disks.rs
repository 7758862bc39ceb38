//! The events that befall a station's disk.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use driftnet_release::TrackName;
use driftnet_store::{CHUNKS, Disk, Kind, RECORDS, VERSIONS, chunks_in};
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};

use super::{Director, Fleet, Knowledge};
use crate::{
    history::{Happening, Life, Mishap},
    model::MODEL_FILE,
    scenario::{DiskFault, Rot, SHORE, Site, Station, Version, When},
    seed::{Dice, dice},
    units::{Micros, Span},
};

/// Bytes that one `rot` flips: in the running model, or each in another chunk, or in the records.
const FLIPS: usize = 2;

/// Listing every disk of a large fleet many times a second would take longer than simulating it.
const LISTED_AT_ONCE: usize = 16;

/// The chunks that the boats of a `when` with `together` have not yet been seen to hold.
#[derive(Clone, Default)]
pub(super) struct Unseen {
    /// Each is named by the file that would hold it alone.
    chunks: Vec<PathBuf>,
    /// How many chunks the delta has.
    all: usize,
    /// Whose disk is listed next, for chunks that share a file.
    turn: usize,
}

/// What a fleet does to a disk. The station is down if its power is cut, or its data folder is restored or wiped.
#[derive(Clone, Debug, PartialEq)]
pub enum Tamper {
    /// Lose or tear what is not synced.
    CutPower,
    /// In one place, or else in both.
    Strike(Mishap, Option<Site>),
    /// Put a copy of this boat's data folder in the place of its own.
    CopyData(Station),
    Snapshot,
    /// Put the snapshot back in both places, and tell the log of that.
    RestoreBackup,
    /// Exchange both places with the snapshot.
    SwapDisks,
    Fill,
    Free,
    /// Give errors for this long.
    Fail(DiskFault, Span),
    /// Flip a byte at each of these places.
    Corrupt(Rot, Vec<Spot>),
}

/// A file in the data folder, and an offset in it.
type Spot = (PathBuf, u64);

impl Tamper {
    /// Whether the data folder is put back to what it once was, or replaced by another.
    pub fn replaces_data(&self) -> bool {
        matches!(
            self,
            Self::Strike(Mishap::Restore | Mishap::Wipe, None | Some(Site::Data))
                | Self::CopyData(_)
                | Self::RestoreBackup
                | Self::SwapDisks
        )
    }
}

/// What the fleet is to do, and the history's line for it.
pub(super) fn strike(what: Mishap, place: Option<Site>) -> (Tamper, Happening) {
    let spares_second = place == Some(Site::Data);
    let line = match what {
        _ if place == Some(Site::Second) => Happening::Second { what },
        Mishap::Restore => Happening::Restore { spares_second },
        Mishap::Wipe => Happening::Wipe { spares_second },
        Mishap::ReadOnly => Happening::ReadOnly { spares_second },
        Mishap::Writable => Happening::Writable { spares_second },
    };
    (Tamper::Strike(what, place), line)
}

impl Director<'_> {
    /// Does it to one station, which is stopped first and started afterwards if `event` says so.
    pub(super) fn tamper(
        &mut self,
        now: Micros,
        station: Station,
        (tamper, event): (Tamper, Happening),
        fleet: &mut impl Fleet,
    ) -> Result<()> {
        let (state, name) = (&self.knowledge.stations[station], self.scenario.chart.name(station));
        if state.life.is_hostile() {
            // The station's disk no longer matters, but its power does.
            self.inflict(now, &event, &[station], fleet);
            return Ok(());
        }
        ensure!(
            !matches!(tamper, Tamper::Strike(Mishap::Restore, _) | Tamper::RestoreBackup | Tamper::SwapDisks)
                || state.snapshot.is_some(),
            "{name} has no snapshot to restore"
        );
        fleet.can(&tamper)?;
        let (life, stops) = (state.life, event.stops());
        if stops && life.is_up() {
            fleet.set_life(station, life, Life::Down);
        }
        // Before it, since a daemon that is running may notice at once.
        let began = fleet.now(now);
        let outcome = fleet.tamper(station, tamper);
        let restarts = stops && life.after(&event).is_up();
        self.record(if stops { fleet.now(now) } else { began }, station, event);
        if restarts {
            fleet.set_life(station, Life::Down, Life::Awake);
        }
        outcome
    }

    pub(super) fn corrupt(
        &mut self,
        now: Micros,
        stations: &[Station],
        what: Rot,
        fleet: &mut impl Fleet,
    ) -> Result<()> {
        stations.iter().try_for_each(|&station| {
            let aim = self.aim(station, what, fleet);
            self.tamper(now, station, aim, fleet)
        })
    }

    /// Whether enough of the delta's chunks are each on one of these disks, for the event at `index`.
    pub(super) fn hold_together(
        &mut self,
        index: usize,
        &When { version, hold, .. }: &When,
        stations: &[Station],
        fleet: &mut impl Fleet,
    ) -> bool {
        let Unseen { chunks: unseen, all, turn } = &mut self.events[index].unseen;
        if *all == 0 {
            let is_chunk = |file: &PathBuf| is_delta(file) && version_of(file) == Some(version);
            // No boat has a chunk before shore has them all.
            let begun = stations.iter().any(|&station| fleet.holds(station, version) > 0.0);
            *unseen = chunks_on(&*fleet.disk(SHORE)).filter(|file| begun && is_chunk(file)).collect();
            *all = unseen.len();
        }
        for &station in stations.iter().skip(*turn).take(LISTED_AT_ONCE) {
            let held: BTreeSet<_> = chunks_on(&*fleet.disk(station)).map(PathBuf::into_os_string).collect();
            unseen.retain(|file| !held.contains(file.as_os_str()));
        }
        *turn = Some(*turn + LISTED_AT_ONCE).filter(|&next| next < stations.len()).unwrap_or(0);
        // This runs many times a second, so it stops as soon as too many are known to be nowhere.
        let (spared, mut nowhere) = ((*all as f64 * (1.0 - hold.0)) as usize, 0);
        unseen.retain(|file| {
            let seen =
                nowhere <= spared && stations.iter().any(|&station| fleet.disk(station).kind(file).is_ok());
            nowhere += usize::from(!seen);
            !seen
        });
        *all > 0 && nowhere <= spared
    }

    /// Chooses the bytes to corrupt.
    fn aim(&mut self, station: Station, what: Rot, fleet: &impl Fleet) -> (Tamper, Happening) {
        let (disk, dice) = (fleet.disk(station), &mut dice(self.dice.random(), "rot", 0));
        let track = match what {
            Rot::Running if !self.other_tracks.is_empty() => {
                self.tracks().filter(|it| it.runners.contains(&station)).choose(dice)
            }
            _ => None,
        };
        let Knowledge { track, stations, .. } = track.unwrap_or(&self.knowledge);
        let places = match what {
            Rot::Records => in_records(&*disk, dice),
            Rot::Chunks => {
                let (deltas, others): (Vec<_>, Vec<_>) =
                    in_folder(&*disk, CHUNKS).into_iter().partition(is_delta);
                // A file is drawn as often as it has chunks.
                let deltas: Vec<_> =
                    deltas.iter().flat_map(|file| chunks_in(file).map(|_| file.clone())).collect();
                let files: Vec<_> = deltas.sample(dice, FLIPS).chain(others.choose(dice)).collect();
                files.into_iter().filter_map(|file| anywhere(&*disk, file, dice)).collect()
            }
            Rot::Running => {
                let running = Some((*track, stations[station].last_ran()));
                let folders =
                    in_folder(&*disk, VERSIONS).into_iter().filter(|path| path.extension().is_none());
                let models =
                    folders.filter(|path| release_of(path) == running).map(|path| path.join(MODEL_FILE));
                let models = models.flat_map(|model| vec![model; FLIPS]);
                models.filter_map(|model| anywhere(&*disk, &model, dice)).collect()
            }
        };
        let hit = places.iter().map(|(file, _)| file).filter(|file| what == Rot::Running || is_delta(file));
        let versions = hit.filter_map(|file| version_of(file)).collect::<BTreeSet<_>>().into_iter().collect();
        (Tamper::Corrupt(what, places), Happening::Rot { what, versions }.on(*track))
    }
}

pub(super) fn models_on(disk: &dyn Disk) -> BTreeSet<Version> {
    let folders = in_folder(disk, VERSIONS).into_iter().filter(|path| path.extension().is_none());
    folders.filter_map(|folder| version_of(&folder)).collect()
}

/// The deltas of which any chunk is there.
pub(super) fn deltas_on(disk: &dyn Disk) -> BTreeSet<Version> {
    in_folder(disk, CHUNKS).into_iter().filter(is_delta).filter_map(|file| version_of(&file)).collect()
}

/// Every chunk on the disk, named by the file that would hold it alone.
fn chunks_on(disk: &dyn Disk) -> impl Iterator<Item = PathBuf> + use<> {
    let alone = |file: PathBuf| chunks_in(&file).map(move |number| file.with_extension(number.to_string()));
    in_folder(disk, CHUNKS).into_iter().flat_map(alone)
}

fn in_folder(disk: &dyn Disk, folder: &str) -> Vec<PathBuf> {
    let names = disk.list(Path::new(folder)).unwrap_or_default().into_iter();
    names.filter(|name| !name.ends_with(".draft")).map(|name| Path::new(folder).join(name)).collect()
}

fn is_delta(file: &impl AsRef<Path>) -> bool {
    file.as_ref().to_string_lossy().contains(".delta.")
}

/// Names in `chunks/` and `versions/` begin with the track, unless that is the default one, and the version.
fn release_of(path: &Path) -> Option<(TrackName, Version)> {
    let name = path.iter().nth(1)?.to_str()?;
    let (track, rest) = name.split_once('@').unwrap_or(("default", name));
    Some((track.parse().ok()?, rest.split_once('-')?.0.parse().ok()?))
}

fn version_of(path: &Path) -> Option<Version> {
    Some(release_of(path)?.1)
}

fn len(disk: &dyn Disk, file: &Path) -> Option<u64> {
    match disk.kind(file) {
        Ok(Kind::File { len, .. }) if len > 0 => Some(len),
        _ => None,
    }
}

fn anywhere(disk: &dyn Disk, file: &Path, dice: &mut Dice) -> Option<Spot> {
    Some((file.to_owned(), dice.random_range(0..len(disk, file)?)))
}

/// The logs are mostly padding, so this aims at bytes in use. The first flip hits both copies of one entry.
fn in_records(disk: &dyn Disk, dice: &mut Dice) -> Vec<Spot> {
    let [first, second] = RECORDS.map(PathBuf::from);
    let bytes = len(disk, &first).and_then(|len| disk.read(&first, 0..len).ok()).unwrap_or_default();
    let used: Vec<u64> = (0..).zip(&bytes).filter(|(_, byte)| **byte != 0).map(|(at, _)| at).collect();
    let offsets: Vec<u64> = used.sample(dice, FLIPS).copied().collect();
    let twin = offsets.first().map(|&at| (second, at));
    offsets.into_iter().map(|at| (first.clone(), at)).chain(twin).collect()
}
