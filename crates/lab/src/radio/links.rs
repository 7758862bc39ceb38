//! Point-to-point links. A station sends one frame at a time and receives one at a time, and a link
//! carries one frame at a time in either direction.
//!
//! Invariant: between steps no free sender has a frame that can go, and each waits on every station that
//! it has a frame for.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
};

use rand::seq::SliceRandom;

use super::{Arrival, Medium, QUEUE, Queued, occupancy::Side};
use crate::{scenario::Station, units::Micros};

pub(super) struct Links<F> {
    ports: Vec<Port<F>>,
    /// For each station, the sender whose frame it is receiving.
    receiving: Vec<Option<Station>>,
    /// For each station, the free senders that found it busy.
    waiting: Vec<Vec<Station>>,
    /// When each frame on the air ends, and its sender.
    timers: BinaryHeap<Reverse<(Micros, Station)>>,
    contenders: Vec<Station>,
}

struct Port<F> {
    queue: VecDeque<(Destination, Queued<F>)>,
    on_air: Option<(Station, Queued<F>)>,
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
            ports: (0..stations).map(|_| Port { queue: VecDeque::new(), on_air: None }).collect(),
            receiving: vec![None; stations],
            waiting: vec![Vec::new(); stations],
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
        let queue = &mut self.ports[from].queue;
        let exists = destination.stations().first().is_some_and(|&to| to < self.receiving.len());
        if exists && queue.len() < QUEUE {
            queue.push_back((destination, frame));
            let newest = queue.len() - 1;
            self.try_start(medium, from, newest);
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
            let link = medium.hearers[from].binary_search(&to).map_or(0..0, |link| link..link + 1);
            medium.carry(from, link, frame, |_| reached, arrive);
            contenders.extend([from, to]);
            contenders.append(&mut self.waiting[to]);
        }
        contenders.sort_unstable();
        contenders.dedup();
        contenders.shuffle(&mut medium.dice);
        contenders.drain(..).for_each(|from| self.try_start(medium, from, 0));
        self.contenders = contenders;
    }

    /// Starts the oldest frame that can go, given that none before `first` in the queue can.
    fn try_start(&mut self, medium: &mut Medium, from: Station, first: usize) {
        if self.ports[from].on_air.is_some() {
            return;
        }
        let queue = &self.ports[from].queue;
        for (place, (destination, _)) in queue.iter().enumerate().skip(first) {
            if let Some(&to) = destination.stations().iter().find(|&&to| self.can_go(medium, from, to)) {
                return self.start(medium, from, to, place);
            }
        }
        for &to in queue.range(first..).flat_map(|(destination, _)| destination.stations()) {
            if !self.waiting[to].contains(&from) {
                self.waiting[to].push(from);
            }
        }
    }

    /// A frame for a station out of range can always go: it takes its sender's time and nobody else's.
    fn can_go(&self, medium: &Medium, from: Station, to: Station) -> bool {
        let free = self.receiving[to].is_none() && self.receiving[from] != Some(to);
        free || !medium.in_range(from, to)
    }

    fn start(&mut self, medium: &mut Medium, from: Station, to: Station, place: usize) {
        let port = &mut self.ports[from];
        let frame = match &mut port.queue[place] {
            (Destination::Each(rest), frame) if rest.len() > 1 => {
                rest.retain(|&station| station != to);
                frame.clone()
            }
            _ => port.queue.remove(place).expect("the frame is queued").1,
        };
        if medium.in_range(from, to) {
            self.receiving[to] = Some(from);
        }
        let until = medium.now + medium.airtime(frame.length);
        if let Some(occupancy) = &mut medium.occupancy {
            occupancy.note(from, Side::Out, medium.now, until);
            occupancy.note(to, Side::In, medium.now, until);
        }
        self.timers.push(Reverse((until, from)));
        port.on_air = Some((to, frame));
    }
}
