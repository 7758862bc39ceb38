//! The versions that are built on this disk, and what is known of each.
//!
//! Invariant: no build begins that would exceed the limit on installed versions, even if none can be removed.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use driftnet_base::Time;
use driftnet_release::{BoatId, Release, ReleaseId, RetryOrder, Stage, Version};
use driftnet_store::{Contents, Job, Mark};

use super::is_at_hand;
use crate::{
    chunks::ChunkTable,
    ledger::Ledger,
    output::{Event, Outputs},
};

/// Places besides the fallbacks: for the factory version, one that is being built, its base, an anchor and two proxy
/// fetches.
const OTHER_PLACES: usize = 6;

#[derive(Default)]
pub(crate) struct Installed {
    built: BTreeMap<(Version, ReleaseId), Built>,
    /// Builds that were begun, and may have left an index or loose blocks.
    unfinished: Vec<Release>,
    failed: BTreeMap<ReleaseId, Failed>,
    latest_failure: Option<Release>,
    /// For each release, the operator's latest order that this boat try it again.
    orders: BTreeMap<ReleaseId, RetryOrder>,
    /// The latest such order when the last try began. One that comes during a try asks for another.
    order_in_hand: Option<RetryOrder>,
    /// How many earlier runs of the daemon ended while the detector had this version.
    tried: BTreeMap<ReleaseId, u8>,
    /// The versions that have loaded here, and whose places among the fallbacks newer ones took.
    displaced: BTreeSet<ReleaseId>,
    /// The versions that have loaded by the boat's service record, built or not.
    pub recalled: BTreeSet<ReleaseId>,
    /// The versions that the boat has stepped back from, as their stages allow.
    set_aside: Vec<Version>,
    /// The versions whose rollback the boat may have forgotten. They count as set aside, until a station could have told it.
    unproven: Vec<Version>,
    preloaded: Vec<Stage>,
    is_the_daemons_own: bool,
    runs_from_memory: bool,
    /// The version that a hold is keeping the boat on.
    pub held_on: Option<Version>,
    /// The releases that the operator's pause keeps the boat from.
    pub paused: Vec<Release>,
    /// How many fallbacks to keep, the running one among them, besides the factory version.
    kept: usize,
    /// At shore, the further places for the versions that are current for some labels.
    pub places_for_labels: usize,
    /// The most urgent version that found no place since the last [`clear_out`](Self::clear_out).
    waiting: Option<Release>,
    /// Removals that have not ended.
    removing: usize,
    /// Marks that are not yet saved.
    marking: usize,
}

#[derive(Default)]
struct Failed {
    /// The latest order to try again that was known when the failed try began. Only a later one gives it another try.
    after: Option<RetryOrder>,
    /// The detector was down at the time, so the version may be tried again.
    excused: bool,
    /// The fault is known to be the version's. Only then is it saved, and told to shore.
    blamed: bool,
}

struct Built {
    release: Release,
    loaded: bool,
    damaged: bool,
    /// The version has loaded in this run, and needs its files no more.
    is_in_memory: bool,
    /// The version is damaged, and this disk alone cannot repair it.
    needs_help: bool,
    /// The boat has fallen past the version. It stays a fallback, but going back to it is a move forward.
    passed_over: Option<Passed>,
    /// When a build last read or wrote the whole model.
    made_at: Option<Time>,
    /// When the disk was told that the version is damaged, if it was.
    damage_marked: Option<Marked>,
}

#[derive(Clone, Copy, PartialEq)]
enum Marked {
    InThisRun,
    Earlier,
}

/// Why a boat fell past a version.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Passed {
    Refused,
    Damaged,
}

impl Built {
    fn new(release: &Release, made_at: Option<Time>) -> Self {
        let release = release.clone();
        Self {
            release,
            loaded: false,
            damaged: false,
            is_in_memory: false,
            needs_help: false,
            passed_over: None,
            made_at,
            damage_marked: None,
        }
    }

    fn is_unfit(&self) -> bool {
        self.damaged && !self.is_in_memory
    }

    fn is_usable(&self) -> bool {
        !self.is_unfit() && self.passed_over.is_none()
    }
}

