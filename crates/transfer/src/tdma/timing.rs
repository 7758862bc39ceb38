//! The schedule that a boat keeps: its clock, its present round, and its lease.
//!
//! The coordinator renews the lease with its own figures, whatever others have said of it, and a schedule that
//! nobody renews ends. So neither false parameters nor a false coordinator outlast their liar by long. Each boat counts
//! the lease from when the renewal reached it, so the lease need not allow for the fleet's depth.

use std::ops::Range;

use driftnet_base::{BoatId, Spells, Time};

use super::{
    Beacon, Config, Params, Schedule, clock::Clock, coordinator::Coordinator, intrusion::Intrusion,
    limits::Limits, rests::Rests, round::Round, timers,
};
use crate::{ControlSlots, Restraint};

/// For this many steps of the election, a renewal or a newcomer makes the schedule worth describing.
const NEWS_STEPS: u8 = 4;
/// A change of parameters is announced at least this many rounds ahead.
const SHORTEST_NOTICE: u64 = 3;
const LONGEST_NOTICE: u64 = 10;
/// The notice grows by a round for this many rounds of the schedule's age. A schedule spreads by one hop a round, and
/// news by about four.
const ROUNDS_FOR_MORE_NOTICE: u64 = 4;
/// A lease is renewed once one part in this many has gone. No notice is longer than that part.
const LEASE_PARTS: u64 = 3;
/// One change is under way at a time, so the first waits this many rounds for news from the second hop, or twice as
/// many if it is not urgent.
const FIRST_CHANGE: u64 = 3;
/// A change is urgent if rounds must grow by this factor, since short rounds cost far more than long ones.
const URGENT: f64 = 1.04;
/// Rounds that are this many times too long were fitted to a cap that has ended. That change waits for nothing, since a
/// schedule's age in such rounds stays low for minutes.
const FAR_TOO_LONG: f64 = 2.5;
/// After a larger leap of the clock than is harmless, a boat sends nothing for this many rounds. The leap may take a
/// round for each hop, and must first reach the far side of every station that senses this one.
const LEAP_SPREAD_ROUNDS: u8 = 4;
/// Two clocks may drift apart by one part in this many. On a slow radio that is a leap in every round, and a boat that sat out each
/// would never send.
const DRIFT_PARTS: u64 = 5000;
/// A boat joins on one beacon, which may have waited for seconds while its computer was paused. So under a cap, one
/// beacon that is further ahead is enough to move the clock for this many rounds.
const NEWCOMER_ROUNDS: u8 = 4;

pub(super) struct Timing {
    config: Config,
    pub schedule: Schedule,
    pub round: Round,
    pub clock: Clock,
    /// `Some` if this boat began the schedule.
    pub coordinator: Option<Coordinator>,
    pub intrusion: Intrusion,
    pub limits: Limits,
    /// When this boat leaves the schedule unless it hears of a renewal, on the schedule's clock.
    lease_ends: u64,
    /// Steps for which the schedule is still worth describing.
    news: u8,
    /// Rounds for which boats nearby may still rest when this one did, before its clock leapt.
    out_of_step: u8,
    /// Rounds for which one beacon can make the clock leap.
    new_for: u8,
    /// This round's small leaps so far, in microseconds. They count as one.
    leapt: u64,
    /// Whether any round has begun outside a pause of deliveries, and whether this one began in a pause.
    has_run_unpaused: bool,
    is_paused: bool,
}

/// What a beacon turned out to be.
#[derive(PartialEq, Eq)]
pub(super) enum Heard {
    /// The beacon is from another schedule, or from another time.
    Foreign,
    InStep,
    /// We had missed a change of parameters, or our clock has leapt. We may now be in a different round.
    Realigned,
}

impl Timing {
    /// Begins a schedule just ahead of an election, with time for the neighbours to hear of it. The schedule rests when
    /// one would whose clock now read `rests_by`, whether for a cap or between spells.
    pub fn coordinate(
        now: Time,
        config: Config,
        schedule: Schedule,
        coordinator: Coordinator,
        rests_by: Option<u64>,
    ) -> Option<Self> {
        let first = Round::at(&config, &schedule, 0)?;
        let election = first.steps().next()?.start;
        let reads = election.saturating_sub(3 * u64::from(schedule.params.delay));
        let limits = coordinator.limits.clone();
        let rests =
            limits.spells.filter(|_| !schedule.params.has_rests()).map_or(first.rests, Rests::between);
        let reads = rests_by.map_or(reads, |other| rests.in_phase(reads, other));
        let timing =
            Self::new(now, config, Schedule { expires: limits.expiry(reads), ..schedule }, limits, reads)?;
        Some(Self { coordinator: Some(coordinator), new_for: 0, ..timing })
    }

