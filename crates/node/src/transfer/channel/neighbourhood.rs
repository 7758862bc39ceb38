//! What a boat knows of each neighbour on the channel: whom it hears, what it needs, and how much it matters.

use std::time::Duration;

use driftnet_release::{BitSet, BoatId};

use crate::{
    Time,
    io::Io,
    time::seconds,
    wire::{Message, Needs},
};

/// As many as one frame can list.
const MAX_NEIGHBOURS: usize = 600;
const FORGET_AFTER: Duration = seconds(150);

/// Lists of neighbours take this share of the idle air, and are told this many times after each change.
const LIST_SHARE: f64 = 0.002;
const SHORTEST_LIST: Duration = seconds(10);
const LIST_REPEATS: u8 = 4;
/// During a beat they share its silences with the ballots, so they go this much more rarely.
const LIST_THRIFT: u32 = 5;

/// A boat that lacks `n` chunks weighs `e^(LAG × n) × (1 + n)^FINISH`: the last boat is the one that counts.
const LAG: f64 = 0.7;
const FINISH: f64 = 1.5;
/// A boat that gains less than this share of what it is sent is deaf or lying, and gets only spare rounds.
const LEAST_GAIN: f64 = 0.45;
const SPARE_WEIGHT: f64 = 1e-3;
/// How much of a boat's record is left after each chunk that it is sent, and its credit to begin with.
const MEMORY: f64 = 0.85;
const CREDIT: f64 = 1.5;

#[derive(Default)]
pub(super) struct Neighbourhood {
    /// By rising number.
    boats: Vec<Neighbour>,
    list_at: Time,
    lists_owed: u8,
}

#[derive(Default)]
pub(super) struct Neighbour {
    pub id: u16,
    pub hears: BitSet,
    /// At the end of this round: as it last said, less what it has been sent since.
    pub needs: Needs,
    pub weight: f64,
    pub bid: u16,
    pub bid_before: u16,
    /// Rounds since its last ballot.
    pub silent: u8,
    heard_at: Time,
    /// In chunks: what it last said it lacks, and lately what it was sent and what it gained.
    lacked: f64,
    sent: f64,
    gained: f64,
}

impl Neighbourhood {
    pub fn boats(&self) -> &[Neighbour] {
        &self.boats
    }

    pub fn boats_mut(&mut self) -> &mut [Neighbour] {
        &mut self.boats
    }

    pub fn get(&self, boat: BoatId) -> Option<&Neighbour> {
        self.find(boat).ok().map(|at| &self.boats[at])
    }

    pub fn get_mut(&mut self, boat: BoatId) -> Option<&mut Neighbour> {
        self.find(boat).ok().map(|at| &mut self.boats[at])
    }

    /// Whether two boats are known to hear each other.
    pub fn adjacent(&self, a: BoatId, b: BoatId) -> bool {
        let hears = |one, other: BoatId| self.get(one).is_some_and(|one| one.hears.contains(other.0));
        hears(a, b) || hears(b, a)
    }

    pub fn heard(&mut self, io: &Io, sender: BoatId, message: &Message) {
        let at = match self.find(sender) {
            Ok(at) => at,
            Err(_) if self.boats.len() >= MAX_NEIGHBOURS => return,
            Err(at) => {
                self.boats.insert(at, Neighbour { id: sender.0, ..Neighbour::default() });
                self.lists_owed = LIST_REPEATS;
                at
            }
        };
        self.boats[at].heard_at = io.now;
        if let Message::Neighbours(gaps) = message {
            let ids =
                gaps.iter().scan(0, |id: &mut u16, gap| id.checked_add(*gap).inspect(|next| *id = *next));
            self.boats[at].hears = ids.collect();
        }
    }

    pub fn forget_needs(&mut self) {
        for boat in &mut self.boats {
            let Neighbour { id, heard_at, .. } = *boat;
            *boat =
                Neighbour { id, heard_at, hears: std::mem::take(&mut boat.hears), ..Neighbour::default() };
        }
    }

