//! What a sender and its listeners say to find out how long its symbols truly hold the air.

use serde::{Deserialize, Serialize};

/// How much longer a symbol holds the air than the stated rate says, in steps. Four steps double the time. The steps are
/// coarse, so that senders with the same radio arrive at the same spells.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slowness(pub u8);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum RateWord {
    Mark(Mark),
    /// I have timed your symbols, and this is their slowness. It is always signed, so that a captured boat has one vote.
    Timed {
        to: driftnet_base::BoatId,
        slowness: Slowness,
    },
}

/// A small frame among a sender's symbols, which tells listeners what they can time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    /// The symbol that the mark was queued with, and whether the mark went ahead of it or behind.
    pub number: u16,
    pub is_ahead: bool,
    /// Bit `n` says that symbol `number - n` was queued while the one before it still held the radio.
    pub chained: u64,
    /// What the sender takes its slowness to be. Listeners speak up if it is wrong.
    pub claim: Slowness,
    /// Whether the claim is on trial. Listeners then also say if it is right.
    pub is_on_trial: bool,
}
