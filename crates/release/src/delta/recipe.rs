//! How to make one block: steps that copy from the base or take the next literals, then the literals.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{BLOCK_SIZE, Math};

/// A block of literals, with room for steps, each of which saves more than it costs.
pub(super) const MAX_RECIPE_SIZE: u32 = BLOCK_SIZE as u32 + 1024;

/// See journal/06-deltas.md for what other levels cost and save.
const ZSTD_LEVEL: i32 = 9;

/// New kinds of step go at the end. A boat that does not know one fetches that block whole.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Step {
    Literal { len: u32 },
    Copy { from: u64, len: u32 },
}

#[derive(Serialize, Deserialize)]
enum Literals {
    Raw,
    Zstd,
}

/// The recipe that makes `block` by `steps`.
pub(super) fn write(block: &[u8], steps: &[Step]) -> Vec<u8> {
    let (mut raw, mut rest) = (Vec::new(), block);
    for step in steps {
        let (Step::Literal { len } | Step::Copy { len, .. }) = step;
        let bytes = rest.split_off(..*len as usize).expect("the steps cover the block");
        if let Step::Literal { .. } = step {
            raw.extend_from_slice(bytes);
        }
    }
    let squeezed = zstd::bulk::compress(&raw, ZSTD_LEVEL).expect("zstd sizes its own buffer");
    let (kind, literals) =
        if squeezed.len() < raw.len() { (Literals::Zstd, squeezed) } else { (Literals::Raw, raw) };
    let mut recipe = postcard::to_stdvec(&(steps, kind)).expect("a Vec always has room");
    recipe.extend(literals);
    recipe
}

/// `None` if the recipe is malformed, or `base` cannot give a range. Never makes more than a block.
pub(super) fn follow(
    recipe: &Bytes,
    base: impl Fn(Range<u64>) -> Option<Bytes>,
    math: &dyn Math,
) -> Option<Bytes> {
    let ((steps, kind), rest): ((Vec<Step>, _), _) = postcard::take_from_bytes(recipe).ok()?;
    let mut literals = match kind {
        Literals::Raw => recipe.slice_ref(rest),
        Literals::Zstd => math.decompress(&recipe.slice_ref(rest))?,
    };
    let mut room = BLOCK_SIZE;
    let pieces = steps.into_iter().map(|step| {
        let (Step::Literal { len } | Step::Copy { len, .. }) = step;
        let len = len as usize;
        room = room.checked_sub(len)?;
        match step {
            Step::Literal { .. } => (len <= literals.len()).then(|| literals.split_to(len)),
            Step::Copy { from, .. } => base(from..from.checked_add(len as u64)?),
        }
    });
    Some(math.join(&pieces.collect::<Option<Vec<_>>>()?))
}
