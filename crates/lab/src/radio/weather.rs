//! What becomes of a frame that did not collide: loss, fades and flipped bits.

use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::{seed::Dice, units::Micros};

/// A link that is either clear or faded out, and stays so for exponentially distributed times.
#[derive(Clone, Copy, Default)]
pub(super) struct Fade {
    /// Whether the link was faded when last looked at, and until when. `None` if it has never been looked at.
    spell: Option<(bool, Micros)>,
}

impl Fade {
    /// Whether the link is out now, if it is out for `loss` of the time and for `burst` at a stretch.
    pub fn is_out(&mut self, now: Micros, loss: f64, burst: Micros, dice: &mut Dice) -> bool {
        if loss <= 0.0 || loss >= 1.0 {
            return loss >= 1.0;
        }
        let burst = burst as f64;
        let chance = match self.spell {
            Some((out, until)) if now < until => return out,
            // The link flipped at `until`. The solution of the two-state Markov chain skips the flips since then.
            Some((out, until)) => {
                let memory = (-((now - until) as f64) / (burst * (1.0 - loss))).exp();
                loss + (f64::from(!out) - loss) * memory
            }
            None => loss,
        };
        let out = dice.random::<f64>() < chance;
        let mean = if out { burst } else { burst * (1.0 - loss) / loss };
        let lasts = -mean * (1.0 - dice.random::<f64>()).ln();
        self.spell = Some((out, now.saturating_add(lasts as Micros)));
        out
    }
}

/// Which bits of a frame arrive flipped.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Flips(pub(super) u64);

impl Flips {
    /// The most bits flipped in one frame. A guess: few, since small damage is the hardest to notice.
    const MOST: usize = 8;

    pub fn apply(self, datagram: &[u8]) -> Vec<u8> {
        let mut dice = Dice::seed_from_u64(self.0);
        let mut damaged = datagram.to_vec();
        let bits = datagram.len() * 8;
        let flips = dice.random_range(1..=Self::MOST).min(bits);
        for bit in rand::seq::index::sample(&mut dice, bits, flips) {
            damaged[bit / 8] ^= 1 << (bit % 8);
        }
        damaged
    }
}
