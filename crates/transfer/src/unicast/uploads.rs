//! All the feeds that this station provides, and how they share its radio.

use driftnet_base::{BoatId, StreamId, Time, millis};

use super::{
    Config, Receipt,
    beat::Beat,
    coasting::Coasting,
    needs::Needs,
    pipe::Pipe,
    stamp,
    timers::{LATE_RECEIPT_MARGIN, PROBE_MARGIN},
    upload::Upload,
};
use crate::Context;

/// The most feeds of all streams together, including those that are stalled or only offered.
pub(super) const MAX_UPLOADS: usize = 12;
/// A feed may always have this many symbols in flight, so that no other can starve it.
const MIN_WINDOW: usize = 4;

#[derive(Default)]
pub(super) struct Uploads {
    config: Config,
    pub active: Vec<Upload>,
    pub pipe: Pipe,
    pub beat: Beat,
    poll_at: Time,
}

impl Uploads {
    pub fn new(config: Config) -> Self {
        Self { config, ..Self::default() }
    }

    pub fn index_of(&self, boat: BoatId, stream: StreamId) -> Option<usize> {
        self.active.iter().position(|upload| (upload.to, upload.stream) == (boat, stream))
    }

    /// On a link that is slower than any timeout allows for, every receipt comes after its feed has lapsed. So a receipt
    /// opens the feed again, though only for chunks that were offered.
    pub fn acknowledge(&mut self, cx: &mut Context, needs: &mut Needs, from: BoatId, receipt: &Receipt) {
        let (now, stream) = (cx.now, receipt.stream);
        if self.index_of(from, stream).is_none() && self.active.len() < MAX_UPLOADS {
            self.active.push(Upload::new(now, from, stream));
        }
        let Some(at) = self.index_of(from, stream).filter(|&at| self.active[at].accept_serial(receipt))
        else {
            return;
        };
        let upload = &mut self.active[at];
        if let Some(echo) = receipt.echo {
            self.pipe.time(millis(stamp(now).wrapping_sub(echo).into()));
            if upload.offered_at.take_if(|at| stamp(*at) == echo).is_some() && receipt.orders.is_empty() {
                note!(cx, "not_sent", "offer_declined", to = from.0);
            }
        }
        if receipt.latest.is_some_and(|symbol| upload.window.acknowledge(now, symbol, &mut self.pipe)) {
            upload.heard(now);
        }
        let have = cx.chunks.offered(stream);
        let was_offered = |chunk| have.is_some_and(|have| needs.take(have, from, stream.chunk(chunk)));
        upload.follow(cx, &receipt.orders, self.pipe.round_trip, was_offered);
        upload.prepare(cx);
        upload.weigh(cx, needs, &self.config);
        self.poll_at = now;
    }

    pub fn deadline(&self) -> Time {
        self.poll_at
    }

    /// Call after `poll` and any offers, so that `deadline`, which is asked after every frame, has nothing to work out.
    pub fn watch_for_lapses(&mut self) {
        let lapses = self.active.iter().map(|upload| upload.lapses_at(&self.config, self.pipe.round_trip));
        self.poll_at = lapses.fold(self.poll_at, Time::min);
    }

    /// Returns whether a feed has ended.
    pub fn poll(&mut self, cx: &mut Context) -> bool {
        let before = self.active.len();
        self.active.retain(|upload| cx.now < upload.lapses_at(&self.config, self.pipe.round_trip));
        self.poll_at = self.send(cx);
        self.active.len() < before
    }

    /// Sends what the windows allow, and returns when to go on. Each feed's part of what is in flight follows its weight.
    fn send(&mut self, cx: &mut Context) -> Time {
        let Self { config, active, pipe, beat, .. } = self;
        let (now, is_capped) = (cx.now, cx.radio.is_capped());
        let probe_timeout =
            (pipe.round_trip + millis(config.repeat_ms)).min(2 * pipe.usual_trip + PROBE_MARGIN);
        // A station that wants nothing has no receipts of its own to make room for.
        let rests = !cx.chunks.wanted().is_empty()
            && !is_capped
            && pipe.usual_trip > pipe.round_trip + LATE_RECEIPT_MARGIN;
        let budget = pipe.budget(cx, active.len(), config.queue_symbols + (MIN_WINDOW * active.len()) as f64);
        // Under a cap no receipt is crowded out, and a receiver holds its receipts back to slow its provider.
        let coasting = if is_capped { Coasting::off(now) } else { Coasting::new(cx, active) };
        let mut room = budget - active.iter().map(|it| coasting.in_flight(it)).sum::<f64>();
        // Spare symbols waste air, so they go only when the radio would otherwise wait for receipts.
        let work: usize = active.iter().map(|it| it.window.in_flight() + it.unsent()).sum();
        let with_spares = (work as f64) < pipe.holds();
        let mut is_spent = [false; MAX_UPLOADS];
        loop {
            let is_due = |it: &Upload| {
                let most = pipe.first_window(config)
                    + it.window.rate.within(pipe.round_trip + millis(config.window_ms));
                let has_room =
                    it.window.in_flight() < MIN_WINDOW || room > 0.0 && coasting.in_flight(it) < most;
                has_room && it.lacks_a_symbol(with_spares) || now >= it.probe_at(probe_timeout)
            };
            let load = |at: &usize| coasting.in_flight(&active[*at]) / active[*at].weight;
            let due = (0..active.len()).filter(|&at| !is_spent[at] && is_due(&active[at]));
            let Some(at) = due.min_by(|a, b| load(a).total_cmp(&load(b))) else { break };
            let ready_at = match () {
                _ if is_capped => cx.air.idle_at(),
                _ if rests => beat.ready_at(cx, config, pipe.round_trip),
                _ => pipe.ready_at(now, budget),
            };
            if now < ready_at {
                return ready_at;
            }
            let is_probe = now >= active[at].probe_at(probe_timeout);
            is_spent[at] = !active[at].send(cx, is_probe, with_spares);
            if !is_spent[at] {
                room -= 1.0;
                if rests { beat.count_symbol(cx) } else { pipe.count_symbol(now, budget) }
            }
        }
        // A probe that is overdue waits for its symbol, and `poll` is called when that is ready.
        let probes = active.iter().map(|it| it.probe_at(probe_timeout)).filter(|&at| at > now);
        probes.fold(coasting.frees_room_at(active), Time::min)
    }
}
