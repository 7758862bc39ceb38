//! A node and its store, with the work that they have under way: all that a kill takes with it.
//!
//! Work is timed on the boat's *awake* clock, which stands still during a pause.

use std::sync::Arc;

use driftnet_node::{Answer, Hook, Settings, Time};
use driftnet_release::TrackName;
use driftnet_shore::{Credentials, Station};
use driftnet_store::{Done, Identity, Job, Place, Remembered, Store, StoreError};

use super::{disk::MemoryDisk, lanes::Lanes, world::World};
use crate::{history::Happening, units::Micros};

pub(super) struct Daemon {
    pub node: Station,
    pub lanes: Lanes,
    /// What the detector's command will do, and when.
    under_way: Vec<(Micros, Work)>,
}

pub(super) enum Work {
    Job(Done),
    /// The stand-in for the detector loads a model, or stops.
    Seen(TrackName, Happening),
    /// The detector's command ends.
    Answer {
        track: TrackName,
        hook: Hook,
        answer: Answer,
    },
}

impl Daemon {
    pub fn start(
        settings: Settings,
        credentials: Option<Credentials>,
        [disk, second]: [&Arc<MemoryDisk>; 2],
        now: Time,
        unix_s: u64,
        world: &World,
    ) -> Result<Self, StoreError> {
        let remembered = Remembered::read(&**second).unwrap_or_default();
        let identity = Identity { boat: settings.id, key: Some(settings.key.public()) };
        let identity = Some(identity).filter(|it| !it.boat.is_shore());
        let (store, mut contents) =
            Store::open_as(identity, disk.clone(), world.math.clone(), Some(second.clone()), remembered)?;
        // The simulator has no memory that outlasts a daemon, so every start stands for a boot.
        let is_unwritable = identity.is_some()
            && contents.has_trials()
            && ![Place::Data, Place::Second].into_iter().any(|place| store.takes_a_write(place)());
        if is_unwritable {
            contents.doubt_trials();
        }
        let node = Station::new(settings, credentials, contents, now, unix_s);
        Ok(Self {
            node,
            lanes: Lanes::new(store, disk.clone(), second.clone(), world.processor),
            under_way: Vec::new(),
        })
    }

    pub fn is_shore(&self) -> bool {
        matches!(self.node, Station::Shore(_))
    }

    /// Each piece of the detector's work comes with its delay.
    pub fn await_detector(&mut self, awake: Micros, work: Vec<(Micros, Work)>) {
        self.under_way.extend(work.into_iter().map(|(delay, work)| (awake + delay, work)));
    }

    /// Whether a model is being verified or swapped in, which is all that comes before the detector opens it.
    pub fn is_about_to_load(&self) -> bool {
        let busy = |done: &Done| {
            matches!(done, Done::Verify(..) | Done::VerifyFactory(..) | Done::Offer(..) | Done::Swap(..))
        };
        self.lanes.under_way().any(busy)
            || self.lanes.queued().any(|job| matches!(job, Job::Offer(_) | Job::Swap(_)))
    }

    pub fn abort_detector(&mut self, of: TrackName) {
        self.under_way.retain(
            |(_, work)| !matches!(*work, Work::Seen(track, _) | Work::Answer { track, .. } if track == of),
        );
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
