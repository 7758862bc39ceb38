//! How chunks lie on the disk. Chunks that are saved together share a file, called a pack, so one sync covers them all.
//!
//! A pack's name ends in the numbers of its chunks, in the order in which it holds them: `2-080efad4c1b97e53.delta.17,18,5`.
//! A corrupt chunk is struck off by a rename that leaves its slot empty, as in `17,,5`.
//!
//! Invariants:
//! - A pack gets its name only once its bytes are synced, and they never change. So a name claims no chunk that a power
//!   cut could lose, and a start reads nothing but names.
//! - Every chunk is checked against its hash again when it is read.
//! - A chunk may be in several packs, as after a save whose last sync failed. Any sound copy serves.

use std::{
    collections::BTreeMap,
    fmt,
    io::{self, ErrorKind},
    ops::Range,
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard},
};

use driftnet_release::{BitSet, Chunk, Hash, Layout, Math, Part, Release, Verified};

use crate::{
    ChunkRef, Disk, JobError,
    durable::{Drafts, or_later, parent},
    paths::chunk_file,
    versions::damage_if_absent,
};

/// So many numbers take at most 159 of the 255 bytes that a file's name may have.
const MOST_CHUNKS: usize = 32;

/// The chunk in each slot of a file. A slot is as long as a whole chunk.
#[derive(Clone, PartialEq)]
struct Pack(Vec<Option<u16>>);

impl Pack {
    /// Splits a pack's path into its stem, which all packs of one part share, and its slots.
    fn parse(file: &Path) -> Option<(&str, Self)> {
        let path = file.to_str()?;
        let (stem, slots) = path.split_at(path.rfind(['.', '/'])? + 1);
        let slot = |text: &str| if text.is_empty() { Some(None) } else { text.parse().ok().map(Some) };
        Some((stem, Self(slots.split(',').map(slot).collect::<Option<_>>()?)))
    }

    fn of_one(number: u16) -> Self {
        Self(vec![Some(number)])
    }

    fn without(&self, number: u16) -> Self {
        Self(self.0.iter().map(|slot| slot.filter(|&other| other != number)).collect())
    }

    fn range_of(&self, number: u16, layout: Layout) -> Option<Range<u64>> {
        let slot = self.0.iter().position(|&slot| slot == Some(number))?;
        let (start, chunk) = (slot as u64 * u64::from(layout.cut.chunk_size), layout.range(number));
        Some(start..start + chunk.end - chunk.start)
    }
}

impl fmt::Display for Pack {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let slots = self.0.iter().map(|slot| slot.map_or_else(String::new, |number| number.to_string()));
        f.write_str(&slots.collect::<Vec<_>>().join(","))
    }
}

/// The packs on a disk, by stem, so that a read need not list a folder. Packs with one slot are left out, because the
/// chunk's number gives their name. The lock is never held while the disk is in use, since a revert reads chunks too.
#[derive(Default)]
pub(crate) struct Packs(Mutex<BTreeMap<String, Vec<Pack>>>);

impl Packs {
    pub fn among(folder: &Path, names: &[String]) -> Self {
        let packs = Self::default();
        for name in names {
            if let Some((stem, pack)) = Pack::parse(&folder.join(name)) {
                packs.add(stem, pack);
            }
        }
        packs
    }

    fn add(&self, stem: &str, pack: Pack) {
        if pack.0.len() > 1 {
            self.by_stem().entry(stem.to_owned()).or_default().push(pack);
        }
    }

    fn remove(&self, stem: &str, pack: &Pack) {
        if let Some(packs) = self.by_stem().get_mut(stem)
            && let Some(at) = packs.iter().position(|other| other == pack)
        {
            packs.remove(at);
        }
    }

    /// The oldest pack that may hold the chunk, and has not been tried.
    fn next_with(&self, stem: &str, number: u16, tried: &[Pack]) -> Option<Pack> {
        let (by_stem, alone) = (self.by_stem(), Pack::of_one(number));
        let mut packs = by_stem.get(stem).into_iter().flatten().chain([&alone]);
        packs.find(|pack| pack.0.contains(&Some(number)) && !tried.contains(pack)).cloned()
    }

    fn by_stem(&self) -> MutexGuard<'_, BTreeMap<String, Vec<Pack>>> {
        self.0.lock().expect("no job panics")
    }
}

/// The stored chunks of one part of one release.
pub(crate) struct ChunkFiles<'a> {
    disk: &'a dyn Disk,
    packs: &'a Packs,
    stem: String,
    layout: Layout,
}

impl<'a> ChunkFiles<'a> {
    /// `first` is the file that would hold chunk 0 alone.
    pub fn new(disk: &'a dyn Disk, packs: &'a Packs, first: &Path, layout: Layout) -> Self {
        let (stem, _) = Pack::parse(first).expect("a chunk's file is named by its number");
        Self { disk, packs, stem: stem.to_owned(), layout }
    }

    pub fn in_data_folder(disk: &'a dyn Disk, packs: &'a Packs, release: &Release, part: Part) -> Self {
        Self::new(disk, packs, &chunk_file(release, part, 0), release.layout(part))
    }

    /// Writes each chunk as it comes, so only one is in memory. Each pack costs a sync, and the folder one more.
    pub fn save(
        &self,
        drafts: &Drafts,
        chunks: impl Iterator<Item = (u16, Verified<Chunk>)>,
    ) -> io::Result<()> {
        let mut chunks = chunks.fuse().peekable();
        while let Some(&(first, _)) = chunks.peek() {
            let beside = self.file(&Pack::of_one(first));
            drafts.with(self.disk, &beside, |draft| self.write(draft, chunks.by_ref().take(MOST_CHUNKS)))?;
        }
        self.disk.sync(&self.folder())
    }

