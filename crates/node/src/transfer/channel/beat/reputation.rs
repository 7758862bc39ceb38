//! What a neighbour's word is worth, going by what came of it: whether it gains the chunks that it is sent, and
//! whether it sends in the rounds that it wins.
//!
//! Invariant: anyone can speak in its name, so no one ballot changes the verdict, and deeds always restore it.

/// A boat is slow once it has been sent this many chunks without completing one, and seems greedy after this many.
const SLOW_AFTER: f64 = 3.0;
const GREEDY_AFTER: f64 = 4.5;
/// In a crowd each sender would have to find that out for itself. So it is slow too once we have gained this many.
const LEFT_BEHIND: u8 = 6;
/// A polluter can make an honest boat seem so. So a greedy boat is only passed over for a while: a round for the
/// first chunk too many, and this many times as long for each further one.
const BACKOFF: f64 = 1.7;
const LONGEST_REST: f64 = 100.0;
/// A boat foretells where a round will leave it, so what it lacks can seem to grow by this many chunks.
const SETBACK: usize = 1;
/// A winner may have withdrawn unheard, or been jammed. After more wasted rounds than this, its claims are ignored.
const EXCUSED: f64 = 1.0;
/// This much of one is forgotten in each round, in case it is never heard to send.
const FORGOTTEN: f64 = 0.01;

#[derive(Default)]
pub(super) struct Reputation {
    /// The chunks that it last said it lacks, and the fewest that it has said twice running.
    said: Option<usize>,
    least: Option<usize>,
    /// Chunks that it has been sent since then.
    wasted: f64,
    /// Chunks that this boat has gained since then.
    overtaken: u8,
    /// Rounds for which it is passed over.
    rest: f64,
    /// Rounds that it has won since it was last heard to use one.
    no_shows: f64,
}

impl Reputation {
    pub fn says_it_lacks(&mut self, chunks: usize) {
        let Some(lacks) = self.said.replace(chunks).map(|before| before.max(chunks)) else { return };
        if self.least.is_none_or(|least| lacks < least) {
            (self.least, self.wasted, self.overtaken, self.rest) = (Some(lacks), 0.0, 0, 0.0);
        }
    }

    /// The most chunks that it can be believed to lack.
    pub fn most_lacked(&self) -> f64 {
        self.least.map_or(f64::MAX, |least| (least + SETBACK) as f64)
    }

    pub fn was_sent(&mut self, chunks: f64) {
        self.wasted += chunks;
        if self.wasted > GREEDY_AFTER {
            self.rest = (self.rest + chunks * BACKOFF.powf(self.wasted - GREEDY_AFTER).min(LONGEST_REST))
                .min(LONGEST_REST);
        }
    }

    pub fn was_overtaken(&mut self) {
        self.overtaken = self.overtaken.saturating_add(1);
    }

    pub fn is_slow(&self) -> bool {
        self.wasted > SLOW_AFTER || self.overtaken > LEFT_BEHIND
    }

    pub fn is_greedy(&self) -> bool {
        self.rest > 0.0
    }

    /// Whether its bids and claims count. An honest boat goes on sending when it wins, and so gets its say back.
    pub fn has_a_say(&self) -> bool {
        self.no_shows <= EXCUSED
    }

    pub fn used_a_round(&mut self) {
        self.no_shows = 0.0;
    }

    pub fn wasted_a_round(&mut self) {
        self.no_shows += 1.0;
    }

    pub fn end_round(&mut self) {
        self.rest = (self.rest - 1.0).max(0.0);
        self.no_shows = (self.no_shows - FORGOTTEN).max(0.0);
    }
}
