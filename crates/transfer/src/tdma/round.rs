//! The layout of one round, in microseconds on the schedule's clock.
//!
//! ```text
//! symbols | open | symbols | open | symbols | STEP 0 | few | step 1 | few | step 2 | ... | few
//! ```
//!
//! A boat that is receiving symbols hears no hidden neighbour, so all talk happens in control slots that everyone
//! keeps. The open slots let records and reports through. The steps elect the next round's senders. A beacon takes a
//! latency to arrive, so a few symbols fill the time between one step and the next.
//!
//! Under a cap that layout is in air time, which stands still in the [rests](super::rests). Long ones serve as the open slots.

use std::ops::Range;

use super::{Config, Params, Schedule, phase::PHASES, rests::Rests};

/// Beacons in one frame time. Each pays a frame's overhead, so where that is large, control slots must grow far more
/// than symbols do.
const BEACONS_PER_FRAME: f64 = 9.0;
/// The steps are tuned for rounds of this many frames. A shorter round loses less by a wrong choice, and has fewer and shorter ones.
const USUAL_ROUND: f64 = 1000.0;
/// The shortest round still has this share of the steps, and of their length.
const MIN_SCALE: f64 = 0.75;
/// Steps for a bid, a claim, its echo and a withdrawal, with one to spare. A round is lengthened to fit these.
const MIN_STEPS: u32 = 5;

/// However few frames it is given, a round has more slots than this: a `delay` before each step, and one after the last.
pub(super) fn fewest_slots(delay: u32, frame_time: u32) -> u32 {
    (MIN_STEPS + 1) * delay.div_ceil(frame_time)
}

pub struct Round {
    pub span: Range<u64>,
    pub params: Params,
    /// Symbols in the round, one to a slot.
    pub slots: u32,
    pub(super) rests: Rests,
    /// The span and the control slots, in air time.
    air: Range<u64>,
    control: Vec<ControlSlot>,
    /// The place of step 0 among them.
    first_step: usize,
    guard: u64,
}

struct ControlSlot {
    span: Range<u64>,
    slots_before: u32,
}

impl Round {
    /// The round that `now` falls in, of a schedule that is within its limits.
    pub fn at(config: &Config, schedule: &Schedule, now: u64) -> Option<Self> {
        let params = schedule.next.filter(|next| now >= next.from).unwrap_or(schedule.params);
        let Self { rests, air, .. } = Self::new(config, params, 0);
        let since =
            now.checked_sub(params.from).map(|_| rests.air_time(now) - rests.air_time(params.from))?;
        Some(Self::new(config, params, rests.air_time(now) - since % air.end))
    }

    fn new(config: &Config, params: Params, start: u64) -> Self {
        let frame = u64::from(params.frame_time);
        let between_steps = u64::from(params.delay).div_ceil(frame) as u32;
        let scale = (f64::from(params.frames) / USUAL_ROUND).sqrt().clamp(MIN_SCALE, 1.0);
        let usual_steps = (config.steps as f64 * scale).round() as u32;
        let steps_that_fit = (f64::from(params.frames) * config.election_share) as u32 / between_steps.max(1);
        let steps = steps_that_fit.max(MIN_STEPS).min(usual_steps);
        let body = u32::from(params.frames).saturating_sub(between_steps * steps).max(between_steps + 1);
        let runs = (f64::from(body) * frame as f64 / (config.open_slot_every_ms as f64 * 1000.0)).ceil();
        let parts =
            if params.has_rests() && params.short_rests.is_none() { 1 } else { body.min(runs as u32) };
        let open = (1..parts).map(|part| (body * part / parts, config.open_slot_frames));
        // Where latency leaves fewer steps, each has more to say.
        let are_long = params.has_long_steps || steps < usual_steps;
        let scale = scale * if are_long { config.long_steps } else { 1.0 };
        let frames_of = |step| scale * if step == 0 { config.first_step_frames } else { config.step_frames };
        let election = (0..steps).map(|step| (body + step * between_steps, frames_of(step)));
        let (mut control, mut silent) = (Vec::<ControlSlot>::new(), 0);
        for (slots_before, frames) in open.chain(election) {
            let begins = start + u64::from(slots_before) * frame + silent;
            let frames = frames * if config.signed_talk { config.signed_slots } else { 1.0 };
            let air = frames * (frame as f64 + BEACONS_PER_FRAME * f64::from(params.overhead));
            let length = air as u64 + 2 * config.guard_us;
            silent += length;
            control.push(ControlSlot { span: begins..begins + length, slots_before });
        }
        let (slots, first_step) = (body + between_steps * steps, parts as usize - 1);
        let air = start..start + u64::from(slots) * frame + silent;
        let rests = Rests::of(config, &params);
        let span = rests.clock(air.start)..rests.clock(air.end);
        Self { span, params, slots, rests, air, control, first_step, guard: config.guard_us }
    }

