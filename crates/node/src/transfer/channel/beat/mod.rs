//! While a release moves, neighbours keep a common beat and elect a few senders for each round of one chunk.
//!
//! A holder that is asked for a lot takes a [`sounding`] of the radio and starts a beat, of which it is the
//! [`conductor`]. Boats join it by ear ([`pulse`]), and leave when nothing moves anywhere. In each of its
//! [`rounds`], the winners take their [`turn`], while everyone holds the next [`election`] in the silences of
//! the [`schedule`]: each boat tells its [`outlook`], makes a [`plan`] for its [`neighbourhood`], and bids.
//! A neighbour counts for more the further it lags, and the larger its [`following`].
//!
//! Nothing in a ballot is signed. So a beat must keep within its [`limits`], a name must show its [`presence`], a neighbour is judged by its [`appetite`]
//! and its [`reputation`], and no figure that it has [`said`] is believed from one frame.

mod appetite;
mod blending;
mod bursts;
mod conductor;
mod election;
mod following;
mod hearsay;
mod limits;
mod neighbour;
mod neighbourhood;
mod outlook;
mod pings;
mod plan;
mod precedent;
mod presence;
mod pulse;
mod reception;
mod reputation;
mod reserve;
mod rounds;
mod said;
mod samples;
mod schedule;
mod slew;
mod sounding;
mod thrift;
mod turn;
mod voice;
pub(super) mod volley;
mod weather;

use std::{ops::Range, time::Duration};

use driftnet_base::{TokenBucket, millis, seconds};
use driftnet_release::BoatId;

use self::{
    bursts::Bursts, hearsay::Hearsay, limits::Limits, neighbourhood::Neighbourhood, precedent::Precedent,
    presence::Dating, pulse::Pulse, rounds::Rounds, sounding::Sounding,
};
use crate::{
    Time,
    chunks::Holdings,
    io::Io,
    wire::{Ballot, Body, ChunkId, Following, MAX_DATAGRAM, Message, StreamId},
};

/// How long to leave the air to a neighbour's sounding after each sign of it: two of its batches.
const SOUNDING_LASTS: Duration = millis(600);
/// Soundings get at most half of the time, after a few in a row. During a beat, pulls get at most this share.
const SOUNDINGS: Duration = seconds(60);
const PULL_SHARE: f64 = 0.1;
const LONGEST_DEBT: Duration = seconds(60);

/// After a sounding fails. Holders that sound at once fill each other's queues, and so would all fail for ever.
const SOUND_AGAIN: Range<Duration> = seconds(10)..seconds(60);

/// Starts, joins and leaves beats. A boat keeps one at a time.
pub(super) struct Keeper {
    around: Neighbourhood,
    bursts: Bursts,
    sounding: Option<Sounding>,
    rounds: Option<Rounds>,
    quiet_until: Time,
    sound_at: Time,
    hearsay: Hearsay,
    precedent: Precedent,
    soundings: TokenBucket,
    answers: TokenBucket,
    pulls: TokenBucket,
}

impl Default for Keeper {
    fn default() -> Self {
        Self {
            around: Neighbourhood::default(),
            bursts: Bursts::default(),
            sounding: None,
            rounds: None,
            quiet_until: Time::default(),
            sound_at: Time::default(),
            hearsay: Hearsay::default(),
            precedent: Precedent::default(),
            soundings: TokenBucket::new(SOUNDINGS),
            answers: TokenBucket::new(sounding::ANSWERS),
            pulls: TokenBucket::default(),
        }
    }
}

impl Keeper {
    /// Whether this boat has no air to answer a pull. One for another stream than the beat's has no other hope, so
    /// it is answered as the turn ends.
    pub fn is_busy(&self, now: Time, stream: StreamId) -> bool {
        self.is_sounding(now) || self.carries(stream) && self.rounds.as_ref().is_some_and(Rounds::is_sending)
    }

    /// Whether pulling this stream would only get in a beat's way.
    pub fn displaces(&self, now: Time, stream: StreamId) -> bool {
        self.is_sounding(now) || self.carries(stream)
    }

