//! Decides which boats may still run a forbidden version, which is one that is rolled back or withdrawn.
//!
//! A boat that could have got such a version counts until its own signed report clears it. No wall clock takes part, and a
//! restart of shore forgets only the good news. A later rollback takes nothing back, though a clone or a reused number does.
//! Once a rotation or a restore may have hidden a stage, every boat could have.
//! So could a boat that says that its detector got a model under another name, until it names a model of its own.
//! And if a cloned boat could have got it, so could every boat, since one of the two hulls may have taken its name.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
};

use driftnet_base::Time;
use driftnet_node::Ledger;
use driftnet_release::{BitSet, BoatId, Content, Epoch, Stage, State, TrackName, Version, Waiting};

use crate::{
    context::{Context, TrackFacts},
    log::{Exposures, Parting, Runners},
    reports::{Fate, LastRan, ReportTable},
    timers::REVERT_QUESTION_DELAY,
};

/// A rotation names what it withdraws only by a hash, so shore tries this many numbers above its newest, and so many in all.
const MOST_AHEAD: u32 = 64;
const MOST_TRIED: usize = 1024;

/// The forbidden versions of one track.
pub(crate) struct Forbidden<'a> {
    track: TrackFacts<'a>,
    versions: BTreeMap<Version, Recalled<'a>>,
    /// The one that shore learnt of last.
    latest: Option<Version>,
    exposures: Exposures,
}

struct Recalled<'a> {
    fate: Fate,
    stages: Vec<&'a Stage>,
    /// Whether it can have had no other stages.
    are_all: bool,
}

impl Recalled<'_> {
    fn could_reach(&self, boat: BoatId, ran_the_track: bool) -> bool {
        let is_for_it = |it: &&Stage| it.includes(boat) && (ran_the_track || !it.is_for_all());
        ran_the_track && !self.are_all || self.stages.iter().any(is_for_it)
    }
}

impl<'a> Forbidden<'a> {
    pub fn on(track: TrackFacts<'a>) -> Self {
        let (ledger, state) = (track.ledger, track.state);
        let mut exposures = state.exposures.clone();
        missed(track.cx, ledger).iter().for_each(|missed| exposures.note_runners(missed));
        exposures.heirs.extend(track.reports.heirs());
        let mut versions = BTreeMap::new();
        for release in ledger.releases().into_iter().filter(|it| ledger.is_rolled_back(it)) {
            let (version, stages) = (release.version, ledger.stages(release));
            let new = Recalled { fate: Fate::RolledBack(release.epoch), stages: Vec::new(), are_all: true };
            let recalled = versions.entry(version).or_insert(new);
            recalled.stages.extend(stages);
            let are_lost = ledger.staged_percent(release)
                < state.releases.of(version).map_or(0.0, |it| it.reached)
                || stages.is_empty() && exposures.recalled.contains(&version);
            let is_rotated = release.epoch < ledger.trust().epoch() || exposures.reused.contains(&version);
            recalled.are_all &= !are_lost && !is_rotated && Some(version) > exposures.restored_at;
        }
        // A rollback outlasts the manifest and stages of its version.
        let forgotten = ledger.records().filter_map(|record| match &record.content {
            Content::Rollback(it) => Some(it.version).filter(|&it| ledger.release(it).is_none()),
            _ => None,
        });
        for version in exposures.recalled.iter().copied().chain(withdrawn_versions(ledger)).chain(forgotten) {
            let fate = if ledger.release(version).is_some() { Fate::Succeeded } else { Fate::Dropped };
            versions.entry(version).or_insert(Recalled { fate, stages: Vec::new(), are_all: false });
        }
        let since = |it: &Version| track.reports.forbidden_since(*it).unwrap_or(Time::NEVER);
        Self { track, latest: versions.keys().copied().max_by_key(since), versions, exposures }
    }

    /// Whether a boat that names this version has yet to hear that it must not run it.
    fn bars(&self, version: &Version) -> bool {
        self.versions.get(version).is_some_and(|it| it.fate != Fate::Succeeded)
    }

