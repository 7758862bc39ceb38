//! A boat's own clock, which agrees with nobody's.

use rand::RngExt;

use crate::{
    seed::Dice,
    units::{HOUR, MILLISECOND, Micros},
};

/// How long a boat's computer may have been on before the run.
const LONGEST_UPTIME: Micros = 1000 * HOUR;
/// The most that a timer fires late, as on an operating system with a millisecond tick.
const TIMER_SLACK: Micros = MILLISECOND;

pub(super) struct Clock {
    offset: Micros,
    /// This clock's microseconds in one true microsecond.
    speed: f64,
    dice: Dice,
}

impl Clock {
    pub fn new(ppm: f64, mut dice: Dice) -> Self {
        let offset = dice.random_range(0..LONGEST_UPTIME);
        Self { offset, speed: 1.0 + dice.random_range(-ppm..=ppm) / 1e6, dice }
    }

    pub fn read(&self, now: Micros) -> Micros {
        self.offset + (now as f64 * self.speed) as Micros
    }

    /// The true time at which a timer set now for `deadline` on this clock fires. Always after `now`.
    pub fn fires(&mut self, now: Micros, deadline: Micros) -> Micros {
        if deadline <= self.read(now) {
            return now + 1;
        }
        let exact = ((deadline - self.offset) as f64 / self.speed) as Micros;
        exact.saturating_add(self.dice.random_range(2..=TIMER_SLACK))
    }
}
