//! Point-to-point links. A station sends one frame at a time and receives one at a time, and a link
//! carries one frame at a time in either direction.
//!
//! Invariant: between steps no free sender has a frame that can go, and each waits on every station that
//! it has a frame for.
//!
//! One thread takes every frame of a fleet through here, so a station's state is compact and does not grow with the fleet.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    hint::black_box,
};

use driftnet_base::BitSet;
use rand::seq::SliceRandom;
use smallvec::SmallVec;

use super::{Arrival, Cargo, Medium, QUEUE_FRAMES, occupancy::Side, other_traffic::Hop};
use crate::{scenario::Station, units::Micros};

/// A longer list of stations is quicker to sort by way of a bit set.
const MAX_SORTED_IN_PLACE: usize = 24;

pub(super) struct Links<F> {
    ports: Vec<Port<F>>,
    /// For each station, the sender whose frame it is receiving.
    receiving: Vec<Option<u16>>,
    /// Kept apart from the ports, so that a contender that is already sending costs no cache miss.
    transmitters: Vec<Transmitter>,
    timers: BinaryHeap<Reverse<Timer>>,
    /// Scratch space for a step: the senders that try again, and both ends of each frame that has ended.
    contenders: Vec<u16>,
    freed: Vec<u16>,
    /// Scratch space for one try: the stations that the sender found busy.
    busy: Vec<u16>,
}

#[derive(Clone, Copy, PartialEq)]
enum Transmitter {
    Sending,
    /// Free, and yet to look through its queue.
    Ready,
    /// Free, and waiting on all of its addressees, which were in range at this count of [`Medium::placings`].
    Blocked(u64),
}

/// When a frame on the air ends, and then its sender. One word compares faster than a pair.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Timer(u64);

impl Timer {
    fn new(at: Micros, sender: Station) -> Self {
        Self(at << u16::BITS | sender as u64)
    }

    fn at(self) -> Micros {
        self.0 >> u16::BITS
    }

    fn sender(self) -> Station {
        (self.0 as u16).into()
    }
}

#[repr(align(128))]
struct Port<F> {
    /// Each frame with its addressee, which is `None` for a broadcast.
    queue: VecDeque<(Option<u16>, Cargo<F>)>,
    on_air: Option<(Station, Cargo<F>)>,
    /// The queue's addressees, each with its number of frames. A sender looks here first, since the list is much shorter.
    addressees: SmallVec<[(u16, u8); 6]>,
    /// For each broadcast in the queue, the stations that have yet to be sent a copy. The last goes first.
    broadcasts: Vec<Vec<u16>>,
    /// The free senders that found this station busy. A sender may be here more than once.
    waiting: SmallVec<[u16; 16]>,
}

impl<F: Clone> Port<F> {
    fn new() -> Self {
        Self {
            queue: VecDeque::new(),
            on_air: None,
            addressees: SmallVec::new(),
            broadcasts: Vec::new(),
            waiting: SmallVec::new(),
        }
    }

    /// Whether the test holds for any station that the queue has a frame for.
    #[inline]
    fn any_destination(&self, mut test: impl FnMut(u16) -> bool) -> bool {
        self.addressees.iter().any(|&(to, _)| test(to))
            || self.broadcasts.iter().any(|unsent| unsent.iter().rev().any(|&to| test(to)))
    }

    fn count_frame_for(&mut self, to: u16) {
        match self.addressees.iter_mut().find(|(station, _)| *station == to) {
            Some((_, frames)) => *frames += 1,
            None => self.addressees.push((to, 1)),
        }
    }

