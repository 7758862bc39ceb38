//! One boat's way through a beat's rounds: its turn to send, if it won one, and the election of the next.

use driftnet_release::{BitSet, BoatId};

use super::{
    bursts::{Burst, Bursts},
    election::{Election, Rival},
    neighbour::Scale,
    neighbourhood::Neighbourhood,
    outlook::Outlook,
    plan::Plan,
    presence::Dating,
    pulse::{Hearing, Pulse},
    reserve::Reserve,
    schedule::STEPS,
    thrift::Thrift,
    turn::{self, Turn},
    voice::{Reasons, Voice},
    weather::Weather,
};
use crate::{
    Time,
    chunks::Holdings,
    io::Io,
    wire::{Ballot, Body, ChunkId, Claim, Message, StreamId},
};

/// About this many ballots in a roll call describe the beat, for newcomers.
const DESCRIBED: f64 = 8.0;
/// A new beat is announced this many times.
const ANNOUNCEMENTS: u64 = 4;
/// Boats that have finished stay in the beat, to pass on its lease, until it has been idle everywhere for this many
/// rounds. That news travels at least a hop a round.
pub(super) const IDLE_AFTER: u8 = 20;
/// How many boats in a neighbourhood claim a round although they heard next to nothing of its roll call.
const BLIND_CLAIMS: usize = 2;
/// A boat pulls as well after this many rounds without any symbol, or this many leases without a useful one. The
/// second is long, since a beat that is busy with needier boats is doing right.
const DESERTED_AFTER: u8 = 12;
const HUNGRY_AFTER: f64 = 4.0;
/// After this many turns in a row in which no symbol was ready, the disk is too slow for the beat. The boat then
/// takes only one turn in so many, since a boat that has a turn answers no pull.
const EMPTY_TURNS: u8 = 3;
const TURNS_LET_PASS: u8 = 8;
/// From this step on few claims change, so a boat that has one gets its symbols ready.
const PREPARE_FROM: usize = 4;
/// A round that we reach this late, in microseconds, was slept through.
const OVERSLEPT: u64 = 200_000;
/// More symbols than a boat with a tenth of the air can save up for.
const SHOWN: u32 = 20;

pub(super) struct Rounds {
    pulse: Pulse,
    scale: Scale,
    voice: Voice,
    outlook: Outlook,
    needs_changed: bool,
    weather: Weather,
    plan: Plan,
    election: Election,
    reserve: Reserve,
    thrift: Thrift,
    turn: Option<Turn>,
    empty_turns: u8,
    /// The sender that this round's turn might be slowed by, until it is.
    rival: Option<Rival>,
    /// The boats that are to send in this round, if we are to listen.
    promised: Vec<BoatId>,
    since: Since,
    deadline: Time,
}

/// Rounds since each thing last happened.
struct Since {
    /// We had something to give; a neighbour had.
    giving: [u8; 2],
    /// Any boat had something to give, as far as we have heard.
    idle: u8,
    /// We had something to give to a neighbour that is not deaf.
    serving: u8,
    /// A symbol came; a useful one did.
    heard: u8,
    fed: u8,
}

impl Since {
    fn is_starved(&self, scale: &Scale) -> bool {
        self.heard > DESERTED_AFTER || f64::from(self.fed) > HUNGRY_AFTER * scale.lease
    }
}

