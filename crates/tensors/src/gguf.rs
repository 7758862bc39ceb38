//! A GGUF file is its metadata, a list of its tensors, and their data. Versions 2 and 3 are read, if they are little-endian.

use std::{
    io::{self, BufReader, Read, Seek},
    ops::Range,
};

use driftnet_release::{ModelSource, Width};

use crate::{Parsed, Tensor, Unknown, float::Float, reader::FileReader};

const DEFAULT_ALIGNMENT: u64 = 32;
/// The format's own limit on a key, which is ample for a tensor's name.
const MAX_NAME: u64 = 65_535;
const MAX_AXES: u32 = 8;
const MAX_NESTING: u32 = 8;

const UINT32: u32 = 4;
const STRING: u32 = 8;
const ARRAY: u32 = 9;

pub(super) fn tensors(model: &dyn ModelSource, file: &Range<u64>) -> Parsed<Vec<Tensor>> {
    let mut header = Header(FileReader::buffered(model, file));
    if header.bytes().ok() != Some(*b"GGUF") || !(2..=3).contains(&header.u32()?) {
        return Err(Unknown("it is not GGUF of version 2 or 3".into()).into());
    }
    let (count, keys) = (header.u64()?, header.u64()?);
    let alignment = header.alignment(keys)?;
    let entries = (0..count).map(|_| header.entry()).collect::<Parsed<Vec<_>>>()?;
    let data = header.0.stream_position()?.checked_next_multiple_of(alignment).ok_or("its alignment is 0")?;
    let tensor = |Entry { name, shape, kind, offset }| {
        let (element, numbers, bytes) = block_of(kind)?;
        let len = (shape.iter().copied().fold(1, u64::saturating_mul) / numbers).saturating_mul(bytes);
        let start = data.saturating_add(offset);
        Some(Tensor::new(&name, element, shape.into_iter().rev(), file, start..start.saturating_add(len)))
    };
    entries.into_iter().filter_map(tensor).collect()
}

struct Entry {
    name: String,
    /// The innermost axis comes first.
    shape: Vec<u64>,
    kind: u32,
    offset: u64,
}

/// The element of a type, the numbers in each of its blocks, and the bytes in each. Quantised blocks count as plain bytes.
fn block_of(kind: u32) -> Option<((Width, Option<Float>), u64, u64)> {
    let plain = |width: Width, float| ((width, float), 1, width.bytes() as u64);
    let quantised = |numbers, bytes| ((Width::One, None), numbers, bytes);
    Some(match kind {
        0 => plain(Width::Four, Some(Float::F32)),
        1 => plain(Width::Two, Some(Float::F16)),
        2 | 20 => quantised(32, 18), // Q4_0, IQ4_NL
        3 => quantised(32, 20),      // Q4_1
        6 => quantised(32, 22),      // Q5_0
        7 => quantised(32, 24),      // Q5_1
        8 => quantised(32, 34),      // Q8_0
        10 => quantised(256, 84),    // Q2_K
        11 => quantised(256, 110),   // Q3_K
        12 => quantised(256, 144),   // Q4_K
        13 => quantised(256, 176),   // Q5_K
        14 => quantised(256, 210),   // Q6_K
        23 => quantised(256, 136),   // IQ4_XS
        24 => plain(Width::One, None),
        25 => plain(Width::Two, None),
        26 => plain(Width::Four, None),
        27 => plain(Width::Eight, None),
        28 => plain(Width::Eight, Some(Float::F64)),
        30 => plain(Width::Two, Some(Float::BF16)),
        _ => return None,
    })
}

struct Header<'a>(BufReader<FileReader<'a>>);

impl Header<'_> {
    fn fill(&mut self, bytes: &mut [u8]) -> Parsed<()> {
        self.0.read_exact(bytes).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => "it is cut short within its header".into(),
            _ => error.into(),
        })
    }

    fn bytes<const N: usize>(&mut self) -> Parsed<[u8; N]> {
        let mut bytes = [0; N];
        self.fill(&mut bytes).map(|()| bytes)
    }

    fn u32(&mut self) -> Parsed<u32> {
        self.bytes().map(u32::from_le_bytes)
    }

    fn u64(&mut self) -> Parsed<u64> {
        self.bytes().map(u64::from_le_bytes)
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
        Ok(self.0.seek_relative(len.into())?)
    }

    fn entry(&mut self) -> Parsed<Entry> {
        let name = self.name()?;
        let axes = Some(self.u32()?).filter(|&axes| axes <= MAX_AXES).ok_or("a tensor has too many axes")?;
        let shape = (0..axes).map(|_| self.u64()).collect::<Parsed<_>>()?;
        Ok(Entry { name, shape, kind: self.u32()?, offset: self.u64()? })
    }
}
