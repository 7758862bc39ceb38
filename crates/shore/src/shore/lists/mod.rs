//! What shore's missing-report lists say, and when shore signs one.
//!
//! - `instructions`, `turns`: which orders for particular boats a list carries.
//! - `holds`, `numbers`, `own_orders`: the operator's holds, their numbers, and those that shore gives again or ends.
//! - `boat_logs`: the requests for logs.
//! - `questions`: what a shore without the rollout key sends in place of lists.

mod boat_logs;
mod holds;
mod instructions;
mod numbers;
mod own_orders;
mod questions;
mod turns;

use std::{cmp::Reverse, collections::BTreeSet, time::Duration};

use driftnet_base::{Time, backoff};
use driftnet_node::HEARTBEAT;
use driftnet_release::{BoatId, MissingList, Page, Public, Roster, Stamp, role};

pub(super) use self::{boat_logs::Logs, numbers::HoldNumbers, questions::Questions};
use super::Shore;
use crate::{
    reports::{Heard, LEADER, ReportTable, room_in},
    timers::{LIST_REPEAT_INTERVAL, MIN_LIST_INTERVAL, STANDBY_LIST_INTERVAL, VERDICT_LIST_INTERVAL},
};

/// The most boats that are polled at once, and the most of them that may have a clone. A missing-report list must fit
/// in one frame.
const MOST_POLLED: usize = 20;
const MOST_RESTARTED: usize = 8;
/// Instructions leave this many bytes of the frame for the stamp, and for a few answers.
const ROOM_TO_SPARE: usize = 30;
/// Only a thief drives the numbers this high. They then begin again with the next rotation, under another boot.
const USED_UP: u32 = u32::MAX / 2;

pub(crate) struct MissingLists {
    /// What the lists that were signed since the start have said, under the stamp of the last.
    last: Option<MissingList>,
    /// The rollout key that was then in force.
    key: Option<Public<role::Rollout>>,
    called_at: Time,
    repeat: Duration,
    /// The number of the latest hold that a list has been drawn up with.
    latest_hold: Option<u32>,
    /// While another shore leads: the clock in its latest list, and when that was heard.
    leaders_clock: (u32, Time),
    /// Whether reports count by the leading shore's boot, since this one stands by and still judges.
    dates_by_the_leader: bool,
}

impl MissingLists {
    pub fn new(now: Time) -> Self {
        Self {
            last: None,
            key: None,
            called_at: now,
            repeat: LIST_REPEAT_INTERVAL,
            latest_hold: None,
            leaders_clock: (0, now),
            dates_by_the_leader: false,
        }
    }

    /// Has the next list signed at once.
    pub fn begin_again(&mut self) {
        self.last = None;
    }

    pub fn stamp(&self) -> Stamp {
        self.last.as_ref().map(|list| list.stamp).unwrap_or_default()
    }
}

impl Shore {
    /// Finds out whether another shore is running. Returns whether this one stands by for it.
    pub(crate) fn stands_by(&mut self) -> bool {
        let rank = if self.leads() { LEADER } else { self.state.newest_ordered() };
        self.second_shore.review(self.now, self.node.latest_list().0, rank);
        let stands_by = self.second_shore.leads();
        let keeps_watch = stands_by && self.on_any_track(|shore| shore.has_staged_the_trial());
        self.node.stand_by(stands_by && !keeps_watch);
        let kept_watch = std::mem::replace(&mut self.missing_lists.dates_by_the_leader, keeps_watch);
        if keeps_watch {
            let at_sea = self.node.latest_list().1;
            self.reports.set_boot(at_sea.shore_boot);
            self.reports.note_stamp(self.now, at_sea);
        } else if kept_watch {
            self.reports.set_boot(self.node.rng().u32(1..));
        }
        stands_by
    }

    /// A lone shore answers for what it has staged. It cannot count on the other shore to recall that, which may be a thief's.
    pub(crate) fn has_staged_the_trial(&self) -> bool {
        let on_trial = self.node.ledger_of(self.track).on_trial().filter(|_| self.cluster.is_none());
        let facts =
            on_trial.and_then(|(release, _)| self.state.track(self.track).releases.of(release.version));
        facts.is_some_and(|facts| facts.staged_here > 0.0)
    }