    pub fn join(
        now: Time,
        config: Config,
        schedule: Schedule,
        limits: Limits,
        beacon: &Beacon,
    ) -> Option<Self> {
        Self::new(now, config, schedule, limits, earliest_arrival(beacon, &schedule))
    }

    /// A renewal gives only as much more time as it is later than the one that an `earlier` timing had, and an older one
    /// gives less. Otherwise boats that leave a dead schedule at different moments would bring each other back. One that
    /// is a whole lease later counts in full, however long it took to come. Returns `None` if the lease has run out.
    pub fn after(mut self, now: Time, earlier: Option<&Self>) -> Option<Self> {
        let name = |it: &Schedule| (it.stream, it.coordinator, it.latency);
        // A coordinator that begins again does so under the same name, but with its clock put back.
        let has_begun_again = |earlier: &Self| {
            self.schedule.expires < earlier.schedule.expires
                && self.clock.read(now) + u64::from(self.limits.most_delay()) < earlier.clock.read(now)
        };
        if let Some(earlier) = earlier.filter(|it| name(&it.schedule) == name(&self.schedule))
            && !has_begun_again(earlier)
            && self.schedule.expires < earlier.schedule.expires + self.limits.lease.as_micros() as u64
        {
            let ends = (earlier.lease_ends + self.schedule.expires).saturating_sub(earlier.schedule.expires);
            self.lease_ends = self.lease_ends.min(ends);
        }
        (self.clock.read(now) < self.lease_ends).then_some(self)
    }

    /// A boat that joins is behind by its beacon's jitter, and over many hops that would move the spells by a whole period.
    /// But a schedule has its spells when the one that it replaced had, so a boat that comes from that one knows the time.
    pub fn keep_spells_of(&mut self, now: Time, earlier: &Self) {
        let (reads, Params { delay, .. }) = (earlier.clock.read(now), self.schedule.params);
        let is_fresh = reads < earlier.round.span.end + timers::CLOCKS_AGREE_FOR_US;
        if let Some(spells) = self.limits.spells.filter(|_| is_fresh && !self.schedule.params.has_rests()) {
            let period = spells.period.as_micros() as u64;
            let lead = (reads % period + period - self.clock.read(now) % period) % period;
            if lead <= u64::from(delay.saturating_sub(self.schedule.latency)).min(period / 2) {
                self.clock.leap(lead, delay.into());
            }
        }
    }

    fn new(now: Time, config: Config, schedule: Schedule, limits: Limits, reads: u64) -> Option<Self> {
        let round = limits.allow(&schedule, reads).then(|| Round::at(&config, &schedule, reads))??;
        let clock = Clock::new(now, reads, schedule.params.delay.into());
        Some(Self {
            config,
            schedule,
            round,
            clock,
            coordinator: None,
            intrusion: Intrusion::new(),
            lease_ends: (reads + limits.kept_for()).min(timers::MAX_AGE_US),
            limits,
            news: NEWS_STEPS,
            out_of_step: 0,
            new_for: NEWCOMER_ROUNDS,
            leapt: 0,
            has_run_unpaused: false,
            is_paused: false,
        })
    }

    /// Of two schedules that meet, the older goes on.
    pub fn is_younger_than(&self, now: Time, other: &Schedule, beacon: &Beacon) -> bool {
        other.coordinator != self.schedule.coordinator
            && earliest_arrival(beacon, other) > self.clock.read(now)
    }

    pub fn hear(&mut self, now: Time, witness: Option<BoatId>, beacon: &Beacon) -> Heard {
        let name = |schedule: &Schedule| (schedule.stream, schedule.coordinator);
        let arrival = earliest_arrival(beacon, &self.schedule);
        let is_ours = beacon.tag == self.schedule.tag()
            && beacon.schedule.is_none_or(|other| name(&other) == name(&self.schedule))
            && self.clock.read(now)
                <= arrival + timers::REPLAY_AFTER_US + u64::from(self.schedule.params.delay);
        let is_behind = arrival > self.clock.read(now) + self.config.guard_us;
        if !(is_ours && self.clock.sync(now, witness, arrival)) {
            self.news = self.news.max(1);
            return if is_ours { self.leap_under_a_cap(now, witness, arrival) } else { Heard::Foreign };
        }
        // Our other neighbours are probably as far behind, and would otherwise hear it only in the next round.
        self.news = self.news.max(2 * u8::from(is_behind));
        let Some(other) = beacon.schedule.filter(|other| other.expires != self.schedule.expires) else {
            return Heard::InStep;
        };
        self.news = NEWS_STEPS;
        let reads = self.clock.read(now);
        let is_renewal = self.coordinator.is_none()
            && other.expires > self.schedule.expires
            && self.limits.allow(&other, reads);
        let Some(round) = is_renewal.then(|| Round::at(&self.config, &other, reads)).flatten() else {
            return Heard::InStep;
        };
        self.schedule = other;
        self.extend_lease(reads);
        if round.params == self.round.params {
            return Heard::InStep;
        }
        self.round = round;
        Heard::Realigned
    }

