//! The listener's side of the defence against wrong symbols. One wrong symbol spoils a whole chunk, and the sender's
//! name on a frame proves nothing. So once a chunk fails its hash, or two symbols claim one place, a boat asks its
//! neighbours to [vouch](super::vouching) for what they send, and takes nothing else.
//!
//! Invariants:
//! - Only a signer is ever blamed, and only for a chunk that holds symbols that it vouched for.
//! - An honest signer can share such a chunk with a polluter and be taken for it. So every ban ends, and one
//!   sound chunk clears a signer's record. Only a signer whose symbols were certainly wrong is banned for long.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use driftnet_base::{ChunkId, MAX_DATAGRAM, Recent, Time, TokenBucket, backoff};
use driftnet_release::{BoatId, Fingerprint, Symbol};

use super::timers::{
    CONVICTION_BAN, CREDIBLE_LEAD, FIRST_BAN, MAX_BAN, STRANGER_BAN, VERIFYING_PERIOD,
    VOUCHER_REQUEST_INTERVAL,
};
use crate::{
    air::{Class, Interface, Interfaces},
    context::Context,
    output::{Event, Outputs},
    wire::Message,
};

/// Several seconds of vouchers, and the symbols that the next few may yet cover.
const MAX_VOUCHERS: usize = 64;
const MAX_WAITING: usize = 128;
/// A polluter that is not simply jamming keeps to about a tenth of the air. So a signer is credible once it has sent
/// for more than this share of the time. Credibility only decides who is suspected first.
const CREDIBLE_SHARE: f64 = 0.15;

#[derive(Default)]
pub(super) struct Verifying {
    until: Time,
    remind_at: Time,
    vouchers: Recent<(BoatId, Vec<Fingerprint>), MAX_VOUCHERS>,
    waiting: Recent<(Fingerprint, ChunkId, Symbol), MAX_WAITING>,
    /// Only licensed stations can be here.
    signers: BTreeMap<BoatId, Reputation>,
}

struct Reputation {
    /// Whether the signer has had a part in a sound chunk, or has outrun its `pace`.
    is_credible: bool,
    pace: TokenBucket,
    /// How many spoilt chunks the signer had a part in.
    spoilt: u32,
    bans: u32,
    banned_until: Time,
}

impl Default for Reputation {
    fn default() -> Self {
        let pace = TokenBucket::new(CREDIBLE_LEAD);
        Self { is_credible: false, pace, spoilt: 0, bans: 0, banned_until: Time::default() }
    }
}

impl Verifying {
    pub fn is_on(&self, now: Time) -> bool {
        now < self.until
    }

    pub fn bans(&self, now: Time, boat: BoatId) -> bool {
        self.signers.get(&boat).is_some_and(|signer| now < signer.banned_until)
    }

    /// Call now and then, while anything is wanted.
    pub fn remind(&mut self, cx: &mut Context, interfaces: &mut Interfaces) {
        if self.is_on(cx.now) && cx.now >= self.remind_at {
            self.remind_at = cx.now + VOUCHER_REQUEST_INTERVAL;
            interfaces.iter_mut().for_each(|it| it.send(cx, Class::Advert, None, &[Message::WantVouchers]));
        }
    }

    /// Whether `sender` has vouched for the symbol. If not, it waits for a voucher.
    pub fn clears(
        &mut self,
        cx: &Context,
        interface: &Interface,
        sender: BoatId,
        chunk: ChunkId,
        symbol: &Symbol,
    ) -> bool {
        if self.bans(cx.now, sender) {
            return false;
        }
        let fingerprint = Fingerprint::of(chunk.stream.0, chunk.number, symbol);
        let vouched = self.vouchers.iter().any(|(signer, v)| *signer == sender && v.contains(&fingerprint));
        if vouched {
            let (signer, airtime) =
                (self.signers.entry(sender).or_default(), interface.radio.bare_airtime(MAX_DATAGRAM));
            signer.is_credible |= !signer.pace.take(cx.now, airtime.div_f64(CREDIBLE_SHARE));
        } else {
            self.waiting.push((fingerprint, chunk, symbol.clone()));
        }
        vouched
    }

