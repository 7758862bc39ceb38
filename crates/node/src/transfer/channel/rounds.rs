//! One boat keeping a beat: its clock, and in each round a turn to send if it won one and the election of the
//! next. The election runs before the round is over, on what each boat expects to hold by then.

use std::time::Duration;

use driftnet_release::{BitSet, BoatId, Part};

use super::{
    conductor::Conductor,
    election::{Election, is_claimed},
    gauge::Gauge,
    neighbourhood::{MAX_PARTIAL, Neighbourhood, Size},
    plan::{Plan, Yield},
    pull::Pull,
    schedule::{STEPS, Schedule},
    turn::Turn,
};
use crate::{
    Time,
    cargo::Cargo,
    io::Io,
    time::millis,
    wire::{Ballot, Beat, ChunkId, Message, Needs, StreamId},
};

/// Ballots that a neighbourhood sends in a roll call: at least, and at most.
const FEWEST_CALLS: f64 = 36.0;
const MOST_CALLS: f64 = 90.0;
const MAX_BALLOTS: f64 = 3.0;
/// About this many ballots in a roll call describe the beat, for newcomers.
const DESCRIBED: f64 = 8.0;
/// Rounds after which a silent neighbour needs nothing, the beat is dropped for want of warmth, and a boat that
/// it does not feed goes back to pulling.
const SILENT_ROUNDS: u8 = 6;
const COLD_ROUNDS: u32 = 4;
const HUNGRY_ROUNDS: u32 = 12;
/// A burst that has been silent for this long is not counted on to finish its chunk.
const BURST_LOST: Duration = millis(300);
/// A sender is told when its symbols come this many slots later than any latency explains.
const BACKLOG: u32 = 4;
const COMPLAINERS: f64 = 0.5;

pub(super) struct Rounds {
    beat: Beat,
    conductor: Option<Conductor>,
    /// The beat's clock, less ours.
    offset: u64,
    size: Size,
    schedule: Schedule,
    round: u32,
    /// The last rounds in which we had something to give, and heard of warmth 2 and of any.
    warm: [u32; 3],
    fed: u32,
    engaged: bool,
    election: Election,
    plan: Plan,
    needs: Needs,
    /// Whether the neighbours are owed our needs, and the beat's description.
    needs_are_news: bool,
    beat_is_news: u8,
    delivery: u8,
    /// The election's next step, and the ballots still to send in this one. On the beat's clock.
    next_step: Option<(usize, u64)>,
    ballots: Vec<u64>,
    turn: Option<(Turn, u64)>,
    /// The slot from which complaints of backlog are about something new.
    resumed: u32,
    deadline: Time,
}

impl Rounds {
    /// Starts a beat just before an election.
    pub fn conduct(io: &mut Io, cargo: &Cargo, beat: Beat, conductor: Conductor) -> Option<Self> {
        let roll_call = Schedule::at(&beat, 0)?.step(0)?.start;
        let now = roll_call.saturating_sub(3 * u64::from(beat.tempo.delay));
        let mut rounds = Self::new(io, cargo, beat, now)?;
        (rounds.conductor, rounds.warm) = (Some(conductor), [rounds.round; 3]);
        rounds.ballots = (0..4).rev().map(|n| now + n * u64::from(beat.tempo.frame_time)).collect();
        rounds.deadline = io.now;
        Some(rounds)
    }

    pub fn join(io: &mut Io, cargo: &Cargo, ballot: &Ballot) -> Option<Self> {
        let beat = ballot.beat?;
        Self::new(io, cargo, beat, arrival(ballot, &beat))
    }

