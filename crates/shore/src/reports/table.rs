//! Each boat's latest report. It is never saved: when shore starts, the boats report again.
//!
//! A report from before that start could be a replay, however true it once was. It is shown until the boat sends
//! another, and is no evidence.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use driftnet_base::{Recent, Time, millis};
use driftnet_node::transfer::Whereabouts;
use driftnet_release::{
    BoatId, Epoch, HookFailure, Report, Stamp, State, Verified, Version, verdict::Measurements,
};

use super::{
    boots::{Boots, Span},
    confirmations::Confirmations,
    last_words::Witnesses,
};
use crate::{
    log::Clones,
    timers::{LATELY, NO_MODEL_AFTER, POLL_ANSWER_TIMEOUT, READING_DELAY, REPORT_EXPIRY, SERIAL_LEAD},
};

/// How many lists shore remembers the time of, which covers at least ten minutes.
const LISTS_KEPT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Heard {
    /// The boat has not missed a heartbeat.
    Lately,
    AWhileAgo,
    /// The boat was never heard, or too long ago to count.
    Never,
}

/// What the records have under the number of a forbidden version.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Fate {
    RolledBack(Epoch),
    Dropped,
    /// A live release has taken the number.
    Succeeded,
}

pub struct ReportTable {
    /// Shore's boot number. Its missing-report lists carry it to the boats, and their reports bring it back.
    boot: u32,
    /// The stamp of the latest missing-report list that shore has signed, or without the rollout key its latest question.
    stamp: Stamp,
    /// When each of the latest lists was signed.
    signed: Recent<(Stamp, Time), LISTS_KEPT>,
    rows: BTreeMap<BoatId, Row>,
    /// The latest word of each boat that has said that it never ran the track.
    relays: BTreeMap<BoatId, Relayed>,
    /// The boats that have said in this run that they are [heirs](Report::is_of_an_heir).
    heirs: BTreeSet<BoatId>,
    /// When this run first saw that each version is rolled back or withdrawn.
    forbidden_since: BTreeMap<Version, (Time, Fate)>,
    /// The boats whose last word is too old to clear them of such a version.
    to_ask_again: Vec<BoatId>,
    pub(crate) confirmations: Confirmations,
    /// The boats that have a clone, according to shore's log.
    clones: Clones,
    pub(super) witnesses: Witnesses,
}

/// What a boat has said of a track that it only relays.
pub(crate) struct Relayed {
    /// The newest version that it knew.
    pub newest: Version,
    /// What the detector may have, if the boat is an heir.
    pub inherited: Option<Version>,
    written_after: Time,
}

/// A boat's latest report that names a model. It names none while it loads one, and its detector may then still have the last.
pub(crate) struct LastRan {
    pub state: State,
    pub bound_for: Option<Version>,
    pub written_by: Time,
    pub measurements: Measurements,
    boot: u16,
    /// When shore signed the latest list that this start of the boat has named, so the report is no older.
    written_after: Option<Time>,
    /// The last few versions that the boat took for the newest, and then no longer did, which only a rollback brings about.
    dropped: Recent<Version, 4>,
}

impl LastRan {
    fn new(written_by: Time, report: &Report, written_after: Option<Time>, earlier: Option<Self>) -> Self {
        let mut word = Self {
            state: report.state,
            bound_for: report.health.bound_for,
            written_by,
            measurements: report.health.measurements.clone(),
            boot: report.boot,
            written_after,
            dropped: Recent::default(),
        };
        if let Some(earlier) = earlier.filter(|it| it.boot == report.boot) {
            (word.written_after, word.dropped) = (written_after.max(earlier.written_after), earlier.dropped);
            let named = BTreeSet::from_iter(earlier.state.running.into_iter().chain([earlier.state.newest]));
            named.into_iter().filter(|&it| it > report.state.newest).for_each(|it| word.dropped.push(it));
        }
        word
    }

    pub fn has_dropped(&self, version: Version) -> bool {
        self.dropped.iter().any(|&it| it == version)
    }
}