    /// Tells the leading shore that this one is still here, by repeating its missing-report list. The boats see no
    /// change, except that it polls those that a verdict here waits for.
    pub(crate) fn repeat_missing_list(&mut self) {
        let (ledger, (latest, at_sea)) = (self.node.ledger(), self.node.latest_list());
        let (read, read_at) = &mut self.missing_lists.leaders_clock;
        if let Some(leaders) = latest.filter(|list| list.signer.boot != self.second_shore.signer().boot)
            && leaders.clock != *read
        {
            (*read, *read_at) = (leaders.clock, self.now);
        }
        let clock = read.saturating_add((self.now - *read_at).as_secs() as u32);
        if self.now - self.missing_lists.called_at >= STANDBY_LIST_INTERVAL
            && let (Some(key), Some(latest)) = (self.list_key(), latest)
        {
            let stamp = Stamp { number: at_sea.number.saturating_add(1), ..latest.stamp };
            let mut list = MissingList { stamp, clock, signer: self.second_shore.signer(), ..latest.clone() };
            if self.missing_lists.dates_by_the_leader {
                let mut own = draw_up(
                    &self.credentials.roster(ledger),
                    &self.reports,
                    self.judging.wanted().collect(),
                    self.now,
                );
                self.add_other_tracks(&mut own);
                // A boat's number takes three bytes at most.
                list.polled.clear();
                list.polled = own.polled.into_iter().take(room_in(&list) / 3).collect();
            }
            self.node.flood_list(&list.sign(key, ledger.trust()));
            self.missing_lists.called_at = self.now;
        }
    }

    /// Signs a missing-report list if one is due, or without the rollout key a question.
    pub(crate) fn call_missing_list(&mut self) {
        let (ledger, (_, at_sea)) = (self.node.ledger(), self.node.latest_list());
        let Some(key) = self.list_key() else { return self.ask_which_starts_run() };
        let rollout_key = ledger.trust().keys().rollout;
        let judgings = self.other_tracks.values().map(|track| &track.judging).chain([&self.judging]);
        let (clock, is_wanted) =
            (self.verdict_clock().0, judgings.flat_map(|it| it.wanted()).next().is_some());
        let lists = &self.missing_lists;
        // After a start, the boats hold a missing-report list of an earlier boot, and heed only a higher number.
        let standing = lists.last.as_ref().filter(|last| last.stamp == at_sea);
        let (waited, latest_hold) = (self.now - lists.called_at, self.state.instructions.latest_hold());
        // Before it obeys a stage, a boat waits for a list that is as new, and so learns of any hold that came first.
        let follows_a_stage = standing.is_some_and(|last| self.has_stage_dated(last.clock, clock));
        if standing.is_some()
            && waited < MIN_LIST_INTERVAL
            && lists.latest_hold == latest_hold
            && !follows_a_stage
        {
            return;
        }
        let roster = self.credentials.roster(ledger);
        let mut list = draw_up(&roster, &self.reports, self.judging.wanted().collect(), self.now);
        self.add_other_tracks(&mut list);
        (list.signer, list.clock) = (self.second_shore.signer(), clock);
        list.boats_per_shore =
            (roster.boats.len() / self.cluster.as_ref().map_or(1, |it| it.shores())) as u16;
        let pages = pages_in_turn(&roster, lists.last.as_ref());
        let changed = pages.iter().find(|&&page| standing.is_none_or(|last| !last.agrees_on(page, &list)));
        list.page = changed.or(pages.first()).copied().unwrap_or_default();
        let standing = standing.filter(|_| changed.is_none()).cloned();
        list.instructions = self.instructions_to_list(&roster, room_in(&list).saturating_sub(ROOM_TO_SPARE));
        self.missing_lists.latest_hold = latest_hold;
        let repeat = self.missing_lists.repeat;
        let is_repeat = |last: &MissingList| {
            (&last.polled, last.signer) == (&list.polled, list.signer)
                && instructions::are_the_same_orders(&last.instructions, &list.instructions)
        };
        let is_urgent = follows_a_stage
            || self.answers.are_owed()
            || self.reports.suspects_a_clone()
            || is_wanted && waited >= VERDICT_LIST_INTERVAL;
        self.missing_lists.repeat = match standing.as_ref().filter(|_| !is_urgent) {
            Some(last) if is_repeat(last) && waited < repeat => return,
            Some(last) if is_repeat(last) => backoff(repeat, 1, HEARTBEAT),
            _ => LIST_REPEAT_INTERVAL,
        };
        let lists = &mut self.missing_lists;
        // After a rotation any number would do. But a late report that names an old list must not pass for a new one.
        let own = Some(lists.stamp().number).filter(|&number| number < USED_UP).unwrap_or(0);
        let number = at_sea.number.max(own).saturating_add(1);
        // Nor must a report that names a list which a thief of the last key made up, with any number.
        let is_new_key = lists.key.replace(rollout_key).is_some_and(|last| last != rollout_key);
        if is_new_key || number < lists.stamp().number {
            self.reports.set_boot(self.node.rng().u32(1..));
        }
        list.stamp = Stamp { number, shore_boot: self.reports.boot() };
        self.answers.add_to(&mut list);
        self.node.flood_list(&list.sign(key, self.node.ledger().trust()));
        self.reports.note_stamp(self.now, list.stamp);
        (lists.last, lists.called_at) = (Some(list.after(lists.last.as_ref())), self.now);
    }

