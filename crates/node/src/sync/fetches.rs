//! Asks for the records that a neighbour says it has, and that this station lacks.
//!
//! A liar can offer any number that do not exist. So both the places for fetches and the air for wants go first
//! to the neighbours that have the fewest places. It can use any name and choose its tags, so ties are broken at random.

use std::{collections::BTreeMap, time::Duration};

use driftnet_base::Time;
use driftnet_release::BoatId;

use super::{partials::Partials, timers};
use crate::{
    air::{Class, Interface},
    context::Context,
    wire::{Message, RecordTag},
};

/// How many wants go unanswered before a fetch is given up, until the record is offered again.
const TRIES: u8 = 8;
/// After this many tries, a record that has begun to come is asked of anyone, since a liar may have sent the last
/// piece.
const SAME_PROVIDER_TRIES: u8 = 3;
/// How often in a row another's want can take the place of ours.
const DEFERRALS: u8 = 4;

/// How many records are fetched at once.
const MAX_FETCHES: usize = 16;
/// Only one amendment can be verified at a time. The other places are there for liars to waste.
const MAX_AMENDMENT_FETCHES: usize = 4;

/// Every record that is being fetched. Each kind has places of its own, which offers of another kind cannot take.
#[derive(Default)]
pub(super) struct Fetcher {
    /// Records that a neighbour has only listed, and that may not exist.
    pub listed: Fetches<MAX_FETCHES>,
    /// The next amendment. A boat that is behind is offered any number of records that it cannot verify without it.
    pub amendments: Fetches<MAX_AMENDMENT_FETCHES>,
    /// Records of which a true piece has come. They are known to exist, so they also have their own share of the air.
    pub begun: Fetches<MAX_FETCHES>,
}

impl Fetcher {
    pub fn is_idle(&self) -> bool {
        self.listed.is_empty() && self.amendments.is_empty() && self.begun.is_empty()
    }

    pub fn abandon(&mut self, record: RecordTag) {
        self.listed.abandon(record);
        self.amendments.abandon(record);
        self.begun.abandon(record);
    }

    pub fn overheard_want(&mut self, cx: &mut Context, interface: &Interface, record: RecordTag) {
        self.listed.overheard_want(cx, interface, record);
        self.amendments.overheard_want(cx, interface, record);
        self.begun.overheard_want(cx, interface, record);
    }

    /// Call for each true piece that is new, and does not complete its record.
    pub fn progressed(
        &mut self,
        cx: &mut Context,
        interface: &mut Interface,
        sender: BoatId,
        record: RecordTag,
    ) {
        self.listed.abandon(record);
        self.amendments.abandon(record);
        self.begun.progressed(cx, interface, sender, record);
    }

    pub fn deadline(&self) -> Time {
        self.begun.deadline().min(self.amendments.deadline()).min(self.listed.deadline())
    }

    pub fn poll(&mut self, cx: &mut Context, interface: &mut Interface, partials: &Partials) {
        self.begun.poll(cx, interface, Class::WantRest, partials);
        self.amendments.poll(cx, interface, Class::Want, partials);
        self.listed.poll(cx, interface, Class::Want, partials);
    }
}

#[derive(Default)]
pub(super) struct Fetches<const PLACES: usize> {
    open: BTreeMap<RecordTag, Fetch>,
    /// When to poll next, which is no later than any fetch is due.
    ask_at: Option<Time>,
}

struct Fetch {
    provider: BoatId,
    ask_at: Time,
    tries: u8,
    deferrals: u8,
}

impl<const PLACES: usize> Fetches<PLACES> {
    fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    fn abandon(&mut self, record: RecordTag) {
        self.open.remove(&record);
    }

    /// Starts or updates the fetch of a record that `provider` has listed. Returns whether there was a place for it.
    pub fn offered(
        &mut self,
        cx: &mut Context,
        interface: &mut Interface,
        provider: BoatId,
        record: RecordTag,
    ) -> bool {
        let Some(fetch) = self.entry(cx, interface, provider, record) else { return false };
        if fetch.tries > 0 {
            fetch.provider = provider;
        }
        true
    }

