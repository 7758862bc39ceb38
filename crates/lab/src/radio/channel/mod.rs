//! One shared frequency with carrier sense and backoff, like 802.11 ad hoc broadcast.
//!
//! A station has at most one entry in the timers. Others' frames only ever postpone its turn, so the entry
//! is left in place and moved when it comes up.

mod unicast;

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
};

use rand::RngExt;

use self::unicast::Exchange;
use super::{Arrival, Cargo, Medium, QUEUE_FRAMES, Queued, occupancy::Side, physical::Physical};
use crate::{scenario::Station, units::Micros};

/// One backoff slot, as in 802.11b.
const SLOT: Micros = 20;

pub(super) struct Channel<F> {
    window: u64,
    queues: Vec<VecDeque<Cargo<F>>>,
    /// Each station's frame on the air, with its serial number.
    on_air: Vec<Option<(u64, OnAir<F>)>>,
    /// Each station's part in the exchanges of other traffic.
    exchanges: Vec<Exchange>,
    antennas: Vec<Antenna>,
    timers: BinaryHeap<Reverse<(Micros, Change, Station)>>,
    frames_sent: u64,
    /// Decides who hears and senses what, in place of the discs around each sender.
    physical: Option<Box<Physical>>,
}

enum OnAir<F> {
    Ours(Queued<F>),
    /// A try of the hop in its sender's [`Exchange`].
    Try,
    Acknowledgement {
        to: Station,
    },
}

/// Ends come first, so that a frame starting just as another ends does not collide with it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Change {
    End,
    /// The time for the acknowledgement of the station's try is over.
    Timeout,
    Acknowledge,
    Start,
}

#[derive(Clone, Copy, Default)]
struct Antenna {
    /// The end of the last frame within carrier-sense distance.
    busy_until: Micros,
    /// The end of the last frame in range, including the station's own.
    noisy_until: Micros,
    /// The serial number of the frame that the station has heard with no collision so far.
    locked_on: Option<u64>,
    backoff: Option<Backoff>,
}

#[derive(Clone, Copy)]
struct Backoff {
    counts_from: Micros,
    slots: u64,
}

impl Backoff {
    fn ends(self) -> Micros {
        self.counts_from + self.slots * SLOT
    }
}

impl Antenna {
    fn sense(&mut self, now: Micros, until: Micros) {
        match self.backoff {
            // The backoff reaches zero in this same slot, too late to notice.
            Some(backoff) if backoff.counts_from <= now && backoff.ends() < now + SLOT => {
                self.busy_until = self.busy_until.max(until);
            }
            _ => self.pause(now, until),
        }
    }

    fn pause(&mut self, now: Micros, until: Micros) {
        self.busy_until = self.busy_until.max(until);
        let Some(backoff) = &mut self.backoff else { return };
        backoff.slots -= now.saturating_sub(backoff.counts_from) / SLOT;
        backoff.counts_from = self.busy_until;
    }

    fn hear(&mut self, now: Micros, until: Micros, serial: Option<u64>) {
        self.locked_on = serial.filter(|_| self.noisy_until <= now);
        self.noisy_until = self.noisy_until.max(until);
    }
}

impl<F> Channel<F> {
    pub fn new(stations: usize, window: u64, physical: Option<Box<Physical>>) -> Self {
        Self {
            window,
            queues: (0..stations).map(|_| VecDeque::new()).collect(),
            on_air: (0..stations).map(|_| None).collect(),
            exchanges: vec![Exchange::default(); stations],
            antennas: vec![Antenna::default(); stations],
            timers: BinaryHeap::new(),
            frames_sent: 0,
            physical,
        }
    }

    pub fn send(&mut self, medium: &mut Medium, from: Station, frame: Cargo<F>) {
        if self.queues[from].len() >= QUEUE_FRAMES {
            return frame.turn_away(medium);
        }
        self.queues[from].push_back(frame);
        self.contend(medium, from);
    }

    pub fn next_change(&self) -> Option<Micros> {
        self.timers.peek().map(|Reverse((at, ..))| *at)
    }

