//! One neighbour on the channel: whom it hears, what it needs, and how much that matters.

use driftnet_release::{BitSet, BoatId, Layout};

use super::following::Standing;
use crate::{
    Time,
    wire::{Ballot, Needs, Tempo},
};

/// The most partial chunks that a ballot lists.
pub(super) const MAX_PARTIAL: usize = 6;

/// A boat that lacks `n` chunks weighs `e^(LAG × n) × (1 + n)^FINISH`: the last boat is the one that counts.
const LAG: f64 = 0.9;
const FINISH: f64 = 1.0;
/// A boat is deaf if it hears, or gains, less than this share of the usual. It may be lying. Either way its
/// lag must not hold up the rest, so it weighs this share of a boat that is one chunk behind us.
const DEAF_BELOW: f64 = 0.45;
const DEAF_WEIGHT: f64 = 0.3;
/// How much of a boat's record is left after each chunk that it is sent, and its credit to begin with.
const MEMORY: f64 = 0.85;
const CREDIT: f64 = 1.5;
/// A boat that is sent this many chunks for each that it gains is greedy. It gets only this much more in each round.
const WASTE_LIMIT: f64 = 8.0;
const WASTE_A_ROUND: f64 = 0.05;
/// After this many rounds without a ballot, a boat is taken to need nothing.
pub(super) const GONE_AFTER: u8 = 6;
/// A winner may have withdrawn unheard, or been jammed. After that, each round that it wastes costs it its say for
/// this many rounds more.
const EXCUSED: u8 = 1;
const MUTED_FOR: u8 = 12;

/// What needs are measured against in this round.
pub(super) struct Scale {
    pub layout: Layout,
    pub chunks: u16,
    /// K.
    pub symbols: u16,
    own_lack: f64,
    delivery: f64,
    /// The frames to spare for a whole chunk.
    margin: f64,
}

impl Scale {
    pub fn new(layout: Layout, tempo: Tempo, own_lack: usize) -> Self {
        let (symbols, delivery) = (layout.code(0).needed(), f64::from(tempo.delivery) / 255.0);
        let margin = (f64::from(tempo.frames) - f64::from(symbols) / delivery).max(0.0);
        Self { layout, chunks: layout.chunks(), symbols, own_lack: own_lack as f64, delivery, margin }
    }

    /// How many frames bring this many symbols. Chance grows with the root of the count, and so does the margin.
    pub fn frames(&self, symbols: u16) -> f64 {
        let symbols = f64::from(symbols);
        symbols / self.delivery + self.margin * (symbols / f64::from(self.symbols)).sqrt()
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
    pub heard_at: Time,
    pub standing: Standing,
    /// At the end of this round: as it last said, less what it has been sent since.
    pub needs: Needs,
    pub weight: f64,
    pub bid: u16,
    /// Rounds since its last ballot.
    pub silent: u8,
    /// Rounds in a row that it won and was not heard to use, and rounds until it is believed again.
    no_shows: u8,
    muted: u8,
    hears_little: bool,
    /// In chunks: the least that it has said it lacks, lately what it was sent and what it gained, and what it
    /// was sent in vain.
    lacked: f64,
    sent: f64,
    gained: f64,
    wasted: f64,
}

impl Neighbour {
    pub fn new(id: BoatId, hears: BitSet, heard_at: Time) -> Self {
        let needs = Needs::default();
        Self {
            id,
            hears,
            heard_at,
            standing: Standing::default(),
            needs,
            weight: 0.0,
            bid: 0,
            silent: 0,
            no_shows: 0,
            muted: 0,
            hears_little: false,
            lacked: 0.0,
            sent: 0.0,
            gained: 0.0,
            wasted: 0.0,
        }
    }

    pub fn hears(&self, boat: BoatId) -> bool {
        self.hears.contains(boat.0)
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
        scale.frames(self.missing(chunk, scale))
    }

    pub fn is_deaf(&self) -> bool {
        self.hears_little || self.gained + CREDIT < DEAF_BELOW * (self.sent + CREDIT)
    }

    /// Forgets any earlier beat. Until it speaks, and not for long, it is taken to lack these.
    pub fn presume(&mut self, lacks: &BitSet, scale: &Scale) {
        let hears = std::mem::take(&mut self.hears);
        *self = Self { standing: self.standing, ..Self::new(self.id, hears, self.heard_at) };
        (self.needs.chunks, self.silent) = (lacks.clone(), GONE_AFTER / 2);
        self.weigh(scale);
    }

    pub fn told(&mut self, ballot: &Ballot, scale: &Scale) {
        self.hears.extend(ballot.echoes.iter().map(|(boat, _)| boat.0));
        if ballot.delivery > 0 {
            self.hears_little = f64::from(ballot.delivery) / 255.0 < DEAF_BELOW * scale.delivery;
        }
        if self.needs != ballot.needs {
            self.needs.chunks = ballot.needs.chunks.common(&BitSet::full(scale.chunks)).collect();
            self.needs.partial = ballot.needs.partial.iter().take(MAX_PARTIAL).copied().collect();
        }
        let lacks = self.lacks(scale);
        if lacks < self.lacked {
            self.gained = (self.gained + self.lacked - lacks).min(self.sent + CREDIT);
            self.wasted = (self.wasted - (self.lacked - lacks) * WASTE_LIMIT).max(0.0);
        }
        if lacks < self.lacked || self.lacked == 0.0 {
            self.lacked = lacks;
        }
        self.silent = 0;
        self.weigh(scale);
    }

    /// It is being sent enough of the chunk, with nobody else in its range sending.
    pub fn is_sent(&mut self, chunk: u16, scale: &Scale) {
        let share = f64::from(self.missing(chunk, scale)) / f64::from(scale.symbols);
        let kept = MEMORY.powf(share);
        (self.sent, self.gained) = (self.sent * kept + share, self.gained * kept);
        self.wasted += share;
        self.needs.chunks.remove(chunk);
        self.weigh(scale);
    }

    /// Whether its bids and claims count.
    pub fn has_a_say(&self) -> bool {
        self.muted == 0
    }

    /// It was the only sender in our range for a round.
    pub fn judge(&mut self, showed: bool) {
        self.no_shows = if showed { 0 } else { self.no_shows.saturating_add(1) };
        self.muted = self.no_shows.saturating_sub(EXCUSED).saturating_mul(MUTED_FOR);
    }

    pub fn end_round(&mut self) {
        (self.muted, self.wasted) = (self.muted.saturating_sub(1), (self.wasted - WASTE_A_ROUND).max(0.0));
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
        let lacks = self.lacks(scale);
        let weight = match self.is_deaf() {
            _ if self.wasted > WASTE_LIMIT => 0.0,
            true => DEAF_WEIGHT * scale.weight(lacks.min(scale.own_lack + 1.0)),
            false => scale.weight(lacks),
        };
        self.weight = weight * self.standing.importance();
    }
}
