//! The control socket, by which commands talk to a running station: one request and one reply a connection.
//!
//! Only the station's own user can connect. Even so, the station verifies all that it is handed.

use std::{
    io::{self, BufWriter, Read, Write},
    net::Shutdown,
    os::unix::net::UnixStream,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use driftnet_node::{Ledger, Ledgers, Status, Unconfirmed};
use driftnet_release::{TrackName, Trust, Version};
use driftnet_shore::{FleetView, Order};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Who, config::Config, file_list::Lines, sockets::Sockets, status::StationStatus};

/// Time to sync the largest delta on a slow disk.
const PATIENCE: Duration = Duration::from_secs(300);
/// A neighbour says within a second that it has a rollback. If that is lost, its next hello comes within five.
const SHARING_TIME: Duration = Duration::from_secs(6);
const LOOK_EVERY: Duration = Duration::from_millis(100);
pub const NOT_SHARED: &str = "Warning: the rollback is saved here, but no other station has said that it has it. This one goes on \
    sending it. If this computer is lost first, give the rollback again.";
const MISMATCH: &str = "the station runs another version of driftnet; restart it";

#[derive(Serialize, Deserialize)]
pub enum Request {
    Status,
    Records,
    Order(Order, Who),
    /// A bundle follows.
    Submit(Who),
    Hold(Duration),
    /// Of the records, only [`Ledger::outline`].
    Outline,
    Dashboard,
    TestNotify,
    /// Lines to add to shore's list of published files.
    FileList(Lines),
    /// The station's copy of this version seems to be corrupt.
    Doubt(Version),
    /// Another request follows, which is about this track and not the default one.
    OnTrack(TrackName),
}

impl Request {
    fn is_order(&self) -> bool {
        matches!(self, Self::Order(..) | Self::Submit(_) | Self::Hold(_))
    }
}

/// The station took an order, and died or fell silent. The order may be in force.
#[derive(Debug, thiserror::Error)]
#[error("the station did not confirm; see with `driftnet status` what took effect")]
pub struct Unanswered;

/// The station has answered that it will not do it, and why.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refused(String);

/// A command has had an effect, and then failed. This says how far it came.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unfinished(pub String);

#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a command gets one reply")]
pub enum Reply {
    Status {
        name: String,
        status: Status,
        traffic: Traffic,
        fleet: Option<FleetView>,
    },
    Records {
        charter: Bytes,
        records: Vec<Bytes>,
    },
    /// The order is synced, and this is the fleet after it.
    Obeyed(FleetView),
    /// The bundle or the hold is synced.
    Done,
    Refused(String),
    /// Its address, with the token of this start.
    Dashboard(String),
    /// The routes that took the test.
    Notified(Vec<String>),
    /// Shore's whole list of published files.
    FileList(Lines),
    /// It is in force, and this is why it is synced nowhere.
    Unsynced(String),
    /// The start of the bundle has taken effect, and the rest is refused.
    Unfinished(String),
    /// The order went to the shores' shared log, and this is why nothing more is known.
    Unknown(String),
}

impl From<Unconfirmed> for Reply {
    fn from(unconfirmed: Unconfirmed) -> Self {
        match unconfirmed {
            Unconfirmed::Refused(reason) => Self::Refused(reason),
            Unconfirmed::Unsynced(reason) => Self::Unsynced(reason),
            Unconfirmed::Unknown(reason) => Self::Unknown(reason),
            Unconfirmed::Uncopied => Self::Unfinished(unconfirmed.to_string()),
        }
    }
}

/// What has passed through the radio's socket since the daemon started.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Traffic {
    pub sent: u64,
    pub sent_bytes: u64,
    /// With its own broadcasts, if the kernel hands them back.
    pub received: u64,
    pub received_bytes: u64,
    /// Of those received: damaged, or not from this fleet.
    pub rejected: u64,
    pub errors: u64,
}

