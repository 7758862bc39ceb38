//! A model's index: its files, and the hash of each block. The manifest names the index by its hash.
//!
//! Invariant: an `Index` is well formed. Its paths stay inside the model's folder and can all exist at
//! once, and it has one hash for each block. Equal models have equal indexes, byte for byte.

use std::collections::BTreeSet;

use bytes::Bytes;

use crate::{
    BLOCK_SIZE, Chunk, Hash, Math, Model, ModelError, ModelFile, ModelSource, Verified, bounded::AtMost,
    manifest::MAX_CHUNKS, map_in_parallel,
};

const FORMAT: u8 = 1;

/// Linux's limit on one name. Whole paths get four times that, well within its limit for those.
const MAX_NAME: usize = 255;
const MAX_PATH: usize = 1024;
/// Each takes about 100 bytes in memory beside its path, and a build holds several such lists.
const MAX_FILES: usize = 16_384;
/// A build lists the whole path of every folder too, and removing them holds one open at each level.
const MAX_FOLDERS: usize = 16_384;
const MAX_DEPTH: usize = 64;

pub(crate) type FileList = AtMost<ModelFile, MAX_FILES>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Index {
    files: Vec<ModelFile>,
    blocks: Vec<Hash>,
    bytes: Bytes,
    model: Model,
}

impl Index {
    /// Reads the whole model.
    pub fn of(source: &dyn ModelSource, math: &dyn Math) -> Result<Self, ModelError> {
        let hashes = (0..block_count(source.files())?).map(|number| Ok(math.hash(&source.block(number)?)));
        Self::new(source.files().to_vec(), hashes.collect::<Result<_, ModelError>>()?)
    }

    /// Reads the whole model on several threads, which suits a command but not a daemon.
    pub fn in_parallel(source: &dyn ModelSource) -> Result<Self, ModelError> {
        let hashes =
            map_in_parallel(0..block_count(source.files())?, |number| Ok(Hash::of(&source.block(number)?)));
        Self::new(source.files().to_vec(), hashes.collect::<Result<_, ModelError>>()?)
    }

    /// Checks from the list alone that these files can be a model. Returns the length that its index would have.
    pub fn len_for(files: &[ModelFile]) -> Result<u32, ModelError> {
        let unread = vec![Hash([0; 32]); block_count(files)?.into()];
        Ok(Self::new(files.to_vec(), unread)?.model.index_len)
    }

    /// `None` unless `chunk` is a well-formed index of exactly this model.
    pub fn parse(chunk: &Verified<Chunk>, model: &Model) -> Option<Self> {
        let (files, blocks): (FileList, _) =
            postcard::from_bytes(chunk.bytes.strip_prefix(&[FORMAT])?).ok()?;
        Self::checked(files.0, blocks, model)
    }

    /// `None` unless these make the index that `model` names.
    pub(crate) fn checked(files: Vec<ModelFile>, blocks: Vec<Hash>, model: &Model) -> Option<Self> {
        let whole = usize::from(block_count(&files).ok()?) == blocks.len();
        whole.then(|| Self::new(files, blocks).ok())?.filter(|index| index.model == *model)
    }

    /// `files` must have passed [`block_count`], and `blocks` be that many.
    pub(crate) fn new(files: Vec<ModelFile>, blocks: Vec<Hash>) -> Result<Self, ModelError> {
        // This writes the encoding of `(files, blocks)`, whose hashes serde would write a byte at a time.
        let mut bytes =
            postcard::to_extend(&(&files, blocks.len()), vec![FORMAT]).expect("a Vec always has room");
        blocks.iter().for_each(|hash| bytes.extend_from_slice(&hash.0));
        let model = Model {
            len: files.iter().map(|file| file.len).sum(),
            index: Hash::of(&bytes),
            index_len: bytes.len().try_into().map_err(|_| ModelError::TooLarge)?,
        };
        model.validate().map_err(|_| ModelError::TooLarge)?;
        Ok(Self { files, blocks, bytes: bytes.into(), model })
    }

    pub fn files(&self) -> &[ModelFile] {
        &self.files
    }

    pub fn blocks(&self) -> &[Hash] {
        &self.blocks
    }

    /// Each block's number and hash.
    pub fn numbered(&self) -> impl Iterator<Item = (u16, Hash)> + '_ {
        (0..).zip(self.blocks.iter().copied())
    }

    /// As it is stored and sent.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// How a manifest or a charter names this model.
    pub fn model(&self) -> Model {
        self.model
    }
}

/// How many blocks these files make, if they can be a model at all.
pub(crate) fn block_count(files: &[ModelFile]) -> Result<u16, ModelError> {
    if files.len() > MAX_FILES {
        return Err(ModelError::TooLarge);
    }
    let (mut earlier, mut folders) = (BTreeSet::new(), BTreeSet::new());
    for file in files {
        let path = file.path.as_str();
        // Whatever lay inside a folder that is listed as empty would come directly after it.
        let follows = |last: &&str| *last < path && !(last.ends_with('/') && path.starts_with(last));
        let in_order = earlier.last().is_none_or(follows);
        if !is_safe(file) || !in_order || file.folders().any(|folder| earlier.contains(folder)) {
            return Err(ModelError::BadPath(path.to_owned()));
        }
        folders.extend(file.folders());
        if folders.len() > MAX_FOLDERS || file.folders().count() > MAX_DEPTH {
            return Err(ModelError::TooManyFolders);
        }
        earlier.insert(path);
    }
    let len = files.iter().fold(0, |sum: u64, file| sum.saturating_add(file.len));
    match len.div_ceil(BLOCK_SIZE as u64) {
        0 => Err(ModelError::Empty),
        count @ ..=MAX_CHUNKS => Ok(count as u16),
        _ => Err(ModelError::TooLarge),
    }
}

fn is_safe(file: &ModelFile) -> bool {
    let path = match file.path.strip_suffix('/') {
        Some(folder) if *file == ModelFile::empty_folder(folder) => folder,
        _ => &file.path,
    };
    let plain = |name: &str| !matches!(name, "" | "." | "..") && name.len() <= MAX_NAME;
    path.len() <= MAX_PATH && !path.contains('\0') && path.split('/').all(plain)
}
