//! What became of the messages that were born from time zero on.

use hdrhistogram::Histogram;

use super::{Message, routes::Place};
use crate::{
    scenario::Station,
    units::{HOUR, Micros, SECOND},
};

#[derive(Clone)]
pub(super) struct Tally {
    zero: Micros,
    /// By the second of their birth.
    pub seconds: Vec<Count>,
    pub whole_run: Period,
    pub deliveries: Period,
    /// For each place, since the run began.
    pub busy: Vec<Busy>,
}

/// Messages that are still on their way are not counted.
#[derive(Clone, Copy, Default)]
pub(super) struct Count {
    pub messages: u64,
    pub lost: u64,
}

#[derive(Clone)]
pub(super) struct Period {
    pub boats: Vec<Count>,
    /// Of each hop, until the try that arrived or else the last.
    pub waits: Histogram<u64>,
    /// Of each message that arrived, from end to end.
    pub journeys: Histogram<u64>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Busy {
    until: Micros,
    pub total: Micros,
}

impl Count {
    pub fn sum(counts: &[Self]) -> Self {
        let add =
            |sum: Self, it: &Self| Self { messages: sum.messages + it.messages, lost: sum.lost + it.lost };
        counts.iter().fold(Self::default(), add)
    }

    pub fn loss(self) -> f64 {
        self.lost as f64 / self.messages.max(1) as f64
    }

    fn add(&mut self, is_lost: bool) {
        self.messages += 1;
        self.lost += u64::from(is_lost);
    }
}

impl Tally {
    pub fn new(stations: Station, zero: Micros) -> Self {
        let times = Histogram::new_with_max(HOUR, 3).expect("these bounds are sound");
        let period =
            Period { boats: vec![Count::default(); stations], waits: times.clone(), journeys: times };
        let busy = vec![Busy::default(); 2 * stations];
        Self { zero, seconds: Vec::new(), whole_run: period.clone(), deliveries: period, busy }
    }

    /// Frames that overlap count once.
    pub fn occupy(&mut self, place: Place, now: Micros, until: Micros) {
        let busy = &mut self.busy[place];
        busy.total += until.saturating_sub(now.max(busy.until));
        busy.until = busy.until.max(until);
    }

    pub fn wait(&mut self, message: &Message, time: Micros) {
        self.periods(message).for_each(|period| period.waits.saturating_record(time));
    }

    /// The message arrives at that moment, or is lost.
    pub fn end(&mut self, message: &Message, arrives: Option<Micros>) {
        let Some(since_zero) = message.born.checked_sub(self.zero) else { return };
        let second = (since_zero / SECOND) as usize;
        self.seconds.resize(self.seconds.len().max(second + 1), Count::default());
        self.seconds[second].add(arrives.is_none());
        for period in self.periods(message) {
            period.boats[message.boat].add(arrives.is_none());
            arrives.iter().for_each(|at| period.journeys.saturating_record(at - message.born));
        }
    }

    fn periods(&mut self, message: &Message) -> impl Iterator<Item = &mut Period> {
        let count = if message.born < self.zero { 0 } else { 1 + usize::from(message.is_in_a_delivery) };
        [&mut self.whole_run, &mut self.deliveries].into_iter().take(count)
    }
}
