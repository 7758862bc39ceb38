//! Folders that travel from shore to a command, as tar archives that are never stored whole.

use std::{
    io::{self, BufReader, Write},
    path::Path,
};

use anyhow::{Context, Result};
use driftnet_release::join;

use crate::{client::Client, requests::Request};

const BUFFER_SIZE: usize = 256 << 10;

pub fn pack(folder: &Path, out: &mut dyn Write) -> io::Result<()> {
    let mut archive = tar::Builder::new(out);
    archive.follow_symlinks(false);
    archive.append_dir_all("", folder)?;
    archive.finish()
}

/// Unpacks the archive that the station sends for this request. No entry can reach outside `folder`.
pub fn fetch(station: &Client, request: Request, folder: &Path) -> Result<()> {
    let (input, mut pipe) = io::pipe()?;
    let unpack = || {
        let mut input = BufReader::with_capacity(BUFFER_SIZE, input);
        let unpacked = tar::Archive::new(&mut input).unpack(folder);
        // With the pipe read to its end, the download can fail only for a reason of its own.
        io::copy(&mut input, &mut io::sink()).and(unpacked)
    };
    let (unpacked, downloaded) = join(unpack, move || station.download(request, &mut pipe));
    downloaded?;
    unpacked.with_context(|| format!("cannot write in {}", folder.display()))
}
