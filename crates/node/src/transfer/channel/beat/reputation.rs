//! Whether a neighbour's bids and claims count, going by whether it sends in the rounds that it wins.
//!
//! Invariant: being heard to send restores its say, and an honest boat goes on sending when it wins. Nothing else
//! does, or in a crowd some neighbour would always have just forgiven a liar, and would echo its claims to the rest.

/// Neighbours gain their chunks together, so one that is met with this many more than we have is doubted.
const FAR_AHEAD: f64 = 4.0;
/// A winner may have withdrawn unheard, or been jammed. So this many wasted rounds are excused, unless it is doubted.
const EXCUSED: f64 = 1.0;
/// A round that another boat filled counts for this much of one, since it may have given way. A guess.
const GAVE_WAY: f64 = 0.4;
/// This much of one is forgotten in each round, so that rare mishaps do not add up.
const FORGOTTEN: f64 = 0.01;

#[derive(Default)]
pub(super) struct Reputation {
    /// Rounds that it has won since it was last heard to use one.
    no_shows: f64,
    has_sent: bool,
    boasts: bool,
}

impl Reputation {
    pub fn was_met(&mut self, chunks_ahead: f64) {
        self.boasts |= chunks_ahead > FAR_AHEAD;
    }

    /// A doubted boat is given its chance only when the air `is_idle`, so that there is no round to lose.
    pub fn has_a_say(&self, is_idle: bool) -> bool {
        match self.boasts && !self.has_sent {
            true => is_idle && self.no_shows == 0.0,
            false => self.no_shows <= EXCUSED,
        }
    }

    pub fn used_a_round(&mut self) {
        (self.no_shows, self.has_sent) = (0.0, true);
    }

    pub fn wasted_a_round(&mut self) {
        self.no_shows += 1.0;
    }

    pub fn left_a_round_to_another(&mut self) {
        self.no_shows += GAVE_WAY;
    }

    pub fn end_round(&mut self) {
        if self.has_a_say(true) {
            self.no_shows = (self.no_shows - FORGOTTEN).max(0.0);
        }
    }
}
