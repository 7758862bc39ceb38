//! The store's jobs in virtual time: one at a time in each lane, as on the daemon's threads.
//!
//! A job runs all at once as it starts, which tells how long it would take with the disk to itself. The job then gets
//! through that work at whatever share of the disk it has, and the disk re-dates its effects when the share changes.

use std::{collections::VecDeque, io::ErrorKind, sync::Arc, time::Duration};

use driftnet_release::TrackName;
use driftnet_store::{Done, Job, JobError, Lane, Store};

use super::{
    disk::{MemoryDisk, Usage},
    processor::Processor,
};
use crate::units::Micros;

pub(super) struct Lanes {
    store: Store,
    disk: Arc<MemoryDisk>,
    second: Arc<MemoryDisk>,
    /// The jobs that use the second place, and when each ends. They slow no other job, and a node asks for one at a
    /// time in each lane.
    on_second: Vec<(Micros, Done)>,
    processor: Processor,
    queued: VecDeque<Job>,
    running: Vec<Running>,
    /// The answers of a group that has ended, which the node takes one by one, and when it ended.
    ended: VecDeque<(Micros, Done)>,
    reverting: bool,
}

struct Running {
    lane: Lane,
    /// One answer for each job of the group.
    answers: Vec<Done>,
    /// The number by which the disk knows this job.
    number: u64,
    /// Where the job can be paused, and where it ends. Both are in the job's *own time*, as if it had the disk to
    /// itself.
    pauses: Vec<Micros>,
    length: Micros,
    pace: Pace,
}

/// From `since`, a job goes from `reached` to `limit` in its own time, `slowdown` times slower than it could.
#[derive(Clone, Copy, PartialEq)]
struct Pace {
    since: Micros,
    reached: Micros,
    limit: Micros,
    slowdown: Micros,
}

impl Lanes {
    pub fn new(store: Store, disk: Arc<MemoryDisk>, second: Arc<MemoryDisk>, processor: Processor) -> Self {
        Self {
            store,
            disk,
            second,
            on_second: Vec::new(),
            processor,
            queued: VecDeque::new(),
            running: Vec::new(),
            ended: VecDeque::new(),
            reverting: false,
        }
    }

    pub fn queue(&mut self, now: Micros, job: Job) {
        let start = Duration::from_micros(now);
        let ((done, here), there) = match job.lane() {
            Lane::Second => self.second.timed(start, || (self.store.run(job), Usage::default())),
            Lane::Spares => self.second.timed(start, || self.disk.timed(start, || self.store.run(job))),
            _ => {
                self.queued.push_back(job);
                return self.arrange(now);
            }
        };
        self.on_second.push((now + (here.took + there.took).as_micros() as Micros, done));
    }

    pub fn give_up_verifying(&mut self, now: Micros, track: TrackName) {
        self.running.iter_mut().for_each(|job| job.give_up_verifying(now, track, &self.disk));
        self.arrange(now);
    }

    pub fn set_reverting(&mut self, now: Micros, reverting: bool) {
        if std::mem::replace(&mut self.reverting, reverting) != reverting {
            self.arrange(now);
        }
    }

    /// The answers that are on their way.
    pub fn under_way(&self) -> impl Iterator<Item = &Done> {
        self.running.iter().flat_map(|job| &job.answers)
    }

    pub fn queued(&self) -> impl Iterator<Item = &Job> {
        self.queued.iter()
    }

    /// When the next job ends or pauses.
    pub fn next_change(&self) -> Option<Micros> {
        let moving = self.running.iter().filter(|job| job.pace.reached < job.pace.limit || job.may_end());
        moving
            .filter_map(|job| job.pace.when(job.pace.limit))
            .chain(self.on_second.iter().chain(&self.ended).map(|(ends, _)| *ends))
            .min()
    }

    /// Takes a job that has ended, and starts those that were waiting for it.
    pub fn finish(&mut self, now: Micros) -> Option<Done> {
        if let Some(at) = self.on_second.iter().position(|(ends, _)| *ends <= now) {
            return Some(self.on_second.remove(at).1);
        }
        if self.ended.is_empty() {
            self.next_change().filter(|&at| at <= now)?;
            if let Some(at) =
                self.running.iter().position(|job| job.may_end() && job.pace.at(now) == job.length)
            {
                self.ended.extend(self.running.remove(at).answers.into_iter().map(|done| (now, done)));
            }
            self.arrange(now);
        }
        self.ended.pop_front().map(|(_, done)| done)
    }

