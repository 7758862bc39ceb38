//! Sets a beat's tempo from what listeners measure: a round should bring one whole chunk to nearly all of
//! them. Too long wastes its end; too short and the next hop waits a round for a few symbols.

use std::time::Duration;

use driftnet_release::BoatId;

use crate::{
    recent::Recent,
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
/// A frame time above the nominal by more than noise is put down to a longer preamble, as far as 802.11b's.
const NOISE: Duration = Duration::from_micros(100);
const MOST_OVERHEAD: Duration = Duration::from_micros(400);
/// The share of ballots that should arrive before the election's next step.
const IN_TIME: f64 = 0.85;

/// Rounds are lengthened for [weather](super::weather) elsewhere that leaves less than the first share of the
/// delivery here. Any boat can make that up, so never for less than the second.
const BAD_WEATHER: f64 = 0.92;
const WORST_WEATHER: f64 = 0.7;

/// Of each kind of measurement; and of the timings that were taken before the beat.
const KEPT: usize = 128;
const SOUNDINGS_KEPT: usize = 16;

/// A tempo is changed only for a difference larger than one of these: shares, and for frames a share of the margin.
const FRAME_TIME_STEP: f64 = 0.002;
const FRAMES_STEP: f64 = 0.17;
const DELAY_STEP: f64 = 0.25;
/// For frames in bad weather, where the figures are rough and a change may not reach everyone.
const WEATHER_STEP: f64 = 0.06;

pub(super) struct Conductor {
    /// K.
    needed: f64,
    nominal: Duration,
    frame_times: Recent<f64, KEPT>,
    delays: Recent<f64, KEPT>,
    /// Each with whoever gave the figure while it may yet be improved on.
    deliveries: Recent<(Option<BoatId>, f64), KEPT>,
    /// The worst delivery that has been told of.
    weather: f64,
    /// The share of the air that others took from our last turn.
    crowding: f64,
}

impl Conductor {
    pub fn new(needed: u16, nominal: Duration) -> Self {
        Self {
            needed: needed.into(),
            nominal,
            frame_times: Recent::default(),
            delays: Recent::default(),
            deliveries: Recent::default(),
            weather: 1.0,
            crowding: 0.0,
        }
    }

    pub fn timed(&mut self, frame_time: u32) {
        let nominal = self.nominal.as_secs_f64() * 1e6;
        let measured = f64::from(frame_time).clamp(nominal / 4.0, nominal * 4.0);
        self.frame_times.push((measured * (1.0 - self.crowding)).max(measured.min(nominal)));
    }

    /// Others are taking this share of the air from our turn. That stretches the batches that are timed here, but
    /// it is no reason to slow the whole fleet: each sender makes room for what it hears.
    pub fn crowded(&mut self, share: f64) {
        self.crowding = share;
    }

    /// A listener's figure for this round so far. It replaces its earlier one.
    pub fn delivered(&mut self, listener: BoatId, delivery: Fraction) {
        self.deliveries.retain(|&(from, _)| from != Some(listener));
        self.deliveries.push((Some(listener), delivery.midpoint()));
    }

    pub fn told_of_weather(&mut self, worst: Fraction) {
        self.weather = worst.get();
    }

    pub fn end_round(&mut self) {
        self.deliveries.iter_mut().for_each(|(from, _)| *from = None);
    }

    /// What was measured before the beat was measured in noise, so it soon gives way.
    pub fn begin(&mut self) {
        self.frame_times.keep_newest(SOUNDINGS_KEPT);
        self.end_round();
    }

    /// A ballot took `delay` to arrive, by the beat's clock.
    pub fn heard(&mut self, listener: BoatId, delay: u64, delivery: Option<Fraction>) {
        if let Some(delivery) = delivery {
            self.delivered(listener, delivery);
        }
        self.delays.push(delay as f64);
    }

    pub fn frame_time(&self) -> Duration {
        let Some(median) = quantile(self.frame_times.iter().copied(), 0.5) else { return self.nominal };
        let least = median.min(self.nominal.as_secs_f64() * 1e6) * TOO_QUICK;
        // Other traffic can only stretch a batch, so those far above the quickest quarter are left out.
        let quick =
            quantile(self.frame_times.iter().copied().filter(|&time| time >= least), 0.25).unwrap_or(median);
        let clean = self.frame_times.iter().filter(|&&time| (time / quick - 1.0).abs() < 4.0 * TIMING_ERROR);
        let (sum, count) = clean.fold((quick, 1.0), |(sum, count), time| (sum + time, count + 1.0));
        Duration::from_secs_f64(sum / count * (1.0 + SLACK + TIMING_ERROR / f64::sqrt(count)) / 1e6)
    }

    pub fn frames_for_a_chunk(&self) -> u16 {
        (self.needed / self.worst_delivery() / (1.0 - self.margin()).max(0.6)) as u16 + 1
    }

    /// The share of a round that is spare.
    fn margin(&self) -> f64 {
        let usual = self.delivery();
        let chance = CHANCE_MARGIN * ((1.0 - usual) / self.needed).sqrt();
        // Judged from the luckier listeners, since jamming spoils the rest.
        let lucky = quantile(self.deliveries.iter().map(|&(_, delivery)| delivery), 0.84);
        let uneven = lucky
            .filter(|_| self.deliveries.len() >= FEWEST_DELIVERIES)
            .map_or(0.0, |lucky| lucky / usual - 1.0);
        chance.max(UNEVEN_MARGIN * uneven).max(SPARE_FRAMES / self.needed)
    }

    pub fn tempo(&self, from: u64, delay: u32) -> Option<Tempo> {
        (!self.frame_times.is_empty()).then(|| Tempo {
            from,
            frame_time: self.frame_time().as_micros() as u32,
            delay,
            delivery: Fraction::nearest(self.worst_delivery()),
            frames: self.frames_for_a_chunk(),
            overhead: (self.frame_time().saturating_sub(self.nominal + NOISE)).min(MOST_OVERHEAD).as_micros()
                as u16,
        })
    }

    /// A better tempo to begin at `from`, if there is one worth the change.
    pub fn revise(&self, old: &Tempo, from: u64) -> Option<Tempo> {
        let differs = |new: f64, old: f64, step: f64| (new / old - 1.0).abs() > step;
        let delay = quantile(self.delays.iter().copied(), IN_TIME).filter(|_| self.delays.len() >= KEPT / 8);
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
        let mut samples: Vec<_> = self.deliveries.iter().map(|&(_, delivery)| delivery).collect();
        samples.sort_by(f64::total_cmp);
        let middle = &samples[samples.len() / 4..samples.len() - samples.len() / 4];
        if middle.is_empty() {
            ASSUMED_DELIVERY
        } else {
            (middle.iter().sum::<f64>() / middle.len() as f64).max(0.2)
        }
    }
}

fn quantile(samples: impl Iterator<Item = f64>, share: f64) -> Option<f64> {
    let mut samples: Vec<_> = samples.collect();
    samples.sort_by(f64::total_cmp);
    let at = share * samples.len().checked_sub(1)? as f64;
    Some(samples[at as usize] + at.fract() * (samples[at.ceil() as usize] - samples[at as usize]))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The frame time that these timings give on a radio that should take 6,300 microseconds, in whole hundreds.
    fn pace(crowding: f64, timings: &[u32]) -> u128 {
        let mut conductor = Conductor::new(500, Duration::from_micros(6300));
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
