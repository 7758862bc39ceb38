//! The link layer: who is in range, and the way onto the air.

mod circulars;

use std::{collections::VecDeque, mem::discriminant, ops::Range, time::Duration};

use driftnet_release::{BoatId, Symbol, Verified};

use self::circulars::Circulars;
use crate::{
    Keyring, Radio, RadioKind, Settings, Time,
    wire::{self, ChunkId, Message, Sealer},
};

/// Frames that a radio can hold.
const LONGEST_QUEUE: u32 = 64;
/// Many waits grow with the crowd, and a liar can make up names. So no more than this many are counted.
pub(crate) const LARGEST_CROWD: usize = 256;
/// No radio's queue is longer, however many copies of each broadcast made-up names seem to call for.
const LONGEST_BACKLOG: Duration = Duration::from_secs(30);
/// A usual offer, inventory or report, and the part of a cap that each such kind of talk gets. See journal/31.
const TALK_SIZE: usize = 64;
const TALK_PARTS: u32 = 6;

pub(crate) struct Link {
    pub now: Time,
    pub id: BoatId,
    pub radio: Radio,
    pub rng: driftnet_base::Rng,
    /// How many boats a broadcast reaches, as far as we know.
    pub degree: u32,
    /// Who they are.
    pub neighbours: driftnet_base::Neighbours,
    circulars: Circulars,
    /// When a symbol was last sent or heard.
    pub symbol_at: Option<Time>,
    /// When this station last gained a manifest, or a verified chunk.
    pub gained_at: Option<Time>,
    pub frames: VecDeque<(Option<BoatId>, bytes::Bytes)>,
    pub out: crate::output::Outputs,
    pub sealer: Sealer,
    air_free_at: Time,
    /// While this boat keeps a beat: when it is safe to speak, when that is for ballots, and what waits for its next ballot.
    silences: Option<Vec<Range<Time>>>,
    election: Range<Time>,
    riders: Vec<Message>,
    hushed_until: Time,
}

impl Link {
    pub fn new(settings: &Settings, now: Time) -> Self {
        let mut rng = driftnet_base::Rng::with_seed(settings.seed);
        Self {
            now,
            id: settings.id,
            radio: settings.radio,
            degree: 0,
            neighbours: driftnet_base::Neighbours::new(settings.id),
            circulars: Circulars::default(),
            symbol_at: None,
            gained_at: None,
            frames: VecDeque::new(),
            out: Default::default(),
            sealer: Sealer::new(Keyring::new(&settings.frame_key), settings.id, rng.u32(..)),
            rng,
            air_free_at: now,
            silences: None,
            election: now..now,
            riders: Vec::new(),
            hushed_until: now,
        }
    }

    /// Sends at once, ahead of any symbols still to come. On a channel, everyone hears it whatever `to` is.
    pub fn send(&mut self, to: Option<BoatId>, messages: &[Message]) {
        let datagram = self.sealer.seal_messages(messages);
        self.transmit(to, datagram);
    }

    /// Broadcasts something that can wait, and that only the neighbours already known need.
    pub fn circulate(&mut self, messages: &[Message]) {
        if self.radio.kind == RadioKind::Links && self.radio.is_capped() {
            self.circulars.add(
                self.sealer.seal_messages(messages),
                self.neighbours.iter().map(|(boat, _)| boat).collect(),
            );
        } else {
            self.send(None, messages);
        }
    }

    pub fn deadline(&self) -> Time {
        self.circulars.deadline()
    }

    pub fn poll(&mut self) {
        if let Some((to, datagram)) = self.circulars.poll(self.now, &self.radio, &mut self.rng) {
            self.transmit(Some(to), datagram);
        }
    }

    pub fn greeted(&mut self, boat: BoatId, digest: u64) {
        self.neighbours.greeted(self.now, boat, digest);
        self.degree = self.neighbours.count().min(LARGEST_CROWD) as u32;
    }

    pub fn forget_the_silent(&mut self) {
        self.neighbours.forget_the_silent(self.now);
        self.circulars.keep_to(&self.neighbours);
        self.degree = self.neighbours.count().min(LARGEST_CROWD) as u32;
    }

    /// Broadcasts something small that can wait. During a beat it rides on this boat's next ballot, where it
    /// jams nobody, and replaces any earlier messages of the same kinds.
    pub fn piggyback(&mut self, messages: &[Message]) {
        if self.silences.is_none() {
            return self.send(None, messages);
        }
        self.riders
            .retain(|rider| messages.iter().all(|message| discriminant(rider) != discriminant(message)));
        self.riders.extend_from_slice(messages);
    }

