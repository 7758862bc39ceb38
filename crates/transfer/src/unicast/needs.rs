//! What the neighbours last said that they need, and so which chunks are scarce here.
//!
//! Invariant: a stream's `demand` counts, for each of its chunks, the `boats` that need it.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use driftnet_base::{BitSet, BoatId, BoatMap, ChunkId, Rng, StreamId, Time, backoff, seconds};

use crate::Context;

/// In a larger crowd, those heard most lately are sample enough.
const MAX_BOATS: usize = 256;
/// Two calls, even in such a crowd.
const FORGET_AFTER: Duration = seconds(60);
/// A boat that has gone looks needier with every chunk, so it gets only this many offers until it speaks.
const MAX_UNANSWERED: u8 = 5;
/// Losses alone often leave this many offers in a row untaken, and a boat's only provider must not slow down for them.
const CHANCE_UNTAKEN: u8 = 3;

#[derive(Default)]
pub(super) struct Needs(BTreeMap<StreamId, Crowd>);

struct Crowd {
    boats: BoatMap<Need>,
    demand: Vec<u16>,
}

#[derive(Default)]
struct Need {
    chunks: BitSet,
    heard_at: Time,
    /// How many of them we held then. A count against what we hold now would grow merely because it has been quiet.
    /// `None` if it had not begun: for all we know, it still has not.
    lag: Option<usize>,
    unanswered: u8,
    /// Offers in a row that it has not taken, and when it may have another.
    untaken: u8,
    rests_until: Time,
}

impl Needs {
    pub fn heard(&mut self, cx: &Context, boat: BoatId, stream: StreamId, chunks: &BitSet) {
        let Some(layout) = cx.chunks.stream(stream).map(|stream| stream.layout) else { return };
        let empty = || Crowd { boats: BoatMap::default(), demand: vec![0; layout.chunks.into()] };
        let crowd = self.0.entry(stream).or_insert_with(empty);
        if !crowd.boats.contains(boat) {
            crowd.boats.insert(boat, Need::default());
        }
        let need = crowd.boats.get_mut(boat).expect("it is there now");
        recount(&mut crowd.demand, &need.chunks, chunks);
        (need.chunks, need.heard_at, need.unanswered) = (chunks.clone(), cx.now, 0);
        let lag = cx.chunks.offered(stream).map_or(0, |have| have.count_common(chunks));
        need.lag = (chunks.len() < layout.chunks.into()).then_some(lag);
        if crowd.boats.len() > MAX_BOATS {
            let oldest = crowd.boats.iter().map(|(_, need)| need.heard_at).fold(cx.now, Time::min);
            crowd.forget(|need| need.heard_at == oldest);
        }
    }

    /// The boat rests for a time within `rest`, which doubles with each offer that it does not take.
    pub fn offered(&mut self, now: Time, boat: BoatId, stream: StreamId, rest: Range<Duration>) {
        if let Some(need) = self.0.get_mut(&stream).and_then(|crowd| crowd.boats.get_mut(boat)) {
            need.rests_until =
                now + backoff(rest.start, need.untaken.saturating_sub(CHANCE_UNTAKEN).into(), rest.end);
            (need.unanswered, need.untaken) = (need.unanswered + 1, need.untaken.saturating_add(1));
        }
    }

    /// We have begun to send it that chunk.
    pub fn met(&mut self, boat: BoatId, chunk: ChunkId) {
        if let Some(Crowd { boats, demand }) = self.0.get_mut(&chunk.stream)
            && let Some(need) = boats.get_mut(boat)
        {
            let before = need.chunks.clone();
            need.chunks.remove(chunk.number);
            (need.unanswered, need.untaken, need.rests_until) = (0, 0, Time::default());
            recount(demand, &before, &need.chunks);
        }
    }

    pub fn tidy(&mut self, cx: &Context) {
        self.0.retain(|&stream, crowd| {
            crowd.forget(|need| cx.now - need.heard_at > FORGET_AFTER);
            !crowd.boats.is_empty() && cx.chunks.stream(stream).is_some()
        });
    }

    /// In random order, the boats that are worth an offer of what we `have`, with what they need and what that is.
    pub fn needy<'a>(
        &'a self,
        now: Time,
        rng: &mut Rng,
        have: impl Fn(StreamId) -> Option<&'a BitSet>,
    ) -> impl Iterator<Item = (BoatId, StreamId, &'a BitSet, &'a BitSet)> {
        let mut left = Vec::new();
        for (&stream, crowd) in &self.0 {
            if let Some(have) = have(stream).filter(|have| !have.is_empty()) {
                left.extend(crowd.boats.entries().iter().map(|entry| (entry, stream, have)));
            }
        }
        std::iter::from_fn(move || rng.choice(0..left.len()).map(|at| left.swap_remove(at)))
            .filter(move |((_, need), ..)| need.unanswered < MAX_UNANSWERED && now >= need.rests_until)
            .map(|((boat, need), stream, have)| (*boat, stream, &need.chunks, have))
    }

    /// How many of our chunks the boat needed when it last spoke.
    pub fn lag(&self, boat: BoatId, stream: StreamId) -> Option<usize> {
        self.0.get(&stream)?.boats.get(boat)?.lag
    }

    /// For each chunk of the stream, the share of the neighbours that need it.
    pub fn scarcity(&self, stream: StreamId) -> impl Fn(u16) -> f64 {
        let crowd = self.0.get(&stream);
        let (demand, boats) = crowd.map_or((&[][..], 1), |crowd| (&crowd.demand, crowd.boats.len().max(1)));
        move |number| demand.get(usize::from(number)).map_or(0.0, |&count| f64::from(count) / boats as f64)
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
