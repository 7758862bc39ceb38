//! The gate's loop: it takes the station's notices, shuts the lanes when the logic says so, and answers with its proof.

use std::{
    collections::BTreeSet,
    hash::{BuildHasher, RandomState},
    io::{self, ErrorKind},
    os::{
        fd::AsFd,
        unix::net::{UnixDatagram, UnixStream},
    },
    time::Duration,
};

use anyhow::{Result, ensure};
use driftnet_gate::{
    Gate, Lane,
    notice::{Answer, LONGEST_DATAGRAM, Notice},
};
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::Errno,
};
use sd_notify::NotifyState;
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::{
    lanes::Lanes,
    now,
    plumbing::Plumbing,
    proof::{Proof, TEST_HOLD},
};

pub struct Keeper<'a> {
    plumbing: &'a Plumbing,
    socket: UnixDatagram,
    lanes: Lanes,
    gate: Gate,
    proof: Proof,
    exempt_ports: BTreeSet<u16>,
    has_worked: bool,
    /// Whether the rules may be leading traffic into the lanes.
    is_in_the_path: bool,
}

/// The stream becomes readable when the gate is told to stop.
pub fn stop_on_signal() -> io::Result<UnixStream> {
    let (stop, bell) = UnixStream::pair()?;
    for signal in [SIGINT, SIGTERM] {
        signal_hook::low_level::pipe::register(signal, bell.try_clone()?)?;
    }
    Ok(stop)
}

impl<'a> Keeper<'a> {
    pub fn new(plumbing: &'a Plumbing, socket: UnixDatagram) -> Result<Self> {
        Ok(Self {
            lanes: Lanes::open(plumbing)?,
            gate: Gate::new(RandomState::new().hash_one(())),
            proof: Proof::default(),
            exempt_ports: BTreeSet::new(),
            has_worked: false,
            is_in_the_path: false,
            plumbing,
            socket,
        })
    }

    pub fn run(mut self, stop: &UnixStream) -> Result<()> {
        loop {
            self.read_markers()?;
            self.answer_a_notice()?;
            self.shut_or_test()?;
            ensure!(
                !self.proof.has_failed(now()),
                "test packets are no longer held and let go on time; is {} down, or were the gate's rules removed?",
                self.plumbing.radio
            );
            if self.sleep(stop, self.gate.poll_timeout().min(self.proof.next_test) - now())? {
                return Ok(());
            }
        }
    }

    fn read_markers(&mut self) -> Result<()> {
        for lane in Lane::ALL {
            while let Some(due) = self.lanes.next_marker(lane)? {
                self.proof.note_seen(now(), lane, due);
            }
        }
        if !self.has_worked && now() < self.proof.works_until() {
            self.has_worked = true;
            eprintln!("the gate on {} works", self.plumbing.radio);
            sd_notify::notify(&[NotifyState::Ready])?;
        }
        Ok(())
    }

    fn answer_a_notice(&mut self) -> Result<()> {
        let mut buffer = [0; LONGEST_DATAGRAM];
        let (length, station) = match self.socket.recv_from(&mut buffer) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
            received => received?,
        };
        let notice: Notice = match serde_json::from_slice(&buffer[..length]) {
            Ok(notice) => notice,
            Err(error) => {
                eprintln!("ignored a notice that could not be read: {error}");
                return Ok(());
            }
        };
        if self.exempt_ports.insert(notice.port) {
            self.plumbing.exempt(notice.port)?;
        }
        self.gate.handle_rests(now(), notice.rests());
        let answer = serde_json::to_vec(&Answer { works_until_us: self.proof.works_until().0 })?;
        // The station may have gone, or be frozen.
        let _ = self.socket.send_to_addr(&answer, &station);
        Ok(())
    }

    fn shut_or_test(&mut self) -> Result<()> {
        if let Some(closure) = self.gate.poll_closure(now()) {
            self.lanes.shut(Lane::ALL.map(|lane| closure.opens(lane)))?;
            self.is_in_the_path = true;
            if !self.proof.wants_a_marker(now(), self.lanes.open_at()) {
                return Ok(());
            }
        } else if now() >= self.proof.next_test {
            if std::mem::take(&mut self.is_in_the_path) {
                self.plumbing.leave_the_path()?;
            }
            self.lanes.test(now() + TEST_HOLD)?;
        } else {
            return Ok(());
        }
        self.lanes.send_marker();
        self.proof.note_sent(now());
        Ok(sd_notify::notify(&[NotifyState::Watchdog])?)
    }

    /// Returns whether the gate has been told to stop.
    fn sleep(&self, stop: &UnixStream, time: Duration) -> Result<bool> {
        let sockets = [stop.as_fd(), self.socket.as_fd()].into_iter().chain(self.lanes.sockets());
        let mut sockets =
            Vec::from_iter(sockets.map(|socket| PollFd::from_borrowed_fd(socket, PollFlags::IN)));
        match poll(&mut sockets, Some(&Timespec::try_from(time)?)) {
            Ok(_) | Err(Errno::INTR) => Ok(!sockets[0].revents().is_empty()),
            Err(error) => Err(error.into()),
        }
    }
}
