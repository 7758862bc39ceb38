//! A model as it would read after some edits, without a copy of it.

use std::{io, ops::Range};

use bytes::Bytes;
use driftnet_release::{Direct, Math, ModelFile, ModelSource};

/// Bytes that take the place of a range of a model.
pub struct Edit {
    pub range: Range<u64>,
    pub bytes: Bytes,
}

pub struct Edited<'a> {
    original: &'a dyn ModelSource,
    files: Vec<ModelFile>,
    /// The edited model is these, end to end.
    pieces: Vec<Piece>,
}

enum Piece {
    Original(Range<u64>),
    New(Bytes),
}

impl<'a> Edited<'a> {
    /// The edits are in order of place, and each comes with the number of its file.
    pub fn new(original: &'a dyn ModelSource, edits: Vec<(usize, Edit)>) -> Self {
        let (mut files, mut pieces, mut start) = (original.files().to_vec(), Vec::new(), 0);
        for (file, Edit { range, bytes }) in edits {
            files[file].len = files[file].len - (range.end - range.start) + bytes.len() as u64;
            pieces.extend([Piece::Original(start..range.start), Piece::New(bytes)]);
            start = range.end;
        }
        pieces.push(Piece::Original(start..original.size()));
        Self { original, files, pieces }
    }
}

impl ModelSource for Edited<'_> {
    fn files(&self) -> &[ModelFile] {
        &self.files
    }

    fn read(&self, wanted: Range<u64>) -> io::Result<Bytes> {
        let (mut parts, mut end) = (Vec::new(), 0);
        for piece in &self.pieces {
            let start = end;
            end += match piece {
                Piece::Original(range) => range.end - range.start,
                Piece::New(bytes) => bytes.len() as u64,
            };
            let [from, to] = [wanted.start, wanted.end].map(|place| place.clamp(start, end) - start);
            if from < to {
                parts.push(match piece {
                    Piece::Original(range) => self.original.read(range.start + from..range.start + to)?,
                    Piece::New(bytes) => bytes.slice(from as usize..to as usize),
                });
            }
        }
        if wanted.end > end {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(Direct.join(&parts))
    }
}
