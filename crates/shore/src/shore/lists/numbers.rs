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
//! | Was given while shore was catching up after a restore | Yes |
//! | Ends a hold | No |
//! | Any other | Only if its number was ahead of the clock, as no later order's need be |
//!
//! An order that is not given again stays unconfirmed, and the operator's next one passes the number.

use std::collections::BTreeMap;

use driftnet_base::Time;
use driftnet_release::{BitSet, BoatId, Epoch, Report, TrackName};

use crate::{log::StandingHold, reports::ReportTable, shore::Shore};

/// No clock takes the numbers past this, which leaves 268 million orders.
const CEILING: u32 = u32::MAX - (1 << 28);
/// Above the ceiling, a captured boat can waste at most this many numbers at a time.
const LONGEST_STRIDE: u32 = 4096;

/// What this run has learnt of the numbers in use.
pub(crate) struct HoldNumbers {
    /// Orders up to this number were in the log before this run had read it, when these keys were in force.
    found: (u32, Epoch),
    /// Orders up to this number are in a checkpoint of this log that a boat has kept.
    witnessed: u32,
    /// The last number that the log had while shore was catching up after a restore.
    last_while_behind: u32,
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

impl HoldNumbers {
    /// The highest number that this boat cannot take. As a rule, one that names an order of this shore's has heard that very
    /// order. A later checkpoint shows otherwise if a lost order had the same number.
    fn used_up(&self, FirstWord { obeyed, may_be_another }: FirstWord) -> u32 {
        if may_be_another || obeyed.number == self.lost.number { obeyed.number } else { obeyed.number - 1 }
    }
}

impl Default for HoldNumbers {
    fn default() -> Self {
        Self {
            found: (0, Epoch::FIRST),
            witnessed: 0,
            last_while_behind: 0,
            lost: Sighting::default(),
            first_words: BTreeMap::new(),
        }
    }
}

impl Shore {
    /// The fleet has seen the hold with this number, by the word of a checkpoint that `is_in_log`, or that the log lacks.
    pub fn note_hold_number(&mut self, number: u32, is_in_log: bool) {
        if (!is_in_log || number > self.state.instructions.last_number())
            && self.is_credible(number)
            && number > self.hold_numbers.lost.number
        {
            self.hold_numbers.lost = self.sighting_of(number);
        }
    }

    fn sighting_of(&self, number: u32) -> Sighting {
        let HoldNumbers { lost, witnessed, .. } = self.hold_numbers;
        if number <= lost.number {
            return Sighting { number, ..lost };
        }
        Sighting { number, at: self.now, witnessed, was_ahead_of_the_clock: number > self.date_of_an_order() }
    }

    /// Call at each review, to note what the orders so far were given in the knowledge of.
    pub(crate) fn review_hold_numbers(&mut self) {
        let last = self.state.instructions.last_number();
        if self.state.branches.awaits_catching_up() {
            self.hold_numbers.last_while_behind = last;
        }
        let kept = self.node.checkpoint().filter(|_| self.node.is_checkpoint_aboard());
        if let Some(kept) = kept.filter(|it| it.last_hold.min(last) > self.hold_numbers.witnessed)
            && kept.last_entry.is_some_and(|it| self.log.has(it))
        {
            self.hold_numbers.witnessed = kept.last_hold.min(last);
        }
    }

    /// The highest number that any boat is known to have been given.
    pub(crate) fn last_hold_number(&self) -> u32 {
        self.state.instructions.last_number().max(self.hold_numbers.lost.number)
    }

    /// Takes the orders that are now in the log to be older than this run.
    pub(crate) fn note_holds_found(&mut self) {
        self.hold_numbers.found = (self.state.instructions.last_number(), self.node.ledger().trust().epoch());
    }

    /// Call with each boat whose report has been entered.
    pub(crate) fn note_first_word(&mut self, boat: BoatId) {
        let Some(report) = self.reports.report(boat) else { return };
        let obeyed = report.health.shore_hold.filter(|&it| self.is_credible(it)).unwrap_or(0);
        let may_be_another =
            obeyed <= self.hold_numbers.lost.number || self.state.branches.awaits_catching_up();
        let obeyed = self.sighting_of(obeyed);
        self.hold_numbers
            .first_words
            .entry((self.track, boat))
            .or_insert(FirstWord { obeyed, may_be_another });
    }