    /// Whether a beat matters here, so that a pull must make do with little air.
    pub fn is_engaged(&self) -> bool {
        self.rounds.as_ref().is_some_and(Rounds::is_engaged)
    }

    /// Whether the neighbourhood can spare the air for this ask. One that another boat is to answer may come to nothing,
    /// so it is charged as its symbols are heard, unless they cannot be told from the beat's.
    pub fn has_room_for(
        &mut self,
        io: &Io,
        holdings: &Holdings,
        from: BoatId,
        chunk: ChunkId,
        missing: u16,
    ) -> bool {
        let symbols = holdings.code(chunk).map_or(0, |code| missing.min(code.needed()));
        let cost = (io.radio.airtime(MAX_DATAGRAM) * symbols.into()).div_f64(PULL_SHARE);
        !self.is_engaged() || from != io.id && !self.carries(chunk.stream) || self.pulls.take(io.now, cost)
    }

    /// Answers an ask by starting a beat, if that is worth it. The asker lacks `more` chunks.
    pub fn try_to_start(
        &mut self,
        io: &mut Io,
        holdings: &Holdings,
        asker: BoatId,
        chunk: ChunkId,
        more: u16,
    ) -> bool {
        if io.now >= self.sound_at
            && !self.carries(chunk.stream)
            && !self.is_engaged()
            && sounding::is_worth_a_beat(holdings, chunk, more)
        {
            self.sounding = Sounding::new(io, holdings, asker, chunk, self.precedent.tempo(io.now));
        }
        self.sounding.is_some()
    }

    /// Returns whether the message made this boat join a beat.
    pub fn handle_message(
        &mut self,
        io: &mut Io,
        holdings: &Holdings,
        sender: BoatId,
        message: &Message,
    ) -> bool {
        if let Message::Ballot(ballot) = message
            && let Some(beat) = ballot.beat
            && self.rounds.as_ref().is_none_or(|rounds| rounds.pulse().beat != beat)
            && !self.hearsay.confirms(io.now, beat, ballot)
        {
            let rest = Message::Ballot(Box::new(Ballot { beat: None, ..(**ballot).clone() }));
            return self.handle_message(io, holdings, sender, &rest);
        }
        self.around.handle_message(sender, message, self.rounds.is_some());
        sounding::assist(io, &self.bursts, &mut self.answers, sender, message);
        if let Some(sounding) = &mut self.sounding {
            sounding.handle(io, sender, message);
        }
        let mut joined = false;
        match message {
            Message::Ballot(ballot) => joined = self.consider_joining(io, holdings, ballot),
            Message::Ping { .. } | Message::TimeBatch { .. } if self.rounds.is_none() => {
                let lasts = io.radio.patience(SOUNDING_LASTS);
                let until = io.now + lasts;
                let cost = (until - self.quiet_until.max(io.now))
                    .div_f64(lasts.div_duration_f64(SOUNDING_LASTS))
                    * 2;
                if !self.soundings.take(io.now, cost) {
                    return false;
                }
                self.quiet_until = until;
                // Two soundings would measure each other.
                self.sounding.take_if(|_| sender < io.id);
            }
            _ => {}
        }
        if let Some(rounds) = &mut self.rounds {
            rounds.handle_message(io, &mut self.around, sender, message);
        }
        joined
    }

    pub fn knows(&self, boat: BoatId) -> bool {
        self.around.get(boat).is_some()
    }

    pub fn overhear(&mut self, io: &Io, sender: BoatId, body: &Body) {
        self.rounds.iter_mut().for_each(|rounds| rounds.overhear(io, body));
        if matches!(body, Body::Symbol(chunk, _) if self.is_engaged() && !self.carries(chunk.stream)) {
            let cost = io.radio.airtime(MAX_DATAGRAM).div_f64(PULL_SHARE);
            // However many are sent, the debt is soon paid.
            if self.pulls.overdraw(io.now, Duration::ZERO) < io.now + LONGEST_DEBT {
                self.pulls.overdraw(io.now, cost);
            }
        }
        if let Body::Messages(messages) = body
            && sender != io.id
        {
            let dating = self.rounds.as_ref().map_or(Dating::Unknown, |rounds| rounds.date(io, messages));
            self.around.heard(io, sender, dating);
        }
    }

