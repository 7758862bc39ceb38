//! A listener's timing of one sender.
//!
//! A symbol that was queued behind another frame arrives its own airtime after that one, plus any wait for other senders,
//! plus the difference of two latencies. The latencies average out, however late this host reads its socket. A mark that
//! was queued behind a symbol shows the wait alone, which tells a slow radio from two senders that defer to each other.

use std::time::Duration;

use driftnet_base::{Recent, Time, millis, seconds};

use super::slowness::TOLERANCE;
use crate::wire::{Mark, Slowness};

const ARRIVALS_KEPT: usize = 96;
const MARKS_KEPT: usize = 8;
/// About three turns' worth, which give the time to a few percent under 10 ms of jitter.
const GAPS_KEPT: usize = 768;
/// Frames overtake each other, so a mark is read only after this long.
const REORDERING: Duration = millis(25);
/// An arrival this long before a mark is from an earlier turn.
const STALE: Duration = seconds(4);
/// The fewest gaps that are judged. Twice as many are judged too, and so on, so a large change shows soon and a small one late.
const FEWEST: usize = 12;
/// A claim that the radio is slow needs this many gaps and waits before it is agreed to.
const GAPS_FOR_ASSENT: usize = 64;
const WAITS_FOR_ASSENT: usize = 8;
/// The standard errors by which gaps must differ from the stated rate, from any other settled claim, and from one on trial.
const AGAINST_THE_STATED: f64 = 3.8;
const AGAINST_A_CLAIM: f64 = 2.8;
const AGAINST_A_TRIAL: f64 = 0.5;
/// The least of those for leaving the first step, which takes long to find again.
const BACK_TO_THE_STATED: f64 = 2.0;
/// The same for withholding assent, and for the waits to count.
const FOR_ASSENT: f64 = 2.0;
const FOR_WAITS: f64 = 1.0;
/// Waits of up to this share of a symbol show no other sender.
const SMALL_WAIT: f64 = 0.05;
/// A settled claim stands until the step below suits with this much to spare, so that senders near the boundary stay alike.
const HYSTERESIS: f64 = 1.01;
/// Other traffic that takes all of the air would come between two symbols for this share of their time.
const WAIT_FOR_LOAD: f64 = 0.5;

#[derive(Default)]
pub(super) struct Stopwatch {
    arrivals: Recent<(u16, Time), ARRIVALS_KEPT>,
    /// The stated airtime of the last symbol, and its frames, each of which may wait.
    symbol: Duration,
    frames: u8,
    /// Each with its arrival, and its airtime by its own claim.
    unread: Recent<(Mark, Time, Duration), MARKS_KEPT>,
    gaps: Recent<Gap, GAPS_KEPT>,
    claim: Slowness,
}

/// The time from one arrival to another, over so many symbols that were sent back to back, in stated times of a symbol. Over
/// none, it is a mark's wait.
#[derive(Clone, Copy)]
struct Gap {
    symbols: u8,
    time: f32,
}

/// The sums from which the time of a symbol is fitted by least squares.
#[derive(Clone, Copy, Default)]
struct Sums {
    gaps: usize,
    symbols_squared: f64,
    products: f64,
    times_squared: f64,
    waits: usize,
    waited: f64,
}

/// How many times as long as stated a symbol takes.
#[derive(Clone, Copy, Debug)]
struct Estimate {
    factor: f64,
    error: f64,
    /// The same two without the time of another sender that this one defers to, if there seems to be one.
    less_a_rival: Option<(f64, f64)>,
    /// How sure it is that the radio is slower than stated, whatever the sender has waited for.
    errors_over_the_stated: f64,
}

impl Stopwatch {
    /// The symbol came in so many `frames`, each of that `stated` airtime.
    pub fn hear_symbol(&mut self, now: Time, number: u16, frames: u8, stated: Duration) {
        self.arrivals.push((number, now));
        (self.symbol, self.frames) = (stated * frames.into(), frames);
        while let Some((mark, at, airtime)) = self.unread.take(|&(_, at, _)| now - at >= REORDERING) {
            self.read(mark, at, airtime);
        }
    }

    pub fn hear_mark(&mut self, now: Time, mark: Mark, airtime: Duration) {
        // The older gaps may be from before a change that the sender has found. One step only refines a figure.
        if std::mem::replace(&mut self.claim, mark.claim).0.abs_diff(mark.claim.0) > 1 {
            self.gaps.keep_newest(FEWEST);
        }
        self.unread.push((mark, now, airtime));
    }

