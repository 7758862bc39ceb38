//! When to make an offer, to whom, and of what.
//!
//! Offers go to the neighbour that we could give most, so a boat in a strait spends its radio on the island
//! beyond and not on the one behind it.

use std::time::Duration;

use driftnet_base::{Recent, millis, seconds};
use driftnet_release::BoatId;

use super::{needs::Needs, uploads::Uploads};
use crate::{
    Time,
    chunks::Holdings,
    io::Io,
    wire::{Offer, StreamId},
};

/// Uploads to keep going. With fewer, the radio often finds every receiver busy with another sender. With
/// more, each chunk takes longer to become someone else's to give.
const LOAD: f64 = 4.0;
/// An unanswered offer counts as this much of an upload, until a round trip and `SLACK` have passed.
const CHANCE: f64 = 0.7;
const SLACK: Duration = millis(130);
const OFFER_EVERY: Duration = millis(15);
/// How long to leave a neighbour alone after an offer, and after one that it declined.
const AGAIN: Duration = millis(100);
const REST: Duration = millis(250);
/// How long an offer can be taken up: several tries on a slow radio.
const OPEN_FOR: Duration = seconds(1);

/// The neediest of this many neighbours, drawn at random. Were all compared, everyone would pick the same.
const SAMPLE: usize = 4;
/// Chunks in an offer: the scarcest, give or take `BLUR`, so that two providers seldom offer the same.
const CHUNKS: usize = 8;
const BLUR: f64 = 0.3;

/// The round trip is the least of this many.
const TRIPS_KEPT: usize = 32;

#[derive(Default)]
pub(super) struct Offers {
    open: Vec<Open>,
    serial: u8,
    round_trips: Recent<Duration, TRIPS_KEPT>,
    round_trip: Duration,
    offer_at: Time,
    rested_at: Time,
}

/// An offer that has not been taken up.
struct Open {
    to: BoatId,
    serial: u8,
    made_at: Time,
    declined: bool,
}

impl Offers {
    /// From an offer to its answer, at best: the radio's latency without its queues.
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// There may be something new to offer.
    pub fn wake(&mut self, now: Time) {
        self.offer_at = self.offer_at.min(now + OFFER_EVERY);
    }

    /// Returns whether the offer was open. Each is good for one chunk, so nobody is served unbidden.
    pub fn answered(&mut self, now: Time, boat: BoatId, serial: u8, taken: bool) -> bool {
        let is_it = |open: &Open| (open.to, open.serial, open.declined) == (boat, serial, false);
        let Some(at) = self.open.iter().position(is_it) else {
            return false;
        };
        self.round_trips.push(now - self.open[at].made_at);
        self.round_trip = self.round_trips.iter().copied().min().unwrap_or_default();
        if taken {
            self.open.swap_remove(at);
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
        io: &mut Io,
        holdings: &Holdings,
        needs: &mut Needs,
        uploads: &Uploads,
    ) -> Option<(BoatId, Offer)> {
        if io.now < self.offer_at {
            return None;
        }
        self.open.retain(|open| io.now - open.made_at < OPEN_FOR);
        let patience = self.round_trip + SLACK;
        let awaited =
            self.open.iter().filter(|open| !open.declined && io.now - open.made_at < patience).count();
        let has_time = match io.radio.is_capped() {
            true => uploads.load(io.now) == 0 && io.now >= self.rested_at.max(io.egress.idle_at()),
            false => uploads.load(io.now) as f64 + awaited as f64 * CHANCE < LOAD,
        };
        let chosen = if has_time { self.choose(io, holdings, needs, uploads) } else { None };
        let idle = has_time && chosen.is_none() && self.open.is_empty() && uploads.is_empty();
        self.offer_at = if idle { Time::NEVER } else { io.now + OFFER_EVERY };

        let (to, stream, useful) = chosen?;
        self.rested_at = io.now + io.egress.spacing(io.now);
        let serial = self.serial;
        self.serial = serial.wrapping_add(1);
        self.open.push(Open { to, serial, made_at: io.now, declined: false });
        needs.offered(to, stream);
        Some((to, Offer { serial, stream, chunks: scarcest(io, useful, needs.scarcity(stream)) }))
    }

    /// A needy neighbour, and the chunks that we could give it.
    fn choose(
        &self,
        io: &mut Io,
        holdings: &Holdings,
        needs: &Needs,
        uploads: &Uploads,
    ) -> Option<(BoatId, StreamId, Vec<u16>)> {
        let now = io.now;
        let rests = |open: &Open| now - open.made_at < if open.declined { REST } else { AGAIN };
        let mut needy: Vec<_> = needs.needy().collect();
        let draw = || (!needy.is_empty()).then(|| needy.swap_remove(io.rng.usize(..needy.len())));
        let (boat, stream, needed, have, _) = std::iter::from_fn(draw)
            .filter_map(|(boat, stream, needed)| {
                let have = holdings.offered(stream)?;
                Some((boat, stream, needed, have, have.count_common(needed)))
            })
            .filter(|&(boat, .., useful)| useful > 0 && uploads.has_room_for(boat))
            .filter(|&(boat, ..)| !self.open.iter().any(|open| open.to == boat && rests(open)))
            .take(SAMPLE)
            .max_by_key(|&(.., useful)| useful)?;
        Some((boat, stream, have.common(needed).collect()))
    }
}

fn scarcest(io: &mut Io, chunks: Vec<u16>, scarcity: impl Fn(u16) -> f64) -> Vec<u16> {
    let mut ranked: Vec<_> = chunks.into_iter().map(|n| (scarcity(n) + io.rng.f64() * BLUR, n)).collect();
    ranked.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));
    ranked.into_iter().take(CHUNKS).map(|(_, number)| number).collect()
}