struct Row {
    report: Verified<Report>,
    /// Whether the report named the boot that shore's lists then had.
    is_current: bool,
    heard_at: Time,
    /// When the report was written, if the fastest of its boot's reports took no time to come.
    written_at: Time,
    /// Shore's stamp when a new report last came, of any boot.
    heard_under: Stamp,
    boots: Boots,
    /// Another boot's report has come since, which may be the newer or the older.
    is_contested: bool,
    last_ran: Option<LastRan>,
    /// Since when all of the boat's reports have named no model.
    unconfirmed_since: Option<Time>,
    /// Whether `unconfirmed_since` has been reset once, because the boat was away.
    was_away: bool,
    /// The failure that the boat reports, with the last line of text that it sent for it. Alarms leave the line out.
    failure: Option<HookFailure>,
}

impl Row {
    fn is_unproven(&self) -> bool {
        self.is_contested || !self.boots.has_outlived_every_start(self.report.boot)
    }

    fn is_unconfirmed_until(&self, time: Time) -> bool {
        self.unconfirmed_since.is_some_and(|since| time - since >= NO_MODEL_AFTER)
    }

    /// Serial numbers count the seconds of a boot, by a clock that may lose one in a thousand.
    fn date(&mut self, now: Time, report: &Report, written_after: Option<Time>) {
        let lasted =
            report.serial.checked_sub(self.report.serial).filter(|_| report.boot == self.report.boot);
        let reckoned = lasted.map_or(now, |it| now.min(self.written_at + millis(1001 * u64::from(it))));
        self.written_at = reckoned.max(written_after.unwrap_or_default());
    }

    fn note_failure(&mut self, report: &Report) {
        let known = self.failure.clone().map(|failure| HookFailure { line: Default::default(), ..failure });
        if known != report.diagnosis.failure {
            self.failure.clone_from(&report.diagnosis.failure);
        }
    }

    /// A boat that was away may have run a model meanwhile, and be loading the next. So its time begins again, but
    /// only once, since some boats are never in contact for long.
    fn note_model(&mut self, now: Time, report: &Report) {
        let is_back = now - self.heard_at > NO_MODEL_AFTER + POLL_ANSWER_TIMEOUT
            && !self.is_unconfirmed_until(self.heard_at);
        (self.unconfirmed_since, self.was_away) = match self.unconfirmed_since {
            _ if report.state.running.is_some() => (None, false),
            Some(_) if is_back && !self.was_away => (Some(now), true),
            since => (since.or(Some(now)), self.was_away),
        };
    }
}

impl ReportTable {
    pub fn new(boot: u32) -> Self {
        Self {
            boot,
            stamp: Stamp { number: 0, shore_boot: boot },
            signed: Recent::default(),
            rows: BTreeMap::new(),
            relays: BTreeMap::new(),
            heirs: BTreeSet::new(),
            forbidden_since: BTreeMap::new(),
            to_ask_again: Vec::new(),
            confirmations: Confirmations::default(),
            clones: Clones::default(),
            witnesses: Witnesses::default(),
        }
    }

    pub fn boot(&self) -> u32 {
        self.boot
    }

    /// From now on, no report that names an earlier list is evidence. Those that have come remain so.
    pub(crate) fn set_boot(&mut self, boot: u32) {
        self.boot = boot;
    }

    pub(crate) fn note_stamp(&mut self, now: Time, stamp: Stamp) {
        if stamp.shore_boot != self.stamp.shore_boot || stamp.number < self.stamp.number {
            self.rows.values_mut().for_each(|row| row.boots.renumber(stamp.number));
        }
        if stamp != self.stamp {
            self.signed.push((stamp, now));
        }
        self.stamp = stamp;
    }

    /// An empty table that dates reports by this one's boot, and by the latest list.
    pub(crate) fn for_another_track(&self) -> Self {
        let mut table = Self::new(self.boot);
        if let Some(&(stamp, signed_at)) = self.signed.iter().find(|(stamp, _)| *stamp == self.stamp) {
            table.note_stamp(signed_at, stamp);
        }
        table
    }

