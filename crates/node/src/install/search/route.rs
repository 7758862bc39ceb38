//! The route to one model: which neighbour to ask for it, and which neighbours ask this boat.
//!
//! A route advert is only a neighbour's word. So a next hop that brings nothing fails its promise check, and any other
//! route is then preferred for a while. That must seldom befall an honest one: where it is the only way, every other route
//! leads back to this boat, and brings nothing.

use std::time::Duration;

use driftnet_base::{Promises, Recent, Time, UNREACHABLE, backoff};
use driftnet_release::{BoatId, Part, Release};

use super::{USUAL_FRAME, timers};
use crate::{
    air::{Class, Interfaces},
    context::Context,
    wire::{RouteAdvert, stream_id},
};

/// A route through a neighbour that has broken a promise is advertised as at least this long, which few true routes
/// are. Otherwise the boats on a true route would go on pointing at this one, and never offer their own.
const AVOIDED_HOPS: u8 = 16;
/// The weight of a neighbour's advert of [`AVOIDED_HOPS`] against this boat's own next hop. Without it, each of a
/// liar's neighbours in turn would take minutes to find the liar out. The advert may be a lie too, so it weighs less
/// than a broken promise.
const HEARSAY: f64 = 0.5;
/// A route this long may be this boat's own advert of [`AVOIDED_HOPS`], come back round a loop in which the counts keep
/// rising. So it counts as one broken promise, and as another for every [`HOPS_TO_A_STRIKE`] further hops.
const CIRCLE_HOPS: u8 = AVOIDED_HOPS + 2;
const HOPS_TO_A_STRIKE: f64 = 4.0;
/// An asker that is crowded out soon asks again.
const MAX_ASKERS: usize = 8;

pub(super) struct Route {
    pub release: Release,
    pub ends_at: Time,
    at_hand: Option<AtHand>,
    next_hop: Option<NextHop>,
    /// Whether the next hop is used only for want of another.
    is_doubted: bool,
    hold_down_until: Time,
    broken_promises: u32,
    /// Whether asking has brought nothing for long, since a block last came.
    pub in_vain: bool,
    /// While this boat asks for the model: when that was last reviewed, and how many blocks were lacking.
    asking: Option<(Time, usize)>,
    wait: AskingTime,
    /// The neighbours that ask this boat for it, and when each last said so.
    askers: Recent<(BoatId, Time), MAX_ASKERS>,
    pub asked_at: Time,
    /// A model that was fetched for others is kept while the search is heard of, since another boat may come to ask.
    pub kept_until: Time,
}

/// A station that needs nothing more from the air for a model.
#[derive(Clone, Copy)]
pub(super) enum AtHand {
    Built,
    /// Building counts as a hop, and the station names itself as its next.
    ToBeBuiltBy(BoatId),
}

/// The time spent asking since any chunk came. It only pauses with the asking, or a boat that wavers between two models
/// would never find either in vain.
#[derive(Default)]
struct AskingTime {
    length: Duration,
    /// What `length` was when a promise was last broken, and when the next hop was last excused or given up.
    at_break: Duration,
    at_excuse: Duration,
}

#[derive(Clone, Copy)]
struct NextHop {
    boat: BoatId,
    hops: u8,
    /// The neighbour's own next hop.
    via: Option<BoatId>,
    heard_at: Time,
}

impl NextHop {
    /// What the hop count says against the rest of the route, in units of [`HEARSAY`].
    fn strikes_beyond(&self) -> u32 {
        let beyond = self.hops.checked_sub(CIRCLE_HOPS);
        beyond.map_or(0, |hops| ((1.0 + f64::from(hops) / HOPS_TO_A_STRIKE) / HEARSAY) as u32)
    }
}

impl Route {
    pub fn new(release: &Release, ends_at: Time) -> Self {
        Self {
            release: release.clone(),
            ends_at,
            at_hand: None,
            next_hop: None,
            is_doubted: false,
            hold_down_until: Time::default(),
            broken_promises: 0,
            in_vain: false,
            asking: None,
            wait: AskingTime::default(),
            askers: Recent::default(),
            asked_at: Time::default(),
            kept_until: Time::default(),
        }
    }

