//! Brings a model across boats that have no use for it.
//!
//! Deltas go to every boat, but a model only to those that are to run it. So a boat whose deltas are gone starts a
//! search, which spreads until it meets stations that have the model or can build it. Their distance spreads back.
//! The boat asks the neighbour that is nearest to one, its guide, which fetches the model as a favour, and so asks
//! its own guide. Only the boats along that one way ever do.
//!
//! Invariants:
//! - Only a station that needs the model for itself keeps a search alive, so boats cannot sustain one in a loop.
//! - Whatever it is told, a station keeps two models for others at most, and only of live releases.

use std::{collections::BTreeMap, time::Duration};

use driftnet_base::{Promises, Recent, Time, Trickle, UNREACHABLE, seconds};
use driftnet_release::{BoatId, Part, Release, Version};

use super::builder::Plan;
use crate::{
    ledger::Ledger,
    link::{Class, Link},
    wire::{Lead, Message, StreamId},
};

const SHORTEST_GAP: Duration = seconds(2);
const LONGEST_GAP: Duration = seconds(16);
/// A neighbour's word holds for about nine of the longest gaps.
const WORD_HOLDS: Duration = seconds(110);
/// Each hop takes a gap or two to pass on that a search is still alive, so this carries it some thirty.
const LASTS: Duration = seconds(600);
/// A guide is doubted if for this long it claims to have the model and no block comes, or does not say that it is
/// being asked. One further off may rightly be slow. Any other way is then preferred, for a while.
const PATIENCE: Duration = seconds(180);
/// But a liar can say for ever that it is being asked, so on idle air that excuses it only for so long. A hop is
/// given time for a block on a bad radio, and so the boat beside the liar is the first to look elsewhere.
const EXCUSE_LASTS: Duration = seconds(120);
const EXCUSE_A_HOP: Duration = seconds(30);
const DOUBT_LASTS: Duration = seconds(900);
/// For each of the models that have all been asked for in vain.
const TURN: Duration = seconds(180);
/// Each takes a model's room on the disk.
const MAX_FAVOURS: usize = 2;
/// One that is crowded out soon asks again.
const MAX_ASKERS: usize = 8;
/// In one message: under 1,000 bytes.
const MAX_LEADS: usize = 64;

pub(crate) struct Search {
    trails: BTreeMap<(Version, StreamId), Trail>,
    trickle: Trickle,
}

/// The search for one model.
struct Trail {
    release: Release,
    ends_at: Time,
    at_hand: bool,
    guide: Option<Guide>,
    /// The guides that were asked for the model and did not bring it.
    promises: Promises,
    /// Whether a guide has been doubted on idle air since a block last came.
    in_vain: bool,
    /// While we ask for it: when the guide last gave a good sign, and how many blocks were lacking.
    asking: Option<(Time, usize)>,
    /// Since when we have been asking, and nothing at all has come.
    idle_since: Time,
    /// The neighbours that ask it of us, and when each last said so.
    askers: Recent<(BoatId, Time), MAX_ASKERS>,
    asked_at: Time,
    /// A favour is kept for as long as the search is heard of, since another boat may come to ask.
    kept_until: Time,
}

#[derive(Clone, Copy)]
struct Guide {
    boat: BoatId,
    hops: u8,
    /// Its own guide.
    via: Option<BoatId>,
    heard_at: Time,
}

impl Default for Search {
    fn default() -> Self {
        Self { trails: BTreeMap::new(), trickle: Trickle::new(SHORTEST_GAP, LONGEST_GAP, u32::MAX) }
    }
}

impl Search {
    /// How far away the model is said to be, if it has been found.
    pub fn hops_to(&self, release: &Release) -> Option<u8> {
        Some(self.trails.get(&key(release))?.guide?.hops + 1)
    }

    /// Whether it was said to be found, and asking for it has brought nothing.
    pub fn is_in_vain(&self, release: &Release) -> bool {
        self.trails.get(&key(release)).is_some_and(|trail| trail.in_vain)
    }

