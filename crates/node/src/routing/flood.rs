//! The way to shore that no captured boat can block. Shore's missing-report list spreads to every boat. A boat that is
//! on it floods its report, which every other boat repeats.
//!
//! - Only what is signed is passed on, and nothing unsigned can stop it: there is no route to lie about, and no
//!   ack to fake. So one honest path is enough.
//! - A neighbourhood spends a fixed share of its air on it at most, and none on reports while shore hears all.

use bytes::Bytes;
use driftnet_base::{Time, crowd};
use driftnet_release::{BoatId, Epoch, Muster, Stamp, Trust, Verified};

use super::{room, shouts::Shouts};
use crate::{
    link::{Class, Link, Turn, Wait},
    wire::{self, Message, Shout},
};

/// Of a neighbourhood, about this many answer a boat that holds another muster.
const ANSWERERS: f64 = 4.0;

#[derive(Default)]
pub(super) struct Flood {
    held: Option<Held>,
    owes_muster: bool,
    /// Anyone can make it owe one, so the list and the reports take turns.
    muster_went_last: bool,
    shouts: Shouts,
    turn: Turn,
}

struct Held {
    /// A rotation ends whatever count a thief with the old key ran up.
    rank: (Epoch, Stamp),
    muster: Verified<Muster>,
    bytes: Bytes,
}

impl Flood {
    pub fn muster(&self) -> Option<&Muster> {
        self.held.as_ref().map(|held| &*held.muster)
    }

    pub fn stamp(&self, trust: &Trust) -> Stamp {
        let rank = self.held.as_ref().map(|held| held.rank);
        rank.filter(|&(epoch, _)| epoch == trust.epoch()).map(|(_, stamp)| stamp).unwrap_or_default()
    }

    /// Stands for the muster in a bearing.
    pub fn tag(&self) -> u16 {
        self.muster().map_or(0, |muster| (muster.stamp.number ^ muster.stamp.shore_boot) as u16)
    }

    pub fn handle_tag(&mut self, link: &mut Link, tag: u16) {
        if self.held.is_some()
            && tag != self.tag()
            && crowd::speaks(&mut link.rng, ANSWERERS, link.neighbours.count())
        {
            self.hesitate(link);
            self.owes_muster = true;
        }
    }

    /// Returns whether it is new.
    pub fn handle_muster(&mut self, link: &mut Link, trust: &Trust, bytes: &Bytes) -> bool {
        let Ok(claimed) = Muster::claimed(bytes) else { return false };
        let rank = (trust.epoch(), claimed.stamp);
        if self.held.as_ref().is_some_and(|held| held.rank >= rank)
            || !wire::fits(&[Message::Muster(bytes.clone())])
        {
            return false;
        }
        let Ok(muster) = Muster::verify(bytes, trust) else { return false };
        self.hesitate(link);
        self.shouts.follow(&muster);
        (self.held, self.owes_muster) = (Some(Held { rank, muster, bytes: bytes.clone() }), true);
        true
    }

    pub fn handle_shout(&mut self, link: &mut Link, trust: &Trust, shout: &Shout) {
        if let Some(held) = &self.held
            && let Some(report) = self.shouts.check(trust, &held.muster, shout)
        {
            self.hesitate(link);
            self.shouts.add(link, shout, report);
        }
    }

    pub fn deadline(&self) -> Time {
        if self.is_quiet() { Time::NEVER } else { self.turn.deadline() }
    }

    pub fn poll(&mut self, link: &mut Link) {
        if self.is_quiet() || !self.turn.has_come(link, Class::Flood, Wait::ForSlot) {
            return;
        }
        self.muster_went_last = self.owes_muster && (self.shouts.is_empty() || !self.muster_went_last);
        self.owes_muster &= !self.muster_went_last;
        let messages = match &self.held {
            Some(held) if self.muster_went_last => vec![Message::Muster(held.bytes.clone())],
            _ => self.shouts.next(room(link)).into_iter().map(Message::Shout).collect(),
        };
        link.send(Class::Flood, None, &messages);
    }

    fn is_quiet(&self) -> bool {
        !self.owes_muster && self.shouts.is_empty()
    }

    /// Every neighbour has heard the same frame, and they must not all repeat it at once.
    fn hesitate(&mut self, link: &mut Link) {
        if self.is_quiet() {
            let is_first = link.id == BoatId::SHORE;
            self.turn =
                Turn::after(if is_first { link.now } else { link.egress.spread(link.now, Class::Flood) });
        }
    }
}