    pub fn hops(&self) -> Option<u8> {
        self.next_hop.map(|next| next.hops + 1)
    }

    /// Takes in a neighbour's advert. Returns whether this boat's own should go soon.
    pub fn hear(
        &mut self,
        cx: &Context,
        interfaces: &Interfaces,
        promises: &mut Promises,
        sender: BoatId,
        advert: &RouteAdvert,
    ) -> bool {
        let (now, before) = (cx.now, self.news());
        let through_us = advert.next_hop == Some(cx.id);
        self.askers.retain(|&(asker, _)| asker != sender);
        if through_us && advert.asks {
            self.askers.push((sender, now));
            self.asked_at = now;
        }
        if through_us && advert.asks || advert.lasts_s > 0 && now < self.kept_until {
            self.kept_until = now + timers::ADVERT_LIFETIME;
        }
        let is_accused = |next: &NextHop| {
            advert.next_hop == Some(next.boat)
                && advert.hops == Some(AVOIDED_HOPS)
                && next.hops + 1 < AVOIDED_HOPS
        };
        if let Some(next) = self.next_hop.filter(|next| is_accused(next) && promises.is_clean(now, next.boat))
        {
            promises.broken(now, next.boat, HEARSAY, timers::STRIKE_LIFETIME);
        }
        self.doubt(now, promises);
        let present = self.next_hop.filter(|next| next.boat != sender);
        let through_the_accused =
            now < self.hold_down_until && present.is_some_and(|next| advert.next_hop == Some(next.boat));
        let offer = advert.hops.filter(|&hops| hops < UNREACHABLE && !through_us && !through_the_accused);
        let offer = offer.map(|hops| NextHop { boat: sender, hops, via: advert.next_hop, heard_at: now });
        // The boats on the way to a liar break promises too, so it is the count that tells them from it.
        let strikes = |boat| (promises.strikes(now, boat) / HEARSAY) as u32;
        // Every count changes as each relay finishes. So a next hop that is at work gives way only to one twice as near.
        let is_at_work = |next: &NextHop| self.asking.is_some() && next.boat != sender;
        let hops = |next: &NextHop| if is_at_work(next) { next.hops.div_ceil(2) } else { next.hops };
        let rank = |next: &NextHop| {
            (strikes(next.boat) + next.strikes_beyond(), next.via.map_or(0, strikes), hops(next))
        };
        self.next_hop = present.into_iter().chain(offer).min_by_key(rank);
        self.doubt(now, promises);
        if let Some(next) =
            self.next_hop.filter(|next| advert.is_asked && next.boat == sender && next.hops > 0)
        {
            let is_building = next.via == Some(next.boat);
            self.excuse(
                interfaces,
                if is_building {
                    timers::BUILD_GRACE
                } else {
                    timers::FETCH_GRACE + timers::FETCH_GRACE_PER_HOP * next.hops.into()
                },
            );
        }
        self.news() != before
    }

