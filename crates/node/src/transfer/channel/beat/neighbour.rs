//! One neighbour on the channel: whom it hears, what it needs, and how much that matters.

use driftnet_release::{BitSet, BoatId, Layout};

use super::{
    appetite::Appetite, following::Standing, presence::Presence, pulse::Pulse, reception::Reception,
    reputation::Reputation,
};
use crate::{
    Time,
    wire::{Ballot, Needs},
};

/// The most partial chunks that a ballot lists.
pub(super) const MAX_PARTIAL: usize = 6;

/// A boat that lacks `n` chunks weighs `e^(LAG × n) × (1 + n)^FINISH`: the last boat is the one that counts.
const LAG: f64 = 0.9;
const FINISH: f64 = 1.0;
/// A boat is deaf if it hears less than this share of the usual, or gains too little. It may be lying. Either way its
/// lag must not hold up the rest, so it weighs this share of a boat that is one chunk behind us.
const DEAF_BELOW: f64 = 0.45;
const DEAF_WEIGHT: f64 = 0.3;
/// After this many rounds without a ballot, a boat is taken to need nothing.
pub(super) const GONE_AFTER: u8 = 6;
/// A boat that hears worse than usual is planned for as it is, down to this share, but not for a difference that
/// chance explains.
const WORST_PLANNED: f64 = 0.6;
const CHANCE: f64 = 1.03;
/// The margin for part of a chunk is this power of the part. Chance alone would make it a half, but a top-up that
/// falls short holds the chunk back for three more rounds.
const MARGIN_POWER: f64 = 0.2;
/// A list of neighbours that drops more than this share of the last may have been altered.
const DROPPED: f64 = 0.15;

/// What needs are measured against in this round.
pub(super) struct Scale {
    pub layout: Layout,
    pub chunks: u16,
    /// K.
    pub symbols: u16,
    /// Frames in a round.
    pub slots: u32,
    /// The chunks that this boat lacks, and those that it lacked when it joined the beat.
    pub own_lack: f64,
    pub first_lack: f64,
    /// Rounds in a [lease](super::limits): the longest that anything is held against a neighbour.
    pub lease: f64,
    delivery: f64,
    /// The frames to spare for a whole chunk.
    margin: f64,
}

impl Scale {
    pub fn new(layout: Layout, pulse: &Pulse, own_lack: usize) -> Self {
        let tempo = pulse.schedule.tempo;
        let (symbols, delivery) = (layout.code(0).needed(), tempo.delivery.get());
        let margin = (f64::from(tempo.frames) - f64::from(symbols) / delivery).max(0.0);
        Self {
            layout,
            chunks: layout.chunks(),
            symbols,
            slots: tempo.frames.into(),
            own_lack: own_lack as f64,
            first_lack: own_lack as f64,
            lease: pulse.rounds_in_a_lease(),
            delivery,
            margin,
        }
    }

    pub fn next_round(&self, pulse: &Pulse, own_lack: usize) -> Self {
        Self { first_lack: self.first_lack, ..Self::new(self.layout, pulse, own_lack) }
    }

    /// How many frames bring this many symbols.
    fn frames(&self, symbols: u16, delivery: f64) -> f64 {
        let symbols = f64::from(symbols);
        symbols / delivery + self.margin * (symbols / f64::from(self.symbols)).powf(MARGIN_POWER)
    }

    fn weight(&self, lack: f64) -> f64 {
        // The largest deltas would overflow.
        let lag = LAG.min(600.0 / f64::from(self.chunks));
        (lag * lack).exp() * (1.0 + lack).powf(FINISH)
    }
}

pub(super) struct Neighbour {
    pub id: BoatId,
    pub hears: BitSet,
    /// The length of a list that was not believed.
    doubted: Option<usize>,
    pub heard_at: Time,
    pub standing: Standing,
    /// At the end of this round: as it last said, less what it has been sent since.
    pub needs: Needs,
    pub weight: f64,
    pub bid: u16,
    /// Rounds since its last ballot.
    pub silent: u8,
    pub presence: Presence,
    pub appetite: Appetite,
    pub reputation: Reputation,
    pub reception: Reception,
    hears_little: bool,
    /// Who should be sending it how many chunks in this round. `None` is this boat.
    due: Option<(Option<BoatId>, f64)>,
}

impl Neighbour {
    pub fn new(id: BoatId, heard_at: Time) -> Self {
        Self {
            id,
            hears: BitSet::default(),
            doubted: None,
            heard_at,
            standing: Standing::default(),
            needs: Needs::default(),
            weight: 0.0,
            bid: 0,
            silent: 0,
            presence: Presence::default(),
            appetite: Appetite::default(),
            reputation: Reputation::default(),
            reception: Reception::default(),
            hears_little: false,
            due: None,
        }
    }

    pub fn hears(&self, boat: BoatId) -> bool {
        self.hears.contains(boat.0)
    }