    /// Ignores a report that is a repeat, or was overtaken on its way.
    pub fn enter(&mut self, now: Time, report: Verified<Report>) {
        let signed = self.signed.iter().find(|(stamp, _)| *stamp == report.stamp).map(|&(_, at)| at);
        self.heirs.extend(report.is_of_an_heir().then_some(report.boat));
        if report.state == State::of_a_relay(report.state.newest) {
            return signed.into_iter().for_each(|at| self.enter_relayed(&report, at));
        }
        let signs_lists = self.stamp.shore_boot == self.boot;
        let is_current = report.stamp.shore_boot == self.boot;
        if signs_lists && !is_current && self.current(report.boat).is_some() {
            return;
        }
        let new = || Row {
            report: report.clone(),
            is_current,
            heard_at: now,
            written_at: now,
            heard_under: self.stamp,
            boots: Boots::default(),
            is_contested: false,
            last_ran: None,
            unconfirmed_since: None,
            was_away: false,
            failure: None,
        };
        let row = self.rows.entry(report.boat).or_insert_with(new);
        // Only this shore's own lists or questions date a report. A higher number is from before a rotation.
        let is_dated = report.stamp.shore_boot == self.stamp.shore_boot && report.stamp <= self.stamp;
        let named = if is_dated { report.stamp.number } else { 0 };
        // Of all the reports that follow a question, only the answer names it.
        let named = if signs_lists { named } else { named.max(row.boots.ran_until(report.boot)) };
        let is_latest = row.boots.is_latest(report.boot, named, row.report.boot);
        if signs_lists {
            row.boots.forget_namesake(&report, named);
        }
        let span = signed.map(|at| Span::of(now, &report, at));
        if !row.boots.enter(now, &report, named, self.stamp.number, span) {
            return;
        }
        (row.is_contested, row.heard_under) = (!is_latest, self.stamp);
        if row.is_contested {
            return;
        }
        self.relays.remove(&report.boat);
        row.date(now, &report, signed);
        row.note_model(now, &report);
        row.note_failure(&report);
        // A report that may be a replay does not outlast the next one.
        let is_proven = row.is_current || row.boots.ran_until(row.report.boot) > 0 && !signs_lists;
        let earlier = row.last_ran.take().filter(|_| is_proven);
        row.last_ran = match report.state.running {
            Some(_) => Some(LastRan::new(now.min(row.written_at + SERIAL_LEAD), &report, signed, earlier)),
            None => earlier,
        };
        (row.report, row.is_current, row.heard_at) = (report, is_current, now);
    }

    fn enter_relayed(&mut self, report: &Report, written_after: Time) {
        let boat = report.boat;
        let failure = self.report(boat).filter(|it| it.is_of_an_heir());
        let is_overtaken = self.relays.get(&boat).is_some_and(|it| it.written_after >= written_after)
            || failure
                .is_some_and(|it| it.stamp.shore_boot == report.stamp.shore_boot && it.stamp > report.stamp);
        if is_overtaken {
            return;
        }
        if failure.is_some() {
            self.rows.remove(&boat);
        }
        let (newest, inherited) = (report.state.newest, report.health.last_ran);
        self.relays.insert(boat, Relayed { newest, inherited, written_after });
    }

    pub fn report(&self, boat: BoatId) -> Option<&Report> {
        self.rows.get(&boat).map(|row| &*row.report)
    }

    /// The boat's report, if that was written since shore started.
    pub fn current(&self, boat: BoatId) -> Option<&Report> {
        self.rows.get(&boat).filter(|row| row.is_current).map(|row| &*row.report)
    }

    /// The boat's report and when it was written, if it has just come and that time is sure to within minutes.
    pub(crate) fn just_dated(&self, boat: BoatId, now: Time) -> Option<(&Report, Time)> {
        let row = self.rows.get(&boat).filter(|row| row.is_current && row.heard_at == now)?;
        let place = self.signed.iter().position(|(stamp, _)| *stamp == row.report.stamp)?;
        let replaced_at = place.checked_sub(1).map_or(now, |next| self.signed[next].1);
        (row.written_at - replaced_at < READING_DELAY).then_some((&*row.report, row.written_at))
    }

    /// The boat's report, if that is current or comes from a boot that has answered a question.
    pub(crate) fn since_start(&self, boat: BoatId) -> Option<&Report> {
        let row = self.rows.get(&boat).filter(|row| row.boots.ran_until(row.report.boot) > 0);
        self.current(boat).or(row.map(|row| &*row.report))
    }

