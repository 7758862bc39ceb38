//! When a boat may run a [`Probe`], and how it helps with its neighbours' probes and keeps out of their way.

use std::time::Duration;

use driftnet_base::{BoatId, ChunkId, Fraction, MAX_DATAGRAM, Time, TokenBucket};

use super::{
    Config, Message, Schedule,
    arrivals::Arrivals,
    long_latency::LongLatency,
    probe::{BATCH, BATCH_LISTENERS, NEAR_THE_NOMINAL, Probe},
    slow_pace::SlowPace,
    timers,
    timing::Timing,
    topology::Topology,
};
use crate::{Class, Context, Payload};

/// If a neighbour's probe starts no schedule, all who heard it hold its chunk and may probe at once, hidden from each other.
/// Three would break a cap. So they go at half the pace, for as long as the rests of this many symbols.
const HALF_PACE_RESTS: u32 = 3000;
/// A measured frame time above this multiple of the nominal is doubted.
const FAR_TOO_SLOW: f64 = 1.3;

pub(super) struct Prober {
    config: Config,
    probe: Option<Probe>,
    /// No probe of this boat's begins before this.
    retry_at: Time,
    /// What this boat's last probe measured.
    last_frame_time: Option<Duration>,
    pub cached: CachedEstimate,
    pub long_latency: LongLatency,
    pub slow_pace: SlowPace,
    /// Until when this boat leaves the air to a neighbour's probe.
    quiet_until: Time,
    /// Until when it starts none of its own for that reason.
    waits_until: Time,
    /// Until when boats that this one cannot hear may be probing.
    others_probe_until: Time,
    air_for_probes: TokenBucket,
    waits: TokenBucket,
    air_for_answers: TokenBucket,
}

impl Prober {
    pub fn new(config: Config) -> Self {
        Self {
            config,
            probe: None,
            retry_at: Time::default(),
            last_frame_time: None,
            cached: CachedEstimate::default(),
            long_latency: LongLatency::default(),
            slow_pace: SlowPace::default(),
            quiet_until: Time::default(),
            waits_until: Time::default(),
            others_probe_until: Time::default(),
            air_for_probes: TokenBucket::new(timers::PROBE_QUIET_BURST),
            waits: TokenBucket::new(timers::PROBE_QUIET_BURST),
            air_for_answers: TokenBucket::new(timers::PROBE_ANSWER_BURST),
        }
    }

    pub fn may_start(&self, now: Time) -> bool {
        now >= self.retry_at.max(self.waits_until)
    }

    /// Starts a probe with the chunk that `asker` has asked for.
    pub fn start(&mut self, cx: &Context, asker: BoatId, chunk: ChunkId) {
        let cached = self.cached.get(cx.now).filter(|_| self.config.cached_estimate);
        self.probe = Probe::new(cx, self.config, asker, chunk, cached);
        if let Some(probe) = &mut self.probe {
            probe.shares_the_air = cx.now < self.others_probe_until;
            probe.allow_latency(self.long_latency.most());
        }
    }

    /// Ends this boat's probe, and its wait for any neighbour's.
    pub fn stop(&mut self, now: Time) {
        self.probe = None;
        (self.quiet_until, self.waits_until) = (now, now);
    }

    /// Whether this boat or a neighbour is probing.
    pub fn needs_quiet(&self, now: Time) -> bool {
        self.probe.is_some() || now < self.quiet_until
    }

    pub fn deadline(&self) -> Time {
        self.probe.as_ref().map_or(Time::NEVER, |probe| probe.wake_at)
    }