    /// Takes the oldest frame that can go, from the place `first` in the queue on. A broadcast gives up one copy.
    fn take(&mut self, first: usize, can_go: impl Fn(u16) -> bool) -> Option<(u16, Cargo<F>)> {
        let mut broadcasts_passed = 0;
        for (place, (to, frame)) in self.queue.iter().enumerate() {
            let can_go = |to| place >= first && can_go(to);
            match *to {
                Some(to) if can_go(to) => {
                    let at = self.addressees.iter().position(|&(station, _)| station == to)?;
                    self.addressees[at].1 -= 1;
                    if self.addressees[at].1 == 0 {
                        self.addressees.swap_remove(at);
                    }
                    return Some((to, self.queue.remove(place)?.1));
                }
                Some(_) => {}
                None => {
                    let unsent = &mut self.broadcasts[broadcasts_passed];
                    if let Some(at) = unsent.iter().rposition(|&to| can_go(to)) {
                        let to = unsent.remove(at);
                        if !unsent.is_empty() {
                            return Some((to, frame.clone()));
                        }
                        self.broadcasts.remove(broadcasts_passed);
                        return Some((to, self.queue.remove(place)?.1));
                    }
                    broadcasts_passed += 1;
                }
            }
        }
        None
    }
}

impl<F: Clone> Links<F> {
    pub fn new(stations: usize) -> Self {
        Self {
            ports: (0..stations).map(|_| Port::new()).collect(),
            receiving: vec![None; stations],
            transmitters: vec![Transmitter::Ready; stations],
            timers: BinaryHeap::new(),
            contenders: Vec::new(),
            freed: Vec::new(),
            busy: Vec::new(),
        }
    }

    pub fn send(&mut self, medium: &mut Medium, from: Station, to: Option<Station>, frame: Cargo<F>) {
        let (stations, port) = (self.ports.len(), &mut self.ports[from]);
        let (place, has_room) = (port.queue.len(), port.queue.len() < QUEUE_FRAMES);
        match to {
            Some(to) if has_room && to < stations => {
                port.count_frame_for(to as u16);
                port.queue.push_back((Some(to as u16), frame));
                self.start_or_wait(medium, from, &[to as u16], place);
            }
            Some(_) => frame.turn_away(medium),
            None => {
                let mut hearers = medium.short_hearers[from].to_vec();
                hearers.shuffle(&mut medium.dice);
                if has_room && !hearers.is_empty() {
                    port.broadcasts.push(hearers.iter().rev().copied().collect());
                    port.queue.push_back((None, frame));
                    self.start_or_wait(medium, from, &hearers, place);
                }
            }
        }
    }

    /// For a new frame at this place in the queue. A free sender starts it if it can go to any of its `stations`, and
    /// otherwise waits on each of them.
    fn start_or_wait(&mut self, medium: &mut Medium, from: Station, stations: &[u16], place: usize) {
        if self.transmitters[from] == Transmitter::Sending {
            return;
        }
        if stations.iter().any(|&to| can_go(&self.receiving, medium, from, to)) {
            self.start(medium, from, place);
        } else {
            stations.iter().for_each(|&to| self.ports[usize::from(to)].waiting.push(from as u16));
        }
    }

    pub fn prefetch(&self, medium: &Medium) {
        for port in &self.ports {
            black_box((port.waiting.len(), port.addressees.len()));
            port.queue.iter().for_each(|(to, _)| _ = black_box(*to));
        }
        let ports = self.ports.iter().enumerate();
        medium.prefetch(
            ports.flat_map(|(from, port)| port.addressees.iter().map(move |it| (from, it.0.into()))),
        );
    }

    pub fn next_change(&self) -> Option<Micros> {
        self.timers.peek().map(|Reverse(timer)| timer.at())
    }

