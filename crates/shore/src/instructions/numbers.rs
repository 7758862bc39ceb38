//! The numbers of holds. A boat takes an order only if its number is higher than that of the last.
//!
//! A shore that has lost some of its log does not know the last number. So a new order passes every number that a
//! checkpoint or one of its boats has named. If shore hears of one only after the order, it gives the order again, but
//! only if the other order came first. That may instead be the later word of a shore which has replaced this one, while it
//! was frozen or cut off. The first row that applies decides:
//!
//! | Shore's own order | The other came first |
//! |---|---|
//! | Is from before this run | No |
//! | Is in a shared log, which has every later order too | Yes |
//! | Has the very same number | Yes |
//! | Was in a checkpoint that a boat had kept by then | No |
//! | Was given before shore heard of a restore that its log lacks, as a replacement's would be | No |
//! | Was given while shore was catching up after a restore | Yes |
//! | Ends a hold | No |
//! | Any other | Only if its number was ahead of the clock, as no later order's need be |
//!
//! An order that is not given again stays unconfirmed, and the operator's next one passes the number.

use std::collections::BTreeMap;

use driftnet_base::Time;
use driftnet_release::{BitSet, BoatId, Epoch, Report, TrackName};

use crate::{
    context::{Context, TrackFacts},
    log::StandingHold,
};

/// No clock takes the numbers past this, which leaves 268 million orders.
const CEILING: u32 = u32::MAX - (1 << 28);
/// Above the ceiling, a captured boat can waste at most this many numbers at a time.
const LONGEST_STRIDE: u32 = 4096;

/// What this run has learnt of the numbers in use.
pub(crate) struct Holds {
    /// Orders up to this number were in the log before this run had read it, when these keys were in force.
    found: (u32, Epoch),
    /// Orders up to this number are in a checkpoint of this log that a boat has kept.
    witnessed: u32,
    /// The last number that the log had while shore was catching up after a restore.
    last_while_behind: u32,
    /// The last number that the log had when shore heard of a restore that it lacks, and the term of that.
    replaced: (u32, u32),
    /// The highest number that the fleet has seen, of an order that the log lacks.
    lost: Sighting,
    first_words: BTreeMap<(TrackName, BoatId), FirstWord>,
}

/// A number that the fleet has named, and what shore knew when it first heard that.
#[derive(Clone, Copy, Default)]
struct Sighting {
    number: u32,
    at: Time,
    witnessed: u32,
    was_ahead_of_the_clock: bool,
}

/// The order that a boat's first report named.
#[derive(Clone, Copy)]
struct FirstWord {
    obeyed: Sighting,
    /// Shore knew by then that it had lost orders which may have had this number.
    may_be_another: bool,
}

impl Default for Holds {
    fn default() -> Self {
        Self {
            found: (0, Epoch::FIRST),
            witnessed: 0,
            last_while_behind: 0,
            replaced: (0, 0),
            lost: Sighting::default(),
            first_words: BTreeMap::new(),
        }
    }
}

impl Holds {
    /// The fleet has seen the hold with this number, by the word of a checkpoint that `is_in_log`, or that the log lacks.
    pub fn note_number(&mut self, cx: &Context, number: u32, is_in_log: bool) {
        let term = cx.node.checkpoint().and_then(|it| it.last_entry).map_or(0, |it| it.term_id);
        if ![0, self.replaced.1].contains(&term) && cx.log.entries().iter().all(|it| it.basis.term.id != term)
        {
            self.replaced = (cx.state.instructions.last_number(), term);
        }
        if (!is_in_log || number > cx.state.instructions.last_number())
            && is_credible(cx, number)
            && number > self.lost.number
        {
            self.lost = self.sighting_of(cx, number);
        }
    }

    fn sighting_of(&self, cx: &Context, number: u32) -> Sighting {
        let Holds { lost, witnessed, .. } = *self;
        if number <= lost.number {
            return Sighting { number, ..lost };
        }
        Sighting { number, at: cx.now, witnessed, was_ahead_of_the_clock: number > date_of_an_order(cx) }
    }

    /// Call at each review, to note what the orders so far were given in the knowledge of.
    pub fn review(&mut self, cx: &Context) {
        let last = cx.state.instructions.last_number();
        if cx.state.branches.awaits_catching_up() {
            self.last_while_behind = last;
        }
        let kept = cx.node.checkpoint().filter(|_| cx.node.is_checkpoint_aboard());
        if let Some(kept) = kept.filter(|it| it.last_hold.min(last) > self.witnessed)
            && kept.last_entry.is_some_and(|it| cx.log.has(it))
        {
            self.witnessed = kept.last_hold.min(last);
        }
    }

    /// The highest number that any boat is known to have been given.
    pub fn last_number(&self, cx: &Context) -> u32 {
        cx.state.instructions.last_number().max(self.lost.number)
    }

    /// Takes the orders that are now in the log to be older than this run.
    pub fn note_found(&mut self, cx: &Context) {
        self.found = (cx.state.instructions.last_number(), cx.trust().epoch());
    }

