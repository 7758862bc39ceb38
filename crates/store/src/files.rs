//! A model's files on a disk, read and written as one run of bytes.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use driftnet_release::{
    BitSet, Chunk, Direct, Index, Math, Model, ModelFile, ModelSource, Verified, block_range, places,
};

use crate::{Disk, Kind, RealDisk};

/// The most that a build writes between syncs. A sync cannot be paused, and whatever else needs the disk waits
/// behind it: for half a second at 15 MB/s, where a whole model would take 40.
const MOST_UNSYNCED: u64 = 8 << 20;

pub struct ModelFiles {
    disk: Arc<dyn Disk>,
    math: Arc<dyn Math>,
    folder: PathBuf,
    files: Vec<ModelFile>,
    ends: Ends,
}

impl ModelFiles {
    /// The model in a folder of the operating system's. A lone file counts as a folder with that file.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::scan(Arc::new(RealDisk::new("")), Arc::new(Direct), path.as_ref())
    }

    /// As [`Self::open`], but without the files and folders whose paths `keep` refuses. Those are never looked at.
    pub fn open_only(path: &Path, keep: impl FnMut(&str) -> bool) -> io::Result<Self> {
        Self::scan_only(Arc::new(RealDisk::new("")), Arc::new(Direct), path, keep)
    }

    /// As [`Self::open`], on any disk.
    pub fn scan(disk: Arc<dyn Disk>, math: Arc<dyn Math>, path: &Path) -> io::Result<Self> {
        Self::scan_only(disk, math, path, |_| true)
    }

    fn scan_only(
        disk: Arc<dyn Disk>,
        math: Arc<dyn Math>,
        path: &Path,
        mut keep: impl FnMut(&str) -> bool,
    ) -> io::Result<Self> {
        let (folder, mut unseen) = match (disk.kind(path)?, path.parent(), path.file_name()) {
            (Kind::File { .. }, Some(folder), Some(name)) => (folder, vec![name.to_string_lossy().into()]),
            _ => (path, disk.list(path)?.into_iter().filter(|name| keep(name)).collect()),
        };
        let mut files = Vec::new();
        while let Some(path) = unseen.pop() {
            let place = folder.join(&path);
            match disk.kind(&place).map_err(|error| explain_absence(error, &path))? {
                Kind::File { len, executable } => files.push(ModelFile { path, len, executable }),
                Kind::Folder => {
                    let inside = disk.list(&place)?.into_iter().map(|name| format!("{path}/{name}"));
                    let inside: Vec<_> = inside.filter(|path| keep(path)).collect();
                    files.extend(inside.is_empty().then(|| ModelFile::empty_folder(&path)));
                    unseen.extend(inside);
                }
            }
        }
        files.sort_by(|a, b| a.path.cmp(&b.path));
        Ok(Self::new(disk, math, folder.to_owned(), files))
    }

    /// Whether the list of files is as long as that of `model`, and the files as large. Nothing is read.
    pub fn resembles(&self, model: Model) -> bool {
        self.size() == model.len && Index::len_for(&self.files).is_ok_and(|len| len == model.index_len)
    }

    /// For a folder that should hold `model`. Where a model names no empty folder, one that has appeared does not spoil it.
    pub fn expecting(self, model: Model) -> Self {
        if self.resembles(model) { self } else { self.without_empty_folders() }
    }

    pub fn without_empty_folders(mut self) -> Self {
        self.files.retain(|file| !file.is_folder());
        Self::new(self.disk, self.math, self.folder, self.files)
    }

    pub(crate) fn new(
        disk: Arc<dyn Disk>,
        math: Arc<dyn Math>,
        folder: PathBuf,
        files: Vec<ModelFile>,
    ) -> Self {
        Self { disk, math, folder, ends: Ends::of(&files), files }
    }

    /// Sees to it that these blocks are next read from the disk itself. The rest stays in the cache, where a detector that
    /// is loading the model may need it.
    pub(crate) fn evict(&self, blocks: &BitSet) {
        self.parts(blocks)
            .into_iter()
            .for_each(|(file, part)| self.disk.evict_part(&self.folder.join(file), part));
    }

    /// For each file that these blocks lie in, the bytes from the first of them to the last.
    fn parts(&self, blocks: &BitSet) -> BTreeMap<&str, Range<u64>> {
        let spans =
            blocks.iter().flat_map(|number| self.ends.spans(&self.files, block_range(number, self.size())));
        let mut parts = BTreeMap::new();
        spans.for_each(|(file, part)| parts.entry(&file.path[..]).or_insert(part.clone()).end = part.end);
        parts
    }

    /// Writes over one block, and syncs it.
    pub(crate) fn overwrite(&self, number: u16, block: &Verified<Chunk>) -> io::Result<()> {
        let mut rest = block.bytes.clone();
        self.ends.spans(&self.files, block_range(number, self.size())).try_for_each(|(file, part)| {
            let file = self.folder.join(&file.path);
            self.disk.overwrite(&file, part.start, &rest.split_to((part.end - part.start) as usize))?;
            self.disk.sync(&file)
        })
    }
}

