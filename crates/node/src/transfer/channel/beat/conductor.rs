//! Sets a beat's tempo from what listeners measure: a round should bring one whole chunk to nearly all of
//! them. Too long wastes its end; too short and the next hop waits a round for a few symbols.

use std::time::Duration;

use driftnet_release::BoatId;

use super::{
    limits::Limits,
    samples::{self, Samples, quantile},
};
use crate::{
    Time,
    wire::{Fraction, Tempo},
};

/// Standard deviations of loss that a round allows for: of chance alone, and of uneven links and fades. Those
/// spread listeners so far that it is quicker to top some up than to wait for all in every round.
const CHANCE_MARGIN: f64 = 3.0;
const UNEVEN_MARGIN: f64 = 1.2;
const FEWEST_DELIVERIES: usize = 4;
/// Even with no loss: a sender may start late, and a listener must decode before its own turn.
const SPARE_FRAMES: f64 = 14.0;
/// Until a listener says otherwise.
const ASSUMED_DELIVERY: f64 = 0.8;
/// Frames are paced this much slower than measured, so that the radio's queue stays empty.
const SLACK: f64 = 0.001;
/// A timing below this share of the nominal, and of the median, has been altered. Too slow a tempo only wastes air,
/// but too quick a one fills every queue, drowns the elections, and leaves no way to take a better timing.
const TOO_QUICK: f64 = 0.9;
/// The error of one timing, with 10 ms of jitter.
const TIMING_ERROR: f64 = 0.006;
/// A frame time above the nominal by more than noise is put down to a longer preamble.
const NOISE: Duration = Duration::from_micros(100);
/// The share of ballots that should arrive before the election's next step.
const IN_TIME: f64 = 0.85;

/// Rounds are lengthened for [weather](super::weather) elsewhere that leaves less than the first share of the
/// delivery here. Any boat can make that up, so never for less than the second.
const BAD_WEATHER: f64 = 0.92;
const WORST_WEATHER: f64 = 0.7;

/// The share by which an old sample may differ from the recent ones, and be kept.
const FRAME_TIME_TOLERANCE: f64 = 0.025;
const TOLERANCE: f64 = 0.1;
/// Of the timings that were taken before the beat.
const SOUNDINGS_KEPT: usize = 16;

/// A tempo is changed only for a difference larger than one of these: shares, and for frames a share of the margin.
const FRAME_TIME_STEP: f64 = 0.002;
const FRAMES_STEP: f64 = 0.17;
const DELAY_STEP: f64 = 0.25;
/// For frames in bad weather, where the figures are rough and a change may not reach everyone.
const WEATHER_STEP: f64 = 0.03;

pub(super) struct Conductor {
    pub limits: Limits,
    /// When this round began.
    round: Time,
    frame_times: Samples,
    delays: Samples,
    deliveries: Samples,
    /// The worst delivery that has been told of.
    weather: f64,
    /// The share of the air that others took from our last turn.
    crowding: f64,
}

impl Conductor {
    pub fn new(now: Time, limits: Limits) -> Self {
        Self {
            limits,
            round: now,
            frame_times: Samples::default(),
            delays: Samples::default(),
            deliveries: Samples::default(),
            weather: 1.0,
            crowding: 0.0,
        }
    }

    pub fn timed(&mut self, frame_time: u32) {
        let nominal = self.limits.nominal.as_secs_f64() * 1e6;
        let measured = f64::from(frame_time).clamp(nominal / 4.0, nominal * 4.0);
        self.frame_times.add(self.round, None, (measured * (1.0 - self.crowding)).max(measured.min(nominal)));
    }

    /// Others are taking this share of the air from our turn. That stretches the batches that are timed here, but
    /// it is no reason to slow the whole fleet: each sender makes room for what it hears.
    pub fn crowded(&mut self, share: f64) {
        self.crowding = share;
    }

    /// A listener's figure for this round so far. It replaces its earlier one.
    pub fn delivered(&mut self, listener: BoatId, delivery: Fraction) {
        self.deliveries.add(self.round, Some(listener), delivery.midpoint());
    }

    pub fn told_of_weather(&mut self, worst: Fraction) {
        self.weather = worst.get();
    }

    pub fn end_round(&mut self, now: Time) {
        self.frame_times.review(now, self.limits.lease, FRAME_TIME_TOLERANCE);
        self.deliveries.review(now, self.limits.lease, TOLERANCE);
        self.delays.review(now, self.limits.lease, TOLERANCE);
        self.round = now;
    }

    /// What was measured before the beat was measured in noise, so it soon gives way.
    pub fn begin(&mut self, now: Time) {
        self.frame_times.keep_newest(SOUNDINGS_KEPT);
        self.round = now;
    }

    /// A ballot took `delay` to arrive, by the beat's clock.
    pub fn heard(&mut self, listener: BoatId, delay: u64, delivery: Option<Fraction>) {
        if let Some(delivery) = delivery {
            self.delivered(listener, delivery);
        }
        self.delays.add(self.round, None, delay as f64);
    }