    /// A boat that is behind rests at the wrong time. So it waits for no vote, nor for the end of a round.
    fn leap_under_a_cap(&mut self, now: Time, witness: Option<BoatId>, arrival: u64) -> Heard {
        let delay = self.schedule.params.delay.into();
        let one_will_do = self.new_for > 0 && witness.is_none();
        let lead = if one_will_do {
            arrival.checked_sub(self.clock.read(now))
        } else {
            self.clock.agreed_lead(delay)
        };
        let Some(leap) = lead.filter(|_| self.schedule.params.has_rests()) else { return Heard::Foreign };
        self.clock.leap(leap, delay);
        self.news = NEWS_STEPS;
        self.leapt = self.leapt.saturating_add(leap);
        if self.leapt <= timers::HARMLESS_LEAP_US {
            return Heard::InStep;
        }
        let drift = self.round.length() / DRIFT_PARTS;
        if self.round.rests.shift(std::mem::take(&mut self.leapt)) > timers::HARMLESS_LEAP_US.max(drift) {
            self.out_of_step = LEAP_SPREAD_ROUNDS;
        }
        self.catch_up(now);
        Heard::Realigned
    }

    /// Whether this boat must sit out the round that is so many `ahead`, because neighbours may still rest at the old
    /// times. A station between two sets of spells would be busy in both.
    pub fn is_out_of_step(&self, ahead: u8) -> bool {
        self.out_of_step > ahead
    }

    /// When this round ends, or the lease if that is sooner.
    pub fn round_ends(&self) -> u64 {
        self.round.span.end.min(self.lease_ends)
    }

    /// A neighbour that has the renewal will pass it on, once it hears that we lack it.
    pub fn is_renewal_overdue(&self) -> bool {
        self.lease_ends < self.round.span.end + self.limits.kept_for() / 2
    }

    pub fn rounds_in_a_lease(&self) -> f64 {
        self.limits.kept_for() as f64 / self.round.length() as f64
    }

    /// Moves on to the round that the clock is now in. Returns whether the schedule goes on.
    pub fn advance(&mut self, now: Time) -> bool {
        self.clock.end_round(self.schedule.params.delay.into(), self.schedule.params.duty);
        let reads = self.clock.read(now);
        self.out_of_step = self.out_of_step.saturating_sub(1);
        self.new_for = self.new_for.saturating_sub(1);
        self.leapt = 0;
        if let Some(next) = self.schedule.next.take_if(|next| reads >= next.from) {
            self.schedule.params = next;
        }
        self.catch_up(now).then(|| self.renew(now)).is_some()
    }

    /// Finds the round that the clock is in. Returns whether the lease still runs.
    pub fn catch_up(&mut self, now: Time) -> bool {
        let reads = self.clock.read(now);
        let round = Round::at(&self.config, &self.schedule, reads).filter(|_| reads < self.lease_ends);
        round.map(|round| self.round = round).is_some()
    }

    /// At the coordinator: announces better parameters if there are any, and extends the lease if that is due.
    fn renew(&mut self, now: Time) {
        let Some(coordinator) = &mut self.coordinator else { return };
        coordinator.begin_round(now);
        coordinator.keep_pace(self.round.params.frame_time);
        let (length, end) = (self.round.length(), self.round.span.end);
        let (age, part) =
            (self.round.span.start / length, self.limits.lease.as_micros() as u64 / LEASE_PARTS);
        let longest = LONGEST_NOTICE.min((self.limits.kept_for() / LEASE_PARTS).div_ceil(length));
        let notice = (SHORTEST_NOTICE + age / ROUNDS_FOR_MORE_NOTICE).min(longest);
        let air = |params: &Params| f64::from(params.frames) * f64::from(params.frame_time);
        // Rounds that fitted a pause's spells would carry next to nothing, and would take minutes to shorten again.
        let awaits_the_end_of_a_pause = self.is_paused && self.has_run_unpaused;
        let may_change = |new: &Params| {
            let is_urgent =
                air(new) > air(&self.schedule.params) * URGENT || new.duty != self.schedule.params.duty;
            let is_due = age >= if is_urgent { FIRST_CHANGE } else { 2 * FIRST_CHANGE };
            self.schedule.next.is_none() && (is_due || air(new) * FAR_TOO_LONG < air(&self.schedule.params))
        };
        let change =
            coordinator.revise(&self.schedule.params, self.round.end_after(notice)).filter(may_change);
        let change = change.filter(|_| !awaits_the_end_of_a_pause);
        let phase = self.round.phase_after(notice + 1).unwrap_or(0);
        let change = change.map(|new| Params { phase: new.phase.and(Some(phase)), ..new });
        if change.is_some() || self.schedule.expires + part < self.limits.expiry(end) {
            self.schedule.next = self.schedule.next.or(change);
            self.extend_lease(self.clock.read(now));
            self.schedule.expires = self.limits.expiry(self.clock.read(now));
            self.news = NEWS_STEPS;
        }
    }

