//! The daemon's end of the socket to its host's gate. The socket's path may lie on a mount that hangs, so a thread of its
//! own uses it, and the protocol loop only leaves notices and reads what was last learned.

use std::{
    io::{self, ErrorKind},
    os::unix::net::UnixDatagram,
    path::{Path, PathBuf},
    sync::mpsc,
};

use driftnet_control::status::sharing::GateState;
use driftnet_gate::notice::{Answer, LONGEST_DATAGRAM, Notice, on_another_clock};
use driftnet_node::{Rests, Time};
use rustix::time::{ClockId, clock_gettime};

use crate::station::spawn_thread;

/// Until when the gate works, on the host's monotonic clock. `None` if there is no gate.
type Proof = Option<Time>;

pub(super) struct GateLink {
    notices: mpsc::SyncSender<Option<(PathBuf, Notice)>>,
    proofs: mpsc::Receiver<Proof>,
    /// It runs out by itself if the thread hangs.
    proof: Proof,
    pub state: GateState,
}

impl GateLink {
    pub fn new() -> io::Result<Self> {
        let mut socket = GateSocket::new()?;
        Self::over(move |to| socket.tell(to))
    }

    fn over(mut tell: impl FnMut(Option<(PathBuf, Notice)>) -> Proof + Send + 'static) -> io::Result<Self> {
        let ((notices, queue), (proved, proofs)) = (mpsc::sync_channel(1), mpsc::channel());
        spawn_thread("gate", move || queue.into_iter().for_each(|to| _ = proved.send(tell(to))))?;
        Ok(Self { notices, proofs, proof: None, state: GateState::Absent })
    }

    /// `to` is the gate's socket, with the port of Driftnet's frames. A later call learns what came of it.
    pub fn tell(&mut self, to: Option<(PathBuf, u16)>, now: Time, rests: Option<Rests>) {
        let host_now = Time(0) + clock_gettime(ClockId::Monotonic).try_into().expect("it is never negative");
        let rests = rests.map(|rests| on_another_clock(rests, now, host_now));
        self.proof = self.proofs.try_iter().last().unwrap_or(self.proof);
        // Each notice replaces the last, so one that finds the thread busy is no loss.
        _ = self.notices.try_send(to.map(|(path, port)| (path, Notice::new(port, rests))));
        let state = match self.proof {
            None => GateState::Absent,
            Some(works_until) if host_now < works_until => GateState::Works,
            Some(_) => GateState::Broken,
        };
        match (std::mem::replace(&mut self.state, state), state) {
            (GateState::Works, GateState::Absent | GateState::Broken) => {
                tracing::warn!("the gate no longer works")
            }
            (GateState::Absent | GateState::Broken, GateState::Works) => tracing::info!("the gate works"),
            _ => {}
        }
    }
}

struct GateSocket {
    socket: UnixDatagram,
    works_until: Time,
}

impl GateSocket {
    fn new() -> io::Result<Self> {
        // For an empty path the kernel picks a name, to which the gate can answer.
        let socket = UnixDatagram::bind("")?;
        socket.set_nonblocking(true)?;
        Ok(Self { socket, works_until: Time(0) })
    }

    /// The gate's answer is read at the next call.
    fn tell(&mut self, to: Option<(PathBuf, Notice)>) -> Proof {
        let told = to.map_or(Err(ErrorKind::NotFound.into()), |(path, notice)| self.exchange(&path, notice));
        if told.is_err() {
            // The gate that comes next has proved nothing yet.
            self.works_until = Time(0);
        }
        (!told.is_err_and(|error| error.kind() == ErrorKind::NotFound)).then_some(self.works_until)
    }

    /// Only the gate can send to a socket that is connected to it.
    fn exchange(&mut self, path: &Path, notice: Notice) -> io::Result<()> {
        self.socket.connect(path)?;
        let mut buffer = [0; LONGEST_DATAGRAM];
        while let Ok((length, from)) = self.socket.recv_from(&mut buffer) {
            // Before it was connected, anyone could. But a stranger's socket cannot lie in the gate's folder.
            if from.as_pathname() == self.socket.peer_addr()?.as_pathname() {
                self.works_until = Time(serde_json::from_slice::<Answer>(&buffer[..length])?.works_until_us);
            }
        }
        self.socket.send(&serde_json::to_vec(&notice)?).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gate_works_only_while_it_is_there_and_its_proof_is_good() {
        let folder = tempfile::tempdir().unwrap();
        let (path, mut socket) = (folder.path().join("socket"), GateSocket::new().unwrap());
        let mut link = GateLink::over(|_| None).unwrap();
        // The test takes the thread's part, so that each step follows the last.
        let proved;
        (proved, link.proofs) = mpsc::channel();
        let mut tell = || {
            proved.send(socket.tell(Some((path.clone(), Notice::new(7474, None))))).unwrap();
            link.tell(None, Time(0), None);
            link.state
        };
        assert_eq!(tell(), GateState::Absent);
        let gate = UnixDatagram::bind(&path).unwrap();
        let answer = |works_until_us| {
            let (_, station) = gate.recv_from(&mut [0; LONGEST_DATAGRAM]).unwrap();
            gate.send_to_addr(&serde_json::to_vec(&Answer { works_until_us }).unwrap(), &station).unwrap();
        };
        assert_eq!(tell(), GateState::Broken);
        for (works_until_us, state) in
            [(u64::MAX, GateState::Works), (1, GateState::Broken), (u64::MAX, GateState::Works)]
        {
            answer(works_until_us);
            assert_eq!(tell(), state);
        }
        drop(gate);
        assert_eq!(tell(), GateState::Broken);
        std::fs::remove_file(&path).unwrap();
        let _restarted = UnixDatagram::bind(&path).unwrap();
        assert_eq!(tell(), GateState::Broken);
    }

    #[test]
    fn a_path_that_hangs_holds_up_no_caller() {
        let (mount_answers, mount) = mpsc::channel();
        let mut link = GateLink::over(move |_| mount.recv().ok()).unwrap();
        let mut tell = || {
            link.tell(Some(("socket".into(), 7474)), Time(0), None);
            link.state
        };
        assert!((0..1000).all(|_| tell() == GateState::Absent));
        mount_answers.send(Time(u64::MAX)).unwrap();
        while tell() != GateState::Works {
            std::thread::yield_now();
        }
    }
}