    fn ran_the_track(&self, boat: BoatId, version: Version) -> bool {
        self.track.cx.trust().is_run_by(self.track.name, boat) || self.exposures.could_get(boat, version)
    }

    /// Whether a hull could have got the version as a clone. It may have taken any name since.
    fn could_reach_a_clone(&self, version: Version, recalled: &Recalled) -> bool {
        let could_get = |it: &Parting| {
            version <= it.newest && recalled.could_reach(it.boat, self.ran_the_track(it.boat, version))
        };
        self.exposures.partings.iter().any(could_get)
    }

    pub fn standing_of(&self, boat: BoatId) -> Standing<'_> {
        let TrackFacts { cx, name, reports, .. } = self.track;
        let word = reports.last_ran(boat);
        Standing {
            forbidden: self,
            boat,
            word,
            is_on_track: cx.trust().is_run_by(name, boat),
            is_heir: word.is_none() && self.exposures.heirs.contains(&boat),
            is_believed: !self.track.is_cloned(boat)
                && (word.is_none() || reports.since_start(boat).is_some()),
        }
    }
}

/// Where one boat stands.
pub(crate) struct Standing<'a> {
    forbidden: &'a Forbidden<'a>,
    boat: BoatId,
    word: Option<&'a LastRan>,
    is_on_track: bool,
    is_heir: bool,
    /// Whether what it has said can clear it.
    is_believed: bool,
}

/// What a view shows of that.
pub(crate) struct Reverts {
    /// The forbidden versions that it could have got, oldest first.
    pub exposed_to: Vec<Version>,
    /// Those of them that it has cleared itself of.
    pub has_left: Vec<Version>,
}

impl Reverts {
    pub fn are_owed(&self) -> bool {
        self.has_left.len() < self.exposed_to.len()
    }
}

impl Standing<'_> {
    /// The forbidden versions that the boat may still run, newest first.
    fn owed(&self) -> impl DoubleEndedIterator<Item = Version> {
        let Forbidden { track, versions, latest, .. } = self.forbidden;
        // A word that follows every rollback clears all the versions below the one that it names.
        let follows_all = |word: &&LastRan| latest.is_some_and(|it| track.reports.is_written_after(word, it));
        let lowest =
            self.word.filter(follows_all).filter(|_| self.is_believed).and_then(|it| it.state.running);
        let open = versions.range(lowest.unwrap_or(Version(0))..).rev();
        open.filter(|&(&version, it)| self.is_exposed(version, it) && !self.has_left(version))
            .map(|(&it, _)| it)
    }

    /// Tells only of the `named` versions, and of the oldest and the newest that the boat may still run. To tell of all would
    /// cost boats times rollbacks.
    pub fn reverts(&self, named: &BTreeSet<Version>) -> Reverts {
        let versions = &self.forbidden.versions;
        let is_exposed =
            |version: &Version| versions.get(version).is_some_and(|it| self.is_exposed(*version, it));
        let mut exposed_to = Vec::from_iter(named.iter().copied().filter(is_exposed));
        let has_left = exposed_to.iter().copied().filter(|&it| self.has_left(it)).collect();
        let mut owed = self.owed();
        exposed_to
            .extend([owed.next(), owed.next_back()].into_iter().flatten().filter(|it| !named.contains(it)));
        exposed_to.sort_unstable();
        Reverts { exposed_to, has_left }
    }

    fn is_exposed(&self, version: Version, recalled: &Recalled) -> bool {
        let Self { forbidden, boat, .. } = *self;
        self.is_heir && !(recalled.are_all && recalled.stages.is_empty())
            || recalled.could_reach(boat, self.is_on_track || forbidden.exposures.could_get(boat, version))
            || forbidden.could_reach_a_clone(version, recalled)
            || self.word.is_some_and(|it| it.state.running == Some(version))
    }

    fn has_left(&self, version: Version) -> bool {
        let (forbidden, boat, track) = (self.forbidden, self.boat, self.forbidden.track);
        if !self.is_believed {
            return false;
        }
        let has_confirmed = track.reports.confirmations.has(version, boat);
        // A boat that has yet to hear of one rollback may lack another. That casts no doubt on what it had said before.
        let lacks_a_rollback = |named: &Version| {
            forbidden.bars(named)
                && (*named == version || !has_confirmed && track.reports.forbidden_since(*named).is_some())
        };
        let Some(word) = self.word else {
            // An heir that has fallen back to an earlier program knows nothing of its duty.
            return track.reports.relayed_after(boat, version).is_some_and(|it| {
                !lacks_a_rollback(&it.newest)
                    && it.inherited.map_or(!self.is_heir, |it| !lacks_a_rollback(&it))
            });
        };
        let is_after_rollback = has_confirmed || track.reports.is_after_rollback(word, version);
        match word.state.running.cmp(&Some(version)) {
            // It may have fallen back to this version since an earlier report.
            Ordering::Greater => is_after_rollback,
            Ordering::Equal if forbidden.bars(&version) => false,
            // A boat on an older version could move on to this one, unless it has heard that it must not.
            _ => {
                let is_just_barred = forbidden.bars(&version) && track.reports.was_succeeded(version);
                !word.bound_for.iter().chain([&word.state.newest]).any(lacks_a_rollback)
                    && !is_just_barred
                    && !may_mean_the_withdrawn(track, boat, word, version)
                    && is_after_rollback
            }
        }
    }
}

