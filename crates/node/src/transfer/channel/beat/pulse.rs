//! A beat's clock and tempo, as one boat has them.
//!
//! No ballot is quicker than the radio's latency, so if one seems to be, our clock is behind and is put
//! forward. That keeps every boat within a millisecond of the fastest clock nearby, with no leader to lose.
//!
//! The tempo is on lease. The conductor renews it with its own figures, whatever others have said in its name, and
//! a beat that nobody renews ends. So neither a false tempo nor a false conductor outlasts its liar by long.

use std::{ops::Range, time::Duration};

use super::{
    conductor::Conductor,
    limits::Limits,
    schedule::{STEPS, Schedule},
    slew::Slew,
};
use crate::{
    Time,
    io::Io,
    wire::{Ballot, Beat},
};

/// For this many steps of the election, a change of tempo or a newcomer makes the beat worth describing.
const NEWS_FOR: u8 = 4;
/// A change of tempo is announced this many rounds ahead, and more as the beat spreads: by a hop a round, while
/// news goes some four. With less, the boats that had just joined carried the old tempo on to whole islands.
const SHORTEST_NOTICE: u64 = 3;
const LONGEST_NOTICE: u64 = 10;
const ROUNDS_FOR_MORE_NOTICE: u64 = 4;
/// But the notice is no more than this part of a lease, and a lease is renewed once this part of it has gone.
const LEASE_PARTS: u64 = 3;
/// One change is under way at a time, so the first waits this many rounds for news from the second hop.
const FIRST_CHANGE: u64 = 3;
/// A ballot this much later than usual, in microseconds, is taken for a replay.
const STALE: u64 = 100_000;

pub(super) struct Pulse {
    pub beat: Beat,
    /// The round that we are in.
    pub schedule: Schedule,
    /// If this boat began the beat.
    pub conductor: Option<Conductor>,
    pub limits: Limits,
    /// The beat's clock, less ours.
    offset: u64,
    slew: Slew,
    news: u8,
}

/// What a ballot says about the beat.
#[derive(PartialEq, Eq)]
pub(super) enum Hearing {
    /// It is from another beat, or from another time.
    Strange,
    InStep,
    /// We had missed a change of tempo, and are now in a different round.
    Realigned,
}

impl Pulse {
    /// Begins just ahead of an election, with time for the neighbours to hear of it.
    pub fn conduct(io: &Io, beat: Beat, conductor: Conductor) -> Option<Self> {
        let roll_call = Schedule::at(&beat, 0)?.step(0)?.start;
        let now = roll_call.saturating_sub(3 * u64::from(beat.tempo.delay));
        let limits = conductor.limits.clone();
        Self::new(io, Beat { expires: limits.expiry(now), ..beat }, limits, now, Some(conductor))
    }

    pub fn follow(io: &Io, beat: Beat, limits: Limits, ballot: &Ballot) -> Option<Self> {
        Self::new(io, beat, limits, earliest_arrival(ballot, &beat), None)
    }

    fn new(io: &Io, beat: Beat, limits: Limits, now: u64, conductor: Option<Conductor>) -> Option<Self> {
        let schedule = limits.allow(&beat, now).then(|| Schedule::at(&beat, now))??;
        let (offset, slew) = (now.wrapping_sub(io.now.0), Slew::new(beat.tempo.delay.into()));
        Some(Self { beat, schedule, conductor, limits, offset, slew, news: NEWS_FOR })
    }

    pub fn now(&self, io: &Io) -> u64 {
        io.now.0.wrapping_add(self.offset)
    }

    /// A moment on the beat's clock, on ours. Never in the past.
    pub fn local(&self, io: &Io, at: u64) -> Time {
        io.now + Duration::from_micros(at.saturating_sub(self.now(io)))
    }

    /// Of two beats that meet, the older goes on.
    pub fn is_younger_than(&self, io: &Io, other: &Beat, ballot: &Ballot) -> bool {
        other.conductor != self.beat.conductor && earliest_arrival(ballot, other) > self.now(io)
    }

    /// False for a replay. `None` for a ballot of another beat.
    pub fn is_in_time(&self, io: &Io, ballot: &Ballot) -> Option<bool> {
        let stale_at = earliest_arrival(ballot, &self.beat) + STALE + u64::from(self.beat.tempo.delay);
        (ballot.tag == self.beat.tag()).then(|| self.now(io) <= stale_at)
    }

