//! Finds bytes that occur more than once in the new model, so that they are sent once.
//!
//! Links to a library, a copy of a file and the same tensors in two formats are all found in one way: the changed parts of
//! each file are cut where their content says, and a piece whose hash has been seen before repeats the first such piece.
//!
//! Invariant: no repeat's original lies within a repeat, so a boat never follows a chain. A tensor with low-rank factors
//! draws on the new model as a repeat does, so neither it nor its factors take part in any.

use std::{collections::HashMap, io, ops::Range};

use fastcdc::v2020::FastCDC;

use super::{
    Hint,
    recipe::{Step, excerpt},
};
use crate::{BLOCK_SIZE, Hash, ModelSource, places};

/// Least, usual and most bytes in a piece. Up to a piece is missed at each end of a repeat that is not a whole file.
const PIECE_SIZES: (usize, usize, usize) = (2 << 10, 8 << 10, 64 << 10);

/// A boat may unpack a whole block for each repeat, which a shorter one is not worth.
const MIN_REPEAT: usize = 1 << 10;

struct Repeat {
    range: Range<u64>,
    from: u64,
}

/// In order of place.
#[derive(Default)]
pub(super) struct Repeats(Vec<Repeat>);

impl Repeats {
    /// Looks only within `changed`, whose ranges are in order and do not touch.
    pub fn find(model: &dyn ModelSource, changed: &[Range<u64>], hints: &[Hint]) -> io::Result<Self> {
        let barred = low_rank_places(hints);
        let (mut repeats, mut first_seen) = (Self::default(), HashMap::new());
        for (_, file) in places(model.files()) {
            for part in changed {
                for_each_piece(model, part.start.max(file.start)..part.end.min(file.end), |start, piece| {
                    let next_barred = barred.get(barred.partition_point(|place| place.end <= start));
                    if next_barred.is_some_and(|place| place.start < start + piece.len() as u64) {
                        return;
                    }
                    let from = *first_seen.entry(Hash::of(piece).0).or_insert(start);
                    if from != start {
                        repeats.push(start..start + piece.len() as u64, from);
                    }
                })?;
            }
        }
        Ok(repeats)
    }

    fn push(&mut self, range: Range<u64>, from: u64) {
        match self.0.last_mut() {
            Some(last)
                if last.range.end == range.start && last.from + (range.start - last.range.start) == from =>
            {
                last.range.end = range.end;
            }
            _ => self.0.push(Repeat { range, from }),
        }
    }

    /// The steps for `block`, with a repeat wherever `plain` would do more than copy from the base.
    pub fn improve(&self, block: Range<u64>, plain: &[Step]) -> Vec<Step> {
        let from_here = &self.0[self.0.partition_point(|repeat| repeat.range.end <= block.start)..];
        let (mut steps, mut covered) = (Vec::new(), 0);
        for Repeat { range, from } in from_here.iter().take_while(|repeat| repeat.range.start < block.end) {
            let start = range.start.max(block.start);
            let within = (start - block.start) as usize..(range.end.min(block.end) - block.start) as usize;
            if within.len() >= MIN_REPEAT
                && !matches!(excerpt(plain, within.clone())[..], [Step::Copy { .. }])
            {
                steps.extend(excerpt(plain, covered..within.start));
                steps.push(Step::Repeat { from: from + (start - range.start), len: within.len() as u32 });
                covered = within.end;
            }
        }
        steps.extend(excerpt(plain, covered..(block.end - block.start) as usize));
        steps
    }
}

/// The places of the tensors that have factors, and of those factors, in order.
fn low_rank_places(hints: &[Hint]) -> Vec<Range<u64>> {
    let both = |hint: &Hint| {
        let view = hint.derived?.view;
        Some([hint.range.clone(), view.low_rank?.place(view.new)])
    };
    let mut places: Vec<_> = hints.iter().filter_map(both).flatten().collect();
    places.sort_by_key(|place| place.start);
    places
}

fn for_each_piece(
    model: &dyn ModelSource,
    mut rest: Range<u64>,
    mut visit: impl FnMut(u64, &[u8]),
) -> io::Result<()> {
    let (least, usual, most) = PIECE_SIZES;
    while !rest.is_empty() {
        let end = rest.end.min(rest.start + BLOCK_SIZE as u64);
        let bytes = model.read(rest.start..end)?;
        for piece in FastCDC::new(&bytes, least, usual, most) {
            // A piece that only the end of this reading cut short is read again with what follows it.
            if piece.offset + piece.length < bytes.len() || end == rest.end {
                visit(rest.start, &bytes[piece.offset..][..piece.length]);
                rest.start += piece.length as u64;
            }
        }
    }
    Ok(())
}
