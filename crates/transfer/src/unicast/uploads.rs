//! All the feeds that this station provides.

use std::time::Duration;

use driftnet_base::{BoatId, MAX_DATAGRAM, StreamId, Time, millis};

use super::{Config, MAX_ORDERS, Offer, Receipt, needs::Needs, round_trip::LONGEST, upload::Upload, window::Meter};
use crate::{Class, Context};

const MAX_UPLOADS: usize = 12;
/// Of the frame that carries an offer.
const USUAL_SIZE: usize = 64;

#[derive(Default)]
pub(super) struct Uploads {
    config: Config,
    active: Vec<Upload>,
    round_trip: Duration,
    is_timed: bool,
    spread_until: Time,
    usual: Duration,
    unloaded: Duration,
    rate: Meter,
    pace: super::pace::Pace,
    pub seek_at: Time,
    rested_at: Time,
    poll_at: Time,
}

fn ms(ms: f64) -> Duration { Duration::from_micros((ms * 1e3) as u64) }

impl Uploads {
    pub fn new(config: Config) -> Self {
        Self { config, ..Self::default() }
    }

    fn place(&self, boat: BoatId, stream: StreamId) -> Option<usize> {
        self.active.iter().position(|upload| (upload.to, upload.stream) == (boat, stream))
    }

    fn time(&mut self, trip: Duration) {
        self.round_trip = trip.min(if self.is_timed { self.round_trip } else { LONGEST });
        self.usual = if self.is_timed { (self.usual * 7 + trip.min(LONGEST)) / 8 } else { self.round_trip };
        self.unloaded = if self.is_timed { self.unloaded.min(self.usual).min(self.round_trip + millis(10)) } else { self.round_trip + millis(10) };
        self.is_timed = true;
    }

    pub fn acknowledge(&mut self, cx: &mut Context, needs: &mut Needs, from: BoatId, receipt: &Receipt) {
        let (now, stream) = (cx.now, receipt.stream);
        let at = match self.place(from, stream) {
            Some(at) => at,
            None if self.active.len() < MAX_UPLOADS => {
                self.active.push(Upload::new(now, from, stream));
                self.active.len() - 1
            }
            None => return,
        };
        self.poll_at = now;
        if !self.active[at].is_news(receipt) {
            return;
        }
        if let Some(echo) = receipt.echo {
            self.time(millis(stamp(now).wrapping_sub(echo).into()));
            self.active[at].offered_at.take_if(|at| stamp(*at) == echo);
        }
        let span = self.round_trip.mul_f64(self.config.tau).max(ms(self.config.span));
        if let Some((left, trip)) = receipt.latest.and_then(|it| self.active[at].window.acknowledge(now, it, span, ms(self.config.reorder_ms))) {
            self.time(trip);
            self.rate.add(now, left, span);
            self.active[at].acknowledged(now);
        }
        let before = self.active[at].orders();
        self.active[at].follow(cx, &receipt.orders, self.round_trip, |chunk| needs.take(from, stream.chunk(chunk)));
        let upload = &mut self.active[at];
        if before == 0 && upload.orders() > 0 { note!(cx, "feed", ""); }
        if upload.orders() == 0 && upload.offered_at.is_none() {
            if before == 0 { note!(cx, "not_sent", "offer_declined", to = from.0); }
            self.active.remove(at);
            self.seek_at = now;
        } else {
            weigh(cx, needs, upload, &self.config);
            self.rested_at = now;
        }
    }

    pub fn deadline(&self) -> Time {
        self.poll_at.min(self.seek_at)
    }

    fn first_window(&self) -> f64 {
        self.config.window_symbols + self.config.start * self.rate.within(self.unloaded) / self.config.uploads
    }

    fn limit(&self, upload: &Upload) -> f64 {
        self.first_window() + upload.window.rate.within(self.round_trip + ms(self.config.window_ms))
    }

    fn is_far_behind(&self, lag: usize, other: usize) -> bool {
        lag as f64 > self.config.far * other as f64 + self.config.far_behind_chunks as f64
    }

