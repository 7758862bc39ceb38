//! When to make an offer, to whom, and of what.
//!
//! Offers go to the neighbour that we could give most, so a boat in a strait spends its radio on the island
//! beyond and not on the one behind it. A lone boat cannot take every offer, so while one that is far behind is being
//! served, the rest are offered little. They have other providers, and it may have none.

use std::time::Duration;

use driftnet_base::{BoatId, Recent, StreamId, Time, millis, seconds};

use super::{
    Config, Offer,
    needs::Needs,
    round_trip::{LONGEST, RoundTrip},
    uploads::Uploads,
};
use crate::{Class, Context};

/// How long an offer can be taken up: several tries on a slow radio.
const OPEN_FOR: Duration = seconds(1);
/// Of the frame that carries an offer.
const USUAL_SIZE: usize = 64;
/// Offers are remembered after they have lapsed, for a late answer: one for each serial.
const MOST_KEPT: usize = 256;

#[derive(Default)]
pub(super) struct Offers {
    config: Config,
    open: Vec<Open>,
    serial: u8,
    /// Those that went unanswered.
    lapsed: Recent<Open, MOST_KEPT>,
    /// From an offer to its answer.
    pub round_trip: RoundTrip,
    offer_at: Time,
    rested_at: Time,
    /// When the next offer may go to a boat that is far ahead of one that we serve.
    offer_ahead_at: Time,
}

/// An offer that has not been taken up.
struct Open {
    to: BoatId,
    serial: u8,
    made_at: Time,
    declined: bool,
}

impl Offers {
    pub fn new(config: Config) -> Self {
        Self { config, ..Self::default() }
    }

    /// There may be something new to offer.
    pub fn wake(&mut self, now: Time) {
        self.offer_at = self.offer_at.min(now + millis(self.config.offer_gap_ms));
    }

    /// Returns whether the offer holds. Each is good for one chunk, so nobody is served unbidden. On a link that is
    /// slower than any timeout allows for, every answer is late. So such an answer counts if this boat `has_room`.
    pub fn answered(&mut self, now: Time, boat: BoatId, serial: u8, taken: bool, has_room: bool) -> bool {
        let is_it = |open: &Open| (open.to, open.serial, open.declined) == (boat, serial, false);
        let Some(at) = self.open.iter().position(is_it) else {
            let trip = self.lapsed.take(is_it).map(|late| now - late.made_at);
            trip.into_iter().for_each(|trip| self.round_trip.add(trip));
            return has_room && trip.is_some_and(|trip| trip > LONGEST);
        };
        self.round_trip.add(now - self.open[at].made_at);
        if taken {
            self.open.swap_remove(at);
            // Only offers in vain can add up at one boat.
            self.rested_at = now;
        } else {
            self.open[at].declined = true;
        }
        true
    }

    pub fn deadline(&self) -> Time {
        self.offer_at
    }

    pub fn poll(
        &mut self,
        cx: &mut Context,
        needs: &mut Needs,
        uploads: &Uploads,
    ) -> Option<(BoatId, Offer)> {
        if cx.now < self.offer_at {
            return None;
        }
        let open_for = OPEN_FOR + self.round_trip.excess();
        let lapsed = self.open.extract_if(.., |open| cx.now - open.made_at >= open_for);
        lapsed.filter(|open| !open.declined).for_each(|open| self.lapsed.push(open));
        let patience = self.round_trip.get() + millis(self.config.offer_slack_ms);
        let awaited =
            self.open.iter().filter(|open| !open.declined && cx.now - open.made_at < patience).count();
        let load = uploads.busy(cx.now).count();
        let has_time = match cx.radio.is_capped() {
            true => load == 0 && cx.now >= self.rested_at.max(cx.air.idle_at()),
            false => load as f64 + awaited as f64 * self.config.offer_weight < self.config.uploads,
        };
        let chosen = if has_time { self.choose(cx, needs, uploads) } else { None };
        let idle = has_time && chosen.is_none() && self.open.is_empty() && uploads.is_empty();
        self.offer_at = if idle { Time::NEVER } else { cx.now + millis(self.config.offer_gap_ms) };

        let (to, stream, useful) = chosen?;
        // A boat that is further out never waits, so one that only pretends to be behind cuts nobody off.
        let lag = needs.lag(to, stream);
        if !cx.neighbours.is_further_out(to)
            && uploads.busy(cx.now).any(|(boat, stream)| self.is_far_behind(needs.lag(boat, stream), lag))
        {
            if cx.now < self.offer_ahead_at {
                return None;
            }
            self.offer_ahead_at = cx.now + millis(self.config.offer_ahead_ms);
        }
        self.rested_at = cx.now + cx.air.period(Class::Advert, USUAL_SIZE);
        let serial = self.serial;
        self.serial = serial.wrapping_add(1);
        self.lapsed.retain(|open| open.serial != serial);
        self.open.push(Open { to, serial, made_at: cx.now, declined: false });
        // Every neighbour may be making offers to the same boat, which they would drown.
        let round_of_offers = cx.radio.bare_airtime(USUAL_SIZE) * cx.neighbours.crowd() as u32;
        let rest = millis(self.config.offer_again_ms)..round_of_offers.div_f64(self.config.offer_share);
        needs.offered(cx.now, to, stream, rest);
        Some((
            to,
            Offer { serial, stream, chunks: scarcest(cx, &self.config, useful, needs.scarcity(stream)) },
        ))
    }

    fn is_far_behind(&self, lag: Option<usize>, other: Option<usize>) -> bool {
        lag.zip(other).is_some_and(|(lag, other)| lag > 2 * other + self.config.far_behind_chunks)
    }

    /// A needy neighbour, and the chunks that we could give it.
    fn choose(
        &self,
        cx: &mut Context,
        needs: &Needs,
        uploads: &Uploads,
    ) -> Option<(BoatId, StreamId, Vec<u16>)> {
        let (now, chunks) = (cx.now, cx.chunks);
        let rests = |open: &Open| {
            now - open.made_at
                < if open.declined {
                    millis(self.config.offer_declined_ms)
                } else {
                    millis(self.config.offer_again_ms)
                }
        };
        let mut all = needs
            .needy(now, cx.rng, |stream| chunks.offered(stream))
            .map(|(boat, stream, needed, have)| (boat, stream, needed, have, have.count_common(needed)))
            .filter(|&(boat, .., useful)| useful > 0 && uploads.has_room_for(boat))
            .filter(|&(boat, ..)| !self.open.iter().any(|open| open.to == boat && rests(open)));
        let drawn = all.by_ref().take(self.config.boats_compared).max_by_key(|&(.., useful)| useful)?;
        let lag = needs.lag(drawn.0, drawn.1);
        let (boat, stream, needed, have, _) =
            all.find(|&(boat, stream, ..)| self.is_far_behind(needs.lag(boat, stream), lag)).unwrap_or(drawn);
        Some((boat, stream, have.common(needed).collect()))
    }
}

fn scarcest(cx: &mut Context, config: &Config, chunks: Vec<u16>, scarcity: impl Fn(u16) -> f64) -> Vec<u16> {
    let mut ranked: Vec<_> =
        chunks.into_iter().map(|n| (scarcity(n) + cx.rng.f64() * config.scarcity_noise, n)).collect();
    ranked.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));
    ranked.into_iter().take(config.chunks_offered).map(|(_, number)| number).collect()
}