    /// Two at most of these `models`, which come best first. A liar may be all that has the best, so each that is
    /// asked for in vain brings in the next, and stays a while to try another guide. After the last they take turns.
    pub fn worth_asking_for<'a>(
        &self,
        now: Time,
        models: impl Iterator<Item = &'a Release>,
    ) -> Vec<&'a Release> {
        let found: Vec<_> = models.filter(|model| self.hops_to(model).is_some()).collect();
        let turn = (now.0 / TURN.as_micros() as u64) as usize % found.len().max(1);
        let next = found.iter().position(|model| !self.is_in_vain(model)).unwrap_or(turn);
        found.into_iter().take(next + 1).skip(next.saturating_sub(1)).collect()
    }

    /// The models to get for neighbours, newest first. All go by that order, so two favours never wait for each other.
    pub fn favours(&self, now: Time) -> impl Iterator<Item = &Release> {
        let asked = self.trails.values().rev().filter(move |trail| trail.is_asked(now));
        asked.take(MAX_FAVOURS).map(|trail| &trail.release)
    }

    /// The favours, and as far as there is room those that were last asked for, and may be again.
    pub fn kept(&self, now: Time) -> impl Iterator<Item = &Release> {
        let mut lapsed: Vec<_> =
            self.trails.values().filter(|t| now < t.kept_until && !t.is_asked(now)).collect();
        lapsed.sort_by_key(|trail| trail.asked_at);
        self.favours(now).chain(lapsed.into_iter().rev().map(|trail| &trail.release)).take(MAX_FAVOURS)
    }

    /// Any chunk has come, so a guide that has yet to bring its model may only be busy.
    pub fn handle_fetched(&mut self, now: Time) {
        self.trails.values_mut().for_each(|trail| trail.idle_since = now);
    }

    pub fn handle(&mut self, link: &mut Link, ledger: &Ledger, sender: BoatId, message: &Message) {
        let Message::Search(leads) = message else { return };
        for release in ledger.live() {
            let Some(lead) = leads.iter().find(|lead| lead.model == key(release).1) else { continue };
            // Less a second, for the time that the frame took.
            let lasts = seconds(lead.lasts_s.saturating_sub(1).into()).min(LASTS);
            self.prolong(link, release, lasts);
            if self.trails.get_mut(&key(release)).is_some_and(|trail| trail.hear(link, sender, lead)) {
                self.trickle.disagree(link.now, &mut link.rng);
            }
        }
    }

    /// Call every second or so, with what the builder now needs.
    pub fn review(
        &mut self,
        link: &mut Link,
        ledger: &Ledger,
        plan: &Plan,
        at_hand: impl Fn(&Release) -> bool,
    ) {
        plan.sought.iter().for_each(|release| self.prolong(link, release, LASTS));
        self.trails.retain(|_, trail| link.now < trail.ends_at && !ledger.is_rolled_back(&trail.release));
        for trail in self.trails.values_mut() {
            let want =
                plan.wants.iter().find(|want| want.part != Part::Delta && want.release == trail.release);
            if trail.review(link.now, at_hand(&trail.release), want.map(|want| want.chunks.len())) {
                self.trickle.disagree(link.now, &mut link.rng);
            }
        }
        if self.trickle.poll(link.now, &mut link.rng)
            && !self.trails.is_empty()
            && link.egress.is_ready(link.now, Class::Search)
        {
            let leads =
                self.trails.values().rev().take(MAX_LEADS).map(|trail| trail.lead(link.now)).collect();
            link.send(Class::Search, None, &[Message::Search(leads)]);
        }
    }

    fn prolong(&mut self, link: &mut Link, release: &Release, lasts: Duration) {
        if let Some(trail) = self.trails.get_mut(&key(release)) {
            trail.ends_at = trail.ends_at.max(link.now + lasts);
        } else if !lasts.is_zero() {
            self.trails.insert(key(release), Trail::new(release, link.now + lasts));
            self.trickle.disagree(link.now, &mut link.rng);
        }
    }
}

impl Trail {
    fn new(release: &Release, ends_at: Time) -> Self {
        Self {
            release: release.clone(),
            ends_at,
            at_hand: false,
            guide: None,
            promises: Promises::default(),
            in_vain: false,
            asking: None,
            idle_since: Time::default(),
            askers: Recent::default(),
            asked_at: Time::default(),
            kept_until: Time::default(),
        }
    }

