//! The neighbours that plead: when a holder makes them an offer, and which chunk it owes them next.
//!
//! A boat is served only by a holder that it has named, and no other, for a whole period. So however a liar pleads, it draws
//! no more than one starved boat does.

use std::time::Duration;

use driftnet_base::{BoatId, ChunkId, Recent, StreamId, Time, crowd};

use super::{Message, Plea, timers, turns};
use crate::Context;

const PLEADERS_KEPT: usize = 32;
/// A pleader needs no more offers, for a while, once this many boats have made one.
const ENOUGH_OFFERS: usize = 3;

#[derive(Default)]
pub(super) struct Pleaders(Recent<Pleader, PLEADERS_KEPT>);

struct Pleader {
    boat: BoatId,
    plea: Plea,
    heard_at: Time,
    /// Since when the pleader has named that provider.
    named_at: Time,
    /// The last chunk that this boat sent it, and when.
    served: Option<(Time, ChunkId)>,
    /// How many pleas have come since the pleader last had enough offers. The odds of an offer double with each.
    unanswered: u32,
    /// The other boats that have made it an offer since.
    offers: Recent<BoatId, ENOUGH_OFFERS>,
    offer_at: Time,
    /// Until then its pleas draw no offer, so a liar's draw few more than an honest boat's.
    next_lot_at: Time,
}

impl Pleaders {
    /// `may_serve` says which streams this boat may send.
    pub fn hear(
        &mut self,
        cx: &mut Context,
        boat: BoatId,
        plea: &Plea,
        may_serve: impl Fn(StreamId) -> bool,
    ) {
        self.0.retain(|it| cx.now - it.heard_at < cx.limited().stretched(timers::PLEA_LIFETIME));
        let known = self.0.take(|it| it.boat == boat);
        if known.is_none() && !plea.can_be_met(cx.chunks) && plea.provider != Some(cx.id) {
            return;
        }
        let mut pleader = known.unwrap_or_else(|| Pleader::new(cx.now, boat));
        if pleader.plea.provider != plea.provider {
            pleader.named_at = cx.now;
        }
        pleader.plea = plea.clone();
        pleader.heard_at = cx.now;
        if plea.provider != Some(cx.id)
            && cx.now >= pleader.next_lot_at
            && plea.held(cx.chunks).any(|chunk| may_serve(chunk.stream))
        {
            pleader.next_lot_at = cx.now + cx.limited().stretched(timers::PLEA_INTERVAL) / 2;
            // Made-up names lengthen the odds, but there is only one shore.
            if crowd::speaks(cx.rng, f64::from(pleader.unanswered).exp2(), cx.neighbours.crowd())
                || cx.id.is_shore()
            {
                let at = cx.between(Duration::ZERO, timers::OFFER_JITTER).max(cx.air.next_slot());
                pleader.offer_at = pleader.offer_at.min(at);
            }
            pleader.unanswered += 1;
        }
        self.0.push(pleader);
    }

    pub fn overhear_offer(&mut self, from: BoatId, to: BoatId) {
        for pleader in self.0.iter_mut().filter(|it| it.boat == to) {
            pleader.offers.retain(|&boat| boat != from);
            pleader.offers.push(from);
            if pleader.offers.iter().count() == ENOUGH_OFFERS {
                pleader.reset_offers();
            }
        }
    }

    pub fn deadline(&self) -> Time {
        self.0.iter().map(|it| it.offer_at).min().unwrap_or(Time::NEVER)
    }

    /// Makes the offers that are due, and returns whether there were any.
    pub fn poll(&mut self, cx: &mut Context) -> bool {
        let is_any_due = cx.now >= self.deadline();
        for pleader in self.0.iter_mut() {
            if cx.now >= pleader.offer_at {
                pleader.reset_offers();
                cx.broadcast(&Message::Offer { to: pleader.boat });
            }
        }
        is_any_due
    }

    pub fn streams(&self, cx: &Context) -> Vec<StreamId> {
        let lately = self.0.iter().filter(|it| it.is_pleading(cx));
        lately.flat_map(|it| it.plea.needs.iter().map(|(stream, _)| *stream)).collect()
    }

    /// The next chunk to send, and for whom: the boat that has waited longest.
    pub fn owed(&self, cx: &Context, may_serve: impl Fn(StreamId) -> bool) -> Option<(BoatId, ChunkId)> {
        let owed = self.0.iter().filter_map(|it| Some((it, it.owed(cx, &may_serve)?)));
        owed.min_by_key(|(it, _)| it.served.map(|(at, _)| at)).map(|(it, chunk)| (it.boat, chunk))
    }

    pub fn serve(&mut self, now: Time, boat: BoatId, chunk: ChunkId) {
        self.0.iter_mut().filter(|it| it.boat == boat).for_each(|it| it.served = Some((now, chunk)));
    }
}

impl Pleader {
    fn new(now: Time, boat: BoatId) -> Self {
        let (plea, served, unanswered, offers, next_lot_at) = Default::default();
        Self {
            boat,
            plea,
            heard_at: now,
            named_at: now,
            served,
            unanswered,
            offers,
            offer_at: Time::NEVER,
            next_lot_at,
        }
    }

    fn is_pleading(&self, cx: &Context) -> bool {
        cx.now - self.heard_at < cx.limited().stretched(timers::PLEA_LIFETIME)
    }

    fn reset_offers(&mut self) {
        self.unanswered = 0;
        self.offers = Recent::default();
        self.offer_at = Time::NEVER;
    }

    fn owed(&self, cx: &Context, may_serve: impl Fn(StreamId) -> bool) -> Option<ChunkId> {
        let is_ours = self.plea.provider == Some(cx.id) && self.is_pleading(cx);
        let mut held =
            self.plea.held(cx.chunks).filter(|chunk| is_ours && may_serve(chunk.stream)).peekable();
        let first = *held.peek()?;
        // The plea may be older than the last chunk's end, and lost pleas need not hold up the next chunks.
        let chunk = match self.served {
            Some((at, last)) if self.heard_at < at + turns::period(cx, last) => {
                held.find(|&chunk| chunk.stream != last.stream || chunk.number > last.number)
            }
            _ => Some(first),
        };
        let chunk = chunk.or(self.served.is_some_and(|(at, _)| self.heard_at > at).then_some(first))?;
        (self.heard_at - self.named_at >= turns::first_wait(cx, turns::period(cx, chunk))).then_some(chunk)
    }
}
