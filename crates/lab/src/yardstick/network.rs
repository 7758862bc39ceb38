//! The radio as the scheduler sees it: who may send together, and who then hears whom.
//!
//! One rule serves every kind of propagation. A link is clear while the summed power of the other senders, at its
//! listener, is no more than the link tolerates. A power of 1 is that of a sender one range away.

use std::collections::VecDeque;

use rand::RngExt;

use crate::{
    scenario::{Point, Propagation, RadioSettings, SHORE, Station},
    seed::Dice,
};

/// More than any link tolerates. It is what a station hears of itself, and on a disc of any sender in range.
const OVERWHELMING: f32 = 512.0;
/// Power grows no further inside this distance, which keeps it under [`OVERWHELMING`].
const NEAREST: f64 = 0.25;
const NOISE: f64 = 0.07;
/// A frame survives while it is this many times as strong as the noise and all other senders.
const CAPTURE: f64 = 2.5;
/// Rounding must not part boats that are exactly one range apart.
const ROUNDING: f64 = 1e-9;

#[derive(Clone, Copy, Debug)]
pub struct Rules {
    pub loss: f64,
    loss_spread: f64,
    sense: f64,
    interference: f64,
    propagation: Propagation,
}

impl Rules {
    pub fn new(radio: &RadioSettings) -> Self {
        let &RadioSettings { loss, loss_spread, sense, interference, propagation, .. } = radio;
        Self { loss: loss.0, loss_spread: loss_spread.0, sense, interference, propagation }
    }

    fn power(&self, distance: f64) -> f32 {
        match self.propagation {
            Propagation::Disc if is_in_range(distance) => OVERWHELMING,
            Propagation::Disc if self.interference == 0.0 => 0.0,
            _ => strength(distance) as f32,
        }
    }

    fn tolerance(&self, distance: f64) -> f32 {
        match self.propagation {
            Propagation::Disc if self.interference == 0.0 => 0.0,
            Propagation::Disc => (strength(distance) / self.interference.max(1.0).powi(4)) as f32,
            Propagation::Physical => (strength(distance) / CAPTURE - NOISE) as f32,
        }
    }
}

pub struct Link {
    pub to: Station,
    /// The share of its frames that arrive while it is clear.
    pub delivery: f32,
    /// The most power that its listener may hear, its own sender's included.
    ceiling: f32,
    power: f32,
}

/// Shore, and the boats that it can reach. Stations are numbered in order of their hops from shore.
pub struct Network {
    rules: Rules,
    points: Vec<Point>,
    pub hops: Vec<usize>,
    /// By sender. Two stations have links both ways or not at all.
    pub links: Vec<Vec<Link>>,
    /// By sender, and then by listener.
    pub power: Vec<Vec<f32>>,
}

impl Network {
    pub fn new(points: &[Point], rules: Rules, dice: &mut Dice) -> Self {
        let (points, hops) = reachable(points);
        let (mut links, mut power) = (Vec::new(), Vec::new());
        for (sender, &at) in points.iter().enumerate() {
            let distances = points.iter().map(|&other| distance(at, other));
            let mut heard = Vec::from_iter(distances.clone().map(|distance| rules.power(distance)));
            heard[sender] = OVERWHELMING;
            let in_range =
                distances.enumerate().filter(|&(to, distance)| to != sender && is_in_range(distance));
            links.push(Vec::from_iter(in_range.map(|(to, distance)| {
                let loss = rules.loss + rules.loss_spread * dice.random_range(-1.0..1.0);
                let delivery = (1.0 - loss).clamp(0.0, 1.0) as f32;
                Link { to, delivery, ceiling: heard[to] + rules.tolerance(distance), power: heard[to] }
            })));
            power.push(heard);
        }
        Self { rules, points, hops, links, power }
    }

    pub fn size(&self) -> usize {
        self.points.len()
    }

    pub fn distance(&self, a: Station, b: Station) -> f64 {
        distance(self.points[a], self.points[b])
    }
}

/// Some stations that send at the same time.
pub struct Air<'a> {
    network: &'a Network,
    senders: Vec<Station>,
    /// The summed power at each station.
    heard: Vec<f32>,
}

impl<'a> Air<'a> {
    pub fn new(network: &'a Network, senders: impl IntoIterator<Item = Station>) -> Self {
        let mut air = Self { network, senders: Vec::new(), heard: vec![0.0; network.size()] };
        senders.into_iter().for_each(|sender| air.add(sender));
        air
    }

    pub fn senders(&self) -> &[Station] {
        &self.senders
    }

    pub fn add(&mut self, sender: Station) {
        self.senders.push(sender);
        self.heard.iter_mut().zip(&self.network.power[sender]).for_each(|(heard, power)| *heard += power);
    }

    /// Whether `station` could join without carrier sense holding back anyone, itself included.
    pub fn has_room_for(&self, station: Station) -> bool {
        let Network { rules, power, .. } = self.network;
        let is_apart = |&sender: &Station| self.network.distance(sender, station) > rules.sense + ROUNDING;
        let busy = rules.sense.powi(-4) as f32;
        let stays_free =
            |&sender: &Station| self.heard[sender] - OVERWHELMING + power[station][sender] < busy;
        self.senders.iter().all(is_apart)
            && (rules.propagation == Propagation::Disc
                || self.heard[station] < busy && self.senders.iter().all(stays_free))
    }

    /// The links from `station` that are clear, or that would be if it joined.
    pub fn clear_links(&self, station: Station) -> impl Iterator<Item = &'a Link> {
        let to_come = if self.senders.contains(&station) { 0.0 } else { 1.0 };
        let links = self.network.links[station].iter();
        links.filter(move |link| self.heard[link.to] + to_come * link.power <= link.ceiling)
    }

    /// How much more power a sender's clear link can stand.
    pub fn margin(&self, link: &Link) -> f32 {
        link.ceiling - self.heard[link.to]
    }
}

/// The points that shore can reach, nearest first, and the hops to each.
fn reachable(points: &[Point]) -> (Vec<Point>, Vec<usize>) {
    let (mut reached, mut beyond) = (Vec::new(), points[SHORE + 1..].to_vec());
    let mut queue = VecDeque::from([(points[SHORE], 0)]);
    while let Some((relay, hops)) = queue.pop_front() {
        reached.push((relay, hops));
        let next = beyond.extract_if(.., |point| is_in_range(distance(relay, *point)));
        queue.extend(next.map(|point| (point, hops + 1)));
    }
    reached.into_iter().unzip()
}

fn distance(a: Point, b: Point) -> f64 {
    ((a[0] - b[0]).powi(2) + (a[1] - b[1]).powi(2)).sqrt()
}

fn is_in_range(distance: f64) -> bool {
    distance <= 1.0 + ROUNDING
}

fn strength(distance: f64) -> f64 {
    distance.max(NEAREST).powi(-4)
}