    /// Whether a boat with this lag is worth a place. `own` is the feed that it has.
    fn has_place(&self, cx: &Context, to: Option<BoatId>, stream: StreamId, lag: usize, own: Option<usize>) -> bool {
        let capped = cx.radio.is_capped();
        let others = || self.active.iter().enumerate().filter(|&(at, it)| Some(at) != own && (capped || it.stream == stream) && cx.now - it.heard_at < self.round_trip + millis(self.config.stalled_ms));
        let ahead = others().filter(|&(at, it)| match own {
            Some(own) => (it.lag, own) > (lag, at),
            None => !self.is_far_behind(lag, it.lag) && (it.unsent() > 0 || it.offered_at.is_some()),
        });
        let soaked: f64 = others().filter(|(_, it)| self.is_far_behind(it.lag, lag)).map(|(_, it)| it.window.rate.within(ms(self.config.window_ms))).sum();
        (ahead.count() as f64) < if capped { 1.0 } else { self.config.uploads }
            && (soaked * self.config.soak < self.config.queue || to.is_none_or(|to| cx.neighbours.is_further_out(to)))
    }

    /// A boat has just said what it needs.
    pub fn consider(&mut self, cx: &mut Context, needs: &mut Needs, to: BoatId, stream: StreamId) -> Option<Offer> {
        let lag = needs.lag(cx, to, stream);
        (lag > 0 && self.may_begin(cx) && self.place(to, stream).is_none() && needs.is_rested(cx.now, to, stream) && self.has_place(cx, Some(to), stream, lag, None))
            .then(|| self.begin(cx, needs, to, stream))
    }

    fn may_begin(&self, cx: &Context) -> bool {
        self.active.len() < MAX_UPLOADS && (!cx.radio.is_capped() || cx.now >= self.rested_at.max(cx.air.idle_at()))
    }

    fn begin(&mut self, cx: &mut Context, needs: &mut Needs, to: BoatId, stream: StreamId) -> Offer {
        self.rested_at = cx.now + cx.air.period(Class::Advert, USUAL_SIZE);
        // Every neighbour may be making offers to the same boat, which they would drown.
        let round_of_offers = cx.radio.bare_airtime(USUAL_SIZE) * cx.neighbours.crowd() as u32;
        let rest = millis(self.config.offer_again_ms)..round_of_offers.div_f64(self.config.offer_share);
        needs.approached(cx.now, to, stream, rest);
        self.is_timed &= !self.active.is_empty();
        let mut upload = Upload::new(cx.now, to, stream);
        weigh(cx, needs, &mut upload, &self.config);
        self.active.push(upload);
        self.poll_at = cx.now;
        note!(cx, "approach", "");
        self.offer(cx, needs, self.active.len() - 1)
    }

    fn lead(&self, upload: &Upload) -> usize {
        (self.first_window().max(upload.window.in_flight() as f64).max(upload.window.rate.within(self.usual)) * self.config.lead) as usize
    }

    fn offer(&mut self, cx: &mut Context, needs: &mut Needs, at: usize) -> Offer {
        let upload = &self.active[at];
        let Upload { to, stream, .. } = *upload;
        let lead = self.lead(upload);
        let size = cx.chunks.stream(stream).map_or(1, |it| it.layout.usual.needed.max(1));
        let count = (lead * 3 / 2).saturating_sub(upload.unsent()).div_ceil(size.into()).clamp(1, MAX_ORDERS);
        let symbols = (upload.window.in_flight() + lead * 3 / 2).try_into().unwrap_or(u16::MAX);
        let others = self.active.iter().filter(|it| it.stream == stream && it.to != to);
        let proposed = Vec::from_iter(others.flat_map(|it| it.proposed.iter().copied()));
        let chunks = needs.offer(cx, &self.config, to, stream, &proposed, self.config.chunks_offered + 2 * (count - 1));
        note!(cx, "offer", "", to = to.0);
        self.active[at].proposed = chunks.iter().copied().take(count).collect();
        self.active[at].offered_at = Some(cx.now);
        Offer { stream, stamp: stamp(cx.now), symbols, chunks }
    }