impl Rounds {
    pub fn new(io: &mut Io, holdings: &Holdings, pulse: Pulse) -> Option<Self> {
        let stream = holdings.stream(pulse.beat.stream)?;
        let (now, conducting) = (pulse.now(io), pulse.conductor.is_some());
        let mut rounds = Self {
            scale: Scale::new(stream.layout, &pulse, stream.want.len()),
            voice: Voice::default(),
            outlook: Outlook::default(),
            needs_changed: true,
            weather: Weather::default(),
            plan: Plan::default(),
            election: Election::new(io.id),
            reserve: Reserve::default(),
            thrift: Thrift::default(),
            turn: None,
            empty_turns: 0,
            rival: None,
            promised: Vec::new(),
            since: Since {
                giving: [if conducting { 0 } else { u8::MAX }, u8::MAX],
                idle: if conducting { 0 } else { IDLE_AFTER },
                serving: 0,
                heard: 0,
                fed: 0,
            },
            deadline: io.now,
            pulse,
        };
        if conducting {
            // It has sent a chunk in its sounding, and is the likeliest of all to be jammed by a weaker sender.
            rounds.thrift.begin_ahead();
            let frame = u64::from(rounds.pulse.schedule.tempo.frame_time);
            rounds.voice.speak_at((0..ANNOUNCEMENTS).map(|n| now + n * frame));
        }
        rounds.open_election(io);
        Some(rounds)
    }

    /// A boat that is only starting takes its neighbours to be starting too, so it can bid before they speak.
    pub fn presume(&self, holdings: &Holdings, around: &mut Neighbourhood) {
        let starting = holdings.stream(self.stream()).is_some_and(|stream| stream.have.len() < 2);
        let lacks = BitSet::full(if starting { self.scale.chunks } else { 0 });
        around.presume(&lacks, &self.scale, self.pulse.beat.conductor);
    }

    pub fn pulse(&self) -> &Pulse {
        &self.pulse
    }

    pub fn stream(&self) -> StreamId {
        self.pulse.beat.stream
    }

    pub fn is_sending(&self) -> bool {
        self.turn.is_some()
    }

    /// Whether this boat, or a neighbour that it can serve, still gains by the beat.
    pub fn is_engaged(&self) -> bool {
        self.since.serving <= 1
            || !self.outlook.needs.chunks.is_empty() && !self.since.is_starved(&self.scale)
    }

    pub fn handle_message(
        &mut self,
        io: &mut Io,
        around: &mut Neighbourhood,
        sender: BoatId,
        message: &Message,
    ) {
        match *message {
            Message::Ballot(ref ballot) => self.heard_ballot(io, around, sender, ballot),
            Message::Timing { to, frame_time, .. } if to == io.id => {
                self.pulse.conductor.iter_mut().for_each(|conductor| conductor.timed(frame_time));
            }
            Message::Backlog { sender, slot, slots } if sender == io.id => {
                around.turn_was_slowed();
                self.heard_backlog(slot.into(), slots.into());
            }
            _ => {}
        }
    }

    /// Talk in a silence costs a turn nothing, and nor does the end of the last round. Any other frame took its air.
    pub fn overhear(&mut self, io: &Io, body: &Body) {
        let Some(turn) = &mut self.turn else { return };
        let was_free = matches!(body, Body::Messages(_)) && self.pulse.may_be_from_a_silence(io);
        if !was_free && !self.pulse.may_be_from_the_last_round(io) {
            let airtime = io.radio.bare_airtime(body.datagram_size()).as_micros() as f64;
            turn.give_way(airtime / f64::from(self.pulse.schedule.tempo.frame_time));
        }
    }

    pub fn date(&self, io: &Io, messages: &[Message]) -> Dating {
        let in_time = match messages.first() {
            Some(Message::Ballot(ballot)) => self.pulse.is_in_time(io, ballot),
            _ => None,
        };
        match in_time {
            Some(true) => Dating::InTime,
            Some(false) => Dating::Replayed,
            None if self.warmth() > 0 => Dating::Missing,
            None => Dating::Unknown,
        }
    }

    /// As in a ballot. Above zero, every neighbour joins the beat.
    fn warmth(&self) -> u8 {
        2 - self.since.giving.iter().take_while(|&&rounds| rounds > 1).count() as u8
    }

    pub fn handle_symbol(&mut self, chunk: u16) {
        self.since.heard = 0;
        if self.outlook.needs.chunks.contains(chunk) {
            self.since.fed = 0;
        }
    }

