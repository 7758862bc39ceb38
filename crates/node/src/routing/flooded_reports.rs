//! The flooded reports that a boat is passing on.
//!
//! - Each boat has one place for each track, which only its own signature can fill, and only once for each missing-report list. So a
//!   captured boat can neither crowd out another's flooded report, nor get more than its turn.
//! - A flooded report is dropped as soon as a missing-report list shows that shore has no more need of it.

use std::{collections::BTreeMap, time::Duration};

use driftnet_base::{Time, seconds};
use driftnet_release::{BoatId, MissingList, Report, TrackName, Verified};

use crate::{ledger::Ledgers, link::Link, wire::FloodedReport};

/// At 20% loss, a link that is the only way on fails once in 600 flooded reports.
const REPEATS: u8 = 4;
/// A flooded report may be overtaken by this many missing-report lists on its way: some minutes of them, at their
/// fastest.
const OVERTAKEN: u32 = 32;
/// A captured boat can flood a report under every list, and must not use up the haste that others' need.
const HURRIED_EVERY: Duration = seconds(600);

type Place = (BoatId, TrackName);

#[derive(Default)]
pub(super) struct FloodedReports {
    /// For each boat, the number of the missing-report list under which it last flooded a report.
    heard: BTreeMap<Place, u32>,
    waiting: BTreeMap<Place, Waiting>,
    /// For each boat, when a report of its own last began to be hurried in each lane.
    hurried_at: BTreeMap<(BoatId, Lane), Time>,
}

/// Each has frames of its own saved up, so that routine reports cannot use up those of alarms.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lane {
    Routine,
    Alarm,
}

struct Waiting {
    flooded: FloodedReport,
    report: Verified<Report>,
    /// Times sent, then a random number. Neighbours that each go in their own order cover all the reports sooner.
    turn: (u8, u32),
    hurried: Option<Lane>,
}

impl FloodedReports {
    /// Returns its report if it is to be passed on.
    pub fn check(
        &self,
        ledger: &Ledgers,
        list: &MissingList,
        flooded: &FloodedReport,
    ) -> Option<Verified<Report>> {
        let is_news = |report: &Report| {
            is_recent(report.stamp.number, list)
                && self.heard.get(&(report.boat, report.track)).is_none_or(|&last| last < report.stamp.number)
                && is_needed(report, list, ledger)
        };
        Report::claimed(&flooded.report).ok().filter(is_news)?;
        Report::verify_licensed(&flooded.report, &flooded.licence, ledger.trust()).ok()
    }

    pub fn add(&mut self, link: &mut Link, flooded: &FloodedReport, report: Verified<Report>) {
        let place = (report.boat, report.track);
        self.heard.insert(place, report.stamp.number);
        let turn = (0, link.rng.u32(..));
        self.hurried_at.retain(|_, at| link.now - *at < HURRIED_EVERY);
        let lane = if report.is_unhealthy() { Lane::Alarm } else { Lane::Routine };
        let is_first = !self.hurried_at.contains_key(&(report.boat, lane));
        self.hurried_at.extend(is_first.then_some(((report.boat, lane), link.now)));
        let hurried = is_first.then_some(lane).max(self.waiting.get(&place).and_then(|old| old.hurried));
        self.waiting.insert(place, Waiting { flooded: flooded.clone(), report, turn, hurried });
    }

    pub fn follow(&mut self, ledger: &Ledgers, list: &MissingList) {
        self.heard.retain(|_, &mut number| is_recent(number, list));
        self.waiting.retain(|_, waiting| is_needed(&waiting.report, list, ledger));
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Whether a boat's first of that kind for a while is among them.
    pub fn has_hurried(&self, lane: Lane) -> bool {
        self.waiting.values().any(|waiting| waiting.hurried == Some(lane))
    }

    /// Those whose turn it is, as many as fit in `room` bytes: of all, or of those hurried in one lane. Any room
    /// at all takes the first, however long that is.
    pub fn next(&mut self, mut room: usize, only: Option<Lane>) -> Vec<FloodedReport> {
        let mut queue: Vec<_> =
            self.waiting.values_mut().filter(|it| only.is_none() || it.hurried == only).collect();
        queue.sort_by_key(|waiting| waiting.turn);
        if room > 0 {
            room = room.max(queue.first().map_or(0, |first| first.flooded.size()));
        }
        let take = |waiting: &mut Waiting| {
            room = room.checked_sub(waiting.flooded.size())?;
            waiting.turn.0 += 1;
            Some(waiting.flooded.clone())
        };
        let flooded_reports = queue.into_iter().map_while(take).collect();
        self.waiting.retain(|_, waiting| waiting.turn.0 < REPEATS);
        flooded_reports
    }
}

/// Whether shore would learn something from the report. An alarm about a version that is rolled back has done its work.
/// No later list shows it, so it would otherwise pass for news at every boat that it reached.
fn is_needed(report: &Report, list: &MissingList, ledger: &Ledgers) -> bool {
    let accused = report.accused().and_then(|version| ledger.of(report.track).ok()?.release(version));
    let is_spent = accused.is_some_and(|release| ledger.is_rolled_back(release));
    let is_news =
        if is_spent { list.asks_for(report.boat) } else { list.misses(report.boat, report.is_unhealthy()) };
    is_news && report.stamp.shore_boot == list.stamp.shore_boot
}

fn is_recent(number: u32, list: &MissingList) -> bool {
    list.stamp.number.checked_sub(number).is_some_and(|age| age <= OVERTAKEN)
}
