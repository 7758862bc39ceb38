//! The records that a node knows, and what they say. A [`Ledger`] has those of one track, and [`Ledgers`] those of all.
//!
//! Every answer depends on the set alone, so records merge in any order and with any repeats to the same
//! state. A rollback beats every stage. The set only grows, but for what a rotation declines to keep: that
//! goes for good, exactly as if it had come after the rotation and been refused. A boat also forgets the
//! manifests and stages of old releases that are out of service, which changes no digest. It never forgets a rollback.

mod all;
mod closing;
mod crossing;
mod in_service;
mod past;
mod publishing;
mod quota;
mod summaries;
mod window;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::OnceLock,
};

use driftnet_release::{
    BoatId, Content, Hash, Part, Record, RecordId, Release, ReleaseId, Rollback, Stage, Summary, TrackName,
    Trust, Verified, Version,
};

pub use self::{all::Ledgers, closing::Withdrawal, publishing::LedgerError};
use self::{quota::Quota, window::Window};
use crate::wire::{Digest, RecordTag, StreamId, stream_id};

/// The manifests, stages and rollbacks of one track, with the fleet's amendments and declarations.
pub struct Ledger {
    factory: Release,
    trust: Trust,
    records: BTreeMap<RecordTag, Verified<Record>>,
    window: Window,
    /// The releases in service, once they have been worked out from the records as they are.
    service: OnceLock<Vec<(Version, ReleaseId)>>,
    quota: Quota,
    digest: Digest,
    releases: BTreeMap<ReleaseId, Release>,
    /// Every release again, in order of version.
    by_version: BTreeMap<(Version, ReleaseId), Release>,
    stages: BTreeMap<ReleaseId, Vec<Stage>>,
    /// For each version, the rollback of the latest epoch, which forbids all that the others do.
    rollbacks: BTreeMap<Version, (Rollback, RecordTag)>,
    /// The summaries that were this boat's only proof of some rollback.
    summaries: Vec<Verified<Summary>>,
    latest_summary: Option<Verified<Summary>>,
    /// At shore, the last summary that forbade a live release.
    unrecorded_summary: Option<Verified<Summary>>,
}

impl Ledger {
    fn founded_on(factory: Release, trust: Trust) -> Self {
        Self {
            factory: factory.clone(),
            window: Window::new(trust.charter().history.into()),
            service: OnceLock::new(),
            trust,
            records: BTreeMap::new(),
            quota: Quota::default(),
            digest: Digest::default(),
            by_version: BTreeMap::from([((factory.version, factory.id()), factory.clone())]),
            releases: BTreeMap::from([(factory.id(), factory)]),
            stages: BTreeMap::new(),
            rollbacks: BTreeMap::new(),
            summaries: Vec::new(),
            latest_summary: None,
            unrecorded_summary: None,
        }
    }

    /// The default track's ledger. Amendments must come in order, unless `trust` has followed them already.
    pub fn with_records(trust: Trust, records: impl IntoIterator<Item = Verified<Record>>) -> Self {
        Self::founded_on(trust.factory().clone(), trust).filled(records)
    }

    fn filled(mut self, records: impl IntoIterator<Item = Verified<Record>>) -> Self {
        records.into_iter().for_each(|record| _ = self.enter(record));
        self.recount();
        self.quota = Quota::of(self.compared().map(|record| &**record), self.trust.epoch());
        self
    }

    fn rebuild(&mut self, records: impl IntoIterator<Item = Verified<Record>>) {
        let after = Self::founded_on(self.factory.clone(), self.trust.clone()).filled(records);
        let before = mem::replace(self, after);
        before.summaries.into_iter().for_each(|summary| self.heed(summary));
        before.latest_summary.into_iter().for_each(|summary| self.pass_on(summary));
    }

    /// Returns whether the record is new, stands, and is not another track's.
    pub fn insert(&mut self, record: Verified<Record>) -> bool {
        let (window, tag) = (self.window.clone(), RecordTag::from(record.id));
        if !self.enter(record) {
            return false;
        }
        // A thief can sign any number of records, so one more must not usually cost a pass over them all.
        if self.window != window {
            self.recount();
        } else if self.compares(&self.records[&tag].content) {
            self.digest.0 ^= tag.0;
        }
        true
    }

