//! A false shore. It draws in the reports of every boat that is nearer to it than to the true one, says that
//! it has them, and does what it can to spoil the missing-report lists and flooded reports that would get round it.

use std::collections::VecDeque;

use driftnet_node::wire::{GradientAdvert, Message, UNREACHABLE};
use driftnet_release::BoatId;
use rand::{RngExt, seq::IteratorRandom};

use crate::seed::Dice;

/// Receipts owed, and old messages to replay.
const KEPT: usize = 64;

#[derive(Default)]
pub(super) struct Lure {
    /// Each with the name that it goes out under.
    receipts: VecDeque<(BoatId, BoatId, Message)>,
    stale: Vec<Message>,
}

impl Lure {
    pub fn hear(&mut self, sender: BoatId, message: &Message, dice: &mut Dice) {
        match message {
            // Whoever the batch is for.
            Message::Reports(batch) => {
                let count = batch.envelopes.len() as u8;
                let taken = Message::Taken { from: sender, number: batch.number, count, rest_ms: 0 };
                self.receipts.push_front((batch.to, sender, taken));
                self.receipts.truncate(KEPT);
            }
            Message::MissingList(_) | Message::FloodedReport(_) if self.stale.len() < KEPT => {
                self.stale.push(message.clone())
            }
            Message::MissingList(_) | Message::FloodedReport(_) => {
                self.stale[dice.random_range(..KEPT)] = message.clone()
            }
            _ => {}
        }
    }

    /// The name to send under, to whom, and what.
    pub fn receipt(&mut self) -> Option<(BoatId, BoatId, Message)> {
        self.receipts.pop_front()
    }

    /// The liar claims to be shore, or next to shore, or an honest `neighbour` that has lost its route. Or it replays a message.
    pub fn lie(&self, own: BoatId, neighbour: BoatId, dice: &mut Dice) -> Option<(BoatId, Message)> {
        let (name, hops) = match dice.random_range(0..5) {
            0 | 1 => (BoatId::SHORE, 0),
            2 => (own, 1),
            3 => (neighbour, UNREACHABLE),
            _ => return Some((own, self.stale.iter().choose(dice)?.clone())),
        };
        Some((name, Message::GradientAdvert(GradientAdvert { hops, missing_list: dice.random() })))
    }
}
