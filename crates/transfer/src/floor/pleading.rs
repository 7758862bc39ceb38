//! When a boat is starved of a stream, how often it says so, and which holder it names.

use std::{collections::BTreeMap, time::Duration};

use driftnet_base::{BitSet, BoatId, MAX_DATAGRAM, Recent, StreamId, Time, UNREACHABLE};

use super::{MAX_STREAMS, Message, Plea, stretched, timers, turns};
use crate::{Context, SymbolId, payload::Room};

/// A stream's first chunk may take this many times its airtime for each hop from shore.
const AIRTIMES_PER_HOP: u32 = 2;
/// Each chunk that the strategy brings puts starvation off by this many times its airtime, which is twice what it takes
/// in peace.
const AIRTIMES_PER_CHUNK: u32 = 8;
/// A model has only the rounds that other streams leave, and may come over many hops. So it waits this many times as long.
const MODEL_WAIT_FACTOR: u32 = 8;
/// A stream waits its turn while the strategy has others on the air here. Each of their symbols puts starvation off by
/// this many times its airtime, so a liar's own tenth of the air is not enough.
const AIRTIMES_PER_OTHER_SYMBOL: u32 = 6;
/// A boat leaves the pleading to others once it has lately heard this many of a lower number.
const SPEAKERS: usize = 3;
/// A provider is left for another once no chunk has come in this many of the floor's periods, after its first wait.
const PROVIDER_TIMEOUT_PERIODS: u32 = 4;
const OFFERS_KEPT: usize = 16;
/// The bytes of chunk sets in one frame.
const ROOM: usize = 1000;

#[derive(Default)]
pub(super) struct Pleading {
    /// One entry for each stream that is wanted.
    hungers: BTreeMap<StreamId, Hunger>,
    /// `Some` while this boat starves.
    next: Option<NextPlea>,
    /// The neighbours that may speak for this boat, and when each last pleaded.
    speakers: Recent<(BoatId, Time), SPEAKERS>,
    /// The holder that this boat names, and when that was chosen or a chunk last came.
    provider: Option<(BoatId, Time)>,
    /// The holders that have offered, and how often each has been named in vain.
    offers: Recent<KnownOffer, OFFERS_KEPT>,
    /// The share of the air at the last review, unless an order was holding deliveries back.
    free_share: Option<f64>,
}

struct Hunger {
    is_delta: bool,
    lacking: usize,
    wanted_at: Time,
    starves_at: Time,
    /// Since the last chunk came: the symbols from the strategy, less those from the floor.
    from_the_strategy: i64,
    /// The wait that other streams' symbols have earned. It counts once it is worth a pause in the pleas.
    queued: Duration,
    /// All of that wait which has counted so far.
    queued_in_all: Duration,
}

#[derive(Clone, Copy)]
struct NextPlea {
    at: Time,
    /// Whether the plea has been moved to a control slot, where a holder can hear it and no symbol is spoilt.
    is_in_a_slot: bool,
}

struct KnownOffer {
    boat: BoatId,
    failures: u32,
    /// Whether the holder has offered again since it last failed.
    stands: bool,
}

impl Pleading {
    /// Which streams this boat may send by the floor. While it is being fed a stream, the strategy evidently works, so
    /// the floor waits until this boat is done or starves.
    pub fn may_serve(&self, now: Time) -> impl Fn(StreamId) -> bool {
        move |stream| !self.is_fed(now, stream)
    }

    fn is_fed(&self, now: Time, stream: StreamId) -> bool {
        self.hungers.get(&stream).is_some_and(|hunger| now < hunger.starves_at)
    }

    pub fn starved(&self, now: Time) -> impl Iterator<Item = StreamId> {
        self.hungers.keys().copied().filter(move |&stream| !self.is_fed(now, stream))
    }

    pub fn hear_symbol(&mut self, cx: &Context, symbol: SymbolId) {
        for (&stream, hunger) in &mut self.hungers {
            if stream == symbol.chunk.stream {
                hunger.from_the_strategy += if symbol.is_floor { -1 } else { 1 };
            } else if !symbol.is_floor {
                hunger.queue(cx);
            }
        }
    }

