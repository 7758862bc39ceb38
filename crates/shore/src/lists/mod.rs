//! What shore's missing-report lists say, and when shore signs one. A shore without the rollout key sends `questions` instead.

mod questions;

use std::{cmp::Reverse, collections::BTreeSet, time::Duration};

use driftnet_base::{Time, backoff};
use driftnet_node::HEARTBEAT;
use driftnet_release::{BoatId, ListKey, MissingList, Page, Public, Report, Roster, Stamp, TrackName, role};

use self::questions::Questions;
use crate::{
    context::{Context, TrackFacts},
    history::Receipts,
    instructions::{self, BoatLogs, Holds},
    reports::{Answers, Heard, LEADER, ReportTable, room_in},
    timers::{
        LIST_REPEAT_INTERVAL, MIN_LIST_INTERVAL, RECEIPT_LIST_INTERVAL, STANDBY_LIST_INTERVAL,
        VERDICT_LIST_INTERVAL,
    },
    tracks::Tracks,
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
    answers: Answers,
    questions: Questions,
}

impl MissingLists {
    pub fn new(now: Time, boot: u32) -> Self {
        Self {
            last: None,
            key: None,
            called_at: now,
            repeat: LIST_REPEAT_INTERVAL,
            latest_hold: None,
            leaders_clock: (0, now),
            dates_by_the_leader: false,
            answers: Answers::default(),
            questions: Questions::new(now, boot),
        }
    }

    /// Has the next list signed at once.
    pub fn begin_again(&mut self) {
        self.last = None;
    }

    fn stamp(&self) -> Stamp {
        self.last.as_ref().map(|list| list.stamp).unwrap_or_default()
    }

    /// Takes every verified report, since its boat may be waiting for an answer.
    pub fn note_report(&mut self, report: &Report) {
        self.answers.note(report);
    }

    /// Finds out whether another shore is running. Returns whether this one stands by for it.
    pub fn stands_by(&mut self, cx: &mut Context, tracks: &mut Tracks, leads: bool) -> bool {
        let rank = if leads { LEADER } else { cx.state.newest_ordered() };
        cx.second_shore.review(cx.now, cx.node.latest_list().0, rank);
        let stands_by = cx.second_shore.leads();
        let keeps_watch = stands_by && tracks.iter().any(|it| has_staged_the_trial(it.facts(cx)));
        // The other's lists may have come round a cut in the backhaul, and its boats may have no way there by radio.
        let passes_reports_on = stands_by && !cx.stands_alone() && cx.backhaul.reaches_a_judge();
        cx.node.stand_by(stands_by && !keeps_watch && !passes_reports_on);
        let kept_watch = std::mem::replace(&mut self.dates_by_the_leader, keeps_watch);
        if keeps_watch || passes_reports_on {
            let at_sea = cx.node.latest_list().1;
            tracks.set_boot(at_sea.shore_boot);
            tracks.note_stamp(cx.now, at_sea);
        } else if kept_watch {
            tracks.set_boot(cx.draw_boot());
        }
        stands_by
    }

    /// Tells the leading shore that this one is still here, by repeating its missing-report list. The boats see no
    /// change, except that it polls those that a verdict here waits for.
    pub fn repeat_the_leaders(&mut self, cx: &mut Context, tracks: &Tracks, key: Option<ListKey>) {
        let (ledger, (latest, at_sea)) = (cx.node.ledger(), cx.node.latest_list());
        let (read, read_at) = &mut self.leaders_clock;
        if let Some(leaders) = latest.filter(|list| list.signer.boot != cx.second_shore.signer().boot)
            && leaders.clock != *read
        {
            (*read, *read_at) = (leaders.clock, cx.now);
        }
        let clock = read.saturating_add((cx.now - *read_at).as_secs() as u32);
        if cx.now - self.called_at >= STANDBY_LIST_INTERVAL
            && let (Some(key), Some(latest)) = (key, latest)
        {
            let stamp = Stamp { number: at_sea.number.saturating_add(1), ..latest.stamp };
            let mut list = MissingList { stamp, clock, signer: cx.second_shore.signer(), ..latest.clone() };
            if self.dates_by_the_leader {
                let own = draw_up_for_all(cx, tracks);
                // A boat's number takes three bytes at most.
                list.polled.clear();
                list.polled = own.polled.into_iter().take(room_in(&list) / 3).collect();
            }
            cx.node.flood_list(&list.sign(key, ledger.trust()));
            self.called_at = cx.now;
        }
    }