    /// Returns whether the neighbours should hear of it soon.
    fn hear(&mut self, link: &Link, sender: BoatId, lead: &Lead) -> bool {
        let before = self.news();
        let through_us = lead.guide == Some(link.id);
        self.askers.retain(|&(asker, _)| asker != sender);
        if through_us && lead.asks {
            self.askers.push((sender, link.now));
            self.asked_at = link.now;
        }
        if through_us && lead.asks || lead.lasts_s > 0 && link.now < self.kept_until {
            self.kept_until = link.now + WORD_HOLDS;
        }
        let offer = lead.hops.filter(|&hops| hops < UNREACHABLE && !through_us);
        let offer = offer.map(|hops| Guide { boat: sender, hops, via: lead.guide, heard_at: link.now });
        let others = self.guide.filter(|guide| guide.boat != sender);
        let doubts = |boat| !self.promises.is_clean(link.now, boat);
        // Every count changes as each relay finishes. A guide that is at work gives way only to one twice as near.
        let is_at_work = |guide: &Guide| self.asking.is_some() && guide.boat != sender;
        let hops = |guide: &Guide| if is_at_work(guide) { guide.hops.div_ceil(2) } else { guide.hops };
        let rank = |guide: &Guide| (doubts(guide.boat), guide.via.is_some_and(doubts), hops(guide));
        self.guide = others.into_iter().chain(offer).min_by_key(rank);
        let is_excused = |guide: Guide| {
            let excuse_lasts = link.radio.patience(EXCUSE_LASTS + EXCUSE_A_HOP * guide.hops.into());
            guide.boat == sender && guide.hops > 0 && link.now - self.idle_since < excuse_lasts
        };
        if lead.is_asked && self.guide.is_some_and(is_excused) {
            self.asking = self.asking.map(|(_, lacking)| (link.now, lacking));
        }
        self.news() != before
    }

    /// Returns the same. `lacking` counts the blocks that are being fetched, if any are.
    fn review(&mut self, now: Time, at_hand: bool, lacking: Option<usize>) -> bool {
        let before = self.news();
        self.at_hand = at_hand;
        self.guide.take_if(|guide| now - guide.heard_at > WORD_HOLDS);
        // Boats that avoid their only way to a model guide each other in a circle, and their counts rise.
        if self.guide.is_some_and(|guide| guide.hops > UNREACHABLE / 2) {
            self.promises = Promises::default();
        }
        self.in_vain &= self.asking.zip(lacking).is_none_or(|((_, lacked), lacking)| lacking >= lacked);
        let unchanged = self.asking.filter(|&(_, lacked)| Some(lacked) == lacking);
        if unchanged.is_none() {
            self.idle_since = now;
        }
        self.asking = self.guide.and(unchanged.or(lacking.map(|lacking| (now, lacking))));
        if self.asking.take_if(|(since, _)| now - *since > PATIENCE).is_some() {
            self.guide.inspect(|guide| self.promises.broken(now, guide.boat, 1.0, DOUBT_LASTS));
            self.in_vain |= now - self.idle_since > PATIENCE;
        }
        // The blocks themselves drown most frames, and a favour that lapsed would lose those fetched for it.
        self.news() != before || self.asking.is_some() || self.is_asked(now)
    }

    fn is_asked(&self, now: Time) -> bool {
        self.askers.iter().any(|&(_, asked_at)| now - asked_at < WORD_HOLDS)
    }

    /// What our lead says, but for what depends on the time.
    fn news(&self) -> Lead {
        self.lead(Time::NEVER)
    }

    /// A station that has the model at hand carries the search no further.
    fn lead(&self, now: Time) -> Lead {
        let guide = self.guide.filter(|_| !self.at_hand);
        Lead {
            model: key(&self.release).1,
            lasts_s: if self.at_hand { 0 } else { (self.ends_at - now).as_secs() as u16 },
            hops: if self.at_hand { Some(0) } else { guide.map(|guide| guide.hops + 1) },
            guide: guide.map(|guide| guide.boat),
            asks: self.asking.is_some(),
            is_asked: self.is_asked(now),
        }
    }
}

fn key(release: &Release) -> (Version, StreamId) {
    (release.version, crate::wire::stream_id(release.id(), Part::Model))
}
