//! Shore's answers to the pieces of boats' journals. They ride in the missing-report lists, which every release passes on.
//!
//! A boat is told that a piece is kept only once two shores, or a lone shore's two places, have synced it. It is told that
//! entries are lacking as soon as any of those says so. A lost answer costs nothing, since the boat's next piece gets another.

use std::collections::BTreeMap;

use driftnet_base::Recent;
use driftnet_release::{
    BoatId, MissingList,
    journal::{Receipt, Tag},
};
use driftnet_store::Place;

use crate::reports::room_in;

/// A boat that misses one list is sent only the newest, so each answer stands in this many lists.
const LISTS: u8 = 2;
/// The most bytes that a boat's number and its answer take in a list.
const ANSWER_SIZE: usize = 6;
/// Every station repeats each list, so the answers add no more to one than this many.
const MOST_IN_A_LIST: usize = 100;

/// Something that has a copy of the history.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Keeper {
    Place(Place),
    Shore(BoatId),
}

#[derive(Default)]
pub(crate) struct Receipts {
    /// Each boat's latest pieces.
    pieces: BTreeMap<BoatId, Recent<Sighting, 4>>,
    owed: BTreeMap<BoatId, Owed>,
}

struct Sighting {
    tag: Tag,
    /// `None` until the piece itself has come, which another shore's word of it may overtake.
    wants_receipt: Option<bool>,
    first_keeper: Option<Keeper>,
    is_lacking: bool,
}

struct Owed {
    answer: u16,
    times_listed: u8,
}

impl Receipts {
    fn sighting(&mut self, boat: BoatId, tag: Tag) -> &mut Sighting {
        let pieces = self.pieces.entry(boat).or_default();
        if pieces.iter().all(|it| it.tag != tag) {
            pieces.push(Sighting { tag, wants_receipt: None, first_keeper: None, is_lacking: false });
        }
        pieces.iter_mut().find(|it| it.tag == tag).expect("it was just added")
    }

    /// Call for each verified piece. Returns whether it is new.
    pub(super) fn expect(&mut self, boat: BoatId, tag: Tag, wants_receipt: bool) -> bool {
        self.sighting(boat, tag).wants_receipt.replace(wants_receipt).is_none()
    }

    pub(super) fn note(&mut self, boat: BoatId, tag: Tag, receipt: Receipt, keeper: Keeper) {
        let sighting = self.sighting(boat, tag);
        sighting.is_lacking |= receipt == Receipt::Lacking;
        let is_due = match receipt {
            Receipt::Lacking => true,
            Receipt::Kept => {
                *sighting.first_keeper.get_or_insert(keeper) != keeper
                    && sighting.wants_receipt != Some(false)
                    && !sighting.is_lacking
            }
        };
        let answer = tag.answer(receipt);
        if is_due && self.owed.get(&boat).is_none_or(|owed| owed.answer != answer) {
            self.owed.insert(boat, Owed { answer, times_listed: 0 });
        }
    }

    /// Whether some answer has been in no list.
    pub fn are_owed(&self) -> bool {
        self.owed.values().any(|owed| owed.times_listed == 0)
    }

    /// Adds answers to the room that all else has left.
    pub fn add_to(&mut self, list: &mut MissingList) {
        let most = (room_in(list) / ANSWER_SIZE).saturating_sub(1).min(MOST_IN_A_LIST);
        let mut owed = Vec::from_iter(&mut self.owed);
        owed.sort_by_key(|(_, owed)| owed.times_listed);
        for (&boat, owed) in owed.into_iter().take(most) {
            list.answered.push((boat, owed.answer));
            owed.times_listed += 1;
        }
        self.owed.retain(|_, owed| owed.times_listed < LISTS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BOAT: BoatId = BoatId(7);

    fn listed(receipts: &mut Receipts) -> Vec<(BoatId, u16)> {
        let mut list = MissingList::default();
        receipts.add_to(&mut list);
        list.answered
    }

    #[test]
    fn a_piece_is_acknowledged_only_once_two_have_synced_it() {
        let shores = [BoatId::SHORE, BoatId::shore(1).unwrap()].map(Keeper::Shore);
        for [one, other] in [[Place::Data, Place::Second].map(Keeper::Place), shores] {
            let (mut receipts, tag) = (Receipts::default(), Tag::of(b"a piece"));
            assert!(receipts.expect(BOAT, tag, true));
            assert!(!receipts.expect(BOAT, tag, true));
            receipts.note(BOAT, tag, Receipt::Kept, one);
            receipts.note(BOAT, tag, Receipt::Kept, one);
            receipts.note(BOAT, Tag::of(b"another piece"), Receipt::Kept, other);
            assert_eq!(listed(&mut receipts), []);
            receipts.note(BOAT, tag, Receipt::Kept, other);
            assert_eq!(listed(&mut receipts), [(BOAT, tag.answer(Receipt::Kept))]);
        }
    }

    #[test]
    fn one_place_that_lacks_entries_has_them_sent_again() {
        let (mut receipts, tag) = (Receipts::default(), Tag::of(b"an empty piece"));
        receipts.expect(BOAT, tag, false);
        receipts.note(BOAT, tag, Receipt::Lacking, Keeper::Place(Place::Second));
        receipts.note(BOAT, tag, Receipt::Kept, Keeper::Place(Place::Data));
        assert_eq!(listed(&mut receipts), [(BOAT, tag.answer(Receipt::Lacking))]);
    }
}
