//! The station's end of the control socket. Reading and verifying a request happen here, off the protocol loop.
//!
//! Each command has a thread for as long as it stays connected, and no longer. So however many wait for a disk that
//! hangs, or have given up on it, a rollback is read at once.

mod downloads;
mod uploads;

use std::{
    io,
    os::unix::net::{UnixListener, UnixStream},
    sync::{
        Arc, Mutex,
        mpsc::{self, Receiver, RecvTimeoutError},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use driftnet_node::BundlePart;
use driftnet_release::{TrackName, Version};
use driftnet_shore::{Caller, Order};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::{
    boat_logs::BoatLogs,
    inbox::{Input, Post},
    lease,
};
use crate::{
    api::Access,
    commands::backup,
    config::Config,
    control::{self, About, Reply, Request, Unanswered, wire},
    file_list,
    notify::{self, Route},
    replica::last_second::Note,
    sockets::{self, Sockets},
    timed,
};

/// How often a thread that waits for an answer looks whether its command is still there.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A command whose request stalls for this long is dropped, and a hold that does is said to be unsynced.
const PATIENCE: Duration = Duration::from_secs(10);
/// An upload or a download may stall for longer, since it crosses a network or goes to a slow disk.
const PATIENCE_IN_TRANSFER: Duration = Duration::from_secs(40);
/// Accepting fails when descriptors run out, which takes time to pass.
const PAUSE_AFTER_ERROR: Duration = Duration::from_secs(1);

/// As long as the node waits for a disk that hangs, before it answers that an order is unsynced.
const NOTED_WITHIN: Duration = Duration::from_secs(8);

const NO_TOKENS: &str = "only shore has tokens, and one of several needs a few seconds after its start";
const UNNOTED: &str = "the second place does not count until the data folder has noted that it is in use";

/// A request that the protocol loop can believe.
pub enum VerifiedRequest {
    /// The loop completes this.
    About(About),
    Status,
    Records,
    /// Of the records, only these.
    Outline,
    /// The amendments and the declarations.
    RootsRecords,
    Order(Order, Caller),
    Submit(BundlePart, Caller),
    Hold(Duration),
    Doubt(Version),
    /// Answered with `Done` if the data folder has synced all that it was given, and else with `Unsynced`.
    IsSaved,
}

pub struct Call {
    pub track: TrackName,
    pub request: VerifiedRequest,
    pub answer: Answer,
}

/// Where the one reply to a call goes.
pub struct Answer(mpsc::SyncSender<Reply>);

impl Answer {
    pub fn send(self, reply: Reply) {
        // Never blocks, since there is room for the one reply.
        let _ = self.0.send(reply);
    }
}

/// The caller holds the lock on the data folder. `dashboard` is its address, if it is served. Returns where to keep
/// the logs that boats send.
pub fn open(
    config: &Config,
    about: About,
    access: Access,
    leases: lease::Keeper,
    dashboard: Option<String>,
    note: Option<Note>,
    post: &Post,
) -> io::Result<BoatLogs> {
    let (sockets, boat_logs) = (Sockets::of(config), BoatLogs::start(config, note.is_some())?);
    let server = Arc::new(Server {
        leases: Mutex::new(leases),
        boat_logs: boat_logs.clone(),
        config: config.clone(),
        about,
        access,
        dashboard,
        note,
        routes: Route::all(config),
        post: post.clone(),
    });
    server.clone().listen(sockets.listen_without_disk()?)?;
    if let Err(error) = timed::briefly(move || Ok(server.listen(sockets.listen_on_disk()?)?)) {
        tracing::warn!(%error, "running without a control socket in the data folder");
    }
    Ok(boat_logs)
}

struct Server {
    /// Locked, so that holds are noted in the order that they took effect.
    leases: Mutex<lease::Keeper>,
    boat_logs: BoatLogs,
    config: Config,
    about: About,
    access: Access,
    dashboard: Option<String>,
    /// Only shore has one.
    note: Option<Note>,
    routes: Vec<Route>,
    post: Post,
}

impl Server {
    fn listen(self: Arc<Self>, listener: UnixListener) -> io::Result<()> {
        let accept = move || {
            for stream in listener.incoming() {
                if stream.and_then(|stream| self.clone().admit(stream)).is_err() {
                    thread::sleep(PAUSE_AFTER_ERROR);
                }
            }
        };
        thread::Builder::new().name("control".into()).spawn(accept).map(drop)
    }

    fn admit(self: Arc<Self>, stream: UnixStream) -> io::Result<()> {
        if !sockets::may_command(&stream) {
            return Ok(());
        }
        let stream = Arc::new(stream);
        let answer = move || {
            let reply = match self.serve(&stream) {
                Err(error) if error.is::<Unanswered>() => return,
                Err(error) => {
                    error.downcast().map_or_else(|error| Reply::Refused(format!("{error:#}")), Reply::Denied)
                }
                Ok(reply) => reply,
            };
            if let Err(error) = wire::send(&mut &*stream, &reply) {
                tracing::debug!(%error, "a command left before its reply");
            }
        };
        // With no thread to be had, commands take turns. A rollback must still get in.
        if thread::Builder::new().name("command".into()).spawn(answer.clone()).is_err() {
            answer();
        }
        Ok(())
    }

    fn serve(&self, mut stream: &UnixStream) -> Result<Reply> {
        stream.set_read_timeout(Some(PATIENCE))?;
        stream.set_write_timeout(Some(PATIENCE_IN_TRANSFER))?;
        let call: control::Call = wire::receive(&mut stream, wire::LARGEST_CALL)?;
        let (caller, track) = (self.access.permit(&call.who, call.request.role())?, call.track);
        let ask = |request| self.ask_about(track, stream, request);
        match call.request {
            Request::About => ask(VerifiedRequest::About(self.about.clone())),
            Request::Status => ask(VerifiedRequest::Status),
            Request::Records => ask(VerifiedRequest::Records),
            Request::Outline => ask(VerifiedRequest::Outline),
            Request::Order(order) => self.confirm(stream, ask(VerifiedRequest::Order(order, caller))?),
            Request::Submit | Request::Amend => self.confirm(stream, self.submit(stream, &call)?),
            Request::Delta(id) => self.download(stream, &call, |out| self.write_delta(stream, id, out)),
            Request::Model(id) => self.download(stream, &call, |out| self.write_model(stream, id, out)),
            Request::Backup => self.download(stream, &call, |out| backup::remote::send(&self.config, out)),
            Request::Tokens => self.access.tokens().map(Reply::Tokens).context(NO_TOKENS),
            Request::BoatLogs(boats) => self.boat_logs.read(boats).map(Reply::BoatLogs),
            Request::Hold(length) => self.hold(stream, track, length),
            Request::Doubt(version) => ask(VerifiedRequest::Doubt(version)),
            Request::TestNotify => notify::test(&self.routes).map(Reply::Notified),
            Request::FileList(lines) => {
                let path = self.config.data.join(file_list::NAME);
                timed::briefly(move || file_list::merge(&path, lines)).map(Reply::FileList)
            }
            Request::Dashboard => {
                let link = self.dashboard.clone();
                link.map(Reply::Dashboard).context("shore could not serve the dashboard; its log says why")
            }
        }
    }

    /// Shore's next start must find what it confirms, or else know that it lacks a place. So the second place alone confirms
    /// nothing unless the data folder names it.
    fn confirm(&self, stream: &UnixStream, reply: Reply) -> Result<Reply> {
        let (Reply::Obeyed(_) | Reply::Done, Some(note), since) = (&reply, &self.note, Instant::now()) else {
            return Ok(reply);
        };
        while let Reply::Unsynced(reason) = self.ask(stream, VerifiedRequest::IsSaved)?
            && note.may_be_of_another()
        {
            if since.elapsed() >= NOTED_WITHIN {
                return Ok(Reply::Unsynced(format!("{UNNOTED}: {reason}")));
            }
            thread::sleep(LOOK_EVERY);
        }
        Ok(reply)
    }

    fn hold(&self, stream: &UnixStream, track: TrackName, length: Duration) -> Result<Reply> {
        ensure!(length <= lease::LONGEST, "a hold lasts 12 hours at most; take a shorter one, and renew it");
        let leases = self.leases.lock().expect("a panic ends the daemon");
        self.ask_about(track, stream, VerifiedRequest::Hold(length))?;
        let saving = leases.save(track, length);
        drop(leases);
        Ok(saving.wait(PATIENCE).map_or_else(Reply::Unsynced, |()| Reply::Done))
    }

    fn ask(&self, stream: &UnixStream, request: VerifiedRequest) -> Result<Reply> {
        self.ask_about(TrackName::DEFAULT, stream, request)
    }

    fn ask_about(&self, track: TrackName, stream: &UnixStream, request: VerifiedRequest) -> Result<Reply> {
        let (answer, reply) = mpsc::sync_channel(1);
        self.post.send(Input::Operator(Call { track, request, answer: Answer(answer) }));
        match wait(stream, &reply)? {
            Reply::Refused(reason) => Err(anyhow!(reason)),
            reply => Ok(reply),
        }
    }
}

fn wait<T>(command: &UnixStream, answer: &Receiver<T>) -> Result<T> {
    loop {
        match answer.recv_timeout(LOOK_EVERY) {
            Ok(answer) => return Ok(answer),
            Err(RecvTimeoutError::Timeout) => ensure!(!has_left(command), "the command has left"),
            Err(RecvTimeoutError::Disconnected) => bail!(Unanswered),
        }
    }
}

/// A command that has only finished sending has not.
fn has_left(command: &UnixStream) -> bool {
    let mut fds = [PollFd::new(command, PollFlags::empty())];
    poll(&mut fds, Some(&Timespec::default())).is_ok() && fds[0].revents().contains(PollFlags::HUP)
}
