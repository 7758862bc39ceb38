//! A call goes to every neighbour, so in a crowd calls are far apart. A boat therefore also tells its needs to one
//! neighbour at a time, which costs the same in any crowd.

use driftnet_base::{BoatId, Time, millis};

use super::Config;
use crate::{Class, Context};

/// The size of a prompt from a boat that wants two streams.
const PROMPT_FRAME_BYTES: usize = 128;

#[derive(Default)]
pub(super) struct Prompts {
    config: Config,
    /// `None` while nothing is wanted.
    next_at: Option<Time>,
}

impl Prompts {
    pub fn new(config: Config) -> Self {
        Self { config, ..Self::default() }
    }

    pub fn deadline(&self) -> Time {
        self.next_at.unwrap_or(Time::NEVER)
    }

    /// Whom to tell now. Under a cap a boat takes one feed, so it looks for no other while it `is_fed`.
    pub fn poll(&mut self, cx: &mut Context, is_fed: bool) -> Option<BoatId> {
        if cx.chunks.wanted().is_empty() {
            self.next_at = None;
        } else if self.next_at.is_none_or(|at| cx.now >= at) {
            // A cap must hold even if the whole crowd prompts the same boat.
            let period = millis(self.config.prompt_ms).max(cx.air.period(Class::Advert, PROMPT_FRAME_BYTES));
            let was_due = self.next_at.replace(cx.between(period * 3 / 4, period * 5 / 4)).is_some();
            if was_due && !(is_fed && cx.radio.is_capped()) {
                return cx.neighbours.draw_source(cx.rng);
            }
        }
        None
    }
}