    fn extend_lease(&mut self, reads: u64) {
        self.lease_ends = (reads + self.limits.kept_for()).min(timers::MAX_AGE_US);
    }

    /// Call before each round, with the spells that this boat keeps to.
    pub fn set_spells(&mut self, spells: Option<Spells>) {
        self.limits.spells = spells;
        self.coordinator.iter_mut().for_each(|coordinator| coordinator.limits.spells = spells);
    }

    /// Call before each round.
    pub fn set_restraint(&mut self, restraint: Option<Restraint>) {
        self.is_paused = restraint == Some(Restraint::Pause);
        self.has_run_unpaused |= !self.is_paused;
    }

    pub fn next_round(&self) -> Option<Round> {
        Round::at(&self.config, &self.schedule, self.round.span.end)
    }

    /// Whether neighbours may not know the schedule as we do.
    pub fn is_news(&self) -> bool {
        self.news > 0
    }

    pub fn age_news(&mut self) {
        self.news = self.news.saturating_sub(1);
    }

    /// Whether a frame that arrives now took no air from this round's symbols, because it was sent in the last round or
    /// is talk from a control slot.
    pub fn was_out_of_the_way(&self, now: Time, is_symbol: bool) -> bool {
        let (reads, delay) = (self.clock.read(now), u64::from(self.round.params.delay));
        let arrivals =
            |slot: Range<u64>| slot.start + u64::from(self.schedule.latency)..slot.end + delay * 5 / 4;
        reads < self.round.span.start + delay
            || !is_symbol && self.round.control_slots().any(|slot| arrivals(slot).contains(&reads))
    }

    pub fn was_in_a_rest(&self, now: Time) -> bool {
        self.round.rests.is_resting(self.clock.read(now).saturating_sub(self.round.params.delay.into()))
    }

    /// Whether a symbol that arrives now was sent in a rest, by more than jitter or a frame that runs on could explain.
    pub fn was_deep_in_a_rest(&self, now: Time) -> bool {
        let Round { rests, params, .. } = &self.round;
        let latest = self.clock.read(now).saturating_sub(self.schedule.latency.into());
        let slack = params.delay.saturating_sub(self.schedule.latency) + 2 * params.frame_time;
        let earliest = latest.saturating_sub(slack.into());
        rests.is_resting(earliest) && rests.resumed(earliest) == rests.resumed(latest)
    }

    /// This round's control slots that are still to come, and the first of the next round's.
    pub fn control_slots(&self, now: Time) -> ControlSlots {
        let (next, local) = (self.next_round(), |at| self.clock.local(now, at));
        let all = self.round.control_slots().chain(next.iter().flat_map(|next| next.control_slots().take(1)));
        let to_come: Vec<_> = all.filter(|slot| slot.end > self.clock.read(now)).collect();
        // The last step is left open. It is the least missed, and a short round has no other open slot.
        let mut steps: Vec<_> = self.round.steps().collect();
        steps.pop();
        // The rests between steps are open too. An election can take half a minute, and all that waited for it would go
        // at once.
        // Short rests are not, since the cap has little to spare for talk in them.
        let is_a_short_rest = |slot: &Range<u64>| {
            let round = next.as_ref().filter(|next| slot.start >= next.span.start).unwrap_or(&self.round);
            round.is_a_short_rest(slot)
        };
        let is_reserved = |slot: &&Range<u64>| {
            steps.iter().any(|step| step.start <= slot.end && slot.start <= step.end) || is_a_short_rest(slot)
        };
        ControlSlots {
            slots: to_come.iter().map(|slot| local(slot.start)..local(slot.end)).collect(),
            reserved: to_come.iter().filter(is_reserved).map(|slot| local(slot.start)).collect(),
        }
    }
}

