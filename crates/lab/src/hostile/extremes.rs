//! Puts an edge value in any field of any frame: numbers, flags, options, lists, and the head of a symbol.
//!
//! [`edges`](super::edges) changes only numbers, and only in what its neighbours say. This also changes what its own
//! puppet says, so that the lie comes in the middle of a conversation that a neighbour is having with it.

use std::collections::BTreeMap;

use driftnet_node::{
    transfer::{Protocol, floor, pull, tdma, unicast},
    wire::{Body, ChunkId, Message},
};
use driftnet_release::{BoatId, Symbol};
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;

use crate::seed::Dice;

/// Fields changed in one message, at most.
const CHANGES: usize = 4;
/// Draws for one change. Many give a value that the field cannot hold.
const TRIES: usize = 8;

/// A frame's first message, and the kind of its payload. A symbol has none.
type Kind = Option<(u8, (u8, u8))>;

/// The latest frame of each kind, with its sender.
#[derive(Default)]
pub(super) struct Extremes(BTreeMap<Kind, (BoatId, Body)>);

impl Extremes {
    pub fn hear(&mut self, sender: BoatId, body: &Body) {
        let Body::Messages(messages) = body else {
            self.0.insert(None, (sender, body.clone()));
            return;
        };
        for message in messages {
            let outer = postcard::to_stdvec(message).expect("a message is plain data")[0];
            let inner = if let Message::Transfer(payload) = message { payload.kind() } else { (0, 0) };
            self.0.insert(Some((outer, inner)), (sender, Body::Messages(vec![message.clone()])));
        }
    }

    /// A changed frame, and the name of the boat that sent the true one.
    pub fn lie(&self, dice: &mut Dice) -> Option<(BoatId, Body)> {
        let (sender, body) = self.0.values().choose(dice)?;
        Some((*sender, distort(body.clone(), dice)))
    }
}

pub(super) fn distort(body: Body, dice: &mut Dice) -> Body {
    match body {
        Body::Symbol(chunk, symbol) => {
            let head = (chunk, symbol.number, symbol.xor);
            let (chunk, number, xor): (ChunkId, _, _) = changed(&head, dice).unwrap_or(head);
            Body::Symbol(chunk, Symbol { number, xor, ..symbol })
        }
        Body::Messages(messages) => Body::Messages(
            messages.into_iter().map(|message| changed_message(&message, dice).unwrap_or(message)).collect(),
        ),
    }
}

fn changed_message(message: &Message, dice: &mut Dice) -> Option<Message> {
    let Message::Transfer(_) = message else { return changed(message, dice) };
    changed_inside::<tdma::Message>(message, dice)
        .or_else(|| changed_inside::<pull::Message>(message, dice))
        .or_else(|| changed_inside::<floor::Message>(message, dice))
        .or_else(|| changed_inside::<unicast::Message>(message, dice))
}

fn changed_inside<M: Protocol>(message: &Message, dice: &mut Dice) -> Option<Message> {
    changed::<M>(message.decode()?, dice).map(Message::from)
}

fn changed<M: Serialize + DeserializeOwned>(message: &M, dice: &mut Dice) -> Option<M> {
    let mut tree = serde_json::to_value(message).ok()?;
    for _ in 0..dice.random_range(1..=CHANGES) {
        let mut drafts = (0..TRIES).map(|_| with_an_edge(tree.clone(), dice));
        tree = drafts.find(|draft| *draft != tree && M::deserialize(draft).is_ok()).unwrap_or(tree);
    }
    M::deserialize(tree).ok()
}

/// Goes down from the root by random steps, so that a long list of bytes does not take every change.
fn with_an_edge(tree: Value, dice: &mut Dice) -> Value {
    match tree {
        _ if dice.random_ratio(1, 12) => Value::Null,
        Value::Null => [0, 1, u8::MAX].choose(dice).copied().into(),
        Value::Bool(flag) => (!flag).into(),
        Value::Number(old) => edge(old.as_u64().unwrap_or(0), dice).into(),
        Value::Array(items) if dice.random_ratio(1, 3) => {
            let length =
                *[0, 1, items.len() / 2, 2 * items.len(), 40, 300].choose(dice).expect("there is a choice");
            items.into_iter().cycle().take(length).collect()
        }
        Value::Array(mut items) => {
            items
                .iter_mut()
                .choose(dice)
                .into_iter()
                .for_each(|item| *item = with_an_edge(item.take(), dice));
            items.into()
        }
        Value::Object(mut fields) => {
            let field = fields.values_mut().choose(dice);
            field.into_iter().for_each(|field| *field = with_an_edge(field.take(), dice));
            fields.into()
        }
        Value::String(_) => tree,
    }
}

fn edge(old: u64, dice: &mut Dice) -> u64 {
    let largest = u64::MAX >> [0, 32, 48, 48, 56, 56].choose(dice).expect("there is a choice");
    let near_old = [old / 2, old.saturating_mul(2), old.saturating_add(1), old.saturating_sub(1)];
    let edges = [0, 0, 1, 2, largest, largest, largest - 1, largest / 2, largest / 2 + 1];
    *edges.iter().chain(&near_old).choose(dice).expect("there is a choice")
}
