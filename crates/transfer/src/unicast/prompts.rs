//! A call goes to every neighbour, so in a crowd, true or made up, calls are minutes apart, and are forgotten in between.
//! A boat that nobody is feeding therefore also tells its needs to two or three, which costs the same in any crowd.

use std::time::Duration;

use driftnet_base::{BoatId, Time, crowd, seconds};

use crate::{Class, Context};

const PERIOD: Duration = seconds(5);
/// In bytes, for a boat that wants two streams.
const USUAL_SIZE: usize = 128;
/// Of the boats that are equally far from shore, about this many prompt a nearer one in each period. It may be their
/// only relay.
const PROMPTERS: f64 = 8.0;

#[derive(Default)]
pub(super) struct Prompts {
    /// `None` while calls are frequent enough, or nothing is wanted.
    next_at: Option<Time>,
    last_provider: Option<BoatId>,
    /// Whether a chunk has been on its way since the last was due.
    was_fed: bool,
}

impl Prompts {
    /// Call after each call, with the time until the next.
    pub fn called(&mut self, cx: &mut Context, calls_apart: Duration) {
        self.next_at = (calls_apart > 2 * period(cx)).then(|| next_time(cx));
    }

    pub fn deadline(&self) -> Time {
        self.next_at.unwrap_or(Time::NEVER)
    }

    /// Whom to tell now. `provider` is sending a chunk.
    pub fn poll(&mut self, cx: &mut Context, provider: Option<BoatId>) -> Vec<BoatId> {
        self.last_provider = provider.or(self.last_provider);
        self.was_fed |= provider.is_some();
        if cx.now < self.deadline() {
            return Vec::new();
        }
        self.next_at = (!cx.chunks.wanted().is_empty()).then(|| next_time(cx));
        if std::mem::take(&mut self.was_fed) {
            return Vec::new();
        }
        let prompts_nearer = crowd::speaks(cx.rng, PROMPTERS, cx.neighbours.abreast());
        let nearer = cx.rng.choice(Vec::from_iter(cx.neighbours.nearer().filter(|_| prompts_nearer)));
        let anyone = cx.rng.choice(Vec::from_iter(cx.neighbours.iter().map(|(boat, _)| boat)));
        let known = self.last_provider.filter(|&boat| cx.neighbours.contains(boat));
        let mut chosen = Vec::from_iter([known, nearer, anyone].into_iter().flatten());
        chosen.dedup();
        chosen
    }
}

fn next_time(cx: &mut Context) -> Time {
    let period = period(cx);
    cx.between(period * 3 / 4, period * 5 / 4)
}

/// A cap must hold even if the whole crowd prompts the same boat.
fn period(cx: &Context) -> Duration {
    PERIOD.max(cx.air.period(Class::Advert, USUAL_SIZE))
}
