//! Holds what a simulated boat says against what is synced on its disk, and what it sends against the truth.

use std::{collections::BTreeSet, path::PathBuf, sync::Arc, time::Duration};

use driftnet_node::{
    Event::{Activated, Built, Damaged, Delivered},
    Frame, Ledger,
};
use driftnet_release::{TrackName, Version};
use driftnet_shore::Event;
use driftnet_store::{ChunkRef, version_folder};

use super::{disk::MemoryDisk, world::World};
use crate::{history::Happening, model::MODEL_FILE, witness};

/// Bytes on a disk, each by its file and its offset.
pub(super) type Corrupted = BTreeSet<(PathBuf, u64)>;

pub(super) struct Inspector {
    disk: Arc<MemoryDisk>,
    activated: BTreeSet<(TrackName, Version)>,
    /// The bytes that the lab has corrupted, and that have not been fetched again. A job may have removed them, and not
    /// yet told the boat. The factory model leaves this set when the boat finds it damaged, which is before any repair.
    pub corrupted: Corrupted,
    /// Whether the boat's records have been corrupted since it last started.
    may_forget: bool,
    sent_bad: bool,
    /// The last second in which the boat sent a symbol of a rolled-back version.
    sent_rolled_back: Option<u64>,
}

impl Inspector {
    pub fn new(disk: Arc<MemoryDisk>) -> Self {
        Self {
            disk,
            activated: BTreeSet::new(),
            corrupted: BTreeSet::new(),
            may_forget: false,
            sent_bad: false,
            sent_rolled_back: None,
        }
    }

    /// Returns a finding for the boat's first wrong symbol only, since one fault can spoil millions.
    pub fn frame(&mut self, frame: &mut Frame, world: &World) -> Option<Happening> {
        world.codewords.check(frame, &*world.math).filter(|_| !std::mem::replace(&mut self.sent_bad, true))
    }

    pub fn rolled_back(&mut self, now: Duration, frame: &Frame, world: &World) -> Option<Happening> {
        let version = world.rolled_back.first().and_then(|_| world.codewords.version_of(frame))?;
        let second = now.as_secs();
        (world.rolled_back.contains(&version) && self.sent_rolled_back.replace(second) != Some(second))
            .then_some(Happening::SentRolledBack { version })
    }

    /// The history's line for an event, and a finding if the disk does not bear it out.
    pub fn event(
        &mut self,
        now: Duration,
        ledger: &Ledger,
        event: &Event,
        world: &World,
    ) -> [Option<Happening>; 2] {
        let factory = || version_folder(ledger.factory()).join(MODEL_FILE);
        let finding = match *event {
            Event::Node(Delivered { version }) => {
                match world.releases.get(&version).map(|release| self.disk.gaps(now, release)) {
                    Some(gaps) if gaps.is_empty() => None,
                    // The boat does not yet know of the corruption, so its claim is neither a lie nor a delivery.
                    Some(gaps)
                        if gaps.iter().all(|gap| self.corrupted.iter().any(|byte| is_in(gap, byte))) =>
                    {
                        return [None, None];
                    }
                    _ => Some(Happening::FalseDelivery { version: version.0 }),
                }
            }
            Event::Node(Damaged { version: Version::FACTORY }) => {
                self.corrupted.retain(|(file, _)| *file != factory());
                None
            }
            // The lab has corrupted the model again behind the repair's reads, so it is not mended.
            Event::Node(Built { version: Version::FACTORY })
                if self.corrupted.iter().any(|(file, _)| *file == factory())
                    && !self.disk.has_whole_model(now, ledger.factory()) =>
            {
                return [None, None];
            }
            Event::Node(Activated { version }) => {
                self.activated.insert((ledger.track(), version));
                self.fallbacks(now, ledger)
            }
            _ => None,
        };
        [witness::happening(event, &world.chart), finding]
    }

    pub fn fetched(&mut self, chunk: &ChunkRef) {
        // Corruption can fall between the writing and the end of the job.
        self.corrupted.retain(|byte| !is_in(chunk, byte) || self.disk.is_corrupt(&byte.0));
    }

    /// The lab may have taken away the boat's note of what has loaded.
    pub fn forget(&mut self) {
        self.activated.clear();
        self.may_forget = true;
    }

    /// A manifest that has been corrupted takes its version along at the next start, even if that has loaded since.
    pub fn start(&mut self) {
        if std::mem::take(&mut self.may_forget) {
            self.activated.clear();
        }
    }

    /// Returns `no_fallback`, unless the factory version and the two newest that the boat activated are each whole on
    /// disk, rolled back, or corrupted by the lab.
    pub fn fallbacks(&self, now: Duration, ledger: &Ledger) -> Option<Happening> {
        let activated = self.activated.iter().filter(|it| it.0 == ledger.track()).map(|(_, version)| version);
        let needed: BTreeSet<_> = activated.rev().take(2).chain([&Version::FACTORY]).collect();
        let found = self.disk.fallbacks(now);
        let is_kept = |release| {
            found.contains(release)
                || self.disk.has_corrupt_model(now, release)
                || self.disk.is_orphan(release)
        };
        let lost = ledger.live().filter(|&release| needed.contains(&release.version) && !is_kept(release));
        let lacks: Vec<_> = lost.map(|release| release.version.0).collect();
        (!lacks.is_empty()).then_some(Happening::NoFallback { lacks })
    }
}

fn is_in(chunk: &ChunkRef, (file, offset): &(PathBuf, u64)) -> bool {
    chunk.range_in(file).is_some_and(|range| range.contains(offset))
}
