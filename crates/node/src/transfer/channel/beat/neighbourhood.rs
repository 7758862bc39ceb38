//! The boats in range, and who among them hears whom. Each boat lists its neighbours while the air is idle, so
//! that one echo of a claim is enough to tell everyone whom that claim would reach.

use std::time::Duration;

use driftnet_release::{BitSet, BoatId};

use super::{
    blending,
    neighbour::{GONE_AFTER, Neighbour, Scale},
    plan::Plan,
};
use crate::{
    Time,
    io::Io,
    time::seconds,
    wire::{Claim, Message},
};

/// As many as one frame can list.
const MAX_NEIGHBOURS: usize = 600;
const FORGET_AFTER: Duration = seconds(150);

/// A roll call has failed if fewer than one in this many were heard, of at most as many as it has room for.
const FEW_HEARD: usize = 8;
const CROWD: usize = 64;

/// After a twentieth of it has changed, a list is told a few times. Those take this share of the air, within
/// these periods.
const CHANGE: usize = 20;
const LIST_REPEATS: u8 = 4;
const LIST_SHARE: f64 = 0.002;
const SHORTEST_LIST: Duration = seconds(10);
const LONGEST_LIST: Duration = seconds(30);
/// Any list is told again after this many periods, for boats that have restarted.
const REFRESH_AFTER: u8 = 16;
/// During a beat lists share the roll call with the ballots, so they go this much more rarely.
const LIST_THRIFT: u32 = 5;

#[derive(Default)]
pub(super) struct Neighbourhood {
    /// By rising number.
    boats: Vec<Neighbour>,
    /// Names heard just once, and when the last was. Altered frames bear names that never come again.
    strangers: (BitSet, Time),
    changes: usize,
    /// Periods since the list last changed.
    age: u8,
    list_at: Time,
}

impl Neighbourhood {
    pub fn boats(&self) -> &[Neighbour] {
        &self.boats
    }

    pub fn get(&self, boat: BoatId) -> Option<&Neighbour> {
        self.find(boat).ok().map(|at| &self.boats[at])
    }

    pub fn get_mut(&mut self, boat: BoatId) -> Option<&mut Neighbour> {
        self.find(boat).ok().map(|at| &mut self.boats[at])
    }

    /// Whether this round's ballots are getting through, going by who sent one in the rounds before.
    pub fn was_heard(&self) -> bool {
        let count = |rounds| self.boats.iter().filter(|boat| boat.silent <= rounds).count();
        count(0) * FEW_HEARD >= count(GONE_AFTER).min(CROWD)
    }

    pub fn has_a_say(&self, boat: BoatId) -> bool {
        self.get(boat).is_none_or(Neighbour::has_a_say)
    }

    /// Whether two boats are known to hear each other.
    pub fn adjacent(&self, a: BoatId, b: BoatId) -> bool {
        let hears = |one, other| self.get(one).is_some_and(|one| one.hears(other));
        hears(a, b) || hears(b, a)
    }

    /// The share of our neighbours that hear this boat.
    pub fn overlap(&self, other: BoatId) -> f64 {
        self.boats.iter().filter(|boat| boat.hears(other)).count() as f64 / self.boats.len().max(1) as f64
    }

    pub fn heard(&mut self, io: &Io, sender: BoatId, message: &Message) {
        let at = match self.find(sender) {
            Ok(at) => at,
            Err(_) if self.boats.len() >= MAX_NEIGHBOURS => return,
            Err(_) if self.strangers.0.insert(sender.0) || self.strangers.1 == io.now => {
                return self.strangers.1 = io.now;
            }
            Err(at) => {
                self.boats.insert(at, Neighbour::new(sender, BitSet::default(), io.now));
                self.changes += 1;
                at
            }
        };
        let boat = &mut self.boats[at];
        boat.heard_at = io.now;
        match message {
            Message::Neighbours(gaps) => {
                let next = |id: &mut u16, gap: &u16| id.checked_add(*gap).inspect(|next| *id = *next);
                boat.hears = gaps.iter().scan(0, next).collect();
            }
            Message::Bearing(bearing) => boat.standing.hops = bearing.hops,
            Message::Following(following) => boat.standing.following = *following,
            _ => {}
        }
    }

    pub fn presume(&mut self, lacks: &BitSet, scale: &Scale) {
        self.boats.iter_mut().for_each(|boat| boat.presume(lacks, scale));
    }

    /// A round begins, with `others` sending what they claimed, and perhaps this boat its `own` plan. A neighbour in
    /// range of exactly one sender will get what it sends. Counting on that saves waiting to be told.
    pub fn foresee(&mut self, others: &[(BoatId, Claim)], own: Option<&Plan>, scale: &Scale) {
        for boat in &mut self.boats {
            let mut heard = others.iter().filter(|&&(sender, _)| sender == boat.id || boat.hears(sender));
            let sent = match (own, heard.next(), heard.next()) {
                (None, Some((_, claim)), None) => Some((claim.chunk, claim.blend)),
                (Some(plan), None, _) => {
                    for &(chunk, frames) in &plan.top_ups {
                        if boat.frames(chunk, scale) <= f64::from(frames + 1) {
                            boat.is_sent(chunk, scale);
                        }
                    }
                    Some((plan.main.0, plan.blend))
                }
                _ => None,
            };
            if let Some((chunk, _)) =
                sent.and_then(|(main, blend)| blending::benefit(boat, main, blend, 0, scale))
            {
                boat.is_sent(chunk, scale);
            }
            boat.end_round();
        }
    }

    /// Tells the neighbours whom we hear, if it is time.
    pub fn poll(&mut self, io: &mut Io, in_beat: bool) {
        if io.now < self.list_at {
            return;
        }
        self.changes += self.boats.extract_if(.., |boat| io.now - boat.heard_at >= FORGET_AFTER).count();
        if self.strangers.0.len() > MAX_NEIGHBOURS {
            self.strangers.0 = BitSet::default();
        }
        if self.changes * CHANGE > self.boats.len() {
            (self.changes, self.age) = (0, 0);
        }
        if !self.boats.is_empty() && (self.age < LIST_REPEATS || self.age.is_multiple_of(REFRESH_AFTER)) {
            let gaps =
                self.boats.iter().scan(0, |last, boat| Some(boat.id.0 - std::mem::replace(last, boat.id.0)));
            io.piggyback(&[Message::Neighbours(gaps.collect())]);
        }
        self.age = self.age.checked_add(1).unwrap_or(REFRESH_AFTER);
        let all_lists = io.radio.airtime(30 + self.boats.len()) * self.boats.len() as u32;
        let period = all_lists.div_f64(LIST_SHARE).clamp(SHORTEST_LIST, LONGEST_LIST);
        let period = period * if in_beat { LIST_THRIFT } else { 1 };
        self.list_at = io.between(period / 2, period * 3 / 2);
    }

    fn find(&self, boat: BoatId) -> Result<usize, usize> {
        self.boats.binary_search_by_key(&boat, |neighbour| neighbour.id)
    }
}