/// The length goes first, so that a bundle can follow. The message is not copied: it may be all of a station's records.
pub fn send(stream: &UnixStream, message: &impl Serialize) -> Result<()> {
    let (len, mut out) = (postcard::experimental::serialized_size(message)?, BufWriter::new(stream));
    out.write_all(&u32::try_from(len)?.to_le_bytes())?;
    Ok(postcard::to_io(message, out)?.flush()?)
}

/// Takes no more than `most` bytes.
pub fn receive<T: DeserializeOwned>(mut stream: &UnixStream, most: u32) -> Result<T> {
    let (mut len, mut message) = ([0; 4], Vec::new());
    stream.read_exact(&mut len).context("the connection was closed")?;
    let len = u32::from_le_bytes(len);
    stream.take(len.min(most).into()).read_to_end(&mut message)?;
    ensure!(message.len() == len as usize, "the message was cut short");
    postcard::from_bytes(&message).ok().context(MISMATCH)
}

/// What [`Reply::Records`] holds, verified.
pub fn ledgers_from(reply: Reply) -> Result<Ledgers> {
    let Reply::Records { charter, records } = reply else { bail!(MISMATCH) };
    let mut trust = Trust::from_bytes(charter)?;
    let records = trust.replay(records);
    Ok(Ledgers::with_records(trust, &records))
}

fn is_in_shared_log(station: &StationStatus) -> bool {
    station.fleet.iter().flat_map(|fleet| &fleet.shores).any(|shore| shore.has_shared_all)
}

/// The command's end of the socket. It asks about the track of its config.
#[derive(Clone)]
pub struct Client {
    sockets: Sockets,
    patience: Duration,
    track: TrackName,
    /// The tracks that have an `activate`.
    with_activate: Vec<TrackName>,
}

impl Client {
    pub fn new(config: &Config) -> Self {
        Self {
            sockets: Sockets::of(config),
            patience: PATIENCE,
            track: config.track,
            with_activate: config
                .tracks
                .iter()
                .filter_map(|(&track, it)| it.activate.as_ref().and(Some(track)))
                .collect(),
        }
    }

    /// One that gives up on a silent station after this long.
    pub fn with_patience(&self, patience: Duration) -> Self {
        Self { patience, ..self.clone() }
    }

    pub fn track(&self) -> TrackName {
        self.track
    }

    pub fn on_track(&self, track: TrackName) -> Self {
        Self { track, ..self.clone() }
    }

    /// The status of each track, the default one first.
    pub fn every_status(&self) -> Result<Vec<StationStatus>> {
        let first = self.on_track(TrackName::DEFAULT).status()?;
        let others = first.status.track_names.clone().into_iter().skip(1);
        [Ok(first)].into_iter().chain(others.map(|track| self.on_track(track).status())).collect()
    }

    pub fn status(&self) -> Result<StationStatus> {
        let Reply::Status { name, status, traffic, fleet } = self.ask(&Request::Status)? else {
            bail!(MISMATCH)
        };
        let unconfirmed = status.running.is_some() && !self.with_activate.contains(&self.track);
        Ok(StationStatus { name, status, traffic, unconfirmed, fleet })
    }

    /// Whether a neighbour says in time that it has the same records. One that only this computer has would be lost with it.
    pub fn is_soon_in_step(&self) -> bool {
        let (start, station) = (Instant::now(), self.with_patience(SHARING_TIME));
        while !station.status().is_ok_and(|it| it.status.neighbours_in_step > 0 || is_in_shared_log(&it)) {
            if start.elapsed() >= SHARING_TIME {
                return false;
            }
            thread::sleep(LOOK_EVERY);
        }
        true
    }

    pub fn ledger(&self) -> Result<Ledger> {
        Ok(self.ledgers()?.into_ledger(self.track)?)
    }

    pub fn ledgers(&self) -> Result<Ledgers> {
        ledgers_from(self.ask(&Request::Records)?)
    }

    /// Has no stages, and so comes quickly however many there are.
    pub fn outline(&self) -> Result<Ledger> {
        Ok(self.outlines()?.into_ledger(self.track)?)
    }

