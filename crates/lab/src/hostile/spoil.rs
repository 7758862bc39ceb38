//! Tries to keep long records from its neighbours: it sends false pieces of those that it hears of, and every other
//! message of gossip that might get in their way.

use std::collections::VecDeque;

use bytes::Bytes;
use driftnet_node::{
    Ledger,
    wire::{Digest, Message, Piece, RecordTag},
};
use driftnet_release::{BitSet, BoatId};
use rand::{RngExt, seq::IteratorRandom};

use super::forgery;
use crate::seed::Dice;

const KEPT: usize = 32;
const PHANTOMS: usize = 32;

#[derive(Default)]
pub(super) struct Spoiler {
    /// Of long records, newest first. One that has only been listed has an empty piece.
    pieces: VecDeque<Piece>,
}

impl Spoiler {
    pub fn hear(&mut self, message: &Message) {
        let piece = match message {
            Message::Piece(piece) if piece.count > 1 => Some(piece.clone()),
            Message::Chain { tags, .. } => tags.last().map(|&record| empty(record, 0)),
            _ => None,
        };
        piece.into_iter().for_each(|piece| self.pieces.push_front(piece));
        self.pieces.truncate(KEPT);
    }

    /// One frame for `victim`, and on a channel for all who hear it.
    pub fn lies(&self, victim: BoatId, ledger: &Ledger, dice: &mut Dice) -> Vec<Message> {
        let Some(piece) = self.pieces.iter().choose(dice).cloned() else { return phantoms(ledger, dice) };
        let record = piece.record;
        match dice.random_range(0..8) {
            0..3 => [0, 1].map(|number| Message::Piece(empty(record, number))).into(),
            3 => {
                let (number, bytes) =
                    (dice.random_range(..piece.count), forgery::noise(dice, piece.bytes.len()));
                vec![Message::Piece(Piece { number, bytes, ..piece })]
            }
            4 => forgery::mutated(&Message::Piece(piece), dice).into_iter().collect(),
            5 => vec![Message::WantRecord { from: victim, record, have: BitSet::default() }],
            // As if it agreed, which quietens those who have the record, and had it, which draws those who do not.
            6 => vec![Message::Hello(ledger.digest()), Message::Inventory(vec![record])],
            _ => phantoms(ledger, dice),
        }
    }
}

fn empty(record: RecordTag, number: u16) -> Piece {
    Piece { record, number, count: 2, bytes: Bytes::new() }
}

/// Records that do not exist, and a next amendment that does not either.
fn phantoms(ledger: &Ledger, dice: &mut Dice) -> Vec<Message> {
    let digest = Digest(dice.random());
    let mut tags = || (0..PHANTOMS).map(|_| RecordTag(dice.random())).collect();
    let first = ledger.amendments().len().saturating_sub(PHANTOMS / 2) as u32;
    vec![Message::Hello(digest), Message::Chain { first, tags: tags() }, Message::Inventory(tags())]
}
