//! One thread for each lane of the store's jobs, so that the disk never blocks the protocol.

use std::{
    io,
    sync::{Arc, mpsc},
    thread,
};

use driftnet_store::{Job, Lane, Store};

use super::inbox::{Input, Post};

/// The node bounds these queues, by how many jobs it lets be under way. A second bound here could only block
/// the protocol or lose a job.
pub struct Workers {
    queues: Vec<(Lane, mpsc::Sender<Job>)>,
}

impl Workers {
    pub fn start(store: Store, post: &Post) -> io::Result<Self> {
        let store = Arc::new(store);
        let mut queues = Vec::new();
        for lane in Lane::ALL {
            let (queue, jobs) = mpsc::channel();
            let (store, post) = (store.clone(), post.clone());
            let work = move || jobs.into_iter().for_each(|job| post.send(Input::Done(store.run(job))));
            thread::Builder::new().name(format!("{lane:?}").to_lowercase()).spawn(work)?;
            queues.push((lane, queue));
        }
        Ok(Self { queues })
    }

    pub fn run(&self, job: Job) {
        let (_, queue) =
            self.queues.iter().find(|(lane, _)| *lane == job.lane()).expect("every lane has one");
        queue.send(job).expect("a worker lives as long as the daemon");
    }
}
