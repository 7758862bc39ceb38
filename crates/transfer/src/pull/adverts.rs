//! When to advertise, and which streams: those that this boat wants, and those that a neighbour lately wanted. When
//! nobody wants anything, nothing is said.

use std::collections::BTreeMap;

use driftnet_base::{BoatId, StreamId, Time, TokenBucket, Trickle, millis};

use super::{Advert, Coexistence, Config, Message, time_for_all, timers};
use crate::{Class, Context, Payload, payload::Room};

/// With no more neighbours than this, one that agrees with us cannot speak for us, since it hears different boats.
const FEW: usize = 6;
/// A boat that is far behind fetches a few streams at a time.
const MAX_WANTED: usize = 4;
pub(super) const MAX_ADVERTS: usize = 8;
/// The bytes of chunk sets in one frame. A boat's most urgent streams come first.
const ROOM: usize = 1200;
/// About how many bytes an advert has.
const USUAL_SIZE: usize = 64;

pub(super) struct Adverts {
    trickle: Trickle,
    pace: TokenBucket,
    meetings: TokenBucket,
    /// Until when a neighbour is taken to want each stream.
    demand: BTreeMap<StreamId, Time>,
    /// A stream that went unadvertised while other means moved it. Trickle has slowed down meanwhile.
    withheld: Option<StreamId>,
}

impl Adverts {
    pub fn new(config: &Config) -> Self {
        Self {
            trickle: Trickle::new(millis(config.shortest_advert_ms), millis(config.longest_advert_ms), 1),
            pace: TokenBucket::default(),
            meetings: TokenBucket::new(timers::NEWCOMER_INTERVAL),
            demand: BTreeMap::new(),
            withheld: None,
        }
    }

    /// Something is moving nearby, so advertise soon.
    pub fn hasten(&mut self, cx: &mut Context) {
        self.trickle.disagree(cx.now, cx.rng);
    }

    /// A boat that has just come into range may be passing, so it should soon hear what we want.
    pub fn meet(&mut self, cx: &mut Context) {
        if self.meetings.take(cx.now, timers::NEWCOMER_INTERVAL) {
            self.hasten(cx);
        }
    }

    pub fn note_demand(&mut self, cx: &Context, stream: StreamId) {
        if cx.chunks.stream(stream).is_some() {
            self.demand.insert(stream, cx.now + timers::DEMAND_LIFETIME);
        }
    }

    /// `is_useful` says whether the advert offers a chunk that this boat wants.
    pub fn hear(&mut self, cx: &mut Context, from: BoatId, advert: &Advert, is_useful: bool) {
        let Some(own) = cx.chunks.stream(advert.stream) else { return };
        if advert.wants {
            self.note_demand(cx, advert.stream);
        }
        if is_useful || advert.wants && own.have.without(&advert.have).next().is_some() {
            self.hasten(cx);
        } else if advert.have == own.have
            && advert.wants != own.want.is_empty()
            && cx.neighbours.count() > FEW
            // A crowd cannot speak for its relay.
            && !(cx.neighbours.is_further_out(from) || cx.neighbours.is_nearer(from))
        {
            self.trickle.agree();
        }
    }

    pub fn deadline(&self) -> Time {
        self.trickle.deadline()
    }

    pub fn poll(&mut self, cx: &mut Context, shared: Coexistence, is_answering: bool) {
        if self.withheld.take_if(|stream| !shared.rests(cx, *stream)).is_some() {
            self.hasten(cx);
        }
        let period = time_for_all(cx, USUAL_SIZE);
        if !(self.trickle.poll(cx.now, cx.rng) && !is_answering && self.pace.take(cx.now, period)) {
            return;
        }
        let (withheld, adverts): (Vec<_>, Vec<_>) =
            self.all(cx).into_iter().partition(|advert| shared.rests(cx, advert.stream));
        self.withheld = withheld.last().map(|advert| advert.stream).or(self.withheld);
        if !adverts.is_empty() {
            let class = if shared.is_busy { Class::Advert } else { Class::Control };
            cx.air.send(class, None, vec![Payload::new(&Message::Adverts(adverts))]);
        }
    }

    fn all(&mut self, cx: &mut Context) -> Vec<Advert> {
        self.demand.retain(|_, until| cx.now < *until);
        let wanted = &cx.chunks.wanted()[..cx.chunks.wanted().len().min(MAX_WANTED)];
        let demanded = self.demand.iter().filter(|&(id, _)| !wanted.contains(id));
        let have = |stream| cx.chunks.offered(stream).cloned().unwrap_or_default();
        let wants = wanted.iter().map(|&stream| Advert { stream, have: have(stream), wants: true });
        let offers = demanded.map(|(&stream, _)| Advert { stream, have: have(stream), wants: false });
        let mut offers = Vec::from_iter(offers.filter(|advert| !advert.have.is_empty()));
        // Without a shuffle, the same streams would be left out for as long as the others are wanted.
        if wanted.len() + offers.len() > MAX_ADVERTS {
            cx.rng.shuffle(&mut offers);
        }
        let mut room = Room(ROOM);
        wants.chain(offers).take(MAX_ADVERTS).filter(|advert| room.take_for(&advert.have)).collect()
    }
}
