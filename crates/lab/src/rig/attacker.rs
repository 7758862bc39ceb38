//! A captured boat in the rig: a thread that takes over its daemon's address on the first radio.

use std::{io, net::UdpSocket, sync::Arc, thread::JoinHandle};

use driftnet_node::{Frame, Position, RadioNumber, Time, wire::MAX_DATAGRAM};

use super::{
    clock::Clock,
    radio::Antennas,
    threads::{StopOnDrop, spawn},
    timers::MIN_READ_TIMEOUT,
};
use crate::{hostile::Attacker, scenario::Station};

/// Dropping this ends the thread, and frees the address.
pub struct Captured {
    running: Option<(StopOnDrop, JoinHandle<()>)>,
}

impl Captured {
    pub fn start(
        mut attacker: Attacker,
        station: Station,
        antennas: Arc<Antennas>,
        fix: impl Fn() -> Option<Position> + Send + 'static,
        clock: Clock,
    ) -> io::Result<Self> {
        let socket = UdpSocket::bind(antennas.daemon_address(RadioNumber::FIRST, station))?;
        let stop = StopOnDrop::default();
        let goes_on = stop.watch();
        let thread = spawn("attacker", move || {
            let mut buffer = [0; MAX_DATAGRAM];
            // A failed call on the socket is one more lost frame.
            while goes_on() {
                attacker.handle_position(Time(clock.now()), fix());
                for (to, datagram) in attacker.poll(Time(clock.now())) {
                    let to = to.map_or(station, |to| to.0.into());
                    if to < antennas.stations() {
                        let _ = socket.send_to(&datagram, antennas.broadcast_address(RadioNumber::FIRST, to));
                    }
                }
                let _ =
                    socket.set_read_timeout(Some(clock.until(attacker.deadline().0).max(MIN_READ_TIMEOUT)));
                if let Ok(length) = socket.recv(&mut buffer)
                    && let Ok(frame) = Frame::open(attacker.keyring(), &buffer[..length])
                {
                    attacker.hear(Time(clock.now()), &frame);
                }
            }
        })?;
        Ok(Self { running: Some((stop, thread)) })
    }
}

impl Drop for Captured {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            // A panic in the thread has been printed already.
            let _ = thread.join();
        }
    }
}