/// The least that the schedule's clock can read as this beacon arrives.
fn earliest_arrival(beacon: &Beacon, schedule: &Schedule) -> u64 {
    beacon.sent_at() + u64::from(schedule.latency)
}

#[cfg(test)]
mod tests {
    use driftnet_base::{Fraction, millis, seconds};

    use super::*;
    use crate::{
        Context,
        tdma::testing::{PARAMS, RADIO, SCHEDULE, World, joined, limits, round_at},
    };

    /// As at 100 kbps under the least cap, where a round takes minutes.
    fn slowest(cx: &Context) -> Timing {
        let mut timing = joined(cx);
        let params = Params { duty: Fraction::floor(0.16), frame_time: 120_000, ..PARAMS };
        timing.schedule.params = params;
        timing.round = round_at(timing.schedule, 0);
        timing
    }

    #[test]
    fn a_lease_runs_from_when_its_renewal_arrives_and_only_once() {
        let config = Config::default();
        // The coordinator's own lease ended at 60 s.
        let join = |second, earlier: Option<&Timing>, schedule| {
            let now = Time(0) + seconds(second);
            let beacon = Beacon { clock: now.0 / Beacon::TICK, ..Beacon::default() };
            Timing::join(now, config, schedule, limits(RADIO), &beacon)?.after(now, earlier)
        };
        let mut first = join(200, None, SCHEDULE).unwrap();
        assert!(first.advance(Time(0) + seconds(279)) && !first.advance(Time(0) + seconds(281)));
        assert!(join(279, Some(&first), SCHEDULE).is_some() && join(281, Some(&first), SCHEDULE).is_none());
        let later_by = |s: u64| Schedule { expires: SCHEDULE.expires + s * 1_000_000, ..SCHEDULE };
        let rejoins = |second, renewal| join(second, Some(&first), renewal).is_some();
        assert!(rejoins(281, later_by(27)) && rejoins(306, later_by(27)) && !rejoins(308, later_by(27)));
        assert!(rejoins(900, later_by(80)));
        let older = Schedule { expires: SCHEDULE.expires - 27_000_000, ..SCHEDULE };
        assert!(rejoins(250, older) && !rejoins(281, older));
        // The same coordinator has begun again, on a new clock.
        let now = Time(0) + seconds(281);
        let anew = Timing::join(now, config, older, limits(RADIO), &Beacon::default()).unwrap();
        assert!(anew.after(now, Some(&first)).is_some());
    }

    #[test]
    fn a_boat_that_changes_schedules_keeps_its_spells_if_jitter_explains_the_difference() {
        let spells = Some(Spells::of_length(millis(12), 0.5, PARAMS.frame_duration()));
        let leap = |behind: u64, after_s| {
            let (earlier, now) = (joined(&World::new(1).cx()), Time(0) + seconds(after_s));
            let beacon = Beacon { clock: (1_000_000 - behind) / Beacon::TICK, ..Beacon::default() };
            let mut timing = Timing::join(now, Config::default(), SCHEDULE, limits(RADIO), &beacon).unwrap();
            let before = timing.clock.read(now);
            timing.set_spells(spells);
            timing.keep_spells_of(now, &earlier);
            timing.clock.read(now) - before
        };
        assert_eq!([leap(8000, 10), leap(16_000, 10), leap(8000, 100)], [8000, 0, 0]);
    }

    #[test]
    fn a_boat_does_not_sit_out_rounds_for_the_drift_of_one() {
        let mut world = World::new(1);
        world.hold_a_delta();
        let cx = &world.cx();
        for (lead, sits_out) in [(30_000, false), (300_000, true)] {
            let mut timing = slowest(cx);
            timing.leap_under_a_cap(cx.now, None, timing.clock.read(cx.now) + lead);
            assert_eq!(timing.is_out_of_step(1), sits_out);
        }
    }

    #[test]
    fn under_a_cap_talk_does_not_wait_for_a_whole_election() {
        let mut world = World::new(1);
        world.hold_a_delta();
        let cx = &mut world.cx();
        let timing = slowest(cx);
        let (slots, steps) = (timing.control_slots(cx.now), Vec::from_iter(timing.round.steps()));
        let local = |at| timing.clock.local(cx.now, at);
        for pair in steps.windows(2) {
            let at = slots.next(local(pair[0].start), cx.rng, false).unwrap();
            assert!(local(pair[0].end) < at && at < local(pair[1].start));
        }
    }
}