    pub fn frame_time(&self) -> Duration {
        let times = || self.frame_times.values();
        let Some(median) = quantile(times(), 0.5) else { return self.limits.nominal };
        let least = median.min(self.limits.nominal.as_secs_f64() * 1e6) * TOO_QUICK;
        // Other traffic can only stretch a batch, so those far above the quickest quarter are left out.
        let quick = quantile(times().filter(|&time| time >= least), 0.25).unwrap_or(median);
        let clean = times().filter(|&time| (time / quick - 1.0).abs() < 4.0 * TIMING_ERROR);
        let (sum, count) = clean.fold((quick, 1.0), |(sum, count), time| (sum + time, count + 1.0));
        Duration::from_secs_f64(sum / count * (1.0 + SLACK + TIMING_ERROR / f64::sqrt(count)) / 1e6)
    }

    pub fn frames_for_a_chunk(&self) -> u16 {
        (f64::from(self.limits.symbols) / self.worst_delivery() / (1.0 - self.margin()).max(0.6)) as u16 + 1
    }

    /// The share of a round that is spare.
    fn margin(&self) -> f64 {
        let usual = self.delivery();
        let chance = CHANCE_MARGIN * ((1.0 - usual) / f64::from(self.limits.symbols)).sqrt();
        // Judged from the luckier listeners, since jamming spoils the rest.
        let lucky = quantile(self.deliveries.values(), 0.84);
        let uneven = lucky
            .filter(|_| self.deliveries.len() >= FEWEST_DELIVERIES)
            .map_or(0.0, |lucky| lucky / usual - 1.0);
        chance.max(UNEVEN_MARGIN * uneven).max(SPARE_FRAMES / f64::from(self.limits.symbols))
    }

    pub fn tempo(&self, from: u64, delay: u32) -> Option<Tempo> {
        let overhead = self.frame_time().saturating_sub(self.limits.nominal + NOISE);
        let tempo = Tempo {
            from,
            frame_time: self.frame_time().as_micros() as u32,
            delay,
            delivery: Fraction::nearest(self.worst_delivery()),
            frames: self.frames_for_a_chunk(),
            overhead: overhead.as_micros().try_into().unwrap_or(u16::MAX),
        };
        (self.frame_times.len() > 0).then(|| self.limits.clamp(tempo))
    }

    /// A better tempo to begin at `from`, if there is one worth the change.
    pub fn revise(&self, old: &Tempo, from: u64) -> Option<Tempo> {
        let differs = |new: f64, old: f64, step: f64| (new / old - 1.0).abs() > step;
        let delay =
            quantile(self.delays.values(), IN_TIME).filter(|_| self.delays.len() >= samples::KEPT / 8);
        let frames_step =
            if self.worst_delivery() < self.delivery() { WEATHER_STEP } else { FRAMES_STEP * self.margin() };
        self.tempo(from, delay.map_or(old.delay, |delay| delay as u32)).filter(|new| {
            differs(new.delay.into(), old.delay.into(), DELAY_STEP)
                || differs(new.frame_time.into(), old.frame_time.into(), FRAME_TIME_STEP)
                || differs(new.frames.into(), old.frames.into(), frames_step)
        })
    }

    fn worst_delivery(&self) -> f64 {
        let here = self.delivery();
        if self.weather < here * BAD_WEATHER { self.weather.max(here * WORST_WEATHER) } else { here }
    }

    /// The mean of the middle half, which a few deaf or jammed listeners do not move.
    fn delivery(&self) -> f64 {
        let mut samples: Vec<_> = self.deliveries.values().collect();
        samples.sort_by(f64::total_cmp);
        let middle = &samples[samples.len() / 4..samples.len() - samples.len() / 4];
        if middle.is_empty() {
            ASSUMED_DELIVERY
        } else {
            (middle.iter().sum::<f64>() / middle.len() as f64).max(0.2)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The frame time that these timings give on a radio that should take 6,300 microseconds, in whole hundreds.
    fn pace(crowding: f64, timings: &[u32]) -> u128 {
        let mut conductor =
            Conductor::new(Time::default(), Limits::of(500, Duration::from_micros(6300), false));
        conductor.crowded(crowding);
        timings.iter().for_each(|&timing| conductor.timed(timing));
        conductor.frame_time().as_micros() / 100 * 100
    }

    #[test]
    fn a_few_altered_timings_do_not_quicken_the_pace() {
        assert_eq!(pace(0.0, &[0, 127, 6300, 6310, 6320]), 6300);
        assert_eq!(pace(0.0, &[4800, 4810, 4820]), 4800);
    }

    #[test]
    fn air_that_others_take_from_the_conductor_does_not_slow_it() {
        assert_eq!(pace(0.2, &[7400, 7900, 7950]), 6300);
        assert_eq!(pace(0.0, &[7900, 7910, 7920]), 7900);
    }
}
