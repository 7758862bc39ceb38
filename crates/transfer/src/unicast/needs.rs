//! What the neighbours last said that they need, and so which chunks are best to offer.
//!
//! Invariant: a stream's `demand` counts, for each of its chunks, the `boats` that need it.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use driftnet_base::{BitSet, BoatId, BoatMap, ChunkId, Rng, StreamId, Time, backoff};

use super::{Config, timers::NEEDS_LIFETIME};
use crate::Context;

/// The most boats whose needs are kept for one stream. In a larger crowd, those heard most recently are a fair sample.
const MAX_BOATS: usize = 256;
/// A boat that has gone looks needier with every chunk, so it gets only this many offers until it speaks.
const MAX_UNANSWERED: u8 = 5;
/// Losses alone often leave this many offers in a row untaken, and a boat's only provider must not slow down for them.
const UNTAKEN_BEFORE_BACKOFF: u8 = 3;
/// A boat with this many providers depends on none of them.
const WELL_FED: usize = 4;
/// A boat that is level with this station, or ahead of it, has a lag of one for so many chunks that it could be sent.
const CHUNKS_PER_LEVEL_LAG: usize = 7;
/// A copy that is sent weighs this much, and one more for each chunk by which its receiver is behind this station.
const BASE_COPY_WEIGHT: u16 = 2;
/// The weight of copies that earns a whole `copy_penalty`.
const FULL_PENALTY_WEIGHT: f64 = 16.0;

#[derive(Default)]
pub(super) struct Needs {
    crowds: BTreeMap<StreamId, Crowd>,
    last_backoff_ends_at: Time,
}

struct Crowd {
    boats: BoatMap<Need>,
    demand: Vec<u16>,
    /// The weight of the copies of each chunk that this station has sent. Boats that are far behind are beyond a bottleneck,
    /// which must carry each chunk only once. Among boats that are level, a scarce chunk is worth sending again.
    given: Vec<u16>,
}

#[derive(Default)]
struct Need {
    chunks: BitSet,
    /// How many of the stream's chunks the boat does not need.
    held: usize,
    /// The chunks that the boat may order.
    offered: BitSet,
    /// How many other providers are feeding the boat.
    feeds: u8,
    heard_at: Time,
    unanswered: u8,
    /// Offers in a row that the boat has not taken, and when it may have another.
    untaken: u8,
    next_offer_at: Time,
}

impl Needs {
    pub fn heard(&mut self, cx: &Context, boat: BoatId, stream: StreamId, chunks: &BitSet, feeds: u8) {
        let Some(count) = cx.chunks.stream(stream).map(|stream| usize::from(stream.layout.chunks)) else {
            return;
        };
        // Needs that name a chunk which does not exist could be of any length.
        if chunks.without(&BitSet::full(count as u16)).next().is_some() {
            return;
        }
        let empty = || Crowd { boats: BoatMap::default(), demand: vec![0; count], given: vec![0; count] };
        let crowd = self.crowds.entry(stream).or_insert_with(empty);
        if !crowd.boats.contains(boat) {
            crowd.boats.insert(boat, Need::default());
        }
        let need = crowd.boats.get_mut(boat).expect("it is there now");
        recount(&mut crowd.demand, &need.chunks, chunks);
        need.chunks.clone_from(chunks);
        need.held = count - chunks.len();
        need.heard_at = cx.now;
        need.unanswered = 0;
        need.feeds = feeds;
        if crowd.boats.len() > MAX_BOATS {
            let oldest = crowd.boats.iter().map(|(_, need)| need.heard_at).fold(cx.now, Time::min);
            crowd.forget(|need| need.heard_at == oldest);
        }
    }

    pub fn streams(&self) -> impl Iterator<Item = StreamId> {
        self.crowds.keys().copied()
    }

    fn get(&self, boat: BoatId, stream: StreamId) -> Option<&Need> {
        self.crowds.get(&stream)?.boats.get(boat)
    }

    /// The boat has been offered a new feed. The `wait` for the next doubles, within that range, with each that it does
    /// not take.
    pub fn note_first_offer(&mut self, now: Time, boat: BoatId, stream: StreamId, wait: Range<Duration>) {
        if let Some(need) = self.crowds.get_mut(&stream).and_then(|crowd| crowd.boats.get_mut(boat)) {
            need.next_offer_at = now
                + backoff(wait.start, need.untaken.saturating_sub(UNTAKEN_BEFORE_BACKOFF).into(), wait.end);
            need.unanswered += 1;
            need.untaken = need.untaken.saturating_add(1);
            self.last_backoff_ends_at = self.last_backoff_ends_at.max(need.next_offer_at);
        }
    }

    pub fn may_get_offer(&self, now: Time, boat: BoatId, stream: StreamId) -> bool {
        self.get(boat, stream).is_some_and(|need| need.may_get_offer(now))
    }

    pub fn is_any_backing_off(&self, now: Time) -> bool {
        now < self.last_backoff_ends_at
    }

