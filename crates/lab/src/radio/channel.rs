//! One shared frequency with carrier sense and backoff, like 802.11 ad hoc broadcast.
//!
//! A station has at most one entry in the timers. Others' frames only ever postpone its turn, so the entry
//! is left in place and moved when it comes up.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
};

use rand::RngExt;

use super::{Arrival, Medium, QUEUE_FRAMES, Queued, occupancy::Side, physical::Physical};
use crate::{scenario::Station, units::Micros};

/// One backoff slot, as in 802.11b.
const SLOT: Micros = 20;

pub(super) struct Channel<F> {
    window: u64,
    queues: Vec<VecDeque<Queued<F>>>,
    /// Each station's frame on the air, with its serial number.
    on_air: Vec<Option<(u64, Queued<F>)>>,
    antennas: Vec<Antenna>,
    timers: BinaryHeap<Reverse<(Micros, Change, Station)>>,
    frames_sent: u64,
    /// Decides who hears and senses what, in place of the discs around each sender.
    physical: Option<Box<Physical>>,
}

/// Ends come first, so that a frame starting just as another ends does not collide with it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Change {
    End,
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
        self.busy_until = self.busy_until.max(until);
        let Some(backoff) = &mut self.backoff else { return };
        if backoff.counts_from <= now {
            if backoff.ends() < now + SLOT {
                return; // The backoff reaches zero in this same slot, too late to notice.
            }
            backoff.slots -= (now - backoff.counts_from) / SLOT;
        }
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
            antennas: vec![Antenna::default(); stations],
            timers: BinaryHeap::new(),
            frames_sent: 0,
            physical,
        }
    }

    pub fn send(&mut self, medium: &mut Medium, from: Station, frame: Queued<F>) {
        if self.queues[from].len() < QUEUE_FRAMES {
            self.queues[from].push_back(frame);
            self.contend(medium, from);
        }
    }

    pub fn next_change(&self) -> Option<Micros> {
        self.timers.peek().map(|Reverse((at, ..))| *at)
    }

    pub fn step(&mut self, medium: &mut Medium, arrive: &mut impl FnMut(Arrival<'_, F>)) {
        let Reverse((now, change, station)) = self.timers.pop().expect("a change is due");
        match (change, self.antennas[station].backoff) {
            (Change::End, _) => self.end(medium, station, arrive),
            (Change::Start, Some(backoff)) if backoff.ends() > now => {
                self.timers.push(Reverse((backoff.ends(), Change::Start, station)));
            }
            (Change::Start, _) => self.start(medium, station),
        }
    }

    fn contend(&mut self, medium: &mut Medium, station: Station) {
        let antenna = &mut self.antennas[station];
        if antenna.backoff.is_none() && self.on_air[station].is_none() && !self.queues[station].is_empty() {
            if let Some(until) = self.physical.as_ref().and_then(|physical| physical.busy_until(station)) {
                antenna.busy_until = until;
            }
            let slots = medium.dice.random_range(0..self.window);
            let backoff = Backoff { counts_from: antenna.busy_until.max(medium.now), slots };
            antenna.backoff = Some(backoff);
            self.timers.push(Reverse((backoff.ends(), Change::Start, station)));
        }
    }

    fn start(&mut self, medium: &mut Medium, from: Station) {
        let frame = self.queues[from].pop_front().expect("only a station with a frame contends");
        let until = medium.now + medium.airtime(frame.length);
        self.frames_sent += 1;
        self.antennas[from].backoff = None;
        self.on_air[from] = Some((self.frames_sent, frame));
        self.timers.push(Reverse((until, Change::End, from)));
        self.spread(medium, from, until);
    }

    /// Tells the stations around of a frame that starts.
    fn spread(&mut self, medium: &mut Medium, from: Station, until: Micros) {
        let now = medium.now;
        if let Some(physical) = &mut self.physical {
            physical.start(medium, from, until);
            let busy = |station| Some((station, physical.busy_until(station)?));
            let contenders = self.timers.iter().filter(|Reverse((_, change, _))| *change == Change::Start);
            for (station, until) in contenders.filter_map(|&Reverse((.., station))| busy(station)) {
                self.antennas[station].sense(now, until);
            }
            if let Some(occupancy) = &mut medium.occupancy {
                let in_range = medium.hearers[from].iter().chain([&from]).map(|&station| (station, until));
                let around = in_range.chain((0..self.antennas.len()).filter_map(busy));
                around.for_each(|(station, until)| occupancy.note(from, station, Side::In, now, until));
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
        if let Some(occupancy) = &mut medium.occupancy {
            let around = medium.hearers[from].iter().chain(&medium.sensers[from]).chain([&from]);
            around.for_each(|&station| occupancy.note(from, station, Side::In, now, until));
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
        let everyone = 0..medium.hearers[from].len();
        if let Some(physical) = &mut self.physical {
            physical.end(from);
            medium.carry(from, everyone, frame, |to| physical.was_heard(from, to), arrive);
        } else {
            medium.carry(from, everyone, frame, |to| self.antennas[to].locked_on == Some(serial), arrive);
        }
        self.contend(medium, from);
    }
}
