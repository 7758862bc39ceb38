//! When a boat is starved of a stream, and how often it says so.

use std::{collections::BTreeMap, time::Duration};

use driftnet_base::{BitSet, BoatId, MAX_DATAGRAM, StreamId, Time, seconds};

use super::{MAX_STREAMS, Message};
use crate::{Context, SymbolId};

/// A stream's first chunk may take this long.
const FIRST_CHUNK: Duration = seconds(40);
/// Each chunk that the strategy brings puts starvation off by this many times its airtime, which is twice what it takes
/// in peace, or by the second figure if that is more. A boat that gets ahead may then wait for the rest, up to the third.
const CHUNK_FEEDS: u32 = 8;
const LEAST_FED: Duration = seconds(10);
const MOST_FED: Duration = seconds(180);
const PLEA_EVERY: Duration = seconds(2);
/// Others' pleas stand in for a boat's own, but they may be lies. So it still pleads once in this long for each boat of
/// the crowd, which made-up names can stretch only to the second figure.
const OWN_PLEA_A_BOAT: Duration = seconds(1);
const LONGEST_SILENCE: Duration = seconds(240);
/// The bytes of chunk sets in one frame.
const ROOM: usize = 1200;

#[derive(Default)]
pub(super) struct Pleading {
    /// For each stream that is wanted.
    hungers: BTreeMap<StreamId, Hunger>,
    /// While this boat starves.
    next: Option<NextPlea>,
}

struct Hunger {
    lacking: usize,
    starves_at: Time,
    /// Since the last chunk came: the symbols from the strategy, less those from the floor.
    from_the_strategy: i64,
}

#[derive(Clone, Copy)]
struct NextPlea {
    at: Time,
    /// Others' pleas put it off no further than this.
    latest: Time,
    /// Whether it has been moved to a control slot, where a holder can hear it and no symbol is spoilt.
    is_in_a_slot: bool,
}

impl Pleading {
    /// Whether this boat is fetching the stream, and does not starve.
    pub fn is_fed(&self, now: Time, stream: StreamId) -> bool {
        self.hungers.get(&stream).is_some_and(|hunger| now < hunger.starves_at)
    }

    pub fn starved(&self, now: Time) -> impl Iterator<Item = StreamId> {
        self.hungers.keys().copied().filter(move |&stream| !self.is_fed(now, stream))
    }

    pub fn hear_symbol(&mut self, symbol: SymbolId) {
        if let Some(hunger) = self.hungers.get_mut(&symbol.chunk.stream) {
            hunger.from_the_strategy += if symbol.is_floor { -1 } else { 1 };
        }
    }

    pub fn review(&mut self, cx: &mut Context) {
        let (now, radio) = (cx.now, cx.radio);
        self.hungers.retain(|stream, _| cx.chunks.wanted().contains(stream));
        for (id, stream) in cx.chunks.wanted().iter().filter_map(|&id| Some((id, cx.chunks.stream(id)?))) {
            let (lacking, airtime) =
                (stream.want.len(), radio.airtime(MAX_DATAGRAM) * stream.layout.usual.needed.into());
            let feeds = (airtime * CHUNK_FEEDS).max(radio.patience(LEAST_FED));
            let starves_at = now + radio.patience(FIRST_CHUNK).max(feeds);
            let hunger =
                self.hungers.entry(id).or_insert(Hunger { lacking, starves_at, from_the_strategy: 0 });
            let gained = std::mem::replace(&mut hunger.lacking, lacking).saturating_sub(lacking);
            // A boat that only the floor feeds must go on pleading.
            if gained > 0 && std::mem::take(&mut hunger.from_the_strategy) >= 0 {
                let latest = now + radio.patience(MOST_FED).max(feeds);
                hunger.starves_at = (hunger.starves_at.max(now) + feeds * gained as u32).min(latest);
            }
        }
        let starves = self.starved(now).next().is_some();
        self.next = starves.then(|| self.next.unwrap_or_else(|| NextPlea::new(cx)));
    }

    /// A crowd needs only a few pleas. But it cannot speak for a boat that is nearer to shore, and so to the chunks.
    pub fn overhear(&mut self, cx: &mut Context, from: BoatId, theirs: &[(StreamId, BitSet)]) {
        let Some(next) = self.next.filter(|it| it.at < it.latest && !cx.neighbours.is_further_out(from))
        else {
            return;
        };
        let is_covered = |(stream, lacks): &(StreamId, BitSet)| {
            theirs.iter().any(|(other, more)| other == stream && lacks.without(more).next().is_none())
        };
        if self.needs(cx).iter().all(is_covered) {
            self.next =
                Some(NextPlea { at: NextPlea::moment(cx).min(next.latest), is_in_a_slot: false, ..next });
        }
    }

    pub fn deadline(&self) -> Time {
        self.next.map_or(Time::NEVER, |next| next.at)
    }

    pub fn poll(&mut self, cx: &mut Context) {
        if let Some(next) = self.next.as_mut().filter(|next| cx.now >= next.at && !next.is_in_a_slot) {
            (next.at, next.is_in_a_slot) = (cx.air.next_slot(), true);
        }
        if cx.now >= self.deadline() {
            self.next = Some(NextPlea::new(cx));
            let needs = self.needs(cx);
            if !needs.is_empty() {
                note!(cx, "plea", "");
                cx.broadcast(&Message::Plea(needs));
            }
        }
    }

    fn needs(&self, cx: &Context) -> Vec<(StreamId, BitSet)> {
        let starves = |id: &&StreamId| self.hungers.get(id).is_some_and(|it| cx.now >= it.starves_at);
        let starved = cx.chunks.wanted().iter().filter(starves);
        let mut room = ROOM;
        let fits = |(_, lacks): &(_, BitSet)| {
            let size = lacks.iter().last().map_or(0, |last| usize::from(last / 8));
            room.checked_sub(size).inspect(|&left| room = left).is_some()
        };
        let needs = starved.filter_map(|&id| Some((id, cx.chunks.stream(id)?.want.clone())));
        needs.filter(fits).take(MAX_STREAMS).collect()
    }
}

impl NextPlea {
    fn new(cx: &mut Context) -> Self {
        let silence =
            cx.radio.patience((OWN_PLEA_A_BOAT * cx.neighbours.crowd() as u32).min(LONGEST_SILENCE));
        let at = Self::moment(cx);
        Self { at, latest: cx.between(silence / 2, silence * 3 / 2).max(at), is_in_a_slot: false }
    }

    fn moment(cx: &mut Context) -> Time {
        let every = cx.radio.patience(PLEA_EVERY);
        cx.between(every / 2, every * 3 / 2)
    }
}
