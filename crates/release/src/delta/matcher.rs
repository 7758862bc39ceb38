//! Finds where a new block's bytes are in the base.
//!
//! A match is a guess at a shift (base offset minus new offset), grown byte by byte in both directions.
//! The guesses are the last shift that worked, no shift, and anchors: cut points that depend only on the
//! bytes around them, so that they are found again wherever those bytes have moved.

use std::{collections::HashMap, io, ops::Range};

use bytes::Bytes;
use fastcdc::v2020::FastCDC;

use super::recipe::Step;
use crate::ModelSource;

/// Least, usual and most bytes between anchors. A 600 MB base has about 250,000 anchors.
const ANCHOR_GAPS: (usize, usize, usize) = (512, 2048, 16384);

/// A copy and the literal step after it cost up to 14 bytes, and short repeats are zstd's work.
/// Guesses are tried this far apart, so no match that one of them would find is stepped over.
pub(super) const MIN_MATCH: usize = 32;

/// The base is read in pages, so that a wrong guess costs little. A guess.
const PAGE_SIZE: u64 = 16 << 10;
const CACHED_PAGES: usize = 256;

pub(super) struct Matcher<'a> {
    base: &'a dyn ModelSource,
    base_size: u64,
    /// Where each anchor first occurs in the base. Only ever looked up, so its order does not matter.
    anchors: HashMap<u64, u64>,
    pages: Vec<Option<(u64, Bytes)>>,
    last_shift: i64,
}

impl<'a> Matcher<'a> {
    pub fn new(base: &'a dyn ModelSource) -> Self {
        let pages = vec![None; CACHED_PAGES];
        Self { base, base_size: base.size(), anchors: HashMap::new(), pages, last_shift: 0 }
    }

    /// Notes the anchors in a block of the base that begins at `start`.
    pub fn learn(&mut self, start: u64, block: &[u8]) {
        for (at, anchor) in anchors(block) {
            self.anchors.entry(anchor).or_insert(start + at as u64);
        }
    }

    /// Steps that make a block of the new model that begins at `start`.
    pub fn steps(&mut self, start: u64, block: &[u8]) -> io::Result<Vec<Step>> {
        let mut anchors = anchors(block).peekable();
        let (mut steps, mut covered, mut at) = (Vec::new(), 0, 0);
        while at < block.len() {
            let passed = std::iter::from_fn(|| anchors.next_if(|(cut, _)| *cut <= at)).last();
            let anchored = passed.and_then(|(cut, anchor)| {
                Some(*self.anchors.get(&anchor)? as i64 - (start + cut as u64) as i64)
            });
            let mut best = (at..at, 0);
            for shift in [Some(self.last_shift), Some(0), anchored].into_iter().flatten() {
                let found = self.grow(block, covered, at, start as i64 + shift)?;
                if found.len() > best.0.len() {
                    best = (found, shift);
                }
            }
            let (found, shift) = best;
            if found.len() < MIN_MATCH {
                at += MIN_MATCH;
                continue;
            }
            steps.extend(literal(covered..found.start));
            let from = (start + found.start as u64).wrapping_add_signed(shift);
            steps.push(Step::Copy { from, len: found.len() as u32 });
            (covered, at, self.last_shift) = (found.end, found.end, shift);
        }
        steps.extend(literal(covered..block.len()));
        Ok(steps)
    }

    /// The stretch of `block[floor..]` around `at` that equals the base, if `block` lay at `origin` there.
    fn grow(&mut self, block: &[u8], floor: usize, at: usize, origin: i64) -> io::Result<Range<usize>> {
        let mut found = at..at;
        while let Some((page, within)) = self.page(origin + found.end as i64)? {
            let same = common(block[found.end..].iter(), page[within..].iter());
            found.end += same;
            if within + same < page.len() {
                break;
            }
        }
        while let Some((page, within)) = self.page(origin + found.start as i64 - 1)? {
            let same = common(block[floor..found.start].iter().rev(), page[..=within].iter().rev());
            found.start -= same;
            if same <= within {
                break;
            }
        }
        Ok(found)
    }

    /// The page that holds this byte of the base, and its place there. `None` outside the base.
    fn page(&mut self, offset: i64) -> io::Result<Option<(&[u8], usize)>> {
        let Some(offset) = u64::try_from(offset).ok().filter(|offset| *offset < self.base_size) else {
            return Ok(None);
        };
        let start = offset - offset % PAGE_SIZE;
        let slot = &mut self.pages[(offset / PAGE_SIZE) as usize % CACHED_PAGES];
        if slot.as_ref().is_none_or(|(cached, _)| *cached != start) {
            *slot = Some((start, self.base.read(start..self.base_size.min(start + PAGE_SIZE))?));
        }
        Ok(slot.as_ref().map(|(_, page)| (&page[..], (offset - start) as usize)))
    }
}

/// Each cut point in `block`, with the rolling hash of the bytes before it.
fn anchors(block: &[u8]) -> impl Iterator<Item = (usize, u64)> + '_ {
    let (least, usual, most) = ANCHOR_GAPS;
    FastCDC::new(block, least, usual, most).map(|piece| (piece.offset + piece.length, piece.hash))
}

fn literal(range: Range<usize>) -> Option<Step> {
    (!range.is_empty()).then(|| Step::Literal { len: range.len() as u32 })
}

fn common<'b>(ours: impl Iterator<Item = &'b u8>, theirs: impl Iterator<Item = &'b u8>) -> usize {
    ours.zip(theirs).take_while(|(ours, theirs)| ours == theirs).count()
}