    fn write(&self, draft: &Path, chunks: impl Iterator<Item = (u16, Verified<Chunk>)>) -> io::Result<()> {
        let mut pack = Pack(Vec::new());
        self.disk.create(draft)?;
        for (number, chunk) in chunks {
            self.disk.write(
                draft,
                pack.0.len() as u64 * u64::from(self.layout.cut.chunk_size),
                &chunk.bytes,
            )?;
            pack.0.push(Some(number));
        }
        self.disk.seal(draft, false)?;
        self.disk.sync(draft)?;
        self.disk.rename(draft, &self.file(&pack))?;
        self.packs.add(&self.stem, pack);
        Ok(())
    }

    /// Strikes off every corrupt copy that it meets, so that a start does not list the chunk again.
    pub fn read(&self, number: u16, hash: Hash, math: &dyn Math) -> Result<Verified<Chunk>, JobError> {
        let (mut tried, mut failure) = (Vec::new(), JobError::Damaged);
        // Each pack is looked up afresh, because a job in another lane may just have renamed the last.
        while let Some(pack) = self.packs.next_with(&self.stem, number, &tried) {
            let range = pack.range_of(number, self.layout).expect("the pack lists the chunk");
            let read = self.disk.read(&self.file(&pack), range);
            let is_gone = read.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound);
            match read.map_err(damage_if_absent).and_then(|bytes| Ok(Chunk::verify(bytes, hash, math)?)) {
                Ok(chunk) => return Ok(chunk),
                Err(_) if is_gone => {}
                Err(JobError::Damaged) => or_later(self.strike_off(&pack, number)),
                Err(error) => failure = error,
            }
            tried.push(pack);
        }
        Err(failure)
    }

    fn strike_off(&self, pack: &Pack, number: u16) -> io::Result<()> {
        let rest = pack.without(number);
        if rest.0.iter().any(Option::is_some) {
            // Readers know both names for as long as the file may have either.
            self.packs.add(&self.stem, rest.clone());
            let renamed = self.disk.rename(&self.file(pack), &self.file(&rest));
            renamed.inspect_err(|_| self.packs.remove(&self.stem, &rest))?;
        }
        self.packs.remove(&self.stem, pack);
        // A rename leaves the old name if the file already had both, as it may after a power cut.
        self.disk.remove(&self.file(pack))
    }

    pub fn remove_all(&self) -> io::Result<()> {
        let names = self.disk.list(&self.folder())?;
        self.packs_among(&names).try_for_each(|pack| self.disk.remove(&self.file(&pack)))?;
        self.packs.by_stem().remove(&self.stem);
        Ok(())
    }

    /// The chunks that are held, if these are the names in the folder.
    pub fn held_among(&self, names: &[String]) -> BitSet {
        let numbers = self.packs_among(names).flat_map(|pack| pack.0).flatten();
        numbers.filter(|&number| number < self.layout.chunks()).collect()
    }

    fn packs_among(&self, names: &[String]) -> impl Iterator<Item = Pack> {
        let (folder, prefix) = self.stem.rsplit_once('/').expect("chunks are in a folder");
        let files = names.iter().filter(move |name| name.starts_with(prefix));
        files.filter_map(move |name| {
            let file = Path::new(folder).join(name);
            Pack::parse(&file).filter(|(stem, _)| *stem == self.stem).map(|(_, pack)| pack)
        })
    }

    fn file(&self, pack: &Pack) -> PathBuf {
        format!("{}{pack}", self.stem).into()
    }

    fn folder(&self) -> PathBuf {
        parent(&self.file(&Pack::of_one(0))).to_owned()
    }
}

/// A delta in a data folder, for a reader other than the daemon that has the folder open.
pub struct StoredDelta<'a> {
    disk: &'a dyn Disk,
    release: &'a Release,
    packs: Packs,
    /// The chunks that the files' names claim.
    pub held: BitSet,
}

impl<'a> StoredDelta<'a> {
    /// `disk` should refuse changes, or a read may strike off a corrupt chunk behind the daemon's back.
    pub fn open(disk: &'a dyn Disk, release: &'a Release) -> io::Result<Self> {
        let first = chunk_file(release, Part::Delta, 0);
        let names = disk.list(parent(&first))?;
        let packs = Packs::among(parent(&first), &names);
        let held = ChunkFiles::in_data_folder(disk, &packs, release, Part::Delta).held_among(&names);
        Ok(Self { disk, release, packs, held })
    }

    /// Reads and checks every chunk of the delta, in order.
    pub fn chunks(&self, math: &dyn Math) -> impl Iterator<Item = Result<Verified<Chunk>, JobError>> {
        let files = ChunkFiles::in_data_folder(self.disk, &self.packs, self.release, Part::Delta);
        let hashes = self.release.delta.iter().flat_map(|delta| &delta.chunks);
        hashes.zip(0..).map(move |(&hash, number)| files.read(number, hash, math))
    }
}

/// The numbers of the chunks that a file's name claims.
pub fn chunks_in(file: &Path) -> impl Iterator<Item = u16> + use<> {
    Pack::parse(file).map(|(_, pack)| pack.0).unwrap_or_default().into_iter().flatten()
}

impl ChunkRef {
    /// Where the chunk is in this file of the data folder, if the file's name claims it.
    pub fn range_in(&self, file: &Path) -> Option<Range<u64>> {
        let (stem, pack) = Pack::parse(file)?;
        let range = pack.range_of(self.number, self.release.layout(self.part))?;
        (chunk_file(&self.release, self.part, 0) == Path::new(&format!("{stem}0"))).then_some(range)
    }
}