    fn read(&mut self, mark: Mark, marked_at: Time, airtime: Duration) {
        let symbol = self.symbol.as_micros() as f32;
        let between = |from: Time, to: Time| (to.0 as f64 - from.0 as f64) as f32 / symbol;
        let mut heard = [None; u64::BITS as usize];
        for &(number, at) in self.arrivals.iter().rev().filter(|&&(_, at)| marked_at - at < STALE) {
            heard
                .get_mut(usize::from(mark.number.wrapping_sub(number)))
                .into_iter()
                .for_each(|it| *it = Some(at));
        }
        let links: Vec<_> = (0..u64::BITS as u8).rev().collect();
        for chain in links.chunk_by(|_, &later| mark.chained >> later & 1 == 1) {
            let mut heard = chain.iter().filter_map(|&back| Some((back, heard[usize::from(back)]?)));
            if let Some(((first, began), (last, ended))) = heard.next().zip(heard.next_back()) {
                self.gaps.push(Gap { symbols: first - last, time: between(began, ended) });
            }
        }
        match heard[0] {
            Some(at) if mark.is_ahead => self.gaps.push(Gap { symbols: 1, time: between(marked_at, at) }),
            Some(at) => self.gaps.push(Gap { symbols: 0, time: between(at + airtime, marked_at) }),
            None => {}
        }
    }

    /// The slowness that was timed, if the sender's claim is surely wrong. Other traffic takes this `load` of the air.
    pub fn objection(&self, load: f64) -> Option<Slowness> {
        let errors = if self.claim == Slowness::NONE { AGAINST_THE_STATED } else { AGAINST_A_CLAIM };
        self.estimates(load).into_iter().find_map(|(_, it)| it.against(self.claim, errors, HYSTERESIS))
    }

    /// The slowness that was timed, once there are enough gaps to judge a claim that is on trial. One that is no slower than
    /// this station `expects` needs few. Any other needs gaps that are so many standard `errors` too long for the stated rate.
    pub fn verdict(&self, load: f64, expects: Slowness, errors: f64) -> Option<Slowness> {
        if let Some(objection) = self.objection(load) {
            return Some(objection);
        }
        let (sums, estimate) = self.estimates(load).pop()?;
        if self.claim <= expects {
            // Gaps that are probably too long may yet show that for sure.
            return (estimate.least(FOR_ASSENT) < self.claim.factor() * TOLERANCE).then_some(self.claim);
        }
        let assent = (estimate.errors_over_the_stated > errors).then_some(self.claim);
        let verdict = estimate.against(self.claim, AGAINST_A_TRIAL, 1.0).or(assent);
        verdict.filter(|_| sums.gaps >= GAPS_FOR_ASSENT && sums.waits >= WAITS_FOR_ASSENT)
    }

    /// From the newest few gaps, from twice as many, and so on, and last from all.
    fn estimates(&self, load: f64) -> Vec<(Sums, Estimate)> {
        let (mut sums, mut windows) = (Sums::default(), Vec::new());
        for &gap in self.gaps.iter() {
            sums.add(gap);
            if gap.symbols > 0 && sums.gaps == FEWEST << windows.len() {
                windows.push(sums);
            }
        }
        windows.extend((sums.gaps >= FEWEST).then_some(sums));
        // A few gaps may be close together by chance.
        windows
            .into_iter()
            .map(|it| (it, it.estimate(it.variance().max(sums.variance()), self.frames.into(), load)))
            .collect()
    }
}

impl Sums {
    fn add(&mut self, gap: Gap) {
        let (symbols, time) = (f64::from(gap.symbols), f64::from(gap.time));
        if gap.symbols == 0 {
            return (self.waits, self.waited) = (self.waits + 1, self.waited + time);
        }
        self.gaps += 1;
        self.symbols_squared += symbols * symbols;
        self.products += symbols * time;
        self.times_squared += time * time;
    }

    fn variance(&self) -> f64 {
        (self.times_squared - self.products.powi(2) / self.symbols_squared).max(0.0) / (self.gaps - 1) as f64
    }

    fn estimate(&self, variance: f64, frames: f64, load: f64) -> Estimate {
        let (gap, error) = (self.products / self.symbols_squared, (variance / self.symbols_squared).sqrt());
        let factor = gap / (1.0 + WAIT_FOR_LOAD * load);
        let waits = self.waits.max(1) as f64;
        let (wait, waits_error) = (frames * self.waited / waits, frames * (variance / waits).sqrt());
        let (rival, both_errors) = ((wait - (gap - factor)).max(0.0), error.hypot(waits_error));
        let has_rival = rival > FOR_WAITS * waits_error + SMALL_WAIT * factor;
        Estimate {
            factor,
            error,
            less_a_rival: has_rival.then_some((factor - rival, both_errors)),
            errors_over_the_stated: if has_rival { 0.0 } else { (factor - rival - 1.0) / both_errors },
        }
    }
}

impl Estimate {
    fn least(self, errors: f64) -> f64 {
        let (factor, error) = self.less_a_rival.unwrap_or((self.factor, self.error));
        factor - errors * error
    }

