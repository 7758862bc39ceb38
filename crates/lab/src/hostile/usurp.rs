//! Takes over a beat, with ballots that are made up with care: they agree with each other, and with the clock.
//!
//! It settles on one lie and keeps to it. The lie may be far outside what any boat would accept, or just inside.

use driftnet_node::{
    Time,
    wire::{Ballot, Beat, Claim, Fraction, Lesson, Message, Tempo},
};
use driftnet_release::BoatId;
use rand::{RngExt, seq::IndexedRandom};

use crate::seed::Dice;

/// What each figure of the true beat may be multiplied by.
const FACTORS: [f64; 7] = [0.0, 0.55, 1.0, 1.0, 1.9, 2.7, 1000.0];
/// In microseconds: how much older the false beat is than the true one, and how long a lease it asks for.
const HEAD_STARTS: [u64; 4] = [0, 0, 30_000_000, (1 << 40) - 200_000_000];
const LEASES: [u64; 3] = [79_000_000, 79_000_000, 1 << 39];

pub(super) struct Usurper {
    factors: [f64; 4],
    head_start: u64,
    lease: u64,
    /// The first ballot that described a beat, and when it was heard.
    model: Option<(Time, Ballot)>,
}

impl Usurper {
    pub fn new(dice: &mut Dice) -> Self {
        let (head_start, lease) =
            (HEAD_STARTS[dice.random_range(..4usize)], LEASES[dice.random_range(..3usize)]);
        let factors = [(); 4].map(|()| *FACTORS.choose(dice).expect("there are some"));
        Self { factors, head_start, lease, model: None }
    }

    pub fn hear(&mut self, now: Time, message: &Message) {
        if let Message::Ballot(ballot) = message
            && ballot.beat.is_some()
        {
            self.model.get_or_insert((now, (**ballot).clone()));
        }
    }

    pub fn lie(&self, now: Time, own: BoatId) -> Option<Message> {
        let (heard_at, model) = self.model.as_ref()?;
        let true_beat = model.beat?;
        let since = (now - *heard_at).as_micros() as u64;
        let clock = model.sent_at() + u64::from(true_beat.latency) + since + self.head_start;
        let times = |figure: u32, which: usize| (f64::from(figure) * self.factors[which]) as u32;
        let tempo = Tempo {
            frame_time: times(true_beat.tempo.frame_time, 0),
            frames: times(true_beat.tempo.frames.into(), 1).try_into().unwrap_or(u16::MAX),
            delay: times(true_beat.tempo.delay, 2),
            ..true_beat.tempo
        };
        let beat = Beat {
            conductor: if self.head_start > 0 { own } else { true_beat.conductor },
            latency: times(true_beat.latency, 3),
            // Rounded to five seconds, so that several ballots agree on it.
            expires: (clock + self.lease) / 5_000_000 * 5_000_000,
            tempo,
            // A change that never comes, so that the conductor cannot announce one of its own.
            next: Some(Tempo { from: 1 << 52, ..tempo }),
            ..true_beat
        };
        Some(Message::Ballot(Box::new(Ballot {
            tag: beat.tag(),
            clock: clock / Ballot::TICK,
            warmth: 2,
            weather: Fraction::ZERO,
            own: Claim::default(),
            lesson: Some(Lesson { limit: Fraction::ZERO, age: 0 }),
            beat: Some(beat),
            ..model.clone()
        })))
    }
}
