//! A shore that is made from a backup, or in another's place. It knows nothing of the orders and records that came after.
//!
//! It has caught up once it has met a boat with the very same records, and has fresh reports from most boats, of which none
//! names a later version. Neither one boat nor another shore is enough, since either may have been away since the backup.
//!
//! The log tells of the restore, and says when shore has caught up, so a restart in between changes nothing.

use std::collections::BTreeSet;

use bytes::Bytes;
use driftnet_base::Time;
use driftnet_node::Urgency;
use driftnet_release::{TrackName, Version};
use driftnet_store::Noted;

use super::Recovery;
use crate::{
    findings::Unproven,
    log::{AuditAction, Author, Entry, LocalLog, State},
    shore::Shore,
};

/// What to add to a backup's `notes`, and the versions whose rollouts are then paused. Boats hold no orders, so shore can
/// never learn whether a rollout was stopped later, or a token revoked. `name` must be drawn at random.
pub fn notes_of_restore(notes: &[Bytes], unix_s: u64, name: u32) -> (Vec<Bytes>, Vec<(TrackName, Version)>) {
    let mut log = LocalLog::open(notes);
    let state = State::of(log.entries());
    let newest = log
        .entries()
        .iter()
        .rfind(|entry| entry.track.is_default())
        .map_or(Version::FACTORY, |last| last.version);
    let paused: Vec<_> = state.rollouts().map(|(track, rollout)| (track, rollout.version)).collect();
    // Zero is the first term's ID.
    log.open_term(name.max(1), state.branches.heads());
    let entries = entries_of_restore(unix_s, newest, &paused);
    (entries.into_iter().map(|entry| log.note_for(entry)).collect(), paused)
}

/// Whether nothing has been done since a restore.
pub(super) fn ends_in_a_restore(entries: &[Entry]) -> bool {
    entries.iter().rfind(|it| it.action != AuditAction::Paused).is_some_and(Entry::suspends_tokens)
}

fn entries_of_restore(unix_s: u64, newest: Version, paused: &[(TrackName, Version)]) -> Vec<Entry> {
    let mut restored = Entry::new(unix_s, newest, AuditAction::Restored);
    restored.basis.suspends_tokens = true;
    let pause = |&(track, version): &_| Entry { track, ..Entry::new(unix_s, version, AuditAction::Paused) };
    [restored].into_iter().chain(paused.iter().map(pause)).collect()
}

/// What this run has found towards the proof.
#[derive(Default)]
pub(super) struct CatchingUp {
    /// A report that came earlier may be older than what a lost shore had confirmed.
    since: Time,
    has_equal_records: bool,
    /// How many boats have reported, and know of no later version.
    agreeing: usize,
    is_proven: bool,
}

impl Recovery {
    /// A boat has shown that it has no record which shore lacks.
    pub fn note_equal_records(&mut self) {
        (self.has_met_a_boat, self.catching_up.has_equal_records) = (true, true);
    }

    /// Call while the shared log has no open restore. What was found for an earlier one says nothing of the next.
    pub fn note_no_restore(&mut self, now: Time) {
        self.catching_up = CatchingUp { since: now, ..CatchingUp::default() };
    }
}

impl Shore {
    /// For a running shore that finds its past missing. One of several as a rule takes the entry back at once, so it adds
    /// no pauses, and tells nobody.
    pub(crate) fn enter_restore(&mut self) {
        let stands_alone = self.cluster.is_none();
        let rollouts = self.state.rollouts().filter(|_| stands_alone);
        let paused = Vec::from_iter(rollouts.map(|(track, rollout)| (track, rollout.version)));
        if stands_alone {
            (self.recovery.is_blind, self.recovery.has_met_a_boat) = (true, false);
            // The past was lost before this run began, so each report since then counts.
            self.recovery.note_no_restore(self.started);
            self.recovery.waive_witnesses();
            self.open_term_if_blind();
        }
        let mut entries = entries_of_restore(self.clock.unix_s(self.now), self.newest_version(), &paused);
        entries[0].basis.passes = self.entry_to_pass();
        for entry in entries {
            let note = self.log.note_for(entry);
            self.log.commit(&note);
            self.node.save_order(Noted { record: None, note: Some(note) }, Urgency::Committed, None);
        }
        self.state.follow(&self.log, &mut self.revision);
    }

    pub(crate) fn review_recovery(&mut self, has_neighbours: bool, in_doubt: bool) {
        self.review_bookmark();
        self.review_witnesses(has_neighbours);
        self.review_checkpoint();
        self.review_hold_numbers();
        self.review_what_awaits_boats();
        if !self.state.branches.awaits_catching_up() {
            self.recovery.review(self.now, has_neighbours, in_doubt);
        } else if self.node.neighbours_in_step() > 0 {
            self.recovery.note_equal_records();
        }
    }