impl Installed {
    pub fn new(contents: &Contents, kept: usize) -> Self {
        let built = contents.built.iter().map(|release| (key(release), Built::new(release, None))).collect();
        let mut installed = Self { built, unfinished: contents.unfinished.clone(), kept, ..Self::default() };
        installed.is_the_daemons_own = contents.is_the_daemons_own;
        installed.unproven.extend(contents.unproven.iter().filter(|_| !contents.is_the_daemons_own));
        installed.preloaded.clone_from(&contents.preloaded);
        contents.marks.iter().for_each(|(release, mark)| installed.mark(release, *mark));
        installed.runs_from_memory = contents.runs_from_memory;
        installed
    }

    /// Whether the version is built, and not known to be damaged.
    pub fn has(&self, release: &Release) -> bool {
        release.is_blank() || self.built.get(&key(release)).is_some_and(|built| !built.damaged)
    }

    pub fn is_damaged(&self, release: &Release) -> bool {
        self.built.get(&key(release)).is_some_and(|built| built.damaged)
    }

    /// Whether damage keeps the version from running.
    pub fn is_unfit(&self, release: &Release) -> bool {
        self.built.get(&key(release)).is_some_and(Built::is_unfit)
    }

    /// Call when the version is to be loaded again, and cannot be.
    pub fn note_files_needed(&mut self, release: &Release) {
        self.built.entry(key(release)).and_modify(|built| built.is_in_memory = false);
    }

    /// Whether the version's last try failed through its own fault. It may yet have another try.
    pub fn has_failed(&self, release: &Release) -> bool {
        self.failed.get(&release.id()).is_some_and(|failed| failed.blamed)
    }

    /// Whether the version's last try failed, whoever is to blame.
    pub fn did_not_load(&self, release: &Release) -> bool {
        self.failed.contains_key(&release.id())
    }

    pub fn is_given_up(&self, release: &Release) -> bool {
        let order = self.orders.get(&release.id()).copied();
        self.failed.get(&release.id()).is_some_and(|failed| !failed.excused && failed.after >= order)
    }

    pub fn begin_try(&mut self, out: &mut Outputs, release: &Release) {
        self.order_in_hand = self.orders.get(&release.id()).copied();
        self.save_tries(out, release, true);
    }

    /// Keeps the version from being tried again in this run of the daemon, unless it is excused or the operator orders
    /// a retry.
    pub fn give_up(&mut self, release: Release) {
        let (after, blamed) = (self.order_in_hand, self.has_failed(&release));
        self.failed.insert(release.id(), Failed { after, excused: false, blamed });
        self.built
            .entry(key(&release))
            .and_modify(|built| built.passed_over = built.passed_over.and(Some(Passed::Refused)));
        self.latest_failure = Some(release);
    }

    /// Saves a failure as the version's own, so that it outlasts a restart. A version that has loaded here is never to
    /// blame, and stays a fallback.
    pub fn blame(&mut self, out: &mut Outputs, release: &Release) {
        let has_loaded = self.has_loaded(release);
        if let Some(failed) = self.failed.get_mut(&release.id()).filter(|_| !has_loaded) {
            failed.blamed = true;
            let mark = failed.after.map_or(Mark::Failed, Mark::FailedAfter);
            self.save(out, release, mark);
        }
    }

    /// Saves how many runs of the daemon will have ended while the detector had this version, if this one ends now.
    pub fn save_tries(&mut self, out: &mut Outputs, release: &Release, is_trying: bool) {
        let tries = self.times_tried(release).saturating_add(is_trying.into());
        match self.built.get(&key(release)) {
            Some(built) if built.passed_over == Some(Passed::Damaged) => {
                self.save(out, release, Mark::LeftDamaged)
            }
            Some(built) if built.passed_over.is_some() => self.save(out, release, Mark::PassedOver(tries)),
            Some(built) if built.loaded => {}
            _ => self.save(out, release, Mark::Tried(tries)),
        }
    }

