//! Long runs of zeros or of NaN, which can be seen in a file of any format.
//!
//! A downloader that makes a file at its full size leaves zeros wherever it has not written yet.

use std::{io, ops::Range};

use driftnet_release::{BLOCK_SIZE, ModelSource, map_in_parallel};

use super::{File, Namesakes};
use crate::{format::Format, inspect::is_named_like_weights, reader::read_up_to};

/// Runs are measured in pieces of this many bytes.
const PIECE: usize = 64;
/// Padding and pruned rows are shorter than this.
const SHORTEST_ZEROS: u64 = 4096;
/// A run of zeros is a hole if it has this many bytes, or an eighth of its file, or ends its file.
const HOLE: u64 = 64 << 10;
/// The NaN that processors give, as one float of 32 bits or as two of 16.
const NANS: [u32; 8] =
    [0x7fc0_0000, 0xffc0_0000, 0x7fff_ffff, 0x7e00_7e00, 0xfe00_fe00, 0x7fc0_7fc0, 0xffc0_ffc0, 0x7fff_7fff];
const FEWEST_NAN_BYTES: u64 = 256;

/// What a file, or a block of one, has. Places are those in the model.
#[derive(Default)]
struct Runs {
    zeros: Vec<Range<u64>>,
    nan_bytes: u64,
}

pub(super) fn doubt(
    base: &dyn ModelSource,
    old: Option<&File>,
    new: &File,
    tensors: &[Namesakes],
) -> io::Result<Option<String>> {
    let runs = Runs::of(new)?;
    let is_hole = |run: &Range<u64>| len(run) >= HOLE.min(new.len() / 8) || run.end == new.place.end;
    let zeros = |run: &Range<u64>| {
        let (bytes, start) = (len(run), run.start - new.place.start);
        Some(format!("it has {bytes} zeros in a row from byte {start}, as an unfinished download leaves"))
    };
    if tensors.iter().any(|it| it.old.is_some()) {
        for run in &runs.zeros {
            if has_replaced_weights(base, tensors, run, is_hole(run))? {
                return Ok(zeros(run));
            }
        }
        return Ok(None);
    }
    let has_nan = tensors.is_empty() && runs.nan_bytes >= FEWEST_NAN_BYTES;
    let hole = runs.zeros.iter().filter(|run| is_hole(run)).max_by_key(|run| len(run));
    let Some(old) = old else {
        // With nothing to compare it with, only the plainest cases count.
        let holds_weights = is_named_like_weights(new.path) || Format::of(new.model, &new.place)?.is_some();
        let is_unfinished = |run: &&Range<u64>| run.end == new.place.end && len(run) >= new.len() / 4;
        let is_one_array = Format::of(new.model, &new.place)? == Some(Format::Npy);
        return Ok(match runs.zeros.last().filter(is_unfinished) {
            Some(run) if holds_weights && !is_one_array => zeros(run),
            _ => (holds_weights && has_nan && runs.nan_bytes >= new.len() / 8).then(|| runs.about_nan()),
        });
    };
    if !has_nan && hole.is_none() {
        return Ok(None);
    }
    let had = Runs::of(old)?;
    // What the base had, for a file of the new size.
    let scaled = |bytes: u64| (bytes as f64 * (new.len() as f64 / old.len().max(1) as f64).max(1.0)) as u64;
    if has_nan && runs.nan_bytes > 2 * scaled(had.nan_bytes) {
        return Ok(Some(runs.about_nan()));
    }
    let [now, then] = [&runs, &had].map(|runs| runs.zeros.iter().map(len).sum::<u64>());
    let last = runs.zeros.last().filter(|run| run.end == new.place.end);
    let ended_so = had.zeros.last().is_some_and(|run| run.end == old.place.end);
    let has_more = now >= scaled(then) + scaled(then) / 4 + HOLE.min(new.len() / 8);
    Ok(hole.filter(|_| has_more).or(last.filter(|_| !ended_so)).and_then(zeros))
}

/// Whether the base has weights where this run lies. A new tensor may begin as zeros, and so may new rows of an old one.
fn has_replaced_weights(
    base: &dyn ModelSource,
    tensors: &[Namesakes],
    run: &Range<u64>,
    is_hole: bool,
) -> io::Result<bool> {
    let first = tensors.partition_point(|it| it.new.range.end <= run.start);
    for Namesakes { new, old } in tensors[first..].iter().take_while(|it| it.new.range.start < run.end) {
        let part = run.start.max(new.range.start)..run.end.min(new.range.end);
        let is_whole = len(&part) + 2 * PIECE as u64 > new.size() && new.size() >= SHORTEST_ZEROS;
        let Some(old) = old.filter(|_| is_hole || is_whole) else { continue };
        let at = |place: u64| {
            (place - new.range.start) / new.kind.width.bytes() as u64 * old.kind.width.bytes() as u64
        };
        let was = read_up_to(base, &old.range, at(part.start), (at(part.end) - at(part.start)).min(HOLE))?;
        if 4 * was.iter().filter(|&&byte| byte != 0).count() > was.len().max(16 * PIECE) {
            return Ok(true);
        }
    }
    Ok(false)
}

impl Runs {
    fn of(file: &File) -> io::Result<Self> {
        let (mut all, blocks) = (Self::default(), file.place.clone().step_by(BLOCK_SIZE));
        let read = |start: u64| {
            let bytes = file.model.read(start..file.place.end.min(start + BLOCK_SIZE as u64))?;
            io::Result::Ok(Self::in_block(&bytes, start))
        };
        for block in map_in_parallel(blocks, read) {
            let block = block?;
            all.nan_bytes += block.nan_bytes;
            block.zeros.into_iter().for_each(|run| all.add_zeros(run));
        }
        all.zeros.retain(|run| len(run) >= SHORTEST_ZEROS);
        Ok(all)
    }

    fn in_block(bytes: &[u8], start: u64) -> Self {
        let mut runs = Self::default();
        for (piece, start) in bytes.chunks(PIECE).zip((start..).step_by(PIECE)) {
            let Some((word, rest)) = piece.split_first_chunk::<4>() else {
                piece
                    .iter()
                    .all(|&byte| byte == 0)
                    .then(|| runs.add_zeros(start..start + piece.len() as u64));
                continue;
            };
            if rest.first().is_some_and(|it| *it != word[0]) || !piece.starts_with(rest) {
                continue;
            }
            // The floats may begin at any byte.
            let word = u32::from_le_bytes(*word);
            if word == 0 {
                runs.add_zeros(start..start + piece.len() as u64);
            } else if [0, 8, 16, 24].iter().any(|&bits| NANS.contains(&word.rotate_left(bits))) {
                runs.nan_bytes += piece.len() as u64;
            }
        }
        runs
    }

    fn add_zeros(&mut self, run: Range<u64>) {
        let is_first = self.zeros.len() == 1;
        match self.zeros.last_mut() {
            Some(last) if last.end == run.start => last.end = run.end,
            // A short run is of no use, unless it may go on from the block before.
            Some(last) if len(last) < SHORTEST_ZEROS && !is_first => *last = run,
            _ => self.zeros.push(run),
        }
    }

    fn about_nan(&self) -> String {
        format!("{} of its bytes read as runs of NaN", self.nan_bytes)
    }
}

fn len(run: &Range<u64>) -> u64 {
    run.end - run.start
}