    /// Someone else asked, and the answer may reach us too.
    fn overheard_want(&mut self, cx: &mut Context, interface: &Interface, record: RecordTag) {
        if let Some(fetch) = self.open.get_mut(&record).filter(|fetch| fetch.deferrals < DEFERRALS) {
            fetch.deferrals += 1;
            fetch.ask_at =
                cx.between(timers::WANT_JITTER, timers::WANT_TIMEOUT + interface.egress.spacing(cx.now));
            self.ask_at = self.ask_at.min(Some(fetch.ask_at));
        }
    }

    /// `sender` has sent a true piece that was not here, and more are probably on their way.
    fn progressed(&mut self, cx: &mut Context, interface: &mut Interface, sender: BoatId, record: RecordTag) {
        if let Some(fetch) = self.entry(cx, interface, sender, record) {
            let ask_at = cx.between(
                timers::WANT_JITTER / 2,
                timers::WANT_TIMEOUT / 2 + interface.egress.spacing(cx.now),
            );
            *fetch = Fetch { provider: sender, ask_at, tries: 0, deferrals: 0 };
        }
    }

    fn deadline(&self) -> Time {
        self.ask_at.unwrap_or(Time::NEVER)
    }

    fn poll(&mut self, cx: &mut Context, interface: &mut Interface, class: Class, partials: &Partials) {
        if cx.now < self.deadline() {
            return;
        }
        let due = self.open.iter().filter(|(_, fetch)| cx.now >= fetch.ask_at);
        let mut due: Vec<_> = due.map(|(&record, fetch)| (record, self.places_of(fetch.provider))).collect();
        cx.rng.shuffle(&mut due);
        due.sort_by_key(|&(_, places)| places);
        for (record, _) in due {
            let fetch = self.open.get_mut(&record).expect("it is due");
            if interface.egress.is_ready(cx.now, class) {
                let have = partials.held(record);
                let to =
                    Some(fetch.provider).filter(|_| have.is_empty() || fetch.tries < SAME_PROVIDER_TRIES);
                interface.send(
                    cx,
                    class,
                    to,
                    &[Message::WantRecord { from: to.unwrap_or(cx.id), record, have }],
                );
            }
            fetch.ask_at =
                ask_between(cx, interface, timers::WANT_TIMEOUT, timers::WANT_TIMEOUT + timers::WANT_JITTER);
            fetch.tries += 1;
            fetch.deferrals = 0;
        }
        self.open.retain(|_, fetch| fetch.tries <= TRIES);
        self.ask_at = self.open.values().map(|fetch| fetch.ask_at).min();
    }

    fn places_of(&self, provider: BoatId) -> usize {
        self.open.values().filter(|fetch| fetch.provider == provider).count()
    }

    fn entry(
        &mut self,
        cx: &mut Context,
        interface: &mut Interface,
        provider: BoatId,
        record: RecordTag,
    ) -> Option<&mut Fetch> {
        if self.open.len() >= PLACES && !self.open.contains_key(&record) {
            let own = Some(self.places_of(provider)).filter(|own| own * 2 < PLACES)?;
            let crowding = |(&tag, fetch): (&RecordTag, &Fetch)| {
                (self.places_of(fetch.provider), fetch.tries, cx.rng.u16(..), tag)
            };
            let (places, .., tag) = self.open.iter().map(crowding).max()?;
            if places <= own {
                return None;
            }
            self.open.remove(&tag);
        }
        self.ask_at = Some(cx.now);
        Some(self.open.entry(record).or_insert_with(|| Fetch {
            provider,
            ask_at: ask_between(cx, interface, Duration::ZERO, timers::WANT_JITTER),
            tries: 0,
            deferrals: 0,
        }))
    }
}

/// A random moment in that span, or in the next control slot if that is later.
fn ask_between(cx: &mut Context, interface: &mut Interface, least: Duration, most: Duration) -> Time {
    cx.between(least, most + interface.egress.spacing(cx.now)).max(interface.egress.next_slot(cx.now, false))
}