    /// Returns the schedule to start, once a probe has succeeded. The schedule rests when the `earlier` one does.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        earlier: Option<&Timing>,
        has_lone_relay: bool,
        leads_the_fleet: bool,
    ) -> Option<Timing> {
        let probe = self.probe.take_if(|probe| !probe.poll(cx))?;
        probe.timed().into_iter().for_each(|frame_time| self.slow_pace.note_probe(cx, frame_time));
        let timing = probe
            .finish(cx, self.config, earlier, has_lone_relay, leads_the_fleet)
            .filter(|it| self.believes_pace(cx, it));
        if timing.is_none() {
            note!(cx, "schedule", "probe_failed");
            self.retry_at = cx.between(timers::PROBE_RETRY.start, timers::PROBE_RETRY.end);
        }
        timing
    }

    /// A schedule with rests is never timed again. So a probe that finds the radio far too slow counts only if the last probe
    /// found the same.
    fn believes_pace(&mut self, cx: &Context, timing: &Timing) -> bool {
        let frame_time = timing.round.params.frame_duration();
        let earlier = self.last_frame_time.replace(frame_time);
        !timing.round.params.has_rests()
            || cx.spells.is_some()
            || frame_time <= cx.radio.bare_airtime(MAX_DATAGRAM).mul_f64(FAR_TOO_SLOW)
            || earlier.is_some_and(|earlier| frame_time <= earlier.mul_f64(NEAR_THE_NOMINAL))
    }

    /// Leaves the air to a neighbour that is probing. Anyone can seem to, so pulls pause for half of the time at most.
    ///
    /// Under a cap this boat's own probe may wait for good, because holders that probe together would break the cap.
    pub fn give_way(&mut self, cx: &Context, neighbour: BoatId) {
        let lasts = cx.radio.stretched(timers::PROBE_QUIET);
        let price = |until: Time| {
            timers::PROBE_QUIET.mul_f64(2.0 * (cx.now + lasts - until.max(cx.now)).div_duration_f64(lasts))
        };
        self.others_probe_until = cx.now + cx.radio.rest(MAX_DATAGRAM) * HALF_PACE_RESTS;
        // The allowance for pauses is earned as much more slowly as a cap makes them longer.
        let slowed_now = Time((cx.now.0 as f64 * timers::PROBE_QUIET.div_duration_f64(lasts)) as u64);
        if self.air_for_probes.take(slowed_now, price(self.quiet_until)) {
            self.quiet_until = cx.now + lasts;
        }
        if self.waits.take(cx.now, price(self.waits_until)) {
            self.waits_until = cx.now + lasts;
            // Two probes would measure each other.
            self.probe.take_if(|_| neighbour < cx.id);
        }
    }

    /// Answers a neighbour's pings and batches, and takes the answers to this boat's own.
    pub fn hear(
        &mut self,
        cx: &mut Context,
        topology: &Topology,
        arrivals: &Arrivals,
        from: BoatId,
        message: &Message,
    ) {
        match *message {
            Message::Ping { to, sent } if to == cx.id && self.may_answer(cx) => {
                cx.broadcast(&Message::Pong { to: from, sent, heard: cx.now.0 as u32 });
            }
            Message::Pong { to, sent, .. } if to == cx.id => {
                self.long_latency.hear_pong(cx.now, sent);
                let Some(probe) = &mut self.probe else { return };
                self.long_latency.consider(cx, (cx.now.0 as u32).wrapping_sub(sent) / 2);
                probe.allow_latency(self.long_latency.most());
                probe.hear(cx, from, message);
            }
            Message::TimeBatch { last } if topology.speaks(cx, BATCH_LISTENERS) && self.may_answer(cx) => {
                if let Some(run) = arrivals.of(from)
                    && let Some(spacing) = run.spacing(last, BATCH)
                {
                    let delivery = Fraction::floor(run.delivery());
                    let timing = Message::Timing { to: from, frame_time: spacing as u32, delivery };
                    cx.air.send(Class::Advert, None, vec![Payload::new(&timing)]);
                }
            }
            _ => self.probe.iter_mut().for_each(|probe| probe.hear(cx, from, message)),
        }
    }

    /// Call for each symbol that is heard.
    pub fn hear_symbol(&mut self) {
        self.probe.iter_mut().for_each(|probe| probe.has_heard_symbols = true);
    }

    fn may_answer(&mut self, cx: &Context) -> bool {
        self.air_for_answers.take(cx.now, cx.radio.slowed(timers::PROBE_ANSWER_INTERVAL))
    }
}

/// The quickest of the last schedules, and until when it holds. Noise only ever adds time.
#[derive(Default)]
pub(super) struct CachedEstimate(Option<(Schedule, Time)>);

impl CachedEstimate {
    /// For a schedule that is doing some good here.
    pub fn note(&mut self, now: Time, mut schedule: Schedule) {
        // A schedule that has slowed down since may only have met noise, which the next need not.
        if let Some(Schedule { params, .. }) = self.get(now).filter(|old| old.tag() == schedule.tag()) {
            schedule.params.frame_time = schedule.params.frame_time.min(params.frame_time);
        }
        let symbol_time = |it: &Schedule| f64::from(it.params.frame_time) / it.params.delivery.get();
        let is_quicker =
            |old: &Schedule| symbol_time(old) < symbol_time(&schedule) && old.tag() != schedule.tag();
        self.0 =
            Some((self.get(now).filter(is_quicker).unwrap_or(schedule), now + timers::ESTIMATE_LIFETIME));
    }

    pub fn get(&self, now: Time) -> Option<Schedule> {
        self.0.filter(|&(_, until)| now < until).map(|(schedule, _)| schedule)
    }
}
