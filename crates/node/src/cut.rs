//! How a delta is cut into chunks.

use driftnet_base::RadioKind;
use driftnet_release::{Cut, SYMBOL_SIZE};

/// Symbols in a chunk, for each root of the symbols in the delta: 46 and 760 for 45 MB.
const LINKS_CHUNK: f64 = 0.26;
const CHANNEL_CHUNK: f64 = 4.3;
const FEWEST_SYMBOLS: f64 = 32.0;
/// On links a small delta has this many chunks, if they can be half that size: its time is nearly all hops.
const LINKS_FEWEST_CHUNKS: f64 = 40.0;
/// An election spans about this many frames, and so a round is never shorter.
const CHANNEL_FEWEST_SYMBOLS: f64 = 100.0;
const MOST_SYMBOLS: f64 = 1024.0;

/// How to cut a delta for this radio. A hop waits for a whole chunk, and each chunk has a fixed cost,
/// so the best number of chunks grows with the root of the size.
pub fn cut(radio: RadioKind, delta_len: u64) -> Cut {
    let symbols = delta_len.div_ceil(SYMBOL_SIZE as u64).max(1);
    let small = (symbols as f64 / LINKS_FEWEST_CHUNKS).clamp(FEWEST_SYMBOLS / 2.0, FEWEST_SYMBOLS);
    let (per_root, fewest, expansion) = match radio {
        RadioKind::Links => (LINKS_CHUNK, small, 4),
        RadioKind::Channel => (CHANNEL_CHUNK, CHANNEL_FEWEST_SYMBOLS, 8),
    };
    let per_chunk = ((symbols as f64).sqrt() * per_root).clamp(fewest, MOST_SYMBOLS) as u64;
    // Even to the byte, so that the last chunk has the same code as the rest and can be blended with them.
    Cut { chunk_size: delta_len.max(1).div_ceil(symbols.div_ceil(per_chunk)) as u32, expansion }
}