    /// The mean length of a round. One may have a rest more than the next.
    pub fn length(&self) -> u64 {
        ((self.air.end - self.air.start) as f64 / self.params.duty.get()) as u64
    }

    /// When so many more rounds will have followed this one.
    pub fn end_after(&self, rounds: u64) -> u64 {
        self.rests.clock(self.air.end + rounds * (self.air.end - self.air.start))
    }

    /// The [`Params::phase`] of the round that is so many after this one.
    pub(super) fn phase_after(&self, rounds: u64) -> Option<u8> {
        let gone = (self.air.start - self.rests.air_time(self.params.from)) / (self.air.end - self.air.start);
        self.params.phase.map(|first| ((u64::from(first) + gone + rounds) % u64::from(PHASES)) as u8)
    }

    /// When it is safe to speak in each control slot and rest.
    pub fn control_slots(&self) -> impl Iterator<Item = Range<u64>> {
        let rests = self.rests.within(&self.span).map(|rest| rest.start + self.guard..rest.end - self.guard);
        let mut slots: Vec<_> = self.control.iter().map(|slot| self.safe_part(slot)).collect();
        slots.extend(rests.filter(|rest| !rest.is_empty()));
        slots.sort_by_key(|slot| slot.start);
        slots.into_iter()
    }

    /// Whether one of those is a [short rest](super::short_rests).
    pub(super) fn is_a_short_rest(&self, slot: &Range<u64>) -> bool {
        self.params.short_rests.is_some() && slot.start == self.rests.next_rest(slot.start) + self.guard
    }

    /// When it is safe to speak in each step of the election.
    pub fn steps(&self) -> impl Iterator<Item = Range<u64>> {
        self.control[self.first_step..].iter().map(|slot| self.safe_part(slot))
    }

    /// Like a symbol, a control slot that begins before a rest runs on into it, and the next spell is that much emptier.
    fn safe_part(&self, ControlSlot { span, .. }: &ControlSlot) -> Range<u64> {
        let start = self.rests.clock(span.start);
        start + self.guard..start + (span.end - span.start) - self.guard
    }

    /// The first moment from `at` on at which a frame of this length runs into no control slot, and no cap's rest has begun.
    pub(super) fn clear_at(&self, at: u64, length: u64) -> u64 {
        if self.rests.is_resting(at) {
            return self.rests.clock(self.rests.air_time(at) + 1);
        }
        let air = self.rests.air_time(at);
        let next = self.control.iter().find(|slot| air < slot.span.end);
        next.filter(|slot| slot.span.start < air + length).map_or(at, |slot| self.rests.clock(slot.span.end))
    }

    /// When a slot's symbol should go on the air, and when the run of symbols that it is in begins.
    pub fn slot(&self, slot: u32) -> (u64, u64) {
        let (begins, first) = self.run_after(|control| control.slots_before <= slot);
        let due = self.rests.clock(begins + u64::from(slot - first) * u64::from(self.params.frame_time));
        (due, self.rests.clock(begins).max(self.rests.resumed(due)))
    }

    /// The slot that is on the air at `now`, or the next one if none is.
    pub fn slot_at(&self, now: u64) -> u32 {
        let ahead = if self.rests.is_resting(now) { self.params.frame_time } else { 0 };
        let now = self.rests.air_time(now) + u64::from(ahead);
        let (begins, first) = self.run_after(|control| control.span.start <= now);
        let since = now.saturating_sub(begins) / u64::from(self.params.frame_time);
        (u64::from(first) + since).min(self.slots.into()) as u32
    }

    /// The slots that went before this one since the last rest, or in the whole round if it has none.
    pub fn since_rest(&self, slot: u32) -> u32 {
        let rest = self.rests.resumed(self.slot(slot).0).saturating_sub(1);
        slot.saturating_sub(if rest > self.span.start { self.slot_at(rest) } else { 0 })
    }

    /// The slots that follow this one before the next rest.
    pub(super) fn until_rest(&self, slot: u32) -> u32 {
        self.slot_at(self.rests.next_rest(self.slot(slot).0)).saturating_sub(slot + 1)
    }

    /// The number of the symbol that a slot carries. It counts on from round to round, so no listener is sent the same
    /// symbol twice, and a symbol's number tells when it should have been sent.
    pub fn symbol(&self, slot: u32, code_length: u16) -> u16 {
        // A small change of pace must not move the count. The last round's late symbols would pass for a rival's in this
        // round, and the relay that heard them would give up its turn.
        let coarse_bits = self.params.frame_time.ilog2().saturating_sub(4);
        let pace = self.params.frame_time >> coarse_bits << coarse_bits;
        ((self.air.start / u64::from(pace) + u64::from(slot)) % u64::from(code_length)) as u16
    }

