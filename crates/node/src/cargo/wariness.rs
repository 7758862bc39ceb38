//! The listener's side of the defence against wrong symbols. One spoils a whole chunk, and its name proves nothing.
//! So after a chunk fails its hash, a boat asks its neighbours to [vouch](super::vouching) for what they send,
//! and takes nothing else.
//!
//! Invariants:
//! - Only a signer is ever blamed, and only for a chunk that holds symbols that it vouched for.
//! - An honest signer can share such a chunk with a polluter and be taken for it. So every ban ends, and one
//!   sound chunk clears a signer's record.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use driftnet_release::{BoatId, Fingerprint, Symbol, Trust, Verified, Voucher};

use crate::{
    Event, Time,
    io::Io,
    time::seconds,
    wire::{ChunkId, Message},
};

/// Each time that it lapses beside a polluter costs a chunk.
const LASTS: Duration = seconds(900);
const REMIND_EVERY: Duration = seconds(2);
/// Several seconds of vouchers, and the symbols that the next few may yet cover.
const MAX_VOUCHERS: usize = 64;
const MAX_WAITING: usize = 128;
/// Each ban is four times the last.
const FIRST_BAN: Duration = seconds(3);
const LONGEST_BAN: Duration = seconds(600);

#[derive(Default)]
pub(super) struct Wariness {
    until: Time,
    remind_at: Time,
    /// Newest first, like `waiting`.
    vouchers: VecDeque<(BoatId, Verified<Voucher>)>,
    waiting: VecDeque<(Fingerprint, ChunkId, Symbol)>,
    /// Only licensed stations can be here.
    suspects: BTreeMap<BoatId, Suspect>,
}

#[derive(Clone, Copy, Default)]
struct Suspect {
    /// Spoilt chunks that it had a part in.
    spoilt: u32,
    bans: u32,
    banned_until: Time,
}

impl Wariness {
    pub fn is_on(&self, now: Time) -> bool {
        now < self.until
    }

    pub fn bans(&self, now: Time, boat: BoatId) -> bool {
        self.suspects.get(&boat).is_some_and(|suspect| now < suspect.banned_until)
    }

    /// Call now and then, while anything is wanted.
    pub fn remind(&mut self, io: &mut Io) {
        if self.is_on(io.now) && io.now >= self.remind_at {
            self.remind_at = io.now + REMIND_EVERY;
            io.piggyback(&[Message::Wary]);
        }
    }

    /// Whether `sender` has vouched for the symbol. If not, it waits for a voucher.
    pub fn clears(&mut self, now: Time, sender: BoatId, chunk: ChunkId, symbol: &Symbol) -> bool {
        if self.bans(now, sender) {
            return false;
        }
        let fingerprint = Fingerprint::of(chunk.stream.0, chunk.number, symbol);
        let vouched =
            self.vouchers.iter().any(|(signer, v)| *signer == sender && v.symbols.contains(&fingerprint));
        if !vouched {
            self.waiting.truncate(MAX_WAITING - 1);
            self.waiting.push_front((fingerprint, chunk, symbol.clone()));
        }
        vouched
    }

    /// Returns the voucher's signer, and the symbols that were waiting for it.
    pub fn hear(
        &mut self,
        now: Time,
        trust: &Trust,
        voucher: &[u8],
    ) -> Option<(BoatId, Vec<(ChunkId, Symbol)>)> {
        let (signer, voucher) =
            Voucher::verify(voucher, trust).ok().filter(|&(boat, _)| !self.bans(now, boat))?;
        let mut cleared = Vec::new();
        self.waiting.retain(|(fingerprint, chunk, symbol)| {
            let vouched = voucher.symbols.contains(fingerprint);
            cleared.extend(vouched.then(|| (*chunk, symbol.clone())));
            !vouched
        });
        self.vouchers.truncate(MAX_VOUCHERS - 1);
        self.vouchers.push_front((signer, voucher));
        Some((signer, cleared))
    }

    pub fn acquit(&mut self, signers: impl Iterator<Item = BoatId>) {
        signers.for_each(|signer| _ = self.suspects.remove(&signer));
    }

    /// A chunk has failed, with so many symbols from each signer. Returns whose to drop: `None` is the symbols
    /// that nobody vouched for, which are always the first suspects.
    pub fn blame(&mut self, io: &mut Io, shares: &BTreeMap<Option<BoatId>, usize>) -> Option<BoatId> {
        if !self.is_on(io.now) {
            io.send(None, &[Message::Wary]);
        }
        self.until = io.now + LASTS;
        let signers: Vec<_> =
            shares.iter().map(|(signer, &count)| Some(((*signer)?, count))).collect::<Option<_>>()?;
        signers.iter().for_each(|&(signer, _)| self.suspects.entry(signer).or_default().spoilt += 1);
        // Of equal suspects, one not yet tried; then the one whose symbols cost least to fetch again.
        let rank = |&(signer, count): &(BoatId, usize)| {
            (self.suspects[&signer].spoilt, Reverse(self.suspects[&signer].bans), Reverse(count))
        };
        let (boat, _) = signers.into_iter().max_by_key(rank)?;
        let suspect = self.suspects.get_mut(&boat)?;
        let ban = FIRST_BAN.saturating_mul(4u32.saturating_pow(suspect.bans)).min(LONGEST_BAN);
        (suspect.bans, suspect.banned_until) = (suspect.bans + 1, io.now + ban);
        io.event(Event::Banned { boat, seconds: ban.as_secs() });
        Some(boat)
    }
}
