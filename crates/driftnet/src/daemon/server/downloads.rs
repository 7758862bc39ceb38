//! Deltas and models on their way out of the data folder, for a command that may be on another computer.

use std::{
    io::{self, Write},
    os::unix::net::UnixStream,
};

use anyhow::{Context, Result, bail};
use driftnet_release::{Direct, Release, ReleaseId};
use driftnet_store::{JobError, RealDisk, StoredDelta, version_folder};

use super::{Server, VerifiedRequest};
use crate::{
    api::Access,
    archive,
    control::{self, Call, Reply, wire},
};

impl Server {
    pub(super) fn download(
        &self,
        stream: &UnixStream,
        call: &Call,
        write: impl FnOnce(&mut dyn Write) -> Result<()>,
    ) -> Result<Reply> {
        wire::in_pieces(&mut WhilePermitted { stream, call, access: &self.access }, write)
            .map(|()| Reply::Done)
    }

    /// Each chunk is checked before it is written.
    pub(super) fn write_delta(&self, stream: &UnixStream, id: ReleaseId, out: &mut dyn Write) -> Result<()> {
        let (release, disk) = (self.release(stream, id)?, RealDisk::only_to_read(&self.config.data));
        for chunk in StoredDelta::open(&disk, &release)?.chunks(&Direct) {
            match chunk {
                Err(JobError::Damaged) => {
                    bail!(
                        "the delta of version {} is corrupt here; export from another station",
                        release.version
                    )
                }
                chunk => out.write_all(&chunk?.bytes)?,
            }
        }
        Ok(())
    }

    /// The receiver checks the model against its manifest.
    pub(super) fn write_model(&self, stream: &UnixStream, id: ReleaseId, out: &mut dyn Write) -> Result<()> {
        let release = self.release(stream, id)?;
        archive::pack(&self.config.data.join(version_folder(&release)), out)
            .with_context(|| format!("shore cannot read its copy of version {}", release.version))
    }

    fn release(&self, stream: &UnixStream, id: ReleaseId) -> Result<Release> {
        let ledgers = control::ledgers_from(self.ask(stream, VerifiedRequest::Outline)?)?;
        ledgers.releases().find(|it| it.id() == id).cloned().context("this station knows no such release")
    }
}

/// Ends a download as soon as its token is revoked.
struct WhilePermitted<'a> {
    stream: &'a UnixStream,
    call: &'a Call,
    access: &'a Access,
}

impl Write for WhilePermitted<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.access.permit(&self.call.who, self.call.request.role()).map_err(io::Error::other)?;
        self.stream.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