    /// For the newest symbol of a steady burst.
    pub fn watch(&mut self, io: &mut Io, sender: BoatId, number: u16, code_length: u16) {
        if turn::watch(io, &self.pulse, sender, number, code_length) {
            // Two neighbours both won. Any rule will do that they agree on, and that varies.
            let lot = |boat: BoatId| boat.0 ^ self.pulse.schedule.span.start as u16;
            if self.turn.take_if(|_| lot(sender) > lot(io.id)).is_some() {
                self.promised = vec![sender];
            }
            // That explains any backlog. If the one that goes on gave way to a rival too, nobody would send.
            self.rival = None;
        }
    }

    pub fn deadline(&self) -> Time {
        self.deadline
    }

    pub fn poll(&mut self, io: &mut Io, holdings: &mut Holdings, around: &Neighbourhood, bursts: &Bursts) {
        let now = self.pulse.now(io);
        if let Some(step) = self.voice.step_due(now) {
            self.take_step(io, holdings, around, bursts, step);
        }
        if self.voice.ballot_due(now) {
            self.send_ballot(io, around);
        }
        // A relay's chunk is decoded about now, and any delay in its first symbols comes out of the next hop's margin.
        if self.election.step >= PREPARE_FROM
            && self.election.own.is_made()
            && let Some(next) = self.pulse.next_round()
        {
            Turn::new(self.stream(), &self.plan, false).prepare(io, holdings, &next, 0);
        }
        if let Some(conductor) = &mut self.pulse.conductor
            && let Some(share) = self.turn.as_ref().and_then(Turn::crowding)
        {
            conductor.crowded(share);
        }
        let air_free_at = io.egress.idle_at();
        self.turn.take_if(|turn| !turn.poll(io, holdings, &self.pulse.schedule, now));
        if io.egress.idle_at() != air_free_at || io.egress.is_hushed(io.now) {
            self.empty_turns = 0;
        }
        self.set_deadline(io);
    }

    pub fn is_over(&self, io: &Io) -> bool {
        self.pulse.now(io) >= self.pulse.round_ends()
    }

    /// If the beat is not feeding us: a chunk that a neighbour seems to have, to pull from it.
    pub fn wish(&self, io: &mut Io, around: &Neighbourhood) -> Option<(BoatId, ChunkId)> {
        // One pull at a time in a neighbourhood is all that the air can bear on top of a beat.
        let asks = self.since.is_starved(&self.scale) && io.rng.usize(..around.boats().len().max(1)) == 0;
        let givers = around.boats().iter().filter(|boat| asks && boat.bid > 0);
        let first = |lacks| self.outlook.needs.chunks.without(lacks).next();
        let offers = givers.filter_map(|boat| Some((boat.id, first(&boat.needs.chunks)?)));
        let (provider, number) = offers.min_by_key(|_| io.rng.u32(..))?;
        Some((provider, ChunkId { stream: self.stream(), number }))
    }