    pub(crate) fn failure(&self, boat: BoatId) -> Option<&HookFailure> {
        self.rows.get(&boat)?.failure.as_ref()
    }

    pub(crate) fn last_ran(&self, boat: BoatId) -> Option<&LastRan> {
        self.rows.get(&boat)?.last_ran.as_ref()
    }

    /// The boat's word that it never ran the track, if it has given that since this version was forbidden.
    pub(crate) fn relayed_after(&self, boat: BoatId, version: Version) -> Option<&Relayed> {
        let since = self.forbidden_since(version)?;
        self.relays.get(&boat).filter(|word| word.written_after >= since)
    }

    pub(crate) fn heirs(&self) -> &BTreeSet<BoatId> {
        &self.heirs
    }

    /// Takes all the versions that are rolled back or withdrawn. No word on one release counts for the next with its number.
    pub(crate) fn note_forbidden(
        &mut self,
        now: Time,
        fates: Vec<(Version, Fate)>,
        to_ask_again: Vec<BoatId>,
    ) {
        let before = std::mem::take(&mut self.forbidden_since);
        for (version, fate) in fates {
            let since = match (before.get(&version), fate) {
                (None, _) => now,
                (Some(&(since, known)), _) if known == fate => since,
                (Some(&(since, _)), Fate::Succeeded)
                | (Some(&(since, Fate::RolledBack(_))), Fate::Dropped) => since,
                _ => {
                    let words = self.rows.values_mut().flat_map(|row| &mut row.last_ran);
                    words.for_each(|word| word.dropped.retain(|&it| it != version));
                    now
                }
            };
            self.forbidden_since.insert(version, (since, fate));
        }
        self.to_ask_again = to_ask_again;
        self.confirmations
            .follow(self.forbidden_since.iter().map(|(&version, &(since, _))| (version, since)));
    }

    pub(crate) fn forbidden_since(&self, version: Version) -> Option<Time> {
        self.forbidden_since.get(&version).map(|&(since, _)| since)
    }

    /// Whether the last call of `note_forbidden` had a live release under this number.
    pub(crate) fn was_succeeded(&self, version: Version) -> bool {
        self.forbidden_since.get(&version).is_some_and(|&(_, fate)| fate == Fate::Succeeded)
    }

    pub(crate) fn to_ask_again(&self) -> impl Iterator<Item = BoatId> {
        self.to_ask_again.iter().copied()
    }

    /// Whether the boat had dropped the version when it spoke, or spoke under a list that is later than the rollback.
    pub(crate) fn is_after_rollback(&self, word: &LastRan, version: Version) -> bool {
        word.has_dropped(version) || self.is_written_after(word, version)
    }

    pub(crate) fn is_written_after(&self, word: &LastRan, version: Version) -> bool {
        self.forbidden_since(version).is_some_and(|since| word.written_after >= Some(since))
    }

    /// Whether only a new report from the boat can show that its row is the latest.
    pub(crate) fn is_contested(&self, boat: BoatId) -> bool {
        self.rows.get(&boat).is_some_and(|row| row.is_contested)
    }

    /// The boats whose current report is an alarm.
    pub(crate) fn unhealthy(&self) -> impl Iterator<Item = BoatId> {
        self.rows.iter().filter(|(_, row)| row.is_current && row.report.is_unhealthy()).map(|(&boat, _)| boat)
    }

    /// The boats of which two are running, though the log does not say so.
    pub(crate) fn new_clones(&self, now: Time) -> impl Iterator<Item = BoatId> {
        let overlapping = self.rows.iter().filter(move |(_, row)| row.boots.overlap(now));
        overlapping.map(|(&boat, _)| boat).filter(|boat| !self.clones.standing.contains(boat))
    }

    /// Takes the clones that the log has. What was said in the name of one that it no longer has may be the word of the boat
    /// that has gone, and is forgotten.
    pub(crate) fn follow_clones(&mut self, logged: &Clones) {
        for boat in logged.ended_since(&self.clones) {
            self.rows.remove(&boat);
            self.relays.remove(&boat);
            self.confirmations.forget(boat);
        }
        self.clones.clone_from(logged);
    }

