//! The station's end of the control socket. Reading and verifying a request happen here, off the protocol loop.

use std::{
    fs::{self, File, Permissions},
    io,
    os::unix::{
        fs::PermissionsExt,
        net::{UnixListener, UnixStream},
    },
    sync::mpsc,
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use driftnet_node::Bundle;
use driftnet_release::{Trust, Version};

use super::inbox::{Letter, Post};
use crate::{
    Parcel,
    control::{self, Reply, Request},
    files,
};

/// Each serves one command at a time. More than one, so that a rollback need not wait behind a release.
const CLERKS: usize = 3;
/// A command that stalls for this long loses its clerk.
const PATIENCE: Duration = Duration::from_secs(10);
/// Accepting fails when descriptors run out, which takes time to pass.
const PAUSE_AFTER_ERROR: Duration = Duration::from_secs(1);

/// A request that the protocol loop can believe.
pub enum Errand {
    Status,
    Records,
    Stage { version: Version, percent: f64 },
    Submit(Bundle),
}

pub struct Call {
    pub errand: Errand,
    pub caller: Caller,
}

pub struct Caller(mpsc::SyncSender<Reply>);

impl Caller {
    pub fn reply(self, reply: Reply) {
        // Never blocks, since there is room for the one reply. The clerk waits for it without a time limit.
        let _ = self.0.send(reply);
    }
}

/// The caller holds the lock on `data`, so a socket found there is a dead station's.
pub fn open(data: &File, trust: &Trust, post: &Post) -> io::Result<()> {
    close(data);
    let path = control::socket_path(data);
    let listener = UnixListener::bind(&path)?;
    fs::set_permissions(&path, Permissions::from_mode(files::SECRET))?;
    for _ in 0..CLERKS {
        let clerk = Clerk { listener: listener.try_clone()?, trust: trust.clone(), post: post.clone() };
        thread::Builder::new().name("clerk".into()).spawn(move || clerk.run())?;
    }
    Ok(())
}

pub fn close(data: &File) {
    // Usually there is none to remove at the start, and one left at the end does no harm.
    let _ = fs::remove_file(control::socket_path(data));
}

struct Clerk {
    listener: UnixListener,
    trust: Trust,
    post: Post,
}

impl Clerk {
    fn run(&self) {
        for stream in self.listener.incoming() {
            let Ok(stream) = stream else {
                thread::sleep(PAUSE_AFTER_ERROR);
                continue;
            };
            let reply = self.serve(&stream).unwrap_or_else(|error| Reply::Refused(format!("{error:#}")));
            if let Err(error) = control::send(&stream, &reply, &[]) {
                tracing::debug!(%error, "a command left before its reply");
            }
        }
    }

    fn serve(&self, stream: &UnixStream) -> Result<Reply> {
        stream.set_read_timeout(Some(PATIENCE))?;
        stream.set_write_timeout(Some(PATIENCE))?;
        let (request, attachment) = control::receive(stream)?;
        let errand = match request {
            Request::Status => Errand::Status,
            Request::Records => Errand::Records,
            Request::Stage { version, percent } => Errand::Stage { version, percent },
            Request::Submit => Errand::Submit(Parcel(attachment).verify(&self.trust)?),
        };
        let (caller, reply) = mpsc::sync_channel(1);
        self.post.send(Letter::Operator(Call { errand, caller: Caller(caller) }));
        reply.recv().ok().context("the station stopped before it could confirm; start it and try again")
    }
}
