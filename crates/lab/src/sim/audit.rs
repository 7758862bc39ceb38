//! Holds what a simulated boat says against what is synced on its disk, and what it sends against the truth.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use driftnet_node::{Event, Frame, Ledger};
use driftnet_release::Version;

use super::{disk::MemoryDisk, world::World};
use crate::history::Happening;

pub(super) struct Audit {
    disk: Arc<MemoryDisk>,
    activated: BTreeSet<Version>,
    sent_bad: bool,
}

impl Audit {
    pub fn new(disk: Arc<MemoryDisk>) -> Self {
        Self { disk, activated: BTreeSet::new(), sent_bad: false }
    }

    /// A finding for its first wrong symbol only, since one fault can spoil millions.
    pub fn frame(&mut self, frame: &mut Frame, world: &World) -> Option<Happening> {
        world.codewords.check(frame, &*world.math).filter(|_| !std::mem::replace(&mut self.sent_bad, true))
    }

    /// A finding, if the disk does not bear the event out.
    pub fn event(&mut self, now: Duration, ledger: &Ledger, event: &Event) -> Option<Happening> {
        match *event {
            Event::Delivered { version } => {
                let held = ledger.release(version).is_some_and(|release| self.disk.holds_delta(now, release));
                (!held).then_some(Happening::FalseDelivery { version: version.0 })
            }
            Event::Activated { version } => {
                self.activated.insert(version);
                self.fallbacks(now, ledger)
            }
            _ => None,
        }
    }

    /// `no_fallback`, unless the two newest versions that it activated and the factory version are each
    /// whole on disk or rolled back.
    pub fn fallbacks(&self, now: Duration, ledger: &Ledger) -> Option<Happening> {
        let needed: BTreeSet<_> = self.activated.iter().rev().take(2).chain([&Version::FACTORY]).collect();
        let mut live = ledger.live().filter(|release| needed.contains(&release.version));
        let kept = live.all(|release| self.disk.has_fallback(now, |found| found == release));
        (!kept).then_some(Happening::NoFallback)
    }
}
