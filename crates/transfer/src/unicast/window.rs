//! The symbols of one feed that are in flight, and how fast they are being acknowledged.

use std::{collections::VecDeque, time::Duration};

use driftnet_base::Time;

/// Events a second, averaged over about the last `span`.
#[derive(Clone, Copy, Default)]
pub(super) struct Meter {
    rate: f64,
    at: Time,
}

impl Meter {
    pub fn add(&mut self, now: Time, count: usize, span: Duration) {
        let span = span.as_secs_f64();
        self.rate = (self.rate * span + count as f64) / (span + (now - self.at).as_secs_f64());
        self.at = now;
    }

    pub fn within(&self, span: Duration) -> f64 {
        self.rate * span.as_secs_f64()
    }
}

#[derive(Default)]
pub(super) struct Window {
    /// Oldest first.
    sent: VecDeque<Sent>,
    /// How many of the oldest have been overtaken by a symbol that arrived, too lately to be counted as lost.
    overtaken: usize,
    pub rate: Meter,
}

struct Sent {
    chunk: u16,
    number: u16,
    at: Time,
}

impl Window {
    pub fn in_flight(&self) -> usize {
        self.sent.len() - self.overtaken
    }

    /// The chunks of the symbols that may still arrive.
    pub fn awaited(&self) -> impl Iterator<Item = u16> {
        let arrived = self.overtaken.wrapping_sub(1);
        self.sent.iter().enumerate().filter(move |&(at, _)| at != arrived).map(|(_, sent)| sent.chunk)
    }

    pub fn push(&mut self, now: Time, chunk: u16, number: u16) {
        if self.rate.at == Time::default() {
            self.rate.at = now;
        }
        self.sent.push_back(Sent { chunk, number, at: now });
    }

    /// This symbol has arrived. Returns how many have left the link with it, and its round trip.
    pub fn acknowledge(&mut self, now: Time, latest: (u16, u16), span: Duration, reorder: Duration) -> Option<(usize, Duration)> {
        let left = 1 + self.sent.range(self.overtaken..).position(|sent| (sent.chunk, sent.number) == latest)?;
        let passed = self.overtaken + left;
        let trip = now - self.sent[passed - 1].at;
        self.rate.add(now, left, span);
        self.overtaken = if passed == self.sent.len() { 0 } else { passed.min(1 + self.rate.within(reorder) as usize) };
        self.sent.drain(..passed - self.overtaken);
        Some((left, trip))
    }
}
