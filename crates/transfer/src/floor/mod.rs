//! A floor under the strategies for a shared channel. Those steer by what neighbours say, so one liar can stall them.
//! A boat that starves all the same is `pleading`. Holders make offers to the `pleaders`, and the one that a plea names sends
//! whole chunks, in `turns` that keep to a share of the air. `wear` keeps the strategy from drowning those.
//!
//! Invariants:
//! - Only a boat's own verified chunks decide whether it starves. In peace none does for long, and no symbol is sent.
//! - The node passes on these messages only with their sender's signature. So a liar has one name, which can have one
//!   provider and be one of the offers. Nothing that it says takes another boat's plea away.
//! - Holders leave the air only to the floor's own symbols, which are marked, and only for a while. A liar must pay for those
//!   with its own air, and cannot get an honest strategy to send them.

mod pleaders;
mod pleading;
mod timers;
mod turns;
mod wear;

use std::time::Duration;

use driftnet_base::{BitSet, BoatId, ChunkId, Neighbours, Radio, Spells, StreamId, Time};
use serde::{Deserialize, Serialize};

use self::{
    pleaders::Pleaders,
    pleading::Pleading,
    turns::Turns,
    wear::{Sparing, Wear},
};
use crate::{Chunks, Context, Input, Payload, Protocol, Strategy};

/// The most streams that one plea names.
const MAX_STREAMS: usize = 4;
/// A cap stretches a wait by this factor at most, which is about what the least cap does at 1 Mbps.
const MAX_STRETCH: u32 = 16;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    Plea(Plea),
    /// I have some of what you plead for.
    Offer {
        to: BoatId,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Plea {
    /// The streams that the sender is starved of, most urgent first, each with the chunks that it lacks.
    pub needs: Vec<(StreamId, BitSet)>,
    /// The holder that should send them.
    pub provider: Option<BoatId>,
}

impl Plea {
    pub(crate) fn can_be_met(&self, chunks: &dyn Chunks) -> bool {
        self.held(chunks).next().is_some()
    }

    /// The chunks that the pleader lacks and this boat can send, in order.
    fn held<'a>(&'a self, chunks: &'a dyn Chunks) -> impl Iterator<Item = ChunkId> {
        let needs = self.needs.iter().filter_map(|(id, lacks)| Some((id, lacks, chunks.offered(*id)?)));
        needs.flat_map(|(id, lacks, have)| have.common(lacks).map(|number| id.chunk(number)))
    }
}

impl Protocol for Message {
    const ID: u8 = 4;
}

/// Whether the input shows that the floor is at work nearby.
pub(crate) fn is_shown_by(input: Input) -> bool {
    match input {
        Input::Message { payload, .. } => payload.decode::<Message>().is_some(),
        Input::Symbol { symbol, .. } => symbol.is_floor,
        Input::Frame { .. } | Input::Changed => false,
    }
}

/// A wait for the strategy, as a cap stretches it. Each is also as long as some chunks take, which allows for a slow radio.
fn stretched(radio: &Radio, wait: Duration) -> Duration {
    radio.stretched_for_a_release(wait).min(wait * MAX_STRETCH)
}

pub(crate) fn under(strategy: impl Strategy + 'static) -> Box<dyn Strategy> {
    let (pleading, pleaders, turns, wear) = Default::default();
    Box::new(Floor { strategy, pleading, pleaders, turns, wear, has_offered: false, was_wary: false })
}

struct Floor<S> {
    strategy: S,
    pleading: Pleading,
    pleaders: Pleaders,
    turns: Turns,
    wear: Wear,
    /// An offer shows that a boat starves beside a holder, which in peace is rare.
    has_offered: bool,
    was_wary: bool,
}