    fn save(&mut self, out: &mut Outputs, release: &Release, mark: Mark) {
        self.marking += 1;
        out.job(Job::Mark(release.clone(), mark));
    }

    /// Call when any mark but `Loaded` has been saved. The activator handles that one.
    pub fn handle_marked(&mut self) {
        self.marking -= 1;
    }

    pub fn is_marking(&self) -> bool {
        self.marking > 0
    }

    pub fn take_latest_failure(&mut self) -> Option<Release> {
        self.latest_failure.take()
    }

    pub fn excuse(&mut self, release: &Release) {
        self.failed.entry(release.id()).and_modify(|failed| failed.excused = true);
    }

    /// Takes every stage, and keeps what is an order for this boat to try again.
    pub fn note_order(&mut self, stage: &Stage, boat: BoatId) {
        if let Some(order) = stage.retry_order().filter(|_| stage.includes(boat)) {
            let latest = self.orders.entry(stage.release).or_insert(order);
            *latest = order.max(*latest);
        }
    }

    /// An order that has just come is to be carried out now, whatever put the version off.
    pub fn forgive_tries(&mut self, stage: &Stage, boat: BoatId) {
        if stage.retry_order().is_some() && stage.includes(boat) {
            self.tried.remove(&stage.release);
        }
    }

    pub fn has_loaded(&self, release: &Release) -> bool {
        self.built.get(&key(release)).is_some_and(|built| built.loaded)
    }

    pub fn has_ever_loaded(&self, release: &Release) -> bool {
        self.has_loaded(release) || self.recalled.contains(&release.id())
    }

    /// The versions that have loaded here, besides the factory's, each with the mark that a start should find.
    pub fn loaded(&self) -> BTreeMap<ReleaseId, Mark> {
        let mark = |built: &Built| match built.passed_over {
            None => Mark::Loaded,
            Some(Passed::Refused) => Mark::PassedOver(0),
            Some(Passed::Damaged) => Mark::LeftDamaged,
        };
        let loaded = self.built.values().filter(|built| built.loaded && !built.release.is_factory());
        loaded.map(|built| (built.release.id(), mark(built))).collect()
    }

    /// Takes versions that had loaded before the data folder was replaced. The boat may have started on an older one since,
    /// so it counts as having fallen past them.
    pub fn recall_loaded(&mut self, out: &mut Outputs, loaded: &BTreeMap<ReleaseId, Mark>) {
        self.recalled.extend(loaded.keys());
        let unknown = self.built.values().filter(|built| !built.loaded && !self.did_not_load(&built.release));
        let recalled =
            unknown.filter_map(|built| Some((built.release.clone(), *loaded.get(&built.release.id())?)));
        for (release, mark) in Vec::from_iter(recalled) {
            let mark = if mark == Mark::Loaded { Mark::LeftDamaged } else { mark };
            self.mark(&release, mark);
            self.save(out, &release, mark);
        }
    }

    pub fn times_tried(&self, release: &Release) -> u8 {
        self.tried.get(&release.id()).copied().unwrap_or(0)
    }

    pub fn made_at(&self, release: &Release) -> Option<Time> {
        self.built.get(&key(release))?.made_at
    }

    /// The newest version that loaded on this boat, is not rolled back, and is not known to be damaged. One that is
    /// set aside counts only if the boat has no way back from it.
    pub fn last_known_good(&self, ledger: &Ledger) -> Option<&Release> {
        let usable = self.fallbacks(ledger).filter(|built| built.is_usable());
        usable
            .map(|built| &built.release)
            .find(|it| !(self.is_set_aside(it) && self.has_way_back(ledger, it)))
    }

    /// Takes the versions that the boat has stepped back from, in place of any earlier ones.
    pub fn set_aside(&mut self, versions: impl Iterator<Item = Version>) {
        self.set_aside = versions.collect();
    }

    /// Whether the previous live version that loaded here, and is not set aside itself, could run. The blank model is
    /// none, and neither is an older program or config, since the return from that needs shore.
    pub fn has_way_back(&self, ledger: &Ledger, from: &Release) -> bool {
        let mut older = self.fallbacks(ledger).filter(|built| built.release.version < from.version);
        let previous = older.find(|built| !self.is_set_aside(&built.release));
        !self.is_the_daemons_own
            && previous.is_some_and(|it| it.is_usable() && it.release.model != Release::blank().model)
    }