    /// Ends every frame that ends now, then lets the senders that this may have freed try in random order.
    pub fn step(&mut self, medium: &mut Medium, arrive: &mut impl FnMut(Arrival<'_, F>)) {
        let mut contenders = std::mem::take(&mut self.contenders);
        while self.next_change().is_some_and(|at| at <= medium.now) {
            let from = self.timers.pop().expect("a frame is due").0.sender();
            let (to, frame) = self.ports[from].on_air.take().expect("only a frame on the air ends");
            self.transmitters[from] = Transmitter::Ready;
            self.freed.extend([from as u16, to as u16]);
            let reached = self.receiving[to].take_if(|sender| *sender == from as u16).is_some();
            contenders.extend_from_slice(&std::mem::take(&mut self.ports[to].waiting));
            match frame {
                Cargo::Ours(frame) => {
                    medium.carry(from, medium.towards(from, to), frame, |_| reached, arrive)
                }
                Cargo::Other(hop) => self.end_try(medium, from, hop, reached),
            }
        }
        contenders.extend_from_slice(&self.freed);
        sort_and_dedup(&mut contenders);
        contenders.shuffle(&mut medium.dice);
        contenders.iter().for_each(|&from| self.try_again(medium, from.into()));
        contenders.clear();
        self.contenders = contenders;
        self.freed.clear();
    }

    /// A try that is not acknowledged goes back to the head of the queue. With no collisions, it needs no backoff.
    fn end_try(&mut self, medium: &mut Medium, from: Station, mut hop: Box<Hop>, reached: bool) {
        let to = hop.to;
        if reached && medium.passes(from, to) {
            medium.with_others(|others, medium| others.arrive(medium, &mut hop));
            if medium.passes(to, from) {
                return;
            }
        }
        if let Some(hop) = medium.with_others(|others, medium| others.retry(medium, hop)) {
            self.ports[from].count_frame_for(to as u16);
            self.ports[from].queue.push_front((Some(to as u16), Cargo::Other(hop)));
        }
    }

    /// Starts the sender's oldest frame that can go, or has it wait on every station that it has a frame for.
    fn try_again(&mut self, medium: &mut Medium, from: Station) {
        let Self { ports, receiving, transmitters, freed, busy, .. } = self;
        let port = &ports[from];
        let mut try_station = |to| {
            can_go(receiving, medium, from, to) || {
                busy.push(to);
                false
            }
        };
        let can_start = match transmitters[from] {
            Transmitter::Sending => return,
            // Only the stations that this step has freed can have changed, and the sender still waits on all the others.
            Transmitter::Blocked(placings) if placings == medium.placings => {
                freed.iter().any(|&freed| port.any_destination(|to| to == freed) && try_station(freed))
            }
            _ => port.any_destination(try_station),
        };
        if can_start {
            self.start(medium, from, 0);
        } else {
            busy.iter().for_each(|&to| ports[usize::from(to)].waiting.push(from as u16));
            transmitters[from] = Transmitter::Blocked(medium.placings);
        }
        self.busy.clear();
    }

    fn start(&mut self, medium: &mut Medium, from: Station, first: usize) {
        let port = &mut self.ports[from];
        let (to, mut frame) =
            port.take(first, |to| can_go(&self.receiving, medium, from, to)).expect("a frame can go");
        let to = Station::from(to);
        if medium.in_range(from, to) {
            self.receiving[to] = Some(from as u16);
        }
        let until = match &mut frame {
            Cargo::Ours(frame) => {
                let until = medium.now + medium.airtime(from, frame.length);
                if let Some(occupancy) = &mut medium.occupancy {
                    occupancy.note(from, from, Side::Out, medium.now, until);
                    occupancy.note(from, to, Side::In, medium.now, until);
                }
                until
            }
            // The link is held for the acknowledgement too, whether or not that comes.
            Cargo::Other(hop) => medium.with_others(|others, medium| {
                let until = medium.now + medium.other_airtime(from) + medium.acknowledgement_airtime(to);
                others.begin_try(medium.now, from, hop);
                others.occupy(medium, from, to, until);
                until
            }),
        };
        self.timers.push(Reverse(Timer::new(until, from)));
        self.transmitters[from] = Transmitter::Sending;
        port.on_air = Some((to, frame));
    }
}

/// A frame for a station out of range can always go: it takes its sender's time and nobody else's.
#[inline(always)]
fn can_go(receiving: &[Option<u16>], medium: &Medium, from: Station, to: u16) -> bool {
    let is_free = receiving[usize::from(to)].is_none() && receiving[from] != Some(to);
    is_free || !medium.in_range(from, to.into())
}

fn sort_and_dedup(stations: &mut Vec<u16>) {
    if stations.len() <= MAX_SORTED_IN_PLACE {
        stations.sort_unstable();
        stations.dedup();
    } else {
        let set = BitSet::from_iter(stations.drain(..));
        stations.extend(set.iter());
    }
}
