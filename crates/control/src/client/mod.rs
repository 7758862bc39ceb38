//! A command's way to a station: by the control socket, or by the API of one of the fleet's shores.

mod hang_up;
mod timers;

use std::{
    collections::BTreeSet,
    io::{self, BufReader, Read, Write},
    net::Shutdown,
    os::unix::net::UnixStream,
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use driftnet_host::{Unfinished, config::Config, file_list::Lines, sockets::Sockets};
use driftnet_node::{Ledger, Ledgers, Unconfirmed};
use driftnet_release::{BoatId, TrackName, Version};
use driftnet_shore::{BoatLog, FleetView, Order, Patience, Token};

pub use self::hang_up::Presence;
use self::hang_up::WhilePresent;
use crate::{
    api::{Link, Shores},
    bundle::{SHORT_BUNDLE, has_a_delta},
    history::{History, Question},
    requests::{About, Call, MISMATCH, Refused, Reply, Request, Silent, Unanswered, Who, ledgers_from, wire},
    status::StationStatus,
};

const UPLOAD_BUFFER: usize = 64 << 10;

fn is_in_shared_log(station: &StationStatus) -> bool {
    station.fleet.iter().flat_map(|fleet| &fleet.shores).any(|shore| shore.has_shared_all)
}

/// A client asks about one track, in one caller's name.
#[derive(Clone)]
pub struct Client {
    way: Way,
    who: Who,
    timeout: Duration,
    patience: Patience,
    track: TrackName,
    /// The tracks that have an `activate`.
    with_activate: Vec<TrackName>,
    shortcut: Option<Arc<Shortcut>>,
    while_present: Option<WhilePresent>,
}

/// Gives the reply to a request for a track's status, within a time limit.
type Shortcut = dyn Fn(TrackName, Patience, Duration) -> Result<Reply> + Send + Sync;

#[derive(Clone)]
enum Way {
    Socket(Sockets),
    Api(Arc<Shores>),
}

/// A connection on which nothing has been asked yet.
enum Connection<'a> {
    Socket(UnixStream, Option<&'a WhilePresent>),
    Api(&'a Shores, Link),
}

impl Client {
    pub fn new(config: &Config) -> Self {
        let with_activate = config.tracks.iter().filter(|(_, it)| it.activate.is_some());
        Self {
            with_activate: with_activate.map(|(&track, _)| track).collect(),
            ..Self::by(Way::Socket(Sockets::of(config)), config.track)
        }
    }

    pub fn remote(shores: Shores, track: TrackName) -> Self {
        Self::by(Way::Api(Arc::new(shores)), track)
    }

    fn by(way: Way, track: TrackName) -> Self {
        Self {
            way,
            who: Who::of_this_process(),
            timeout: timers::REPLY_TIMEOUT,
            patience: Patience::default(),
            track,
            with_activate: Vec::new(),
            shortcut: None,
            while_present: None,
        }
    }

    /// For a thread of the daemon itself that keeps asking for the status. In a large fleet, to encode and decode one costs
    /// several times as much as to make it.
    pub fn with_shortcut(self, status: Arc<Shortcut>) -> Self {
        Self { shortcut: Some(status), ..self }
    }

    /// For the web server, which asks with no more rights than its caller has.
    pub fn on_behalf_of(&self, who: Who) -> Self {
        Self { who, ..self.clone() }
    }

    pub fn while_present(self, caller: &Presence) -> Self {
        Self { while_present: Some(caller.watch()), ..self }
    }

    /// The station's data folder, if the station is on this computer.
    pub fn data_folder(&self) -> Option<&Path> {
        if let Way::Socket(sockets) = &self.way { Some(&sockets.data) } else { None }
    }

    /// A client that gives up on a silent station after this long.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    pub fn with_patience(&self, patience: Patience) -> Self {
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
        let reply = match &self.shortcut {
            Some(status) => status(self.track, self.patience, self.timeout)?,
            None => self.ask(Request::Status)?,
        };
        let Reply::Status { name, status, traffic, traffic_by_radio, sharing, fleet } = reply else {
            bail!(MISMATCH)
        };
        let is_controlled = status.controls_detector.unwrap_or(self.with_activate.contains(&self.track));
        let unconfirmed = status.running.is_some() && !is_controlled;
        Ok(StationStatus { name, status, traffic, traffic_by_radio, sharing, unconfirmed, fleet })
    }

    /// Whether a neighbour says in time that it has the same records. A record that only this computer has would be
    /// lost with it.
    pub fn is_soon_in_step(&self) -> bool {
        self.soon_shows(|it| it.status.neighbours_in_step > 0 || is_in_shared_log(it), |_| false)
    }

    /// Whether a boat says in time that it holds a checkpoint of the last order. Several shores have their shared log instead.
    pub fn is_soon_witnessed(&self) -> bool {
        let is_witnessed = |it: &FleetView| !it.no_boat_knows_last_order || !it.shores.is_empty();
        self.soon_shows(|it| it.fleet.as_ref().is_none_or(is_witnessed), is_alone)
    }

    /// Gives the staged boats a moment to confirm a pause.
    pub fn await_pause_receipts(&self, version: Version) {
        let is_confirmed = |it: &FleetView| it.pause_of(version).is_none_or(|it| it.unconfirmed.is_empty());
        self.soon_shows(|it| it.fleet.as_ref().is_none_or(is_confirmed), is_alone);
    }

    /// Returns once the station has saved them.
    pub fn hand_in_pauses(&self, signed: Vec<Bytes>) -> Result<()> {
        self.ask(Request::Pauses(signed))?;
        let is_saved = self.soon_shows(|it| it.status.pauses.iter().all(|it| it.is_saved), |_| false);
        anyhow::ensure!(is_saved, "it obeys them, but has not saved them");
        Ok(())
    }

    fn soon_shows(
        &self,
        test: impl Fn(&StationStatus) -> bool,
        is_in_vain: impl Fn(&StationStatus) -> bool,
    ) -> bool {
        let (start, station) =
            (Instant::now(), self.with_timeout(timers::IN_STEP_TIMEOUT).with_patience(Patience::None));
        loop {
            match station.status() {
                Ok(status) if test(&status) => return true,
                Ok(status) if is_in_vain(&status) => return false,
                _ if start.elapsed() >= timers::IN_STEP_TIMEOUT => return false,
                _ => thread::sleep(timers::IN_STEP_POLL_INTERVAL),
            }
        }
    }

    pub fn ledger(&self) -> Result<Ledger> {
        Ok(self.ledgers()?.into_ledger(self.track)?)
    }

    pub fn ledgers(&self) -> Result<Ledgers> {
        ledgers_from(self.ask(Request::Records)?)
    }

    /// The ledger without its stages, which comes quickly however many there are.
    pub fn outline(&self) -> Result<Ledger> {
        Ok(self.outlines()?.into_ledger(self.track)?)
    }

    pub fn outlines(&self) -> Result<Ledgers> {
        ledgers_from(self.on_track(TrackName::DEFAULT).ask(Request::Outline)?)
    }

    pub fn about(&self) -> Result<About> {
        let Reply::About(about) = self.ask(Request::About)? else { bail!(MISMATCH) };
        Ok(about)
    }

    pub fn order(&self, order: Order) -> Result<FleetView> {
        let Reply::Obeyed(fleet) = self.ask(Request::Order(order))? else { bail!(MISMATCH) };
        Ok(fleet)
    }

    /// Like [`Self::order`], but an order that is in force is no failure, so that the operator is told what it does.
    /// The inner result says whether every place has synced it, and the command must end with that.
    pub fn put_in_force(&self, order: Order) -> Result<(FleetView, Result<()>)> {
        match self.order(order) {
            Err(error) if Self::is_unsynced(&error) => {
                match self.with_patience(Patience::None).status().ok().and_then(|it| it.fleet) {
                    Some(fleet) => Ok((fleet, Err(error))),
                    None => Err(error),
                }
            }
            answer => Ok((answer?, Ok(()))),
        }
    }

    /// Whether the request that failed so is in force all the same.
    pub fn is_unsynced(error: &anyhow::Error) -> bool {
        matches!(error.downcast_ref(), Some(Unconfirmed::Unsynced(_)))
    }

    pub fn tokens(&self) -> Result<Vec<Token>> {
        let Reply::Tokens(tokens) = self.ask(Request::Tokens)? else { bail!(MISMATCH) };
        Ok(tokens)
    }

    /// The dashboard's address, with a token.
    pub fn dashboard(&self) -> Result<String> {
        if let Way::Api(shores) = &self.way {
            return Ok(shores.dashboard(&shores.connect(self.timeout)?));
        }
        let Reply::Dashboard(link) = self.ask(Request::Dashboard)? else { bail!(MISMATCH) };
        Ok(link)
    }

    pub fn boat_logs(&self, boats: BTreeSet<BoatId>) -> Result<Vec<BoatLog>> {
        let Reply::BoatLogs(logs) = self.ask(Request::BoatLogs(boats))? else { bail!(MISMATCH) };
        Ok(logs)
    }

    pub fn history(&self, question: Question) -> Result<History> {
        let Reply::History(answer) = self.ask(Request::History(question))? else { bail!(MISMATCH) };
        Ok(answer?)
    }

    pub fn test_notify(&self) -> Result<Vec<String>> {
        let Reply::Notified(routes) = self.ask(Request::TestNotify)? else { bail!(MISMATCH) };
        Ok(routes)
    }

    pub fn merge_file_list(&self, lines: Lines) -> Result<Lines> {
        let Reply::FileList(lines) = self.ask(Request::FileList(lines))? else { bail!(MISMATCH) };
        Ok(lines)
    }

    /// Fails if the station is not running, and waits for no answer.
    pub fn reach(&self) -> Result<()> {
        self.connect().map(drop)
    }

    pub fn doubt(&self, version: Version) -> Result<()> {
        self.ask(Request::Doubt(version)).map(drop)
    }

    pub fn hold(&self, lease: Duration) -> Result<()> {
        let Reply::Done = self.ask(Request::Hold(lease))? else { bail!(MISMATCH) };
        Ok(())
    }

    pub fn submit(&self, mut bundle: impl Read) -> Result<()> {
        self.transfer(Request::Submit, &mut bundle, &mut io::sink())
    }

    pub fn amend(&self, mut bundle: impl Read) -> Result<()> {
        self.transfer(Request::Amend, &mut bundle, &mut io::sink())
    }

    pub fn download(&self, request: Request, out: &mut dyn Write) -> Result<()> {
        self.transfer(request, &mut io::empty(), out)
    }

    /// Returns the station's last reply as it came, even if that is a refusal.
    pub fn relay(&self, request: Request, upload: &mut dyn Read, download: &mut dyn Write) -> Result<Reply> {
        let call = Call { track: self.track, who: self.who.clone(), request, patience: self.patience };
        let reply = match &self.way {
            Way::Api(shores) if shores.are_several() => {
                let mut start = Vec::new();
                upload.take(SHORT_BUNDLE).read_to_end(&mut start)?;
                // A signed record, such as a rollback, changes nothing when it comes a second time.
                let is_records = matches!(call.request, Request::Submit)
                    && (start.len() as u64) < SHORT_BUNDLE
                    && matches!(has_a_delta(&start[..]), Ok(false));
                if is_records || call.request.may_be_repeated() {
                    shores.ask_in_turn(&call, &start, timers::FAILOVER_TIMEOUT, self.timeout)?
                } else {
                    self.connect()?.exchange(&call, &mut start.chain(upload), download, self.timeout)
                }
            }
            _ => self.connect()?.exchange(&call, upload, download, self.timeout),
        };
        if call.request.is_order() { reply.context(Unanswered) } else { reply.context(Silent) }
    }

    /// Fails if shore is too old for this command. Such a shore would take an order, and reset every rule that it omits.
    pub fn check_release(&self) -> Result<()> {
        // To the caller this question is a part of the order, so silence has the same exit code for both.
        let status = self.on_track(TrackName::DEFAULT).with_patience(Patience::None).status();
        status.map(drop).map_err(|it| if it.is::<Silent>() { it.context(Unanswered) } else { it })
    }

    fn ask(&self, request: Request) -> Result<Reply> {
        self.ask_with(request, &mut io::empty(), &mut io::sink())
    }

    fn transfer(&self, request: Request, upload: &mut dyn Read, download: &mut dyn Write) -> Result<()> {
        let Reply::Done = self.ask_with(request, upload, download)? else { bail!(MISMATCH) };
        Ok(())
    }

    fn ask_with(&self, request: Request, upload: &mut dyn Read, download: &mut dyn Write) -> Result<Reply> {
        match self.relay(request, upload, download)? {
            Reply::Refused(reason) => Err(Refused(reason).into()),
            Reply::Denied(denied) => Err(denied.into()),
            Reply::Unsynced(reason) => Err(Unconfirmed::Unsynced(reason).into()),
            Reply::Unknown(reason) => Err(anyhow!("{}", Unconfirmed::Unknown(reason)).context(Unanswered)),
            Reply::Unfinished(reason) => Err(Unfinished(reason).into()),
            reply => Ok(reply),
        }
    }

    fn connect(&self) -> Result<Connection<'_>> {
        match &self.way {
            Way::Socket(sockets) => Ok(Connection::Socket(connect_to(sockets)?, self.while_present.as_ref())),
            Way::Api(shores) => Ok(Connection::Api(shores, shores.connect(self.timeout)?)),
        }
    }
}