impl ModelSource for ModelFiles {
    fn files(&self) -> &[ModelFile] {
        &self.files
    }

    fn size(&self) -> u64 {
        self.ends.0.last().copied().unwrap_or(0)
    }

    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        if range.end > self.size() {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let pieces = self
            .ends
            .spans(&self.files, range)
            .map(|(file, part)| self.disk.read(&self.folder.join(&file.path), part));
        Ok(self.math.join(&pieces.collect::<io::Result<Vec<_>>>()?))
    }
}

/// For a name that its folder lists, "No such file" would send the user astray.
fn explain_absence(error: io::Error, path: &str) -> io::Error {
    let cause = match error.kind() {
        ErrorKind::NotFound if path.contains(char::REPLACEMENT_CHARACTER) => {
            "has a name that is not UTF-8; rename it"
        }
        ErrorKind::NotFound => "is a link that leads nowhere, or has just been removed",
        _ => return error,
    };
    io::Error::new(error.kind(), format!("{path:?} {cause}"))
}

/// Writes a new folder of read-only files from their blocks, and syncs everything in it.
pub(crate) fn write_model<E: From<io::Error>>(
    disk: &dyn Disk,
    folder: &Path,
    files: &[ModelFile],
    blocks: impl Iterator<Item = Result<Bytes, E>>,
) -> Result<(), E> {
    fill_folder(disk, folder, files, |_, path| disk.create(path))?;
    let finish = |file: &ModelFile| {
        let path = folder.join(&file.path);
        disk.seal(&path, file.executable).and_then(|()| disk.sync(&path))
    };
    files.iter().filter(|file| file.len == 0 && !file.is_folder()).try_for_each(finish)?;
    let (ends, mut start) = (Ends::of(files), 0);
    for block in blocks {
        let mut block = block?;
        let end = start + block.len() as u64;
        for (file, part) in ends.spans(files, start..end) {
            let path = folder.join(&file.path);
            disk.write(&path, part.start, &block.split_to((part.end - part.start) as usize))?;
            if part.end == file.len {
                finish(file)?;
            } else if part.end / MOST_UNSYNCED > part.start / MOST_UNSYNCED {
                disk.sync(&path)?;
            }
        }
        start = end;
    }
    Ok(())
}

/// Makes `folder` and those inside it, has `put` give each file its name there, and syncs those names.
pub(crate) fn fill_folder(
    disk: &dyn Disk,
    folder: &Path,
    files: &[ModelFile],
    put: impl Fn(&ModelFile, &Path) -> io::Result<()>,
) -> io::Result<()> {
    let inner = files.iter().flat_map(ModelFile::folders).chain([""]);
    let folders: BTreeSet<_> = inner.map(|inner| folder.join(inner)).collect();
    folders.iter().try_for_each(|folder| disk.create_folder(folder))?;
    files.iter().filter(|file| !file.is_folder()).try_for_each(|file| put(file, &folder.join(&file.path)))?;
    folders.iter().try_for_each(|folder| disk.sync(folder))
}

/// Where each file ends in the model. A model can have 16,384 files, so a read must not go through them all.
struct Ends(Vec<u64>);

impl Ends {
    fn of(files: &[ModelFile]) -> Self {
        Self(places(files).map(|(_, place)| place.end).collect())
    }

    /// The files that a range of the model lies in, and the part of each.
    fn spans<'a>(
        &'a self,
        files: &'a [ModelFile],
        range: Range<u64>,
    ) -> impl Iterator<Item = (&'a ModelFile, Range<u64>)> {
        let first = self.0.partition_point(|&end| end <= range.start);
        let from_there =
            files[first..].iter().zip(&self.0[first..]).map(|(file, &end)| (file, end - file.len, end));
        from_there
            .take_while(move |&(_, start, _)| start < range.end)
            .map(move |(file, start, end)| (file, range.start.max(start) - start..range.end.min(end) - start))
            .filter(|(_, part)| !part.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use driftnet_release::BLOCK_SIZE;

    use super::*;

    #[test]
    fn the_scrub_leaves_the_rest_of_a_model_in_the_cache() {
        let block = BLOCK_SIZE as u64;
        let file = |path: &str| ModelFile { path: path.into(), len: 10 * block + 5, executable: false };
        let files = ["a", "b", "c"].map(file).to_vec();
        let model = ModelFiles::new(Arc::new(RealDisk::new("")), Arc::new(Direct), PathBuf::new(), files);
        let parts = BTreeMap::from([("a", 9 * block..10 * block + 5), ("b", 0..2 * block - 5)]);
        assert_eq!(model.parts(&(9..12).collect()), parts);
    }
}
