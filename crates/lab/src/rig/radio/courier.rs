//! Hands frames to a share of the daemons when they are due, and measures how late that was.

use std::{
    collections::BTreeMap,
    io,
    sync::mpsc::{Receiver, RecvTimeoutError},
};

use bytes::Bytes;

use super::{antennas::Antennas, lag::Lateness};
use crate::{
    rig::clock::Clock,
    scenario::{RadioNumber, Station},
    units::{Micros, SECOND},
};

pub struct Delivery {
    pub due: Micros,
    pub radio: RadioNumber,
    pub from: Station,
    pub to: Station,
    pub datagram: Bytes,
}

/// Returns once nothing more can come from `inbox`.
pub fn run(antennas: &Antennas, clock: Clock, inbox: &Receiver<Vec<Delivery>>) -> io::Result<Lateness> {
    let mut waiting = BTreeMap::<Micros, Vec<Delivery>>::new();
    let mut lateness = Lateness::default();
    loop {
        while let Some(first) = waiting.first_entry().filter(|first| *first.key() <= clock.now()) {
            for Delivery { due, radio, from, to, datagram } in first.remove() {
                antennas.deliver(radio, from, to, &datagram)?;
                lateness.record(clock.now() - due);
            }
        }
        let wake = waiting.first_key_value().map_or(clock.now() + SECOND, |(&due, _)| due);
        match inbox.recv_timeout(clock.until(wake)) {
            Ok(deliveries) => {
                for delivery in deliveries {
                    waiting.entry(delivery.due).or_default().push(delivery);
                }
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return Ok(lateness),
        }
    }
}
