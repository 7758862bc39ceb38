//! Notices that a schedule brings this boat its chunks far more slowly than it should. The fleet then turns
//! [wary](crate::Context::is_wary).
//!
//! The check goes only by verified chunks and the boat's own clock, so a liar can avoid it only by doing little harm. Very bad
//! air fails it too, which costs a few percent.

use std::time::Duration;

use driftnet_base::{StreamId, Time};

use crate::{Context, Restraint};

// All waits here are in units of one chunk's airtime.

/// The wait for the first chunk.
const FIRST_CHUNK: f64 = 16.0;
/// What each hop from shore adds to that wait.
const EACH_HOP: f64 = 2.0;
/// A boat that has heard no symbol cannot know that the radios are slow. Short spells leave time for that, and gated ones need this factor.
const UNTIMED_RADIO: f64 = 2.0;
/// What each chunk earns. In peace one comes every 4 to 5.
const EACH_CHUNK: f64 = 6.5;
/// A boat that gets ahead can save up this much.
const MAX_SAVED: f64 = 30.0;

#[derive(Default)]
pub(super) struct PaceCheck {
    account: Option<Account>,
    reviewed_at: Time,
}

struct Account {
    stream: StreamId,
    lacking: usize,
    /// How much longer the next chunk may take.
    credit: f64,
}

impl PaceCheck {
    /// Call about once a second, with the host of this boat's schedule and the airtime of one of its chunks. Time outside any
    /// schedule does not count, so a boat that was only cut off suspects nothing. Returns whether the pace is too slow.
    pub fn review(&mut self, cx: &Context, host: Option<(StreamId, Duration)>) -> bool {
        let elapsed = cx.now - std::mem::replace(&mut self.reviewed_at, cx.now);
        // After a pause the first chunks are as slow to come as at the start.
        self.account
            .take_if(|it| cx.restraint == Some(Restraint::Pause) && cx.chunks.asked_for(it.stream).is_none());
        let Some((stream, airtime)) = host else { return false };
        let Some(lacking) = cx.chunks.asked_for(stream).map(|chunks| chunks.len()) else { return false };
        let airtime = airtime.mul_f64(cx.patience());
        let for_the_rate = if cx.spells.is_some_and(|it| it.are_gated) { UNTIMED_RADIO } else { 1.0 };
        let first_wait = (FIRST_CHUNK + EACH_HOP * f64::from(cx.neighbours.hops())) * for_the_rate;
        let credit = self.account.take().filter(|it| it.stream == stream).map_or(first_wait, |account| {
            let left = account.credit - elapsed.div_duration_f64(airtime);
            let earned = EACH_CHUNK * account.lacking.saturating_sub(lacking) as f64;
            (left + earned).min(MAX_SAVED.max(left))
        });
        self.account = Some(Account { stream, lacking, credit: credit.max(0.0) });
        credit < 0.0
    }
}

#[cfg(test)]
mod tests {
    use driftnet_base::{BoatId, MAX_DATAGRAM, seconds};

    use super::*;
    use crate::tdma::testing::{BesideTheFirst, RADIO, SCHEDULE, World};

    /// The second at which a boat beside shore suspects a liar, if a chunk of one second's airtime comes so often.
    fn suspects_at(chunk_every: u64, is_in_schedule: impl Fn(u64) -> bool) -> Option<u64> {
        let (mut world, mut check) = (World::new(1), PaceCheck::default());
        world.neighbours.greeted(world.now, BoatId::SHORE, 0);
        world.neighbours.set_hops(BoatId::SHORE, 0);
        (0..10 * chunk_every).find(|&second| {
            world.now = Time(0) + seconds(second);
            (0..second / chunk_every).for_each(|chunk| world.delta.want.remove(chunk as u16));
            check.review(&world.cx(), is_in_schedule(second).then_some((SCHEDULE.stream, seconds(1))))
        })
    }

    #[test]
    fn a_stall_and_a_slow_pace_are_suspect_and_the_usual_pace_is_not() {
        assert_eq!([100, 10, 5].map(|every| suspects_at(every, |_| true)), [Some(19), Some(38), None]);
    }

    #[test]
    fn a_quick_radio_waits_as_long_as_the_first_would() {
        let suspects_at = |bits_per_second| {
            let (mut world, mut check) = (World::new(BoatId::SHORE.0), PaceCheck::default());
            let chunks = BesideTheFirst(world.delta.clone());
            world.radio.bits_per_second = bits_per_second;
            let airtime = world.radio.airtime(MAX_DATAGRAM) * 500;
            (0..100).find(|&second| {
                world.now = Time(0) + seconds(second);
                check.review(&Context { chunks: &chunks, ..world.cx() }, Some((SCHEDULE.stream, airtime)))
            })
        };
        assert!(
            suspects_at(11_000_000)
                .zip(suspects_at(RADIO.bits_per_second))
                .is_some_and(|(a, b)| a.abs_diff(b) <= 1)
        );
    }

    #[test]
    fn time_outside_a_schedule_does_not_count_and_earns_nothing() {
        assert_eq!(suspects_at(1000, |second| !(10..510).contains(&second)), Some(519));
    }
}
