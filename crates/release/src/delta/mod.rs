//! A delta makes one model from another, a block at a time, in a few MB of memory.
//!
//! A delta is `format ‖ head length ‖ head ‖ recipes`. The head says how the new index differs from the base's,
//! and each block that changed has a recipe. The publisher may find recipes in any way it likes: boats only
//! follow them, and check each block against the index.

mod codes;
mod grid;
mod literals;
mod low_rank;
mod matcher;
mod numbers;
mod pack;
mod patch;
mod precision;
mod recipe;
mod repeats;
mod varints;
mod view;

use serde::{Deserialize, Serialize};

pub use codes::coded_len;
pub use grid::Grid;
pub use low_rank::LowRank;
pub use numbers::{Derived, Hint};
pub use pack::{Outline, Packed, delta_len, pack, write_recipes};
pub use patch::Patch;
pub use precision::Precision;
pub use varints::widen;
pub use view::{Element, View};

use crate::{Hash, bounded::AtMost, index::FileList, manifest::MAX_CHUNKS};

const FORMAT: u8 = 1;

/// The format byte, and the head's length in four bytes, least significant first.
const PREFIX_SIZE: u64 = 5;

/// Room for the largest index, with a recipe's length beside each hash.
const MAX_HEAD_SIZE: u32 = 3 << 20;

#[derive(Serialize, Deserialize)]
struct Head {
    /// `None` when they are the base's.
    files: Option<FileList>,
    /// `None` for a block that is the base's block of the same number. That costs one byte.
    blocks: AtMost<Option<Changed>, { MAX_CHUNKS as usize }>,
}

#[derive(Serialize, Deserialize)]
struct Changed {
    hash: Hash,
    recipe_len: u32,
}
