//! When the boats of a random story may switch, if they have a `may_switch` command.

use rand::RngExt;

use super::{
    random,
    story::{Storm, Story},
    world::END,
};
use crate::seed::Dice;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Times {
    /// The whole fleet, at night. A day is cut to two hours, and scores differ from day to night
    Night,
    /// The same, but the window is open for only ten minutes a night, so that every stage waits
    ShortNight,
    /// Each boat by itself, for 20 seconds between survey lines of 20 minutes
    Lines,
    /// For comparison: the weather and length of `night`, but the boats switch at once
    ByDay,
    /// The same, with a rollout that begins at dusk
    AtDusk,
}

#[derive(Clone, Copy, Debug)]
pub struct Window {
    period_s: i32,
    open_s: i32,
    /// When it first opens, unless each boat has a time of its own.
    opens_at: Option<i32>,
}

impl Window {
    /// `luck` is a number from 0 to 1 that is the boat's own.
    pub fn is_open(self, luck: f64, now: i32) -> bool {
        let opens_at = self.opens_at.unwrap_or((luck * f64::from(self.period_s)) as i32);
        (now - opens_at).rem_euclid(self.period_s) < self.open_s
    }

    /// How much longer a story goes on for: one wait for each stage, and one for a doubt.
    pub fn delay_s(self) -> i32 {
        4 * self.period_s
    }
}

/// The story gets storms throughout its greater length.
pub fn add(times: Times, story: &mut Story, dice: &mut Dice) {
    let (period_s, open_s) = match times {
        Times::Night | Times::ByDay | Times::AtDusk => (7200, 3000),
        Times::ShortNight => (7200, 600),
        Times::Lines => (1200, 20),
    };
    let opens_at = (times != Times::Lines).then(|| dice.random_range(600..period_s - open_s));
    let opens_at = opens_at.map(|it| if times == Times::AtDusk { 0 } else { it });
    let open_s = if matches!(times, Times::ByDay | Times::AtDusk) { period_s } else { open_s };
    let window = Window { period_s, open_s, opens_at };
    for later_s in (END..=window.delay_s()).step_by(END as usize) {
        for _ in 0..dice.random_range(0..=4) {
            let storm = random::storm(dice);
            story
                .storms
                .push(Storm { during: storm.during.start + later_s..storm.during.end + later_s, ..storm });
        }
    }
    if let Some(opens_at) = opens_at {
        let depth = dice.random_range(-0.05..0.15);
        for dusk in (opens_at - 600..END + window.delay_s()).step_by(period_s as usize) {
            story.storms.push(Storm { ramp_s: 900.0, ..Storm::sudden(dusk..dusk + period_s / 2, depth) });
        }
    }
    story.window = Some(window);
}
