//! The daemon's process, and the socket to it.

use std::{
    io::{self, ErrorKind, Read, Write},
    os::{
        fd::OwnedFd,
        unix::{net::UnixStream, process::ExitStatusExt},
    },
    process::{Command, ExitStatus},
    thread,
    time::{Duration, Instant},
};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    process::{Pid, Signal, WaitOptions, kill_process, wait},
};

use crate::{
    protocol::{BRIEFING, Briefing, ToDaemon, ToLauncher},
    timers,
};

/// A longer line is dropped. A handover must fit in the next daemon's environment.
const LONGEST_LINE: usize = 16 << 10;
/// More than a socket holds, so one reading gets all that a daemon said before it ended.
const MOST_READ: u64 = 1 << 20;

pub struct Daemon {
    pid: Pid,
    socket: UnixStream,
    has_hung_up: bool,
    unread: Vec<u8>,
    killed_at: Option<Instant>,
}

impl Daemon {
    pub fn start(mut command: Command, briefing: &Briefing) -> io::Result<Self> {
        let (socket, far_end) = UnixStream::pair()?;
        socket.set_nonblocking(true)?;
        command.env(BRIEFING, serde_json::to_string(briefing)?).stdin(OwnedFd::from(far_end));
        let pid = Pid::from_child(&command.spawn()?);
        Ok(Self { pid, socket, has_hung_up: false, unread: Vec::new(), killed_at: None })
    }

    /// A daemon that does not read its socket gives no answers either, and is killed for that.
    pub fn tell(&self, message: ToDaemon) {
        let line = serde_json::to_string(&message).expect("plain data") + "\n";
        let _ = (&self.socket).write_all(line.as_bytes());
    }

    /// Returns early if the daemon speaks or ends, or a signal comes.
    pub fn sleep(&self, timeout: Duration) {
        if self.has_hung_up {
            return thread::sleep(timeout.min(timers::EXIT_POLL));
        }
        let _ =
            poll(&mut [PollFd::new(&self.socket, PollFlags::IN)], Timespec::try_from(timeout).ok().as_ref());
    }

    /// All that the daemon has said since the last call.
    pub fn listen(&mut self) -> Vec<ToLauncher> {
        self.has_hung_up = match (&self.socket).take(MOST_READ).read_to_end(&mut self.unread) {
            Ok(read) => (read as u64) < MOST_READ,
            Err(error) => error.kind() != ErrorKind::WouldBlock,
        };
        let mut lines = self.unread.split(|&byte| byte == b'\n');
        let unfinished = lines.next_back().unwrap_or_default();
        let whole = lines.filter(|line| line.len() < LONGEST_LINE);
        let messages = whole.filter_map(|line| serde_json::from_slice(line).ok()).collect();
        self.unread = unfinished[..unfinished.len().min(LONGEST_LINE)].to_vec();
        messages
    }

    pub fn terminate(&self) {
        let _ = kill_process(self.pid, Signal::TERM);
    }

    pub fn kill(&mut self) {
        let _ = kill_process(self.pid, Signal::KILL);
        self.killed_at.get_or_insert_with(Instant::now);
    }

    /// How the daemon ended, if it has. This also reaps the orphans of earlier daemons.
    pub fn exit_status(&self) -> Option<ExitStatus> {
        while let Ok(Some((pid, status))) = wait(WaitOptions::NOHANG) {
            if pid == self.pid {
                return Some(ExitStatus::from_raw(status.as_raw()));
            }
        }
        let is_stuck = self.killed_at.is_some_and(|at| at.elapsed() >= timers::KILL_TIMEOUT);
        is_stuck.then(|| ExitStatus::from_raw(Signal::KILL.as_raw()))
    }
}
