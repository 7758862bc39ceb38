//! The one model of each radio, on the hub. It sees every frame's stamp and none of its bytes.
//!
//! The model runs a fixed time behind the clock and waits for no host, so one that has died holds up nobody. A stamp
//! that comes later than that goes on the air late, and is counted.

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc, Mutex, MutexGuard,
        mpsc::{Receiver, TryRecvError},
    },
    thread::{self, JoinHandle},
};

use super::{
    Host, Port,
    packet::{Fate, Packet, Serial, Stamp},
};
use crate::{
    radio::Arrival,
    rig::{
        clock::Clock,
        radio::{Lateness, Models},
        threads::{join, lock, spawn_real_time},
        timers::{BATCH_INTERVAL, MODEL_DELAY},
    },
    scenario::Scenario,
    units::Micros,
};

/// This many stamps or fates fit in an Ethernet frame, unless fates have many receivers.
const PER_PACKET: usize = 64;

pub struct HubRadio {
    model: Arc<Mutex<Models<Serial>>>,
    thread: JoinHandle<Tally>,
}

#[derive(Default)]
pub struct Tally {
    /// How long after it was sent each frame was given to the model.
    pub lateness: Lateness,
    /// Frames that should reach a station, counted once for each receiver.
    pub carried: u64,
}

impl HubRadio {
    /// The model runs until nothing more can come from `stamps`.
    pub fn start(
        scenario: &Scenario,
        port: Arc<Port>,
        clock: Clock,
        stamps: Receiver<Vec<Stamp>>,
    ) -> io::Result<Self> {
        let model = Arc::new(Mutex::new(Models::new(scenario)));
        let shared = model.clone();
        Ok(Self { model, thread: spawn_real_time("radio", move || run(&shared, &port, clock, &stamps))? })
    }

    /// The air stands still while this is held.
    pub fn model(&self) -> MutexGuard<'_, Models<Serial>> {
        lock(&self.model)
    }

    pub fn shared_model(&self) -> Arc<Mutex<Models<Serial>>> {
        self.model.clone()
    }

    pub fn join(self) -> Tally {
        join(self.thread)
    }
}

fn run(model: &Mutex<Models<Serial>>, port: &Port, clock: Clock, stamps: &Receiver<Vec<Stamp>>) -> Tally {
    let (mut tally, mut waiting, mut now) = (Tally::default(), Vec::new(), 0);
    loop {
        thread::sleep(clock.until(now + MODEL_DELAY + BATCH_INTERVAL.as_micros() as Micros));
        let horizon = clock.now() - MODEL_DELAY;
        loop {
            match stamps.try_recv() {
                Ok(stamps) => waiting.extend(stamps),
                Err(TryRecvError::Empty) => break,
                Err(TryRecvError::Disconnected) => return tally,
            }
        }
        waiting.sort_by_key(|stamp| stamp.at);
        let mut fates = BTreeMap::<Host, Vec<Fate>>::new();
        let mut decide = |_, Arrival { at, from, frame, intact, corrupted }: Arrival<'_, Serial>| {
            tally.carried += (intact.len() + corrupted.len()) as u64;
            let fate = Fate { serial: frame, due: at, intact: intact.into(), corrupted: corrupted.into() };
            fates.entry(port.host_of(from)).or_default().push(fate);
        };
        let mut model = lock(model);
        for stamp in waiting.drain(..waiting.partition_point(|stamp| stamp.at <= horizon)) {
            tally.lateness.record(now.saturating_sub(stamp.at));
            model.run(stamp.at.max(now), &mut decide);
            model.send(stamp.radio, stamp.from, stamp.to, stamp.length, stamp.serial);
        }
        model.run(horizon, decide);
        model.media().follow_the_first();
        drop(model);
        now = horizon;
        for (host, fates) in fates {
            packets(fates).for_each(|fates| port.send(host, &Packet::Fates(fates)));
        }
    }
}

pub fn packets<T>(items: Vec<T>) -> impl Iterator<Item = Vec<T>> {
    let mut items = items.into_iter();
    std::iter::repeat_with(move || items.by_ref().take(PER_PACKET).collect::<Vec<_>>())
        .take_while(|packet| !packet.is_empty())
}