    /// Returns whether this boat's advert should go soon. `lacking` counts the blocks that are being fetched, if any are.
    pub fn review(
        &mut self,
        cx: &Context,
        interfaces: &Interfaces,
        promises: &mut Promises,
        at_hand: Option<AtHand>,
        lacking: Option<usize>,
    ) -> bool {
        let (now, before) = (cx.now, self.news());
        self.at_hand = at_hand;
        self.next_hop.take_if(|next| !still_stands(cx, interfaces, next.boat, next.heard_at));
        self.askers.retain(|&(asker, asked_at)| still_stands(cx, interfaces, asker, asked_at));
        // Boats that avoid their only route to a model point at each other in a circle, and their counts rise.
        if self.next_hop.is_some_and(|next| next.hops > UNREACHABLE / 2) {
            *promises = Promises::default();
        }
        if self.asking.zip(lacking).is_some_and(|((_, lacked), lacking)| lacking < lacked) {
            self.in_vain = false;
            self.next_hop.iter().for_each(|next| promises.kept(next.boat));
        }
        if interfaces.iter().any(|it| it.symbols_within(cx, timers::AIR_BUSY_WINDOW)) {
            self.excuse(interfaces, timers::BUILD_GRACE);
        }
        self.wait.length += self.asking.map_or(Duration::ZERO, |(reviewed_at, _)| now - reviewed_at);
        self.asking = self.next_hop.and(lacking).map(|lacking| (now, lacking));
        let AskingTime { length, at_break, at_excuse } = self.wait;
        if let Some(next) = self
            .next_hop
            .filter(|_| length - at_excuse > interfaces.homeward().radio.stretched(self.chunk_timeout()))
        {
            promises.broken(now, next.boat, 1.0, timers::STRIKE_LIFETIME);
            self.broken_promises += 1;
            self.wait = AskingTime { length, at_break: length, at_excuse: length };
        }
        self.doubt(now, promises);
        let is_refused = self
            .next_hop
            .is_some_and(|next| next.hops == 0 && now - next.heard_at < timers::MAX_ADVERT_INTERVAL);
        let timeout = interfaces.homeward().radio.stretched(if is_refused {
            timers::REFUSAL_TIMEOUT
        } else {
            timers::MODEL_TIMEOUT
        });
        self.in_vain |= !at_break.is_zero() && length > timeout;
        // The blocks themselves drown most frames, and a proxy fetch that lapsed would lose those that it has.
        self.news() != before || self.asking.is_some() || self.is_asked()
    }

    /// The wait so far is not held against the next hop, unless it would then have more than is `allowed`.
    fn excuse(&mut self, interfaces: &Interfaces, allowed: Duration) {
        if self.wait.length - self.wait.at_break
            < interfaces.homeward().radio.stretched(allowed.saturating_sub(self.chunk_timeout()))
        {
            self.wait.at_excuse = self.wait.length;
        }
    }

    fn doubt(&mut self, now: Time, promises: &Promises) {
        let is_avoided = |boat| !promises.is_clean(now, boat);
        if !self.is_doubted && self.next_hop.is_some_and(|next| is_avoided(next.boat)) {
            self.hold_down_until = now + timers::HOLD_DOWN;
        }
        self.is_doubted =
            self.next_hop.is_some_and(|next| is_avoided(next.boat) || next.via.is_some_and(is_avoided));
    }

    fn chunk_timeout(&self) -> Duration {
        backoff(timers::MIN_CHUNK_TIMEOUT, self.broken_promises, timers::MAX_CHUNK_TIMEOUT)
    }

    pub fn wait_afresh(&mut self) {
        self.wait = AskingTime::default();
    }

    pub fn is_asked(&self) -> bool {
        !self.askers.is_empty()
    }

    /// This boat's advert, without the part that depends on the time.
    fn news(&self) -> RouteAdvert {
        self.advert(Time::NEVER)
    }

    /// A station that has the model at hand carries the search no further.
    pub fn advert(&self, now: Time) -> RouteAdvert {
        let (hops, next_hop) = match self.at_hand {
            Some(AtHand::Built) => (Some(0), None),
            Some(AtHand::ToBeBuiltBy(us)) => (Some(1), Some(us)),
            None if self.is_doubted => {
                (self.hops().max(Some(AVOIDED_HOPS)), self.next_hop.map(|next| next.boat))
            }
            None => (self.hops(), self.next_hop.map(|next| next.boat)),
        };
        RouteAdvert {
            model: stream_id(self.release.id(), Part::Model),
            lasts_s: if self.at_hand.is_some() { 0 } else { (self.ends_at - now).as_secs() as u16 },
            hops,
            next_hop,
            asks: self.asking.is_some(),
            is_asked: self.is_asked(),
        }
    }
}

/// Whether a neighbour's last advert is still believed. In a crowd or on a slow radio the next can be minutes away, and each
/// new proxy begins again at the first block. So it stands while its sender is a neighbour, or until nine should have come.
fn still_stands(cx: &Context, interfaces: &Interfaces, boat: BoatId, heard_at: Time) -> bool {
    let nine_come_in = interfaces.homeward().egress.period(cx.now, Class::Search, USUAL_FRAME) * 9;
    cx.now - heard_at < nine_come_in.clamp(timers::ADVERT_LIFETIME, timers::SEARCH_LIFETIME)
        || interfaces.neighbour(boat).is_some()
}