    /// Closes the election and begins the next round. Returns whether the beat goes on here.
    pub fn begin_next(
        &mut self,
        io: &mut Io,
        holdings: &Holdings,
        around: &mut Neighbourhood,
        bursts: &mut Bursts,
        may_send: bool,
    ) -> bool {
        self.deliberate(io, holdings, around, bursts, false);
        let awake = self.pulse.now(io) < self.pulse.schedule.span.end + OVERSLEPT;
        let able = self.empty_turns < EMPTY_TURNS || io.rng.u8(..TURNS_LET_PASS) == 0;
        let wins = self.election.own.is_made() && awake && may_send && able;
        self.empty_turns = self.empty_turns.saturating_add(wins.into());
        let winners: Vec<_> = self.election.winners().collect();
        self.hold_to_promise(around, bursts, if wins { &[] } else { &winners });
        self.weather.end_round(around.boats());
        self.pulse.conductor.iter_mut().for_each(|conductor| conductor.told_of_weather(self.weather.worst()));
        around.foresee(&winners, wins.then_some(&self.plan), &self.scale);
        self.thrift.begin_round(wins);
        if self.warmth() > 0 {
            around.count_the_absent();
        }
        self.reserve.end_round(self.rival, self.scale.lease);
        self.rival = self.election.nearest_rival(around, &self.reserve).filter(|_| wins);
        // A cap holds because all senders fire their volleys together, and a timed batch would not.
        let timed = self.pulse.conductor.is_some() && !io.radio.is_capped();
        self.turn = wins.then(|| Turn::new(self.stream(), &self.plan, timed));
        bursts.clear();
        let Since { giving, idle, serving, heard, fed } = &mut self.since;
        giving
            .iter_mut()
            .chain([idle, serving, heard, fed])
            .for_each(|rounds| *rounds = rounds.saturating_add(1));
        let (Some(()), Some(stream)) = (self.pulse.advance(io), holdings.stream(self.stream())) else {
            return false;
        };
        self.scale = self.scale.next_round(&self.pulse, stream.want.len());
        self.open_election(io);
        self.since.idle <= IDLE_AFTER
    }

    /// Judges the round that is ending, and notes whom to expect of the next one's `winners`.
    fn hold_to_promise(&mut self, around: &mut Neighbourhood, bursts: &Bursts, winners: &[(BoatId, Claim)]) {
        let filled = bursts
            .all()
            .iter()
            .any(|burst| burst.is_steady() && burst.span() > self.pulse.schedule.slots / 2);
        for &boat in self.promised.iter().filter(|&&boat| !bursts.of(boat).is_some_and(Burst::is_steady)) {
            let unheard = around.went_unheard(boat, &self.promised);
            match around.get_mut(boat) {
                Some(boat) if filled => boat.reputation.left_a_round_to_another(),
                Some(boat) if unheard => boat.reputation.wasted_a_round(),
                _ => {}
            }
        }
        around.end_round(
            |boat| bursts.of(boat).is_some_and(|burst| burst.is_steady() && burst.heard > SHOWN),
            &self.scale,
        );
        self.promised = winners.iter().map(|&(boat, _)| boat).collect();
    }

    fn open_election(&mut self, io: &mut Io) {
        self.election = Election::new(io.id);
        self.election.most_jammed = self.thrift.most_jammed();
        self.voice.await_step(io, &self.pulse.schedule, self.pulse.now(io), 0);
        self.pulse.publish_silences(io);
    }

    fn take_step(
        &mut self,
        io: &mut Io,
        holdings: &Holdings,
        around: &Neighbourhood,
        bursts: &Bursts,
        step: usize,
    ) {
        self.election.step = step;
        // Boats that hear no bids would all claim, and their symbols would jam the next election too.
        let may_claim = step > 0
            && (around.was_heard() || io.rng.usize(..around.boats().len().max(1) * STEPS) < BLIND_CLAIMS);
        self.deliberate(io, holdings, around, bursts, may_claim);
        let proclaims = self.pulse.conductor.is_some() && self.pulse.is_news();
        let reasons = Reasons {
            election: self.election.urge(around, &self.outlook.needs.chunks).max(f64::from(proclaims)),
            needs_changed: self.needs_changed,
            beat_is_news: self.pulse.is_news(),
        };
        self.voice.take_step(io, &self.pulse.schedule, self.pulse.now(io), around.boats().len(), &reasons);
        if step > 0 {
            self.pulse.age_news();
        }
        self.pulse.publish_silences(io);
    }

    fn deliberate(
        &mut self,
        io: &Io,
        holdings: &Holdings,
        around: &Neighbourhood,
        bursts: &Bursts,
        may_claim: bool,
    ) {
        let outlook = Outlook::new(io, holdings, bursts, &self.pulse, self.scale.symbols);
        self.needs_changed |= outlook.needs.chunks != self.outlook.needs.chunks;
        self.plan = Plan::new(around.boats(), &outlook.have, self.pulse.schedule.slots, &self.scale);
        self.outlook = outlook;
        self.election.decide(around, &self.plan, &self.scale, &self.reserve, may_claim);
        for (boat, _) in around.boats().iter().zip(&self.plan.good).filter(|&(_, &good)| good > 0.0) {
            (self.since.giving[0], self.since.idle) = (0, 0);
            self.since.serving *= u8::from(boat.is_deaf(&self.scale));
        }
    }

