//! Judges peers that promise and do not deliver: one that wins a round and sends nothing, offers a chunk and never
//! sends it, or claims a route that brings nothing.
//!
//! Each broken promise adds strikes, and a kept one clears them. Anyone can break a promise in another's name, so
//! strikes always expire, and a caller must leave an honest peer some way to keep a promise.

use std::time::Duration;

use crate::{BoatId, Recent, Time};

/// Only the latest offenders are remembered.
const KEPT: usize = 128;

#[derive(Default)]
pub struct Promises(Recent<Offender, KEPT>);

struct Offender {
    boat: BoatId,
    strikes: f64,
    until: Time,
}

impl Promises {
    /// Adds `strikes` against the boat. All that it has are then remembered for `span`.
    pub fn broken(&mut self, now: Time, boat: BoatId, strikes: f64, span: Duration) {
        let strikes = self.strikes(now, boat) + strikes;
        self.kept(boat);
        self.0.push(Offender { boat, strikes, until: now + span });
    }

    pub fn kept(&mut self, boat: BoatId) {
        self.0.retain(|offender| offender.boat != boat);
    }

    pub fn strikes(&self, now: Time, boat: BoatId) -> f64 {
        let offender = self.0.iter().find(|offender| offender.boat == boat && now < offender.until);
        offender.map_or(0.0, |offender| offender.strikes)
    }

    pub fn is_clean(&self, now: Time, boat: BoatId) -> bool {
        self.strikes(now, boat) == 0.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::seconds;

    #[test]
    fn strikes_add_up_until_they_expire_or_a_promise_is_kept() {
        let (mut promises, [one, other]) = (Promises::default(), [BoatId(1), BoatId(2)]);
        for boat in [one, one, other] {
            promises.broken(Time(0), boat, 1.0, seconds(10));
        }
        promises.kept(other);
        assert_eq!((promises.strikes(Time(0), one), promises.strikes(Time(0), other)), (2.0, 0.0));
        assert!(promises.is_clean(Time(0) + seconds(10), one));
    }
}
