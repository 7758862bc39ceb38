//! One file of a model as a stream, for the parsers that want one.

use std::{
    io::{self, BufReader, Read, Seek, SeekFrom},
    ops::Range,
};

use bytes::Bytes;
use driftnet_release::ModelSource;

/// The `len` bytes at `offset` in `file`, or as many of them as it has.
pub fn read_up_to(model: &dyn ModelSource, file: &Range<u64>, offset: u64, len: u64) -> io::Result<Bytes> {
    let start = file.start.saturating_add(offset).min(file.end);
    model.read(start..start.saturating_add(len).min(file.end))
}

pub struct FileReader<'a> {
    model: &'a dyn ModelSource,
    start: u64,
    len: u64,
    at: u64,
}

impl<'a> FileReader<'a> {
    pub fn buffered(model: &'a dyn ModelSource, file: &Range<u64>) -> BufReader<Self> {
        BufReader::new(Self { model, start: file.start, len: file.end - file.start, at: 0 })
    }
}

impl Read for FileReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let [from, to] = [0, buffer.len() as u64].map(|ahead| self.at.saturating_add(ahead).min(self.len));
        let bytes = self.model.read(self.start + from..self.start + to)?;
        buffer[..bytes.len()].copy_from_slice(&bytes);
        self.at += to - from;
        Ok(bytes.len())
    }
}

impl Seek for FileReader<'_> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let at = match to {
            SeekFrom::Start(at) => Some(at),
            SeekFrom::Current(by) => self.at.checked_add_signed(by),
            SeekFrom::End(by) => self.len.checked_add_signed(by),
        };
        self.at = at.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.at)
    }
}
