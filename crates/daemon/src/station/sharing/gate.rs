//! The daemon's end of the socket to its host's gate.

use std::{
    io::{self, ErrorKind},
    os::unix::net::UnixDatagram,
    path::{Path, PathBuf},
};

use driftnet_control::status::sharing::GateState;
use driftnet_gate::notice::{Answer, LONGEST_DATAGRAM, Notice, on_another_clock};
use driftnet_node::{Rests, Time};
use rustix::time::{ClockId, clock_gettime};

pub(super) struct GateLink {
    socket: UnixDatagram,
    /// On the host's monotonic clock.
    works_until: Time,
    pub state: GateState,
}

impl GateLink {
    pub fn new() -> io::Result<Self> {
        // For an empty path the kernel picks a name, to which the gate can answer.
        let socket = UnixDatagram::bind("")?;
        socket.set_nonblocking(true)?;
        Ok(Self { socket, works_until: Time(0), state: GateState::Absent })
    }

    /// `to` is the gate's socket, with the port of Driftnet's frames. The answer is read at the next call.
    pub fn tell(&mut self, to: Option<(PathBuf, u16)>, now: Time, rests: Option<Rests>) {
        let host_now = Time(0) + clock_gettime(ClockId::Monotonic).try_into().expect("it is never negative");
        let rests = rests.map(|rests| on_another_clock(rests, now, host_now));
        let told = to.map_or(Err(ErrorKind::NotFound.into()), |(path, port)| {
            self.exchange(&path, Notice::new(port, rests))
        });
        if told.is_err() {
            // The gate that comes next has proved nothing yet.
            self.works_until = Time(0);
        }
        let state = match told.map_err(|error| error.kind()) {
            Err(ErrorKind::NotFound) => GateState::Absent,
            Ok(()) if host_now < self.works_until => GateState::Works,
            _ => GateState::Broken,
        };
        match (std::mem::replace(&mut self.state, state), state) {
            (GateState::Works, GateState::Absent | GateState::Broken) => {
                tracing::warn!("the gate no longer works")
            }
            (GateState::Absent | GateState::Broken, GateState::Works) => tracing::info!("the gate works"),
            _ => {}
        }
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
        let (path, mut link) = (folder.path().join("socket"), GateLink::new().unwrap());
        let mut tell = || {
            link.tell(Some((path.clone(), 7474)), Time(0), None);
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
}
