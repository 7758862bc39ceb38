//! What becomes of a frame that did not collide: loss, fades and flipped bits.

use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::{seed::Dice, units::Micros};

/// Fades that are the same in every run are drawn afresh this often, so that finding the present one takes few steps.
/// That shortens them by about 1%.
const BURSTS_PER_STRETCH: u64 = 64;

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
        self.spell = Some((out, now.saturating_add(spell_length(out, loss, burst, dice))));
        out
    }

    /// As [`is_out`](Self::is_out), but the fades depend only on the `link`'s number, and not on when it is looked at.
    /// So two runs that send different frames meet the same fades.
    pub fn is_out_in_every_run(&mut self, now: Micros, loss: f64, burst: Micros, link: u64) -> bool {
        if let Some((out, _)) = self.spell.filter(|&(_, until)| now < until) {
            return out;
        }
        if loss <= 0.0 || loss >= 1.0 {
            return loss >= 1.0;
        }
        let length = burst.saturating_mul(BURSTS_PER_STRETCH);
        let stretch = now / length;
        let mut dice = Dice::seed_from_u64(link.wrapping_add(stretch));
        let (mut out, mut until) = (dice.random::<f64>() < loss, stretch * length);
        loop {
            until = until.saturating_add(spell_length(out, loss, burst as f64, &mut dice).max(1));
            if now < until {
                self.spell = Some((out, until.min((stretch + 1) * length)));
                return out;
            }
            out = !out;
        }
    }
}

fn spell_length(is_out: bool, loss: f64, burst: f64, dice: &mut Dice) -> Micros {
    let mean = if is_out { burst } else { burst * (1.0 - loss) / loss };
    (-mean * (1.0 - dice.random::<f64>()).ln()) as Micros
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