    pub fn outlines(&self) -> Result<Ledgers> {
        ledgers_from(self.ask(&Request::Outline)?)
    }

    pub fn order(&self, order: Order) -> Result<FleetView> {
        self.order_as(order, Who::of_this_process())
    }

    pub fn order_as(&self, order: Order, who: Who) -> Result<FleetView> {
        let Reply::Obeyed(fleet) = self.ask(&Request::Order(order, who))? else { bail!(MISMATCH) };
        Ok(fleet)
    }

    pub fn dashboard(&self) -> Result<String> {
        let Reply::Dashboard(link) = self.ask(&Request::Dashboard)? else { bail!(MISMATCH) };
        Ok(link)
    }

    pub fn test_notify(&self) -> Result<Vec<String>> {
        let Reply::Notified(routes) = self.ask(&Request::TestNotify)? else { bail!(MISMATCH) };
        Ok(routes)
    }

    pub fn merge_file_list(&self, lines: Lines) -> Result<Lines> {
        let Reply::FileList(lines) = self.ask(&Request::FileList(lines))? else { bail!(MISMATCH) };
        Ok(lines)
    }

    /// Fails if the station is not running, and waits for no answer.
    pub fn reach(&self) -> Result<()> {
        self.connect().map(drop)
    }

    pub fn doubt(&self, version: Version) -> Result<()> {
        self.ask(&Request::Doubt(version)).map(drop)
    }

    pub fn hold(&self, lease: Duration) -> Result<()> {
        let Reply::Done = self.ask(&Request::Hold(lease))? else { bail!(MISMATCH) };
        Ok(())
    }

    pub fn submit(&self, bundle: impl Read) -> Result<()> {
        let Reply::Done = self.ask_with(&Request::Submit(Who::of_this_process()), bundle)? else {
            bail!(MISMATCH)
        };
        Ok(())
    }

    fn ask(&self, request: &Request) -> Result<Reply> {
        self.ask_with(request, io::empty())
    }

    fn ask_with(&self, request: &Request, mut attachment: impl Read) -> Result<Reply> {
        let mut stream = self.connect()?;
        stream.set_read_timeout(Some(self.patience))?;
        stream.set_write_timeout(Some(self.patience))?;
        let preface = (!self.track.is_default()).then_some(Request::OnTrack(self.track));
        let sent = preface.iter().chain([request]).try_for_each(|request| send(&stream, request));
        let sent = sent.and_then(|()| Ok(io::copy(&mut attachment, &mut stream)?));
        // A station that refuses a bundle stops reading it, and its reply says more than the broken pipe.
        let _ = stream.shutdown(Shutdown::Write);
        // A reply has no limit, or a thief could sign enough records to put them beyond `export`.
        let reply = receive(&stream, u32::MAX).map_err(|error| sent.err().unwrap_or(error));
        let reply = if request.is_order() {
            reply.context(Unanswered)
        } else {
            reply.context("the station did not answer")
        };
        match reply? {
            Reply::Refused(reason) => Err(Refused(reason).into()),
            Reply::Unsynced(reason) => Err(Unconfirmed::Unsynced(reason).into()),
            Reply::Unknown(reason) => Err(anyhow!("{}", Unconfirmed::Unknown(reason)).context(Unanswered)),
            Reply::Unfinished(reason) => Err(Unfinished(reason).into()),
            reply => Ok(reply),
        }
    }

    fn connect(&self) -> Result<UnixStream> {
        let data = self.sockets.data.display();
        self.sockets.connect().map_err(|error| match error.kind() {
            io::ErrorKind::NotFound | io::ErrorKind::ConnectionRefused => anyhow!(
                "the station in {data} is not running, or is still starting; `driftnet shore` or `driftnet boat` starts it"
            ),
            _ => anyhow!(error).context(format!("cannot reach the station in {data}; run this as its user")),
        })
    }
}
