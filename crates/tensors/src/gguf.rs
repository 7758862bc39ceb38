//! A GGUF file is its metadata, a list of its tensors, and their data. Versions 2 and 3 are read.

use std::{
    io::{self, BufReader, Read, Seek},
    ops::Range,
};

use driftnet_release::ModelSource;

use crate::{Parsed, Tensor, Unknown, float::Float, kind::Kind, reader::FileReader};

const DEFAULT_ALIGNMENT: u64 = 32;
/// The format's own limit on a key, which is ample for a tensor's name.
const MAX_NAME: u64 = 65_535;
const MAX_AXES: u32 = 8;
const MAX_NESTING: u32 = 8;

const Q8_1: u32 = 9;
/// Python's library gives a block of Q8_1 so many bytes, which is four more than ggml does.
const WIDE_Q8_1: u64 = 40;

const UINT32: u32 = 4;
const STRING: u32 = 8;
const ARRAY: u32 = 9;

pub(super) fn tensors(model: &dyn ModelSource, file: &Range<u64>) -> Parsed<Vec<Tensor>> {
    let mut header = Header { reader: FileReader::buffered(model, file), is_big_endian: false };
    let is_gguf = header.bytes().ok() == Some(*b"GGUF");
    header.is_big_endian = match is_gguf.then(|| header.bytes()).transpose()? {
        Some([2 | 3, 0, 0, 0]) => false,
        Some([0, 0, 0, 3]) => true,
        _ => return Err(Unknown("it is not GGUF of version 2 or 3".into()).into()),
    };
    let (count, keys) = (header.u64()?, header.u64()?);
    let alignment = header.alignment(keys)?;
    let entries = (0..count).map(|_| header.entry()).collect::<Parsed<Vec<_>>>()?;
    let data =
        header.reader.stream_position()?.checked_next_multiple_of(alignment).ok_or("its alignment is 0")?;
    let last = entries.iter().map(|entry| entry.offset).max();
    let tensor = |Entry { name, shape, kind, offset }| {
        let (mut element, numbers, bytes) = block_of(kind);
        let blocks = shape.iter().copied().fold(1, u64::saturating_mul) / numbers;
        let (start, mut len) = (data.saturating_add(offset), blocks.saturating_mul(bytes as u64));
        let padded_end = start.saturating_add(len).checked_next_multiple_of(alignment).unwrap_or(u64::MAX);
        if kind == Q8_1 && Some(offset) == last && padded_end < file.end - file.start {
            (element, len) = (Kind::BYTES, blocks.saturating_mul(WIDE_Q8_1));
        }
        let element = element.big_endian_if(header.is_big_endian);
        Tensor::new(&name, element, shape.into_iter().rev(), file, start..start.saturating_add(len))
    };
    entries.into_iter().map(tensor).collect()
}

struct Entry {
    name: String,
    /// The innermost axis comes first.
    shape: Vec<u64>,
    kind: u32,
    offset: u64,
}

/// The kind of a type, the numbers in each of its blocks, and the bytes in each.
fn block_of(kind: u32) -> (Kind, u64, usize) {
    let plain = |kind: Kind| (kind, 1, kind.width.bytes());
    let quantised = |numbers, bytes, scale_at| (Kind::blocks(bytes, Float::F16, scale_at), numbers, bytes);
    match kind {
        0 => plain(Kind::float(Float::F32)),
        1 => plain(Kind::float(Float::F16)),
        2 | 20 => quantised(32, 18, 0),                     // Q4_0, IQ4_NL
        3 => quantised(32, 20, 0),                          // Q4_1
        6 => quantised(32, 22, 0),                          // Q5_0
        7 => quantised(32, 24, 0),                          // Q5_1
        8 => quantised(32, 34, 0),                          // Q8_0
        9 => quantised(32, 36, 0),                          // Q8_1
        10 => quantised(256, 84, 80),                       // Q2_K
        11 => quantised(256, 110, 108),                     // Q3_K
        12 => quantised(256, 144, 0),                       // Q4_K
        13 => quantised(256, 176, 0),                       // Q5_K
        14 => quantised(256, 210, 208),                     // Q6_K
        15 => (Kind::blocks(292, Float::F32, 0), 256, 292), // Q8_K
        16 => quantised(256, 66, 0),                        // IQ2_XXS
        17 => quantised(256, 74, 0),                        // IQ2_XS
        18 => quantised(256, 98, 0),                        // IQ3_XXS
        19 => quantised(256, 50, 0),                        // IQ1_S
        21 => quantised(256, 110, 0),                       // IQ3_S
        22 => quantised(256, 82, 0),                        // IQ2_S
        23 => quantised(256, 136, 0),                       // IQ4_XS
        24..=27 => plain(Kind::other(1 << (kind - 24))),    // I8, I16, I32, I64
        28 => plain(Kind::float(Float::F64)),
        29 => (Kind::BYTES, 256, 56), // IQ1_M
        30 => plain(Kind::float(Float::BF16)),
        34 => quantised(256, 54, 52),                     // TQ1_0
        35 => quantised(256, 66, 64),                     // TQ2_0
        39 => (Kind::blocks(17, Float::E8M0, 0), 32, 17), // MXFP4
        40 => (Kind::BYTES, 64, 36),                      // NVFP4
        41 => quantised(128, 18, 0),                      // Q1_0
        // A newer type must begin within the file too, and has at least a bit for each number.
        _ => (Kind::BYTES, 8, 1),
    }
}

