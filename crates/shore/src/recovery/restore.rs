//! A shore that is made from a backup, or in another's place. It knows nothing of the orders and records that came after.
//!
//! It has caught up once it has met a boat with the very same records, and has fresh reports from most boats, of which none
//! names a later version. Neither one boat nor another shore is enough, since either may have been away since the backup.
//!
//! The log tells of the restore, and says when shore has caught up, so a restart in between changes nothing.

use std::collections::BTreeSet;

use bytes::Bytes;
use driftnet_base::Time;

use driftnet_release::{TrackName, Version};

use super::{Recovery, checkpoints::entry_to_pass};
use crate::{
    cluster::Cluster,
    context::{Conclusion, Context, TrackFacts},
    findings::Unproven,
    log::{AuditAction, Entry, LocalLog, State},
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

    /// What was found for an earlier restore says nothing of the next.
    pub fn note_no_restore(&mut self, now: Time) {
        self.catching_up = CatchingUp { since: now, ..CatchingUp::default() };
    }

    /// Call at each review of one of several shores.
    pub fn follow_shared_log(&mut self, cx: &Context, cluster: &Cluster) {
        if cluster.has_read() && !cx.state.branches.awaits_catching_up() {
            self.note_no_restore(cx.now);
            // A whole log has every stage, which a lone shore can be sure of only by asking a boat.
            self.has_met_a_boat |= !cluster.is_log_in_doubt();
        }
    }

    /// For a running shore that finds its past missing. One of several as a rule takes the entry back at once, so it adds
    /// no pauses, and tells nobody. The entry names the newest version of `track`.
    pub fn enter_restore(&mut self, cx: &mut Context, track: TrackName) {
        let stands_alone = cx.stands_alone();
        let rollouts = cx.state.rollouts().filter(|_| stands_alone);
        let paused = Vec::from_iter(rollouts.map(|(track, rollout)| (track, rollout.version)));
        if stands_alone {
            (self.is_blind, self.has_met_a_boat) = (true, false);
            // The past was lost before this run began, so each report since then counts.
            self.note_no_restore(cx.started);
            self.waive_witnesses();
            self.owes_a_restore = false;
            self.open_term_if_blind(cx);
        }
        let mut entries = entries_of_restore(cx.unix_s(cx.now), cx.newest_version(track), &paused);
        entries[0].basis.passes = entry_to_pass(cx);
        for entry in entries {
            let note = cx.log.note_for(entry);
            cx.log.commit(&note);
            cx.save_committed(note);
        }
        cx.follow_log();
    }

    pub fn unproven_restore(&self, cx: &Context) -> Option<Unproven> {
        let CatchingUp { has_equal_records, agreeing, is_proven, .. } = self.catching_up;
        (cx.state.branches.awaits_catching_up() && !is_proven).then(|| match has_equal_records {
            true => Unproven::FewBoats { agreeing, boats: cx.fleet().boats.len() },
            false => Unproven::Restored,
        })
    }

    fn seek_proof(&mut self, cx: &Context, tracks: &[TrackFacts]) {
        let (boats, age) = (cx.fleet().boats, cx.now - self.catching_up.since);
        let (mut heard, mut ahead) = (BTreeSet::new(), BTreeSet::new());
        for &TrackFacts { name, ledger, reports, .. } in tracks {
            let newest = cx.newest_version(name);
            let fresh = boats.iter().filter(|boat| reports.silence(boat.id, cx.now) <= Some(age));
            for report in fresh.filter_map(|boat| reports.since_start(boat.id)) {
                let named = report.state.newest;
                heard.insert(report.boat);
                ahead.extend(
                    (named > newest && !ledger.trust().has_withdrawn(name, named)).then_some(report.boat),
                );
            }
        }
        let found = &mut self.catching_up;
        found.agreeing = heard.len() - ahead.len();
        found.is_proven |= ahead.is_empty() && found.has_equal_records && 2 * found.agreeing > boats.len();
        self.has_met_a_boat |= found.is_proven;
    }

    /// Whether shore was restored, and has met no boat or still owes a rollback.
    pub fn is_behind(&self, track: TrackFacts) -> bool {
        !self.has_met_a_boat && track.cx.state.branches.awaits_catching_up()
            || self.owed_rollback(track).is_some() && !track.cx.lacks_rollout_key()
    }

    /// The operator rolls back a number. A restored shore may have signed that for a release which was since withdrawn,
    /// and only then have learnt of the one that has the number now.
    pub fn owed_rollback(&self, track: TrackFacts) -> Option<Version> {
        let is_owed = |&(version, is_published): &(Version, bool)| {
            // Until shore has its proof it publishes nothing, so the release came in an export.
            let is_new = is_published && self.catching_up.is_proven;
            !is_new && track.ledger.live_release(version).is_ok()
        };
        track.cx.state.branches.blind_rollbacks(track.name).find(is_owed).map(|(version, _)| version)
    }

    /// A restore pauses only the rollouts that its backup knew. A later one shows in its last stage, whose holdback shore
    /// would end by itself. Call only while nothing is being saved. Returns the pause of one such.
    pub fn pause_unknown_holdback(&self, track: TrackFacts) -> Option<Conclusion> {
        if track.cx.state.restores.is_empty() || !self.has_met_a_boat {
            return None;
        }
        let state = track.state;
        let has_ended_here = |version| {
            let mut all = state.releases.all();
            all.any(|(it, facts)| it == version && facts.ending.is_some() && facts.staged_here == 100.0)
                || state.releases.have_crowded_out(version)
        };
        let is_unknown =
            |&version: &Version| !state.steering.has_a_word_on(version) && !has_ended_here(version);
        let holding = track.ledger.staged().filter(|(_, it)| !it.plan.lots.held.is_empty());
        let unknown = holding.map(|(release, _)| release.version).find(is_unknown);
        unknown.map(|version| (version, AuditAction::Paused))
    }

    /// Seeks the proof, and returns whether the log may now say that shore has caught up. Call only while nothing is being saved.
    pub fn has_caught_up(&mut self, cx: &Context, tracks: &[TrackFacts]) -> bool {
        if !cx.state.branches.awaits_catching_up() || cx.state.branches.is_forked() {
            return false;
        }
        self.seek_proof(cx, tracks);
        self.catching_up.is_proven && tracks.iter().all(|&track| self.owed_rollback(track).is_none())
    }
}
