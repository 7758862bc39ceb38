//! A call goes to every neighbour, so in a crowd calls are far apart. A boat therefore also tells its needs to one
//! neighbour at a time, which costs the same in any crowd.

use driftnet_base::{BoatId, Time, crowd, millis};

use super::Config;
use crate::{Class, Context};

/// In bytes, for a boat that wants two streams.
const USUAL_SIZE: usize = 128;
/// Of the boats that are equally far from shore, about this many prompt a nearer one in each period. It may be their
/// only relay.
const PROMPTERS: f64 = 8.0;

#[derive(Default)]
pub(super) struct Prompts {
    config: Config,
    next_at: Time,
}

impl Prompts {
    pub fn new(config: Config) -> Self {
        Self { config, ..Self::default() }
    }

    pub fn deadline(&self) -> Time {
        self.next_at
    }

    /// Whom to tell now.
    pub fn poll(&mut self, cx: &mut Context, feeds: usize) -> Option<BoatId> {
        if cx.chunks.wanted().is_empty() {
            self.next_at = Time::NEVER;
            return None;
        }
        if cx.now < self.next_at && self.next_at != Time::NEVER {
            return None;
        }
        let period = millis(if feeds + 1 < self.config.downloads { self.config.hungry_ms } else { self.config.prompt_ms });
        let period = period.max(cx.air.period(Class::Advert, USUAL_SIZE));
        self.next_at = cx.between(period * 3 / 4, period * 5 / 4);
        let prompts_nearer = cx.rng.bool() && crowd::speaks(cx.rng, PROMPTERS, cx.neighbours.abreast());
        if prompts_nearer { return cx.rng.choice(Vec::from_iter(cx.neighbours.nearer())) }
        cx.neighbours.iter().nth(cx.rng.choice(0..cx.neighbours.count())?).map(|(boat, _)| boat)
    }
}
