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

use driftnet_release::{BoatId, Part, Release, Version};

use super::builder::Plan;
use crate::{
    Ledger, Time,
    io::Io,
    time::seconds,
    trickle::Trickle,
    wire::{Lead, Message, StreamId},
};

const SHORTEST_GAP: Duration = seconds(2);
const LONGEST_GAP: Duration = seconds(16);
/// A neighbour's word holds for a dozen of the longest gaps.
const WORD_HOLDS: Duration = seconds(150);
/// Each hop takes a gap or two to pass on that a search is still alive, so this carries it some thirty.
const LASTS: Duration = seconds(600);
/// Boats that have lost their way to a model guide each other in a circle, counting up to this.
const MAX_HOPS: u8 = 64;
/// A guide is doubted if for this long it claims to have the model and no block comes, or does not say that it is
/// being asked. One further off may rightly be slow. Any other way is then preferred, for a while.
const PATIENCE: Duration = seconds(180);
const DOUBT_LASTS: Duration = seconds(900);
/// Each takes a model's room on the disk.
const MAX_FAVOURS: usize = 2;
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
    /// A guide that is doubted, and until when.
    doubted: Option<(BoatId, Time)>,
    /// Whether a guide has been doubted since a block last came.
    in_vain: bool,
    /// While we ask for it: when the guide last gave a good sign, and how many blocks were lacking.
    asking: Option<(Time, usize)>,
    /// A neighbour asks it of us.
    asked_until: Time,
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

    /// The models to get for neighbours, newest first. All go by that order, so two favours never wait for each other.
    pub fn favours(&self, now: Time) -> impl Iterator<Item = &Release> {
        let asked = self.trails.values().rev().filter(move |trail| now < trail.asked_until);
        asked.take(MAX_FAVOURS).map(|trail| &trail.release)
    }

    pub fn handle(&mut self, io: &mut Io, ledger: &Ledger, sender: BoatId, message: &Message) {
        let Message::Search(leads) = message else { return };
        for release in ledger.live() {
            let Some(lead) = leads.iter().find(|lead| lead.model == key(release).1) else { continue };
            // Less a second, for the time that the frame took.
            let lasts = seconds(lead.lasts_s.saturating_sub(1).into()).min(LASTS);
            self.prolong(io, release, lasts);
            if self.trails.get_mut(&key(release)).is_some_and(|trail| trail.hear(io, sender, lead)) {
                self.trickle.disagree(io);
            }
        }
    }

    /// Call every second or so, with what the builder now needs.
    pub fn review(&mut self, io: &mut Io, ledger: &Ledger, plan: &Plan, at_hand: impl Fn(&Release) -> bool) {
        plan.sought.iter().for_each(|release| self.prolong(io, release, LASTS));
        self.trails.retain(|_, trail| io.now < trail.ends_at && !ledger.is_rolled_back(&trail.release));
        for trail in self.trails.values_mut() {
            let want =
                plan.wants.iter().find(|want| want.part != Part::Delta && want.release == trail.release);
            if trail.review(io.now, at_hand(&trail.release), want.map(|want| want.chunks.len())) {
                self.trickle.disagree(io);
            }
        }
        if self.trickle.poll(io) && !self.trails.is_empty() {
            let leads = self.trails.values().rev().take(MAX_LEADS).map(|trail| trail.lead(io.now)).collect();
            io.piggyback(&[Message::Search(leads)]);
        }
    }

    fn prolong(&mut self, io: &mut Io, release: &Release, lasts: Duration) {
        if let Some(trail) = self.trails.get_mut(&key(release)) {
            trail.ends_at = trail.ends_at.max(io.now + lasts);
        } else if !lasts.is_zero() {
            self.trails.insert(key(release), Trail::new(release, io.now + lasts));
            self.trickle.disagree(io);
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
            doubted: None,
            in_vain: false,
            asking: None,
            asked_until: Time::default(),
        }
    }

    /// Returns whether the neighbours should hear of it soon.
    fn hear(&mut self, io: &Io, sender: BoatId, lead: &Lead) -> bool {
        let before = self.news();
        let through_us = lead.guide == Some(io.id);
        if through_us && lead.asks {
            self.asked_until = io.now + WORD_HOLDS;
        }
        let offer = lead.hops.filter(|&hops| hops < MAX_HOPS && !through_us);
        let offer = offer.map(|hops| Guide { boat: sender, hops, via: lead.guide, heard_at: io.now });
        let others = self.guide.filter(|guide| guide.boat != sender);
        let doubts = |boat| self.doubted.is_some_and(|(doubted, _)| Some(doubted) == boat);
        let rank = |guide: &Guide| (doubts(Some(guide.boat)), doubts(guide.via), guide.hops);
        self.guide = others.into_iter().chain(offer).min_by_key(rank);
        if lead.is_asked && self.guide.is_some_and(|guide| guide.boat == sender && guide.hops > 0) {
            self.asking = self.asking.map(|(_, lacking)| (io.now, lacking));
        }
        self.news() != before
    }

    /// Returns the same. `lacking` counts the blocks that are being fetched, if any are.
    fn review(&mut self, now: Time, at_hand: bool, lacking: Option<usize>) -> bool {
        let before = self.news();
        self.at_hand = at_hand;
        self.guide.take_if(|guide| now - guide.heard_at > WORD_HOLDS);
        let in_a_circle = self.guide.is_some_and(|guide| guide.hops > MAX_HOPS / 2);
        self.doubted.take_if(|(_, until)| now >= *until || in_a_circle);
        self.in_vain &= self.asking.zip(lacking).is_none_or(|((_, lacked), lacking)| lacking >= lacked);
        let unchanged = self.asking.filter(|&(_, lacked)| Some(lacked) == lacking);
        self.asking = self.guide.and(unchanged.or(lacking.map(|lacking| (now, lacking))));
        if self.asking.take_if(|(since, _)| now - *since > PATIENCE).is_some() {
            self.doubted = self.guide.map(|guide| (guide.boat, now + DOUBT_LASTS));
            self.in_vain = true;
        }
        // The blocks themselves drown most frames, and a favour that lapsed would lose those fetched for it.
        self.news() != before || self.asking.is_some() || now < self.asked_until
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
            is_asked: now < self.asked_until,
        }
    }
}

fn key(release: &Release) -> (Version, StreamId) {
    (release.version, StreamId::new(release.id(), Part::Model))
}
