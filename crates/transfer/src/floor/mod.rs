//! A floor under the strategies for a shared channel. Those steer by what neighbours say, so one liar can stall them.
//! A boat that starves all the same is `pleading`, and a holder that goes on hearing pleas is `serving`: it sends
//! whole chunks in a fixed share of the air, whatever the strategy thinks. `wear` keeps the strategy from drowning that.
//!
//! Invariants:
//! - Only a boat's own verified chunks decide whether it starves. In peace none does for long, and nothing is sent.
//! - No message takes a chunk out of a queue, or puts off a turn. A liar can only add chunks, and one pass through them
//!   all feeds every listener.
//! - Holders leave the air only to the floor's own symbols, which are marked. A liar must pay for those with its own air,
//!   and cannot get an honest strategy to send them.

mod pleading;
mod serving;
mod wear;

use driftnet_base::{BitSet, Neighbours, StreamId, Time};
use serde::{Deserialize, Serialize};

use self::{
    pleading::Pleading,
    serving::Serving,
    wear::{Sparing, Wear},
};
use crate::{Chunks, Context, Input, Payload, Protocol, Strategy};

/// The most streams that one plea names.
const MAX_STREAMS: usize = 4;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// The streams that the sender is starved of, each with the chunks that it lacks.
    Plea(Vec<(StreamId, BitSet)>),
}

impl Message {
    pub(crate) fn can_be_met(&self, chunks: &dyn Chunks) -> bool {
        let Self::Plea(needs) = self;
        needs.iter().any(|(id, lacks)| chunks.offered(*id).is_some_and(|have| have.count_common(lacks) > 0))
    }
}

impl Protocol for Message {
    const ID: u8 = 4;
}

/// Whether this shows that the floor is at work nearby.
pub(crate) fn is_shown_by(input: Input) -> bool {
    match input {
        Input::Message { payload, .. } => payload.decode::<Message>().is_some(),
        Input::Symbol { symbol, .. } => symbol.is_floor,
        Input::Frame { .. } | Input::Changed => false,
    }
}

pub(crate) fn under(strategy: impl Strategy + 'static) -> Box<dyn Strategy> {
    Box::new(Floor {
        strategy,
        pleading: Pleading::default(),
        serving: Serving::default(),
        wear: Wear::default(),
    })
}

struct Floor<S> {
    strategy: S,
    pleading: Pleading,
    serving: Serving,
    wear: Wear,
}

impl<S: Strategy> Strategy for Floor<S> {
    fn handle(&mut self, cx: &mut Context, input: Input) {
        match input {
            Input::Message { from, payload } => {
                if let Some(Message::Plea(needs)) = payload.decode() {
                    let needs = &needs[..needs.len().min(MAX_STREAMS)];
                    self.pleading.overhear(cx, from, needs);
                    // A boat that is being fed is sign enough that the strategy works. It serves once it is done, or starves.
                    let now = cx.now;
                    for (stream, lacks) in needs.iter().filter(|it| !self.pleading.is_fed(now, it.0)) {
                        self.serving.hear_plea(cx, *stream, lacks);
                    }
                }
            }
            Input::Symbol { from, symbol, .. } => {
                self.pleading.hear_symbol(symbol);
                if symbol.is_floor {
                    self.serving.hear_symbol(cx, from);
                } else {
                    self.wear.count(cx.chunks, symbol.chunk);
                }
            }
            Input::Changed => {
                self.pleading.review(cx);
                self.wear.watch(&Vec::from_iter(
                    self.pleading.starved(cx.now).chain(self.serving.pleaded_for(cx)),
                ));
            }
            Input::Frame { .. } => {}
        }
        self.strategy.handle(cx, input);
    }

    fn poll(&mut self, cx: &mut Context) {
        self.pleading.poll(cx);
        self.serving.poll(cx);
        if cx.now >= self.serving.holds_the_radio_until {
            let Context { now, id, radio, position, neighbours, chunks, .. } = *cx;
            let (rng, counters) = (&mut *cx.rng, &mut *cx.counters);
            let air = &mut Sparing { air: cx.air, chunks, wear: &mut self.wear };
            self.strategy.poll(&mut Context {
                now,
                id,
                radio,
                position,
                rng,
                neighbours,
                chunks,
                air,
                counters,
            });
        }
    }

    fn deadline(&self) -> Time {
        let strategy = self.strategy.deadline().max(self.serving.holds_the_radio_until);
        strategy.min(self.pleading.deadline()).min(self.serving.deadline())
    }

    fn greeting(&self, neighbours: &Neighbours) -> Option<Payload> {
        self.strategy.greeting(neighbours)
    }

    fn signs_its_talk(&self) -> bool {
        self.strategy.signs_its_talk()
    }

    fn moves_one_stream_at_a_time(&self) -> bool {
        self.strategy.moves_one_stream_at_a_time()
    }

    fn model_cost(&self) -> u64 {
        self.strategy.model_cost()
    }
}
