//! The boats in range, and who among them hears whom. Each boat lists its neighbours while the air is idle, so
//! that one echo of a claim is enough to tell everyone whom that claim would reach.

use std::{collections::BTreeMap, time::Duration};

use driftnet_base::seconds;
use driftnet_release::{BitSet, BoatId};

use super::{
    blending,
    neighbour::{GONE_AFTER, Neighbour, Scale},
    plan::Plan,
    presence::Dating,
};
use crate::{
    Time,
    io::Io,
    wire::{Claim, Message},
};

/// As many as one frame can list.
const MAX_NEIGHBOURS: usize = 600;
const FORGET_AFTER: Duration = seconds(100);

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
/// Under a cap the period is also at least this many of the gaps between usual talk, since a list is long in a crowd.
const LIST_GAPS: u32 = 6;
/// Any list is told again after this many periods, for boats that have restarted. In a beat it is told in every
/// period, which puts right one that was forged.
const REFRESH_AFTER: u8 = 16;
/// During a beat lists share the roll call with the ballots, so they go this much more rarely.
const LIST_THRIFT: u32 = 2;
/// A sender is taken to have sent if one witness in this many says so.
const FEW_WITNESSES: u32 = 5;
/// Rounds in which no neighbour sends, before the air counts as idle: twice what a chunk usually takes.
const IDLE_AFTER: u8 = 6;