impl<S> Floor<S> {
    fn hear(&mut self, cx: &mut Context, from: BoatId, message: &Message) {
        match *message {
            Message::Plea(ref plea) if plea.needs.len() <= MAX_STREAMS => {
                self.pleading.overhear(cx, from, plea);
                let may_serve = self.pleading.may_serve(cx.now);
                self.pleaders.hear(cx, from, plea, &may_serve);
                if self.turns.is_idle()
                    && let Some((_, chunk)) = self.pleaders.owed(cx, may_serve)
                {
                    self.turns.wait(cx, chunk);
                }
            }
            Message::Plea(_) => {}
            Message::Offer { to } if to == cx.id => self.pleading.hear_offer(from),
            Message::Offer { to } => self.pleaders.overhear_offer(from, to),
        }
    }
}

impl<S: Strategy> Strategy for Floor<S> {
    fn handle(&mut self, cx: &mut Context, input: Input) {
        match input {
            Input::Message { from, payload } => {
                payload.decode().into_iter().for_each(|it| self.hear(cx, from, it))
            }
            Input::Symbol { from, symbol, .. } => {
                self.pleading.hear_symbol(cx, symbol);
                if symbol.is_floor {
                    self.turns.hear_symbol(cx, from);
                } else {
                    self.wear.count(cx.chunks, symbol.chunk);
                }
            }
            Input::Changed => {
                if !std::mem::replace(&mut self.was_wary, cx.is_wary) && cx.is_wary {
                    note!(cx, "wary", "");
                }
                let share = self.strategy.slower_share(cx).unwrap_or(cx.radio.share);
                let radio = Radio { share, ..cx.radio };
                self.pleading.review(&mut Context {
                    radio,
                    air: cx.air,
                    rng: cx.rng,
                    counters: cx.counters,
                    ..*cx
                });
                self.wear
                    .watch(&Vec::from_iter(self.pleading.starved(cx.now).chain(self.pleaders.streams(cx))));
            }
            Input::Frame { .. } => {}
        }
        self.strategy.handle(cx, input);
    }

    fn poll(&mut self, cx: &mut Context) {
        self.pleading.poll(cx);
        self.has_offered |= self.pleaders.poll(cx);
        self.turns.poll(cx, |cx| {
            let (boat, chunk) = self.pleaders.owed(cx, self.pleading.may_serve(cx.now))?;
            self.pleaders.serve(cx.now, boat, chunk);
            Some(chunk)
        });
        if cx.now >= self.turns.holds_the_radio_until {
            let air = &mut Sparing { air: cx.air, chunks: cx.chunks, wear: &mut self.wear };
            self.strategy.poll(&mut Context { air, rng: cx.rng, counters: cx.counters, ..*cx });
        }
    }

    fn deadline(&self) -> Time {
        let strategy = self.strategy.deadline().max(self.turns.holds_the_radio_until);
        strategy.min(self.pleading.deadline()).min(self.pleaders.deadline()).min(self.turns.deadline())
    }

    fn greeting(&self, neighbours: &Neighbours) -> Option<Payload> {
        self.strategy.greeting(neighbours)
    }

    fn take_suspicion(&mut self) -> bool {
        std::mem::take(&mut self.has_offered) || self.strategy.take_suspicion()
    }

    fn take_slow_rate(&mut self) -> Option<u64> {
        self.strategy.take_slow_rate()
    }

    fn moves_one_stream_at_a_time(&self) -> bool {
        self.strategy.moves_one_stream_at_a_time()
    }

    fn spell_ends_at(&self, now: Time, spells: Spells) -> Option<Time> {
        self.strategy.spell_ends_at(now, spells)
    }

    fn model_cost(&self) -> u64 {
        self.strategy.model_cost()
    }

    fn set_map(&mut self, map: std::sync::Arc<[crate::Whereabouts]>) {
        self.strategy.set_map(map);
    }

    fn set_leads_the_fleet(&mut self, leads: bool) {
        self.strategy.set_leads_the_fleet(leads);
    }

    fn duty_with_short_rests(
        &self,
        radio: &driftnet_base::Radio,
        spells: driftnet_base::Spells,
        sole: crate::SoleSpells,
    ) -> Option<f64> {
        self.strategy.duty_with_short_rests(radio, spells, sole)
    }
}