    pub fn handle_symbol(
        &mut self,
        io: &mut Io,
        holdings: &Holdings,
        sender: BoatId,
        chunk: ChunkId,
        number: u16,
    ) {
        let Some(code) = holdings.code(chunk) else { return };
        let steady = self.bursts.heard(io.now, sender, chunk, number, code.length());
        if let Some(rounds) = self.rounds.as_mut().filter(|rounds| rounds.stream() == chunk.stream) {
            rounds.handle_symbol(chunk.number);
            if steady && self.around.has_a_say(sender) {
                rounds.watch(io, sender, number, code.length());
            }
        }
    }

    pub fn following(&self) -> Option<Following> {
        following::count(self.around.boats())
    }

    /// Call every second or so.
    pub fn review(&mut self, io: &mut Io) {
        self.around.poll(io, self.rounds.is_some());
    }

    pub fn deadline(&self) -> Time {
        let sounding = self.sounding.as_ref().map_or(Time::NEVER, Sounding::deadline);
        sounding.min(self.rounds.as_ref().map_or(Time::NEVER, Rounds::deadline))
    }

    /// Returns a chunk to pull and from whom, if the beat is leaving this boat hungry.
    pub fn poll(
        &mut self,
        io: &mut Io,
        holdings: &mut Holdings,
        may_send: bool,
    ) -> Option<(BoatId, ChunkId)> {
        if let Some(sounding) = self.sounding.take_if(|sounding| !sounding.poll(io, holdings)) {
            match sounding.finish(io) {
                Some(pulse) => _ = self.keep(io, holdings, pulse),
                None => self.sound_at = io.between(SOUND_AGAIN.start, SOUND_AGAIN.end),
            }
        }
        let rounds = self.rounds.as_mut()?;
        let mut wish = None;
        if rounds.is_over(io) {
            if rounds.is_engaged() {
                self.precedent.note(io.now, rounds.pulse().beat);
            }
            wish = rounds.wish(io, &self.around);
            if !rounds.begin_next(io, holdings, &mut self.around, &mut self.bursts, may_send) {
                self.rounds = None;
                io.egress.set_control_slots(None);
                return None;
            }
        }
        rounds.poll(io, holdings, &self.around, &self.bursts);
        wish
    }

    fn is_sounding(&self, now: Time) -> bool {
        self.sounding.is_some() || now < self.quiet_until
    }

    pub fn carries(&self, stream: StreamId) -> bool {
        self.rounds.as_ref().is_some_and(|rounds| rounds.stream() == stream)
    }

    fn consider_joining(&mut self, io: &mut Io, holdings: &Holdings, ballot: &Ballot) -> bool {
        let Some(beat) = ballot.beat.filter(|_| ballot.idle < rounds::IDLE_AFTER) else { return false };
        let better = |rounds: &Rounds| match rounds.stream() == beat.stream {
            true => rounds.pulse().is_younger_than(io, &beat, ballot),
            false => ballot.warmth > 0 && !rounds.is_engaged(),
        };
        self.rounds.as_ref().is_none_or(better)
            && Limits::new(io, holdings, beat.stream)
                .and_then(|limits| Pulse::follow(io, beat, limits, ballot))
                .is_some_and(|pulse| self.keep(io, holdings, pulse))
    }

    fn keep(&mut self, io: &mut Io, holdings: &Holdings, pulse: Pulse) -> bool {
        let Some(rounds) = Rounds::new(io, holdings, pulse) else { return false };
        if self.rounds.as_ref().is_none_or(|old| old.stream() != rounds.stream()) {
            rounds.presume(holdings, &mut self.around);
        }
        (self.rounds, self.sounding, self.quiet_until) = (Some(rounds), None, io.now);
        true
    }
}
