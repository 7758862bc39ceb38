//! What falls out of the window: it is no longer compared, and a boat forgets it.

use driftnet_release::{Content, Record, ReleaseId, Verified, Version};

use super::Ledger;
use crate::wire::RecordTag;

impl Ledger {
    /// The records that the digest stands for.
    pub fn compared(&self) -> impl Iterator<Item = &Verified<Record>> {
        self.records().filter(|record| self.compares(&record.content))
    }

    /// Every ledger has the root's records, and only the default track's counts them.
    pub(super) fn compares(&self, record: &Content) -> bool {
        self.window.covers(record) && (self.track().is_default() || !record.is_roots())
    }

    /// Whether stations still pass on the manifest and stages of this version.
    pub fn is_recent(&self, version: Version) -> bool {
        self.window.has(version)
    }

    /// Whether the record would be compared if it were inserted, and there is room for it. There always is for the
    /// rollback of a release that is known.
    pub(crate) fn is_worth_having(&self, record: &Record) -> bool {
        let mut window = self.window.clone();
        window.note(&record.content);
        let forbids = matches!(&record.content, Content::Rollback(it) if self.release(it.version).is_some());
        forbids
            || window.covers(&record.content) && self.quota.has_room_for(&record.content, self.trust.epoch())
    }

    pub(crate) fn window_start(&self) -> Version {
        self.window.start()
    }

    /// Takes out what is no longer compared, unless it is about a release that is still `in_use`.
    pub(crate) fn forget(&mut self, in_use: impl Fn(ReleaseId) -> bool) -> Vec<Verified<Record>> {
        let is_spent = |record: &Verified<Record>| match &record.content {
            content if self.window.covers(content) => false,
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
