//! A symbol's number follows the clock, so one that the disk brings late is never sent. A boat that then planned another
//! chunk would be late with that one too, and so on for ever. So after a turn that mostly waited for a chunk, it plans
//! only that one, and stays out of the elections until it has been read.

use driftnet_base::{BitSet, ChunkId, StreamId};

use crate::Context;

/// The boat keeps to the chunk until it has sent this many times the symbols that decode it, unless nobody needs it any
/// more.
const COPIES: u32 = 2;

#[derive(Default)]
pub(super) struct SlowDisk {
    /// The chunk to keep to, and for how many more symbols.
    kept: Option<(ChunkId, u32)>,
}

/// How a turn has gone so far.
#[derive(Default)]
pub(super) struct Tally {
    pub sent: u32,
    /// The slots that went by because their symbols were not ready, and the first chunk that was waited for.
    pub missed: u32,
    pub awaited: Option<ChunkId>,
}

impl SlowDisk {
    pub fn end_turn(&mut self, cx: &Context, Tally { sent, missed, awaited }: Tally) {
        let begin = |chunk| Some((chunk, COPIES * u32::from(cx.chunks.code(chunk)?.needed)));
        self.kept = match self.kept {
            Some((chunk, left)) => left.checked_sub(sent.max(1)).map(|left| (chunk, left)),
            None => awaited.filter(|_| missed > sent).and_then(begin),
        };
    }

    pub fn keeps_to_a_chunk(&self) -> bool {
        self.kept.is_some()
    }

    pub fn let_go(&mut self) {
        self.kept = None;
    }

    /// Which of the chunks that this boat will `have` of a stream it may plan.
    pub fn allows(&self, stream: StreamId, have: &BitSet) -> BitSet {
        match self.kept {
            Some((chunk, _)) => have.iter().filter(|&number| stream.chunk(number) == chunk).collect(),
            None => have.clone(),
        }
    }
}
