//! Whether a neighbour gains the chunks that it asks for. One that does not may be deaf or greedy, and either way its
//! lag must not rule the election.
//!
//! Invariant: no one ballot changes the verdict, and gaining chunks always clears it.

use super::neighbour::Scale;

/// A boat is slow once it has been sent this many chunks in vain, and seems greedy after this many.
const SLOW_AFTER: f64 = 3.0;
const GREEDY_AFTER: f64 = 4.5;
/// In a crowd the election would always find a sender that has yet to learn that. So a boat is slow too once we have
/// gained this many without it, whether or not we had met it.
const LEFT_BEHIND: f64 = 6.0;
/// Each chunk that it gains makes up for this many, by either count: the rounds that a chunk usually takes.
const CREDIT: f64 = 3.0;
/// A polluter can make an honest boat seem so. So a greedy boat is only passed over for a while: a round for the
/// first chunk too many, and this many times as long for each further one, up to a lease.
const BACKOFF: f64 = 1.7;
/// A boat foretells where a round will leave it, so what it lacks can seem to grow by this many chunks.
const SETBACK: usize = 1;

#[derive(Default)]
pub(super) struct Appetite {
    /// The chunks that it last said it lacks, and the fewest that it has said twice running.
    said: Option<usize>,
    least: Option<usize>,
    /// Chunks that it has been sent in vain.
    wasted: f64,
    /// What we lacked when it last kept up with us.
    level: f64,
    /// Rounds for which it is passed over.
    rest: f64,
    /// For how many rounds it has said that it lacks more than can be believed.
    rounds_behind: f64,
}

impl Appetite {
    pub fn is_new(&self) -> bool {
        self.least.is_none()
    }

    /// A boat that is busy with another stream says that it lacks nothing of this one, and has gained nothing by that.
    pub fn says_it_lacks(&mut self, chunks: usize, scale: &Scale) {
        if chunks == 0 {
            return;
        }
        let twice = self.said.replace(chunks).map(|before| before.max(chunks));
        match self.least.zip(twice) {
            None => (self.least, self.level) = (twice, scale.first_lack.min(twice.unwrap_or(chunks) as f64)),
            Some((least, lacks)) if lacks < least => {
                let credit = CREDIT * (least - lacks) as f64;
                self.level = (self.level - credit).max(scale.own_lack);
                self.wasted = (self.wasted.min(GREEDY_AFTER) - credit).max(0.0);
                (self.least, self.rest) = (Some(lacks), 0.0);
            }
            Some(_) => {}
        }
    }

    /// The most chunks that it can be believed to lack.
    pub fn most_lacked(&self) -> f64 {
        self.least.map_or(f64::MAX, |least| (least + SETBACK) as f64)
    }

    pub fn was_sent(&mut self, chunks: f64) {
        self.wasted += chunks;
        if self.wasted > GREEDY_AFTER {
            self.rest += chunks * BACKOFF.powf(self.wasted - GREEDY_AFTER);
        }
    }

    pub fn is_slow(&self, scale: &Scale) -> bool {
        self.wasted > SLOW_AFTER || self.level - scale.own_lack > LEFT_BEHIND
    }

    pub fn is_greedy(&self) -> bool {
        self.rest > 0.0
    }

    pub fn end_round(&mut self, scale: &Scale) {
        self.rest = (self.rest.min(scale.lease) - 1.0).max(0.0);
        // What we took for its least was said by somebody else, or it has lost chunks since.
        let is_behind = self.said.is_some_and(|said| said as f64 > self.most_lacked());
        self.rounds_behind = if is_behind { self.rounds_behind + 1.0 } else { 0.0 };
        if self.rounds_behind > scale.lease / 2.0 {
            *self = Self { least: self.said, level: scale.own_lack, ..Self::default() };
        }
    }
}
