//! One thread for each lane of the store's jobs, so that the disk never blocks the protocol.
//!
//! The lanes share one disk, and a revert must have all of it. So a job may be paused, or given up, at any read or
//! write: see [`Lane::gives_way`] and [`Job::verifies`].

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    sync::{Arc, Condvar, Mutex, MutexGuard, mpsc},
};

use driftnet_release::TrackName;
use driftnet_store::{Job, Lane, Store};

use super::{
    inbox::{Input, Post},
    spawn_thread,
};

/// The node bounds these queues, by how many jobs it lets be under way. A second bound here could only block
/// the protocol or lose a job.
pub struct Workers {
    queues: Vec<(Lane, mpsc::Sender<Queued>)>,
    gate: Arc<Gate>,
}

/// A job that verifies comes with its number among such jobs of its track.
type Queued = (Job, Option<(TrackName, u64)>);

#[derive(Default)]
struct Gate {
    state: Mutex<State>,
    opened: Condvar,
}

#[derive(Default)]
struct State {
    reverting: bool,
    verifications: BTreeMap<TrackName, u64>,
}

impl Workers {
    pub fn start(store: Store, post: &Post) -> io::Result<Self> {
        let (store, gate) = (Arc::new(store), Arc::<Gate>::default());
        let mut queues = Vec::new();
        for lane in Lane::ALL {
            let (queue, jobs) = mpsc::channel();
            let (store, gate, post) = (store.clone(), gate.clone(), post.clone());
            let work = move || serve(lane, &jobs, &store, &gate, &post);
            spawn_thread(&format!("{lane:?}").to_lowercase(), work)?;
            queues.push((lane, queue));
        }
        Ok(Self { queues, gate })
    }

    pub fn run(&self, job: Job) {
        let verification = job.verifies().map(|track| self.gate.count_verification(track));
        let (_, queue) =
            self.queues.iter().find(|(lane, _)| *lane == job.lane()).expect("every lane has one");
        queue.send((job, verification)).expect("a worker lives as long as the daemon");
    }

    pub fn give_up_verifying(&self, track: TrackName) {
        self.gate.count_verification(track);
    }

    pub fn set_reverting(&self, reverting: bool) {
        if std::mem::replace(&mut self.gate.state().reverting, reverting) && !reverting {
            self.gate.opened.notify_all();
        }
    }
}

/// Runs a lane's jobs in order, each with those right behind it that can share its commit.
fn serve(lane: Lane, jobs: &mpsc::Receiver<Queued>, store: &Store, gate: &Arc<Gate>, post: &Post) {
    let mut next = None;
    while let Some((first, verification)) = next.take().or_else(|| jobs.recv().ok()) {
        let mut group = vec![first];
        for queued in jobs.try_iter() {
            if !queued.0.commits_with(&group[0]) {
                next = Some(queued);
                break;
            }
            group.push(queued.0);
        }
        let gate = gate.clone();
        let answers = store.run_group(group, move || gate.pass(lane, verification));
        answers.into_iter().for_each(|done| post.send(Input::Done(done)));
    }
}

impl Gate {
    fn count_verification(&self, track: TrackName) -> (TrackName, u64) {
        (track, *self.state().verifications.entry(track).and_modify(|count| *count += 1).or_insert(1))
    }

    fn pass(&self, lane: Lane, verification: Option<(TrackName, u64)>) -> io::Result<()> {
        let state = self.opened.wait_while(self.state(), |state| state.reverting && lane.gives_way());
        match verification {
            Some((track, number)) if number < state.expect("no worker panics").verifications[&track] => {
                Err(ErrorKind::Interrupted.into())
            }
            _ => Ok(()),
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no worker panics")
    }
}

#[cfg(test)]
mod tests {
    use std::{thread, time::Duration};

    use super::*;

    #[test]
    fn a_revert_holds_a_build_and_ends_an_earlier_verification() {
        let (queue, _jobs) = mpsc::channel();
        let workers = Workers { queues: vec![(Lane::Verifies, queue)], gate: Arc::default() };
        workers.set_reverting(true);
        let verify = Job::VerifyFactory(driftnet_release::Release::blank().clone());
        let of_another_track = workers.gate.count_verification("classifier".parse().unwrap());
        workers.run(verify.clone());
        workers.run(verify);
        assert!(workers.gate.pass(Lane::Verifies, Some(of_another_track)).is_ok());
        assert!(workers.gate.pass(Lane::Verifies, Some((TrackName::DEFAULT, 1))).is_err());
        assert!(workers.gate.pass(Lane::Verifies, Some((TrackName::DEFAULT, 2))).is_ok());

        let gate = workers.gate.clone();
        let build = thread::spawn(move || gate.pass(Lane::Builds, None));
        thread::sleep(Duration::from_millis(50));
        assert!(!build.is_finished());
        workers.set_reverting(false);
        build.join().unwrap().unwrap();
    }
}
