//! Brings a model across boats that have no use for it.
//!
//! Deltas go to every boat, but a model only to those that are to run it. So a boat whose deltas are gone starts a
//! search, which spreads until it meets stations that have the model or can build it. Their distance spreads back in
//! route adverts. The boat asks its next hop, which fetches the model as a proxy, and so asks its own next hop. Only
//! the boats along that one route ever fetch it. `route.rs` keeps the route to one model.
//!
//! Invariants:
//! - Only a station that needs the model for itself keeps a search alive, so boats cannot sustain one in a loop.
//! - Whatever it is told, a station keeps two models for others at most, and only of live releases.

mod route;
mod timers;

use std::{collections::BTreeMap, time::Duration};

use driftnet_base::{Promises, Time, Trickle, seconds};
use driftnet_release::{BoatId, Part, Release, Version};

use self::route::{AtHand, Route};
use super::{Installed, builder::BuildPlan};
use crate::{
    air::{Class, Interfaces, Turn, Turns},
    context::Context,
    ledger::Ledger,
    wire::{Message, RouteAdvert, StreamId, stream_id},
};

/// Bytes in a usual frame of route adverts, most of them its proof.
const USUAL_FRAME: usize = 220;
/// Each proxy fetch takes a model's room on the disk.
const MAX_PROXY_FETCHES: usize = 2;
/// This many route adverts take under 1,000 bytes.
const MAX_ADVERTS: usize = 64;
/// Neighbours can make a station take part in this many searches, however many releases a thief has signed.
const MAX_ROUTES: usize = 2 * MAX_ADVERTS;

pub(crate) struct Search {
    routes: BTreeMap<(Version, StreamId), Route>,
    /// A neighbour that brought nothing of one model is avoided for all.
    promises: Promises,
    trickle: Trickle,
    turns: Turns,
}

impl Default for Search {
    fn default() -> Self {
        Self {
            routes: BTreeMap::new(),
            promises: Promises::default(),
            trickle: Trickle::new(timers::MIN_ADVERT_INTERVAL, timers::MAX_ADVERT_INTERVAL, u32::MAX),
            turns: Turns::default(),
        }
    }
}

impl Search {
    /// How far away the model is said to be, if it has been found.
    pub fn hops_to(&self, release: &Release) -> Option<u8> {
        self.routes.get(&key(release))?.hops()
    }

    /// Whether the model was said to be found, and asking for it has brought nothing.
    pub fn is_in_vain(&self, release: &Release) -> bool {
        self.routes.get(&key(release)).is_some_and(|route| route.in_vain)
    }

    /// Whether the model has been found, and not asked for in vain.
    pub fn is_promised(&self, release: &Release) -> bool {
        self.hops_to(release).is_some() && !self.is_in_vain(release)
    }

