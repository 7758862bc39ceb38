//! Whom this station feeds. An offer begins a feed, and further offers keep it going for as long as it deserves its place.
//!
//! The places go to the boats with the greatest [lag](super::needs::Needs::lag). So a boat in a strait spends its radio on the
//! island beyond, and a crowd's only way out gives all of it to the relay that depends on it.

use driftnet_base::{BoatId, MAX_DATAGRAM, StreamId, Time, millis};

use super::{
    Config, MAX_ORDERS, Offer,
    needs::Needs,
    pipe::Pipe,
    stamp,
    upload::Upload,
    uploads::{MAX_UPLOADS, Uploads},
};
use crate::{Class, Context};

/// The usual size of a frame that carries an offer.
const OFFER_FRAME_BYTES: usize = 64;
/// No more is offered while the chunks on order have this many symbols. The node keeps no more ready.
const MAX_SYMBOLS: usize = 1000;
/// Boats that are far behind another have the radio to themselves once they take this share of it.
const TAKEOVER_SHARE: f64 = 0.3;

#[derive(Default)]
pub(super) struct Offers {
    config: Config,
    /// When to look for a boat to fill a free place.
    seek_at: Time,
    /// Under a cap, no feed begins before this.
    next_feed_at: Time,
    /// Boats that have just said what they need.
    callers: Vec<(BoatId, StreamId)>,
}

impl Offers {
    pub fn new(config: Config) -> Self {
        Self { config, ..Self::default() }
    }

    /// There may be a free place, or something new to offer.
    pub fn wake(&mut self, now: Time) {
        self.seek_at = now;
    }

    /// Only needs that are fresh can take another boat's place, since old ones overstate the lag.
    pub fn heard(&mut self, boat: BoatId, stream: StreamId) {
        self.callers.push((boat, stream));
    }

    pub fn deadline(&self) -> Time {
        if self.callers.is_empty() { self.seek_at } else { Time::default() }
    }

    pub fn poll(
        &mut self,
        cx: &mut Context,
        needs: &mut Needs,
        uploads: &mut Uploads,
    ) -> Vec<(BoatId, Offer)> {
        let mut offers = Vec::new();
        for at in 0..uploads.active.len() {
            let upload = &uploads.active[at];
            if !self.runs_short(cx.now, uploads, upload) {
                continue;
            }
            if needs.lag(cx, upload.to, upload.stream) > 0
                && has_memory(cx, uploads)
                && self.keeps_place(cx, uploads, upload)
            {
                offers.push(self.offer(cx, needs, uploads, at));
            } else if upload.heard_at == cx.now {
                self.wake(cx.now);
            }
        }
        while let Some((boat, stream)) = self.callers.pop() {
            if self.may_begin(cx, uploads)
                && needs.may_get_offer(cx.now, boat, stream)
                && self.gains_place(cx, uploads, boat, stream, needs.lag(cx, boat, stream))
            {
                offers.push(self.begin(cx, needs, uploads, boat, stream));
            }
        }
        if cx.now >= self.seek_at {
            let found = self.seek(cx, needs, uploads);
            let is_short = (uploads.active.len() as f64) < self.places(cx);
            let again = found.is_some()
                || is_short && (needs.is_any_backing_off(cx.now) || !self.may_begin(cx, uploads));
            self.seek_at = if again { cx.now + millis(self.config.offer_gap_ms) } else { Time::NEVER };
            offers.extend(found.map(|(boat, stream)| self.begin(cx, needs, uploads, boat, stream)));
        }
        offers
    }

    /// How many symbols a feed should have left to send, to last until the answer to an offer.
    fn lead(&self, pipe: &Pipe, Upload { window, .. }: &Upload) -> usize {
        let per_trip = window.rate.within(pipe.usual_trip).max(window.in_flight() as f64);
        (per_trip.max(pipe.first_window(&self.config) / 2.0) * self.config.lead).ceil() as usize
    }

    /// An offer may have been lost, so it is made again with each receipt until it is answered.
    fn runs_short(&self, now: Time, Uploads { pipe, .. }: &Uploads, upload: &Upload) -> bool {
        let is_awaited =
            upload.offered_at.is_some_and(|at| now < at + pipe.round_trip / 2 || upload.heard_at <= at);
        upload.orders() > 0 && !is_awaited && upload.unsent() < self.lead(pipe, upload)
    }

    fn may_begin(&self, cx: &Context, uploads: &Uploads) -> bool {
        let has_air = !cx.radio.is_capped() || cx.now >= self.next_feed_at.max(cx.air.idle_at());
        has_air && uploads.active.len() < MAX_UPLOADS && has_memory(cx, uploads)
    }

    /// The neediest of a few boats, for a stream that has a free place.
    fn seek(&self, cx: &mut Context, needs: &Needs, uploads: &Uploads) -> Option<(BoatId, StreamId)> {
        let is_free = |&stream: &StreamId| {
            (self.rivals(cx, uploads, stream).filter(|it| it.goes_on()).count() as f64) < self.places(cx)
        };
        let mut streams =
            Vec::from_iter(needs.streams().filter(|it| self.may_begin(cx, uploads) && is_free(it)));
        let mut rng = cx.rng.fork();
        rng.shuffle(&mut streams);
        streams.into_iter().find_map(|stream| {
            let needy = needs
                .needy(cx, &mut rng, stream)
                .filter(|&(boat, lag)| self.gains_place(cx, uploads, boat, stream, lag));
            Some((needy.take(self.config.boats_compared).max_by_key(|&(_, lag)| lag)?.0, stream))
        })
    }

