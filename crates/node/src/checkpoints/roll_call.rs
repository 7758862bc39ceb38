//! Shore's roll call. Shore draws a challenge, and a few boats sign it together with the number of their checkpoint.
//!
//! There is one message, which carries the echoes that its sender has gathered. With too few it is a call, and whoever hears it
//! adds its own. So a call goes only as far from shore as it must, and in a crowd it ends after a few frames.
//!
//! A station takes no echo that names a later checkpoint than its own. That checkpoint shares the echo's frame, so an honest
//! echo is taken at once, and one that a captured boat has made up takes no other's place.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use driftnet_base::{Recent, Rng, Time, backoff};
use driftnet_release::{BoatId, Echo, Epoch, Secret, Trust, role};

use super::{Newest, timers};
use crate::{
    air::{Class, Interfaces, Turn, Turns},
    context::Context,
    wire::{self, Message, RollCall},
};

/// The most echoes that a call can ask for. Two captured boats are then not enough.
pub const MOST_ECHOES: u8 = 3;
/// Two copies of shore may call at once, and an old call may still be under way.
const MOST_CALLS: usize = 4;
/// From this round on, no boat leaves the answer to another. The other may be a liar, or shore may not hear it.
const LAST_QUIET_ROUND: u32 = 3;
/// The usual size of an answer's frame.
const ANSWER_SIZE: usize = 600;

/// What a boat needs to sign an echo.
pub(crate) struct Voice<'a> {
    pub boat: BoatId,
    pub key: &'a Secret<role::Boat>,
    pub licence: &'a Bytes,
}

pub(crate) struct RollCalls {
    /// The call that was last heard comes first. Shore has only its own.
    calls: Recent<Call, MOST_CALLS>,
    /// At shore: when to repeat the call, and how often it has gone to the neighbours that shore has now.
    repeat: Option<(Time, u32)>,
    neighbours: usize,
    epoch: Epoch,
    rng: Rng,
}

struct Call {
    challenge: u64,
    wanted: u8,
    round: u32,
    hops: u8,
    echoes: BTreeMap<BoatId, Bytes>,
    /// Whether the last station that was heard from nearer to shore had too few.
    is_awaited: bool,
    turns: Turns,
}

impl Call {
    fn new(challenge: u64, wanted: u8, hops: u8) -> Self {
        let wanted = wanted.clamp(1, MOST_ECHOES);
        Self {
            challenge,
            wanted,
            round: 0,
            hops,
            echoes: BTreeMap::new(),
            is_awaited: false,
            turns: Turns::default(),
        }
    }

    fn is_full(&self) -> bool {
        self.echoes.len() >= self.wanted.into()
    }

    /// Returns whether any echo was new.
    fn gather(&mut self, trust: &Trust, newest: &Newest, echoes: &[Bytes]) -> bool {
        let (before, challenge) = (self.echoes.len(), self.challenge);
        let fits =
            |it: Echo| (it.challenge, it.epoch) == (challenge, trust.epoch()) && it.number <= newest.number();
        for signed in echoes.iter().take(MOST_ECHOES.into()) {
            if !self.is_full()
                && !self.echoes.values().any(|known| known == signed)
                && Echo::claimed(signed).is_ok_and(fits)
                && let Ok(boat) = Echo::verify(signed, trust)
            {
                self.echoes.entry(boat).or_insert_with(|| signed.clone());
            }
        }
        self.echoes.len() > before
    }

    fn message(&self) -> RollCall {
        let Self { challenge, wanted, round, hops, .. } = *self;
        RollCall { challenge, wanted, round, hops, echoes: self.echoes.values().cloned().collect() }
    }
}

impl RollCalls {
    pub fn new(trust: &Trust, rng: Rng) -> Self {
        Self { calls: Recent::default(), repeat: None, neighbours: 0, epoch: trust.epoch(), rng }
    }

    /// Has shore begin a call, in place of any earlier one.
    pub fn begin(&mut self, now: Time, wanted: u8) {
        self.end();
        self.calls.push(Call::new(self.rng.u64(..), wanted, 0));
        self.repeat = Some((now, 0));
    }

    pub fn end(&mut self) {
        (self.calls, self.repeat) = Default::default();
    }

    /// A boat's echoes name the keys in force, so after a rotation it answers each call afresh.
    pub fn follow(&mut self, id: BoatId, trust: &Trust) {
        if std::mem::replace(&mut self.epoch, trust.epoch()) != trust.epoch() && !id.is_shore() {
            self.end();
        }
    }