    /// Tells the neighbours whom we hear, if that has changed.
    pub fn poll(&mut self, io: &mut Io, in_beat: bool) {
        if io.now < self.list_at {
            return;
        }
        let before = self.boats.len();
        self.boats.retain(|boat| io.now - boat.heard_at < FORGET_AFTER);
        if self.boats.len() < before {
            self.lists_owed = LIST_REPEATS;
        }
        if self.lists_owed > 0 {
            self.lists_owed -= 1;
            let gaps =
                self.boats.iter().scan(0, |last, boat| Some(boat.id - std::mem::replace(last, boat.id)));
            io.piggyback(&[Message::Neighbours(gaps.collect())]);
        }
        let all_lists = io.radio.airtime(30 + self.boats.len()) * self.boats.len() as u32;
        let period = all_lists.div_f64(LIST_SHARE).max(SHORTEST_LIST) * if in_beat { LIST_THRIFT } else { 1 };
        self.list_at = io.between(period / 2, period * 3 / 2);
    }

    fn find(&self, boat: BoatId) -> Result<usize, usize> {
        self.boats.binary_search_by_key(&boat.0, |neighbour| neighbour.id)
    }
}

/// The size of the stream that a beat carries.
#[derive(Clone, Copy)]
pub(super) struct Size {
    pub chunks: u16,
    /// K.
    pub symbols: u16,
}

impl Neighbour {
    /// Symbols of the chunk that it lacks.
    pub fn missing(&self, chunk: u16, size: Size) -> u16 {
        if !self.needs.chunks.contains(chunk) {
            return 0;
        }
        let partial = self.needs.partial.iter().find(|partial| partial.0 == chunk);
        partial.map_or(size.symbols, |partial| partial.1.min(size.symbols))
    }

    pub fn is_deaf(&self) -> bool {
        self.gained + CREDIT < LEAST_GAIN * (self.sent + CREDIT)
    }

    pub fn told(&mut self, needs: &Needs, size: Size) {
        if self.needs != *needs {
            self.needs = Needs {
                chunks: needs.chunks.common(&BitSet::full(size.chunks)).collect(),
                partial: needs.partial.iter().take(MAX_PARTIAL).copied().collect(),
            };
        }
        let lacks = self.lacks(size);
        if self.lacked > 0.0 {
            self.gained = (self.gained + self.lacked - lacks).clamp(0.0, self.sent + CREDIT);
        }
        (self.lacked, self.silent) = (lacks, 0);
        self.weigh(size);
    }

    /// It is being sent enough of the chunk, with nobody else in its range sending.
    pub fn is_sent(&mut self, chunk: u16, size: Size) {
        let share = f64::from(self.missing(chunk, size)) / f64::from(size.symbols);
        let kept = MEMORY.powf(share);
        (self.sent, self.gained) = (self.sent * kept + share, self.gained * kept);
        self.needs.chunks.remove(chunk);
        self.weigh(size);
    }

    fn lacks(&self, size: Size) -> f64 {
        let partial = self.needs.partial.iter().filter(|partial| self.needs.chunks.contains(partial.0));
        let held: f64 = partial.map(|partial| f64::from(size.symbols.saturating_sub(partial.1))).sum();
        (self.needs.chunks.len() as f64 - held / f64::from(size.symbols)).max(0.0)
    }

    fn weigh(&mut self, size: Size) {
        // The largest deltas would overflow.
        let (lacks, lag) = (self.lacks(size), LAG.min(600.0 / f64::from(size.chunks)));
        self.weight =
            if self.is_deaf() { SPARE_WEIGHT } else { (lag * lacks).exp() * (1.0 + lacks).powf(FINISH) };
    }
}

/// The most partial chunks that a ballot lists.
pub(super) const MAX_PARTIAL: usize = 6;
