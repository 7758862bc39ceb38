//! The station's end of the control socket. Reading and verifying a request happen here, off the protocol loop.
//!
//! Each command has a thread for as long as it stays connected, and no longer. So however many wait for a disk that
//! hangs, or have given up on it, a rollback is read at once.

use std::{
    collections::BTreeSet,
    io,
    os::unix::net::{UnixListener, UnixStream},
    path::PathBuf,
    sync::{
        Arc, Mutex,
        mpsc::{self, Receiver, RecvTimeoutError},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use driftnet_node::BundlePart;
use driftnet_release::{ReleaseId, TrackName, Version};
use driftnet_shore::Order;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::{
    inbox::{Input, Post},
    lease,
};
use crate::{
    BundleReader, Who,
    config::Config,
    control::{self, Reply, Request, Unanswered},
    file_list,
    notify::{self, Route},
    replica::last_second::Note,
    sockets::{self, Sockets},
    timed,
};

/// The largest is an order that names every boat.
const MAX_REQUEST: u32 = 4 << 20;
/// How often a thread that waits for an answer looks whether its command is still there.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A command that stalls for this long is dropped, and a hold that does is said to be unsynced.
const PATIENCE: Duration = Duration::from_secs(10);
/// Accepting fails when descriptors run out, which takes time to pass.
const PAUSE_AFTER_ERROR: Duration = Duration::from_secs(1);

/// As long as the node waits for a disk that hangs, before it answers that an order is unsynced.
const NOTED_WITHIN: Duration = Duration::from_secs(8);

const UNNOTED: &str = "the second place does not count until the data folder has noted that it is in use";
const PARTLY_DONE: &str =
    "the records at the start of the file have taken effect, and the rest of it is refused; import it again";

/// A request that the protocol loop can believe.
pub enum VerifiedRequest {
    Status,
    Records,
    /// Of the records, only these.
    Outline,
    /// The amendments and the declarations.
    RootsRecords,
    Order(Order, Who),
    Submit(BundlePart, Who),
    Hold(Duration),
    Doubt(Version),
    /// Answered with `Done` if the data folder has synced all that it was given, and else with `Unsynced`.
    IsSaved,
}

pub struct Call {
    pub track: TrackName,
    pub request: VerifiedRequest,
    pub caller: Caller,
}

pub struct Caller(mpsc::SyncSender<Reply>);

impl Caller {
    pub fn reply(self, reply: Reply) {
        // Never blocks, since there is room for the one reply.
        let _ = self.0.send(reply);
    }
}

/// The caller holds the lock on the data folder. `dashboard` is its address, if it is served.
pub fn open(
    config: &Config,
    leases: lease::Keeper,
    dashboard: Option<String>,
    note: Option<Note>,
    post: &Post,
) -> io::Result<()> {
    let sockets = Sockets::of(config);
    let file_list = config.data.join(file_list::NAME);
    let server = Arc::new(Server {
        leases: Mutex::new(leases),
        file_list,
        dashboard,
        note,
        routes: Route::all(config),
        post: post.clone(),
    });
    server.clone().listen(sockets.listen_without_disk()?)?;
    if let Err(error) = timed::briefly(move || Ok(server.listen(sockets.listen_on_disk()?)?)) {
        tracing::warn!(%error, "running without a control socket in the data folder");
    }
    Ok(())
}

struct Server {
    /// Locked, so that holds are noted in the order that they took effect.
    leases: Mutex<lease::Keeper>,
    file_list: PathBuf,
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
                reply => reply.unwrap_or_else(|error| Reply::Refused(format!("{error:#}"))),
            };
            if let Err(error) = control::send(&stream, &reply) {
                tracing::debug!(%error, "a command left before its reply");
            }
        };
        // With no thread to be had, commands take turns. A rollback must still get in.
        if thread::Builder::new().name("command".into()).spawn(answer.clone()).is_err() {
            answer();
        }
        Ok(())
    }

    fn serve(&self, stream: &UnixStream) -> Result<Reply> {
        stream.set_read_timeout(Some(PATIENCE))?;
        stream.set_write_timeout(Some(PATIENCE))?;
        let (track, request) = match control::receive(stream, MAX_REQUEST)? {
            Request::OnTrack(track) => (track, control::receive(stream, MAX_REQUEST)?),
            request => (TrackName::DEFAULT, request),
        };
        let ask = |request| self.ask_about(track, stream, request);
        match request {
            Request::OnTrack(_) => bail!("a request is about one track"),
            Request::Status => ask(VerifiedRequest::Status),
            Request::Records => ask(VerifiedRequest::Records),
            Request::Outline => ask(VerifiedRequest::Outline),
            Request::Order(order, who) => self.confirm(stream, ask(VerifiedRequest::Order(order, who))?),
            Request::Submit(who) => self.confirm(stream, self.submit(stream, &who)?),
            Request::Hold(length) => self.hold(stream, track, length),
            Request::Doubt(version) => ask(VerifiedRequest::Doubt(version)),
            Request::TestNotify => notify::test(&self.routes).map(Reply::Notified),
            Request::FileList(lines) => {
                let path = self.file_list.clone();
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

    fn submit(&self, stream: &UnixStream, who: &Who) -> Result<Reply> {
        let mut has_begun = false;
        match self.submit_parts(stream, who, &mut has_begun) {
            Err(error) if has_begun && !error.is::<Unanswered>() => {
                Ok(Reply::Unfinished(format!("{PARTLY_DONE}: {error:#}")))
            }
            reply => reply,
        }
    }

    /// Each part of the bundle has taken effect before the next is read.
    fn submit_parts(&self, stream: &UnixStream, who: &Who, has_begun: &mut bool) -> Result<Reply> {
        let known = control::ledgers_from(self.ask(stream, VerifiedRequest::RootsRecords)?)?;
        let mut bundle = BundleReader::new(stream, Some(known.trust().clone()))?;
        let (mut reply, mut releases) = (Reply::Done, BTreeSet::new());
        while let Some(part) = bundle.next_part()? {
            let is_records = part.chunks.is_empty();
            // Every bundle begins with the amendments, which are seldom news.
            let is_news = is_records && part.records.iter().any(|it| known.record(it.id.into()).is_none());
            releases.extend(
                part.records.first().filter(|_| !is_records).and_then(|it| Some(it.content.release()?.id())),
            );
            match self.ask(stream, VerifiedRequest::Submit(part, who.clone()))? {
                unsynced @ Reply::Unsynced(_) => reply = unsynced,
                last @ (Reply::Unknown(_) | Reply::Unfinished(_)) => return Ok(last),
                _ => {}
            }
            *has_begun |= is_news;
        }
        if !bundle.is_export() && !releases.is_empty() {
            self.ensure_taken(stream, &releases)?;
        }
        Ok(reply)
    }

    /// A part that leaves its delta unfinished is confirmed too. So is the last, if another command's failure has had the
    /// first ones cleared away.
    fn ensure_taken(&self, stream: &UnixStream, releases: &BTreeSet<ReleaseId>) -> Result<()> {
        let ledgers = control::ledgers_from(self.ask(stream, VerifiedRequest::Outline)?)?;
        let known = ledgers.releases().map(|release| release.id()).collect();
        ensure!(releases.is_subset(&known), "some of its delta has been cleared away meanwhile; try again");
        Ok(())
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
        let (caller, reply) = mpsc::sync_channel(1);
        self.post.send(Input::Operator(Call { track, request, caller: Caller(caller) }));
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
