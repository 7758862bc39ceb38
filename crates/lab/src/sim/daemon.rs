//! A node and its store, with the work that they have under way: all that a kill takes with it.
//!
//! Work is timed on the boat's *awake* clock, which stands still during a pause.

use std::{path::Path, sync::Arc};

use driftnet_node::{DetectorCall, Hook, Node, Settings, Ticket, Time};
use driftnet_store::{CURRENT, Done, Store, StoreError};

use super::{disk::MemoryDisk, lanes::Lanes, world::World};
use crate::{history::Happening, units::Micros};

pub(super) struct Daemon {
    pub node: Node,
    /// For the first of the operator's errands, once the node has it.
    pub errand: Option<Ticket>,
    pub lanes: Lanes,
    disk: Arc<MemoryDisk>,
    /// The detector's command, and when it ends.
    under_way: Vec<(Micros, Work)>,
}

pub(super) enum Work {
    Job(Done),
    /// The stand-in's answer, and the `running` line if it loaded a model.
    Detector {
        hook: Hook,
        ok: bool,
        line: Option<Happening>,
    },
}

impl Daemon {
    pub fn start(
        settings: Settings,
        disk: &Arc<MemoryDisk>,
        now: Time,
        world: &World,
    ) -> Result<Self, StoreError> {
        let (store, contents) = Store::open(disk.clone(), world.math.clone())?;
        let node = Node::new(settings, contents, now);
        Ok(Self {
            node,
            errand: None,
            lanes: Lanes::new(store, disk.clone()),
            disk: disk.clone(),
            under_way: Vec::new(),
        })
    }

    /// The stand-in for the detector has no `check`. To activate, it opens `current` and hashes what it finds.
    pub fn call_detector(
        &mut self,
        awake: Micros,
        DetectorCall { hook, version, .. }: DetectorCall,
        world: &World,
    ) {
        if hook != Hook::Activate {
            let line = (hook == Hook::Stop).then_some(Happening::Stopped);
            return self.under_way.push((awake, Work::Detector { hook, ok: true, line }));
        }
        let opened = self.disk.model_hash(Path::new(CURRENT)).filter(|_| !world.duds.contains(&version));
        let line = opened.map(|index| {
            let hash = world.hashes.get(&index).cloned().unwrap_or_else(|| index.to_string());
            Happening::Running { version: version.0, hash }
        });
        self.under_way.push((awake + world.load_time, Work::Detector { hook, ok: line.is_some(), line }));
    }

    /// Whether a model is being verified or swapped in, which is all that comes before the detector opens it.
    pub fn is_about_to_load(&self) -> bool {
        let busy = |done: &Done| matches!(done, Done::Verify(..) | Done::VerifyFactory(_) | Done::Swap(..));
        self.lanes.under_way().any(busy)
    }

    pub fn abort_detector(&mut self) {
        self.under_way.clear();
    }

    /// When the next piece of work ends, or a job pauses.
    pub fn next_end(&self) -> Option<Micros> {
        self.under_way.iter().map(|&(ends, _)| ends).chain(self.lanes.next_change()).min()
    }

    /// Takes a piece of work that has ended.
    pub fn finish(&mut self, awake: Micros) -> Option<Work> {
        self.lanes.finish(awake).map(Work::Job).or_else(|| {
            let ended = self.under_way.iter().position(|&(ends, _)| ends <= awake)?;
            Some(self.under_way.remove(ended).1)
        })
    }
}