    fn enter(&mut self, record: Verified<Record>) -> bool {
        let tag = RecordTag::from(record.id);
        let is_foreign = record.content.track().is_some_and(|track| track != self.track());
        if is_foreign || self.records.contains_key(&tag) || !self.trust.upholds(&record) {
            return false;
        }
        match &record.content {
            Content::Release(release) => {
                self.releases.insert(release.id(), release.clone());
                self.by_version.insert((release.version, release.id()), release.clone());
            }
            Content::Stage(stage) => self.stages.entry(stage.release).or_default().push(stage.clone()),
            Content::Rollback(rollback) => {
                if self.rollbacks.get(&rollback.version).is_none_or(|(other, _)| other.epoch < rollback.epoch)
                {
                    self.rollbacks.insert(rollback.version, (rollback.clone(), tag));
                }
            }
            Content::Amendment(amendment) => {
                if self.trust.amend(&record) && amendment.change.rotation().is_some() {
                    self.drop_what_has_lapsed();
                }
            }
            Content::Declaration(declared) if self.trust.has_replaced(declared) => return false,
            Content::Declaration(_) => {
                if self.trust.amend(&record) {
                    self.drop_what_has_lapsed();
                }
            }
        }
        self.service.take();
        self.window.note(&record.content);
        self.quota.note(&record, self.trust.epoch());
        self.records.insert(tag, record);
        true
    }

    fn drop_what_has_lapsed(&mut self) {
        let records = mem::take(&mut self.records);
        self.rebuild(records.into_values());
    }

    pub fn track(&self) -> TrackName {
        self.factory.track()
    }

    /// The track's version 1.
    pub fn factory(&self) -> &Release {
        &self.factory
    }

