//! Lets a small release on one track pass a large one on another, by not asking for the large one meanwhile.
//!
//! Every strategy serves first whoever lacks the most, so putting the small release first among the wants is not enough.

use std::time::Duration;

use driftnet_base::{Time, seconds};

use super::priority::Item;

/// A stream gives way to one that is smaller by this factor.
const FAR_SMALLER: u64 = 8;
/// The small release may be on offer nowhere, so the large one waits no longer than this.
const LONGEST: Duration = seconds(60);
/// Where one stream takes nearly all of the air, a boat also needs this much quiet to pass the small release on.
const TO_PASS_IT_ON: Duration = seconds(15);
/// Otherwise the pause only has to last until the wants are next reviewed.
const BETWEEN_REVIEWS: Duration = seconds(3);

#[derive(Default)]
pub(super) struct Overtaking(Option<Box<Pause>>);

/// The latest pause, which may be over.
struct Pause {
    small: Item,
    since: Time,
    until: Time,
}

impl Overtaking {
    /// Takes the streams most urgent first.
    pub fn review(&mut self, now: Time, items: &[Item], one_at_a_time: bool) {
        let mut lacking = items.iter().filter(|item| item.lacking);
        let Some(&small) =
            lacking.next().filter(|first| !first.can_wait && lacking.any(|it| passes(first, it)))
        else {
            return;
        };
        // Pauses take at most half of the time, however many small releases come.
        let may_begin =
            |last: &Pause| last.small.stream != small.stream && now >= last.until + (last.until - last.since);
        if self.0.as_deref().is_none_or(may_begin) {
            self.0 = Some(Box::new(Pause { small, since: now, until: Time::NEVER }));
        }
        if let Some(pause) = self.0.as_mut().filter(|pause| now < pause.until) {
            let lasts = if one_at_a_time { TO_PASS_IT_ON } else { BETWEEN_REVIEWS };
            (pause.small, pause.until) = (small, (now + lasts).min(pause.since + LONGEST));
        }
    }

    pub fn holds_back(&self, now: Time, item: &Item) -> bool {
        self.0.as_ref().is_some_and(|pause| now < pause.until && passes(&pause.small, item))
    }
}

fn passes(small: &Item, large: &Item) -> bool {
    small.track != large.track && small.len * FAR_SMALLER <= large.len
}
