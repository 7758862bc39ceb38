//! Looks for secrets inside gzip, bzip2, xz, zstd, tar and zip files, and inside those that they hold.
//!
//! A file is known by its first bytes. Weights can begin with the same bytes by chance, so what does not unpack is no error,
//! but only a [gap](Gap) that the publisher is asked about.

use std::{
    fmt,
    io::{self, Cursor, Read, Seek},
    ops::Range,
};

use bzip2::bufread::BzDecoder;
use driftnet_release::{BLOCK_SIZE, ModelSource};
use driftnet_tensors::FileReader;
use flate2::bufread::GzDecoder;
use zip::{CompressionMethod, ZipArchive};

use super::{
    Found, OVERLAP, find_in, find_in_unpacked_passage,
    streams::{Packed, Streams},
};

/// The search ends at this depth, and after this many bytes of one file, so that a small file cannot keep it going for ever.
const DEEPEST: u8 = 6;
const MOST_UNPACKED: u64 = 16 << 30;
/// A zip file is read from its end, so one that lies inside another file is held in memory.
const LARGEST_INNER_ZIP: u64 = 256 << 20;
/// A packer may refer back by two to this power of bytes, all of which are held in memory.
const WIDEST_WINDOW: u32 = 30;
const TAR_MARK: Range<usize> = 257..262;

/// A passage of base64 is unpacked to at most this many times its length. A model can hold any number of them.
const MOST_GROWTH: u64 = 64;
/// A tar archive ends in two blocks of zeros.
const TAR_BLOCK: u64 = 512;

/// Why some of an archive was not searched.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Gap {
    Broken,
    Encrypted,
    TooLarge,
    Unknown(&'static str),
}