/// What has changed in the boats' confirmations. Only a new word or a new version can change one.
fn confirmed_lately(forbidden: &Forbidden) -> Vec<(Version, BoatId, bool)> {
    let TrackFacts { cx, reports, .. } = forbidden.track;
    let all = Vec::from_iter(forbidden.versions.keys().copied());
    let Some(&first) = all.iter().min_by_key(|it| reports.forbidden_since(**it).unwrap_or(Time::NEVER))
    else {
        return Vec::new();
    };
    let new = Vec::from_iter(all.iter().copied().filter(|&it| reports.forbidden_since(it).is_none()));
    let mut changes = Vec::new();
    for boat in cx.credentials.roster.ever_enrolled(cx.trust()).map(|it| it.id) {
        let has_spoken =
            reports.silence(boat, cx.now).is_some_and(|it| it <= cx.now - reports.confirmations.read_at);
        let versions = if has_spoken || reports.relayed_after(boat, first).is_some() { &all } else { &new };
        if !versions.is_empty() {
            let standing = forbidden.standing_of(boat);
            let said = versions.iter().map(|&version| (version, boat, standing.has_left(version)));
            changes.extend(
                said.filter(|&(version, _, has_left)| has_left != reports.confirmations.has(version, boat)),
            );
        }
    }
    changes
}

/// Finds the boats that would not speak again by themselves, though only a later report can clear them.
pub(crate) fn watch(cx: &Context, name: TrackName, reports: &mut ReportTable) {
    let track = TrackFacts::new(cx, name, reports);
    let (forbidden, trust) = (Forbidden::on(track), cx.trust());
    let is_due = |it: &Version| {
        track.reports.forbidden_since(*it).is_some_and(|since| track.cx.now - since >= REVERT_QUESTION_DELAY)
    };
    let latest = forbidden.versions.keys().max_by_key(|it| track.reports.forbidden_since(**it));
    let must_be_asked = |&boat: &BoatId| {
        let Some(word @ LastRan { state, .. }) = track.reports.last_ran(boat) else { return false };
        let is_beyond_all = state.running.as_ref() > forbidden.versions.keys().next_back()
            && latest.is_none_or(|&it| track.reports.is_after_rollback(word, it));
        if is_beyond_all || state.running.iter().chain([&state.newest]).any(|it| forbidden.bars(it)) {
            return false;
        }
        forbidden.standing_of(boat).owed().any(|it| is_due(&it))
    };
    let boats = track.cx.credentials.roster.ever_enrolled(trust).map(|it| it.id);
    let boats =
        boats.filter(must_be_asked).filter(|&it| !trust.is_revoked(it) && !track.is_cloned(it)).collect();
    let fates = forbidden.versions.iter().map(|(&version, it)| (version, it.fate)).collect();
    for (version, boat, has_left) in confirmed_lately(&forbidden) {
        reports.confirmations.set(cx.now, version, boat, has_left);
    }
    reports.confirmations.read_at = cx.now;
    reports.note_forbidden(cx.now, fates, boats);
}