    fn has_stage_dated(&self, after: u32, until: u32) -> bool {
        let mut stages = self.node.ledgers().iter().flat_map(|ledger| ledger.staged());
        stages.any(|(_, stage)| after < stage.plan.signed_at.0 && stage.plan.signed_at.0 <= until)
    }

    /// One list serves all tracks, so it names a boat if any track would.
    fn add_other_tracks(&self, list: &mut MissingList) {
        let mut polls: Vec<_> = list.polled.drain(..).enumerate().collect();
        for (roster, track) in self.other_tracks() {
            let its = draw_up(&roster, &track.reports, track.judging.wanted().collect(), self.now);
            list.unhealthy.add(&its.unhealthy);
            list.awaited.add(&its.awaited);
            polls.extend(its.polled.into_iter().enumerate());
        }
        polls.sort_by_key(|&(rank, _)| rank);
        list.polled = polls.into_iter().map(|(_, boat)| boat).take(MOST_POLLED).collect();
    }
}

/// The pages that have boats, beginning after the last one signed, so that a page which keeps changing starves no other.
fn pages_in_turn(roster: &Roster, last: Option<&MissingList>) -> Vec<Page> {
    let pages: BTreeSet<_> = roster.boats.iter().map(|boat| Page::of(boat.id)).collect();
    let mut pages = Vec::from_iter(pages);
    pages.sort_by_key(|&page| last.is_some_and(|last| page <= last.page));
    pages
}

/// `wanted` are the boats that a verdict is waiting for. They and those that owe word of a rollback are all awaited, and the
/// longest unheard are polled too.
fn draw_up(roster: &Roster, reports: &ReportTable, mut wanted: Vec<BoatId>, now: Time) -> MissingList {
    let by_verdict = BTreeSet::from_iter(wanted.iter().copied());
    wanted.extend(reports.to_ask_again().filter(|boat| !by_verdict.contains(boat)));
    let boats = || roster.boats.iter().map(|member| member.id);
    let is_missed = |&boat: &BoatId| {
        reports.current(boat).is_none()
            || reports.heard(boat, now) != Heard::Lately
            || reports.is_contested(boat)
    };
    let awaited = boats().filter(is_missed).chain(wanted.iter().copied()).map(|boat| boat.0).collect();
    wanted.retain(|boat| !is_missed(boat));
    wanted.sort_by_key(|&boat| Reverse(reports.silence(boat, now)));
    let polled = reports.restarted(now).take(MOST_RESTARTED).chain(wanted).chain(reports.to_confirm(now));
    MissingList {
        unhealthy: reports.unhealthy().map(|boat| boat.0).collect(),
        awaited,
        polled: polled.take(MOST_POLLED).collect(),
        ..MissingList::default()
    }
}
