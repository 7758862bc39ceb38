//! Shore's spare copies, in its second place, of what no boat may have: its deltas, and the audit log's files.
//!
//! Invariants:
//! - Either place gives the other what it lacks, and only what matches its hash.
//! - A copy stays only if it leaves room for the second place's records to be written anew.

use std::{
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use driftnet_release::{BitSet, Hash, Part, Release, TrackName, Version};

use crate::{
    AUDIT, Disk, JobError, SECOND_RECORDS, Store,
    archive::{number, read_volume, volumes},
    durable::{Drafts, file_len, or_later, parent, tidy},
    packs::{ChunkFiles, Packs},
    paths::{name, version_in},
    spare_models::SECOND_MODELS,
};

/// In the second place: a folder for each release.
pub const SECOND_DELTAS: &str = "deltas";
/// Left free, besides room for a second copy of the records.
const HEADROOM: u64 = 1 << 20;
const LARGEST_WRITE: u64 = 8 << 20;

/// What [`Job::SpareDelta`](crate::Job::SpareDelta) is to bring into both places.
#[derive(Clone, Debug)]
pub struct SpareDelta {
    pub release: Release,
    /// The chunks that the data folder lacks.
    pub lacking: BitSet,
    /// The copy of any other release of its track goes, unless it is above `newest`: its manifest may be still to come.
    pub kept: Vec<Release>,
    pub newest: Version,
    /// Those that go too if there is no room, in this order.
    pub may_go: Vec<Release>,
}

/// What that job did, even if it then failed.
#[derive(Debug, Default)]
pub struct Spared {
    /// These chunks are in the data folder again.
    pub restored: BitSet,
    /// The second place had none of the delta.
    pub was_absent: bool,
    /// These have made room.
    pub gone: Vec<Release>,
}

impl Store {
    pub(crate) fn spare_delta(&self, job: &SpareDelta, spared: &mut Spared) -> Result<(), JobError> {
        let (second, release) = (self.own_second()?, &job.release);
        let folders = remove_all_but(second, SECOND_DELTAS, release.track(), &job.kept, job.newest)?;
        spared.was_absent = !folders.contains(&name(release));
        let folder = folder_of(release);
        let packs = Packs::among(&folder, &second.list(&folder).unwrap_or_default());
        let spare = ChunkFiles::new(second, &packs, &folder.join("0"), release.layout(Part::Delta));
        let unspared = self.copy_back(&spare, job, spared)?;
        let mut may_go = job.may_go.iter().filter(|other| folders.contains(&name(other)));
        loop {
            let Err(error) = self.copy_out(second, &spare, release, &unspared) else { return Ok(()) };
            let (is_full, models) = (is_full(&error), Path::new(SECOND_MODELS));
            // Boats have most models, and none has a new delta.
            if is_full
                && release.version == job.newest
                && second.kind(models).is_ok()
                && second.remove(models).is_ok()
            {
                continue;
            }
            let older = may_go.next().filter(|_| is_full);
            // An older copy may be all but whole, or be what a crash left of one that never fitted.
            if spared.was_absent || is_full && older.is_none() {
                or_later(second.remove(&folder_of(release)));
            }
            let Some(older) = older else { return Err(error) };
            spared.gone.push(older.clone());
            second.remove(&folder_of(older))?;
        }
    }

    /// Restores what the data folder lacks, and returns what the second place lacks.
    fn copy_back(
        &self,
        spare: &ChunkFiles,
        job: &SpareDelta,
        spared: &mut Spared,
    ) -> Result<Vec<(u16, Hash)>, JobError> {
        let hashes = || (0..).zip(job.release.delta.iter().flat_map(|delta| delta.chunks.iter().copied()));
        let read = |(number, hash)| Some((number, spare.read(number, hash, &*self.math).ok()?));
        if !job.lacking.is_empty() {
            let mut restored = BitSet::default();
            let found = hashes().filter(|(number, _)| job.lacking.contains(*number)).filter_map(read);
            let found = found.inspect(|(number, _)| _ = restored.insert(*number));
            self.chunk_files(&job.release, Part::Delta).save(&self.drafts, found)?;
            spared.restored = restored;
        }
        if spared.restored != job.lacking {
            return Err(JobError::Damaged);
        }
        Ok(hashes().filter(|&chunk| !job.lacking.contains(chunk.0) && read(chunk).is_none()).collect())
    }

    fn copy_out(
        &self,
        second: &dyn Disk,
        spare: &ChunkFiles,
        release: &Release,
        chunks: &[(u16, Hash)],
    ) -> Result<(), JobError> {
        let folder = folder_of(release);
        if chunks.is_empty() {
            return Ok(());
        }
        second.create_folder(&folder)?;
        tidy(second, &folder)?;
        let mut failure = Ok(());
        let sound = chunks.iter().map_while(|&(number, hash)| {
            Some((
                number,
                self.delta_chunk(release, number, hash).map_err(|error| failure = Err(error)).ok()?,
            ))
        });
        spare.save(&self.drafts, sound)?;
        failure?;
        self.check_room(second, &folder, 0)?;
        Ok([&folder, parent(&folder), Path::new("")].into_iter().try_for_each(|it| second.sync(it))?)
    }

    /// Whether the records would have room after `more` bytes.
    pub(crate) fn check_room(&self, second: &dyn Disk, folder: &Path, more: u64) -> io::Result<()> {
        let room = HEADROOM + more + file_len(second, Path::new(SECOND_RECORDS))?.unwrap_or(0);
        self.drafts.with(second, &folder.join("room"), |draft| {
            second.create(draft)?;
            for at in (0..room).step_by(LARGEST_WRITE as usize) {
                second.write(draft, at, &vec![0; LARGEST_WRITE.min(room - at) as usize].into())?;
            }
            second.remove(draft)
        })
    }

    /// `kept` is how many volumes the log keeps.
    pub(crate) fn spare_audit(&self, kept: u32) -> io::Result<()> {
        let (data, second) = (&*self.disk, self.own_second()?);
        let theirs = tidy(second, Path::new(AUDIT))?;
        let newest = volumes(data)?.iter().chain(&theirs).filter_map(|name| number(name)).max();
        let oldest = (newest.unwrap_or(0) + 1).saturating_sub(kept);
        for spent in theirs.iter().filter(|name| number(name).is_some_and(|number| number < oldest)) {
            second.remove(&Path::new(AUDIT).join(spent))?;
        }
        or_later(copy_volumes(second, data, &self.drafts, oldest, |_| Ok(())));
        copy_volumes(data, second, &self.drafts, oldest, |len| self.check_room(second, Path::new(AUDIT), len))
    }

    /// Takes the audit log's files from a second place that is not this store's, and changes nothing there.
    pub fn take_volumes(&self, second: &dyn Disk) -> io::Result<()> {
        copy_volumes(second, &*self.disk, &self.drafts, 0, |_| Ok(()))
    }

    pub(crate) fn own_second(&self) -> io::Result<&dyn Disk> {
        self.second.as_ref().expect("the store has one").disk_if_of(&self.charter)
    }
}

pub(crate) fn is_full(error: &JobError) -> bool {
    matches!(error, JobError::Disk(error) if error.kind() == ErrorKind::StorageFull)
}

/// Removes the copies of the track's releases up to `newest`, but for those `kept`. Returns the names that it found.
pub(crate) fn remove_all_but(
    second: &dyn Disk,
    folder: &str,
    track: TrackName,
    kept: &[Release],
    newest: Version,
) -> io::Result<Vec<String>> {
    let is_spent = |copy: &&String| {
        version_in(copy, track).is_some_and(|version| version <= newest)
            && kept.iter().all(|kept| name(kept) != **copy)
    };
    let copies = tidy(second, Path::new(folder))?;
    copies.iter().filter(is_spent).for_each(|spent| or_later(second.remove(&Path::new(folder).join(spent))));
    Ok(copies)
}

fn folder_of(release: &Release) -> PathBuf {
    Path::new(SECOND_DELTAS).join(name(release))
}

/// Those from `oldest` on that `to` lacks.
fn copy_volumes(
    from: &dyn Disk,
    to: &dyn Disk,
    drafts: &Drafts,
    oldest: u32,
    check_room: impl Fn(u64) -> io::Result<()>,
) -> io::Result<()> {
    let (folder, held) = (Path::new(AUDIT), volumes(to)?);
    for name in volumes(from)?.iter().filter(|name| !held.contains(name) && number(name) >= Some(oldest)) {
        if let Some(volume) = read_volume(from, name)? {
            to.create_folder(folder)?;
            to.sync(Path::new(""))?;
            check_room(volume.text.len() as u64)?;
            drafts.save(to, &folder.join(name), &volume.text)?;
        }
    }
    Ok(())
}
