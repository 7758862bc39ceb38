//! The ledgers of all tracks. Neighbours exchange their records as one set, under one digest.

use driftnet_release::{Content, Record, Release, Summary, TrackName, Trust, Verified};

use super::{Ledger, LedgerError};
use crate::wire::{Digest, RecordTag};

pub struct Ledgers {
    /// By the name of the track, so the default one is first.
    all: Vec<Ledger>,
    /// The track of the last rollback that was inserted.
    last_rolled_back: TrackName,
}

impl Ledgers {
    pub fn new(trust: Trust) -> Self {
        Self::with_records(trust, &[])
    }

    /// `trust` must have followed the amendments and declarations among the `records`.
    pub fn with_records(trust: Trust, records: &[Verified<Record>]) -> Self {
        let factories = trust.tracks().into_iter().filter_map(|track| trust.factory_of(track).cloned());
        let open = |factory| Ledger::founded_on(factory, trust.clone()).filled(records.iter().cloned());
        Self { all: factories.map(open).collect(), last_rolled_back: TrackName::DEFAULT }
    }

    /// Returns whether the record is new, and stands.
    pub fn insert(&mut self, record: Verified<Record>) -> bool {
        let founded = record.content.release().filter(|release| release.is_factory());
        // A track that a rotation did not keep has its ledger until the next start, so that its detector is reverted.
        if founded.is_some_and(|factory| self.of(factory.track()).is_ok_and(|it| it.factory() != factory)) {
            return false;
        }
        let is_new = self.all.iter_mut().fold(false, |is_new, ledger| is_new | ledger.insert(record.clone()));
        if let Some(factory) = founded.filter(|factory| is_new && self.of(factory.track()).is_err()) {
            self.found(factory.clone());
        }
        if let (Content::Rollback(rollback), true) = (&record.content, is_new) {
            self.last_rolled_back = rollback.track;
        }
        is_new
    }

    fn found(&mut self, factory: Release) {
        let roots = self.main().roots_records().into_iter().cloned();
        self.all.push(Ledger::founded_on(factory, self.trust().clone()).filled(roots));
        self.all.sort_by_key(Ledger::track);
    }

    pub(crate) fn heed(&mut self, summary: Verified<Summary>) {
        if let Ok(place) = self.place_of(summary.track()) {
            self.all[place].heed(summary);
        }
    }

    /// A fleet's only rollback goes with the hellos itself.
    pub fn need_summaries(&self) -> bool {
        self.iter().flat_map(Ledger::rolled_back_versions).nth(1).is_some()
    }

    /// The default track's ledger.
    pub fn main(&self) -> &Ledger {
        &self.all[0]
    }

    pub fn of(&self, track: TrackName) -> Result<&Ledger, LedgerError> {
        Ok(&self.all[self.place_of(track)?])
    }

    pub(crate) fn of_mut(&mut self, track: TrackName) -> &mut Ledger {
        let place = self.place_of(track).expect("a node's tracks have ledgers");
        &mut self.all[place]
    }

    pub fn into_ledger(mut self, track: TrackName) -> Result<Ledger, LedgerError> {
        Ok(self.all.swap_remove(self.place_of(track)?))
    }

    fn place_of(&self, track: TrackName) -> Result<usize, LedgerError> {
        let place = self.iter().position(|ledger| ledger.track() == track);
        place.ok_or_else(|| LedgerError::no_such_track(track, self.trust()))
    }

    pub fn iter(&self) -> std::slice::Iter<'_, Ledger> {
        self.all.iter()
    }

    pub fn trust(&self) -> &Trust {
        self.main().trust()
    }

    pub fn digest(&self) -> Digest {
        Digest(self.iter().fold(0, |digest, ledger| digest ^ ledger.digest().0))
    }

    pub fn record(&self, tag: RecordTag) -> Option<&Verified<Record>> {
        self.iter().find_map(|ledger| ledger.record(tag))
    }

    /// The records of all tracks, each once.
    pub fn records(&self) -> impl Iterator<Item = &Verified<Record>> {
        self.each_once(Ledger::records)
    }

    /// Every track's [`Ledger::outline`].
    pub fn outline(&self) -> impl Iterator<Item = &Verified<Record>> {
        self.each_once(Ledger::outline)
    }

    fn each_once<'a, I: Iterator<Item = &'a Verified<Record>>>(
        &'a self,
        records: impl Fn(&'a Ledger) -> I,
    ) -> impl Iterator<Item = &'a Verified<Record>> {
        let first = records(self.main());
        first.chain(self.iter().skip(1).flat_map(records).filter(|record| !record.content.is_roots()))
    }

    /// Oldest first.
    pub fn amendments(&self) -> Vec<&Verified<Record>> {
        self.main().amendments()
    }

    /// The releases of every track.
    pub fn releases(&self) -> impl Iterator<Item = &Release> {
        self.iter().flat_map(Ledger::releases)
    }

    pub fn is_rolled_back(&self, release: &Release) -> bool {
        self.of(release.track()).is_ok_and(|ledger| ledger.is_rolled_back(release))
    }

    /// The records that the digest stands for.
    pub fn compared(&self) -> impl Iterator<Item = &Verified<Record>> {
        self.iter().flat_map(Ledger::compared)
    }

    /// The further records that stations keep and pass on.
    pub fn older_in_service(&self) -> impl Iterator<Item = &Verified<Record>> {
        self.iter().flat_map(Ledger::older_in_service)
    }

    pub(crate) fn is_worth_having(&self, record: &Record) -> bool {
        self.of(record.content.track().unwrap_or_default()).is_ok_and(|ledger| ledger.is_worth_having(record))
    }

    /// The newest rollback of each track, then the second newest of each, and so on. Among equals, the track that was last
    /// rolled back comes first.
    pub(crate) fn rollbacks(&self) -> Vec<&Verified<Record>> {
        let ranked = self.iter().flat_map(|ledger| {
            ledger.rolled_back_versions().filter_map(|version| ledger.rollback_of(version)).enumerate()
        });
        let mut ranked = Vec::from_iter(ranked);
        ranked.sort_by_key(|(rank, record)| (*rank, record.content.track() != Some(self.last_rolled_back)));
        ranked.into_iter().map(|(_, record)| record).collect()
    }
}
