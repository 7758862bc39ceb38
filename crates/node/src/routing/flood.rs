//! The way to shore that no captured boat can block. Shore's missing-report list spreads to every boat. A boat that is
//! on it floods its report, which every other boat repeats.
//!
//! - Only what is signed is passed on, and nothing unsigned can stop it: there is no route to lie about, and no
//!   ack to fake. So one honest path is enough.
//! - A neighbourhood spends a fixed share of its air on it at most, and none on reports while shore hears all.

use bytes::Bytes;
use driftnet_base::{Time, crowd};
use driftnet_release::{BoatId, Epoch, MissingList, Stamp, Trust, Verified};

use super::{flooded_reports::FloodedReports, room};
use crate::{
    link::{Class, Link, Turn, Wait},
    wire::{self, FloodedReport, Message},
};

/// Of a neighbourhood, about this many answer a boat that holds another missing-report list.
const ANSWERERS: f64 = 4.0;

#[derive(Default)]
pub(super) struct Flood {
    held: Option<Held>,
    owes_missing_list: bool,
    /// Anyone can make it owe one, so the list and the reports take turns.
    missing_list_went_last: bool,
    flooded_reports: FloodedReports,
    turn: Turn,
}

struct Held {
    /// A rotation ends whatever count a thief with the old key ran up.
    rank: (Epoch, Stamp),
    missing_list: Verified<MissingList>,
    bytes: Bytes,
}

impl Flood {
    pub fn missing_list(&self) -> Option<&MissingList> {
        self.held.as_ref().map(|held| &*held.missing_list)
    }

    pub fn stamp(&self, trust: &Trust) -> Stamp {
        let rank = self.held.as_ref().map(|held| held.rank);
        rank.filter(|&(epoch, _)| epoch == trust.epoch()).map(|(_, stamp)| stamp).unwrap_or_default()
    }

    /// Stands for the missing-report list in a gradient advert.
    pub fn tag(&self) -> u16 {
        self.missing_list()
            .map_or(0, |missing_list| (missing_list.stamp.number ^ missing_list.stamp.shore_boot) as u16)
    }

    pub fn handle_tag(&mut self, link: &mut Link, tag: u16) {
        if self.held.is_some()
            && tag != self.tag()
            && crowd::speaks(&mut link.rng, ANSWERERS, link.neighbours.count())
        {
            self.hesitate(link);
            self.owes_missing_list = true;
        }
    }

    /// Returns whether it is new.
    pub fn handle_missing_list(&mut self, link: &mut Link, trust: &Trust, bytes: &Bytes) -> bool {
        let Ok(claimed) = MissingList::claimed(bytes) else { return false };
        let rank = (trust.epoch(), claimed.stamp);
        if self.held.as_ref().is_some_and(|held| held.rank >= rank)
            || !wire::fits(&[Message::MissingList(bytes.clone())])
        {
            return false;
        }
        let Ok(missing_list) = MissingList::verify(bytes, trust) else { return false };
        self.hesitate(link);
        self.flooded_reports.follow(&missing_list);
        (self.held, self.owes_missing_list) = (Some(Held { rank, missing_list, bytes: bytes.clone() }), true);
        true
    }

    pub fn handle_flooded_report(&mut self, link: &mut Link, trust: &Trust, flooded_report: &FloodedReport) {
        if let Some(held) = &self.held
            && let Some(report) = self.flooded_reports.check(trust, &held.missing_list, flooded_report)
        {
            self.hesitate(link);
            self.flooded_reports.add(link, flooded_report, report);
        }
    }

    pub fn deadline(&self) -> Time {
        if self.is_quiet() { Time::NEVER } else { self.turn.deadline() }
    }

    pub fn poll(&mut self, link: &mut Link) {
        if self.is_quiet() || !self.turn.has_come(link, Class::Flood, Wait::ForSlot) {
            return;
        }
        self.missing_list_went_last =
            self.owes_missing_list && (self.flooded_reports.is_empty() || !self.missing_list_went_last);
        self.owes_missing_list &= !self.missing_list_went_last;
        let messages = match &self.held {
            Some(held) if self.missing_list_went_last => vec![Message::MissingList(held.bytes.clone())],
            _ => self.flooded_reports.next(room(link)).into_iter().map(Message::FloodedReport).collect(),
        };
        link.send(Class::Flood, None, &messages);
    }

    fn is_quiet(&self) -> bool {
        !self.owes_missing_list && self.flooded_reports.is_empty()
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