    /// The best `count` chunks for the boat, which it may order from now on.
    ///
    /// Each chunk that is `proposed` to a boat may be ordered at any moment. So it stays first for that boat, and counts as sent
    /// for the others.
    pub fn offer(
        &mut self,
        cx: &mut Context,
        config: &Config,
        boat: BoatId,
        stream: StreamId,
        proposed: &[(BoatId, u16)],
        count: usize,
    ) -> Vec<u16> {
        let Some((Crowd { boats, demand, given }, have)) =
            self.crowds.get_mut(&stream).zip(cx.chunks.offered(stream))
        else {
            return Vec::new();
        };
        let crowd = boats.len() as f64;
        let Some(need) = boats.get_mut(boat) else { return Vec::new() };
        let penalty = |weight: u16| f64::from(weight) / FULL_PENALTY_WEIGHT * config.copy_penalty;
        let useful = have.common(&need.chunks).take_while(|&chunk| usize::from(chunk) < given.len());
        let mut ranked = Vec::from_iter(useful.map(|chunk| {
            let at = usize::from(chunk);
            let scarcity = f64::from(demand[at]) / crowd + cx.rng.f64() * config.scarcity_noise;
            (penalty(given[at]) - scarcity, chunk)
        }));
        let as_sent = penalty(need.copy_weight(have));
        for (to, chunk) in proposed {
            if let Ok(at) = ranked.binary_search_by_key(chunk, |&(_, chunk)| chunk) {
                ranked[at].0 += if *to == boat { -config.scarcity_noise } else { as_sent };
            }
        }
        if ranked.len() > count {
            ranked.select_nth_unstable_by(count, |a, b| a.0.total_cmp(&b.0));
            ranked.truncate(count);
        }
        ranked.sort_by(|a, b| a.0.total_cmp(&b.0));
        let chunks = Vec::from_iter(ranked.into_iter().map(|(_, chunk)| chunk));
        need.offered.extend(chunks.iter().copied());
        chunks
    }

    /// The boat has ordered the chunk. Returns whether it was on offer, which it no longer is.
    pub fn take(&mut self, have: &BitSet, boat: BoatId, ChunkId { stream, number }: ChunkId) -> bool {
        let Some(Crowd { boats, demand, given }) = self.crowds.get_mut(&stream) else { return false };
        let Some(need) = boats.get_mut(boat).filter(|need| need.offered.contains(number)) else {
            return false;
        };
        let at = usize::from(number);
        demand[at] -= u16::from(need.chunks.contains(number));
        given[at] = given[at].saturating_add(need.copy_weight(have));
        need.held += 1;
        need.chunks.remove(number);
        need.offered.remove(number);
        need.unanswered = 0;
        need.untaken = 0;
        need.next_offer_at = Time::default();
        true
    }

    pub fn tidy(&mut self, cx: &Context) {
        self.crowds.retain(|&stream, crowd| {
            crowd.forget(|need| cx.now - need.heard_at > NEEDS_LIFETIME);
            let is_same = |it: &crate::Stream| usize::from(it.layout.chunks) == crowd.demand.len();
            !crowd.boats.is_empty() && cx.chunks.stream(stream).is_some_and(is_same)
        });
    }

    /// In random order, the boats that are worth an offer, each with its lag.
    pub fn needy(
        &self,
        cx: &Context,
        rng: &mut Rng,
        stream: StreamId,
    ) -> impl Iterator<Item = (BoatId, usize)> {
        let have = cx.chunks.offered(stream).filter(|have| !have.is_empty());
        let mut left =
            Vec::from_iter(have.and(self.crowds.get(&stream)).into_iter().flat_map(|it| it.boats.entries()));
        std::iter::from_fn(move || rng.choice(0..left.len()).map(|at| left.swap_remove(at)))
            .filter(|(_, need)| need.may_get_offer(cx.now))
            .filter_map(move |(boat, need)| Some((*boat, need.lag(have?))))
            .filter(|&(_, lag)| lag > 0)
    }

    /// How much the boat depends on this station: how many chunks it is behind, counted up to four times if few others feed it.
    pub fn lag(&self, cx: &Context, boat: BoatId, stream: StreamId) -> usize {
        self.get(boat, stream).zip(cx.chunks.offered(stream)).map_or(0, |(need, have)| need.lag(have))
    }
}

impl Need {
    fn lag(&self, have: &BitSet) -> usize {
        let useful = have.count_common(&self.chunks);
        let behind = self.behind(have).clamp(useful.div_ceil(CHUNKS_PER_LEVEL_LAG), useful);
        (behind * WELL_FED).div_ceil(WELL_FED.min(usize::from(self.feeds) + 1))
    }

    fn behind(&self, have: &BitSet) -> usize {
        have.len().saturating_sub(self.held)
    }

    fn copy_weight(&self, have: &BitSet) -> u16 {
        BASE_COPY_WEIGHT.saturating_add(self.behind(have) as u16)
    }

    fn may_get_offer(&self, now: Time) -> bool {
        self.unanswered < MAX_UNANSWERED
            && (now >= self.next_offer_at || self.unanswered > 0 && self.untaken <= UNTAKEN_BEFORE_BACKOFF)
    }
}

impl Crowd {
    fn forget(&mut self, stale: impl Fn(&Need) -> bool) {
        self.boats.retain(|_, need| {
            if stale(need) {
                recount(&mut self.demand, &need.chunks, &BitSet::default());
            }
            !stale(need)
        });
    }
}

fn recount(demand: &mut [u16], before: &BitSet, after: &BitSet) {
    for (numbers, change) in [(after.without(before), 1), (before.without(after), -1)] {
        for number in numbers {
            if let Some(count) = demand.get_mut(usize::from(number)) {
                *count = count.wrapping_add_signed(change);
            }
        }
    }
}
