//! Whether a name belongs to a boat in range. Altered frames bear names that seldom come again, and replayed ones
//! those of the replayer's neighbours. Counting them would thin out the ballots, and mislead everyone about who
//! hears whom. A boat that is really here keeps sending ballots that are in time.

/// Points for a ballot that is in time, against one that is not, and against each round in which one was due.
const IN_TIME: i8 = 5;
const REPLAYED: i8 = 2;
const ROUND: i8 = 1;
/// So it takes two ballots to come back, and two dozen rounds of bad luck to be dropped.
const LEAST: i8 = -IN_TIME;
const MOST: i8 = 24;
/// For each boat when a beat begins.
const BENEFIT_OF_DOUBT: i8 = 7;

/// What a frame shows of when it was sent.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Dating {
    InTime,
    Replayed,
    /// It is no ballot of our beat, though every neighbour should be sending those.
    Missing,
    Unknown,
}

#[derive(Clone, Copy)]
pub(super) struct Presence(i8);

impl Default for Presence {
    fn default() -> Self {
        Self(LEAST)
    }
}

impl Presence {
    pub fn is_here(self) -> bool {
        self.0 > 0
    }

    pub fn heard(&mut self, dating: Dating) {
        self.add(match dating {
            Dating::InTime => IN_TIME,
            Dating::Replayed => -REPLAYED,
            Dating::Unknown if !self.is_here() => IN_TIME,
            Dating::Unknown | Dating::Missing => 0,
        });
    }

    pub fn begin_beat(&mut self) {
        self.0 = self.0.max(BENEFIT_OF_DOUBT);
    }

    pub fn end_round(&mut self) {
        self.add(-ROUND);
    }

    fn add(&mut self, points: i8) {
        self.0 = (self.0 + points).clamp(LEAST, MOST);
    }
}
