//! The versions that are built on this disk, and what is known of each.

use std::collections::{BTreeMap, BTreeSet};

use driftnet_release::{BoatId, Release, ReleaseId, Version};
use driftnet_store::{Job, Mark};

use crate::{Event, Ledger, Time, io::Io};

/// Besides the factory version: the running one, and two to fall back to.
const KEPT: usize = 3;

pub(crate) struct Shelf {
    built: BTreeMap<(Version, ReleaseId), Built>,
    failed: BTreeSet<ReleaseId>,
    /// Removals that have not ended.
    removing: usize,
}

struct Built {
    release: Release,
    loaded: bool,
    damaged: bool,
    /// When a build last read or wrote all of it.
    made_at: Option<Time>,
}

impl Shelf {
    pub fn new(built: Vec<Release>, marks: Vec<(Release, Mark)>) -> Self {
        let entry = |release: Release| {
            (key(&release), Built { release, loaded: false, damaged: false, made_at: None })
        };
        let mut shelf =
            Self { built: built.into_iter().map(entry).collect(), failed: BTreeSet::new(), removing: 0 };
        marks.iter().for_each(|(release, mark)| shelf.mark(release, *mark));
        shelf
    }

    /// Built, and not known to be damaged.
    pub fn has(&self, release: &Release) -> bool {
        self.built.get(&key(release)).is_some_and(|built| !built.damaged)
    }

    pub fn is_damaged(&self, release: &Release) -> bool {
        self.built.get(&key(release)).is_some_and(|built| built.damaged)
    }

    pub fn has_failed(&self, release: &Release) -> bool {
        self.failed.contains(&release.id())
    }

    pub fn made_at(&self, release: &Release) -> Option<Time> {
        self.built.get(&key(release))?.made_at
    }

    /// The newest version that loaded on this boat, is not rolled back, and is not known to be damaged.
    pub fn last_known_good(&self, ledger: &Ledger) -> Option<&Release> {
        self.fallbacks(ledger).find(|built| !built.damaged).map(|built| &built.release)
    }

    /// The version that the boat should move forward to.
    pub fn target<'a>(&self, ledger: &'a Ledger, boat: BoatId) -> Option<&'a Release> {
        let floor = self.last_known_good(ledger).map(|release| release.version);
        let newer = ledger.live().take_while(|release| Some(release.version) > floor);
        newer.into_iter().find(|release| ledger.allows(release, boat) && !self.has_failed(release))
    }

    /// Fallbacks that need mending, oldest first, since the older may be an ingredient of the newer.
    pub fn damaged(&self, ledger: &Ledger) -> Vec<Release> {
        self.fallbacks(ledger)
            .rev()
            .filter(|built| built.damaged)
            .map(|built| built.release.clone())
            .collect()
    }

    /// The models that neighbours may fetch blocks of.
    pub fn servable(&self, ledger: &Ledger) -> Vec<&Release> {
        let releases = self.built.values().filter(|built| !built.damaged).map(|built| &built.release);
        releases.filter(|release| !ledger.is_rolled_back(release)).collect()
    }

    pub fn add(&mut self, release: &Release, now: Time) {
        let loaded = self.built.get(&key(release)).is_some_and(|built| built.loaded);
        self.built.insert(
            key(release),
            Built { release: release.clone(), loaded, damaged: false, made_at: Some(now) },
        );
    }

    pub fn mark(&mut self, release: &Release, mark: Mark) {
        if mark == Mark::Failed {
            self.failed.insert(release.id());
        }
        if let Some(built) = self.built.get_mut(&key(release)) {
            built.loaded = mark == Mark::Loaded;
        }
    }

    pub fn found_damaged(&mut self, io: &mut Io, release: &Release) {
        if let Some(built) = self.built.get_mut(&key(release)).filter(|built| !built.damaged) {
            built.damaged = true;
            io.event(Event::Damaged { version: release.version });
        }
    }

    /// Removes every version that is not a fallback, `running`, or an ingredient. A rolled-back version that
    /// once loaded goes even if it is an ingredient, so that no restart can find it; it can be built again.
    pub fn clear_out(
        &mut self,
        io: &mut Io,
        ledger: &Ledger,
        running: Option<&Release>,
        ingredients: &[Release],
    ) {
        let fallbacks: Vec<_> = self.fallbacks(ledger).take(KEPT).map(|built| built.release.id()).collect();
        self.built.retain(|_, Built { release, loaded, .. }| {
            let forbidden = *loaded && ledger.is_rolled_back(release);
            let keep = release.version == Version::FACTORY
                || fallbacks.contains(&release.id())
                || running == Some(release)
                || ingredients.contains(release) && !forbidden;
            if !keep {
                io.job(Job::RemoveVersion(release.clone()));
                self.removing += 1;
            }
            keep
        });
    }

    pub fn handle_removed(&mut self) {
        self.removing -= 1;
    }

    /// Removals run in another lane than builds, so a build begun now could adopt a folder that is about to go.
    pub fn is_clearing(&self) -> bool {
        self.removing > 0
    }

    /// Newest first.
    fn fallbacks<'a>(&'a self, ledger: &Ledger) -> impl DoubleEndedIterator<Item = &'a Built> {
        self.built.values().rev().filter(|built| built.loaded && !ledger.is_rolled_back(&built.release))
    }
}

fn key(release: &Release) -> (Version, ReleaseId) {
    (release.version, release.id())
}