    /// A doubtful list must come twice.
    pub fn listed(&mut self, list: BitSet) {
        let dropped = self.hears.without(&list).count();
        if dropped as f64 <= DROPPED * self.hears.len() as f64
            || self.doubted.replace(list.len()) == Some(list.len())
        {
            (self.hears, self.doubted) = (list, None);
        }
    }

    /// Symbols of the chunk that it lacks.
    pub fn missing(&self, chunk: u16, scale: &Scale) -> u16 {
        if !self.needs.chunks.contains(chunk) {
            return 0;
        }
        let partial = self.needs.partial.iter().find(|partial| partial.0 == chunk);
        partial.map_or(scale.symbols, |partial| partial.1.min(scale.symbols))
    }

    /// Frames of the chunk that it could use.
    pub fn frames(&self, chunk: u16, scale: &Scale) -> f64 {
        let own = self.reception.usual().map_or(1.0, |usual| usual * CHANCE);
        let delivery = own.clamp(scale.delivery * WORST_PLANNED, scale.delivery);
        scale.frames(self.missing(chunk, scale), delivery)
    }

    pub fn is_waiting(&self) -> bool {
        !self.needs.chunks.is_empty() && !self.appetite.is_greedy()
    }

    pub fn is_deaf(&self, scale: &Scale) -> bool {
        self.hears_little || self.appetite.is_slow(scale)
    }

    /// Forgets any earlier beat. Until it speaks, and not for long, it is taken to lack these.
    pub fn presume(&mut self, lacks: &BitSet, scale: &Scale) {
        let hears = std::mem::take(&mut self.hears);
        *self = Self {
            hears,
            standing: self.standing,
            presence: self.presence,
            ..Self::new(self.id, self.heard_at)
        };
        self.presence.begin_beat();
        (self.needs.chunks, self.silent) = (lacks.clone(), GONE_AFTER / 2);
        self.weigh(scale);
    }

    pub fn told(&mut self, ballot: &Ballot, scale: &Scale) {
        self.hears.extend(ballot.echoes.iter().map(|(boat, _)| boat.0));
        self.reception.hear(ballot.known_delivery());
        self.hears_little =
            self.reception.latest().is_some_and(|latest| latest < DEAF_BELOW * scale.delivery);
        if self.needs != ballot.needs {
            self.needs.chunks = ballot.needs.chunks.common(&BitSet::full(scale.chunks)).collect();
            self.needs.partial = ballot.needs.partial.iter().take(MAX_PARTIAL).copied().collect();
        }
        if self.appetite.is_new() {
            self.reputation.was_met(scale.own_lack - self.needs.chunks.len() as f64);
        }
        self.appetite.says_it_lacks(self.needs.chunks.len(), scale);
        self.silent = 0;
        self.weigh(scale);
    }

    /// It is being sent so many frames of the chunk, with nobody else in its range sending.
    pub fn is_sent(&mut self, by: Option<BoatId>, chunk: u16, frames: u32, scale: &Scale) {
        let missing = self.missing(chunk, scale);
        let brought = missing.min((f64::from(frames) * self.reception.usual().unwrap_or(1.0)) as u16);
        self.reception.expect_a_clear_round(by.is_none());
        self.due.get_or_insert((by, 0.0)).1 += f64::from(brought) / f64::from(scale.symbols);
        self.needs.partial.retain(|partial| partial.0 != chunk);
        match missing - brought {
            0 => self.needs.chunks.remove(chunk),
            left => self.needs.partial.push((chunk, left)),
        }
        self.weigh(scale);
    }

    /// It is held to what it was due only if the sender `showed`, or a liar's claims would make others seem greedy.
    pub fn end_round(&mut self, showed: impl Fn(BoatId) -> bool, scale: &Scale) {
        self.reception.end_round();
        if let Some((_, chunks)) = self.due.take().filter(|(sender, _)| sender.is_none_or(&showed)) {
            self.appetite.was_sent(chunks);
        }
        self.appetite.end_round(scale);
        self.reputation.end_round();
        (self.bid, self.silent) = (0, self.silent.saturating_add(1));
        if self.silent > GONE_AFTER {
            (self.needs, self.weight) = (Needs::default(), 0.0);
        }
    }

    fn lacks(&self, scale: &Scale) -> f64 {
        let partial = self.needs.partial.iter().filter(|partial| self.needs.chunks.contains(partial.0));
        let held: f64 = partial.map(|partial| f64::from(scale.symbols.saturating_sub(partial.1))).sum();
        (self.needs.chunks.len() as f64 - held / f64::from(scale.symbols)).max(0.0)
    }

    fn weigh(&mut self, scale: &Scale) {
        let lacks = self.lacks(scale).min(self.appetite.most_lacked());
        let weight = match self.is_deaf(scale) {
            _ if self.appetite.is_greedy() => 0.0,
            true => DEAF_WEIGHT * scale.weight(lacks.min(scale.own_lack + 1.0)),
            false => scale.weight(lacks),
        };
        self.weight = weight * self.standing.importance();
    }
}
