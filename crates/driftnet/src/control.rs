//! The control socket, by which commands talk to a running station: one request and one reply a connection.
//!
//! Only the station's own user can connect. Even so, the station verifies all that it is handed.

use std::{
    fs::File,
    io::{self, Read, Write},
    net::Shutdown,
    os::{fd::AsRawFd, unix::net::UnixStream},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use driftnet_node::{Ledger, Status};
use driftnet_release::{Trust, Version};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Parcel, config::Config, report::Report};

/// A delta this large would take over an hour on the air at 2 Mbps.
const MAX_MESSAGE: usize = 1 << 30;
/// Time to sync the largest delta on a slow disk.
const PATIENCE: Duration = Duration::from_secs(300);
const MISMATCH: &str = "the station runs another version of driftnet; restart it";

#[derive(Serialize, Deserialize)]
pub enum Request {
    Status,
    Records,
    Stage {
        version: Version,
        percent: f64,
    },
    /// With a [`Parcel`] attached.
    Submit,
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Status {
        name: String,
        status: Status,
    },
    Records {
        charter: Bytes,
        records: Vec<Bytes>,
    },
    /// The stage is synced, and includes the boats of these names.
    Staged(Vec<String>),
    /// The parcel is synced.
    Submitted,
    Refused(String),
}

/// A socket's path may have only 108 bytes, so it is named through the open data folder.
pub fn socket_path(data: &File) -> PathBuf {
    format!("/proc/self/fd/{}/control.sock", data.as_raw_fd()).into()
}

pub fn send(mut stream: &UnixStream, message: &impl Serialize, attachment: &[u8]) -> Result<()> {
    stream.write_all(&postcard::to_stdvec(message)?)?;
    stream.write_all(attachment)?;
    Ok(stream.shutdown(Shutdown::Write)?)
}

/// The message and its attachment.
pub fn receive<T: DeserializeOwned>(stream: &UnixStream) -> Result<(T, Bytes)> {
    let mut bytes = Vec::new();
    stream.take(MAX_MESSAGE as u64).read_to_end(&mut bytes)?;
    ensure!(!bytes.is_empty(), "the connection was closed");
    let bytes = Bytes::from(bytes);
    let (message, attachment) = postcard::take_from_bytes(&bytes).ok().context(MISMATCH)?;
    Ok((message, bytes.slice_ref(attachment)))
}

/// The command's end of the socket.
pub struct Client<'a> {
    data: &'a Path,
}

impl<'a> Client<'a> {
    pub fn new(config: &'a Config) -> Self {
        Self { data: &config.data }
    }

    pub fn status(&self) -> Result<Report> {
        let Reply::Status { name, status } = self.ask(&Request::Status, &[])? else { bail!(MISMATCH) };
        Ok(Report { name, status })
    }

    pub fn ledger(&self) -> Result<Ledger> {
        let Reply::Records { charter, records } = self.ask(&Request::Records, &[])? else { bail!(MISMATCH) };
        let mut ledger = Ledger::new(Trust::from_bytes(charter)?);
        for record in records {
            ledger.insert(ledger.trust().verify(record)?);
        }
        Ok(ledger)
    }

    pub fn stage(&self, version: Version, percent: f64) -> Result<Vec<String>> {
        let Reply::Staged(boats) = self.ask(&Request::Stage { version, percent }, &[])? else {
            bail!(MISMATCH)
        };
        Ok(boats)
    }

    pub fn submit(&self, parcel: &Parcel) -> Result<()> {
        ensure!(
            parcel.0.len() < MAX_MESSAGE,
            "a station takes no delta over 1 GiB; publish a smaller change"
        );
        let Reply::Submitted = self.ask(&Request::Submit, &parcel.0)? else { bail!(MISMATCH) };
        Ok(())
    }

    fn ask(&self, request: &Request, attachment: &[u8]) -> Result<Reply> {
        let stream = self.connect()?;
        stream.set_read_timeout(Some(PATIENCE))?;
        stream.set_write_timeout(Some(PATIENCE))?;
        let reply = send(&stream, request, attachment).and_then(|()| receive(&stream));
        match reply.context("the station did not confirm; see with `driftnet status` what took effect")?.0 {
            Reply::Refused(reason) => Err(anyhow!(reason)),
            reply => Ok(reply),
        }
    }

    fn connect(&self) -> Result<UnixStream> {
        let data = self.data.display();
        File::open(self.data).and_then(|data| UnixStream::connect(socket_path(&data))).map_err(|error| {
            match error.kind() {
                io::ErrorKind::NotFound | io::ErrorKind::ConnectionRefused => anyhow!(
                    "the station in {data} is not running; start it with `driftnet shore` or `driftnet boat`"
                ),
                _ => anyhow!(error)
                    .context(format!("cannot reach the station in {data}; run this as its user")),
            }
        })
    }
}