    pub fn hear(&mut self, io: &Io, ballot: &Ballot) -> Hearing {
        let name = |beat: &Beat| (beat.stream, beat.conductor);
        let lead = earliest_arrival(ballot, &self.beat).saturating_sub(self.now(io));
        if self.is_in_time(io, ballot) != Some(true)
            || ballot.beat.is_some_and(|beat| name(&beat) != name(&self.beat))
            || !self.slew.allows(lead)
        {
            self.news = self.news.max(1);
            return Hearing::Strange;
        }
        self.offset = self.offset.wrapping_add(lead);
        let Some(beat) = ballot.beat.filter(|beat| beat.expires != self.beat.expires) else {
            return Hearing::InStep;
        };
        self.news = NEWS_FOR;
        let now = self.now(io);
        let believed =
            self.conductor.is_none() && beat.expires > self.beat.expires && self.limits.allow(&beat, now);
        match believed.then(|| Schedule::at(&beat, now)).flatten() {
            Some(schedule) if schedule.tempo != self.schedule.tempo => {
                (self.beat, self.schedule) = (beat, schedule);
                return Hearing::Realigned;
            }
            Some(_) => self.beat = beat,
            None => {}
        }
        Hearing::InStep
    }

    pub fn rounds_in_a_lease(&self) -> f64 {
        self.limits.lease.as_micros() as f64 / (self.schedule.span.end - self.schedule.span.start) as f64
    }

    /// When this round ends, or the lease if that is sooner.
    pub fn round_ends(&self) -> u64 {
        self.schedule.span.end.min(self.beat.expires)
    }

    /// Moves on to the round that the clock is now in, if the beat goes on.
    pub fn advance(&mut self, io: &Io) -> Option<()> {
        self.offset = self.offset.wrapping_add(self.slew.end_round(self.beat.tempo.delay.into()));
        let now = self.now(io);
        if let Some(next) = self.beat.next.take_if(|next| now >= next.from) {
            self.beat.tempo = next;
        }
        self.schedule = Schedule::at(&self.beat, now).filter(|_| now < self.beat.expires)?;
        if let Some(conductor) = &mut self.conductor {
            conductor.end_round(io.now);
            let Range { start, end } = self.schedule.span;
            let (round, part) = (end - start, self.limits.lease.as_micros() as u64 / LEASE_PARTS);
            let notice = (start / round / ROUNDS_FOR_MORE_NOTICE + SHORTEST_NOTICE)
                .min(LONGEST_NOTICE)
                .min(part.div_ceil(round));
            let may_change = self.beat.next.is_none() && start / round >= FIRST_CHANGE;
            let change = conductor.revise(&self.beat.tempo, end + notice * round).filter(|_| may_change);
            if change.is_some() || self.beat.expires + part < self.limits.expiry(end) {
                self.beat.next = self.beat.next.or(change);
                (self.beat.expires, self.news) = (self.limits.expiry(now), NEWS_FOR);
            }
        }
        Some(())
    }

    pub fn next_round(&self) -> Option<Schedule> {
        Schedule::at(&self.beat, self.schedule.span.end)
    }

    /// Whether neighbours may not know the beat as we do.
    pub fn is_news(&self) -> bool {
        self.news > 0
    }

    pub fn age_news(&mut self) {
        self.news = self.news.saturating_sub(1);
    }

    /// Whether a frame that arrives now may have been sent in a silence.
    pub fn may_be_from_a_silence(&self, io: &Io) -> bool {
        let (now, latency, delay) = (self.now(io), self.beat.latency, self.schedule.tempo.delay);
        let heard = |span: Range<u64>| span.start + u64::from(latency)..span.end + u64::from(delay) * 5 / 4;
        self.schedule.silences().any(|span| heard(span).contains(&now))
    }

    pub fn may_be_from_the_last_round(&self, io: &Io) -> bool {
        self.now(io) < self.schedule.span.start + u64::from(self.schedule.tempo.delay)
    }

    /// Tells the rest of the node when it can be heard.
    pub fn publish_silences(&self, io: &mut Io) {
        let (now, next) = (self.now(io), self.next_round());
        let silences = self.schedule.silences().chain(next.iter().flat_map(|next| next.silences().take(1)));
        let to_come = silences.filter(|span| span.end > now);
        let local = to_come.map(|span| self.local(io, span.start)..self.local(io, span.end)).collect();
        // The last step is the least missed, and a short round has no other pause.
        let step = |step| self.schedule.step(step).map_or(io.now, |span| self.local(io, span.start));
        let reserved = step(0)..step(STEPS - 1);
        io.egress.set_control_slots(Some(crate::link::ControlSlots { slots: local, reserved }));
    }
}

/// The least that the beat's clock can read as this ballot arrives.
fn earliest_arrival(ballot: &Ballot, beat: &Beat) -> u64 {
    ballot.sent_at() + u64::from(beat.latency)
}