    /// An order's number is at least this, which as a rule is enough to pass those of a lost log.
    pub(super) fn date_of_an_order(&self) -> u32 {
        self.verdict_clock().0.min(CEILING)
    }

    /// The number that a new order for these boats must pass, if the log has yet to reach it.
    pub(super) fn number_to_pass(&self, boats: &BitSet) -> Option<u32> {
        let tables = self.other_tracks.values().map(|it| &it.reports).chain([&self.reports]);
        let obeyed =
            tables.flat_map(|it| boats.iter().filter_map(|boat| it.report(BoatId(boat))?.health.shore_hold));
        let words = self.hold_numbers.first_words.iter().filter(|((_, boat), _)| boats.contains(boat.0));
        let used_up = words.map(|(_, &word)| self.hold_numbers.used_up(word));
        let named = obeyed.filter(|&it| self.is_credible(it)).chain(used_up);
        named
            .chain([self.hold_numbers.lost.number])
            .max()
            .filter(|&it| it > self.state.instructions.last_number())
    }

    pub(super) fn is_credible(&self, number: u32) -> bool {
        number <= self.state.instructions.last_number().max(CEILING).saturating_add(LONGEST_STRIDE)
    }

    /// Whether the hold was ordered in this run, under a number that the boat may have been given before.
    ///
    /// A checkpoint alone has a hold given again only once, and after that the boat's first report decides. Otherwise two
    /// copies of shore would outbid each other for as long as one boat is away.
    pub(super) fn is_outnumbered(&self, track: TrackName, boat: BoatId, standing: &StandingHold) -> bool {
        let numbers = &self.hold_numbers;
        let by_checkpoint =
            (standing.number == standing.first_number()).then_some((numbers.lost.number, numbers.lost));
        let by_boat = numbers.first_words.get(&(track, boat)).map(|&it| (numbers.used_up(it), it.obeyed));
        by_boat
            .or(by_checkpoint)
            .is_some_and(|(used_up, other)| standing.number <= used_up && self.came_first(other, standing))
    }

    fn came_first(&self, other: Sighting, own: &StandingHold) -> bool {
        let number = own.first_number();
        let was_behind = number <= self.hold_numbers.last_while_behind && !self.is_from_a_backup(own);
        let looks_older = was_behind || own.hold.length_s > 0 && other.was_ahead_of_the_clock;
        self.is_of_this_run(own)
            && (self.cluster.is_some() || other.number == number || number > other.witnessed && looks_older)
    }

    /// The boat's report, unless the boat may since have taken a higher number than this hold's, that the log lacks.
    pub(super) fn report_since_the_loss<'a>(
        &self,
        reports: &'a ReportTable,
        boat: BoatId,
        standing: &StandingHold,
    ) -> Option<&'a Report> {
        let lost = self.hold_numbers.lost;
        let is_fresh = reports.age(boat, self.now) <= Some(self.now - lost.at);
        reports.report(boat).filter(|_| is_fresh || lost.number <= standing.number)
    }

    pub(super) fn is_of_this_run(&self, standing: &StandingHold) -> bool {
        standing.first_number() > self.hold_numbers.found.0
    }

    /// Whether an order that is lost may have replaced this one.
    pub(super) fn is_from_a_backup(&self, standing: &StandingHold) -> bool {
        self.state.instructions.is_from_a_backup(standing.first_number())
    }

    /// Whether the hold was entered under the keys in force. Under a new key a boat takes any order that it hears,
    /// whatever its number, so no other may be listed.
    pub(super) fn is_under_these_keys(&self, standing: &StandingHold) -> bool {
        let earliest = if self.is_of_this_run(standing) { self.hold_numbers.found.1 } else { Epoch::FIRST };
        standing.counted.map_or(earliest, |it| it.epoch) == self.node.ledger().trust().epoch()
    }
}
