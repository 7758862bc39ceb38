//! The symbols of one feed that are in flight, and how fast they are being acknowledged.

use std::{collections::VecDeque, time::Duration};

use driftnet_base::Time;

use super::{pipe::Pipe, timers::JITTER};

/// Events a second, averaged over about the last `span`.
#[derive(Clone, Copy, Default)]
pub(super) struct RateMeter {
    rate: f64,
    at: Time,
}

impl RateMeter {
    pub fn add(&mut self, now: Time, count: usize, span: Duration) {
        let span = span.as_secs_f64();
        self.rate = (self.rate * span + count as f64) / (span + (now - self.at).as_secs_f64());
        self.at = now;
    }

    pub fn per_second(&self) -> f64 {
        self.rate
    }

    /// How many events that rate brings in so long.
    pub fn within(&self, span: Duration) -> f64 {
        self.rate * span.as_secs_f64()
    }
}

pub(super) struct Window {
    /// Oldest first.
    sent: VecDeque<Sent>,
    /// So many of the oldest have left the link. The last of them has arrived, and the others may only have been overtaken.
    overtaken: usize,
    pub rate: RateMeter,
}

struct Sent {
    chunk: u16,
    number: u16,
    at: Time,
}

impl Window {
    pub fn new(now: Time) -> Self {
        Self { sent: VecDeque::new(), overtaken: 0, rate: RateMeter { rate: 0.0, at: now } }
    }

    pub fn in_flight(&self) -> usize {
        self.sent.len() - self.overtaken
    }

    /// The chunks of the symbols that may still arrive.
    pub fn awaited(&self) -> impl Iterator<Item = u16> {
        let arrived = self.overtaken.wrapping_sub(1);
        self.sent.iter().enumerate().filter(move |&(at, _)| at != arrived).map(|(_, sent)| sent.chunk)
    }

    pub fn push(&mut self, now: Time, chunk: u16, number: u16) {
        self.sent.push_back(Sent { chunk, number, at: now });
    }

    /// This symbol has arrived. Returns whether that is news.
    pub fn acknowledge(&mut self, now: Time, symbol: (u16, u16), pipe: &mut Pipe) -> bool {
        let Some(at) = self.sent.range(self.overtaken..).position(|sent| (sent.chunk, sent.number) == symbol)
        else {
            return false;
        };
        let passed = self.overtaken + at + 1;
        pipe.time_symbol(now - self.sent[passed - 1].at);
        pipe.count_carried(now, at + 1);
        self.rate.add(now, at + 1, pipe.span());
        // No later receipt would settle what became of them, if nothing else is in flight.
        let in_doubt = if passed == self.sent.len() { 0 } else { 1 + self.rate.within(JITTER) as usize };
        self.overtaken = passed.min(in_doubt);
        self.sent.drain(..passed - self.overtaken);
        true
    }
}
