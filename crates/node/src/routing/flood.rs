//! The way home that no captured boat can block: shore's musters spread to every boat, and a boat that they
//! show to be unheard shouts, which every other boat repeats.
//!
//! - Only what is signed is passed on, and nothing unsigned can stop it: there is no route to lie about, and no
//!   receipt to fake. So one honest path is enough.
//! - A neighbourhood spends a fixed share of its air on it at most, and none on shouts while shore hears all.

use std::time::Duration;

use bytes::Bytes;
use driftnet_release::{BoatId, Epoch, Muster, Stamp, Trust, Verified};

use super::{BUSY, FREE, LONGEST_WAIT, Pace, is_busy, shouts::Shouts};
use crate::{
    Time,
    io::Io,
    wire::{self, MAX_DATAGRAM, Message, Shout},
};

/// Of a neighbourhood, about this many answer a boat that holds another muster.
const VOICES: u32 = 4;
/// Names are free, so a crowd is believed only up to this size, unless a cap is at stake.
const CROWD: u32 = 64;

pub(super) struct Flood {
    held: Option<Held>,
    owes_muster: bool,
    /// Anyone can make it owe one, so musters and shouts take turns.
    muster_went_last: bool,
    shouts: Shouts,
    /// When this boat has paid for its last frame.
    rested_at: Time,
    /// The silence to speak in. One is known only a little ahead, so it is sought once the rest is over.
    speak_at: Option<Time>,
}

struct Held {
    /// A rotation ends whatever count a thief with the old key ran up.
    rank: (Epoch, Stamp),
    muster: Verified<Muster>,
    bytes: Bytes,
}

impl Flood {
    pub fn new(now: Time) -> Self {
        Self {
            held: None,
            owes_muster: false,
            muster_went_last: false,
            shouts: Shouts::default(),
            rested_at: now,
            speak_at: None,
        }
    }

    pub fn muster(&self) -> Option<&Muster> {
        self.held.as_ref().map(|held| &*held.muster)
    }

    pub fn stamp(&self, trust: &Trust) -> Stamp {
        let rank = self.held.as_ref().map(|held| held.rank);
        rank.filter(|&(epoch, _)| epoch == trust.epoch()).map(|(_, stamp)| stamp).unwrap_or_default()
    }

    /// Stands for the muster in a bearing.
    pub fn tag(&self) -> u16 {
        self.muster().map_or(0, |muster| (muster.stamp.number ^ muster.stamp.shore_boot) as u16)
    }

    pub fn handle_tag(&mut self, io: &mut Io, tag: u16) {
        if self.held.is_some() && tag != self.tag() && io.rng.u32(..crowd(io)) < VOICES {
            self.hesitate(io);
            self.owes_muster = true;
        }
    }

    /// Returns whether it is new.
    pub fn handle_muster(&mut self, io: &mut Io, trust: &Trust, bytes: &Bytes) -> bool {
        let Ok(claimed) = Muster::claimed(bytes) else { return false };
        let rank = (trust.epoch(), claimed.stamp);
        if self.held.as_ref().is_some_and(|held| held.rank >= rank)
            || !wire::fits(&[Message::Muster(bytes.clone())])
        {
            return false;
        }
        let Ok(muster) = Muster::verify(bytes, trust) else { return false };
        self.hesitate(io);
        self.shouts.follow(&muster);
        (self.held, self.owes_muster) = (Some(Held { rank, muster, bytes: bytes.clone() }), true);
        true
    }

    pub fn handle_shout(&mut self, io: &mut Io, trust: &Trust, shout: &Shout) {
        if let Some(held) = &self.held
            && let Some(report) = self.shouts.check(trust, &held.muster, shout)
        {
            self.hesitate(io);
            self.shouts.add(io, shout, report);
        }
    }

    /// A rest that was set by the size of the crowd ends sooner once the crowd proves to be smaller.
    pub fn review(&mut self, io: &Io) {
        let longest = (io.radio.airtime(MAX_DATAGRAM) * crowd(io)).div_f64(BUSY.shout_share) * 3 / 2;
        self.rested_at = self.rested_at.min(io.now + longest);
    }

    pub fn deadline(&self) -> Time {
        if self.is_quiet() { Time::NEVER } else { self.speak_at.unwrap_or(self.rested_at) }
    }

    pub fn poll(&mut self, io: &mut Io) {
        let now = io.now;
        if now < self.deadline()
            || now < *self.speak_at.get_or_insert_with(|| io.next_pause().min(now + LONGEST_WAIT))
        {
            return;
        }
        self.muster_went_last = self.owes_muster && (self.shouts.is_empty() || !self.muster_went_last);
        self.owes_muster &= !self.muster_went_last;
        let messages = match &self.held {
            Some(held) if self.muster_went_last => vec![Message::Muster(held.bytes.clone())],
            _ => self.shouts.next(pace(io).room).into_iter().map(Message::Shout).collect(),
        };
        io.circulate(&messages);
        let rest = turn(io, wire::size(&messages));
        (self.rested_at, self.speak_at) = (io.between(rest / 2, rest * 3 / 2), None);
    }

    fn is_quiet(&self) -> bool {
        !self.owes_muster && self.shouts.is_empty()
    }

    /// Every neighbour has heard the same frame, and they must not all repeat it at once.
    fn hesitate(&mut self, io: &mut Io) {
        if self.is_quiet() && io.id != BoatId::SHORE {
            self.rested_at = self.rested_at.max(io.between(Duration::ZERO, turn(io, 0)));
        }
    }
}

/// How often each boat of a neighbourhood can send a frame of this size, within their share of the air.
fn turn(io: &Io, size: usize) -> Duration {
    (io.radio.airtime(size) * crowd(io)).div_f64(pace(io).shout_share)
}

fn crowd(io: &Io) -> u32 {
    if io.radio.is_capped() { io.degree.max(1) } else { io.degree.clamp(1, CROWD) }
}

fn pace(io: &Io) -> &'static Pace {
    if is_busy(io) { &BUSY } else { &FREE }
}
