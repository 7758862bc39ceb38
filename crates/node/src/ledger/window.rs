//! Which releases are recent. Only their manifests and stages count in the digest that stations compare.
//!
//! The window depends on the set of records alone, and no record outside the window affects it. So stations that have
//! forgotten different things still agree on it. Rollbacks and amendments are never outside.

use std::collections::BTreeSet;

use driftnet_release::{Content, Version};

use crate::retention::Retention;

/// This many of the newest releases that are staged for all stay recent, so that a wiped boat finds the one that its
/// neighbours run, however many have followed. Shore keeps as many built, in case some are rolled back.
const STAGED_FOR_ALL: usize = Retention::SHORE.versions;

#[derive(Clone, PartialEq)]
pub(super) struct Window {
    published: Newest,
    staged_for_all: Newest,
}

#[derive(Clone, PartialEq)]
struct Newest {
    versions: BTreeSet<Version>,
    most: usize,
}

impl Window {
    pub fn new(releases: usize) -> Self {
        let newest = |most| Newest { versions: BTreeSet::new(), most };
        Self { published: newest(releases), staged_for_all: newest(STAGED_FOR_ALL) }
    }

    pub fn note(&mut self, record: &Content) {
        match record {
            Content::Release(release) => self.published.add(release.version),
            Content::Stage(stage) if stage.is_for_all() => self.staged_for_all.add(stage.version),
            _ => {}
        }
    }

    /// Every version from this one on is recent, published or not.
    pub fn start(&self) -> Version {
        let Newest { versions, most } = &self.published;
        versions.first().copied().filter(|_| versions.len() == *most).unwrap_or(Version::FACTORY)
    }

    pub fn has(&self, version: Version) -> bool {
        version >= self.start() || self.staged_for_all.versions.contains(&version)
    }

    pub fn covers(&self, record: &Content) -> bool {
        match record {
            Content::Release(release) => self.has(release.version),
            Content::Stage(stage) => self.has(stage.version),
            Content::Rollback(_) | Content::Amendment(_) | Content::Declaration(_) => true,
        }
    }
}

impl Newest {
    fn add(&mut self, version: Version) {
        self.versions.insert(version);
        if self.versions.len() > self.most {
            self.versions.pop_first();
        }
    }
}