    /// Returns the symbols that were waiting for this voucher.
    pub fn hear(&mut self, signer: BoatId, voucher: &[Fingerprint]) -> Vec<(ChunkId, Symbol)> {
        let mut cleared = Vec::new();
        self.waiting.retain(|(fingerprint, chunk, symbol)| {
            let vouched = voucher.contains(fingerprint);
            cleared.extend(vouched.then(|| (*chunk, symbol.clone())));
            !vouched
        });
        self.vouchers.push((signer, voucher.to_vec()));
        cleared
    }

    /// A symbol was wrong. Returns whether this boat was trusting until now.
    pub fn raise(&mut self, cx: &mut Context, interfaces: &mut Interfaces) -> bool {
        let was_trusting = !self.is_on(cx.now);
        if was_trusting {
            interfaces.iter_mut().for_each(|it| it.send(cx, Class::Control, None, &[Message::WantVouchers]));
        }
        self.until = cx.now + VERIFYING_PERIOD;
        was_trusting
    }

    pub fn acquit(&mut self, signers: impl Iterator<Item = BoatId>) {
        signers.for_each(|signer| {
            _ = self.signers.insert(signer, Reputation { is_credible: true, ..Reputation::default() })
        });
    }

    /// Bans a signer that has certainly vouched for a wrong symbol.
    pub fn convict(&mut self, now: Time, out: &mut Outputs, boat: BoatId) {
        self.ban(now, out, boat, CONVICTION_BAN);
    }

    /// A chunk has failed, with so many symbols from each signer. Returns whose to drop: `None` is the symbols
    /// that nobody vouched for, which are always the first suspects.
    pub fn blame(
        &mut self,
        now: Time,
        out: &mut Outputs,
        shares: &BTreeMap<Option<BoatId>, usize>,
    ) -> Option<BoatId> {
        let signers: Vec<_> =
            shares.iter().map(|(signer, &count)| Some(((*signer)?, count))).collect::<Option<_>>()?;
        // What a banned signer sent earlier spoils other chunks too, and that says nothing against those who finish them.
        if let Some(&(banned, _)) = signers.iter().find(|&&(boat, _)| self.bans(now, boat)) {
            return Some(banned);
        }
        signers.iter().for_each(|&(signer, _)| self.signers.entry(signer).or_default().spoilt += 1);
        let any_credible = signers.iter().any(|(boat, _)| self.signers[boat].is_credible);
        let is_stranger = |signer: &Reputation| any_credible && !signer.is_credible && signer.bans == 0;
        // First the stranger that sent the most, since an honest one would soon have been credible. Then the signer
        // most often in a spoilt chunk, one not yet tried, and the cheapest to fetch again.
        let rank = |&(boat, count): &(BoatId, usize)| {
            let signer = &self.signers[&boat];
            (is_stranger(signer).then_some(count), signer.spoilt, Reverse(signer.bans), Reverse(count))
        };
        let strangers = signers.iter().filter(|(boat, _)| is_stranger(&self.signers[boat])).count();
        let (boat, _) = signers.into_iter().max_by_key(rank)?;
        let signer = self.signers.get_mut(&boat)?;
        let first = if is_stranger(signer) && strangers == 1 { STRANGER_BAN } else { FIRST_BAN };
        let ban = backoff(first, 2 * signer.bans, MAX_BAN);
        signer.bans += 1;
        self.ban(now, out, boat, ban);
        Some(boat)
    }

    fn ban(&mut self, now: Time, out: &mut Outputs, boat: BoatId, span: Duration) {
        let signer = self.signers.entry(boat).or_default();
        signer.banned_until = signer.banned_until.max(now + span);
        out.event(Event::Banned { boat, seconds: span.as_secs() });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether boat 2 is still banned a while after a chunk failed, which it shared with these and with a credible boat.
    fn is_banned_for_long(others: &[u16]) -> bool {
        let mut verifying = Verifying::default();
        verifying.acquit([BoatId(1)].into_iter());
        let shares = [(1, 50), (2, 30)].into_iter().chain(others.iter().map(|&boat| (boat, 10)));
        let shares = shares.map(|(boat, count)| (Some(BoatId(boat)), count)).collect();
        assert_eq!(verifying.blame(Time(0), &mut Outputs::default(), &shares), Some(BoatId(2)));
        verifying.bans(Time(0) + FIRST_BAN, BoatId(2))
    }

    #[test]
    fn of_two_strangers_neither_is_banned_for_long() {
        assert!(is_banned_for_long(&[]) && !is_banned_for_long(&[3]));
    }
}