    /// The log's clones, as this table last took them.
    pub(crate) fn clones(&self) -> &Clones {
        &self.clones
    }

    /// Whether some boat has seemed to be two since the latest list, so that it takes another to tell.
    pub(crate) fn suspects_a_clone(&self) -> bool {
        self.rows.values().any(|row| row.boots.was_suspected_by(self.stamp.number))
    }

    /// The boats that have either just restarted, or been joined by a clone.
    pub(crate) fn restarted(&self, now: Time) -> impl Iterator<Item = BoatId> {
        self.rows.iter().filter(move |(_, row)| row.boots.is_worth_a_poll(now)).map(|(&boat, _)| boat)
    }

    /// The boats whose rows may be of a start that has ended.
    pub(crate) fn unproven(&self) -> impl Iterator<Item = BoatId> {
        self.rows.iter().filter(|(_, row)| row.is_unproven()).map(|(&boat, _)| boat)
    }

    /// Whether an unproven boat has reported since the latest question.
    pub(crate) fn has_news_to_prove(&self) -> bool {
        self.rows.values().any(|row| row.heard_under == self.stamp && row.is_unproven())
    }

    /// Whether two of the boat's reports, far enough apart, have named no model. One alone may be from a boat that
    /// then left range.
    pub(crate) fn is_long_unconfirmed(&self, boat: BoatId) -> bool {
        self.rows.get(&boat).is_some_and(|row| row.is_unconfirmed_until(row.heard_at))
    }

    /// The boats whose next report would show whether they have no model.
    pub(crate) fn to_confirm(&self, now: Time) -> impl Iterator<Item = BoatId> {
        let is_due = move |row: &Row| {
            row.is_unconfirmed_until(now)
                && !row.is_unconfirmed_until(row.heard_at)
                && now - row.heard_at < LATELY
        };
        self.rows.iter().filter(move |(_, row)| is_due(row)).map(|(&boat, _)| boat)
    }

    /// When shore last had a report from any boat.
    pub(crate) fn last_heard(&self) -> Option<Time> {
        self.rows.values().map(|row| row.heard_at).max()
    }

    /// How old the boat's report is at least. It may have been long on its way.
    pub(crate) fn age(&self, boat: BoatId, now: Time) -> Option<Duration> {
        self.rows.get(&boat).map(|row| now - row.heard_at.min(row.written_at + SERIAL_LEAD))
    }

    pub fn silence(&self, boat: BoatId, now: Time) -> Option<Duration> {
        self.rows.get(&boat).map(|row| now - row.heard_at)
    }

    /// Where the boats are that have reported lately.
    pub(crate) fn map(&self, now: Time) -> Arc<[Whereabouts]> {
        let rows = self.rows.iter().filter(|(_, row)| now - row.heard_at < LATELY);
        rows.map(|(&boat, Row { report, .. })| Whereabouts {
            boat,
            position: report.position,
            hops: report.hops,
            neighbours: report.neighbours.clone(),
        })
        .collect()
    }

    /// Whether some boats have reported lately, and none of them has named an older `daemon`.
    pub(crate) fn all_run_at_least(&self, daemon: [u8; 3], now: Time) -> bool {
        let mut lately = self.rows.values().filter(|row| now - row.heard_at < LATELY).peekable();
        lately.peek().is_some() && !lately.any(|row| self.runs_older_than(row.report.boat, daemon))
    }

    /// Whether the boat's last report names an older `daemon`.
    pub(crate) fn runs_older_than(&self, boat: BoatId, daemon: [u8; 3]) -> bool {
        self.report(boat).map(|it| it.diagnosis.daemon).is_some_and(|named| named != [0; 3] && named < daemon)
    }

    pub fn heard(&self, boat: BoatId, now: Time) -> Heard {
        match self.silence(boat, now) {
            Some(silence) if silence < LATELY => Heard::Lately,
            Some(silence) if silence < REPORT_EXPIRY => Heard::AWhileAgo,
            _ => Heard::Never,
        }
    }
}
