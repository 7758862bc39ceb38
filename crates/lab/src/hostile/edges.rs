//! Repeats what the neighbours say, with numbers changed to the edges of their ranges. It knows nothing of what
//! any field means, so it covers new messages as they are added.

use std::collections::BTreeMap;

use driftnet_node::{
    transfer::{Protocol, floor, pull, tdma, unicast},
    wire::Message,
};
use driftnet_release::BoatId;
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;

use crate::seed::Dice;

/// Numbers changed in one message, at most.
const CHANGES: usize = 3;

/// The latest message of each kind, with its sender.
#[derive(Default)]
pub(super) struct Edges(BTreeMap<(u8, (u8, u8)), (BoatId, Message)>);

impl Edges {
    pub fn hear(&mut self, sender: BoatId, message: &Message) {
        if let Ok(bytes) = postcard::to_stdvec(message) {
            let inner = if let Message::Transfer(payload) = message { payload.kind() } else { (0, 0) };
            self.0.insert((bytes[0], inner), (sender, message.clone()));
        }
    }

    /// A changed message, and the name of the boat that sent the true one.
    pub fn lie(&self, dice: &mut Dice) -> Option<(BoatId, Message)> {
        // Beacons have the most fields by far.
        let beacon =
            self.0.values().find(|(_, message)| matches!(message.decode(), Some(tdma::Message::Beacon(_))));
        let (sender, message) = beacon.filter(|_| dice.random()).or_else(|| self.0.values().choose(dice))?;
        let mut message = message.clone();
        for _ in 0..dice.random_range(1..=CHANGES) {
            let lie = match message {
                Message::Transfer(_) => changed_inside::<tdma::Message>(&message, dice)
                    .or_else(|| changed_inside::<pull::Message>(&message, dice))
                    .or_else(|| changed_inside::<floor::Message>(&message, dice))
                    .or_else(|| changed_inside::<unicast::Message>(&message, dice)),
                _ => changed(&message, dice),
            };
            message = lie.unwrap_or(message);
        }
        Some((*sender, message))
    }
}

fn changed_inside<M: Protocol>(message: &Message, dice: &mut Dice) -> Option<Message> {
    changed::<M>(message.decode()?, dice).map(Message::from)
}

/// `None` if the number that was drawn does not fit its field.
fn changed<M: Serialize + DeserializeOwned>(message: &M, dice: &mut Dice) -> Option<M> {
    let mut tree = serde_json::to_value(message).ok()?;
    let field = numbers(&mut tree).into_iter().choose(dice)?;
    let old = field.as_u64()?;
    let largest = u64::MAX >> [0, 32, 48, 56].choose(dice)?;
    let edges = [0, 1, largest, largest, old / 2, old.saturating_mul(2), old.saturating_add(1)];
    *field = (*edges.choose(dice)?).into();
    serde_json::from_value(tree).ok()
}

fn numbers(tree: &mut Value) -> Vec<&mut Value> {
    match tree {
        Value::Number(_) => vec![tree],
        Value::Array(items) => items.iter_mut().flat_map(numbers).collect(),
        Value::Object(fields) => fields.values_mut().flat_map(numbers).collect(),
        _ => Vec::new(),
    }
}
