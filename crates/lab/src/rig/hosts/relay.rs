//! One host's end of the radio. It keeps what its daemons send, and tells the hub only when and how long.
//! The hub answers with who gets each frame, and the frame goes straight to their hosts.
//!
//! Every host has an antenna for every station, so a daemon cannot tell where its neighbours run.

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc, Mutex,
        mpsc::{SyncSender, sync_channel},
    },
    thread::{self, JoinHandle},
};

use anyhow::{Context, Result};

use super::{
    HUB, Port,
    hub_radio::packets,
    offset::Offset,
    packet::{Fate, Figures, Packet, Serial, Stamp},
    port::{BUFFER, Received},
};
use crate::rig::{
    clock::{Clock, wall_clock},
    radio::{
        Antennas, BACKLOG, Lateness, Listener, Sent,
        courier::{self, Delivery},
    },
    threads::{StopOnDrop, join, lock, spawn_real_time},
    timers::{BATCH_INTERVAL, FRAME_LIFETIME},
};

pub struct Relay {
    stop: StopOnDrop,
    listener: JoinHandle<io::Result<u64>>,
    receiver: JoinHandle<u64>,
    courier: JoinHandle<io::Result<Lateness>>,
}

/// What the relay's threads share.
struct Shared {
    port: Arc<Port>,
    offset: Offset,
    kept: Mutex<BTreeMap<Serial, Sent>>,
}

impl Relay {
    /// `tap` sees every datagram that a daemon sends, and `other` every packet that is not for a relay.
    pub fn start(
        port: Arc<Port>,
        antennas: Arc<Antennas>,
        (clock, offset): (Clock, Offset),
        tap: impl FnMut(&Sent) + Send + 'static,
        other: impl FnMut(Received) + Send + 'static,
    ) -> Result<Self> {
        let (stop, (outbox, inbox)) = (StopOnDrop::default(), sync_channel(BACKLOG));
        let sweeper = Listener::new(antennas.clone(), 0..antennas.count(), clock)?;
        let shared = Arc::new(Shared { port, offset, kept: Mutex::default() });
        let (listening, goes_on) = (shared.clone(), stop.watch());
        let listener = spawn_real_time("listener", move || listening.listen(sweeper, tap, goes_on))?;
        let goes_on = stop.watch();
        let receiver = spawn_real_time("receiver", move || shared.receive(&outbox, other, goes_on))?;
        let courier = spawn_real_time("courier", move || courier::run(&antennas, clock, &inbox))?;
        Ok(Self { stop, listener, receiver, courier })
    }

    /// Whether one of its threads has failed. [`stop`](Self::stop) then says why.
    pub fn is_broken(&self) -> bool {
        self.listener.is_finished() || self.courier.is_finished()
    }

    pub fn stop(self) -> Result<Figures> {
        drop(self.stop);
        Ok(Figures {
            overflowed: join(self.listener).context("the radio could not read a frame")?,
            arrived: join(self.receiver),
            lateness: join(self.courier).context("the radio could not deliver a frame")?,
            usage: BTreeMap::new(),
        })
    }
}

impl Shared {
    /// Returns how many datagrams the antennas had no room for.
    fn listen(
        &self,
        mut listener: Listener,
        mut tap: impl FnMut(&Sent),
        goes_on: impl Fn() -> bool,
    ) -> io::Result<u64> {
        // A host that is started again must not use a serial that the hub may still hold.
        let (mut serials, mut overflowed) = (wall_clock().., 0);
        while goes_on() {
            thread::sleep(BATCH_INTERVAL);
            let sweep = listener.sweep()?;
            overflowed += sweep.overflowed;
            let (mut stamps, mut kept) = (Vec::new(), lock(&self.kept));
            while kept.first_key_value().is_some_and(|(_, old)| old.at + FRAME_LIFETIME < sweep.complete_to) {
                kept.pop_first();
            }
            for (sent, serial) in sweep.sent.iter().zip(&mut serials) {
                let Sent { at, radio, from, to, ref datagram, .. } = *sent;
                stamps.push(Stamp {
                    serial,
                    at: self.offset.to_hub(at),
                    radio,
                    from,
                    to,
                    length: datagram.len(),
                });
                kept.insert(serial, sent.clone());
            }
            drop(kept);
            packets(stamps).for_each(|stamps| self.port.send(HUB, &Packet::Stamps(stamps)));
            sweep.sent.iter().for_each(&mut tap);
        }
        Ok(overflowed)
    }

    /// Returns how many deliveries came.
    fn receive(
        &self,
        courier: &SyncSender<Vec<Delivery>>,
        mut other: impl FnMut(Received),
        goes_on: impl Fn() -> bool,
    ) -> u64 {
        let (mut buffer, mut arrived) = ([0; BUFFER], 0);
        while goes_on() {
            match self.port.receive(&mut buffer) {
                Some(Received { packet: Packet::Fates(fates), .. }) => {
                    fates.iter().for_each(|fate| self.forward(fate))
                }
                Some(Received { packet: Packet::Frame { due, radio, from, to, datagram }, .. }) => {
                    arrived += to.len() as u64;
                    let due = self.offset.to_here(due);
                    let deliveries = to.into_iter().map(|to| Delivery {
                        due,
                        radio,
                        from,
                        to,
                        datagram: datagram.clone(),
                    });
                    // If the courier has failed, `stop` says why.
                    let _ = courier.send(deliveries.collect());
                }
                Some(received) => other(received),
                None => {}
            }
        }
        arrived
    }

    fn forward(&self, &Fate { serial, due, ref intact, ref corrupted }: &Fate) {
        let Some(Sent { radio, from, datagram, .. }) = lock(&self.kept).get(&serial).cloned() else {
            return;
        };
        let send = |to: &[_], datagram| {
            self.port
                .send(self.port.host_of(to[0]), &Packet::Frame { due, radio, from, to: to.into(), datagram });
        };
        // Receivers come in rising order, so those of one host are together.
        for to in intact.chunk_by(|&a, &b| self.port.host_of(a) == self.port.host_of(b)) {
            send(to, datagram.clone());
        }
        corrupted.iter().for_each(|&(to, flips)| send(&[to], flips.apply(&datagram).into()));
    }
}