impl fmt::Display for Gap {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Broken => return f.write_str("is cut short or damaged"),
            Self::Encrypted => f.write_str("is encrypted")?,
            Self::TooLarge => f.write_str("is too large or too deeply nested")?,
            Self::Unknown(form) => write!(f, "is packed with {form}")?,
        }
        f.write_str(", so it cannot be searched for keys")
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Form {
    Plain,
    Deflate,
    Gzip,
    Bzip2,
    Xz,
    Zstd,
    Tar,
    Zip,
    /// A script or a program may have a zip file at its end.
    Program,
    Unknown(&'static str),
}

impl Form {
    fn of(head: &[u8]) -> Self {
        match head {
            [0x1f, 0x8b, 8, ..] => Self::Gzip,
            [b'B', b'Z', b'h', b'1'..=b'9', ..] => Self::Bzip2,
            [0xfd, b'7', b'z', b'X', b'Z', ..] => Self::Xz,
            [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => Self::Zstd,
            _ if head.get(TAR_MARK) == Some(b"ustar") => Self::Tar,
            [b'P', b'K', 3, 4, ..] => Self::Zip,
            [b'#', b'!', ..] | [0x7f, b'E', b'L', b'F', ..] | [b'M', b'Z', ..] => Self::Program,
            [b'7', b'z', 0xbc, 0xaf, 0x27, 0x1c, ..] => Self::Unknown("7z"),
            [b'R', b'a', b'r', b'!', 0x1a, 7, ..] => Self::Unknown("RAR"),
            [4, 0x22, 0x4d, 0x18, ..] | [2, 0x21, 0x4c, 0x18, ..] => Self::Unknown("LZ4"),
            [b'L', b'Z', b'I', b'P', 1, ..] => Self::Unknown("lzip"),
            [0x89, b'L', b'Z', b'O', 0, ..] => Self::Unknown("lzop"),
            [0x5d, 0, 0, _, _, 0xff, 0xff, 0xff, 0xff, ..] => Self::Unknown("LZMA"),
            [0x1f, 0x9d, 0x90, ..] => Self::Unknown("compress"),
            [b'M', b'S', b'C', b'F', 0, 0, 0, 0, ..] => Self::Unknown("CAB"),
            [b'h', b's', b'q', b's', ..] => Self::Unknown("SquashFS"),
            [0xed, 0xab, 0xee, 0xdb, ..] => Self::Unknown("RPM"),
            _ if head.starts_with(b"!<arch>\ndebian") => Self::Unknown("dpkg"),
            _ => Self::Plain,
        }
    }
}

/// Whether a file that begins so is one compressed stream, in which a small change alters all that follows.
pub fn is_compressed(head: &[u8]) -> bool {
    matches!(Form::of(head), Form::Gzip | Form::Bzip2 | Form::Xz | Form::Zstd)
}

/// The kind of secret that the file at `place` unpacks to, if any, and the first gap in the search.
pub(super) fn find(model: &impl ModelSource, place: Range<u64>) -> io::Result<(Found, Option<Gap>)> {
    let head = model.read(place.start..place.end.min(place.start + TAR_MARK.end as u64))?;
    let mut file = FileReader::buffered(model, &place);
    let mut search = Search { bytes_left: MOST_UNPACKED, look: find_in, gap: None };
    let found = match Form::of(&head) {
        Form::Plain => None,
        form @ (Form::Zip | Form::Program) => search.in_zip(form, file, 0),
        form => search.in_form(form, &mut file, 0),
    };
    Ok((found, search.gap))
}

/// The kind of secret that a decoded passage of base64 unpacks to.
pub(super) fn find_in_passage(mut passage: &[u8]) -> Found {
    let form = Some(Form::of(passage)).filter(|it| !matches!(it, Form::Plain | Form::Program))?;
    let bytes_left = passage.len() as u64 * MOST_GROWTH;
    Search { bytes_left, look: find_in_unpacked_passage, gap: None }.in_form(form, &mut passage, 0)
}

fn zstd_frame(file: Packed<'_>) -> io::Result<zstd::Decoder<'static, Packed<'_>>> {
    let mut frame = zstd::Decoder::with_buffer(file)?.single_frame();
    frame.window_log_max(WIDEST_WINDOW)?;
    Ok(frame)
}

struct Search {
    bytes_left: u64,
    look: fn(&[u8]) -> Found,
    gap: Option<Gap>,
}

impl Search {
    fn miss(&mut self, gap: Gap) -> Found {
        self.gap.get_or_insert(gap);
        None
    }

    fn unless_broken<T, E>(&mut self, result: Result<T, E>) -> Option<T> {
        result.map_err(|_| self.miss(Gap::Broken)).ok()
    }

    /// What comes before an error counts, since anyone could unpack that much of a truncated file.
    fn read_up_to(&mut self, file: &mut dyn Read, most: u64) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.unless_broken(file.take(most).read_to_end(&mut bytes));
        bytes
    }

    fn in_file(&mut self, file: &mut dyn Read, depth: u8) -> Found {
        let head = self.read_up_to(file, TAR_MARK.end as u64);
        let mut form = Form::of(&head);
        if depth >= DEEPEST && form != Form::Plain {
            self.miss(Gap::TooLarge);
            form = Form::Plain;
        }
        self.in_form(form, &mut head.chain(file), depth + 1)
    }

    fn in_form(&mut self, form: Form, file: &mut dyn Read, depth: u8) -> Found {
        match form {
            Form::Plain => self.in_plain(file),
            Form::Unknown(name) => self.miss(Gap::Unknown(name)).or_else(|| self.in_plain(file)),
            Form::Deflate => self.in_file(&mut flate2::read::DeflateDecoder::new(file), depth),
            Form::Gzip => {
                self.in_streams(Streams::new(file, |it| Ok(GzDecoder::new(it)), GzDecoder::into_inner), depth)
            }
            Form::Bzip2 => {
                self.in_streams(Streams::new(file, |it| Ok(BzDecoder::new(it)), BzDecoder::into_inner), depth)
            }
            Form::Xz => self.in_file(&mut lzma_rust2::XzReader::new(file, true), depth),
            Form::Zstd => self.in_streams(Streams::new(file, zstd_frame, zstd::Decoder::finish), depth),
            Form::Tar => self.in_tar(file, depth),
            Form::Zip | Form::Program => {
                let most = LARGEST_INNER_ZIP.min(self.bytes_left);
                let start = self.read_up_to(file, most);
                if form == Form::Zip && start.len() as u64 == most {
                    self.miss(Gap::TooLarge);
                }
                let found = self.in_zip(form, Cursor::new(&start[..]), depth);
                found.or_else(|| self.in_plain(&mut start.chain(file)))
            }
        }
    }

    fn in_streams(&mut self, streams: io::Result<impl Read>, depth: u8) -> Found {
        let mut streams = self.unless_broken(streams)?;
        self.in_file(&mut streams, depth)
    }

    fn in_tar(&mut self, file: &mut dyn Read, depth: u8) -> Found {
        let mut archive = tar::Archive::new(&mut *file);
        for member in self.unless_broken(archive.entries())? {
            let mut member = self.unless_broken(member)?;
            if let Some(found) = self.in_file(&mut member, depth) {
                return Some(found);
            }
            if self.bytes_left == 0 {
                return None;
            }
        }
        // The members also end if the archive is cut between two of them. Only a whole one has a block left then.
        if self.read_up_to(file, TAR_BLOCK).len() as u64 != TAR_BLOCK {
            self.miss(Gap::Broken);
        }
        // A packer around the archive checks its own end only once that is read.
        self.in_plain(file)
    }

    fn in_zip(&mut self, form: Form, file: impl Read + Seek, depth: u8) -> Found {
        let archive = ZipArchive::new(file);
        let mut archive = if form == Form::Program { archive.ok()? } else { self.unless_broken(archive)? };
        (0..archive.len()).find_map(|at| {
            let mut member = self.unless_broken(archive.by_index_raw(at))?;
            match member.compression() {
                _ if member.encrypted() => self.miss(Gap::Encrypted),
                CompressionMethod::DEFLATE => self.in_form(Form::Deflate, &mut member, depth),
                CompressionMethod::STORE
                | CompressionMethod::BZIP2
                | CompressionMethod::ZSTD
                | CompressionMethod::XZ => self.in_file(&mut member, depth),
                CompressionMethod::LZMA => {
                    let header = <[u8; 9]>::try_from(self.read_up_to(&mut member, 9));
                    let [_, _, _, _, properties, window @ ..] = self.unless_broken(header)?;
                    let (len, window) = (member.size(), u32::from_le_bytes(window).min(1 << WIDEST_WINDOW));
                    let reader =
                        lzma_rust2::LzmaReader::new_with_props(member, len, properties, window, None);
                    let mut reader = self.unless_broken(reader)?;
                    self.in_file(&mut reader, depth)
                }
                _ => self.miss(Gap::Unknown("a rare method of zip's")),
            }
        })
    }

    fn in_plain(&mut self, file: &mut dyn Read) -> Found {
        let mut window = Vec::new();
        loop {
            if self.bytes_left == 0 {
                return self.miss(Gap::TooLarge);
            }
            let block = self.read_up_to(file, self.bytes_left.min(BLOCK_SIZE as u64));
            self.bytes_left -= block.len() as u64;
            window.drain(..window.len().saturating_sub(OVERLAP as usize));
            window.extend(&block);
            let found = (self.look)(&window);
            if found.is_some() || block.is_empty() {
                return found;
            }
        }
    }
}
