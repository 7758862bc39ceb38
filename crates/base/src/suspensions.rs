//! The times for which the computer was suspended. [`Time`] stands still in those.
//!
//! That suits a soak, a hold and the verdict, which count only the time in which a station could act. But an age that is shown
//! must count them, or old news would pass for fresh.

use std::{collections::VecDeque, time::Duration};

use crate::Time;

const MOST_KEPT: usize = 64;

/// When each was noticed and how long it lasted, oldest first.
#[derive(Default)]
pub struct Suspensions(VecDeque<(Time, Duration)>);

impl Suspensions {
    /// The oldest is added to the next if there is no room, so an age can come out too long, but never too short.
    pub fn note(&mut self, now: Time, length: Duration) {
        self.0.push_back((now, length));
        if self.0.len() > MOST_KEPT
            && let Some((_, oldest)) = self.0.pop_front()
        {
            self.0[0].1 += oldest;
        }
    }

    /// How long ago something truly was, that was this long ago by the station's own clock.
    pub fn true_age(&self, now: Time, age: Duration) -> Duration {
        age + self.0.iter().filter(|(at, _)| now - *at < age).map(|&(_, length)| length).sum::<Duration>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::seconds;

    #[test]
    fn an_age_counts_every_suspension_since_however_many_there_were() {
        let mut suspensions = Suspensions::default();
        (1..=100).for_each(|at| suspensions.note(Time(0) + seconds(at), seconds(1000)));
        let age = |age| suspensions.true_age(Time(0) + seconds(110), seconds(age)).as_secs();
        assert_eq!([10, 11, 50, 110].map(age), [10, 1011, 40_050, 100_110]);
        assert!(age(100) >= 90_100);
    }
}