fn connect_to(sockets: &Sockets) -> Result<UnixStream> {
    let data = sockets.data.display();
    sockets.connect().map_err(|error| match error.kind() {
        io::ErrorKind::NotFound | io::ErrorKind::ConnectionRefused => anyhow!(
            "the station in {data} is not running, or is still starting; `driftnet shore` or `driftnet boat` starts it"
        ),
        _ => anyhow!(error).context(format!("cannot reach the station in {data}; run this as its user")),
    })
}

impl Connection<'_> {
    /// An error means that the answer was lost, so the station may have acted.
    fn exchange(
        self,
        call: &Call,
        upload: &mut dyn Read,
        download: &mut dyn Write,
        timeout: Duration,
    ) -> Result<Reply> {
        let upload = &mut BufReader::with_capacity(UPLOAD_BUFFER, upload);
        let (mut stream, while_present) = match self {
            Self::Api(shores, link) => return shores.exchange(link, call, upload, download, timeout),
            Self::Socket(stream, while_present) => (stream, while_present),
        };
        stream.set_read_timeout(Some(timeout))?;
        stream.set_write_timeout(Some(timeout))?;
        let sent = wire::send(&mut stream, call).and_then(|()| io::copy(upload, &mut stream));
        // A station that refuses a bundle stops reading it, and its reply says more than the broken pipe.
        let _ = stream.shutdown(Shutdown::Write);
        while_present.into_iter().for_each(|it| it.keep_open(&stream));
        wire::receive_reply(&mut stream, download).map_err(|error| sent.err().map_or(error, Into::into))
    }
}

fn is_alone(station: &StationStatus) -> bool {
    station.status.neighbours == 0 && station.fleet.iter().all(|it| it.gateways.is_empty())
}
