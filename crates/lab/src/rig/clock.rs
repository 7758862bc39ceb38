//! The run's time. The kernel and the daemons stamp things with the wall clock, which converts to it.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use super::timers::MAX_CLOCK_ERROR;
use crate::units::Micros;

#[derive(Clone, Copy)]
pub enum Clock {
    /// Counts from the start of the warm-up.
    Run(Instant),
    /// Counts from 1970, for a host that may be started again in the middle of a run.
    Wall,
}

impl Clock {
    pub fn start() -> Self {
        Self::Run(Instant::now())
    }

    pub fn now(&self) -> Micros {
        match self {
            Self::Run(start) => start.elapsed().as_micros() as Micros,
            Self::Wall => wall_clock(),
        }
    }

    /// Returns a converter for the wall clock's timestamps. Take a fresh one often, because the wall clock may be set.
    pub fn wall(&self) -> Wall {
        if let Self::Wall = self {
            return Wall { at_start: 0 };
        }
        // A thread that is preempted between the readings would skew every stamp, so it reads again.
        loop {
            let (before, wall, after) = (self.now(), wall_clock(), self.now());
            if after - before <= MAX_CLOCK_ERROR {
                return Wall { at_start: wall.saturating_sub(after) };
            }
        }
    }

    pub fn until(&self, moment: Micros) -> Duration {
        Duration::from_micros(moment.saturating_sub(self.now()))
    }
}

#[derive(Clone, Copy)]
pub struct Wall {
    at_start: Micros,
}

impl Wall {
    /// `stamp` counts from 1970.
    pub fn moment(self, stamp: Micros) -> Micros {
        stamp.saturating_sub(self.at_start)
    }
}

/// Microseconds since 1970.
pub fn wall_clock() -> Micros {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as Micros
}
