//! Reading a model a piece at a time, wherever it is kept. A model is its files end to end.

use std::{io, ops::Range};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{BLOCK_SIZE, Direct, Math};

/// A file of a model, or one of its empty folders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelFile {
    /// Relative to the model's folder, with `/` between names. An empty folder's path also ends in `/`.
    pub path: String,
    pub len: u64,
    pub executable: bool,
}

impl ModelFile {
    pub fn empty_folder(path: &str) -> Self {
        Self { path: format!("{path}/"), len: 0, executable: false }
    }

    pub fn is_folder(&self) -> bool {
        self.path.ends_with('/')
    }

    /// The folders that this entry needs, outermost first. An empty folder is the last of its own.
    pub fn folders(&self) -> impl Iterator<Item = &str> {
        self.path.match_indices('/').map(|(at, _)| &self.path[..at])
    }
}

/// Each file, and where its bytes lie in the model.
pub fn places(files: &[ModelFile]) -> impl Iterator<Item = (&ModelFile, Range<u64>)> {
    files.iter().scan(0, |end, file| {
        *end += file.len;
        Some((file, *end - file.len..*end))
    })
}

#[derive(Debug, thiserror::Error)]
pub enum ModelError {
    #[error("the model could not be read: {0}")]
    Read(#[from] io::Error),
    #[error("the delta could not be written: {0}")]
    Write(io::Error),
    #[error("the model is empty")]
    Empty,
    #[error("the model is over 8 GiB, or has over 16,384 files, or their names are too long in all")]
    TooLarge,
    #[error("the model has over 16,384 folders, or a file that lies over 64 folders deep")]
    TooManyFolders,
    #[error(
        "{0:?} cannot be a file of a model: paths must be distinct, in order, inside its folder, and of 1,024 bytes at most"
    )]
    BadPath(String),
    #[error("the base model on this disk is not the one that was released; let the station repair it first")]
    WrongBase,
}

/// The bytes are as found. Whoever needs to trust them checks them against an [`Index`](crate::Index).
pub trait ModelSource: Sync {
    /// In order of their paths.
    fn files(&self) -> &[ModelFile];

    /// Exactly these bytes of the model.
    fn read(&self, range: Range<u64>) -> io::Result<Bytes>;

    fn size(&self) -> u64 {
        self.files().iter().map(|file| file.len).sum()
    }

    fn block(&self, number: u16) -> io::Result<Bytes> {
        self.read(block_range(number, self.size()))
    }
}

/// Where a block lies in a model of `size` bytes.
pub fn block_range(number: u16, size: u64) -> Range<u64> {
    let start = u64::from(number) * BLOCK_SIZE as u64;
    start..size.min(start + BLOCK_SIZE as u64)
}

/// Splits `range` where a run of bytes is cut into pieces of `size`: each piece's number, and the part of it.
pub(crate) fn split(range: Range<u64>, size: u64) -> impl Iterator<Item = (usize, Range<usize>)> {
    let pieces = if range.is_empty() { 0..0 } else { range.start / size..range.end.div_ceil(size) };
    pieces.map(move |number| {
        let start = number * size;
        let within = range.start.saturating_sub(start) as usize..(range.end - start).min(size) as usize;
        (number as usize, within)
    })
}

/// A model held in memory. Models that share blocks share their memory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MemoryModel {
    pub files: Vec<ModelFile>,
    /// Each [`BLOCK_SIZE`] long, but for the last.
    pub blocks: Vec<Bytes>,
}

impl MemoryModel {
    /// The model of [`Release::blank`](crate::Release::blank). A model cannot be empty, so it has one byte.
    pub fn blank() -> Self {
        Self::single("blank", vec![Bytes::from_static(&[0])])
    }

    pub fn single(path: &str, blocks: Vec<Bytes>) -> Self {
        let len = blocks.iter().map(|block| block.len() as u64).sum();
        Self { files: vec![ModelFile { path: path.to_owned(), len, executable: false }], blocks }
    }
}

impl ModelSource for MemoryModel {
    fn files(&self) -> &[ModelFile] {
        &self.files
    }

    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        if range.end > self.size() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let pieces = split(range, BLOCK_SIZE as u64).map(|(number, part)| self.blocks[number].slice(part));
        Ok(Direct.join(&pieces.collect::<Vec<_>>()))
    }
}
