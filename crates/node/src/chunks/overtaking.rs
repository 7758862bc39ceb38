//! Lets a small release on one track pass a large one on another, by not asking for the large one meanwhile.
//!
//! Every strategy serves first whoever lacks the most, so putting the small release first among the wants is not enough.

use driftnet_base::Time;

use super::{
    priority::WantedStream,
    timers::{MAX_PAUSE, PAUSE_TO_RELAY, PAUSE_UNTIL_REVIEW},
};

/// A stream gives way to one that is smaller by this factor.
const FAR_SMALLER: u64 = 8;

#[derive(Default)]
pub(super) struct Overtaking(Option<Box<Pause>>);

/// The latest pause, which may be over.
struct Pause {
    small: WantedStream,
    since: Time,
    until: Time,
}

impl Overtaking {
    /// Takes the streams most urgent first.
    pub fn review(&mut self, now: Time, items: &[WantedStream], one_at_a_time: bool) {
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
            let lasts = if one_at_a_time { PAUSE_TO_RELAY } else { PAUSE_UNTIL_REVIEW };
            pause.small = small;
            pause.until = (now + lasts).min(pause.since + MAX_PAUSE);
        }
    }

    pub fn holds_back(&self, now: Time, item: &WantedStream) -> bool {
        self.0.as_ref().is_some_and(|pause| now < pause.until && passes(&pause.small, item))
    }
}

fn passes(small: &WantedStream, large: &WantedStream) -> bool {
    small.track != large.track && small.len * FAR_SMALLER <= large.len
}