    fn arrange(&mut self, now: Micros) {
        let mut waiting = std::mem::take(&mut self.queued);
        while let Some(job) = waiting.pop_front() {
            match self.must_wait(&job) {
                true => self.queued.push_back(job),
                false => self.start(now, take_group(job, &mut waiting)),
            }
        }
        for track in self.queued.iter().filter_map(Job::verifies) {
            self.running.iter_mut().for_each(|job| job.give_up_verifying(now, track, &self.disk));
        }
        let limit = |job: &Running| match self.reverting && job.lane.gives_way() {
            true => job.next_pause(now),
            false => job.length,
        };
        let limits: Vec<_> = self.running.iter().map(limit).collect();
        let busy = self.running.iter().zip(&limits).filter(|(job, limit)| job.pace.at(now) < **limit).count();
        let slowdown = if self.disk.is_shared() { busy.max(1) as Micros } else { 1 };
        for (job, limit) in self.running.iter_mut().zip(limits) {
            let reached = job.pace.at(now);
            if (limit, slowdown) != (job.pace.limit, job.pace.slowdown) || reached == limit {
                job.pace = Pace { since: now, reached, limit, slowdown };
                job.redate(&self.disk);
            }
        }
    }

    /// Besides its lane, a mark waits for the store's lock while the log is being replaced.
    fn must_wait(&self, job: &Job) -> bool {
        let marks = job.lane() == Lane::Marks;
        let is_ahead = |other: &Running| {
            other.lane == job.lane() || marks && matches!(other.answers[0], Done::Forget(_))
        };
        self.running.iter().any(is_ahead) || self.queued.iter().any(|other| other.lane() == job.lane())
    }

    fn start(&mut self, now: Micros, group: Vec<Job>) {
        let (lane, disk) = (group[0].lane(), self.disk.clone());
        let run = || {
            disk.compute(group.iter().map(|job| self.processor.time(job)).sum());
            self.store.run_group(group, move || disk.note_pause())
        };
        let (answers, usage) = self.disk.timed(Duration::from_micros(now), run);
        let ((number, pauses), length) = (self.disk.last_job(), usage.took.as_micros() as Micros);
        let pauses = pauses.iter().map(|at| at.as_micros() as Micros).collect();
        let pace = Pace { since: now, reached: 0, limit: length, slowdown: 1 };
        self.running.push(Running { lane, answers, number, pauses, length, pace });
    }
}

/// Takes the jobs that are right behind `first` in its lane, and can share its commit.
fn take_group(first: Job, waiting: &mut VecDeque<Job>) -> Vec<Job> {
    let mut group = vec![first];
    while let Some(at) = waiting.iter().position(|job| job.lane() == group[0].lane())
        && waiting[at].commits_with(&group[0])
    {
        group.extend(waiting.remove(at));
    }
    group
}

impl Running {
    fn may_end(&self) -> bool {
        self.pace.limit == self.length
    }

    /// The next point at which the job can be paused, or its end if it has nothing more to read or write.
    fn next_pause(&self, now: Micros) -> Micros {
        let reached = self.pace.at(now);
        self.pauses.get(self.pauses.partition_point(|&at| at < reached)).copied().unwrap_or(self.length)
    }

    /// Ends a verification at its next pause. Whatever the job would have repaired is still repaired, since the disk
    /// cannot take that back.
    fn give_up_verifying(&mut self, now: Micros, track: TrackName, disk: &MemoryDisk) {
        let end = self.next_pause(now);
        if let Done::Verify(release, result) | Done::VerifyFactory(release, result) = &mut self.answers[0]
            && release.track() == track
            && end < self.length
        {
            (*result, self.length) = (Err(JobError::Disk(ErrorKind::Interrupted.into())), end);
            disk.redate(self.number, |_| Some(Duration::from_micros(now)));
        }
    }

    fn redate(&self, disk: &MemoryDisk) {
        disk.redate(self.number, |own| match (own.as_micros() as Micros).min(self.length) {
            own if own <= self.pace.reached => None,
            own => Some(self.pace.when(own).map_or(Duration::MAX, Duration::from_micros)),
        });
    }
}

impl Pace {
    fn at(&self, now: Micros) -> Micros {
        self.limit.min(self.reached + (now - self.since) / self.slowdown)
    }

    fn when(&self, own: Micros) -> Option<Micros> {
        (own <= self.limit).then(|| self.since + (own - self.reached) * self.slowdown)
    }
}
