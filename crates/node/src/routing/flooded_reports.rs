//! The flooded reports that a boat is passing on.
//!
//! - Each boat has one place for each track, which only its own signature can fill, and only once for each missing-report list. So a
//!   captured boat can neither crowd out another's flooded report, nor get more than its turn.
//! - A flooded report is dropped as soon as a missing-report list shows that shore has no more need of it.

use std::collections::BTreeMap;

use driftnet_base::Time;
use driftnet_release::{BoatId, MissingList, Report, TrackName, Verified};

use super::timers::HURRY_INTERVAL_PER_BOAT;
use crate::{context::Context, ledger::Ledgers, wire::FloodedReport};

/// How often a boat sends each flooded report. At 20% loss, a link that is the only way on then loses one in 600.
const REPEATS: u8 = 4;
/// A flooded report may be overtaken by this many missing-report lists on its way: some minutes of them, at their
/// fastest.
const MAX_LISTS_BEHIND: u32 = 32;

type Place = (BoatId, TrackName);

#[derive(Default)]
pub(super) struct FloodedReports {
    /// For each boat, the number of the missing-report list under which it last flooded a report.
    heard: BTreeMap<Place, u32>,
    waiting: BTreeMap<Place, WaitingReport>,
    /// For each boat, when a report of its own last began to be hurried in each lane.
    hurried_at: BTreeMap<(BoatId, FloodLane), Time>,
}

/// A boat's first flooded report in a while is *hurried*: it goes by a deadline, even if the floods' share of the air
/// has no room. Each lane saves up its own frames for that, so routine reports cannot use up those of alarms.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum FloodLane {
    Routine,
    Alarm,
}

struct WaitingReport {
    flooded: FloodedReport,
    report: Verified<Report>,
    /// Times sent, then a random number. Neighbours that each go in their own order cover all the reports sooner.
    turn: (u8, u32),
    hurried: Option<FloodLane>,
}

impl FloodedReports {
    /// Returns the verified report, if it is to be passed on.
    pub fn check(
        &self,
        ledgers: &Ledgers,
        list: &MissingList,
        flooded: &FloodedReport,
    ) -> Option<Verified<Report>> {
        let is_news = |report: &Report| {
            is_recent(report.stamp.number, list)
                && self.heard.get(&(report.boat, report.track)).is_none_or(|&last| last < report.stamp.number)
                && is_needed(report, list, ledgers)
        };
        Report::claimed(&flooded.report).ok().filter(is_news)?;
        Report::verify_licensed(&flooded.report, &flooded.licence, ledgers.trust()).ok()
    }

    pub fn add(&mut self, cx: &mut Context, flooded: &FloodedReport, report: Verified<Report>) {
        let place = (report.boat, report.track);
        self.heard.insert(place, report.stamp.number);
        let turn = (0, cx.rng.u32(..));
        self.hurried_at.retain(|_, at| cx.now - *at < HURRY_INTERVAL_PER_BOAT);
        let lane = if report.is_unhealthy() { FloodLane::Alarm } else { FloodLane::Routine };
        let is_first = !self.hurried_at.contains_key(&(report.boat, lane));
        self.hurried_at.extend(is_first.then_some(((report.boat, lane), cx.now)));
        let hurried = is_first.then_some(lane).max(self.waiting.get(&place).and_then(|old| old.hurried));
        self.waiting.insert(place, WaitingReport { flooded: flooded.clone(), report, turn, hurried });
    }

    pub fn follow(&mut self, ledgers: &Ledgers, list: &MissingList) {
        self.heard.retain(|_, &mut number| is_recent(number, list));
        self.waiting.retain(|_, waiting| is_needed(&waiting.report, list, ledgers));
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn has_hurried(&self, lane: FloodLane) -> bool {
        self.waiting.values().any(|waiting| waiting.hurried == Some(lane))
    }

    /// The reports whose turn it is, as many as fit in `room` bytes, taken from all or `only` from those hurried in one
    /// lane. Unless `room` is zero, the first report is taken however long it is.
    pub fn next(&mut self, mut room: usize, only: Option<FloodLane>) -> Vec<FloodedReport> {
        let mut queue: Vec<_> =
            self.waiting.values_mut().filter(|it| only.is_none() || it.hurried == only).collect();
        queue.sort_by_key(|waiting| waiting.turn);
        if room > 0 {
            room = room.max(queue.first().map_or(0, |first| first.flooded.size()));
        }
        let take = |waiting: &mut WaitingReport| {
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
fn is_needed(report: &Report, list: &MissingList, ledgers: &Ledgers) -> bool {
    let accused = report.accused().and_then(|version| ledgers.of(report.track).ok()?.release(version));
    let is_spent = accused.is_some_and(|release| ledgers.is_rolled_back(release));
    let is_news =
        if is_spent { list.asks_for(report.boat) } else { list.misses(report.boat, report.is_unhealthy()) };
    is_news && report.stamp.shore_boot == list.stamp.shore_boot
}

fn is_recent(number: u32, list: &MissingList) -> bool {
    list.stamp.number.checked_sub(number).is_some_and(|age| age <= MAX_LISTS_BEHIND)
}
