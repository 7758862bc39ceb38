//! The sender's side of the defence against wrong symbols: while a neighbour is [verifying](super::verifying), a signed
//! voucher goes out among every few symbols. Vouchers then take 3% of the air, and otherwise none.

use std::ops::{Range, RangeInclusive};

use driftnet_base::{ChunkId, Recent, Rng, Time};
use driftnet_release::{BoatId, Fingerprint, XorSet};
use driftnet_transfer::SymbolId;

use super::{encode_cache::EncodeCache, timers::VOUCHING_PERIOD};
use crate::wire::Message;

/// A frame holds the fingerprints of this many symbols on each side of the one being sent.
const REACH: u16 = 72;
/// The symbols between two vouchers. Each symbol is then in about four, and at 20% loss one in 600 is in none that
/// arrives. The gaps are drawn at random, or a hidden sender that kept the same ones would drown every voucher with its
/// own.
const GAP: RangeInclusive<u16> = 26..=46;
/// A broadcast's second voucher comes sooner. A short broadcast would otherwise depend on one voucher, sent just as
/// other senders start too.
const FIRST_GAP: RangeInclusive<u16> = 8..=20;
/// The most runs that are remembered, which is more than any transfer has going at once.
const MAX_RUNS: usize = 16;

pub(crate) struct Vouching {
    rng: Rng,
    until: Time,
    /// Each run, with the numbers of the symbols still to come before its next voucher is due.
    runs: Recent<(Run, Range<u16>), MAX_RUNS>,
}

/// Consecutive symbols of one chunk, for one neighbour or for all.
type Run = (Option<BoatId>, ChunkId, XorSet);

impl Vouching {
    pub fn new(rng: Rng) -> Self {
        Self { rng, until: Time::default(), runs: Recent::default() }
    }

    pub fn asked(&mut self, now: Time) {
        self.until = now + VOUCHING_PERIOD;
    }

    pub fn is_asked(&self, now: Time) -> bool {
        now < self.until
    }

    /// Call just before sending the symbol. Returns the voucher that must go first, if one is due.
    pub(super) fn voucher_before(
        &mut self,
        now: Time,
        cache: &EncodeCache,
        to: Option<BoatId>,
        SymbolId { chunk, xor, number, .. }: SymbolId,
    ) -> Option<Message> {
        let run = (to, chunk, xor);
        if !self.is_asked(now) {
            return None;
        }
        // A run that goes back has begun again, perhaps because its voucher was lost.
        let rest = self.runs.take(|last| last.0 == run).map(|last| last.1);
        let gap = match rest.filter(|rest| (rest.start..rest.start + REACH).contains(&number)) {
            Some(rest) if number < rest.end => {
                self.runs.push((run, number + 1..rest.end));
                return None;
            }
            None if to.is_none() => self.rng.u16(FIRST_GAP),
            _ => self.rng.u16(GAP),
        };
        self.runs.push((run, number + 1..number + gap));
        let near = (number.saturating_sub(REACH)..number + REACH).filter_map(|n| cache.ready(chunk, xor, n));
        Some(Message::Voucher(
            near.map(|symbol| Fingerprint::of(chunk.stream.0, chunk.number, symbol)).collect(),
        ))
    }
}