    /// At shore, the boats that have answered its call.
    pub fn echoes(&self) -> impl Iterator<Item = BoatId> {
        self.calls.iter().flat_map(|call| call.echoes.keys().copied())
    }

    /// What this station has of the latest call.
    pub fn latest(&self) -> Option<RollCall> {
        self.calls.front().map(Call::message)
    }

    /// Has shore call a new neighbour at once.
    pub fn note_neighbours(&mut self, now: Time, count: usize) {
        if std::mem::replace(&mut self.neighbours, count) < count
            && let Some((at, repeats)) = &mut self.repeat
            && (*repeats > 1 || count == 1)
        {
            (*at, *repeats) = (now, 0);
        }
    }

    /// For shore. Returns whether its call has gained an echo.
    pub fn hear_answer(&mut self, trust: &Trust, newest: &Newest, heard: &RollCall) -> bool {
        let own = self.calls.iter_mut().find(|call| call.challenge == heard.challenge);
        let Some(call) = own else { return false };
        let has_gained = call.gather(trust, newest, &heard.echoes);
        self.repeat.take_if(|_| call.is_full());
        has_gained
    }

    /// For a boat.
    pub fn hear(
        &mut self,
        now: Time,
        interfaces: &Interfaces,
        trust: &Trust,
        newest: &Newest,
        voice: &Voice,
        heard: &RollCall,
    ) {
        let is_a_call = heard.echoes.len() < heard.wanted.into();
        let known = self.calls.take(|call| call.challenge == heard.challenge);
        let Some(mut call) = known.or_else(|| {
            let mut call = is_a_call.then(|| Call::new(heard.challenge, heard.wanted, u8::MAX))?;
            let (epoch, number) = (trust.epoch(), newest.number());
            let echo = Echo { challenge: call.challenge, epoch, number, licence: voice.licence.clone() };
            call.echoes.insert(voice.boat, echo.sign(voice.key, trust));
            Some(call)
        }) else {
            return;
        };
        let has_gained = call.gather(trust, newest, &heard.echoes);
        call.hops = call.hops.min(heard.hops.saturating_add(1));
        let is_due = if heard.hops < call.hops {
            let is_repeat = std::mem::replace(&mut call.round, heard.round) != heard.round;
            call.is_awaited = is_a_call;
            is_a_call && (is_repeat || call.echoes.values().any(|it| !heard.echoes.contains(it)))
        } else {
            call.is_awaited && has_gained && heard.hops > call.hops
        };
        if !is_a_call && heard.hops <= call.hops && call.round <= LAST_QUIET_ROUND {
            (call.turns, call.is_awaited) = (Turns::default(), false);
        } else if is_due {
            for interface in interfaces.iter() {
                let crowd = interface.radio.airtime(ANSWER_SIZE) * 2 * interface.neighbours.count() as u32;
                let spread = crowd.min(interface.radio.stretched(timers::MAX_ANSWER_SPREAD));
                let turn = || Turn::after(now.between(&mut self.rng, Duration::ZERO, spread));
                call.turns.on(interface).get_or_insert_with(turn);
            }
        }
        self.calls.push(call);
    }

    pub fn deadline(&self) -> Time {
        let turns = self.calls.iter().map(|call| call.turns.deadline());
        turns.fold(self.repeat.map_or(Time::NEVER, |(at, _)| at), Time::min)
    }

    pub fn poll(&mut self, cx: &mut Context, interfaces: &mut Interfaces, newest: &Newest) {
        for call in self.calls.iter_mut() {
            if let Some((at, repeats)) = self.repeat.as_mut().filter(|(at, _)| cx.now >= *at) {
                let wait = backoff(timers::CALL_INTERVAL, *repeats, timers::MAX_CALL_INTERVAL);
                (*at, *repeats) =
                    (cx.now + interfaces.homeward().radio.stretched(wait), repeats.saturating_add(1));
                call.round = call.round.saturating_add(1);
                for interface in interfaces.iter().filter(|it| it.neighbours.count() > 0) {
                    call.turns.on(interface).get_or_insert_default();
                }
            }
            for interface in interfaces.iter_mut() {
                if call.turns.take(cx, interface, Class::Witness) {
                    let mut frame = newest.messages();
                    frame.push(Message::RollCall(call.message()));
                    // Only the longest numbers and warrants leave it no room, and it has frames of its own too.
                    if !wire::fits(&frame) {
                        frame.retain(|it| !matches!(it, Message::Postscript(_)));
                    }
                    interface.send(cx, Class::Witness, None, &frame);
                }
            }
        }
    }
}
