//! Trickle (RFC 6206): speak often while neighbours disagree, ever more rarely once they agree, and not at
//! all if enough of them have just said the same.

use std::time::Duration;

use crate::{Rng, Time};

pub struct Trickle {
    shortest: Duration,
    longest: Duration,
    enough: u32,
    interval: Duration,
    agreed: u32,
    speak_at: Time,
    ends_at: Time,
}

impl Trickle {
    /// Silent until the first `disagree`.
    pub fn new(shortest: Duration, longest: Duration, enough: u32) -> Self {
        let never = Time::NEVER;
        Self { shortest, longest, enough, interval: longest, agreed: 0, speak_at: never, ends_at: never }
    }

    pub fn agree(&mut self) {
        self.agreed = self.agreed.saturating_add(1);
    }

    pub fn has_slowed(&self) -> bool {
        self.interval > self.shortest
    }

    pub fn disagree(&mut self, now: Time, rng: &mut Rng) {
        if self.has_slowed() {
            self.begin(now, rng, self.shortest);
        }
    }

    #[inline]
    pub fn deadline(&self) -> Time {
        self.speak_at.min(self.ends_at)
    }

    /// Whether to speak now.
    pub fn poll(&mut self, now: Time, rng: &mut Rng) -> bool {
        let due = now >= self.speak_at;
        let speak = due && self.agreed < self.enough;
        if due {
            self.speak_at = Time::NEVER;
        }
        if now >= self.ends_at {
            self.begin(now, rng, self.longest.min(self.interval * 2));
        }
        speak
    }

    fn begin(&mut self, now: Time, rng: &mut Rng, interval: Duration) {
        self.interval = interval;
        self.agreed = 0;
        self.speak_at = now.between(rng, interval / 2, interval);
        self.ends_at = now + interval;
    }
}