    /// Which of these `models`, best first, to ask for. Only a liar may have the best. So it is the first that has not
    /// been asked for in vain, and also the one before that, which another next hop may yet bring. If all have been in
    /// vain, they take turns.
    pub fn worth_asking_for<'a>(
        &self,
        now: Time,
        models: impl Iterator<Item = &'a Release>,
    ) -> Vec<&'a Release> {
        let found: Vec<_> = models.filter(|model| self.hops_to(model).is_some()).collect();
        let turn = (now.0 / timers::MODEL_TURN.as_micros() as u64) as usize % found.len().max(1);
        let next = found.iter().position(|model| !self.is_in_vain(model)).unwrap_or(turn);
        found.into_iter().take(next + 1).skip(next.saturating_sub(1)).collect()
    }

    /// The models to fetch for neighbours, newest first. All boats use that order, so no two wait for each other.
    pub fn proxy_fetches(&self) -> impl Iterator<Item = &Release> {
        let asked = self.routes.values().rev().filter(|route| route.is_asked());
        asked.take(MAX_PROXY_FETCHES).map(|route| &route.release)
    }

    /// The models to keep for neighbours: those that they ask for, and if there is room those that they last asked for.
    pub fn kept(&self, now: Time) -> impl Iterator<Item = &Release> {
        let mut lapsed: Vec<_> =
            self.routes.values().filter(|it| now < it.kept_until && !it.is_asked()).collect();
        lapsed.sort_by_key(|route| route.asked_at);
        self.proxy_fetches()
            .chain(lapsed.into_iter().rev().map(|route| &route.release))
            .take(MAX_PROXY_FETCHES)
    }

    /// Call when any chunk has come. A next hop that has yet to bring its model may then only be busy.
    pub fn handle_fetched(&mut self) {
        self.routes.values_mut().for_each(Route::wait_afresh);
    }

    /// The adverts must be proven to be the sender's: a next hop that brings nothing is given up by its name.
    pub fn handle(
        &mut self,
        cx: &mut Context,
        interfaces: &Interfaces,
        ledger: &Ledger,
        sender: BoatId,
        adverts: &[RouteAdvert],
    ) {
        let named = adverts.iter().rev().filter_map(|it| Some((ledger.live_model(it.model)?, it)));
        // Each model counts once, the newest first.
        let named: BTreeMap<_, _> =
            named.map(|(release, advert)| (key(release), (release, advert))).collect();
        for (release, advert) in named.into_values().rev() {
            if self.routes.len() >= MAX_ROUTES && !self.routes.contains_key(&key(release)) {
                continue;
            }
            // A second is taken off, for the time that the frame took.
            self.prolong(
                cx,
                interfaces,
                release,
                seconds(advert.lasts_s.saturating_sub(1).into()).min(timers::SEARCH_LIFETIME),
            );
            if self
                .routes
                .get_mut(&key(release))
                .is_some_and(|route| route.hear(cx, interfaces, &mut self.promises, sender, advert))
            {
                self.trickle.disagree(cx.now, &mut cx.rng);
            }
        }
    }

    /// Call every second or so, with what the builder now needs.
    pub fn review(
        &mut self,
        cx: &mut Context,
        interfaces: &mut Interfaces,
        ledger: &Ledger,
        plan: &BuildPlan,
        installed: &Installed,
        is_at_hand: impl Fn(&Release) -> bool,
    ) {
        plan.sought.iter().for_each(|release| self.prolong(cx, interfaces, release, timers::SEARCH_LIFETIME));
        self.routes.retain(|_, route| cx.now < route.ends_at && !ledger.is_rolled_back(&route.release));
        for route in self.routes.values_mut() {
            // The fleet has forgotten it, so no other boat will come to ask.
            if !ledger.is_recent(route.release.version) {
                route.kept_until = cx.now;
            }
            let want =
                plan.wants.iter().find(|want| want.part != Part::Delta && want.release == route.release);
            let how = if installed.has(&route.release) { AtHand::Built } else { AtHand::ToBeBuiltBy(cx.id) };
            let at_hand = is_at_hand(&route.release).then_some(how);
            if route.review(cx, interfaces, &mut self.promises, at_hand, want.map(|want| want.chunks.len())) {
                self.trickle.disagree(cx.now, &mut cx.rng);
            }
        }
        if self.trickle.poll(cx.now, &mut cx.rng) && !self.routes.is_empty() {
            for interface in interfaces.iter().filter(|it| it.egress.is_ready(cx.now, Class::Search)) {
                self.turns.on(interface).get_or_insert_default();
            }
            self.poll(cx, interfaces);
        }
    }

    pub fn deadline(&self) -> Time {
        self.turns.deadline()
    }

    /// Sends the adverts, on each radio where their turn has come.
    pub fn poll(&mut self, cx: &mut Context, interfaces: &mut Interfaces) {
        for interface in interfaces.iter_mut() {
            if self.turns.take(cx, interface, Class::Search) && !self.routes.is_empty() {
                interface.send(cx, Class::Search, None, &[Message::Search(self.adverts(cx.now))]);
            }
        }
    }

    pub fn adverts(&self, now: Time) -> Vec<RouteAdvert> {
        self.routes.values().rev().take(MAX_ADVERTS).map(|route| route.advert(now)).collect()
    }

    fn prolong(&mut self, cx: &mut Context, interfaces: &Interfaces, release: &Release, lasts: Duration) {
        if let Some(route) = self.routes.get_mut(&key(release)) {
            route.ends_at = route.ends_at.max(cx.now + lasts);
        } else if !lasts.is_zero() {
            // A crowd hears of a search in one frame, so its first adverts must be as far apart as its later ones.
            for interface in interfaces.iter().filter(|_| self.routes.is_empty()) {
                let spread = interface
                    .egress
                    .period(cx.now, Class::Search, USUAL_FRAME)
                    .min(timers::MAX_FIRST_ADVERT_DELAY);
                *self.turns.on(interface) = Some(Turn::after(cx.between(Duration::ZERO, spread)));
            }
            self.routes.insert(key(release), Route::new(release, cx.now + lasts));
            self.trickle.disagree(cx.now, &mut cx.rng);
        }
    }
}

fn key(release: &Release) -> (Version, StreamId) {
    (release.version, stream_id(release.id(), Part::Model))
}