    /// The version that a boat on this one is stepping back to, if it is.
    pub fn steps_back_to(&self, ledger: &Ledger, from: &Release) -> Option<Version> {
        let is_leaving = self.is_set_aside(from) && !ledger.is_rolled_back(from);
        self.last_known_good(ledger).filter(|&good| is_leaving && good != from).map(|good| good.version)
    }

    fn is_set_aside(&self, release: &Release) -> bool {
        self.set_aside.contains(&release.version) || self.unproven.contains(&release.version)
    }

    /// Newest first.
    pub fn unproven(&self) -> &[Version] {
        &self.unproven
    }

    pub fn end_doubt_of_trials(&mut self) {
        self.unproven.clear();
    }

    /// The newest version that a preloaded stage names for this boat, if that would be a move forward.
    pub fn preloaded<'a>(&self, ledger: &'a Ledger, boat: BoatId) -> Option<&'a Release> {
        let own = self.preloaded.iter().filter(|stage| stage.includes(boat));
        let named =
            own.filter_map(|stage| ledger.release(stage.version).filter(|it| it.id() == stage.release));
        let newest = named.filter(|release| !ledger.is_rolled_back(release)).max_by_key(|it| it.version)?;
        let is_newer = self.last_known_good(ledger).is_none_or(|good| good.version < newest.version);
        (is_newer && !self.is_given_up(newest)).then_some(newest)
    }

    /// The versions that the boat may move forward to, newest first.
    pub fn targets<'a>(&self, ledger: &'a Ledger, boat: BoatId) -> impl Iterator<Item = &'a Release> {
        let floor = self.last_known_good(ledger).map(|release| release.version);
        let allowed = move || {
            let newer = ledger.live().take_while(move |release| Some(release.version) > floor);
            let wanted = newer.filter(|release| !self.is_given_up(release) && !self.is_set_aside(release));
            wanted.filter(move |release| {
                self.may_move_to(ledger, release, boat) && !self.paused.contains(release)
            })
        };
        let must_return = self.held_on > floor && allowed().any(|release| self.is_held_on(release));
        allowed().filter(move |release| !must_return || self.is_held_on(release))
    }

    /// A boat that has lost the track's label takes no new version, but returns to one that it has run.
    pub fn may_move_to(&self, ledger: &Ledger, release: &Release, boat: BoatId) -> bool {
        let is_staged =
            || !ledger.is_rolled_back(release) && ledger.stages(release).iter().any(|it| it.includes(boat));
        ledger.allows(release, boat) || self.has_loaded(release) && is_staged()
    }

    /// A hold lets a boat that has lost this version move to it, and to no other.
    pub fn is_held_on(&self, release: &Release) -> bool {
        self.held_on == Some(release.version)
    }

    /// The newest model that the boat may run and never has, since it built it only as a base or for a neighbour. It is
    /// worth keeping until a newer one that is staged for all has loaded, because a rollback would make it the target.
    pub fn runner_up(&self, ledger: &Ledger, boat: BoatId, goals: &[Release]) -> Option<&Release> {
        let live = self.built.values().rev().filter(|built| !ledger.is_rolled_back(&built.release));
        live.take_while(|built| !(built.loaded && ledger.is_staged_for_all(&built.release)))
            .filter(|built| !built.loaded && !built.damaged)
            .map(|built| &built.release)
            .find(|model| ledger.allows(model, boat) && !self.is_given_up(model) && !goals.contains(model))
    }

    /// Fallbacks that need repairing, oldest first, since the older may be an ingredient of the newer. A factory version
    /// that has never been here is among them.
    pub fn damaged(&self, ledger: &Ledger) -> Vec<Release> {
        let absent = Some(ledger.factory()).filter(|factory| !self.built.contains_key(&key(factory)));
        let damaged = self.fallbacks(ledger).rev().filter(|built| built.damaged).map(|built| &built.release);
        absent.into_iter().chain(damaged).cloned().collect()
    }

    /// Damaged versions that the fleet has forgotten stop being fallbacks, if there is a newer one. No boat could
    /// relay their blocks, so they would be sought for ever. A neighbour may still have them, so that waits until the boat
    /// starves, or finds the damage again in a later run.
    pub fn give_up_on_forgotten(&mut self, out: &mut Outputs, ledger: &Ledger, is_starving: bool) {
        let Some(good) = self.last_known_good(ledger).map(key) else { return };
        let mut to_mark = Vec::new();
        for (_, built) in self.built.range_mut(..good).filter(|(_, it)| it.loaded && it.damaged) {
            let release = &built.release;
            if release.is_factory() || ledger.is_recent(release.version) || ledger.is_rolled_back(release) {
                continue;
            }
            if is_starving || built.damage_marked == Some(Marked::Earlier) {
                built.loaded = false;
            } else if built.damage_marked.replace(Marked::InThisRun).is_none() {
                to_mark.push(release.clone());
            }
        }
        to_mark.iter().for_each(|release| self.save(out, release, Mark::LeftDamaged));
    }

    /// Every version that is built or begun.
    pub fn all(&self) -> impl DoubleEndedIterator<Item = &Release> {
        self.sound_or_damaged().chain(&self.unfinished)
    }

    /// Every version that is built.
    pub fn sound_or_damaged(&self) -> impl DoubleEndedIterator<Item = &Release> {
        self.built.values().map(|built| &built.release)
    }

    /// Every version that is not known to be damaged.
    pub fn sound(&self) -> impl Iterator<Item = &Release> {
        self.built.values().filter(|built| !built.damaged).map(|built| &built.release)
    }

    /// The models that neighbours may fetch blocks of.
    pub fn servable(&self, ledger: &Ledger) -> Vec<&Release> {
        self.sound().filter(|release| !ledger.is_rolled_back(release)).collect()
    }

    /// Returns whether there is a place in which to build the version. A version that is to be repaired has one
    /// already.
    pub fn begin(&mut self, release: &Release) -> bool {
        if self.built.contains_key(&key(release)) {
            return true;
        }
        if self.built.len() >= self.capacity() {
            self.waiting.get_or_insert_with(|| release.clone());
            return false;
        }
        self.note_unfinished(release);
        true
    }

    pub fn note_unfinished(&mut self, release: &Release) {
        if self.all().all(|other| other != release) {
            self.unfinished.push(release.clone());
        }
    }

    pub fn add(&mut self, release: &Release, now: Time) {
        self.unfinished.retain(|other| other != release);
        // This may be the base that a newer version's repair lacked, and that repair is then worth waiting for.
        self.built.range_mut(key(release)..).for_each(|(_, built)| built.needs_help = false);
        let built = self.built.entry(key(release)).or_insert_with(|| Built::new(release, None));
        built.damaged = false;
        built.made_at = Some(now);
        // A factory version that has come over the air is a fallback from the start, as a provisioned one is.
        built.loaded |= release.is_factory();
    }

    pub fn mark(&mut self, release: &Release, mark: Mark) {
        let failed = |after| Failed { after, excused: false, blamed: true };
        match mark {
            Mark::Failed => _ = self.failed.insert(release.id(), failed(None)),
            Mark::FailedAfter(order) => _ = self.failed.insert(release.id(), failed(Some(order))),
            Mark::Tried(times) | Mark::PassedOver(times) => _ = self.tried.insert(release.id(), times),
            Mark::LeftDamaged => {}
            Mark::Displaced => _ = self.displaced.insert(release.id()),
            // The detector works, so any version up to this one that it refused is worth falling back to again.
            Mark::Loaded => {
                self.failed.remove(&release.id());
                self.tried.remove(&release.id());
                self.displaced.remove(&release.id());
                self.built.range_mut(..=key(release)).for_each(|(_, built)| built.passed_over = None)
            }
        }
        if let Some(built) = self.built.get_mut(&key(release)) {
            built.loaded = mark.has_loaded();
            built.is_in_memory = self.runs_from_memory && mark == Mark::Loaded;
            built.damage_marked = (mark == Mark::LeftDamaged).then_some(Marked::Earlier);
            built.passed_over = match mark {
                Mark::PassedOver(_) => Some(Passed::Refused),
                Mark::LeftDamaged => Some(Passed::Damaged),
                _ => None,
            };
        }
    }

    pub fn pass_over(&mut self, out: &mut Outputs, release: &Release, why: Passed) {
        self.built.entry(key(release)).and_modify(|built| built.passed_over = Some(why));
        self.save_tries(out, release, false);
    }

    /// The detector has loaded this version, so the boat has fallen past any newer one that is damaged or set aside.
    pub fn pass_over_newer(&mut self, out: &mut Outputs, ledger: &Ledger, loaded: &Release) {
        for release in &self.fallbacks_above(ledger, loaded.version) {
            self.pass_over(
                out,
                release,
                if self.is_set_aside(release) { Passed::Refused } else { Passed::Damaged },
            );
        }
    }

    pub fn pass_over_all_above(&mut self, out: &mut Outputs, ledger: &Ledger, version: Version) {
        for release in &self.fallbacks_above(ledger, version) {
            self.pass_over(out, release, Passed::Refused);
        }
    }

    /// Those that the boat has not fallen past.
    fn fallbacks_above(&self, ledger: &Ledger, version: Version) -> Vec<Release> {
        let newer = self.fallbacks(ledger).take_while(|built| built.release.version > version);
        newer.filter(|built| built.passed_over.is_none()).map(|it| it.release.clone()).collect()
    }

    /// Makes the versions that were left only for damage plain fallbacks again. Returns the newest.
    pub fn take_back_damaged(&mut self) -> Option<Version> {
        let mut newest = None;
        for built in self.built.values_mut().filter(|built| built.passed_over == Some(Passed::Damaged)) {
            built.passed_over = None;
            newest = Some(built.release.version);
        }
        newest
    }

    /// Makes the versions that were left only for damage plain fallbacks again, if they have been repaired.
    pub fn take_back_repaired(&mut self) {
        for built in self.built.values_mut().filter(|built| !built.damaged) {
            built.passed_over.take_if(|why| *why == Passed::Damaged);
        }
    }

    /// The newest version that the boat has fallen past, and may return to.
    pub fn passed_over<'a>(&self, ledger: &'a Ledger, boat: BoatId) -> Option<&'a Release> {
        self.targets(ledger, boat).find(|release| self.has_loaded(release) && self.has(release))
    }

    /// The version that would be the last-known-good, if it is damaged and this disk may yet repair it.
    pub fn awaited_repair(&self, ledger: &Ledger) -> Option<&Release> {
        let mut hopeful =
            self.fallbacks(ledger).filter(|built| built.passed_over.is_none() && !built.needs_help);
        hopeful.next().filter(|built| built.is_unfit()).map(|built| &built.release)
    }

    /// Call when no build of the version can begin with what this disk has.
    pub fn note_stalled(&mut self, release: &Release) {
        self.built.entry(key(release)).and_modify(|built| built.needs_help = built.damaged);
    }

    pub fn found_damaged(&mut self, out: &mut Outputs, release: &Release) {
        if let Some(built) = self.built.get_mut(&key(release)).filter(|built| !built.damaged) {
            built.damaged = true;
            out.event(Event::Damaged { version: release.version });
        }
    }

    /// Removes every version that is not a fallback, `in_use`, or an ingredient of a build. Ingredients come most urgent
    /// first, and are kept only while there are places. A rolled-back version that once loaded goes even if it is an
    /// ingredient, so that no restart can find it; it can be built again.
    pub fn clear_out(
        &mut self,
        out: &mut Outputs,
        ledger: &Ledger,
        in_use: &[&Release],
        ingredients: &[Release],
    ) {
        let waiting = self.waiting.take();
        let all = || self.fallbacks(ledger).map(|built| &built.release);
        // A version that is set aside takes no fallback's place.
        let fallbacks =
            all().take(self.kept).chain(all().filter(|it| !self.is_set_aside(it)).take(self.kept));
        let mut kept: BTreeSet<_> =
            fallbacks.chain(in_use.iter().copied()).chain([ledger.factory()]).map(key).collect();
        for release in ingredients {
            let is_forbidden = self.has_loaded(release) && ledger.is_rolled_back(release);
            let takes_a_place = self.built.contains_key(&key(release)) || waiting.as_ref() == Some(release);
            if takes_a_place && !is_forbidden && kept.len() < self.capacity() {
                kept.insert(key(release));
            }
        }
        let spare;
        (self.built, spare) = mem::take(&mut self.built).into_iter().partition(|(key, _)| kept.contains(key));
        let displaced = spare.values().filter(|built| built.loaded && !ledger.is_rolled_back(&built.release));
        let displaced = Vec::from_iter(displaced.map(|built| built.release.clone()));
        let built = spare.into_values().map(|built| built.release);
        // A boat that only relays a track may have begun its factory version for a neighbour, and that stays too.
        let is_abandoned = |release: &mut Release| !release.is_factory() && !ingredients.contains(release);
        for release in built.chain(self.unfinished.extract_if(.., is_abandoned)) {
            out.job(Job::RemoveVersion(release));
            self.removing += 1;
        }
        for release in displaced {
            self.displaced.insert(release.id());
            self.save(out, &release, Mark::Displaced);
        }
    }

    /// The version that a revert from this one should end on, if that is displaced or damaged.
    pub fn lost_before(&self, ledger: &Ledger, from: Version) -> Option<Version> {
        let mut older = ledger.live().filter(|it| it.version < from);
        let previous = older.find(|it| self.is_displaced(it) || self.has_loaded(it))?;
        (self.is_displaced(previous) || self.is_damaged(previous)).then_some(previous.version)
    }

    fn is_displaced(&self, release: &Release) -> bool {
        self.displaced.contains(&release.id())
    }

    /// Once one more rollback would leave only the factory version, the newest displaced one is a fallback again. It counts
    /// as damaged until it is rebuilt. A boat fetches nothing for this, or each rollback could cost the fleet a download.
    /// For a boat that has already fallen past the version, going to it is a move forward, which waits for a hold.
    pub fn recall_displaced(&mut self, ledger: &Ledger, table: &ChunkTable) {
        let left = self.fallbacks(ledger).filter(|built| !built.release.is_factory()).count();
        if !self.displaced.is_empty()
            && left < self.kept.min(2)
            && self.built.len() < self.capacity()
            && let Some(release) = ledger.live().find(|release| self.is_displaced(release))
            && self.built.range(key(release)..).any(|(_, newer)| newer.loaded && newer.passed_over.is_none())
            && is_at_hand(release, ledger, self, table)
        {
            self.displaced.remove(&release.id());
            self.unfinished.retain(|other| other != release);
            let absent = || Built { damaged: true, ..Built::new(release, None) };
            self.built.entry(key(release)).or_insert_with(absent).loaded = true;
        }
    }

    pub fn forget_all_but(&mut self, known: &[Release]) {
        let is_known = |id: &ReleaseId| known.iter().any(|release| release.id() == *id);
        self.failed.retain(|id, _| is_known(id));
        self.orders.retain(|id, _| is_known(id));
        self.displaced.retain(is_known);
        self.tried.retain(|id, _| is_known(id));
    }

    pub fn handle_removed(&mut self) {
        self.removing -= 1;
    }

    /// Removals run in another lane than builds, so a build begun now could adopt a folder that is about to go.
    pub fn is_clearing(&self) -> bool {
        self.removing > 0
    }

    fn capacity(&self) -> usize {
        self.kept + self.places_for_labels + OTHER_PLACES
    }

    /// Newest first.
    fn fallbacks<'a>(&'a self, ledger: &Ledger) -> impl DoubleEndedIterator<Item = &'a Built> {
        self.built.values().rev().filter(|built| built.loaded && !ledger.is_rolled_back(&built.release))
    }
}

fn key(release: &Release) -> (Version, ReleaseId) {
    (release.version, release.id())
}
