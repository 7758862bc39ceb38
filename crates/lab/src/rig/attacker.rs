//! A captured boat in the rig: a thread that takes over its daemon's address.

use std::{
    io,
    net::UdpSocket,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use driftnet_node::{Frame, Position, Time, wire::MAX_DATAGRAM};

use super::{clock::Clock, radio::Antennas};
use crate::{hostile::Attacker, scenario::Station};

/// A socket refuses to wait for no time at all.
const SHORTEST_WAIT: Duration = Duration::from_micros(100);

/// Dropping it ends the thread, and frees the address.
pub struct Captured {
    stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Captured {
    pub fn start(
        mut attacker: Attacker,
        station: Station,
        antennas: Arc<Antennas>,
        fix: impl Fn() -> Option<Position> + Send + 'static,
        clock: Clock,
    ) -> io::Result<Self> {
        let (socket, stop) =
            (UdpSocket::bind(antennas.daemon_address(station))?, Arc::<AtomicBool>::default());
        let stopped = stop.clone();
        let thread = thread::Builder::new().name("attacker".into()).spawn(move || {
            let mut buffer = [0; MAX_DATAGRAM];
            // A failed call on the socket is one more lost frame.
            while !stopped.load(Ordering::Relaxed) {
                attacker.handle_position(Time(clock.now()), fix());
                for (to, datagram) in attacker.poll(Time(clock.now())) {
                    let to = to.map_or(station, |to| to.0.into());
                    if to < antennas.count() {
                        let _ = socket.send_to(&datagram, antennas.broadcast_address(to));
                    }
                }
                let _ = socket.set_read_timeout(Some(clock.until(attacker.deadline().0).max(SHORTEST_WAIT)));
                if let Ok(length) = socket.recv(&mut buffer)
                    && let Ok(frame) = Frame::open(attacker.keyring(), &buffer[..length])
                {
                    attacker.hear(Time(clock.now()), &frame);
                }
            }
        })?;
        Ok(Self { stop, thread: Some(thread) })
    }
}

impl Drop for Captured {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
        // A panic in it has been printed already.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}
