//! A set of models that something may hold: the detector, or the `current` link.

use driftnet_release::Release;

use super::Installed;
use crate::ledger::Ledger;

#[derive(Clone, Default)]
pub(super) struct Holdings(Vec<Holding>);

#[derive(Clone)]
struct Holding {
    release: Release,
    rolled_back: bool,
    corrupt: bool,
}

impl Holdings {
    pub fn of(releases: impl IntoIterator<Item = Release>) -> Self {
        Self(
            releases
                .into_iter()
                .map(|release| Holding { release, rolled_back: false, corrupt: false })
                .collect(),
        )
    }

    pub fn add(&mut self, release: &Release) {
        if self.all().all(|other| other != release) {
            self.0.extend(Self::of([release.clone()]).0);
        }
    }

    pub fn retain(&mut self, keep: impl Fn(&Release) -> bool) {
        self.0.retain(|held| keep(&held.release));
    }

    /// Updates the set for the `current` link, which leads to whatever is on the disk now, so that a repair counts.
    pub fn follow(&mut self, ledger: &Ledger, installed: &Installed) {
        self.0.iter_mut().for_each(|held| held.corrupt = false);
        self.notice(ledger, installed);
    }

    /// Updates the set for the detector, whose copy no repair of the disk can reach. Returns whether a model has just
    /// been found rolled back or corrupt.
    pub fn notice(&mut self, ledger: &Ledger, installed: &Installed) -> bool {
        let mut is_news = false;
        for Holding { release, rolled_back, corrupt } in &mut self.0 {
            let before = (*rolled_back, *corrupt);
            *rolled_back |= ledger.is_rolled_back(release);
            *corrupt |= installed.is_unfit(release);
            is_news |= before != (*rolled_back, *corrupt);
        }
        is_news
    }

    /// Oldest offer first.
    pub fn all(&self) -> impl DoubleEndedIterator<Item = &Release> {
        self.0.iter().map(|held| &held.release)
    }

    pub fn rolled_back(&self) -> impl Iterator<Item = &Release> {
        self.0.iter().filter(|held| held.rolled_back).map(|held| &held.release)
    }

    /// The models that must not run, because they are rolled back or corrupt.
    pub fn forbidden(&self) -> impl Iterator<Item = &Release> {
        self.0.iter().filter(|held| held.rolled_back || held.corrupt).map(|held| &held.release)
    }

    pub fn is_corrupt(&self, release: &Release) -> bool {
        self.0.iter().any(|held| held.corrupt && held.release == *release)
    }
}
