//! Takes over a schedule, with beacons that are made up with care: they agree with each other, and with the clock.
//!
//! The attacker settles on one lie and keeps to it. The lie may be far outside what any boat would accept, or just inside.

use driftnet_node::{
    Time,
    transfer::tdma::{self, Beacon, Claim, Gap, Params, Schedule},
    wire::{Fraction, Message},
};
use driftnet_release::BoatId;
use rand::{RngExt, seq::IndexedRandom};

use crate::seed::Dice;

/// What each figure of the true schedule may be multiplied by.
const FACTORS: [f64; 7] = [0.0, 0.55, 1.0, 1.0, 1.9, 2.7, 1000.0];
/// In microseconds: how much older the false schedule is than the true one, and how long a lease it asks for.
const HEAD_STARTS: [u64; 4] = [0, 0, 30_000_000, (1 << 40) - 200_000_000];
const LEASES: [u64; 3] = [79_000_000, 79_000_000, 1 << 39];

pub(super) struct Usurper {
    factors: [f64; 4],
    head_start: u64,
    lease: u64,
    /// The first beacon that described a schedule, and when it was heard.
    model: Option<(Time, Beacon)>,
}

impl Usurper {
    pub fn new(dice: &mut Dice) -> Self {
        let (head_start, lease) =
            (HEAD_STARTS[dice.random_range(..4usize)], LEASES[dice.random_range(..3usize)]);
        let factors = [(); 4].map(|()| *FACTORS.choose(dice).expect("there are some"));
        Self { factors, head_start, lease, model: None }
    }

    pub fn hear(&mut self, now: Time, message: &Message) {
        if let Some(tdma::Message::Beacon(beacon)) = message.decode()
            && beacon.schedule.is_some()
        {
            self.model.get_or_insert((now, (**beacon).clone()));
        }
    }

    pub fn lie(&self, now: Time, own: BoatId) -> Option<Message> {
        let (heard_at, model) = self.model.as_ref()?;
        let true_schedule = model.schedule?;
        let since = (now - *heard_at).as_micros() as u64;
        let clock = model.sent_at() + u64::from(true_schedule.latency) + since + self.head_start;
        let times = |figure: u32, which: usize| (f64::from(figure) * self.factors[which]) as u32;
        let params = Params {
            frame_time: times(true_schedule.params.frame_time, 0),
            frames: times(true_schedule.params.frames.into(), 1).try_into().unwrap_or(u16::MAX),
            delay: times(true_schedule.params.delay, 2),
            ..true_schedule.params
        };
        let schedule = Schedule {
            coordinator: if self.head_start > 0 { own } else { true_schedule.coordinator },
            latency: times(true_schedule.latency, 3),
            // Rounded to five seconds, so that several beacons agree on it.
            expires: (clock + self.lease) / 5_000_000 * 5_000_000,
            params,
            // A change that never comes, so that the coordinator cannot announce one of its own.
            next: Some(Params { from: 1 << 52, ..params }),
            ..true_schedule
        };
        Some(
            tdma::Message::Beacon(Box::new(Beacon {
                tag: schedule.tag(),
                clock: clock / Beacon::TICK,
                ttl: 2,
                worst_delivery: Fraction::ZERO,
                own: Claim::default(),
                gap: Some(Gap { is_in_metres: true, width: u32::MAX }),
                schedule: Some(schedule),
                ..model.clone()
            }))
            .into(),
        )
    }
}