    pub fn review(&mut self, cx: &mut Context) {
        let (now, radio) = (cx.now, cx.limited());
        let hops = Some(cx.neighbours.hops()).filter(|&hops| hops < UNREACHABLE).unwrap_or(0);
        self.hungers.retain(|stream, _| cx.chunks.wanted().contains(stream));
        self.allow_for_a_new_order(cx);
        for (id, stream) in cx.chunks.wanted().iter().filter_map(|&id| Some((id, cx.chunks.stream(id)?))) {
            let (lacking, airtime) =
                (stream.want.len(), radio.airtime(MAX_DATAGRAM) * stream.layout.usual.needed.into());
            let airtime = airtime.mul_f64(cx.patience());
            let (is_delta, slower) = (stream.is_delta, if stream.is_delta { 1 } else { MODEL_WAIT_FACTOR });
            let feeds = (airtime * AIRTIMES_PER_CHUNK).max(radio.stretched(timers::MIN_FED)) * slower;
            let first_wait = feeds + airtime * AIRTIMES_PER_HOP * hops.into();
            let first_wait = first_wait.max(stretched(&radio, timers::FIRST_CHUNK_TIMEOUT) * slower);
            let hunger = self.hungers.entry(id).or_insert(Hunger {
                is_delta,
                lacking,
                wanted_at: now,
                starves_at: now + first_wait,
                from_the_strategy: 0,
                queued: Duration::ZERO,
                queued_in_all: Duration::ZERO,
            });
            // A boat that has just started wants its streams before it has learnt of the other traffic that slows them.
            if cx.spells.is_some() {
                hunger.starves_at = hunger.starves_at.max(hunger.wanted_at + first_wait);
            }
            let gained = std::mem::replace(&mut hunger.lacking, lacking).saturating_sub(lacking);
            if gained > 0 {
                self.provider.iter_mut().for_each(|(_, since)| *since = now);
                // A boat that only the floor feeds must go on pleading.
                if std::mem::take(&mut hunger.from_the_strategy) >= 0 {
                    let latest = now + radio.stretched(timers::MAX_FED).max(feeds);
                    let until = (hunger.starves_at.max(now) + feeds * gained as u32).min(latest);
                    self.feed(until, is_delta);
                }
            }
        }
        if self.hungers.is_empty() {
            *self = Self::default();
        } else if self.starved(now).next().is_none() {
            self.next = None;
        } else if self.next.is_none() {
            self.next = Some(NextPlea::new(cx));
        }
    }

    /// A wait that was earned before an operator's cap grows as much as the cap slows the chunks.
    fn allow_for_a_new_order(&mut self, cx: &Context) {
        let radio = cx.limited();
        let before = std::mem::replace(&mut self.free_share, cx.restraint.is_none().then_some(radio.share));
        let Some(before) = before.filter(|_| cx.restraint.is_some()) else { return };
        for hunger in self.hungers.values_mut().filter(|hunger| cx.now < hunger.starves_at) {
            let wait = (hunger.starves_at - cx.now).mul_f64(before / radio.share);
            hunger.starves_at = hunger.starves_at.max(cx.now + wait.min(radio.stretched(timers::MAX_FED)));
        }
    }

    /// The other streams are only waiting their turn. But a liar can have a boat fetch models for ever, so those feed no delta.
    fn feed(&mut self, until: Time, by_a_delta: bool) {
        for hunger in self.hungers.values_mut().filter(|hunger| by_a_delta || !hunger.is_delta) {
            hunger.starves_at = hunger.starves_at.max(until);
        }
    }

    /// A crowd needs only a few pleas. But it cannot speak for a boat that is nearer to shore, or that alone has a provider.
    pub fn overhear(&mut self, cx: &Context, from: BoatId, plea: &Plea) {
        self.speakers.retain(|&(boat, _)| boat != from);
        if from < cx.id
            && !cx.neighbours.is_further_out(from)
            && (plea.provider.is_some() || self.provider.is_none())
        {
            self.speakers.push((from, cx.now));
        }
    }

    pub fn hear_offer(&mut self, boat: BoatId) {
        let failures = self.offers.take(|offer| offer.boat == boat).map_or(0, |offer| offer.failures);
        self.offers.push(KnownOffer { boat, failures, stands: true });
    }

    pub fn deadline(&self) -> Time {
        self.next.map_or(Time::NEVER, |next| next.at)
    }

    pub fn poll(&mut self, cx: &mut Context) {
        if let Some(next) = self.next.as_mut().filter(|next| cx.now >= next.at && !next.is_in_a_slot) {
            *next = NextPlea { at: cx.air.next_slot(), is_in_a_slot: true };
        }
        if cx.now < self.deadline() {
            return;
        }
        self.next = Some(NextPlea::new(cx));
        let needs = self.needs(cx);
        self.choose_provider(cx, &needs);
        if !needs.is_empty() && self.speaks(cx) {
            note!(cx, "plea", "");
            cx.broadcast(&Message::Plea(Plea { needs, provider: self.provider.map(|(boat, _)| boat) }));
        }
    }