    fn begin(
        &mut self,
        cx: &mut Context,
        needs: &mut Needs,
        uploads: &mut Uploads,
        to: BoatId,
        stream: StreamId,
    ) -> (BoatId, Offer) {
        self.next_feed_at = cx.now + cx.air.period(Class::Advert, OFFER_FRAME_BYTES);
        // Every neighbour may be making offers to the same boat, which they would drown.
        let round_of_offers = cx.radio.bare_airtime(OFFER_FRAME_BYTES) * cx.neighbours.crowd() as u32;
        let backoff = millis(self.config.offer_declined_ms)..round_of_offers.div_f64(self.config.offer_share);
        needs.note_first_offer(cx.now, to, stream, backoff);
        if uploads.active.is_empty() {
            uploads.pipe.time_afresh();
        }
        let mut upload = Upload::new(cx.now, to, stream);
        upload.weigh(cx, needs, &self.config);
        uploads.active.push(upload);
        self.offer(cx, needs, uploads, uploads.active.len() - 1)
    }

    fn offer(
        &self,
        cx: &mut Context,
        needs: &mut Needs,
        uploads: &mut Uploads,
        at: usize,
    ) -> (BoatId, Offer) {
        let Uploads { active, pipe, beat, .. } = uploads;
        let Upload { to, stream, .. } = active[at];
        let feeds = active.iter().filter(|it| it.stream == stream);
        let proposed = Vec::from_iter(feeds.flat_map(|it| it.proposed.iter().map(|&chunk| (it.to, chunk))));
        let upload = &mut active[at];
        let lead = self.lead(pipe, upload) * 4 / 3;
        let count =
            lead.saturating_sub(upload.unsent()).div_ceil(chunk_size(cx, stream)).clamp(1, MAX_ORDERS);
        let chunks = needs.offer(
            cx,
            &self.config,
            to,
            stream,
            &proposed,
            self.config.chunks_offered + 2 * (count - 1),
        );
        // The orders will have shrunk by the time that the offer arrives, so the boat may take one more.
        upload.proposed = chunks.iter().copied().take(count + 1).collect();
        upload.offered_at = Some(cx.now);
        note!(cx, "offer", "", to = to.0);
        let symbols = (upload.window.in_flight() + lead).try_into().unwrap_or(u16::MAX);
        (
            to,
            Offer {
                stream,
                stamp: stamp(cx.now),
                beat: beat.clock(cx.now, pipe.round_trip),
                symbols,
                chunks,
            },
        )
    }
}

/// Who deserves a place.
impl Offers {
    /// Under a cap one feed can take all that is allowed.
    fn places(&self, cx: &Context) -> f64 {
        if cx.radio.is_capped() { 1.0 } else { self.config.uploads }
    }

    /// The feeds that hold the places of a stream. One whose receiver has fallen silent holds none.
    fn rivals<'a>(
        &self,
        cx: &Context,
        uploads: &'a Uploads,
        stream: StreamId,
    ) -> impl Iterator<Item = &'a Upload> {
        let stalled = uploads.pipe.round_trip + millis(self.config.stalled_ms);
        uploads
            .active
            .iter()
            .filter(move |it| (it.stream == stream || cx.radio.is_capped()) && cx.now - it.heard_at < stalled)
    }

    fn gains_place(
        &self,
        cx: &Context,
        uploads: &Uploads,
        boat: BoatId,
        stream: StreamId,
        lag: usize,
    ) -> bool {
        let before =
            self.rivals(cx, uploads, stream).filter(|it| it.goes_on() && !self.is_far_behind(lag, it.lag));
        lag > 0
            && uploads.index_of(boat, stream).is_none()
            && (before.count() as f64) < self.places(cx)
            && !self.gives_way(cx, uploads, boat, stream, lag)
    }

    fn keeps_place(&self, cx: &Context, uploads: &Uploads, &Upload { to, stream, lag, .. }: &Upload) -> bool {
        let before = self.rivals(cx, uploads, stream).filter(|it| (it.lag, it.to) > (lag, to));
        (before.count() as f64) < self.places(cx) && !self.gives_way(cx, uploads, to, stream, lag)
    }

    /// A boat that is further out never gives way, so one that only pretends to be behind cuts nobody off.
    fn gives_way(&self, cx: &Context, uploads: &Uploads, boat: BoatId, stream: StreamId, lag: usize) -> bool {
        let behind = self.rivals(cx, uploads, stream).filter(|it| self.is_far_behind(it.lag, lag));
        let share: f64 = behind.map(|it| it.window.rate.within(cx.radio.airtime(MAX_DATAGRAM))).sum();
        share > TAKEOVER_SHARE && !cx.neighbours.is_further_out(boat)
    }

    fn is_far_behind(&self, lag: usize, other: usize) -> bool {
        lag > 2 * other + self.config.far_behind_chunks
    }
}

fn has_memory(cx: &Context, uploads: &Uploads) -> bool {
    let symbols = |it: &Upload| it.orders().max(1) * chunk_size(cx, it.stream);
    uploads.active.iter().map(symbols).sum::<usize>() < MAX_SYMBOLS
}

/// In symbols.
fn chunk_size(cx: &Context, stream: StreamId) -> usize {
    cx.chunks.stream(stream).map_or(1, |it| it.layout.usual.needed.max(1).into())
}