struct Header<'a> {
    reader: BufReader<FileReader<'a>>,
    is_big_endian: bool,
}

impl Header<'_> {
    fn fill(&mut self, bytes: &mut [u8]) -> Parsed<()> {
        self.reader.read_exact(bytes).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => "it is cut short within its header".into(),
            _ => error.into(),
        })
    }

    fn bytes<const N: usize>(&mut self) -> Parsed<[u8; N]> {
        let mut bytes = [0; N];
        self.fill(&mut bytes).map(|()| bytes)
    }

    fn u32(&mut self) -> Parsed<u32> {
        self.bytes().map(if self.is_big_endian { u32::from_be_bytes } else { u32::from_le_bytes })
    }

    fn u64(&mut self) -> Parsed<u64> {
        self.bytes().map(if self.is_big_endian { u64::from_be_bytes } else { u64::from_le_bytes })
    }

    fn name(&mut self) -> Parsed<String> {
        let len =
            Some(self.u64()?).filter(|&len| len <= MAX_NAME).ok_or("a name in its header is too long")?;
        let mut name = vec![0; len as usize];
        self.fill(&mut name)?;
        Ok(String::from_utf8_lossy(&name).into_owned())
    }

    /// Reads the metadata, of which only the alignment is wanted.
    fn alignment(&mut self, keys: u64) -> Parsed<u64> {
        let mut alignment = DEFAULT_ALIGNMENT;
        for _ in 0..keys {
            match (self.name()?.as_str(), self.u32()?) {
                ("general.alignment", UINT32) => alignment = self.u32()?.into(),
                (_, kind) => self.skip(kind, 1, MAX_NESTING)?,
            }
        }
        Ok(alignment)
    }

    fn skip(&mut self, kind: u32, count: u64, nesting: u32) -> Parsed<()> {
        let size = match kind {
            0 | 1 | 7 => 1,
            2 | 3 => 2,
            4..=6 => 4,
            10..=12 => 8,
            STRING | ARRAY if nesting > 0 => {
                for _ in 0..count {
                    // A string is an array of bytes that does not name their kind.
                    let (kind, count) = (if kind == ARRAY { self.u32()? } else { 0 }, self.u64()?);
                    self.skip(kind, count, nesting - 1)?;
                }
                return Ok(());
            }
            _ => return Err(Unknown("its metadata has a kind of value that is not known".into()).into()),
        };
        let len =
            u32::try_from(count.saturating_mul(size)).map_err(|_| "a value in its header is too long")?;
        Ok(self.reader.seek_relative(len.into())?)
    }

    fn entry(&mut self) -> Parsed<Entry> {
        let name = self.name()?;
        let axes = Some(self.u32()?).filter(|&axes| axes <= MAX_AXES).ok_or("a tensor has too many axes")?;
        let shape = (0..axes).map(|_| self.u64()).collect::<Parsed<_>>()?;
        Ok(Entry { name, shape, kind: self.u32()?, offset: self.u64()? })
    }
}
