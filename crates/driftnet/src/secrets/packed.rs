//! Looks for secrets inside gzip, bzip2, xz, zstd, tar and zip files, and inside those that they hold.
//!
//! A file is known by its first bytes. Weights can begin with the same bytes by chance, so what does not unpack is no error.

use std::{
    io::{self, Cursor, Read, Seek},
    ops::Range,
};

use driftnet_release::{BLOCK_SIZE, ModelSource};
use driftnet_tensors::FileReader;
use zip::{CompressionMethod, ZipArchive};

use super::{OVERLAP, find_in};

/// The search ends at this depth, and after this many bytes of one file, so that a small file cannot keep it going for ever.
const DEEPEST: u8 = 6;
const MOST_UNPACKED: u64 = 16 << 30;
/// A zip file is read from its end, so one that lies inside another file is held in memory.
const LARGEST_INNER_ZIP: u64 = 256 << 20;
/// A packer may refer back by two to this power of bytes, all of which are held in memory.
const WIDEST_WINDOW: u32 = 30;
const TAR_MARK: Range<usize> = 257..262;

type Found = Option<&'static str>;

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
}

impl Form {
    fn of(head: &[u8]) -> Self {
        match head {
            [0x1f, 0x8b, 8, ..] => Self::Gzip,
            [b'B', b'Z', b'h', ..] => Self::Bzip2,
            [0xfd, b'7', b'z', b'X', b'Z', ..] => Self::Xz,
            [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => Self::Zstd,
            // A script or a program may have a zip file at its end.
            [b'P', b'K', 3, 4, ..] | [b'#', b'!', ..] | [0x7f, b'E', b'L', b'F', ..] | [b'M', b'Z', ..] => {
                Self::Zip
            }
            _ if head.get(TAR_MARK) == Some(b"ustar") => Self::Tar,
            _ => Self::Plain,
        }
    }
}

/// Whether a file that begins so is one compressed stream, in which a small change alters all that follows.
pub fn is_compressed(head: &[u8]) -> bool {
    matches!(Form::of(head), Form::Gzip | Form::Bzip2 | Form::Xz | Form::Zstd)
}

/// The kind of secret that the file at `place` unpacks to, if any.
pub(super) fn find(model: &impl ModelSource, place: Range<u64>) -> io::Result<Found> {
    let head = model.read(place.start..place.end.min(place.start + TAR_MARK.end as u64))?;
    let mut file = FileReader::buffered(model, &place);
    let mut search = Search { bytes_left: MOST_UNPACKED };
    Ok(match Form::of(&head) {
        Form::Plain => None,
        Form::Zip => search.in_zip(file, 0),
        form => search.in_form(form, &mut file, 0),
    })
}

struct Search {
    bytes_left: u64,
}

impl Search {
    fn in_file(&mut self, file: &mut dyn Read, depth: u8) -> Found {
        let head = read_up_to(file, TAR_MARK.end as u64);
        let form = if depth < DEEPEST { Form::of(&head) } else { Form::Plain };
        self.in_form(form, &mut head.chain(file), depth + 1)
    }

    fn in_form(&mut self, form: Form, file: &mut dyn Read, depth: u8) -> Found {
        match form {
            Form::Plain => self.in_plain(file),
            Form::Deflate => self.in_file(&mut flate2::read::DeflateDecoder::new(file), depth),
            Form::Gzip => self.in_file(&mut flate2::read::MultiGzDecoder::new(file), depth),
            Form::Bzip2 => self.in_file(&mut bzip2::read::MultiBzDecoder::new(file), depth),
            Form::Xz => self.in_file(&mut lzma_rust2::XzReader::new(file, true), depth),
            Form::Zstd => {
                let mut frames = zstd::Decoder::new(file).ok()?;
                frames.window_log_max(WIDEST_WINDOW).ok()?;
                self.in_file(&mut frames, depth)
            }
            Form::Tar => {
                let mut archive = tar::Archive::new(file);
                let mut members = archive.entries().ok()?.map_while(Result::ok);
                members.find_map(|mut member| self.in_file(&mut member, depth))
            }
            Form::Zip => {
                let start = read_up_to(file, LARGEST_INNER_ZIP.min(self.bytes_left));
                self.in_zip(Cursor::new(&start[..]), depth).or_else(|| self.in_plain(&mut start.chain(file)))
            }
        }
    }

    fn in_zip(&mut self, file: impl Read + Seek, depth: u8) -> Found {
        let mut archive = ZipArchive::new(file).ok()?;
        (0..archive.len()).find_map(|at| {
            let mut member = archive.by_index_raw(at).ok()?;
            if member.compression() == CompressionMethod::DEFLATE {
                return self.in_form(Form::Deflate, &mut member, depth);
            }
            if member.compression() != CompressionMethod::LZMA {
                return self.in_file(&mut member, depth);
            }
            let [_, _, _, _, properties, window @ ..]: [u8; 9] =
                read_up_to(&mut member, 9).try_into().ok()?;
            let (len, window) = (member.size(), u32::from_le_bytes(window).min(1 << WIDEST_WINDOW));
            self.in_file(
                &mut lzma_rust2::LzmaReader::new_with_props(member, len, properties, window, None).ok()?,
                depth,
            )
        })
    }

    fn in_plain(&mut self, file: &mut dyn Read) -> Found {
        let mut window = Vec::new();
        loop {
            let block = read_up_to(file, self.bytes_left.min(BLOCK_SIZE as u64));
            self.bytes_left -= block.len() as u64;
            window.drain(..window.len().saturating_sub(OVERLAP as usize));
            window.extend(&block);
            let found = find_in(&window);
            if found.is_some() || block.is_empty() {
                return found;
            }
        }
    }
}

/// What comes before an error counts, since anyone could unpack that much of a truncated file.
fn read_up_to(file: &mut dyn Read, most: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    _ = file.take(most).read_to_end(&mut bytes);
    bytes
}
