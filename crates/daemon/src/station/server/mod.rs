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
        Arc, Mutex, Weak,
        mpsc::{self, Receiver, RecvTimeoutError},
    },
    thread,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use driftnet_control::{
    About, Client, Reply, Request, Unanswered, Who,
    api::Access,
    history,
    operations::{NOT_SHORE, backup, proof::doubt_of},
    wire,
};
use driftnet_host::{
    config::Config,
    file_list,
    history::Files,
    sockets::{self, Sockets},
    timed,
};
use driftnet_node::{BundlePart, CrewsHold};
use driftnet_release::{ReleaseId, TrackName, Version};
use driftnet_shore::{Caller, Order, Patience, Role};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::{
    boat_logs::BoatLogs,
    inbox::{Input, Post},
    lease, spawn_thread, timers,
};
use crate::{
    notify::{self, Route},
    panics,
};

const NO_TOKENS: &str = "only shore has tokens, and it needs a moment after its start";

/// A request that the protocol loop can believe.
pub enum VerifiedRequest {
    /// The loop fills in the fields that only the node knows.
    About(About, Caller),
    Status {
        patience: Patience,
        /// Whether it came by the API, and is in no hurry. A rollback's questions have no patience.
        is_poll: bool,
    },
    Records,
    /// Only the records in the [outline](driftnet_node::Ledgers::outline).
    Outline,
    /// The amendments and the declarations.
    RootsRecords,
    Order(Order, Caller),
    Submit(BundlePart, Caller),
    /// Answered once the release would outlast the loss of this shore, if there are others.
    SecondCopy(ReleaseId),
    /// The loop sends back the version to save with the hold.
    Hold(Duration, mpsc::Sender<Version>),
    Doubt(Version),
    /// The node verifies these, as it does those from the air.
    Pauses(Vec<bytes::Bytes>),
    /// Shore's loop sends back what a question about the history needs to know.
    Scope(Option<Version>, mpsc::Sender<driftnet_shore::Scope>),
    /// The next part of a bundle is arriving.
    ExpectMore,
    FileList(file_list::Lines),
}

/// The loop checks a signature for each. An export has at most one for each live release.
const MOST_PAUSES: usize = 1024;

pub struct VerifiedCall {
    pub track: TrackName,
    pub request: VerifiedRequest,
    pub answer: ReplySender,
}

/// Where the one reply to a call goes.
pub struct ReplySender(mpsc::SyncSender<Reply>, Weak<()>);

