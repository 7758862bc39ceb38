//! How many boats are fed through each one. A strait's one relay must outweigh an island's crowd of listeners, and
//! by lag alone it does so only after standing idle for four chunks, which the boats behind it never win back.
//!
//! Releases come from shore, so the count runs up the slope that reports take: a boat adds itself to what it is
//! handed from further out, and divides the sum among its neighbours that are nearer. It is only a hint. If it is
//! stale, or the release comes from elsewhere, lag still puts things right.

use super::{neighbour::Neighbour, said::Said};
use crate::wire::{Following, Message, UNREACHABLE};

/// A boat counts for the root of its following, and for less in a crowd, where many others count too. One with
/// this many neighbours and no following counts for one.
const USUAL_CROWD: f64 = 10.0;

/// What a neighbour last said of its place in the fleet.
#[derive(Clone, Copy)]
pub(super) struct Standing {
    hops: Said<u8>,
    share: Said<u16>,
    importance: Said<u8>,
}

impl Default for Standing {
    fn default() -> Self {
        Self { hops: Said::new(UNREACHABLE), share: Said::new(0), importance: Said::new(Following::ONE) }
    }
}

impl Standing {
    /// While the count is still settling, every word is taken at once. Once a beat rests on it, no one word is.
    pub fn hear(&mut self, message: &Message, in_beat: bool) {
        for _ in 0..if in_beat { 1 } else { 2 } {
            match *message {
                Message::Bearing(bearing) => self.hops.hear(bearing.hops),
                Message::Following(Following { share, importance }) => {
                    self.share.hear(share);
                    self.importance.hear(importance);
                }
                _ => {}
            }
        }
    }

    pub fn hops(&self) -> u8 {
        self.hops.get()
    }

    pub fn importance(&self) -> f64 {
        f64::from(self.importance.get().max(1)) / f64::from(Following::ONE)
    }
}

/// This boat's own.
pub(super) fn count(neighbours: &[Neighbour]) -> Option<Following> {
    let one = f64::from(Following::ONE);
    let standings = || neighbours.iter().map(|boat| boat.standing);
    let nearest = standings().map(|standing| standing.hops.get()).min()?;
    // This boat is one hop further out than its nearest neighbours.
    let feeders = standings().filter(|standing| standing.hops.get() == nearest).count();
    let behind = standings().filter(|standing| standing.hops.get() > nearest.saturating_add(1));
    let boats = 1.0 + behind.map(|standing| f64::from(standing.share.get())).sum::<f64>() / one;
    let importance = (boats * USUAL_CROWD / neighbours.len() as f64).sqrt();
    Some(Following {
        share: (boats / feeders as f64 * one).round() as u16,
        importance: (importance * one).round() as u8,
    })
}