    pub fn slot_of(&self, symbol: u16, code_length: u16) -> u32 {
        let length = u32::from(code_length);
        (u32::from(symbol) + length - u32::from(self.symbol(0, code_length))) % length
    }

    /// The start and the first slot of the run of symbols that follows the last control slot which `has_passed`.
    fn run_after(&self, has_passed: impl FnMut(&&ControlSlot) -> bool) -> (u64, u32) {
        let before = self.control.iter().rfind(has_passed);
        before.map_or((self.air.start, 0), |control| (control.span.end, control.slots_before))
    }
}

#[cfg(test)]
mod tests {
    use driftnet_base::Fraction;

    use super::*;
    use crate::tdma::testing::{PARAMS, SCHEDULE, round_at};

    fn round(now: u64) -> Round {
        round_at(SCHEDULE, now)
    }

    #[test]
    fn no_symbol_is_on_the_air_in_a_control_slot() {
        let round = round(20_000_000);
        assert_eq!((round.slots, round.steps().count()), (PARAMS.frames.into(), 9));
        for slot in 0..round.slots {
            let (start, end) = (round.slot(slot).0, round.slot(slot).0 + u64::from(PARAMS.frame_time));
            assert!(round.control_slots().all(|control| end < control.start || control.end < start));
            assert!(round.span.start <= start && end <= round.span.end);
            assert_eq!((round.slot_at(start), round.slot_at(end - 1)), (slot, slot));
            assert_eq!(round.slot_of(round.symbol(slot, 1000), 1000), slot);
        }
    }

    #[test]
    fn a_beacon_arrives_before_the_next_step() {
        let steps: Vec<_> = round(0).steps().collect();
        assert!(steps.windows(2).all(|pair| pair[0].end + u64::from(PARAMS.delay) <= pair[1].start));
    }

    #[test]
    fn rounds_follow_each_other_through_a_change_of_parameters() {
        let first = round(0);
        let next = Params { from: first.span.end, frames: 2 * PARAMS.frames, ..PARAMS };
        let at = |now| round_at(Schedule { next: Some(next), ..SCHEDULE }, now);
        assert_eq!(at(next.from - 1).span, first.span);
        assert_eq!((at(next.from).span.start, at(next.from).params), (first.span.end, next));
    }

    #[test]
    fn a_round_is_as_long_as_the_last_and_its_symbols_are_numbered_on_from_there() {
        let (first, second) = (round(0), round(round(0).span.end));
        assert_eq!(first.length(), second.length());
        let skipped = second.symbol(0, 2400) - first.symbol(first.slots - 1, 2400);
        assert!((1..50).contains(&skipped), "{skipped}");
        assert!((0..second.slots).all(|slot| second.symbol(slot, 500) < 500));
    }

    #[test]
    fn a_small_change_of_pace_does_not_renumber_the_last_rounds_symbols_into_this_one() {
        let last = round(500_000_000);
        for frame_time in PARAMS.frame_time - 20..PARAMS.frame_time + 20 {
            let next = Some(Params { from: last.span.end, frame_time, ..PARAMS });
            let this = round_at(Schedule { next, ..SCHEDULE }, last.span.end);
            assert!(this.slot_of(last.symbol(last.slots - 1, 2400), 2400) > this.slots, "{frame_time}");
        }
    }

    #[test]
    fn nobody_speaks_at_either_end_of_a_control_slot() {
        let (round, guard) = (round(0), Config::default().guard_us);
        let (whole, safe) = (&round.control[0].span, round.control_slots().next().unwrap());
        assert_eq!((safe.start - whole.start, whole.end - safe.end), (guard, guard));
    }

    #[test]
    fn under_a_cap_any_ten_seconds_hold_the_same_number_of_slots() {
        let schedule = Schedule { params: Params { duty: Fraction::floor(0.25), ..PARAMS }, ..SCHEDULE };
        let at = |now| round_at(schedule, now);
        let rounds = std::iter::successors(Some(at(0)), |round| Some(at(round.span.end))).take(5);
        let due: Vec<_> = rounds.flat_map(|it| (0..it.slots).map(move |slot| it.slot(slot).0)).collect();
        let within = |start: &u64| due.iter().filter(|at| (*start..start + 10_000_000).contains(at)).count();
        let most = due.iter().map(within).max().unwrap() as u64 * u64::from(PARAMS.frame_time);
        assert!((2_300_000..2_500_000).contains(&most), "{most}");
        assert_eq!(at(0).end_after(1), at(at(0).span.end).span.end);
    }
}