    pub fn trust(&self) -> &Trust {
        &self.trust
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub fn record(&self, tag: RecordTag) -> Option<&Verified<Record>> {
        self.records.get(&tag)
    }

    pub fn records(&self) -> impl ExactSizeIterator<Item = &Verified<Record>> {
        self.records.values()
    }

    /// Oldest first.
    pub fn amendments(&self) -> Vec<&Verified<Record>> {
        let placed = self.records().filter_map(|record| match &record.content {
            Content::Amendment(amendment) => Some((amendment.place, record)),
            _ => None,
        });
        placed.collect::<BTreeMap<_, _>>().into_values().collect()
    }

    /// The amendments in order, and then the declarations: all that a reader needs to verify any other record.
    pub fn roots_records(&self) -> Vec<&Verified<Record>> {
        let declarations = self.records().filter(|record| matches!(record.content, Content::Declaration(_)));
        self.amendments().into_iter().chain(declarations).collect()
    }

    /// The root's records, the manifests and their rollbacks, for the operator's tools. Unlike the stages, these stay few
    /// whatever a thief of the rollout key signs.
    pub fn outline(&self) -> impl Iterator<Item = &Verified<Record>> {
        let published = self.releases.values().filter(|release| !release.is_factory());
        let manifests = published.filter_map(|release| self.record(RecordId(release.id().0).into()));
        let rollbacks = self.releases.values().filter_map(|release| self.rollback_of(release.version));
        self.roots_records().into_iter().chain(manifests).chain(rollbacks)
    }

    /// Every release, the factory version included, newest first.
    pub fn releases(&self) -> Vec<&Release> {
        self.by_version.values().rev().collect()
    }

    /// The releases that are not rolled back, newest first. The last is the factory version.
    pub fn live(&self) -> impl Iterator<Item = &Release> {
        self.by_version.values().rev().filter(|release| !self.is_rolled_back(release))
    }

    pub(crate) fn newest(&self) -> &Release {
        self.by_version.values().next_back().unwrap_or(self.factory())
    }

    pub fn newest_live(&self) -> &Release {
        self.live().next().expect("the factory version is always live")
    }

    pub fn release(&self, version: Version) -> Option<&Release> {
        let last = self.by_version.range(..=(version, ReleaseId(Hash([u8::MAX; 32])))).next_back();
        last.map(|(_, release)| release).filter(|release| release.version == version)
    }

    /// The live release whose model has this stream. Should two clash, it is one of them.
    pub(crate) fn live_model(&self, stream: StreamId) -> Option<&Release> {
        let mut least = Hash([0; 32]);
        least.0[..4].copy_from_slice(&(stream.0 & !3).to_be_bytes());
        let from_there = self.releases.range(ReleaseId(least)..).map(|(_, release)| release);
        from_there
            .take_while(|release| stream_id(release.id(), Part::Model) == stream)
            .find(|release| !self.is_rolled_back(release))
    }

    /// The release that this one's delta applies to, if its manifest is known. Only a thief names one that is not older,
    /// to make a chain that no window bounds.
    pub fn base_of(&self, release: &Release) -> Option<&Release> {
        if release.is_factory() {
            return release.base().map(|_| Release::blank());
        }
        self.releases.get(&release.base()?).filter(|base| base.version < release.version)
    }

    /// Whether the rollout key has rolled the release back, or a rotation did not keep it.
    pub fn is_rolled_back(&self, release: &Release) -> bool {
        self.rollbacks.get(&release.version).is_some_and(|(rollback, _)| rollback.forbids(release))
            || !self.trust.upholds_release(release)
            || self.summaries.iter().any(|summary| summary.forbids(release))
    }

    /// Whether this number has a rollback, and no known release with it is live.
    pub(crate) fn forbids_all(&self, version: Version) -> bool {
        let from_there =
            self.by_version.range((version, ReleaseId(Hash([0; 32])))..).map(|(_, release)| release);
        self.rollbacks.contains_key(&version)
            && from_there
                .take_while(|release| release.version == version)
                .all(|release| self.is_rolled_back(release))
    }

    pub(crate) fn rollback_of(&self, version: Version) -> Option<&Verified<Record>> {
        self.record(self.rollbacks.get(&version)?.1)
    }

    pub fn newest_rollback(&self) -> Option<&Verified<Record>> {
        self.rollback_of(self.rolled_back_versions().next()?)
    }

    /// Newest first.
    pub(crate) fn rolled_back_versions(&self) -> impl Iterator<Item = Version> {
        self.rollbacks.keys().rev().copied()
    }

    pub fn stages(&self, release: &Release) -> &[Stage] {
        self.stages.get(&release.id()).map_or(&[], Vec::as_slice)
    }

    /// The widest stage so far, or zero.
    pub fn staged_percent(&self, release: &Release) -> f64 {
        self.stages(release).iter().map(|stage| stage.percent).fold(0.0, f64::max)
    }

    /// Whether the release is staged to 100%, and not only of the boats with certain labels.
    pub fn is_staged_for_all(&self, release: &Release) -> bool {
        self.stages(release).iter().any(|stage| stage.percent == 100.0 && stage.audience.is_none())
    }

    /// The live releases that have a stage, newest first, each with its widest. Their health is watched.
    pub fn staged(&self) -> impl Iterator<Item = (&Release, &Stage)> {
        let rank = |stage: &Stage| {
            (stage.retry == 0, stage.percent.to_bits(), stage.plan.signed_at, stage.plan.soak_s)
        };
        self.live()
            .filter_map(move |release| Some((release, self.stages(release).iter().max_by_key(|s| rank(s))?)))
    }

    /// The newest live release that has a stage.
    pub fn on_trial(&self) -> Option<(&Release, &Stage)> {
        self.staged().next()
    }

    /// The newest live release that has a stage, and whose labels do not leave this boat out.
    pub(crate) fn on_trial_for(&self, boat: BoatId) -> Option<(&Release, &Stage)> {
        self.staged().find(|(_, stage)| stage.is_meant_for(boat))
    }

    /// Whether the records let `boat` activate the release.
    pub fn allows(&self, release: &Release, boat: BoatId) -> bool {
        !self.is_rolled_back(release)
            && self.stages(release).iter().any(|stage| stage.includes(boat))
            && self.trust.is_run_by(self.track(), boat)
    }

    /// Whether `boat` may switch to the release without asking `may_switch`.
    pub fn waives(&self, release: &Release, boat: BoatId) -> bool {
        self.stages(release).iter().any(|stage| stage.is_waiver() && stage.includes(boat))
    }

    /// The releases whose deltas should move, newest first: the live ones and their ingredients, among the
    /// `newest` releases of all. The newest live one is never left out.
    pub fn in_demand(&self, newest: usize) -> Vec<&Release> {
        let (mut ingredients, mut wanted) = (BTreeSet::new(), Vec::new());
        for (place, release) in self.by_version.values().rev().enumerate() {
            if place >= newest && wanted.iter().any(|&it| !self.is_rolled_back(it)) {
                break;
            }
            if release.delta.is_some()
                && (ingredients.contains(&release.id()) || !self.is_rolled_back(release))
            {
                ingredients.extend(release.base());
                wanted.push(release);
            }
        }
        wanted
    }

    /// The newest live release, if only rollbacks have put it in demand again. Its delta may have been cleared away everywhere.
    pub(crate) fn back_in_demand(&self, newest: usize) -> Option<&Release> {
        let live = self.newest_live();
        let was_out = self.by_version.values().rev().take(newest).all(|it| it != live);
        (was_out && live.delta.is_some()).then_some(live)
    }
}