    fn new(io: &mut Io, cargo: &Cargo, beat: Beat, now: u64) -> Option<Self> {
        let layout = cargo.stream(beat.stream).filter(|stream| stream.part == Part::Delta)?.layout;
        let mut rounds = Self {
            beat,
            conductor: None,
            offset: now.wrapping_sub(io.now.0),
            size: Size { chunks: layout.chunks(), symbols: layout.code(0).needed() },
            schedule: Schedule::at(&beat, now)?,
            round: COLD_ROUNDS,
            warm: [0, 0, COLD_ROUNDS],
            fed: COLD_ROUNDS,
            engaged: true,
            election: Election::new(io.id),
            plan: Plan::default(),
            needs: Needs::default(),
            needs_are_news: true,
            beat_is_news: 4,
            delivery: 0,
            next_step: None,
            ballots: Vec::new(),
            turn: None,
            resumed: 0,
            deadline: io.now,
        };
        rounds.await_step(io, 0);
        Some(rounds)
    }

    pub fn stream(&self) -> StreamId {
        self.beat.stream
    }

    pub fn is_sending(&self) -> bool {
        self.turn.is_some()
    }

    /// Whether this boat, or a neighbour that it can serve, still gains by the beat.
    pub fn is_engaged(&self) -> bool {
        self.engaged
    }

    /// Whether pulling this stream would only get in the beat's way.
    pub fn displaces(&self, stream: StreamId) -> bool {
        stream == self.beat.stream || self.engaged
    }

    /// Whether to leave this beat for the ballot's. Of two beats for one stream, the older goes on.
    pub fn yields_to(&mut self, io: &Io, ballot: &Ballot) -> bool {
        let Some(other) = ballot.beat.filter(|other| (other.stream, other.conductor) != self.name()) else {
            return false;
        };
        self.beat_is_news = 2;
        if other.stream == self.beat.stream {
            arrival(ballot, &other) > self.clock(io)
        } else {
            !self.engaged
        }
    }

    pub fn handle_ballot(&mut self, io: &Io, around: &mut Neighbourhood, sender: BoatId, ballot: &Ballot) {
        if ballot.tag != self.beat.tag()
            || ballot.beat.is_some_and(|beat| (beat.stream, beat.conductor) != self.name())
        {
            self.beat_is_news = self.beat_is_news.max(1);
            return;
        }
        // No ballot is quicker than the latency, so if one seems to be, our clock is behind.
        self.offset = self.offset.wrapping_add(arrival(ballot, &self.beat).saturating_sub(self.clock(io)));
        self.set_deadline(io);
        if let Some(beat) = ballot.beat.filter(|beat| newest(beat) != newest(&self.beat)) {
            self.beat_is_news = 3;
            if newest(&beat) > newest(&self.beat) {
                self.beat = beat;
            }
        }
        for warmth in 1..=ballot.warmth.min(2) {
            self.warm[3 - usize::from(warmth)] = self.round;
        }
        if let Some(conductor) = self.conductor.as_mut().filter(|_| ballot.delivery > 0) {
            conductor.delivered(sender, ballot.delivery);
        }
        let Some(boat) = around.get_mut(sender) else { return };
        boat.told(&ballot.needs, self.size);
        boat.hears.extend(ballot.echoes.iter().map(|echo| echo.0.0));
        if self.schedule.span.contains(&ballot.clock.saturating_mul(Ballot::TICK)) {
            boat.bid = ballot.own.score;
            for &(boat, claim) in [(sender, ballot.own)].iter().chain(&ballot.echoes).chain(&ballot.rumours) {
                self.election.learn(around, boat, claim);
            }
        }
    }

    pub fn handle_message(&mut self, io: &Io, message: &Message) {
        match *message {
            Message::Timing { to, frame_time, .. } if to == io.id => {
                self.conductor.iter_mut().for_each(|conductor| conductor.timed(frame_time));
            }
            Message::Backlog { sender, slot, slots }
                if sender == io.id && u32::from(slot) >= self.resumed =>
            {
                if let Some((turn, _)) = &mut self.turn {
                    turn.skip(slots.into());
                    self.resumed = turn.slot();
                }
            }
            _ => {}
        }
    }