    pub fn step(&mut self, medium: &mut Medium, arrive: &mut impl FnMut(Arrival<'_, F>)) {
        let Reverse((now, change, station)) = self.timers.pop().expect("a change is due");
        match (change, self.antennas[station].backoff) {
            (Change::End, _) => self.end(medium, station, arrive),
            (Change::Timeout, _) => self.time_out(medium, station),
            (Change::Acknowledge, _) => self.acknowledge(medium, station),
            (Change::Start, Some(backoff)) if backoff.ends() > now => {
                self.timers.push(Reverse((backoff.ends(), Change::Start, station)));
            }
            (Change::Start, _) => self.start(medium, station),
        }
    }

    fn contend(&mut self, medium: &mut Medium, station: Station) {
        let antenna = &mut self.antennas[station];
        if antenna.backoff.is_none()
            && self.on_air[station].is_none()
            && let Some(next) = self.queues[station].front()
            && !self.exchanges[station].is_trying()
        {
            if let Some(until) = self.physical.as_ref().and_then(|physical| physical.busy_until(station)) {
                antenna.busy_until = antenna.busy_until.max(until);
            }
            let window = match next {
                Cargo::Ours(_) => self.window,
                Cargo::Other(hop) => unicast::window_after(hop.tries, self.window),
            };
            let slots = medium.dice.random_range(0..window);
            let backoff = Backoff { counts_from: antenna.busy_until.max(medium.now), slots };
            antenna.backoff = Some(backoff);
            self.timers.push(Reverse((backoff.ends(), Change::Start, station)));
        }
    }

    fn start(&mut self, medium: &mut Medium, from: Station) {
        self.antennas[from].backoff = None;
        match self.queues[from].pop_front().expect("only a station with a frame contends") {
            Cargo::Ours(frame) => {
                let until = medium.now + medium.airtime(from, frame.length);
                self.put_on_air(medium, from, OnAir::Ours(frame), until);
                self.count_against_the_cap(medium, from, until);
            }
            Cargo::Other(hop) => self.begin_try(medium, from, hop),
        }
    }

    fn put_on_air(&mut self, medium: &Medium, from: Station, frame: OnAir<F>, until: Micros) {
        self.frames_sent += 1;
        self.on_air[from] = Some((self.frames_sent, frame));
        self.timers.push(Reverse((until, Change::End, from)));
        self.spread(medium, from, until);
    }

    fn count_against_the_cap(&self, medium: &mut Medium, from: Station, until: Micros) {
        let Some(occupancy) = &mut medium.occupancy else { return };
        let mut note = |station, until| occupancy.note(from, station, Side::In, medium.now, until);
        medium.hearers[from].iter().chain([&from]).for_each(|&station| note(station, until));
        match &self.physical {
            Some(physical) => (0..self.antennas.len())
                .filter_map(|station| Some((station, physical.busy_until(station)?)))
                .for_each(|(station, until)| note(station, until)),
            None => medium.sensers[from].iter().for_each(|&station| note(station, until)),
        }
    }

    /// Tells the stations around of a frame that starts.
    fn spread(&mut self, medium: &Medium, from: Station, until: Micros) {
        let now = medium.now;
        if let Some(physical) = &mut self.physical {
            physical.start(medium, from, until);
            let busy = |station| Some((station, physical.busy_until(station)?));
            let contenders = self.timers.iter().filter(|Reverse((_, change, _))| *change == Change::Start);
            for (station, until) in contenders.filter_map(|&Reverse((.., station))| busy(station)) {
                self.antennas[station].sense(now, until);
            }
            return;
        }
        self.antennas[from].hear(now, until, None);
        for &station in &medium.hearers[from] {
            self.antennas[station].hear(now, until, Some(self.frames_sent));
        }
        for &station in &medium.sensers[from] {
            self.antennas[station].sense(now, until);
        }
        if medium.has_interference() {
            self.drown_faint_frames(medium);
        }
    }

    fn drown_faint_frames(&mut self, medium: &Medium) {
        let senders = Vec::from_iter((0..self.on_air.len()).filter(|&from| self.on_air[from].is_some()));
        for &from in &senders {
            for &to in &medium.hearers[from] {
                self.antennas[to].locked_on.take_if(|_| medium.is_drowned(from, to, &senders));
            }
        }
    }

    fn end(&mut self, medium: &mut Medium, from: Station, arrive: &mut impl FnMut(Arrival<'_, F>)) {
        let (serial, frame) = self.on_air[from].take().expect("only a frame on the air ends");
        self.physical.iter_mut().for_each(|physical| physical.end(from));
        match frame {
            OnAir::Ours(frame) => {
                let everyone = 0..medium.hearers[from].len();
                medium.carry(from, everyone, frame, |to| self.was_clear(serial, from, to), arrive);
            }
            OnAir::Try => self.end_try(medium, serial, from),
            OnAir::Acknowledgement { to } => self.end_acknowledgement(medium, serial, from, to),
        }
        self.contend(medium, from);
    }

    /// Whether the frame that has just ended met no collision at `to`.
    #[inline]
    fn was_clear(&self, serial: u64, from: Station, to: Station) -> bool {
        match &self.physical {
            Some(physical) => physical.was_heard(from, to),
            None => self.antennas[to].locked_on == Some(serial),
        }
    }
}
