//! What falls out of the window: it is no longer compared, and a boat forgets it once it is out of service.

use driftnet_release::{Content, Record, ReleaseId, Verified, Version};

use super::Ledger;
use crate::wire::RecordTag;

impl Ledger {
    /// The records that the digest stands for.
    pub fn compared(&self) -> impl Iterator<Item = &Verified<Record>> {
        self.records().filter(|record| self.compares(&record.content))
    }

    /// The manifests and stages of the releases that are in service outside the window.
    pub fn older_in_service(&self) -> impl Iterator<Item = &Verified<Record>> {
        let has_any = self.window.start() > Version::FACTORY
            && self.service().last().is_some_and(|&(oldest, _)| oldest < self.window.start());
        let records = self.records().take_while(move |_| has_any);
        records.filter(|it| !self.window.covers(&it.content) && is_among(self.service(), &it.content))
    }

    /// Every ledger has the root's records, and only the default track's counts them.
    pub(super) fn compares(&self, record: &Content) -> bool {
        self.window.covers(record) && (self.track().is_default() || !record.is_roots())
    }

    /// Whether stations still pass on the manifest and stages of this version.
    pub fn is_recent(&self, version: Version) -> bool {
        self.window.has(version) || self.service().iter().any(|&(it, _)| it == version)
    }

    /// Whether the record would be kept if it were inserted, and there is room for it. There always is for the
    /// rollback of a release that is known.
    pub(crate) fn is_worth_having(&self, record: &Record) -> bool {
        let mut window = self.window.clone();
        window.note(&record.content);
        let forbids = matches!(&record.content, Content::Rollback(it) if self.release(it.version).is_some());
        let is_in_service = || match &record.content {
            Content::Stage(stage) => is_among(&self.service_with(Some(stage)), &record.content),
            other => is_among(self.service(), other),
        };
        forbids
            || self.quota.has_room_for(&record.content, self.trust.epoch())
                && (window.covers(&record.content) || is_in_service())
    }

    pub fn window_start(&self) -> Version {
        self.window.start()
    }

    /// Takes out what is no longer compared, unless it is about a release that is in service or `in_use`.
    pub(crate) fn forget(&mut self, in_use: impl Fn(ReleaseId) -> bool) -> Vec<Verified<Record>> {
        let is_spent = |record: &Verified<Record>| match &record.content {
            content if self.window.covers(content) || is_among(self.service(), content) => false,
            Content::Release(release) => !in_use(release.id()),
            Content::Stage(stage) => !in_use(stage.release),
            _ => unreachable!("the window covers every other kind"),
        };
        let (spent, kept): (Vec<_>, Vec<_>) = self.records().partition(|record| is_spent(record));
        let spent: Vec<_> = spent.into_iter().cloned().collect();
        if !spent.is_empty() {
            let kept: Vec<_> = kept.into_iter().cloned().collect();
            self.rebuild(kept);
        }
        spent
    }

    pub(super) fn recount(&mut self) {
        self.digest.0 = self.compared().fold(0, |digest, record| digest ^ RecordTag::from(record.id).0);
    }
}

fn is_among(releases: &[(Version, ReleaseId)], record: &Content) -> bool {
    match record {
        Content::Release(release) => releases.contains(&(release.version, release.id())),
        Content::Stage(stage) => releases.contains(&(stage.version, stage.release)),
        _ => false,
    }
}
