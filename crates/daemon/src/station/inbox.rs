//! How the other threads reach the protocol loop, and how that loop sleeps.

use std::{
    io,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    sync::{Arc, mpsc},
    time::Duration,
};

use driftnet_node::{CrewsHold, Position, RadioNumber};
use driftnet_release::{Diagnosis, Signature, TrackName};
use driftnet_store::{Done, Place, Remembered};
use rustix::{
    event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll},
    io::Errno,
};

use super::{detector::Exit, server::VerifiedCall};

/// One turn of the loop takes at most this many inputs, and a sender that finds the inbox full waits.
const CAPACITY: usize = 64;

pub enum Input {
    Backhaul(driftnet_shore::backhaul::Input),
    Counters(driftnet_node::RadioNumber, driftnet_node::InterfaceCounters),
    Done(Done),
    Detector(Exit),
    /// Something other than the node's last command may have changed what the track's detector has.
    DetectorInDoubt(TrackName),
    Diagnosis(TrackName, Diagnosis),
    Filed(Place, driftnet_history::Filed),
    /// What is left of a hold by the crew, which the second place was too slow to tell of at the start.
    HeldFor(TrackName, CrewsHold),
    /// How far each place says that the boat's journal had come before this run.
    JournalMarks(Vec<driftnet_node::JournalMark>),
    Launcher(driftnet_launcher::protocol::ToDaemon),
    Operator(VerifiedCall),
    Position(Position),
    Remembered(Box<Remembered>),
    Signature(driftnet_shore::SigningRequest, Result<Signature, String>),
    /// How much of the time until `stop` had gone before this run began to suspect the detector.
    StopOwedFor(TrackName, Duration),
    Stop,
}

pub struct Inbox {
    inputs: mpsc::Receiver<Input>,
    bell: Arc<OwnedFd>,
}

/// The sending end of the [`Inbox`].
#[derive(Clone)]
pub struct Post {
    inputs: mpsc::SyncSender<Input>,
    bell: Arc<OwnedFd>,
}

/// What ended a sleep. Nothing, if it was the timeout.
pub struct Ready {
    /// By the index of each radio's number.
    pub datagrams: [bool; RadioNumber::MOST],
    pub inputs: bool,
}

pub fn open() -> io::Result<(Post, Inbox)> {
    let bell = Arc::new(eventfd(0, EventfdFlags::CLOEXEC)?);
    let (sender, receiver) = mpsc::sync_channel(CAPACITY);
    Ok((Post { inputs: sender, bell: bell.clone() }, Inbox { inputs: receiver, bell }))
}

impl Post {
    /// An input posted while the daemon stops is dropped.
    pub fn send(&self, input: Input) {
        if self.inputs.send(input).is_ok() {
            rustix::io::write(&self.bell, &1_u64.to_ne_bytes()).expect("an eventfd counts to 2^64");
        }
    }
}

impl Inbox {
    /// This is `ppoll`, whose timeout is not rounded to milliseconds: a frame lasts only six.
    pub fn sleep(
        &self,
        sockets: [Option<BorrowedFd>; RadioNumber::MOST],
        timeout: Duration,
    ) -> io::Result<Ready> {
        let watched = sockets.into_iter().flatten().chain([self.bell.as_fd()]);
        let mut fds = Vec::from_iter(watched.map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN)));
        match poll(&mut fds, Timespec::try_from(timeout).ok().as_ref()) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        let mut are_ready = fds.iter().map(|fd| !fd.revents().is_empty());
        let datagrams = sockets.map(|socket| socket.is_some() && are_ready.next() == Some(true));
        Ok(Ready { datagrams, inputs: are_ready.next() == Some(true) })
    }

    /// Call this only when [`Ready::inputs`] says so. An input left behind was posted after the bell was
    /// silenced, and so rings it again.
    pub fn collect(&self) -> io::Result<Vec<Input>> {
        rustix::io::read(&self.bell, &mut [0; 8])?;
        Ok(self.inputs.try_iter().take(CAPACITY).collect())
    }
}
