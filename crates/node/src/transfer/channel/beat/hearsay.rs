//! A new beat or tempo spreads through the whole fleet, so one ballot is not enough to believe it. It takes two
//! that agree on it and on the time. That stops altered and replayed ballots, though not one made up with care.

use driftnet_base::Recent;

use crate::{
    Time,
    wire::{Ballot, Beat},
};

const KEPT: usize = 8;

/// Beats that have been described, each with its clock less ours.
#[derive(Default)]
pub(super) struct Hearsay(Recent<(Beat, i64), KEPT>);

impl Hearsay {
    pub fn confirms(&mut self, now: Time, beat: Beat, ballot: &Ballot) -> bool {
        let offset = ballot.sent_at().wrapping_sub(now.0) as i64;
        let agrees =
            |&(other, then): &(Beat, i64)| other == beat && then.abs_diff(offset) <= beat.tempo.delay.into();
        let confirmed = ballot.tag == beat.tag() && self.0.iter().any(agrees);
        self.0.push((beat, offset));
        confirmed
    }
}