#[derive(Default)]
pub(super) struct Neighbourhood {
    /// By rising number.
    boats: Vec<Neighbour>,
    /// Names that have not shown their [presence](super::presence).
    strangers: BTreeMap<BoatId, Neighbour>,
    /// Rounds since any of them was heard to use one.
    idle_rounds: u8,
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
        self.get(boat).is_none_or(|boat| boat.reputation.has_a_say(self.idle_rounds > IDLE_AFTER))
    }

    /// Whether this neighbour is further from shore than we are.
    pub fn is_further_out(&self, io: &Io, boat: BoatId) -> bool {
        let hops = self.get(boat).map_or(0, |boat| boat.standing.hops());
        io.id == BoatId::SHORE
            || self.boats.iter().any(|other| other.standing.hops().saturating_add(1) < hops)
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

    /// A frame came in this name.
    pub fn heard(&mut self, io: &Io, sender: BoatId, dating: Dating) {
        if self.strangers.len() > MAX_NEIGHBOURS {
            self.strangers.clear();
        }
        let place = self.find(sender);
        let boat = match place {
            Ok(at) => &mut self.boats[at],
            Err(_) => self.strangers.entry(sender).or_insert_with(|| Neighbour::new(sender, io.now)),
        };
        boat.heard_at = io.now;
        boat.presence.heard(dating);
        if let (Err(at), true) = (place, boat.presence.is_here())
            && self.boats.len() < MAX_NEIGHBOURS
        {
            self.boats.insert(at, self.strangers.remove(&sender).expect("it was just heard"));
            self.changes += 1;
        }
    }

    /// After a round in which every boat in range should have sent a ballot.
    pub fn count_the_absent(&mut self) {
        self.boats.iter_mut().chain(self.strangers.values_mut()).for_each(|boat| boat.presence.end_round());
        for boat in self.boats.extract_if(.., |boat| !boat.presence.is_here()) {
            self.strangers.insert(boat.id, boat);
            self.changes += 1;
        }
    }

    pub fn handle_message(&mut self, sender: BoatId, message: &Message, in_beat: bool) {
        let Some(boat) = self.get_mut(sender) else { return };
        match message {
            Message::Neighbours(gaps) => {
                let next = |id: &mut u16, gap: &u16| id.checked_add(*gap).inspect(|next| *id = *next);
                boat.listed(gaps.iter().scan(0, next).collect());
            }
            _ => boat.standing.hear(message, in_beat),
        }
    }

    /// A beat begins, after a sounding by its `conductor`.
    pub fn presume(&mut self, lacks: &BitSet, scale: &Scale, conductor: BoatId) {
        self.boats.iter_mut().for_each(|boat| boat.presume(lacks, scale));
        self.get_mut(conductor).into_iter().for_each(|boat| boat.reputation.used_a_round());
        self.idle_rounds = 0;
    }

    /// A round begins, with `others` sending what they claimed, and perhaps this boat its `own` plan. A neighbour in
    /// range of exactly one sender will get what it sends. Counting on that saves waiting to be told.
    pub fn foresee(&mut self, others: &[(BoatId, Claim)], own: Option<&Plan>, scale: &Scale) {
        let good: f64 = own.iter().flat_map(|plan| &plan.good).sum();
        for at in 0..self.boats.len() {
            let id = self.boats[at].id;
            let mut heard = others.iter().filter(|&&(sender, _)| sender == id || self.adjacent(id, sender));
            let (first, second, boat) = (heard.next(), heard.next(), &mut self.boats[at]);
            let (by, main, xor) = match (own, first, second) {
                (None, Some(&(sender, claim)), None) => (Some(sender), (claim.chunk, scale.slots), claim.xor),
                (Some(plan), None, _) => {
                    plan.top_ups.iter().for_each(|&(chunk, frames)| boat.is_sent(None, chunk, frames, scale));
                    (None, plan.main, plan.xor)
                }
                (Some(plan), Some(_), _) => {
                    // It will be jammed, but the round was for its sake.
                    boat.appetite.was_sent(plan.good[at] / good);
                    continue;
                }
                _ => continue,
            };
            if let Some((chunk, _)) = blending::benefit(boat, main.0, xor, 0, scale) {
                boat.is_sent(by, chunk, main.1, scale);
            }
        }
    }

    /// Whether those in range of this one of the round's `senders`, and of no other, agree that nothing came. Two
    /// senders drown each other, so the rest cannot tell.
    pub fn went_unheard(&self, sender: BoatId, senders: &[BoatId]) -> bool {
        let others = || senders.iter().filter(|&&other| other != sender);
        let witnesses = self.boats.iter().filter(|boat| {
            boat.silent == 0
                && boat.hears(sender)
                && !others().any(|&other| other == boat.id || boat.hears(other))
        });
        let alone = others().all(|&other| self.get(other).is_none());
        let (heard, all) = witnesses.fold((0, u32::from(alone)), |(heard, all), boat| {
            (heard + u32::from(boat.reception.is_listening()), all + 1)
        });
        heard * FEW_WITNESSES < all
    }

    /// Our symbols came late, so this round says nothing of the weather.
    pub fn turn_was_slowed(&mut self) {
        self.boats.iter_mut().for_each(|boat| boat.reception.expect_a_clear_round(false));
    }

    /// `showed` is whether a boat was heard to use the round.
    pub fn end_round(&mut self, showed: impl Fn(BoatId) -> bool, scale: &Scale) {
        self.idle_rounds = self.idle_rounds.saturating_add(1);
        for boat in &mut self.boats {
            boat.end_round(&showed, scale);
            if showed(boat.id) {
                self.idle_rounds = 0;
                boat.reputation.used_a_round();
            }
        }
    }

    /// Tells the neighbours whom we hear, if it is time.
    pub fn poll(&mut self, io: &mut Io, in_beat: bool) {
        if io.now < self.list_at {
            return;
        }
        self.changes += self.boats.extract_if(.., |boat| io.now - boat.heard_at >= FORGET_AFTER).count();
        self.strangers.retain(|_, boat| io.now - boat.heard_at < FORGET_AFTER);
        if self.changes * CHANGE > self.boats.len() {
            (self.changes, self.age) = (0, 0);
        }
        if !self.boats.is_empty()
            && (in_beat || self.age < LIST_REPEATS || self.age.is_multiple_of(REFRESH_AFTER))
        {
            let gaps =
                self.boats.iter().scan(0, |last, boat| Some(boat.id.0 - std::mem::replace(last, boat.id.0)));
            io.send(crate::link::Class::Advert, None, &[Message::Neighbours(gaps.collect())]);
        }
        self.age = self.age.checked_add(1).unwrap_or(REFRESH_AFTER);
        let all_lists = io.radio.airtime(30 + self.boats.len()) * self.boats.len() as u32;
        let period = all_lists
            .div_f64(LIST_SHARE)
            .clamp(SHORTEST_LIST, LONGEST_LIST)
            .max(io.egress.spacing(io.now) * LIST_GAPS);
        let period = period * if in_beat { LIST_THRIFT } else { 1 };
        self.list_at = io.between(period / 2, period * 3 / 2);
    }

    fn find(&self, boat: BoatId) -> Result<usize, usize> {
        self.boats.binary_search_by_key(&boat, |neighbour| neighbour.id)
    }
}
