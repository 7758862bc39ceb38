//! What the neighbours last said that they need, and so which chunks are scarce here.
//!
//! Invariant: a stream's `demand` counts, for each of its chunks, the `boats` that need it.

use std::{collections::BTreeMap, time::Duration};

use driftnet_base::{BitSet, BoatId, ChunkId, StreamId, Time, seconds};

use crate::Context;

/// In a larger crowd, those heard most lately are sample enough.
const MAX_BOATS: usize = 256;
/// Two calls, even in such a crowd.
const FORGET_AFTER: Duration = seconds(60);
/// A boat that has gone looks needier with every chunk, so it gets only this many offers until it speaks.
const MAX_UNANSWERED: u8 = 5;

#[derive(Default)]
pub(super) struct Needs(BTreeMap<StreamId, Crowd>);

struct Crowd {
    boats: BTreeMap<BoatId, Need>,
    demand: Vec<u16>,
}

struct Need {
    chunks: BitSet,
    heard_at: Time,
    unanswered: u8,
}

impl Needs {
    pub fn heard(&mut self, cx: &Context, boat: BoatId, stream: StreamId, chunks: &BitSet) {
        let Some(layout) = cx.chunks.stream(stream).map(|stream| stream.layout) else { return };
        let empty = || Crowd { boats: BTreeMap::new(), demand: vec![0; layout.chunks.into()] };
        let crowd = self.0.entry(stream).or_insert_with(empty);
        let before =
            crowd.boats.insert(boat, Need { chunks: chunks.clone(), heard_at: cx.now, unanswered: 0 });
        recount(&mut crowd.demand, &before.map(|need| need.chunks).unwrap_or_default(), chunks);
        if crowd.boats.len() > MAX_BOATS {
            let oldest = crowd.boats.values().map(|need| need.heard_at).fold(cx.now, Time::min);
            crowd.forget(|need| need.heard_at == oldest);
        }
    }

    pub fn offered(&mut self, boat: BoatId, stream: StreamId) {
        if let Some(need) = self.0.get_mut(&stream).and_then(|crowd| crowd.boats.get_mut(&boat)) {
            need.unanswered += 1;
        }
    }

    /// We have begun to send it that chunk.
    pub fn met(&mut self, boat: BoatId, chunk: ChunkId) {
        if let Some(Crowd { boats, demand }) = self.0.get_mut(&chunk.stream)
            && let Some(need) = boats.get_mut(&boat)
        {
            let before = need.chunks.clone();
            need.chunks.remove(chunk.number);
            need.unanswered = 0;
            recount(demand, &before, &need.chunks);
        }
    }

    pub fn tidy(&mut self, cx: &Context) {
        self.0.retain(|&stream, crowd| {
            crowd.forget(|need| cx.now - need.heard_at > FORGET_AFTER);
            !crowd.boats.is_empty() && cx.chunks.stream(stream).is_some()
        });
    }

    /// The boats that are worth an offer, and what they need.
    pub fn needy(&self) -> impl Iterator<Item = (BoatId, StreamId, &BitSet)> {
        self.0.iter().flat_map(|(&stream, crowd)| {
            let listening = crowd.boats.iter().filter(|(_, need)| need.unanswered < MAX_UNANSWERED);
            listening.map(move |(&boat, need)| (boat, stream, &need.chunks)).filter(|(.., c)| !c.is_empty())
        })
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
