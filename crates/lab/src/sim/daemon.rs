//! A node and its store, with the work that they have under way: all that a kill takes with it.
//!
//! Work is timed on the boat's *awake* clock, which stands still during a pause.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use driftnet_node::{Hook, Node, Settings, Ticket, Time};
use driftnet_store::{Done, Job, Lane, Store, StoreError};

use super::{disk::MemoryDisk, world::World};
use crate::{history::Happening, units::Micros};

pub(super) struct Daemon {
    pub node: Node,
    /// For the first of the operator's errands, once the node has it.
    pub errand: Option<Ticket>,
    store: Store,
    disk: Arc<MemoryDisk>,
    /// Jobs that wait for their lane.
    queued: VecDeque<Job>,
    /// At most one for each lane, and what one of the detector's commands will do.
    under_way: Vec<(Micros, Work)>,
}

pub(super) enum Work {
    Job(Lane, Done),
    /// The stand-in for the detector loads a model, or stops.
    Seen(Happening),
    /// Its command ends.
    Answer {
        hook: Hook,
        ok: bool,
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
            store,
            disk: disk.clone(),
            queued: VecDeque::new(),
            under_way: Vec::new(),
        })
    }

    /// A job runs as it starts, and the disk dates each of its effects, so that a kill can undo the later ones.
    pub fn queue(&mut self, awake: Micros, job: Job) {
        let lane = job.lane();
        if self.must_wait(&job) {
            return self.queued.push_back(job);
        }
        let (done, usage) = self.disk.timed(Duration::from_micros(awake), || self.store.run(job));
        let took = usage.took.as_nanos().div_ceil(1000) as Micros;
        self.under_way.push((awake + took, Work::Job(lane, done)));
    }

    /// Besides its lane, a mark waits for the store's lock while the log is being replaced.
    fn must_wait(&self, job: &Job) -> bool {
        let marks = matches!(job, Job::Mark(..) | Job::RemoveVersion(_));
        let is_ahead = |(_, work): &(_, Work)| match work {
            Work::Job(lane, done) => *lane == job.lane() || marks && matches!(done, Done::Forget(_)),
            Work::Seen(_) | Work::Answer { .. } => false,
        };
        self.under_way.iter().any(is_ahead) || self.queued.iter().any(|other| other.lane() == job.lane())
    }

    /// Each piece of the detector's work comes with its delay.
    pub fn await_detector(&mut self, awake: Micros, work: Vec<(Micros, Work)>) {
        self.under_way.extend(work.into_iter().map(|(delay, work)| (awake + delay, work)));
    }

    /// Whether a model is being verified or swapped in, which is all that comes before the detector opens it.
    pub fn is_about_to_load(&self) -> bool {
        let busy = |work: &Work| {
            matches!(work, Work::Job(_, Done::Verify(..) | Done::VerifyFactory(_) | Done::Swap(..)))
        };
        self.under_way.iter().any(|(_, work)| busy(work))
    }

    pub fn abort_detector(&mut self) {
        self.under_way.retain(|(_, work)| matches!(work, Work::Job(..)));
    }

    /// When the next piece of work ends.
    pub fn next_end(&self) -> Option<Micros> {
        self.under_way.iter().map(|&(ends, _)| ends).min()
    }

    /// Takes a piece of work that has ended, and starts the jobs that were waiting for it.
    pub fn finish(&mut self, awake: Micros) -> Option<Work> {
        let ended = self.under_way.iter().position(|&(ends, _)| ends <= awake)?;
        let (_, work) = self.under_way.remove(ended);
        std::mem::take(&mut self.queued).into_iter().for_each(|job| self.queue(awake, job));
        Some(work)
    }
}
