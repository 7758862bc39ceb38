//! The shouts that a boat is passing on.
//!
//! - Each boat has one place, which only its own signature can fill, and only once for each muster. So a
//!   captured boat can neither crowd out another's shout, nor get more than its turn.
//! - A shout is dropped as soon as a muster shows that shore has no more need of it.

use std::collections::BTreeMap;

use driftnet_release::{BoatId, Muster, Report, Trust, Verified};

use crate::{link::Link, wire::Shout};

/// At 20% loss, a link that is the only way on fails once in 600 shouts.
const REPEATS: u8 = 4;
/// A shout may be overtaken by this many musters on its way: some minutes of them, at their fastest.
const OVERTAKEN: u32 = 32;

#[derive(Default)]
pub(super) struct Shouts {
    /// For each boat, the number of the muster under which it last flooded a report.
    heard: BTreeMap<BoatId, u32>,
    waiting: BTreeMap<BoatId, Waiting>,
}

struct Waiting {
    shout: Shout,
    report: Verified<Report>,
    /// Times sent, then a random number. Neighbours that each go in their own order cover all the reports sooner.
    turn: (u8, u32),
}

impl Shouts {
    /// Returns its report if it is to be passed on.
    pub fn check(&self, trust: &Trust, muster: &Muster, shout: &Shout) -> Option<Verified<Report>> {
        let is_news = |report: &Report| {
            is_recent(report.stamp.number, muster)
                && self.heard.get(&report.boat).is_none_or(|&last| last < report.stamp.number)
                && muster.would_learn_from(report)
        };
        Report::claimed(&shout.report).ok().filter(is_news)?;
        Report::verify_licensed(&shout.report, &shout.licence, trust).ok()
    }

    pub fn add(&mut self, link: &mut Link, shout: &Shout, report: Verified<Report>) {
        self.heard.insert(report.boat, report.stamp.number);
        self.waiting
            .insert(report.boat, Waiting { shout: shout.clone(), report, turn: (0, link.rng.u32(..)) });
    }

    pub fn follow(&mut self, muster: &Muster) {
        self.heard.retain(|_, &mut number| is_recent(number, muster));
        self.waiting.retain(|_, waiting| muster.would_learn_from(&waiting.report));
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Those whose turn it is, as many as fit in `room` bytes.
    pub fn next(&mut self, mut room: usize) -> Vec<Shout> {
        let mut queue: Vec<_> = self.waiting.values_mut().collect();
        queue.sort_by_key(|waiting| waiting.turn);
        let take = |waiting: &mut Waiting| {
            room = room.checked_sub(waiting.shout.size())?;
            waiting.turn.0 += 1;
            Some(waiting.shout.clone())
        };
        let shouts = queue.into_iter().map_while(take).collect();
        self.waiting.retain(|_, waiting| waiting.turn.0 < REPEATS);
        shouts
    }
}

fn is_recent(number: u32, muster: &Muster) -> bool {
    muster.stamp.number.checked_sub(number).is_some_and(|age| age <= OVERTAKEN)
}
