//! Work on both replicas at once, for a caller that must go on if either hangs.

use std::{
    io,
    sync::mpsc::{self, Sender},
    thread,
};

use super::{Replica, Replicas};

type Job = Box<dyn FnOnce(&Replica) + Send>;

/// A thread for each replica, which does its jobs in the order that they were given.
///
/// Each kind of file has a mirror of its own, so that the deadline for `stop` never waits behind the sync of a hold.
#[derive(Clone)]
pub struct Mirror {
    pub data: Queue,
    pub second: Queue,
}

#[derive(Clone)]
pub struct Queue(Sender<Job>);

impl Mirror {
    pub fn start(name: &str, replicas: &Replicas) -> io::Result<Self> {
        Ok(Self { data: Queue::start(name, &replicas.data)?, second: Queue::start(name, &replicas.second)? })
    }

    /// Does the job on both. The answers come as they are ready, and end when both have come.
    pub fn on_both<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Replica) -> T + Clone + Send + 'static,
    ) -> mpsc::Receiver<T> {
        let (caller, answers) = mpsc::channel();
        self.data.push(job.clone(), caller.clone());
        self.second.push(job, caller);
        answers
    }
}

impl Queue {
    pub fn start(name: &str, replica: &Replica) -> io::Result<Self> {
        let ((queue, jobs), replica) = (mpsc::channel::<Job>(), replica.clone());
        thread::Builder::new()
            .name(name.into())
            .spawn(move || jobs.into_iter().for_each(|job| job(&replica)))?;
        Ok(Self(queue))
    }

    /// Does the job on this replica alone.
    pub fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Replica) -> T + Send + 'static,
    ) -> mpsc::Receiver<T> {
        let (caller, answer) = mpsc::channel();
        self.push(job, caller);
        answer
    }

    fn push<T: Send + 'static>(&self, job: impl FnOnce(&Replica) -> T + Send + 'static, caller: Sender<T>) {
        // The caller may have stopped waiting.
        let job = move |replica: &Replica| _ = caller.send(job(replica));
        self.0.send(Box::new(job)).expect("a panic ends the daemon");
    }
}
