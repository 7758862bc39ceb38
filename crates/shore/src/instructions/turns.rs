//! Which instructions a list carries, when there are more than it has room for.
//!
//! Half of the room goes to those that are likely to be answered: first to new orders for boats in contact, then to
//! older ones for such boats, and then to other new orders. The rest goes to all in turn, so none waits for ever.

use std::cmp::Reverse;

use driftnet_release::Instruction;

/// The next instructions get their turn after this many seconds. An order counts as new for as long.
pub(super) const TURN_S: u32 = 30;

pub(super) struct Open {
    pub instruction: Instruction,
    pub is_new: bool,
    /// Whether any of its boats has been heard lately.
    pub is_in_contact: bool,
}

impl Open {
    /// The lowest goes first. `None` waits for its turn.
    fn rank(&self) -> Option<(bool, Reverse<Option<u32>>)> {
        let newness = Reverse(self.is_new.then_some(self.instruction.number));
        (self.is_new || self.is_in_contact).then_some((!self.is_in_contact, newness))
    }
}

/// Those of the instructions that are listed at this clock, oldest first.
pub(super) fn in_turn(mut open: Vec<Open>, clock: u32, room: usize) -> Vec<Instruction> {
    let largest = open.iter().map(|it| it.instruction.size()).max().unwrap_or(1);
    let fewest_in_turn = (room / 2 / largest).max(1);
    let first = ((clock / TURN_S) as usize * fewest_in_turn).checked_rem(open.len());
    open.rotate_left(first.unwrap_or(0));
    let mut favoured = Vec::from_iter((0..open.len()).filter(|&at| open[at].rank().is_some()));
    favoured.sort_by_key(|&at| open[at].rank());

    let (mut is_listed, mut used) = (vec![false; open.len()], 0);
    let first_half = favoured.into_iter().map(|at| (at, (room / 2).max(largest).min(room)));
    for (at, limit) in first_half.chain((0..open.len()).map(|at| (at, room))) {
        let size = open[at].instruction.size();
        if !is_listed[at] && used + size <= limit {
            (is_listed[at], used) = (true, used + size);
        }
    }
    let listed =
        open.into_iter().zip(is_listed).filter_map(|(it, is_listed)| is_listed.then_some(it.instruction));
    let mut listed = Vec::from_iter(listed);
    listed.sort_by_key(|it| (it.number, it.boats().next()));
    listed
}
