//! How a folder says that this program must leave it alone.
//!
//! Most changes need no new format: unknown files and unknown entries of the log are kept, and ignored. A program that
//! stores something which this one would misread first creates an empty file `format-N`, with a higher number. The number
//! is in the name, where a damaged sector cannot change it and strand a boat.

use std::{io, path::Path};

use crate::Disk;

/// The newest format that this program reads. A folder that names none is of this one, or of an earlier one.
pub const FORMAT: u32 = 2;

/// Fails with [`io::ErrorKind::Unsupported`] for a folder of a later format. Any trouble in listing the folder is left
/// for the work that follows to meet.
pub fn check_format(disk: &dyn Disk) -> io::Result<()> {
    let names = disk.list(Path::new("")).unwrap_or_default();
    let formats = names.iter().filter_map(|name| name.strip_prefix("format-")?.parse::<u32>().ok());
    match formats.max().filter(|&format| format > FORMAT) {
        None => Ok(()),
        Some(format) => Err(io::Error::new(
            io::ErrorKind::Unsupported,
            format!(
                "a later Driftnet wrote it, in format {format}, and this one reads up to format {FORMAT}; \
                 install the later one"
            ),
        )),
    }
}