    /// Call with each boat whose report has been entered.
    pub fn note_first_word(&mut self, track: TrackFacts, boat: BoatId) {
        let cx = track.cx;
        let Some(report) = track.reports.report(boat) else { return };
        let obeyed = report.health.shore_hold.filter(|&it| is_credible(cx, it)).unwrap_or(0);
        let may_be_another = obeyed <= self.lost.number || cx.state.branches.awaits_catching_up();
        let obeyed = self.sighting_of(cx, obeyed);
        self.first_words.entry((track.name, boat)).or_insert(FirstWord { obeyed, may_be_another });
    }

    /// The highest number that this boat cannot take. As a rule, one that names an order of this shore's has heard that very
    /// order. A later checkpoint shows otherwise if a lost order had the same number.
    fn used_up(&self, FirstWord { obeyed, may_be_another }: FirstWord) -> u32 {
        if may_be_another || obeyed.number == self.lost.number { obeyed.number } else { obeyed.number - 1 }
    }

    /// The number that a new order for these boats must pass, if the log has yet to reach it.
    pub(super) fn number_to_pass(&self, cx: &Context, tracks: &[TrackFacts], boats: &BitSet) -> Option<u32> {
        let tables = tracks.iter().map(|it| it.reports);
        let obeyed =
            tables.flat_map(|it| boats.iter().filter_map(|boat| it.report(BoatId(boat))?.health.shore_hold));
        let words = self.first_words.iter().filter(|((_, boat), _)| boats.contains(boat.0));
        let used_up = words.map(|(_, &word)| self.used_up(word));
        let named = obeyed.filter(|&it| is_credible(cx, it)).chain(used_up);
        named.chain([self.lost.number]).max().filter(|&it| it > cx.state.instructions.last_number())
    }

    /// Whether the hold was ordered in this run, under a number that the boat may have been given before.
    ///
    /// A checkpoint alone has a hold given again only once, and after that the boat's first report decides. Otherwise two
    /// copies of shore would outbid each other for as long as one boat is away.
    pub(super) fn is_outnumbered(
        &self,
        cx: &Context,
        track: TrackName,
        boat: BoatId,
        standing: &StandingHold,
    ) -> bool {
        let by_checkpoint =
            (standing.number == standing.first_number()).then_some((self.lost.number, self.lost));
        let by_boat = self.first_words.get(&(track, boat)).map(|&it| (self.used_up(it), it.obeyed));
        by_boat.or(by_checkpoint).is_some_and(|(used_up, other)| {
            standing.number <= used_up && self.came_first(cx, other, standing)
        })
    }

    /// Whether a lost order may have had this hold's number, so that a boat which names the number may mean that order. A boat
    /// that had kept this log's checkpoint of the hold shows that the fleet knew of no other by then.
    pub(super) fn may_have_a_namesake(&self, cx: &Context, standing: &StandingHold) -> bool {
        let in_doubt = self.lost.witnessed.saturating_add(1)..=self.lost.number;
        cx.stands_alone() && self.is_of_this_run(standing) && in_doubt.contains(&standing.number)
    }

    fn came_first(&self, cx: &Context, other: Sighting, own: &StandingHold) -> bool {
        let number = own.first_number();
        let was_behind = number <= self.last_while_behind && !is_from_a_backup(cx, own);
        let looks_older = was_behind || own.hold.length_s > 0 && other.was_ahead_of_the_clock;
        self.is_of_this_run(own)
            && (!cx.stands_alone()
                || other.number == number
                || number > other.witnessed.max(self.replaced.0) && looks_older)
    }

    /// The boat's report, unless the boat may since have taken a higher number than this hold's, that the log lacks.
    pub(super) fn report_since_the_loss<'a>(
        &self,
        TrackFacts { cx, reports, .. }: TrackFacts<'a>,
        boat: BoatId,
        standing: &StandingHold,
    ) -> Option<&'a Report> {
        let lost = self.lost;
        let is_fresh = reports.age(boat, cx.now) <= Some(cx.now - lost.at);
        reports.report(boat).filter(|_| is_fresh || lost.number <= standing.number)
    }

    pub(super) fn is_of_this_run(&self, standing: &StandingHold) -> bool {
        standing.first_number() > self.found.0
    }

    /// Whether the hold was entered under the keys in force. Under a new key a boat takes any order that it hears,
    /// whatever its number, so no other may be listed.
    pub(super) fn is_under_these_keys(&self, cx: &Context, standing: &StandingHold) -> bool {
        let earliest = if self.is_of_this_run(standing) { self.found.1 } else { Epoch::FIRST };
        standing.counted.map_or(earliest, |it| it.epoch) == cx.trust().epoch()
    }
}

/// An order's number is at least this, which as a rule is enough to pass those of a lost log.
pub(crate) fn date_of_an_order(cx: &Context) -> u32 {
    cx.verdict_clock().0.min(CEILING)
}

pub(crate) fn is_credible(cx: &Context, number: u32) -> bool {
    number <= cx.state.instructions.last_number().max(CEILING).saturating_add(LONGEST_STRIDE)
}

/// Whether an order that is lost may have replaced this one.
pub(super) fn is_from_a_backup(cx: &Context, standing: &StandingHold) -> bool {
    cx.state.instructions.is_from_a_backup(standing.first_number())
}
