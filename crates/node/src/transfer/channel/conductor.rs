//! Sets a beat's tempo from what listeners measure: a round should bring one whole chunk to nearly all of
//! them. Too long wastes its end; too short and the next hop waits a round for a few symbols.

use std::{collections::VecDeque, time::Duration};

use driftnet_release::BoatId;

use crate::wire::Tempo;

const TIMINGS_KEPT: usize = 64;
const DELIVERIES_KEPT: usize = 160;
/// Frames are paced this much slower than measured, so that the radio's queue stays empty.
const SLACK: f64 = 0.002;
/// The error of one timing, with 10 ms of jitter.
const TIMING_ERROR: f64 = 0.006;
/// How many rounds it costs the fleet if every listener falls just short in one. Fitted by trial.
const SHORTFALL_COST: f64 = 3.0;
/// Until a listener says otherwise.
const ASSUMED_DELIVERY: f64 = 0.8;
/// A tempo is changed only for a difference larger than these.
const FRAME_TIME_STEP: f64 = 0.002;
const FRAMES_STEP: f64 = 0.008;

pub(super) struct Conductor {
    /// K.
    needed: f64,
    nominal: Duration,
    frame_times: VecDeque<f64>,
    /// Newest first, with whoever gave the figure while it may yet be improved on.
    deliveries: VecDeque<(Option<BoatId>, f64)>,
}

impl Conductor {
    pub fn new(needed: u16, nominal: Duration) -> Self {
        Self { needed: needed.into(), nominal, frame_times: VecDeque::new(), deliveries: VecDeque::new() }
    }

    pub fn timed(&mut self, frame_time: u32) {
        let nominal = self.nominal.as_secs_f64() * 1e6;
        self.frame_times.push_front(f64::from(frame_time).clamp(nominal / 4.0, nominal * 4.0));
        self.frame_times.truncate(TIMINGS_KEPT);
    }

    /// A listener's figure for this round so far. It replaces its earlier one.
    pub fn delivered(&mut self, listener: BoatId, delivery: u8) {
        self.deliveries.retain(|&(from, _)| from != Some(listener));
        self.deliveries.push_front((Some(listener), (f64::from(delivery) + 0.5) / 255.0));
        self.deliveries.truncate(DELIVERIES_KEPT);
    }

    pub fn end_round(&mut self) {
        self.deliveries.iter_mut().for_each(|(from, _)| *from = None);
    }

    pub fn frame_time(&self) -> Duration {
        let doubt = TIMING_ERROR / (self.frame_times.len() as f64).sqrt();
        let measured = quantile(self.frame_times.iter().copied(), 0.5);
        measured.map_or(self.nominal, |micros| Duration::from_secs_f64(micros * (1.0 + SLACK + doubt) / 1e6))
    }

    pub fn frames_for_a_chunk(&self) -> u16 {
        let usual = self.delivery(0.5);
        // Chance alone spreads listeners this much. Uneven links and fades show as more.
        let chance = usual * ((1.0 - usual).max(0.01) / self.needed).sqrt();
        let seen = (self.delivery(0.75) - self.delivery(0.25)) / 1.35;
        let trust = self.deliveries.len() as f64 / (self.deliveries.len() as f64 + 8.0);
        let spread = chance.max(seen * trust);
        // Where one more symbol saves as much in shortfalls as it costs, if deliveries are normal.
        let deviations = (2.0 * (0.4 * SHORTFALL_COST * usual / spread).ln()).max(0.0).sqrt();
        (self.needed / (usual - deviations * spread).max(usual * 0.6)) as u16 + 1
    }

    pub fn tempo(&self, from: u64, delay: u32) -> Option<Tempo> {
        (!self.frame_times.is_empty()).then(|| Tempo {
            from,
            frame_time: self.frame_time().as_micros() as u32,
            delay,
            delivery: (self.delivery(0.5) * 255.0) as u8,
            frames: self.frames_for_a_chunk(),
        })
    }

    /// A better tempo to begin at `from`, if there is one worth the change.
    pub fn revise(&self, old: &Tempo, from: u64) -> Option<Tempo> {
        let differs = |new: f64, old: f64, step: f64| (new / old - 1.0).abs() > step;
        self.tempo(from, old.delay).filter(|new| {
            differs(new.frame_time.into(), old.frame_time.into(), FRAME_TIME_STEP)
                || differs(new.frames.into(), old.frames.into(), FRAMES_STEP)
        })
    }

    fn delivery(&self, share: f64) -> f64 {
        let measured = quantile(self.deliveries.iter().map(|&(_, delivery)| delivery), share);
        measured.unwrap_or(ASSUMED_DELIVERY).clamp(0.2, 1.0)
    }
}

fn quantile(samples: impl Iterator<Item = f64>, share: f64) -> Option<f64> {
    let mut samples: Vec<_> = samples.collect();
    samples.sort_by(f64::total_cmp);
    let at = share * samples.len().checked_sub(1)? as f64;
    Some(samples[at as usize] + at.fract() * (samples[at.ceil() as usize] - samples[at as usize]))
}
