//! Trickle (RFC 6206): speak often while neighbours disagree, ever more rarely once they agree, and not at
//! all if enough of them have just said the same.

use std::time::Duration;

use crate::{Time, io::Io};

pub(crate) struct Trickle {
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

    pub fn disagree(&mut self, io: &mut Io) {
        if self.has_slowed() {
            self.begin(io, self.shortest);
        }
    }

    pub fn deadline(&self) -> Time {
        self.speak_at.min(self.ends_at)
    }

    /// Whether to speak now.
    pub fn poll(&mut self, io: &mut Io) -> bool {
        let due = io.now >= self.speak_at;
        let speak = due && self.agreed < self.enough;
        if due {
            self.speak_at = Time::NEVER;
        }
        if io.now >= self.ends_at {
            self.begin(io, self.longest.min(self.interval * 2));
        }
        speak
    }

    fn begin(&mut self, io: &mut Io, interval: Duration) {
        (self.interval, self.agreed) = (interval, 0);
        (self.speak_at, self.ends_at) = (io.between(interval / 2, interval), io.now + interval);
    }
}