    pub fn handle_symbol(&mut self, io: &mut Io, cargo: &Cargo, sender: BoatId, chunk: ChunkId, number: u16) {
        let Some(code) = cargo.code(chunk).filter(|_| chunk.stream == self.beat.stream) else { return };
        if self.needs.chunks.contains(chunk.number) {
            self.fed = self.round;
        }
        let due = self.schedule.slot_at(self.clock(io).saturating_sub(self.schedule.tempo.delay.into()));
        let length = u32::from(code.length());
        let slot = (u32::from(number) + length - u32::from(self.schedule.symbol(0, code.length()))) % length;
        if slot >= self.schedule.slots {
            return;
        }
        // Two neighbours both won. Any rule will do, so long as they agree on it.
        if slot <= due + BACKLOG * 4
            && (sender.0 ^ self.schedule.symbol(0, u16::MAX)) > (io.id.0 ^ self.schedule.symbol(0, u16::MAX))
        {
            self.turn = None;
        }
        let late = due.saturating_sub(slot + 1);
        if (BACKLOG..100).contains(&late) && io.rng.f64() * f64::from(io.degree) < COMPLAINERS {
            io.send(None, &[Message::Backlog { sender, slot: slot as u16, slots: late as u8 + 1 }]);
        }
    }

    pub fn deadline(&self) -> Time {
        self.deadline
    }

    /// Returns whether the beat goes on here.
    pub fn poll(
        &mut self,
        io: &mut Io,
        cargo: &mut Cargo,
        around: &mut Neighbourhood,
        gauge: &mut Gauge,
        pull: &mut Pull,
    ) -> bool {
        let now = self.clock(io);
        if now >= self.schedule.span.end && !self.next_round(io, cargo, around, gauge, pull) {
            return false;
        }
        if let Some((step, _)) = self.next_step.filter(|&(_, at)| now >= at) {
            self.election.step = step;
            self.deliberate(io, cargo, around, gauge, step > 0);
            self.plan_ballots(io, around, step);
            self.await_step(io, step + 1);
        }
        if self.ballots.pop_if(|at| now >= *at).is_some() {
            self.send_ballot(io, around);
        }
        self.turn = self
            .turn
            .take()
            .and_then(|(mut turn, _)| turn.poll(io, cargo, &self.schedule, now).map(|at| (turn, at)));
        self.set_deadline(io);
        true
    }

    fn set_deadline(&mut self, io: &Io) {
        let others = [
            self.next_step.map(|step| step.1),
            self.ballots.last().copied(),
            self.turn.as_ref().map(|t| t.1),
        ];
        let next = others.into_iter().flatten().fold(self.schedule.span.end, u64::min);
        self.deadline = io.now + Duration::from_micros(next.saturating_sub(self.clock(io)));
    }

    fn next_round(
        &mut self,
        io: &mut Io,
        cargo: &Cargo,
        around: &mut Neighbourhood,
        gauge: &mut Gauge,
        pull: &mut Pull,
    ) -> bool {
        let now = self.clock(io);
        let on_time = now - self.schedule.span.end < u64::from(self.schedule.tempo.delay) + 100_000;
        self.deliberate(io, cargo, around, gauge, false);
        let wins = is_claimed(self.election.own) && on_time && !pull.is_sending();
        self.turn =
            wins.then(|| (Turn::new(self.beat.stream, &self.plan.shares, self.conductor.is_some()), now));
        self.foresee(io, around, wins);
        (self.election, self.resumed, self.round) = (Election::new(io.id), 0, self.round + 1);
        gauge.clear();
        if let Some(next) = self.beat.next.take_if(|next| now >= next.from) {
            self.beat.tempo = next;
        }
        let Some(schedule) = Schedule::at(&self.beat, now) else { return false };
        self.schedule = schedule;
        if let Some(conductor) = &mut self.conductor {
            conductor.end_round();
            // The further the beat has spread, the more notice a change needs.
            let notice = u64::from(self.round / 6).clamp(1, 4);
            let from = self.schedule.span.end + notice * (self.schedule.span.end - self.schedule.span.start);
            if self.beat.next.is_none()
                && let Some(next) = conductor.revise(&self.beat.tempo, from)
            {
                (self.beat.next, self.beat_is_news) = (Some(next), 4);
            }
        }
        self.await_step(io, 0);
        let hungry = self.round > self.fed + HUNGRY_ROUNDS;
        if hungry {
            self.beg(io, around, pull);
        }
        let serves =
            around.boats().iter().zip(&self.plan.good).any(|(boat, &good)| good > 0.0 && !boat.is_deaf());
        self.engaged = serves || !self.needs.chunks.is_empty() && !hungry;
        self.round <= self.warm[0].max(self.warm[2]) + COLD_ROUNDS && cargo.stream(self.beat.stream).is_some()
    }

