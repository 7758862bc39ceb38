//! A boat's estimate of shore's clock.

use std::{collections::VecDeque, time::Duration};

use driftnet_base::Time;

use crate::Clock;

/// The estimate rests on this many lists, so that it follows a crystal that drifts.
const READINGS: usize = 8;

/// A list always arrives some time after it was signed, so the reading that puts shore furthest ahead is the best.
#[derive(Clone, Debug, Default)]
pub(super) struct ShoreClock {
    readings: VecDeque<(Time, Clock)>,
    /// Shore's seconds less the boat's.
    offset: i64,
}

impl ShoreClock {
    pub fn set(&mut self, now: Time, clock: Clock) {
        if self.readings.back().is_some_and(|&(_, last)| clock < last) {
            // Shore has restarted with its clock set back.
            self.readings.clear();
        }
        if self.readings.len() == READINGS {
            self.readings.pop_front();
        }
        self.readings.push_back((now, clock));
        let offsets = self.readings.iter().map(|&(heard, clock)| i64::from(clock.0) - whole_seconds(heard));
        self.offset = offsets.max().unwrap_or_default();
    }

    /// Zero until the boat has heard a list.
    pub fn at(&self, now: Time) -> Clock {
        let seconds = if self.readings.is_empty() { 0 } else { whole_seconds(now) + self.offset };
        Clock(seconds.clamp(0, u32::MAX.into()) as u32)
    }

    /// The last moment up to `time` at which shore's clock was `phase` past a multiple of `period`.
    pub fn last_beat(&self, time: Time, period: u32, phase: u32) -> Time {
        let since_beat = (i64::from(self.at(time).0) - i64::from(phase)).rem_euclid(period.into());
        Time((whole_seconds(time) - since_beat).max(0) as u64 * 1_000_000)
    }

    /// The first such moment after `time`.
    pub fn next_beat(&self, time: Time, period: u32, phase: u32) -> Time {
        let seconds = whole_seconds(time);
        let since_beat = (seconds + self.offset - i64::from(phase)).rem_euclid(period.into());
        Time((seconds - since_beat + i64::from(period)) as u64 * 1_000_000)
    }

    /// The first moment after `time` at which shore's clock is halfway between two multiples of `period`.
    pub fn next_offbeat(&self, time: Time, period: Duration) -> Time {
        let period = period.as_micros().max(1) as i64;
        let since = (time.0 as i64 + self.offset * 1_000_000 - period / 2).rem_euclid(period);
        Time(time.0 + (period - since) as u64)
    }
}

fn whole_seconds(time: Time) -> i64 {
    (time.0 / 1_000_000) as i64
}

#[cfg(test)]
mod tests {
    use driftnet_base::seconds;

    use super::*;

    #[test]
    fn boats_that_started_at_different_times_share_the_offbeat() {
        for uptime in [0, 3, 17, 5000] {
            let (mut clock, now) = (ShoreClock::default(), Time::default() + seconds(uptime));
            clock.set(now, Clock(1002));
            let first = clock.next_offbeat(now, seconds(10));
            let second = clock.next_offbeat(first, seconds(10));
            assert_eq!([first, second].map(|time| clock.at(time)), [Clock(1005), Clock(1015)]);
        }
    }
}