/// Whether the boat runs this number or is about to, and has not shown that it means the release which has it now. A
/// boat can follow a stage of that release only once it has the rotation.
fn may_mean_the_withdrawn(track: TrackFacts, boat: BoatId, word: &LastRan, version: Version) -> bool {
    let (ledger, State { running, newest, held_percent, waiting, .. }) = (track.ledger, word.state);
    let Ok(successor) = ledger.live_release(version) else { return false };
    let mut followed =
        ledger.stages(successor).iter().filter(|it| word.measurements.follows(it.plan.signed_at));
    if running == Some(version) {
        // Until it has reverted, a boat that has just heard of all this still names the number.
        let may_be_reverting = newest == version && held_percent < 100;
        return may_be_reverting || !word.has_dropped(version) && !followed.any(|it| it.includes(boat));
    }
    let is_bound = word.bound_for == Some(version) || newest == version && waiting != Some(Waiting::NoStage);
    is_bound && !word.has_dropped(version) && followed.next().is_none()
}

/// What the entry of this record must say of the labels, which a later declaration may replace.
pub(crate) fn runners_to_note(cx: &Context, record: &Content) -> Vec<Runners> {
    let (track, serial) = match record {
        Content::Stage(stage) => (Some(stage.track), 0),
        Content::Declaration(declared) => (None, declared.declaration.serial),
        _ => return Vec::new(),
    };
    let is_concerned = |it: &&Ledger| track.is_none_or(|track| track == it.track()) && is_labelled(it);
    let is_behind = cx.state.branches.awaits_catching_up();
    let note = |ledger: &Ledger| Runners {
        track: ledger.track(),
        newest: ledger.releases()[0].version,
        boats: cx.credentials.roster(ledger).boats.iter().map(|it| it.id.0).collect(),
        declared: if is_behind { 0 } else { serial.max(ledger.trust().declarations_made()) },
        is_of_a_restore: false,
    };
    cx.node.ledgers().iter().filter(is_concerned).map(note).collect()
}

/// What a restored shore must assume of the time that its log lacks. A declaration that was replaced unseen may have put
/// any boat on the track.
pub(crate) fn missed(cx: &Context, ledger: &Ledger) -> Option<Runners> {
    if !cx.state.branches.awaits_catching_up() {
        return None;
    }
    let (track, trust) = (ledger.track(), ledger.trust());
    let (noted, declared) = (cx.state.track(track).exposures.declared, trust.declarations_made());
    let standing = cx.node.ledgers().records().filter_map(|it| match &it.content {
        Content::Declaration(it) => Some(it.declaration.serial).filter(|&serial| serial > noted),
        _ => None,
    });
    let has_gap =
        is_labelled(ledger) && BTreeSet::from_iter(standing).len() < declared.saturating_sub(noted) as usize;
    let everyone = || cx.credentials.roster.ever_enrolled(trust).map(|it| it.id.0).collect();
    let newest = withdrawn_versions(ledger).fold(ledger.releases()[0].version, Version::max);
    let boats = if has_gap { everyone() } else { BitSet::default() };
    Some(Runners { track, newest, boats, declared, is_of_a_restore: true })
}

fn is_labelled(ledger: &Ledger) -> bool {
    ledger.trust().founding(ledger.track()).is_some_and(|it| !it.boats.is_everyone())
}

/// The recent versions that rotations say they have withdrawn.
pub(crate) fn withdrawn_versions(ledger: &Ledger) -> impl Iterator<Item = Version> {
    let tried = if ledger.trust().epoch() > Epoch::FIRST { MOST_TRIED } else { 0 };
    let numbers = (0..=ledger.releases()[0].version.0.saturating_add(MOST_AHEAD)).rev().take(tried);
    numbers
        .map(Version)
        .filter(|&it| ledger.trust().has_withdrawn(ledger.track(), it) && ledger.release(it).is_none())
}