    /// The slowness that suits, if the claim is out by so many standard errors.
    fn against(self, claim: Slowness, errors: f64, spare: f64) -> Option<Slowness> {
        if self.least(errors) > claim.factor() && self.least(errors / 2.0) > claim.factor() * TOLERANCE {
            return Some(Slowness::suiting(self.least(0.0)));
        }
        // A mark may wait longer than a symbol does, so waits are no reason to go quicker.
        let less = claim.a_step_less()?;
        let errors = if less == Slowness::NONE { errors.max(BACK_TO_THE_STATED) } else { errors };
        if (self.factor + errors * self.error) * spare >= less.factor() * TOLERANCE {
            return None;
        }
        let may_be_as_stated = self.factor - self.error < TOLERANCE;
        Some(if may_be_as_stated { Slowness::NONE } else { Slowness::suiting(self.factor) })
    }
}

#[cfg(test)]
mod tests {
    use driftnet_base::Rng;

    use super::*;
    use crate::air::rate::marks::Marks;

    const SYMBOL: Duration = Duration::from_micros(6250);
    const MARK: Duration = Duration::from_micros(500);

    /// A sender of two symbols a spell, whose frames take so many times as long as stated. A fifth are lost.
    struct Air {
        slowness: f64,
        /// The chance that another sender's symbol goes ahead of each frame.
        rival: f64,
        /// The listener reads its socket only once in so many microseconds.
        reads_every: u64,
    }

    const RIGHT: Air = Air { slowness: 1.0, rival: 0.0, reads_every: 1 };

    impl Air {
        /// The listener after so many spells of a sender that makes this claim.
        fn play(&self, seed: u64, spells: u16, claim: Slowness, is_urgent: bool) -> Stopwatch {
            let (mut rng, mut marks, mut heard) = (Rng::with_seed(seed), Marks::default(), Vec::new());
            for spell in 0..spells {
                let (now, mut left_at) = (Time(0) + millis(100) * spell.into(), Time(0));
                for number in [2 * spell, 2 * spell + 1] {
                    marks.note(now, SYMBOL, number);
                    let mark = marks.take(now, MARK, is_urgent).map(|mark| Mark { claim, ..mark });
                    let mut frames = Vec::from_iter([None].into_iter().chain(mark.map(Some)));
                    frames.sort_by_key(|it| it.is_none_or(|mark| !mark.is_ahead));
                    for frame in frames {
                        let wait = if rng.f64() < self.rival { SYMBOL } else { Duration::ZERO };
                        left_at =
                            left_at.max(now) + wait + frame.map_or(SYMBOL, |_| MARK).mul_f64(self.slowness);
                        let at = Time((left_at.0 + rng.u64(..10_000)).next_multiple_of(self.reads_every));
                        heard.extend((rng.f64() > 0.2).then_some((at, number, frame)));
                    }
                }
            }
            heard.sort_by_key(|&(at, ..)| at);
            let mut stopwatch = Stopwatch::default();
            for (at, number, frame) in heard {
                match frame {
                    Some(mark) => stopwatch.hear_mark(at, mark, MARK.mul_f64(claim.factor())),
                    None => stopwatch.hear_symbol(at, number, 1, SYMBOL),
                }
            }
            stopwatch
        }

        /// Of a hundred listeners, how many object to the stated rate after so many spells.
        fn objections(&self, spells: u16) -> usize {
            let objects =
                |&seed: &u64| self.play(seed, spells, Slowness::NONE, false).objection(0.0).is_some();
            (0..100).filter(objects).count()
        }
    }

    #[test]
    fn half_the_rate_shows_within_two_seconds_and_a_small_shortfall_within_a_turn() {
        assert!(Air { slowness: 2.0, ..RIGHT }.objections(90) >= 90);
        assert!(Air { slowness: 1.25, ..RIGHT }.objections(500) >= 90);
    }

    #[test]
    fn nobody_objects_to_a_right_rate_however_late_the_listener_reads() {
        for (reads_every, spells) in [1, 7000, 47_000].into_iter().flat_map(|it| [(it, 60), (it, 1000)]) {
            assert_eq!(Air { reads_every, ..RIGHT }.objections(spells), 0, "{reads_every} {spells}");
        }
    }

    #[test]
    fn listeners_agree_that_a_radio_is_slow_but_not_that_a_sender_which_defers_is() {
        let agreeing = |air: Air| {
            let verdict = |seed| air.play(seed, 150, Slowness(4), true).verdict(0.0, Slowness::NONE, 3.2);
            (0..100).filter(|&seed| verdict(seed) == Some(Slowness(4))).count()
        };
        assert!(agreeing(Air { slowness: 2.0, ..RIGHT }) >= 70);
        assert_eq!(agreeing(Air { rival: 0.9, ..RIGHT }), 0);
    }

    #[test]
    fn a_radio_that_has_recovered_is_told_so() {
        let told = |seed| RIGHT.play(seed, 100, Slowness(4), true).objection(0.0);
        assert!((0..100).all(|seed| told(seed).is_some_and(|it| it < Slowness(4))));
    }
}