    /// Falls back on pull, from any neighbour that seems to have something we lack.
    fn beg(&mut self, io: &mut Io, around: &Neighbourhood, pull: &mut Pull) {
        let offers = around.boats().iter().filter(|boat| boat.silent == 1 && boat.bid_before > 0);
        let offers =
            offers.filter_map(|boat| Some((boat.id, self.needs.chunks.without(&boat.needs.chunks).next()?)));
        if let Some((provider, number)) = offers.min_by_key(|_| io.rng.u32(..)) {
            let chunk = ChunkId { stream: self.beat.stream, number };
            pull.ask_for(io, BoatId(provider), chunk);
        }
    }

    /// A neighbour in range of exactly one sender will get what that one sends. That saves waiting to be told.
    fn foresee(&mut self, io: &Io, around: &mut Neighbourhood, wins: bool) {
        let yields = Yield::new(self.size, &self.schedule);
        let senders: Vec<_> =
            self.election.winners().chain(wins.then_some((io.id, self.election.own))).collect();
        for boat in around.boats_mut() {
            let in_range = |&&(sender, _): &&(BoatId, _)| {
                sender == io.id || sender.0 == boat.id || boat.hears.contains(sender.0)
            };
            let mut heard = senders.iter().filter(in_range);
            if let (Some(&(sender, claim)), None) = (heard.next(), heard.next()) {
                boat.is_sent(claim.chunk, self.size);
                for &(chunk, frames) in self.plan.shares.iter().filter(|_| sender == io.id) {
                    if yields.frames_for(boat, chunk) <= f64::from(frames) + 1.0 {
                        boat.is_sent(chunk, self.size);
                    }
                }
            }
            (boat.bid_before, boat.bid, boat.silent) = (boat.bid, 0, boat.silent.saturating_add(1));
            if boat.silent > SILENT_ROUNDS {
                (boat.needs, boat.weight) = (Needs::default(), 0.0);
            }
        }
    }

    fn deliberate(&mut self, io: &Io, cargo: &Cargo, around: &Neighbourhood, gauge: &Gauge, may_claim: bool) {
        let (needs, have) = self.expect(io, cargo, gauge);
        self.needs_are_news |= needs.chunks != self.needs.chunks;
        self.needs = needs;
        let clear =
            |burst: &&super::gauge::Burst| burst.span() > self.schedule.slots / 2 && burst.delivery() > 0.15;
        self.delivery = gauge.bursts().iter().find(clear).map_or(0, |burst| (burst.delivery() * 255.0) as u8);
        let yields = Yield::new(self.size, &self.schedule);
        self.plan = Plan::new(around.boats(), &have, self.schedule.slots, yields);
        self.election.decide(around, &self.plan, yields, may_claim);
        if self.election.own.score > 0 {
            self.warm[0] = self.round;
        }
    }

    /// What we expect to lack when the round ends, and to have to give.
    fn expect(&self, io: &Io, cargo: &Cargo, gauge: &Gauge) -> (Needs, BitSet) {
        let stream = self.beat.stream;
        let slots_left = self.schedule.slots
            - self.schedule.slot_at(self.clock(io).saturating_sub(self.beat.latency.into()));
        let (mut needs, mut have) = (Needs::default(), cargo.offered(stream).cloned());
        for number in
            cargo.wanted().filter(|wanted| wanted.0 == stream).flat_map(|wanted| wanted.1.want.iter())
        {
            let chunk = ChunkId { stream, number };
            let bursts = gauge
                .bursts()
                .iter()
                .filter(|b| b.chunk == chunk && b.heard > 8 && io.now - b.heard_at < BURST_LOST);
            let coming = bursts.map(|burst| burst.delivery() * f64::from(slots_left)).fold(0.0, f64::max);
            match cargo.missing(chunk).saturating_sub(coming as u16) {
                0 => have.iter_mut().for_each(|have| have.extend([number])),
                missing => {
                    needs.chunks.insert(number);
                    needs.partial.extend((missing < self.size.symbols / 10 * 9).then_some((number, missing)));
                }
            }
        }
        needs.partial.sort_by_key(|partial| partial.1);
        needs.partial.truncate(MAX_PARTIAL);
        (needs, have.unwrap_or_default())
    }