    /// Signs a missing-report list if one is due, or without a `key` a question. There are so many `shores` in all.
    pub fn sign_if_due(
        &mut self,
        cx: &mut Context,
        tracks: &mut Tracks,
        key: Option<ListKey>,
        shores: usize,
        (holds, logs): (&Holds, &mut BoatLogs),
        receipts: &mut Receipts,
    ) {
        let (ledger, (_, at_sea)) = (cx.node.ledger(), cx.node.latest_list());
        let Some(key) = key else { return self.questions.ask_if_due(cx, tracks) };
        let rollout_key = ledger.trust().keys().rollout;
        let (clock, is_wanted) =
            (cx.verdict_clock().0, tracks.iter().flat_map(|it| it.judging.wanted()).next().is_some());
        // After a start, the boats hold a missing-report list of an earlier boot, and heed only a higher number.
        let standing = self.last.as_ref().filter(|last| last.stamp == at_sea);
        let (waited, latest_hold) = (cx.now - self.called_at, cx.state.instructions.latest_hold());
        // Before it obeys a stage, a boat waits for a list that is as new, and so learns of any hold that came first.
        let follows_a_stage = standing.is_some_and(|last| has_stage_dated(cx, last.clock, clock));
        if standing.is_some()
            && waited < MIN_LIST_INTERVAL
            && self.latest_hold == latest_hold
            && !follows_a_stage
        {
            return;
        }
        let roster = cx.credentials.roster(ledger);
        let mut list = draw_up_for_all(cx, tracks);
        (list.signer, list.clock) = (cx.second_shore.signer(), clock);
        list.boats_per_shore = (roster.boats.len() / shores) as u16;
        let pages = pages_in_turn(&roster, self.last.as_ref());
        let changed = pages.iter().find(|&&page| standing.is_none_or(|last| !last.agrees_on(page, &list)));
        list.page = changed.or(pages.first()).copied().unwrap_or_default();
        let standing = standing.filter(|_| changed.is_none()).cloned();
        let room = room_in(&list).saturating_sub(ROOM_TO_SPARE);
        list.instructions = instructions::to_list(&tracks.facts(cx), holds, logs, &roster, room);
        self.latest_hold = latest_hold;
        let repeat = self.repeat;
        let is_repeat = |last: &MissingList| {
            (&last.polled, last.signer) == (&list.polled, list.signer)
                && instructions::are_the_same_orders(&last.instructions, &list.instructions)
        };
        let is_urgent = follows_a_stage
            || self.answers.are_owed()
            || tracks[TrackName::DEFAULT].reports.suspects_a_clone()
            || is_wanted && waited >= VERDICT_LIST_INTERVAL;
        let has_air_to_spare = !cx.node.hears_a_transfer();
        let owes_receipts = has_air_to_spare && receipts.are_owed() && waited >= RECEIPT_LIST_INTERVAL;
        self.repeat = match standing.as_ref().filter(|_| !is_urgent) {
            Some(last) if is_repeat(last) && waited < repeat && owes_receipts => repeat,
            Some(last) if is_repeat(last) && waited < repeat => return,
            Some(last) if is_repeat(last) => backoff(repeat, 1, HEARTBEAT),
            _ => LIST_REPEAT_INTERVAL,
        };
        // After a rotation any number would do. But a late report that names an old list must not pass for a new one.
        let own = Some(self.stamp().number).filter(|&number| number < USED_UP).unwrap_or(0);
        let number = at_sea.number.max(own).saturating_add(1);
        // Nor must a report that names a list which a thief of the last key made up, with any number.
        let is_new_key = self.key.replace(rollout_key).is_some_and(|last| last != rollout_key);
        if is_new_key || number < self.stamp().number {
            tracks.set_boot(cx.draw_boot());
        }
        list.stamp = Stamp { number, shore_boot: tracks.boot() };
        self.answers.add_to(&mut list);
        if has_air_to_spare {
            receipts.add_to(&mut list);
        }
        cx.node.flood_list(&list.sign(key, cx.trust()));
        tracks.note_stamp(cx.now, list.stamp);
        (self.last, self.called_at) = (Some(list.after(self.last.as_ref())), cx.now);
    }
}

/// A lone shore answers for what it has staged. It cannot count on the other shore to recall that, which may be a thief's.
pub(crate) fn has_staged_the_trial(track: TrackFacts) -> bool {
    let on_trial = track.ledger.on_trial().filter(|_| track.cx.stands_alone());
    let facts = on_trial.and_then(|(release, _)| track.state.releases.of(release.version));
    facts.is_some_and(|facts| facts.staged_here > 0.0)
}

fn has_stage_dated(cx: &Context, after: u32, until: u32) -> bool {
    let mut stages = cx.node.ledgers().iter().flat_map(|ledger| ledger.staged());
    stages.any(|(_, stage)| after < stage.plan.signed_at.0 && stage.plan.signed_at.0 <= until)
}

/// One list serves all tracks, so it names a boat if any track would.
fn draw_up_for_all(cx: &Context, tracks: &Tracks) -> MissingList {
    let (mut list, mut polls) = (MissingList::default(), Vec::new());
    for track in tracks.iter() {
        let its =
            draw_up(&track.facts(cx).roster(), &track.reports, track.judging.wanted().collect(), cx.now);
        list.unhealthy.add(&its.unhealthy);
        list.awaited.add(&its.awaited);
        polls.extend(its.polled.into_iter().enumerate());
    }
    polls.sort_by_key(|&(rank, _)| rank);
    list.polled = polls.into_iter().map(|(_, boat)| boat).take(MOST_POLLED).collect();
    list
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