    pub(crate) fn unproven_restore(&self) -> Option<Unproven> {
        let CatchingUp { has_equal_records, agreeing, is_proven, .. } = self.recovery.catching_up;
        (self.state.branches.awaits_catching_up() && !is_proven).then(|| match has_equal_records {
            true => Unproven::FewBoats {
                agreeing,
                boats: self.credentials.roster(self.node.ledger()).boats.len(),
            },
            false => Unproven::Restored,
        })
    }

    fn seek_proof(&mut self) {
        let boats = self.credentials.roster(self.node.ledger()).boats;
        let (mut heard, mut ahead) = (BTreeSet::new(), BTreeSet::new());
        self.on_each_track(|shore| {
            let ledger = shore.node.ledger_of(shore.track);
            let newest = shore.newest_version();
            let age = shore.now - shore.recovery.catching_up.since;
            let fresh = boats.iter().filter(|boat| shore.reports.silence(boat.id, shore.now) <= Some(age));
            for report in fresh.filter_map(|boat| shore.reports.since_start(boat.id)) {
                let named = report.state.newest;
                heard.insert(report.boat);
                ahead.extend(
                    (named > newest && !ledger.trust().has_withdrawn(shore.track, named))
                        .then_some(report.boat),
                );
            }
        });
        let found = &mut self.recovery.catching_up;
        found.agreeing = heard.len() - ahead.len();
        found.is_proven |= ahead.is_empty() && found.has_equal_records && 2 * found.agreeing > boats.len();
        self.recovery.has_met_a_boat |= found.is_proven;
    }

    /// Whether shore was restored, and has met no boat or still owes a rollback.
    pub(crate) fn is_behind(&self) -> bool {
        !self.recovery.has_met_a_boat && self.state.branches.awaits_catching_up()
            || self.owed_rollback().is_some() && !self.lacks_rollout_key()
    }

    /// The operator rolls back a number. A restored shore may have signed that for a release which was since withdrawn,
    /// and only then have learnt of the one that has the number now.
    fn owed_rollback(&self) -> Option<Version> {
        let is_owed = |&(version, is_published): &(Version, bool)| {
            // Until shore has its proof it publishes nothing, so the release came in an export.
            let is_new = is_published && self.recovery.catching_up.is_proven;
            !is_new && self.node.ledger_of(self.track).live_release(version).is_ok()
        };
        self.state.branches.blind_rollbacks(self.track).find(is_owed).map(|(version, _)| version)
    }

    /// Call only while nothing is being saved. Returns whether shore has signed a rollback that it owed.
    pub(crate) fn repeat_rollback(&mut self) -> bool {
        let Some(version) = self.owed_rollback() else { return false };
        let ticket = self.node.ticket();
        self.roll_back(ticket, version, Author::Shore).is_ok()
    }

    /// A restore pauses only the rollouts that its backup knew. A later one shows in its last stage, whose holdback shore
    /// would end by itself. Call only while nothing is being saved. Returns whether shore has paused one.
    pub(crate) fn pause_unknown_holdback(&mut self) -> bool {
        if self.state.restores.is_empty() || !self.recovery.has_met_a_boat {
            return false;
        }
        let state = self.state.track(self.track);
        let has_ended_here = |version| {
            let mut all = state.releases.all();
            all.any(|(it, facts)| it == version && facts.ending.is_some() && facts.staged_here == 100.0)
                || state.releases.have_crowded_out(version)
        };
        let is_unknown =
            |&version: &Version| !state.steering.has_a_word_on(version) && !has_ended_here(version);
        let holding =
            self.node.ledger_of(self.track).staged().filter(|(_, it)| !it.plan.lots.held.is_empty());
        let unknown = holding.map(|(release, _)| release.version).find(is_unknown);
        unknown.inspect(|&version| self.audit(version, AuditAction::Paused, None)).is_some()
    }

    /// Call only while nothing is being saved.
    pub(crate) fn log_catching_up(&mut self) {
        if !self.state.branches.awaits_catching_up() || self.state.branches.is_forked() {
            return;
        }
        self.seek_proof();
        // The shore in charge may have no boat in range.
        let may_say_so =
            self.recovery.catching_up.is_proven && (self.is_in_charge() || self.is_level_with_log());
        if may_say_so && !self.on_any_track(|shore| shore.owed_rollback().is_some()) {
            self.write_down(self.newest_version(), AuditAction::CaughtUp, None);
        }
    }
}