    fn send_ballot(&mut self, io: &mut Io, around: &Neighbourhood) {
        let roll_call = self.election.step == 0;
        // One strait that misses a change of tempo cuts off all that is behind it.
        let warn = self.pulse.beat.next.is_some() && (roll_call || self.election.own.is_made());
        let describe = self.pulse.is_news()
            || warn
            || roll_call && io.rng.f64() * (around.boats().len() as f64) < DESCRIBED;
        let [echoes, rumours] = self.election.echoes(around);
        let ballot = Ballot {
            tag: self.pulse.beat.tag(),
            clock: self.pulse.now(io) / Ballot::TICK,
            warmth: self.warmth(),
            idle: self.since.idle,
            delivery: self.outlook.delivery,
            weather: self.weather.worst(),
            needs: self.outlook.needs.clone(),
            own: self.election.own,
            echoes,
            rumours,
            lesson: self.reserve.lesson(),
            beat: describe.then_some(self.pulse.beat),
        };
        self.needs_changed = false;
        io.send(
            if roll_call { crate::link::Class::Beacon } else { crate::link::Class::Control },
            None,
            &[Message::Ballot(Box::new(ballot))],
        );
    }

    fn heard_ballot(&mut self, io: &mut Io, around: &mut Neighbourhood, sender: BoatId, ballot: &Ballot) {
        match self.pulse.hear(io, ballot) {
            Hearing::Strange => return,
            Hearing::InStep => {}
            Hearing::Realigned => {
                self.turn = None;
                self.open_election(io);
            }
        }
        self.set_deadline(io);
        if ballot.warmth > 1 {
            self.since.giving[1] = 0;
        }
        self.since.idle = self.since.idle.min(ballot.idle);
        let delay = self.pulse.now(io).saturating_sub(ballot.sent_at());
        self.pulse
            .conductor
            .iter_mut()
            .for_each(|conductor| conductor.heard(sender, delay, ballot.known_delivery()));
        ballot.lesson.into_iter().for_each(|lesson| self.reserve.hear(lesson));
        if around.is_further_out(io, sender) {
            self.weather.hear(ballot.weather);
        }
        let Some(boat) = around.get_mut(sender) else { return };
        boat.told(ballot, &self.scale);
        if around.has_a_say(sender) && self.pulse.schedule.span.contains(&ballot.sent_at()) {
            around.get_mut(sender).into_iter().for_each(|boat| boat.bid = ballot.own.score);
            for &(boat, claim) in [(sender, ballot.own)].iter().chain(&ballot.echoes).chain(&ballot.rumours) {
                if around.has_a_say(boat) {
                    self.election.learn(around, boat, claim);
                }
            }
        }
    }

    /// A backlog that grows fast means that our radio is deferring to a sender that we cannot hear. One whole
    /// chunk is better than two halves, so the weaker stops; if neither knows which that is, they share the round.
    fn heard_backlog(&mut self, slot: u32, late: u32) {
        if !self.turn.as_mut().is_some_and(|turn| turn.back_off(slot, late)) {
            return;
        }
        let rival = self.rival.take().inspect(|rival| self.reserve.slowed_by(rival));
        self.turn.take_if(|_| rival.is_some_and(|rival| rival.is_stronger));
    }

    fn set_deadline(&mut self, io: &Io) {
        let others = self.voice.deadline().into_iter().chain(self.turn.as_ref().map(Turn::deadline));
        self.deadline = self.pulse.local(io, others.fold(self.pulse.round_ends(), u64::min));
    }
}
