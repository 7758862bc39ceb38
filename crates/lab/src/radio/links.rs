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

use rand::seq::SliceRandom;
use smallvec::SmallVec;

use super::{Arrival, Medium, QUEUE, Queued, occupancy::Side};
use crate::{scenario::Station, units::Micros};

pub(super) struct Links<F> {
    ports: Vec<Port<F>>,
    /// For each station, the sender whose frame it is receiving.
    receiving: Vec<Option<u16>>,
    /// Whether each port has a frame on the air. Most contenders have, and this spares them a visit to the port.
    is_sending: Vec<bool>,
    timers: BinaryHeap<Reverse<Timer>>,
    contenders: Vec<u16>,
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
    queue: VecDeque<(Destination, Queued<F>)>,
    on_air: Option<(Station, Queued<F>)>,
    /// In rising order, the stations that the queue has frames for, and how many. In a crowd hundreds of senders wait on
    /// one station, and each tries again after its every frame, so they look here and not through their queues.
    addressees: SmallVec<[(u16, u8); 6]>,
    /// The free senders that found this station busy. A sender may be here more than once.
    waiting: SmallVec<[u16; 16]>,
}

impl<F> Port<F> {
    fn new() -> Self {
        Self { queue: VecDeque::new(), on_air: None, addressees: SmallVec::new(), waiting: SmallVec::new() }
    }

    fn find_addressee(&self, to: Station) -> Result<usize, usize> {
        self.addressees.binary_search_by_key(&(to as u16), |&(station, _)| station)
    }

    fn push(&mut self, destination: Destination, frame: Queued<F>) {
        for &to in destination.stations() {
            match self.find_addressee(to) {
                Ok(at) => self.addressees[at].1 += 1,
                Err(at) => self.addressees.insert(at, (to as u16, 1)),
            }
        }
        self.queue.push_back((destination, frame));
    }

    /// Takes one station's copy of the frame at that place in the queue.
    fn take(&mut self, to: Station, place: usize) -> Queued<F>
    where
        F: Clone,
    {
        let at = self.find_addressee(to).expect("the frame is queued");
        self.addressees[at].1 -= 1;
        if self.addressees[at].1 == 0 {
            self.addressees.remove(at);
            // A broadcast moves the list to the heap, and this brings it back.
            if self.addressees.len() < self.addressees.inline_size() {
                self.addressees.shrink_to_fit();
            }
        }
        match &mut self.queue[place] {
            (Destination::Each(rest), frame) if rest.len() > 1 => {
                rest.remove(rest.iter().position(|&station| station == to).expect("the frame is for it"));
                frame.clone()
            }
            _ => self.queue.remove(place).expect("the frame is queued").1,
        }
    }
}

enum Destination {
    One(Station),
    /// The stations that a broadcast has yet to be sent to, in random order. Never empty.
    Each(Vec<Station>),
}

impl Destination {
    #[inline]
    fn stations(&self) -> &[Station] {
        match self {
            Self::One(station) => std::slice::from_ref(station),
            Self::Each(stations) => stations,
        }
    }
}

impl<F: Clone> Links<F> {
    pub fn new(stations: usize) -> Self {
        Self {
            ports: (0..stations).map(|_| Port::new()).collect(),
            receiving: vec![None; stations],
            is_sending: vec![false; stations],
            timers: BinaryHeap::new(),
            contenders: Vec::new(),
        }
    }

    pub fn send(&mut self, medium: &mut Medium, from: Station, to: Option<Station>, frame: Queued<F>) {
        let destination = match to {
            Some(to) => Destination::One(to),
            None => {
                let mut stations = medium.hearers[from].clone();
                stations.shuffle(&mut medium.dice);
                Destination::Each(stations)
            }
        };
        let port = &mut self.ports[from];
        let exists = destination.stations().first().is_some_and(|&to| to < self.receiving.len());
        if !exists || port.queue.len() >= QUEUE {
            return;
        }
        let is_free = port.on_air.is_none();
        let goes_to = is_free.then(|| self.first_free(medium, from, &destination)).flatten();
        if is_free && goes_to.is_none() {
            destination.stations().iter().for_each(|&to| self.ports[to].waiting.push(from as u16));
        }
        self.ports[from].push(destination, frame);
        if let Some(to) = goes_to {
            self.start(medium, from, to, self.ports[from].queue.len() - 1);
        }
    }

    pub fn prefetch(&self, medium: &Medium) {
        for port in &self.ports {
            black_box((port.waiting.len(), port.addressees.len()));
            port.queue.iter().for_each(|(_, frame)| _ = black_box(frame.length));
        }
        let in_use = self.ports.iter().enumerate().filter(|(_, port)| !port.addressees.spilled());
        medium.prefetch(
            in_use.flat_map(|(from, port)| port.addressees.iter().map(move |it| (from, it.0.into()))),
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
            self.is_sending[from] = false;
            let reached = self.receiving[to].take_if(|sender| *sender == from as u16).is_some();
            contenders.extend_from_slice(&[from as u16, to as u16]);
            contenders.extend_from_slice(&std::mem::take(&mut self.ports[to].waiting));
            medium.carry(from, medium.towards(from, to), frame, |_| reached, arrive);
        }
        contenders.sort_unstable();
        contenders.dedup();
        contenders.shuffle(&mut medium.dice);
        contenders.iter().for_each(|&from| self.try_again(medium, from.into()));
        contenders.clear();
        self.contenders = contenders;
    }

    /// Starts the sender's oldest frame that can go, or has it wait on every station that it has a frame for.
    fn try_again(&mut self, medium: &mut Medium, from: Station) {
        if self.is_sending[from] {
            return;
        }
        let port = &self.ports[from];
        if port.addressees.iter().any(|&(to, _)| self.can_go(medium, from, to.into())) {
            let mut queue = port.queue.iter().enumerate();
            let oldest = queue.find_map(|(place, (to, _))| Some((self.first_free(medium, from, to)?, place)));
            let (to, place) = oldest.expect("each addressee has a frame");
            return self.start(medium, from, to, place);
        }
        for at in 0..port.addressees.len() {
            let (to, _) = self.ports[from].addressees[at];
            self.ports[usize::from(to)].waiting.push(from as u16);
        }
    }

    #[inline]
    fn first_free(&self, medium: &Medium, from: Station, destination: &Destination) -> Option<Station> {
        destination.stations().iter().copied().find(|&to| self.can_go(medium, from, to))
    }

    /// A frame for a station out of range can always go: it takes its sender's time and nobody else's.
    #[inline]
    fn can_go(&self, medium: &Medium, from: Station, to: Station) -> bool {
        let free = self.receiving[to].is_none() && self.receiving[from] != Some(to as u16);
        free || !medium.in_range(from, to)
    }

    fn start(&mut self, medium: &mut Medium, from: Station, to: Station, place: usize) {
        let port = &mut self.ports[from];
        let frame = port.take(to, place);
        if medium.in_range(from, to) {
            self.receiving[to] = Some(from as u16);
        }
        let until = medium.now + medium.airtime(frame.length);
        if let Some(occupancy) = &mut medium.occupancy {
            occupancy.note(from, from, Side::Out, medium.now, until);
            occupancy.note(from, to, Side::In, medium.now, until);
        }
        self.timers.push(Reverse(Timer::new(until, from)));
        self.is_sending[from] = true;
        port.on_air = Some((to, frame));
    }
}