    /// Picks a moment in the first step from `step` on that is still to come.
    fn await_step(&mut self, io: &mut Io, step: usize) {
        let now = self.clock(io);
        let open = (step..STEPS)
            .find_map(|step| Some((step, self.schedule.step(step).filter(|span| span.start > now)?)));
        self.next_step = open.map(|(step, span)| (step, io.rng.u64(span.start..=span.end)));
        let local = |at: u64| Time(at.wrapping_sub(self.offset));
        let next_round = Schedule::at(&self.beat, self.schedule.span.end);
        let silences =
            self.schedule.silences().chain(next_round.iter().flat_map(|next| next.silences().take(1)));
        io.keep_silences(Some(
            silences.filter(|span| span.end > now).map(|span| local(span.start)..local(span.end)).collect(),
        ));
    }

    fn plan_ballots(&mut self, io: &mut Io, around: &Neighbourhood, step: usize) {
        let (now, crowd) = (self.clock(io), around.boats().len().max(1) as f64);
        let Some(span) = self.schedule.step(step).filter(|span| now < span.end + 1500) else { return };
        let urge = if step == 0 {
            crowd.clamp(FEWEST_CALLS, MOST_CALLS) / crowd
        } else {
            let news = if self.needs_are_news { (MOST_CALLS / crowd / 4.0).min(1.0) } else { 0.0 };
            let beat = if self.beat_is_news > 0 { (2.0 / crowd).min(1.0) } else { 0.0 };
            self.election.urge(around, |chunk| self.needs.chunks.contains(chunk)).max(news).max(beat)
        };
        let count = (urge.min(MAX_BALLOTS) + io.rng.f64()) as usize;
        self.ballots =
            (0..count).map(|n| if n == 0 { now } else { io.rng.u64(now..=span.end.max(now)) }).collect();
        self.ballots.sort_by(|a, b| b.cmp(a));
        if step > 0 {
            self.beat_is_news = self.beat_is_news.saturating_sub(1);
        }
    }

    fn send_ballot(&mut self, io: &mut Io, around: &Neighbourhood) {
        let roll_call = self.election.step == 0;
        let describe =
            self.beat_is_news > 0 || roll_call && io.rng.f64() * (around.boats().len() as f64) < DESCRIBED;
        let [echoes, rumours] = self.election.echoes(around);
        let ballot = Ballot {
            tag: self.beat.tag(),
            clock: self.clock(io) / Ballot::TICK,
            warmth: (0..2).find(|&at| self.round <= self.warm[at] + 1).map_or(0, |at| 2 - at as u8),
            delivery: self.delivery,
            needs: self.needs.clone(),
            own: self.election.own,
            echoes,
            rumours,
            beat: describe.then_some(self.beat),
        };
        self.needs_are_news = false;
        io.send_with_riders(Message::Ballot(Box::new(ballot)), roll_call);
    }

    fn name(&self) -> (StreamId, BoatId) {
        (self.beat.stream, self.beat.conductor)
    }

    fn clock(&self, io: &Io) -> u64 {
        io.now.0.wrapping_add(self.offset)
    }
}

/// The earliest that the beat's clock can stand at as this ballot arrives.
fn arrival(ballot: &Ballot, beat: &Beat) -> u64 {
    // Far beyond any real beat, and far from overflow.
    ballot.clock.min(1 << 48) * Ballot::TICK + u64::from(beat.latency)
}

fn newest(beat: &Beat) -> u64 {
    beat.next.unwrap_or(beat.tempo).from
}
