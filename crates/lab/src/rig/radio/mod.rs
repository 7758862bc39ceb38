//! The lab's radio, run in real time between real sockets.
//!
//! Listeners read what the daemons send, with the kernel's stamp on each datagram. One thread replays those to
//! the radio model in the order of their stamps, only ever up to a moment that every listener has swept past.
//! So the model runs a little behind the clock, but sees exactly what a simulation would. A frame that leaves
//! the air is not due for another `latency`, which is the time there is to get it to a courier.
//!
//! The model's thread touches no socket: sweeps come in and deliveries go out over channels.

mod antennas;
pub mod courier;
mod lag;
mod listener;
mod models;

use std::{
    io, mem,
    num::NonZero,
    sync::{
        Arc, Mutex, MutexGuard,
        mpsc::{Receiver, SyncSender, sync_channel},
    },
    thread::{self, JoinHandle},
};

use anyhow::{Context, Result};
use bytes::Bytes;

pub use self::{
    antennas::{Antennas, Sent},
    lag::{Lag, Lateness},
    listener::Listener,
    models::Models,
};
use self::{courier::Delivery, listener::Sweep};
use super::{
    clock::Clock,
    threads::{StopOnDrop, join, lock, spawn},
    timers::SWEEP_INTERVAL,
};
use crate::{
    radio::Arrival,
    scenario::{RadioNumber, RadioSettings, Scenario},
};

/// A busy antenna sends and gets about 160 frames a second. This many took a sixth of a core for each
/// courier, and half that for each listener.
const ANTENNAS_PER_THREAD: usize = 128;
/// A channel holds about a second of sweeps. A thread that is further behind holds up the one before it.
pub const BACKLOG: usize = 1024;

pub struct LiveRadio {
    model: Arc<Mutex<Models<Bytes>>>,
    settings: RadioSettings,
    stop: StopOnDrop,
    listeners: Vec<JoinHandle<io::Result<()>>>,
    replay: JoinHandle<u64>,
    couriers: Vec<JoinHandle<io::Result<Lateness>>>,
}

impl LiveRadio {
    /// `tap` sees every datagram that a daemon sends, on a listener's thread.
    pub fn start(
        scenario: &Scenario,
        antennas: Arc<Antennas>,
        clock: Clock,
        tap: impl FnMut(&Sent) + Clone + Send + 'static,
    ) -> Result<Self> {
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        let threads = antennas.count().div_ceil(ANTENNAS_PER_THREAD).min(cores);
        let (stop, model) = (StopOnDrop::default(), Arc::new(Mutex::new(Models::new(scenario))));
        let (sweeps_in, sweeps) = sync_channel(BACKLOG * threads);
        let (mut listeners, mut couriers, mut outboxes) = (Vec::new(), Vec::new(), Vec::new());
        for index in 0..threads {
            let share = (index..antennas.count()).step_by(threads);
            let mut listener = Listener::new(antennas.clone(), share, clock)?;
            let (goes_on, sweeps_in, mut tap) = (stop.watch(), sweeps_in.clone(), tap.clone());
            listeners.push(spawn("listener", move || {
                while goes_on() {
                    thread::sleep(SWEEP_INTERVAL);
                    let sweep = listener.sweep()?;
                    sweep.sent.iter().for_each(&mut tap);
                    sweeps_in.send((index, sweep)).map_err(io::Error::other)?;
                }
                Ok(())
            })?);
            let (antennas, (outbox, inbox)) = (antennas.clone(), sync_channel(BACKLOG));
            couriers.push(spawn("courier", move || courier::run(&antennas, clock, &inbox))?);
            outboxes.push(outbox);
        }
        let shared = model.clone();
        let replay = spawn("radio", move || replay(&shared, &sweeps, &outboxes))?;
        Ok(Self { model, settings: scenario.radio.clone(), stop, listeners, replay, couriers })
    }

    /// The air stands still while this is held.
    pub fn model(&self) -> MutexGuard<'_, Models<Bytes>> {
        lock(&self.model)
    }

    pub fn shared_model(&self) -> Arc<Mutex<Models<Bytes>>> {
        self.model.clone()
    }

    /// Whether one of its threads has failed. [`stop`](Self::stop) then says why.
    pub fn is_broken(&self) -> bool {
        self.replay.is_finished() || self.listeners.iter().any(JoinHandle::is_finished)
    }

    pub fn stop(self) -> Result<Lag> {
        drop(self.stop);
        let mut lateness = Lateness::default();
        for courier in self.couriers {
            lateness.merge(&join(courier).context("the radio could not deliver a frame")?);
        }
        let overflowed = join(self.replay);
        self.listeners.into_iter().try_for_each(join).context("the radio could not read a frame")?;
        Ok(Lag::new(&lateness, overflowed, &self.settings))
    }
}

/// Runs the model on the listeners' sweeps. Returns how many datagrams the antennas had no room for.
fn replay(
    model: &Mutex<Models<Bytes>>,
    sweeps: &Receiver<(usize, Sweep)>,
    couriers: &[SyncSender<Vec<Delivery>>],
) -> u64 {
    let mut complete_to = vec![0; couriers.len()];
    let (mut waiting, mut now, mut overflowed) = (Vec::new(), 0, 0);
    let mut batches: Vec<Vec<Delivery>> = couriers.iter().map(|_| Vec::new()).collect();
    for (listener, sweep) in sweeps {
        complete_to[listener] = sweep.complete_to;
        waiting.extend(sweep.sent);
        overflowed += sweep.overflowed;
        let horizon = complete_to.iter().copied().min().expect("there is a listener");
        if horizon == now {
            continue;
        }
        waiting.sort_by_key(|sent| sent.at);
        let mut model = lock(model);
        for sent in waiting.drain(..waiting.partition_point(|sent| sent.at <= horizon)) {
            // The kernel stamps a datagram just before it can be read, so a sweep can miss one narrowly.
            model.run(sent.at.max(now), |radio, arrival| address(radio, &arrival, &mut batches));
            model.send(sent.radio, sent.from, sent.to, sent.datagram.len(), sent.datagram);
        }
        model.run(horizon, |radio, arrival| address(radio, &arrival, &mut batches));
        model.media().follow_the_first();
        drop(model);
        now = horizon;
        let mut loaded = couriers.iter().zip(&mut batches).filter(|(_, batch)| !batch.is_empty());
        if loaded.any(|(courier, batch)| courier.send(mem::take(batch)).is_err()) {
            break;
        }
    }
    overflowed
}

/// A station always has the same courier, so it gets its frames in the order they are due.
fn address(radio: RadioNumber, arrival: &Arrival<'_, Bytes>, batches: &mut [Vec<Delivery>]) {
    let intact = arrival.intact.iter().map(|&to| (to, arrival.frame.clone()));
    let corrupted = arrival.corrupted.iter().map(|&(to, flips)| (to, flips.apply(&arrival.frame).into()));
    for (to, datagram) in intact.chain(corrupted) {
        batches[to % batches.len()].push(Delivery {
            due: arrival.at,
            radio,
            from: arrival.from,
            to,
            datagram,
        });
    }
}
