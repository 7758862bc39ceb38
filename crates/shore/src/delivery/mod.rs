//! How the newest live release has spread, as far as shore has been told, and how long the rest should take.
//!
//! Most boats keep quiet while a release moves past them, so the curve trails the truth. It begins when shore first
//! sees the release, and again if shore restarts. The forecast does not trail: see [`pace`].

pub mod forecast;
mod pace;
pub(crate) mod radios;
mod range;
mod speeds;

use std::collections::BTreeMap;

use driftnet_base::Time;
use driftnet_node::Radio;
use driftnet_release::{BoatId, Layout, Report, Version};
use serde::{Deserialize, Serialize};

pub use self::pace::Timing;
use self::{
    pace::{Reading, quantile},
    range::Range,
    speeds::Speeds,
};
use crate::timers::LATELY;

/// When a curve has this many points, every other one is dropped.
const MAX_POINTS: usize = 512;
/// After this long at the radios' full speed, boats report whether or not the air is free.
const LONGEST_QUIET_S: u64 = 1800;
/// A release is taken to be moving for this long, while no boat has said how fast.
const FIRST_READING_S: u64 = 300;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delivery {
    pub version: Version,
    pub elapsed_s: u64,
    /// The longest time that the release has been forecast to need.
    pub(crate) moving_s: u64,
    /// Boats that have yet to say that they hold the release, and are not out of contact.
    pub lacking: usize,
    /// The time until the connected boats hold the release. Zero once the forecast has run out, and `None` while
    /// there is none.
    pub remaining_s: Option<u64>,
    /// The range in which the true time should lie. `None` unless some time remains.
    pub remaining_range: Option<Range>,
    /// The curve of the delivery, with a point for each change.
    pub points: Vec<Point>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Point {
    pub at_s: u64,
    pub holding: usize,
    pub running: usize,
}

impl Delivery {
    /// Heartbeats wait while a release moves, so that time is not held against a boat.
    pub(crate) fn is_too_long(&self, silence_s: u64) -> bool {
        let excused_s =
            self.moving_s.min(self.elapsed_s).saturating_sub(self.elapsed_s.saturating_sub(silence_s));
        silence_s - excused_s >= LATELY.as_secs()
    }

    fn add(&mut self, point: Point) {
        if self.points.last().is_none_or(|&last| point != Point { at_s: point.at_s, ..last }) {
            if self.points.len() == MAX_POINTS {
                self.points = self.points.iter().copied().step_by(2).collect();
            }
            self.points.push(point);
        }
    }
}

pub(crate) struct Tracker {
    pub delivery: Delivery,
    seen_at: Time,
    /// How long the release had been moving at `seen_at`, which is above zero only if shore has restarted.
    head_start_s: f64,
    /// How long the delivery should take at full speed, going by the earlier ones.
    history_s: Option<f64>,
    /// Whether the audit log had the delivery already, from before a restart.
    was_over: bool,
    /// The chunks and the seconds of each boat's first reading.
    firsts: BTreeMap<BoatId, [f64; 2]>,
    speeds: Speeds,
    /// The speed now, or in a pause the one that will follow it.
    speed: f64,
}

impl Tracker {
    pub fn new(version: Version, seen_at: Time, history_s: Option<f64>) -> Self {
        let delivery = Delivery {
            version,
            elapsed_s: 0,
            moving_s: 0,
            lacking: 0,
            remaining_s: None,
            remaining_range: None,
            points: Vec::new(),
        };
        Self {
            delivery,
            seen_at,
            head_start_s: 0.0,
            history_s,
            was_over: false,
            firsts: BTreeMap::new(),
            speeds: Speeds::default(),
            speed: 1.0,
        }
    }

    /// Follows a delivery that the audit log says is over.
    pub fn of_finished(version: Version, seen_at: Time) -> Self {
        Self { was_over: true, ..Self::new(version, seen_at, Some(0.0)) }
    }

    /// Call before each look, with the share of the radios' own speed that deliveries get.
    pub fn note_speed(&mut self, now: Time, speed: f64, is_paused: bool) {
        self.speed = speed;
        self.speeds.note((now - self.seen_at).as_secs_f64(), if is_paused { 0.0 } else { speed });
    }

    /// How long so many seconds from the release's beginning would have been at the present speed.
    fn restated(&self, seconds: f64) -> f64 {
        let until = |at_s| self.speeds.at_full_speed(at_s - self.head_start_s);
        (until(seconds) - until(0.0)) / self.speed
    }

    /// `heard` is each boat's latest report, with its age in seconds. If the delivery has ended in this run, returns the timing
    /// that it would have had on `radio` throughout.
    pub fn look(
        &mut self,
        now: Time,
        fleet: usize,
        heard: &[(&Report, f64)],
        radio: Radio,
        delta: Layout,
    ) -> Option<Timing> {
        let (version, elapsed_s) = (self.delivery.version, (now - self.seen_at).as_secs_f64());
        let (mut readings, mut head_starts, chunks) = (Vec::new(), Vec::new(), f64::from(delta.chunks()));
        for &(report, age_s) in heard.iter().filter(|(report, _)| report.state.newest == version) {
            let held = f64::from(report.state.held_percent.min(100)) / 100.0;
            let took_s = f64::from(report.download_ms) / 1000.0;
            if held > 0.0 && took_s > 0.0 {
                let [first_chunks, first_s] =
                    *self.firsts.entry(report.boat).or_insert([held * chunks, took_s]);
                head_starts.extend((held < 1.0).then_some(took_s + age_s - elapsed_s));
                let (took_s, first) = (self.restated(took_s), Some([first_chunks, self.restated(first_s)]));
                let reading = Reading { hops: report.hops.into(), chunks: held * chunks, took_s, first };
                readings.extend((took_s > 0.0).then_some(reading));
            }
        }
        self.head_start_s = quantile(head_starts.into_iter(), 0.5).unwrap_or(0.0).max(self.head_start_s);

        let hops = quantile(heard.iter().map(|(report, _)| report.hops.into()), 0.99).unwrap_or(1.0);
        let history_s = self.history_s.map(|it| it / self.speed);
        let took_s = history_s.unwrap_or_else(|| forecast::by_airtime(radio, hops, delta.len));
        let timing = pace::timing(radio.kind, Reading { hops, chunks, took_s, first: None }, &readings);
        let done_s = self.restated(self.head_start_s + elapsed_s);
        let takes_s = timing.map(Timing::total_s).or(history_s).map(|total_s| elapsed_s + total_s - done_s);
        let delivery = &mut self.delivery;
        delivery.elapsed_s = elapsed_s as u64;
        let moving_s = takes_s.map_or(FIRST_READING_S.min(delivery.elapsed_s), |takes_s| takes_s as u64);
        let longest_s = (LONGEST_QUIET_S as f64 / self.speed.min(1.0)) as u64;
        delivery.moving_s = delivery.moving_s.max(moving_s.min(longest_s));

        let runs = |report: &Report| report.state.running == Some(version);
        let holds = |it: &Report| runs(it) || it.state.newest == version && it.state.held_percent == 100;
        let count = |test: &dyn Fn(&Report, u64) -> bool| {
            heard.iter().filter(|&&(report, age_s)| test(report, age_s as u64)).count()
        };
        let (holding, running) = (count(&|report, _| holds(report)), count(&|report, _| runs(report)));
        let silent = count(&|report, age_s| !holds(report) && delivery.is_too_long(age_s));
        delivery.lacking = fleet - holding - silent;
        delivery.remaining_s = takes_s
            .map(|takes_s| if delivery.lacking == 0 { 0 } else { (takes_s - elapsed_s).ceil() as u64 });
        let whole_s = |left_s| done_s + left_s;
        delivery.remaining_range = (delivery.remaining_s.filter(|&left_s| left_s > 0))
            .map(|left_s| Range::under_way(radio.kind, whole_s(left_s as f64), left_s as f64));
        delivery.add(Point { at_s: delivery.elapsed_s, holding, running });
        if self.was_over {
            delivery.remaining_s = Some(0);
            delivery.remaining_range = None;
            return None;
        }
        // Some boats are always away, and some on the roster have never been switched on.
        timing.filter(|_| 10 * holding >= 9 * (heard.len() - silent) && 2 * holding > fleet)
    }
}

#[cfg(test)]
mod tests {
    use driftnet_base::seconds;
    use driftnet_node::RadioKind;
    use driftnet_release::Cut;

    use super::*;

    #[test]
    fn boats_may_keep_quiet_for_as_much_longer_as_a_delivery_is_slowed() {
        let is_out_of_contact = |speed: f64| {
            let radio = Radio { kind: RadioKind::Channel, bits_per_second: 2_000_000, share: 1.0 };
            let (mut tracker, now) =
                (Tracker::new(Version(2), Time(0), Some(4000.0)), Time(0) + seconds(3000));
            let cut = Cut { chunk_size: 1 << 20, expansion: 4 };
            tracker.note_speed(Time(0), speed, false);
            tracker.look(now, 1, &[], radio, Layout { len: 45_000_000, cut });
            tracker.delivery.is_too_long(3000)
        };
        assert_eq!([1.0, 0.3].map(is_out_of_contact), [true, false]);
    }
}