impl ReplySender {
    /// False once the command has given up.
    pub fn is_awaited(&self) -> bool {
        self.1.strong_count() > 0
    }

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
    leases: lease::LeaseWriter,
    dashboard: Option<String>,
    // Only at shore.
    history: Option<Files>,
    post: &Post,
) -> io::Result<BoatLogs> {
    let (sockets, boat_logs) = (Sockets::of(config), BoatLogs::start(config, history.is_some())?);
    let server = Arc::new(Server {
        leases: Mutex::new(leases),
        boat_logs: boat_logs.clone(),
        config: config.clone(),
        about,
        access,
        dashboard,
        history,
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
    leases: Mutex<lease::LeaseWriter>,
    boat_logs: BoatLogs,
    config: Config,
    about: About,
    access: Access,
    dashboard: Option<String>,
    history: Option<Files>,
    routes: Vec<Route>,
    post: Post,
}

impl Server {
    fn listen(self: Arc<Self>, listener: UnixListener) -> io::Result<()> {
        let accept = move || {
            for stream in listener.incoming() {
                if stream.and_then(|stream| self.clone().admit(stream)).is_err() {
                    thread::sleep(timers::ACCEPT_RETRY);
                }
            }
        };
        spawn_thread("control", accept)
    }

    fn admit(self: Arc<Self>, stream: UnixStream) -> io::Result<()> {
        if !sockets::may_command(&stream) {
            return Ok(());
        }
        let stream = Arc::new(stream);
        let answer = move || {
            let reply = match panics::contain(|| self.serve(&stream)).unwrap_or_else(|it| Err(it.into())) {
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
        if spawn_thread("command", answer.clone()).is_err() {
            answer();
        }
        Ok(())
    }

    fn serve(&self, mut stream: &UnixStream) -> Result<Reply> {
        stream.set_read_timeout(Some(timers::REQUEST_TIMEOUT))?;
        stream.set_write_timeout(Some(timers::TRANSFER_TIMEOUT))?;
        let receive = if self.is_shore() { wire::receive_at_shore } else { wire::receive };
        let call: driftnet_control::Call = receive(&mut stream, wire::LARGEST_CALL)?;
        // The protocol loop holds back orders and bundles itself, since it keeps those that are rollbacks.
        if matches!(call.who, Who::Token(_))
            && call.request.role() != Some(Role::View)
            && !matches!(call.request, Request::Order(_) | Request::Submit | Request::Amend)
        {
            self.access.permit(&call.who, call.request.role())?;
            self.access.wait_for_witnesses()?;
        }
        let (caller, track) = (self.access.permit(&call.who, call.request.role())?, call.track);
        let ask = |request| self.ask_about(track, stream, request);
        match call.request {
            Request::About => {
                let why_no_amendments = self.access.permit(&call.who, Request::Amend.role()).err();
                let why_no_amendments = why_no_amendments.map(|why| why.to_string());
                ask(VerifiedRequest::About(About { why_no_amendments, ..self.about.clone() }, caller))
            }
            Request::Status => {
                let is_poll = matches!(call.who, Who::Token(_)) && !matches!(call.patience, Patience::None);
                ask(VerifiedRequest::Status { patience: call.patience, is_poll })
            }
            Request::Records => ask(VerifiedRequest::Records),
            Request::Outline => ask(VerifiedRequest::Outline),
            Request::Order(order) => {
                order.check_size()?;
                ask(VerifiedRequest::Order(order, caller))
            }
            Request::Submit | Request::Amend => self.submit(stream, &call),
            Request::Delta(id) => self.download(stream, &call, |out| self.write_delta(stream, id, out)),
            Request::Model(id) => self.download(stream, &call, |out| self.write_model(stream, id, out)),
            Request::Backup => self.download(stream, &call, |out| backup::remote::send(&self.config, out)),
            Request::Tokens => self.access.tokens().map(Reply::Tokens).context(NO_TOKENS),
            Request::BoatLogs(boats) => self.boat_logs.read(boats).map(Reply::BoatLogs),
            Request::History(question) => {
                let Reply::Status { fleet: Some(fleet), .. } = ask(VerifiedRequest::Status {
                    // Which boats a version's stages include is in the shared log, so that is read first.
                    patience: question.version().map_or(Patience::None, |_| Patience::Brief),
                    is_poll: matches!(call.who, Who::Token(_)),
                })?
                else {
                    bail!(NOT_SHORE)
                };
                let (tell, scope) = mpsc::channel();
                ask(VerifiedRequest::Scope(question.version(), tell))?;
                let (files, scope) = self.history.as_ref().zip(scope.try_recv().ok()).context(NOT_SHORE)?;
                let fleet = history::Fleet::new(&fleet, scope, doubt_of(&fleet), &question);
                match history::search(files, &fleet, &question) {
                    Ok(found) => Ok(Reply::History(Ok(found))),
                    Err(error) => Ok(Reply::History(Err(error.downcast()?))),
                }
            }
            Request::Hold(length) => self.hold(stream, track, length),
            Request::Doubt(version) => ask(VerifiedRequest::Doubt(version)),
            Request::Pauses(signed) if signed.len() > MOST_PAUSES => {
                bail!("it names over {MOST_PAUSES} pauses")
            }
            Request::Pauses(signed) => ask(VerifiedRequest::Pauses(signed)),
            Request::TestNotify => notify::test(&self.routes).map(Reply::Notified),
            Request::FileList(lines) => ask(VerifiedRequest::FileList(self.merge_file_list(lines)?)),
            Request::Dashboard => {
                let link = self.dashboard.clone();
                link.map(Reply::Dashboard).context("shore could not serve the dashboard; its log says why")
            }
        }
    }

    fn hold(&self, stream: &UnixStream, track: TrackName, length: Duration) -> Result<Reply> {
        ensure!(
            length <= driftnet_host::lease::MAX_HOLD,
            "a hold lasts 12 hours at most; take a shorter one, and renew it"
        );
        let leases = self.leases.lock().expect("a panic ends the daemon");
        let (tell, began_on) = mpsc::channel();
        self.ask_about(track, stream, VerifiedRequest::Hold(length, tell))?;
        let saving = leases.save(track, CrewsHold { left: length, began_on: began_on.try_recv().ok() });
        drop(leases);
        Ok(saving.wait(timers::REQUEST_TIMEOUT).map_or_else(Reply::Unsynced, |()| Reply::Done))
    }

    fn ask(&self, stream: &UnixStream, request: VerifiedRequest) -> Result<Reply> {
        self.ask_about(TrackName::DEFAULT, stream, request)
    }

    fn ask_about(&self, track: TrackName, stream: &UnixStream, request: VerifiedRequest) -> Result<Reply> {
        match self.ask_even_in_vain(track, stream, request)? {
            Reply::Refused(reason) => Err(anyhow!(reason)),
            reply => Ok(reply),
        }
    }

    /// A refusal is a reply here, and no error.
    fn ask_even_in_vain(
        &self,
        track: TrackName,
        stream: &UnixStream,
        request: VerifiedRequest,
    ) -> Result<Reply> {
        let (reply, _asker) = post_call(&self.post, track, request);
        wait(stream, &reply)
    }

    /// Only shore has a certificate authority.
    fn is_shore(&self) -> bool {
        self.about.pin.is_some()
    }
}

/// A client that asks the protocol loop for its status directly, and not by the socket.
pub fn own_client(config: &Config, post: Post) -> Client {
    Client::new(config).with_shortcut(Arc::new(move |track, patience, timeout| {
        let (reply, _asker) = post_call(&post, track, VerifiedRequest::Status { patience, is_poll: false });
        Ok(reply.recv_timeout(timeout)?)
    }))
}

/// The reply counts as awaited for as long as the `Arc` is kept.
fn post_call(post: &Post, track: TrackName, request: VerifiedRequest) -> (Receiver<Reply>, Arc<()>) {
    let ((answer, reply), asker) = (mpsc::sync_channel(1), Arc::new(()));
    let answer = ReplySender(answer, Arc::downgrade(&asker));
    post.send(Input::Operator(VerifiedCall { track, request, answer }));
    (reply, asker)
}

fn wait<T>(command: &UnixStream, answer: &Receiver<T>) -> Result<T> {
    loop {
        match answer.recv_timeout(timers::REPLY_POLL) {
            Ok(answer) => return Ok(answer),
            Err(RecvTimeoutError::Timeout) => ensure!(!has_left(command), "the command has left"),
            Err(RecvTimeoutError::Disconnected) => bail!(Unanswered),
        }
    }
}

/// Whether the command has closed its socket. One that has only finished sending is still there.
fn has_left(command: &UnixStream) -> bool {
    let mut fds = [PollFd::new(command, PollFlags::empty())];
    poll(&mut fds, Some(&Timespec::default())).is_ok() && fds[0].revents().contains(PollFlags::HUP)
}
