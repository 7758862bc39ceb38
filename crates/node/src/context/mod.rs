//! What a station has only one of, however many radios it has: its clock, its name, its dice, and the keys that it
//! speaks with.
//!
//! - `prover`: proves who is speaking, where that matters.

mod prover;
mod timers;

use std::time::Duration;

use driftnet_base::{BoatId, Position, Rng, Suspensions, Time};
use driftnet_release::{FrameKey, Obedience};

pub(crate) use self::prover::{Proven, Prover};
use crate::wire::{Keyring, Sealer};

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Gain {
    Manifest,
    VerifiedChunk,
}

pub(crate) struct Context {
    pub now: Time,
    pub id: BoatId,
    pub rng: Rng,
    /// It numbers the station's frames, and no number may be used twice.
    pub sealer: Sealer,
    pub prover: Prover,
    /// What this station last gained of a release, and when.
    pub gained: Option<(Gain, Time)>,
    /// Whether this station is trying to fetch any chunk.
    pub lacks_chunks: bool,
    /// The last position that this station was told, and when.
    pub fix: Option<(Time, Position)>,
    /// How far the host's wall clock is ahead of `now`, in microseconds.
    pub wall_clock_lead: Option<u64>,
    pub suspensions: Suspensions,
    /// Whether the operator has paused deliveries, and what reports are to say of that order.
    pub is_paused: bool,
    pub obedience: Obedience,
}

impl Context {
    pub fn new(id: BoatId, frame_key: &FrameKey, prover: Prover, seed: u64, now: Time) -> Self {
        let mut rng = Rng::with_seed(seed);
        let sealer = Sealer::new(Keyring::new(frame_key), id, rng.u32(..));
        Self {
            now,
            id,
            rng,
            sealer,
            prover,
            gained: None,
            lacks_chunks: false,
            fix: None,
            suspensions: Suspensions::default(),
            wall_clock_lead: None,
            is_paused: false,
            obedience: Obedience::Unordered,
        }
    }

    pub fn position(&self) -> Option<Position> {
        self.fix.filter(|&(at, _)| self.now < at + timers::FIX_LIFETIME).map(|(_, position)| position)
    }

    /// A random moment between `least` and `most` from now.
    pub fn between(&mut self, least: Duration, most: Duration) -> Time {
        self.now.between(&mut self.rng, least, most)
    }
}
