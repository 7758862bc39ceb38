//! The station's end of the control socket. Reading and verifying a request happen here, off the protocol loop.

use std::{
    fs::{self, File, Permissions},
    io,
    os::unix::{
        fs::PermissionsExt,
        net::{UnixListener, UnixStream},
    },
    path::{Path, PathBuf},
    sync::{Arc, Mutex, mpsc},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use driftnet_node::BundlePart;
use driftnet_shore::Order;
use socket2::{Domain, SockAddr, Socket, Type};

use super::{
    inbox::{Input, Post},
    lease,
};
use crate::{
    BundleReader, Who,
    control::{self, Reply, Request},
    files,
};

/// Each serves one command at a time. More than one, so that a rollback need not wait behind a release.
const THREADS: usize = 3;
/// The largest is an order that names every boat.
const MAX_REQUEST: u32 = 4 << 20;
const BACKLOG: i32 = 128;
/// A command that stalls for this long is dropped.
const PATIENCE: Duration = Duration::from_secs(10);
/// Accepting fails when descriptors run out, which takes time to pass.
const PAUSE_AFTER_ERROR: Duration = Duration::from_secs(1);

/// A request that the protocol loop can believe.
pub enum VerifiedRequest {
    Status,
    Records,
    /// Of the records, only these.
    Outline,
    Amendments,
    Order(Order, Who),
    Submit(BundlePart, Who),
    Hold(Duration),
}

pub struct Call {
    pub request: VerifiedRequest,
    pub caller: Caller,
}

pub struct Caller(mpsc::SyncSender<Reply>);

impl Caller {
    pub fn reply(self, reply: Reply) {
        // Never blocks, since there is room for the one reply. The server's thread waits for it without a time limit.
        let _ = self.0.send(reply);
    }
}

/// The caller holds the lock on `data`, so a socket found there is a dead station's.
pub fn open(data: &File, folder: &Path, post: &Post) -> io::Result<()> {
    close(data);
    let path = control::socket_path(data);
    let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
    socket.bind(&SockAddr::unix(&path)?)?;
    // Before it listens, or under a lax umask another user could connect in between.
    fs::set_permissions(&path, Permissions::from_mode(files::SECRET))?;
    socket.listen(BACKLOG)?;
    let listener = UnixListener::from(socket);
    let holds = Arc::new(Mutex::new(folder.to_owned()));
    for _ in 0..THREADS {
        let server = Server { listener: listener.try_clone()?, holds: holds.clone(), post: post.clone() };
        thread::Builder::new().name("control".into()).spawn(move || server.run())?;
    }
    Ok(())
}

pub fn close(data: &File) {
    // Usually there is none to remove at the start, and one left at the end does no harm.
    let _ = fs::remove_file(control::socket_path(data));
}

struct Server {
    listener: UnixListener,
    /// The data folder. Locked, so that holds are noted there in the order that they took effect.
    holds: Arc<Mutex<PathBuf>>,
    post: Post,
}

impl Server {
    fn run(&self) {
        for stream in self.listener.incoming() {
            let Ok(stream) = stream else {
                thread::sleep(PAUSE_AFTER_ERROR);
                continue;
            };
            let reply = self.serve(&stream).unwrap_or_else(|error| Reply::Refused(format!("{error:#}")));
            if let Err(error) = control::send(&stream, &reply) {
                tracing::debug!(%error, "a command left before its reply");
            }
        }
    }

    fn serve(&self, stream: &UnixStream) -> Result<Reply> {
        stream.set_read_timeout(Some(PATIENCE))?;
        stream.set_write_timeout(Some(PATIENCE))?;
        match control::receive(stream, MAX_REQUEST)? {
            Request::Status => self.ask(VerifiedRequest::Status),
            Request::Records => self.ask(VerifiedRequest::Records),
            Request::Outline => self.ask(VerifiedRequest::Outline),
            Request::Order(order, who) => self.ask(VerifiedRequest::Order(order, who)),
            Request::Submit(who) => self.submit(stream, &who),
            Request::Hold(length) => self.hold(length),
        }
    }

    /// Each part of the bundle is synced before the next is read.
    fn submit(&self, stream: &UnixStream, who: &Who) -> Result<Reply> {
        let trust = control::ledger_from(self.ask(VerifiedRequest::Amendments)?)?.trust().clone();
        let mut bundle = BundleReader::new(stream, Some(trust))?;
        while let Some(part) = bundle.next_part()? {
            self.ask(VerifiedRequest::Submit(part, who.clone()))?;
        }
        Ok(Reply::Done)
    }

    fn hold(&self, length: Duration) -> Result<Reply> {
        ensure!(length <= lease::LONGEST, "a hold lasts 12 hours at most; take a shorter one, and renew it");
        let data = self.holds.lock().expect("a panic ends the daemon");
        self.ask(VerifiedRequest::Hold(length))?;
        lease::save(&data, length).context("it is in force, but a restart of the daemon would undo it")?;
        Ok(Reply::Done)
    }

    fn ask(&self, request: VerifiedRequest) -> Result<Reply> {
        let (caller, reply) = mpsc::sync_channel(1);
        self.post.send(Input::Operator(Call { request, caller: Caller(caller) }));
        match reply
            .recv()
            .ok()
            .context("the station stopped before it could confirm; start it and try again")?
        {
            Reply::Refused(reason) => Err(anyhow!(reason)),
            reply => Ok(reply),
        }
    }
}
