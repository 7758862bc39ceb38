//! The fitted model's files while they are being made: a copy of the new model, whose tensors are then overwritten.

use std::{
    fs::{self, File, OpenOptions},
    io::{self, Write},
    ops::Range,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use driftnet_release::{BLOCK_SIZE, ModelFile, ModelSource, places};
use driftnet_store::ModelFiles;

pub(crate) struct Draft {
    folder: PathBuf,
    model: ModelFiles,
}

impl Draft {
    pub fn copy(model: &dyn ModelSource, folder: &Path) -> io::Result<Self> {
        for (file, place) in places(model.files()) {
            fs::create_dir_all(folder.join(file.folders().last().unwrap_or("")))?;
            if file.is_folder() {
                continue;
            }
            let mode = if file.executable { 0o777 } else { 0o666 };
            let mut copy = OpenOptions::new()
                .write(true)
                .create(true)
                .truncate(true)
                .mode(mode)
                .open(folder.join(&file.path))?;
            append(&mut copy, model, place)?;
        }
        Ok(Self { folder: folder.to_owned(), model: ModelFiles::open(folder)? })
    }

    pub fn model(&self) -> &ModelFiles {
        &self.model
    }

    /// `start` is a place in the model. The bytes lie within one file.
    pub fn overwrite(&self, start: u64, bytes: &[u8]) -> io::Result<()> {
        let (file, place) = places(self.model.files())
            .find(|(_, place)| place.contains(&start))
            .expect("a tensor lies in a file");
        OpenOptions::new()
            .write(true)
            .open(self.folder.join(&file.path))?
            .write_all_at(bytes, start - place.start)
    }

    pub fn sync(&self) -> io::Result<()> {
        let files = self.model.files();
        let paths = files.iter().map(|file| &*file.path).chain(files.iter().flat_map(ModelFile::folders));
        paths.chain([""]).try_for_each(|path| File::open(self.folder.join(path))?.sync_all())
    }
}

fn append(copy: &mut File, model: &dyn ModelSource, range: Range<u64>) -> io::Result<()> {
    let mut starts = range.clone().step_by(BLOCK_SIZE);
    starts.try_for_each(|start| copy.write_all(&model.read(start..range.end.min(start + BLOCK_SIZE as u64))?))
}
