//! Point-to-point links. A station sends one frame at a time and receives one at a time, and a link
//! carries one frame at a time in either direction.
//!
//! Invariant: between steps no free sender has a frame that can go, and each waits on every station that
//! it has a frame for.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
};

use driftnet_release::BitSet;
use rand::seq::SliceRandom;

use super::{Arrival, Medium, QUEUE, Queued, occupancy::Side};
use crate::{scenario::Station, units::Micros};

pub(super) struct Links<F> {
    ports: Vec<Port<F>>,
    /// For each station, the sender whose frame it is receiving.
    receiving: Vec<Option<Station>>,
    /// For each station, the free senders that found it busy.
    waiting: Vec<BitSet>,
    /// When each frame on the air ends, and its sender.
    timers: BinaryHeap<Reverse<(Micros, Station)>>,
    contenders: Vec<Station>,
}

struct Port<F> {
    queue: VecDeque<(Destination, Queued<F>)>,
    on_air: Option<(Station, Queued<F>)>,
    /// By station, the frames in the queue for it.
    queued_for: Vec<u8>,
    /// The stations for which there are any. In a crowd hundreds of senders wait on one station, and each tries again
    /// after its every frame, so they look here and not through their queues.
    addressees: BitSet,
}

impl<F> Port<F> {
    fn new(stations: usize) -> Self {
        let (queued_for, addressees) = (vec![0; stations], BitSet::default());
        Self { queue: VecDeque::new(), on_air: None, queued_for, addressees }
    }

    fn push(&mut self, destination: Destination, frame: Queued<F>) {
        for &to in destination.stations() {
            self.queued_for[to] += 1;
            self.addressees.insert(to as u16);
        }
        self.queue.push_back((destination, frame));
    }

    /// Takes one station's copy of the frame at that place in the queue.
    fn take(&mut self, to: Station, place: usize) -> Queued<F>
    where
        F: Clone,
    {
        self.queued_for[to] -= 1;
        if self.queued_for[to] == 0 {
            self.addressees.remove(to as u16);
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
            ports: (0..stations).map(|_| Port::new(stations)).collect(),
            receiving: vec![None; stations],
            waiting: vec![BitSet::default(); stations],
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
        port.push(destination, frame);
        let newest = port.queue.len() - 1;
        if port.on_air.is_none() && !self.start_oldest(medium, from, newest) {
            for &to in self.ports[from].queue[newest].0.stations() {
                self.waiting[to].insert(from as u16);
            }
        }
    }

    pub fn next_change(&self) -> Option<Micros> {
        self.timers.peek().map(|Reverse((at, _))| *at)
    }

    /// Ends every frame that ends now, then lets the senders that this may have freed try in random order.
    pub fn step(&mut self, medium: &mut Medium, arrive: &mut impl FnMut(Arrival<'_, F>)) {
        let mut contenders = std::mem::take(&mut self.contenders);
        while self.next_change().is_some_and(|at| at <= medium.now) {
            let Reverse((_, from)) = self.timers.pop().expect("a frame is due");
            let (to, frame) = self.ports[from].on_air.take().expect("only a frame on the air ends");
            let reached = self.receiving[to].take_if(|sender| *sender == from).is_some();
            medium.carry(from, medium.towards(from, to), frame, |_| reached, arrive);
            contenders.extend([from, to]);
            contenders.extend(std::mem::take(&mut self.waiting[to]).iter().map(Station::from));
        }
        contenders.sort();
        contenders.dedup();
        contenders.shuffle(&mut medium.dice);
        contenders.drain(..).for_each(|from| self.try_again(medium, from));
        self.contenders = contenders;
    }

    fn try_again(&mut self, medium: &mut Medium, from: Station) {
        let port = &self.ports[from];
        if port.on_air.is_some() {
            return;
        }
        if port.addressees.iter().any(|to| self.can_go(medium, from, to.into())) {
            self.start_oldest(medium, from, 0);
        } else {
            port.addressees.iter().for_each(|to| _ = self.waiting[usize::from(to)].insert(from as u16));
        }
    }

    /// Starts the oldest frame that can go, given that none before `first` in the queue can. Returns whether any could.
    fn start_oldest(&mut self, medium: &mut Medium, from: Station, first: usize) -> bool {
        let mut queue = self.ports[from].queue.iter().enumerate().skip(first);
        let found = queue.find_map(|(place, (destination, _))| {
            Some((*destination.stations().iter().find(|&&to| self.can_go(medium, from, to))?, place))
        });
        found.map(|(to, place)| self.start(medium, from, to, place)).is_some()
    }

    /// A frame for a station out of range can always go: it takes its sender's time and nobody else's.
    fn can_go(&self, medium: &Medium, from: Station, to: Station) -> bool {
        let free = self.receiving[to].is_none() && self.receiving[from] != Some(to);
        free || !medium.in_range(from, to)
    }

    fn start(&mut self, medium: &mut Medium, from: Station, to: Station, place: usize) {
        let port = &mut self.ports[from];
        let frame = port.take(to, place);
        if medium.in_range(from, to) {
            self.receiving[to] = Some(from);
        }
        let until = medium.now + medium.airtime(frame.length);
        if let Some(occupancy) = &mut medium.occupancy {
            occupancy.note(from, from, Side::Out, medium.now, until);
            occupancy.note(from, to, Side::In, medium.now, until);
        }
        self.timers.push(Reverse((until, from)));
        port.on_air = Some((to, frame));
    }
}