    /// Broadcasts a ballot, with as many riders as fit if they are `welcome`.
    pub fn send_with_riders(&mut self, ballot: Message, welcome: bool) {
        let mut messages = vec![ballot];
        while welcome && let Some(rider) = self.riders.pop() {
            messages.push(rider);
            if !wire::fits(&messages) {
                messages.pop();
            }
        }
        self.send(None, &messages);
    }

    /// A moment at which a frame can get past hidden senders: in the beat's next silence, or now if there is none.
    pub fn next_silence(&mut self) -> Time {
        self.next_silence_outside(self.now..self.now)
    }

    /// The same for a frame that can wait, and must not drown out an election.
    pub fn next_pause(&mut self) -> Time {
        self.next_silence_outside(self.election.clone())
    }

    fn next_silence_outside(&mut self, avoided: Range<Time>) -> Time {
        let mut silences = self.silences.iter().flatten();
        let next = silences.find(|silence| silence.start > self.now && !avoided.contains(&silence.start));
        next.map_or(self.now, |silence| Time(self.rng.u64(silence.start.0..=silence.end.0)))
    }

    /// When symbols may next be queued without spilling into a silence or a hush.
    pub fn clear_for_symbols_at(&self) -> Time {
        let frame = self.radio.airtime(wire::MAX_DATAGRAM);
        let next = self.silences.iter().flatten().find(|silence| self.now < silence.end + frame / 4);
        let silence = next.filter(|silence| silence.start < self.now + frame * 3 / 2);
        silence.map_or(self.now, |silence| silence.end + frame / 4).max(self.hushed_until)
    }

    pub fn keep_silences(&mut self, silences: Vec<Range<Time>>, election: Range<Time>) {
        (self.silences, self.election) = (Some(silences), election);
    }

    pub fn leave_the_beat(&mut self) {
        self.silences = None;
    }

    /// Leaves a shared channel to a rollback for a while: no symbols are sent on it.
    pub fn hush(&mut self, span: Duration) {
        self.hushed_until = self.now + span;
    }

    pub fn is_hushed(&self) -> bool {
        self.now < self.hushed_until
    }

    pub fn send_symbol(&mut self, to: Option<BoatId>, chunk: ChunkId, symbol: &Verified<Symbol>) {
        self.symbol_at = Some(self.now);
        let datagram = self.sealer.seal_symbol(chunk, symbol);
        self.transmit(to, datagram);
        self.bound_backlog();
    }

    /// A radio that is faster than it says would otherwise seem to fall behind without end.
    fn bound_backlog(&mut self) {
        self.air_free_at =
            self.air_free_at.min(self.now + self.radio.airtime(wire::MAX_DATAGRAM) * LONGEST_QUEUE);
    }

    /// When the radio's queue, which we cannot see, should have drained. Symbols wait for it, so that a
    /// rollback never waits behind them.
    pub fn air_free_at(&self) -> Time {
        self.air_free_at
    }

    /// Under a cap, how long to leave between frames of a kind that every neighbour may be sending too.
    pub fn crowd_gap(&self) -> Duration {
        let gap = self.radio.airtime(TALK_SIZE) * self.degree * TALK_PARTS;
        if self.radio.is_capped() { gap } else { Duration::ZERO }
    }

    /// Whether a symbol has been sent or heard so lately.
    pub fn symbols_within(&self, span: Duration) -> bool {
        self.symbol_at.is_some_and(|at| self.now - at < span)
    }

    /// A moment between `least` and `most` from now.
    pub fn between(&mut self, least: Duration, most: Duration) -> Time {
        Time(self.rng.u64((self.now + least).0..=(self.now + most).0))
    }

    fn transmit(&mut self, to: Option<BoatId>, datagram: bytes::Bytes) {
        let links = self.radio.kind == RadioKind::Links;
        let copies = if links && to.is_none() { self.degree.max(1) } else { 1 };
        self.air_free_at = self.air_free_at.max(self.now) + self.radio.airtime(datagram.len()) * copies;
        self.air_free_at = self.air_free_at.min(self.now + LONGEST_BACKLOG);
        self.frames.push_back((to.filter(|_| links), datagram));
    }
}
