//! Repeats what the neighbours say, with numbers changed to the edges of their ranges. It knows nothing of what
//! any field means, so it covers new messages as they are added.

use std::collections::BTreeMap;

use driftnet_node::wire::Message;
use driftnet_release::BoatId;
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use serde_json::Value;

use crate::seed::Dice;

/// Numbers changed in one message, at most.
const CHANGES: usize = 3;

/// The latest message of each kind, with its sender. Kinds go by their first byte on the air.
#[derive(Default)]
pub(super) struct Edges(BTreeMap<u8, (BoatId, Message)>);

impl Edges {
    pub fn hear(&mut self, sender: BoatId, message: &Message) {
        if let Ok(bytes) = postcard::to_stdvec(message) {
            self.0.insert(bytes[0], (sender, message.clone()));
        }
    }

    /// A changed message, and the name of the boat that sent the true one.
    pub fn lie(&self, dice: &mut Dice) -> Option<(BoatId, Message)> {
        // Ballots have the most fields by far.
        let ballot = self.0.values().find(|(_, message)| matches!(message, Message::Ballot(_)));
        let (sender, message) = ballot.filter(|_| dice.random()).or_else(|| self.0.values().choose(dice))?;
        let mut message = message.clone();
        for _ in 0..dice.random_range(1..=CHANGES) {
            message = changed(&message, dice).unwrap_or(message);
        }
        Some((*sender, message))
    }
}

/// `None` if the number that was drawn does not fit its field.
fn changed(message: &Message, dice: &mut Dice) -> Option<Message> {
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