    fn speaks(&self, cx: &mut Context) -> bool {
        let speakers = self
            .speakers
            .iter()
            .filter(|&&(_, at)| cx.now - at < cx.limited().stretched(timers::SPEAKER_TIMEOUT));
        let silence = (timers::SILENCE_PER_BOAT * cx.neighbours.crowd() as u32).min(timers::MAX_SILENCE);
        speakers.count() < SPEAKERS
            || cx.rng.f64() < timers::PLEA_INTERVAL.div_duration_f64(silence.max(timers::SPEAKER_TIMEOUT))
    }

    /// An offer may be a lie. So the boat that has failed least is named, and for as long as chunks come.
    fn choose_provider(&mut self, cx: &Context, needs: &[(StreamId, BitSet)]) {
        let period = needs.iter().map(|(id, _)| turns::period(cx, id.chunk(0))).max().unwrap_or_default();
        let timeout = turns::first_wait(cx, period) + period * PROVIDER_TIMEOUT_PERIODS;
        if let Some((boat, _)) = self.provider.take_if(|(_, since)| cx.now - *since > timeout) {
            for offer in self.offers.iter_mut().filter(|offer| offer.boat == boat) {
                offer.failures += 1;
                offer.stands = false;
            }
        }
        let best = self.offers.iter().filter(|offer| offer.stands).min_by_key(|offer| offer.failures);
        self.provider = self.provider.or(best.map(|offer| (offer.boat, cx.now)));
    }

    fn needs(&self, cx: &Context) -> Vec<(StreamId, BitSet)> {
        let starves = |id: &&StreamId| self.hungers.get(id).is_some_and(|it| cx.now >= it.starves_at);
        let starved = cx.chunks.wanted().iter().filter(starves);
        let mut room = Room(ROOM);
        let needs = starved.filter_map(|&id| Some((id, cx.chunks.stream(id)?.want.clone())));
        needs.filter(|(_, lacks)| room.take_for(lacks)).take(MAX_STREAMS).collect()
    }
}

impl Hunger {
    /// Behind one symbol of another stream.
    fn queue(&mut self, Context { now, radio, .. }: &Context) {
        self.queued += radio.bare_airtime(MAX_DATAGRAM) * AIRTIMES_PER_OTHER_SYMBOL;
        if self.queued >= timers::MIN_FED && self.queued_in_all < timers::MAX_QUEUED {
            let from = self.starves_at.max(*now);
            let until =
                (from + std::mem::take(&mut self.queued)).min(*now + radio.stretched(timers::MAX_FED));
            self.queued_in_all += until.max(from) - from;
            self.starves_at = self.starves_at.max(until);
        }
    }
}

impl NextPlea {
    fn new(cx: &mut Context) -> Self {
        let every = cx.limited().stretched(timers::PLEA_INTERVAL);
        Self { at: cx.between(every / 2, every * 3 / 2), is_in_a_slot: false }
    }
}

#[cfg(test)]
mod tests {
    use driftnet_base::{Spells, millis, seconds};

    use super::*;
    use crate::tdma::testing::{BesideTheFirst, RADIO, World};

    #[test]
    fn a_quick_radio_starves_no_sooner_than_the_first_would() {
        let starves_at = |bits_per_second| {
            let (mut world, mut pleading) = (World::new(1), Pleading::default());
            (world.radio.bits_per_second, world.delta.layout.usual.needed) = (bits_per_second, 760);
            world.delta.want = BitSet::full(40);
            let mut chunks = BesideTheFirst(world.delta.clone());
            (0..1000).find(|&second| {
                world.now = Time(0) + seconds(second);
                chunks.0.want = ((second / 30).min(10) as u16..40).collect();
                pleading.review(&mut Context { chunks: &chunks, ..world.cx() });
                pleading.starved(world.now).next().is_some()
            })
        };
        let [quick, first] = [11_000_000, RADIO.bits_per_second].map(|rate| starves_at(rate).unwrap());
        assert!(first > 300 && quick.abs_diff(first) <= 1, "{quick} s and {first} s");
    }

    #[test]
    fn a_boat_that_learns_of_other_traffic_after_its_start_starves_no_sooner_for_that() {
        let starves_at = |learns_at| {
            let (mut world, mut pleading) = (World::new(1), Pleading::default());
            world.delta.layout.usual.needed = 760;
            (0..1000).find(|&second| {
                world.now = Time(0) + seconds(second);
                if second == learns_at {
                    world.spells = Some(Spells::of_length(millis(12), 0.58, millis(6)));
                    world.air.1.limit = Some(0.58);
                }
                pleading.review(&mut world.cx());
                pleading.starved(world.now).next().is_some()
            })
        };
        let [at_once, later, never] = [0, 10, u64::MAX].map(|it| starves_at(it).unwrap());
        assert!(later == at_once && never < at_once, "{at_once} s, {later} s and {never} s");
    }
}