    /// Returns the offers to make, and whether each begins a feed.
    pub fn poll(&mut self, cx: &mut Context, needs: &mut Needs) -> Vec<(BoatId, Offer, bool)> {
        let mut offers = Vec::new();
        let (now, before) = (cx.now, self.active.len());
        self.active.retain(|upload| now < upload.lapses_at(&self.config, self.round_trip));
        let send_at = self.send(cx);
        let mut seeks = self.active.len() < before || now >= self.seek_at;
        for at in 0..self.active.len() {
            let upload = &self.active[at];
            // An offer that symbols sent after it have overtaken is lost.
            let awaited = upload.offered_at.is_some_and(|at| now < at + self.round_trip.mul_f64(self.config.reoffer) || upload.heard_at <= at);
            if upload.orders() > 0 && !awaited && upload.unsent() < self.lead(upload) {
                weigh(cx, needs, &mut self.active[at], &self.config);
                let upload = &self.active[at];
                if upload.lag > upload.orders() && self.has_place(cx, Some(upload.to), upload.stream, upload.lag, Some(at)) {
                    offers.push((upload.to, self.offer(cx, needs, at), false));
                } else if upload.heard_at == now {
                    seeks = true;
                }
            }
        }
        if seeks {
            let found = self.seek(cx, needs);
            let again = found.is_some() || needs.is_anyone_resting(now) && (self.active.len() as f64) < self.config.uploads || !self.may_begin(cx);
            self.seek_at = if again { now + millis(self.config.offer_gap_ms) * if found.is_some() { 1 } else { 4 } } else { Time::NEVER };
            offers.extend(found.map(|(to, stream)| (to, self.begin(cx, needs, to, stream), true)));
        }
        let lapses = self.active.iter().map(|upload| upload.lapses_at(&self.config, self.round_trip));
        self.poll_at = lapses.fold(send_at, Time::min);
        offers
    }

    fn seek(&self, cx: &mut Context, needs: &Needs) -> Option<(BoatId, StreamId)> {
        if !self.may_begin(cx) { return None }
        let mut streams = Vec::from_iter(needs.streams().filter(|&stream| self.has_place(cx, None, stream, 0, None)));
        cx.rng.shuffle(&mut streams);
        let mut rng = cx.rng.fork();
        streams.into_iter().find_map(|stream| {
            let needy = needs.needy(cx, &mut rng, stream).filter(|&(boat, lag)| self.place(boat, stream).is_none() && self.has_place(cx, Some(boat), stream, lag, None));
            Some((needy.take(self.config.boats_compared).max_by_key(|&(_, lag)| lag)?.0, stream))
        })
    }

    fn send(&mut self, cx: &mut Context) -> Time {
        let now = cx.now;
        let patience = (self.round_trip + millis(self.config.repeat_ms)).min(self.usual.mul_f64(self.config.trips) + millis(20));
        let is_paced = !cx.chunks.wanted().is_empty() && self.usual > self.round_trip + ms(self.config.late);
        let budget = self.config.queue + self.rate.within(self.unloaded) * self.config.gain + self.config.per * self.active.len() as f64;
        let mut in_flight: usize = self.active.iter().map(|upload| upload.window.in_flight()).sum();
        let mut spent = [false; MAX_UPLOADS];
        loop {
            let is_due = |it: &Upload| now >= it.probe_at(patience) || ((it.window.in_flight() as f64) < self.config.least || (in_flight as f64) < budget && (it.window.in_flight() as f64) < self.limit(it)) && it.orders() > 0;
            let load = |it: &Upload| it.window.in_flight() as f64 / it.weight;
            let due = self.active.iter().enumerate().filter(|&(at, it)| !spent[at] && is_due(it));
            let Some((at, _)) = due.min_by(|a, b| load(a.1).total_cmp(&load(b.1))) else { break };
            if cx.radio.is_capped() && now < cx.air.idle_at() {
                return cx.air.idle_at();
            }
            if is_paced && let Some(at) = self.pace.wait(cx, &self.config) { return at }
            let gap = self.unloaded.div_f64(budget);
            let early = (self.spread_until - now).saturating_sub(gap.mul_f64(self.config.burst).max(millis(2)));
            if early.as_micros() > 0 { return now + early + gap * 4 }
            let is_probe = now >= self.active[at].probe_at(patience);
            if self.active[at].send(cx, is_probe, self.config.expect) {
                in_flight += 1;
                self.spread_until = self.spread_until.max(now) + gap;
                if is_paced { self.pace.sent(cx, &self.config); }
            } else {
                spent[at] = true;
            }
        }
        // A probe that is overdue waits for its symbol, and `poll` is called when that is ready.
        self.active.iter().map(|it| it.probe_at(patience)).filter(|&at| at > now).min().unwrap_or(Time::NEVER)
    }
}

fn weigh(cx: &Context, needs: &Needs, upload: &mut Upload, config: &Config) {
    upload.lag = needs.lag(cx, upload.to, upload.stream) + upload.orders();
    let chunks = cx.chunks.stream(upload.stream).map_or(1, |it| it.layout.chunks);
    upload.weight = ((upload.lag + config.far_behind_chunks) as f64 / f64::from(chunks)).powf(config.power);
}

fn stamp(at: Time) -> u32 {
    (at.0 / 1000) as u32
}
