//! How a delta is cut into chunks.

use driftnet_base::Radio;
use driftnet_release::{Cut, Layout, SYMBOL_SIZE};

/// The cut that suits this radio, and a fleet that is so many `hops` deep.
pub fn cut(radio: &Radio, hops: u8, delta_len: u64) -> Cut {
    let symbols = delta_len.div_ceil(SYMBOL_SIZE as u64).max(1);
    let (per_chunk, expansion) = driftnet_transfer::chunk_shape(radio, hops, symbols);
    let chunks = symbols.div_ceil(per_chunk).min(Layout::MAX_CHUNKS);
    // The chunks are even to the byte, so that the last has the same code as the rest and can be XORed with them.
    Cut { chunk_size: delta_len.max(1).div_ceil(chunks) as u32, expansion }
}
