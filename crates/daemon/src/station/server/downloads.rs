//! Deltas and models on their way out of the data folder, for a command that may be on another computer.

use std::{
    io::{self, Write},
    os::unix::net::UnixStream,
};

use anyhow::{Context, Result, bail, ensure};
use driftnet_control::{Call, Reply, api::Access, archive, wire};
use driftnet_node::Ledgers;
use driftnet_release::{Direct, Index, Release, ReleaseId};
use driftnet_store::{JobError, ModelFiles, RealDisk, StoredDelta, version_folder};

use super::{Server, VerifiedRequest};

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
                    let ledgers = self.ledgers(stream)?;
                    ensure!(
                        ledgers.of(release.track())?.in_demand(self.about.deltas_kept).contains(&&release),
                        "the delta of version {} is not needed any more, and was cleared away meanwhile; export again",
                        release.version
                    );
                    self.ask_about(release.track(), stream, VerifiedRequest::Doubt(release.version))?;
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

    /// The model is checked first, since a receiver such as curl cannot check it.
    pub(super) fn write_model(&self, stream: &UnixStream, id: ReleaseId, out: &mut dyn Write) -> Result<()> {
        let release = self.release(stream, id)?;
        let folder = self.config.data.join(version_folder(&release));
        let cannot_read = || format!("shore cannot read its copy of version {}", release.version);
        let files = ModelFiles::open(&folder).with_context(cannot_read)?.expecting(release.model);
        if Index::in_parallel(&files).with_context(cannot_read)?.model() != release.model {
            self.ask_about(release.track(), stream, VerifiedRequest::Doubt(release.version))?;
            bail!("shore's copy of version {} is corrupt; let the station repair it first", release.version);
        }
        archive::pack(&folder, out).with_context(cannot_read)
    }

    fn release(&self, stream: &UnixStream, id: ReleaseId) -> Result<Release> {
        self.ledgers(stream)?
            .releases()
            .find(|it| it.id() == id)
            .cloned()
            .context("this station knows no such release")
    }

    fn ledgers(&self, stream: &UnixStream) -> Result<Ledgers> {
        driftnet_control::ledgers_from(self.ask(stream, VerifiedRequest::Outline)?)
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
