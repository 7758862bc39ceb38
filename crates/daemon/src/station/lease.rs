//! Saves the crew's [leases](Lease), when they are taken and as they run down.

use std::{
    collections::BTreeMap,
    fs, io,
    path::Path,
    sync::{Arc, Mutex, MutexGuard},
    thread,
    time::Duration,
};

use driftnet_host::{
    lease::{FILE, Lease, Recalled, SECOND_PLACE_TIMEOUT, rank, recall},
    replica::{Replicas, boot_clock::since_boot},
    unix_s,
};
use driftnet_node::CrewsHold;
use driftnet_release::TrackName;
use driftnet_store::{HOLDS_ARE_TIMED, Memo, MemoWriter, of_track};

use super::{
    inbox::{Input, Post},
    spawn_thread,
};

const TICK: Duration = Duration::from_secs(1);
/// The time that is left is saved whenever a tenth of it has run, and at least this often.
const SAVE_INTERVAL: Duration = Duration::from_secs(60);
/// A copy in the second place that cannot be read is tried this often, a tick apart.
const REREADS: usize = 60;

#[derive(Clone)]
pub struct LeaseWriter {
    memos: MemoWriter,
    /// As they were last saved.
    leases: Arc<Mutex<BTreeMap<TrackName, Lease>>>,
}

/// The answers to a save, still to come.
pub struct Saving(driftnet_store::Saving);

impl LeaseWriter {
    /// Also returns what is left of each hold from an earlier run. One that only a slow second place has is posted later.
    pub(super) fn start(
        replicas: &Replicas,
        tracks: &[TrackName],
        post: &Post,
    ) -> io::Result<(Self, Vec<(TrackName, CrewsHold)>)> {
        let writer = Self { memos: MemoWriter::start(replicas.folders())?, leases: Arc::default() };
        let ([data, second], mut holds) = (replicas.folders(), Vec::new());
        for &track in tracks {
            let Recalled { latest, is_final } = recall(data, Some(second), track);
            let lease = latest.as_ref().map(|memo| memo.value.run_down());
            holds.extend(lease.as_ref().map(|lease| (track, lease.hold())));
            writer.leases().extend(lease.clone().map(|lease| (track, lease)));
            if is_final {
                lease
                    .iter()
                    .for_each(|lease| _ = writer.memos.save_even_if_full(&of_track(FILE, track), lease));
            } else {
                let (writer, second, post) = (writer.clone(), second.to_owned(), post.clone());
                let taken = lease.map(|lease| lease.taken);
                spawn_thread("lease", move || writer.await_copy(&second, track, latest, taken, &post))?
            }
        }
        let (saver, sign) = (writer.clone(), data.join(HOLDS_ARE_TIMED));
        spawn_thread("lease", move || fs::write(sign, ""))?;
        spawn_thread("lease", move || saver.save_as_they_run_down())?;
        Ok((writer, holds))
    }

    pub fn save(&self, track: TrackName, hold: CrewsHold) -> Saving {
        let mut leases = self.leases();
        leases.insert(track, Lease::new(hold));
        Saving(self.memos.save_even_if_full(&of_track(FILE, track), &leases[&track]))
    }

    /// Goes on by the later of the two copies once the second place answers, unless the crew has taken a lease since the one
    /// that this run began with, which was `taken` then.
    fn await_copy(
        &self,
        second: &Path,
        track: TrackName,
        own: Option<Memo<Lease>>,
        taken: Option<Duration>,
        post: &Post,
    ) {
        let file = of_track(FILE, track);
        let read = |_| Memo::<Lease>::read(second, &file).known().inspect_err(|_| thread::sleep(TICK)).ok();
        let later =
            (0..REREADS).find_map(read).flatten().filter(|copy| Some(rank(copy)) > own.as_ref().map(rank));
        let mut leases = self.leases();
        if let Some(copy) = later.filter(|_| leases.get(&track).map(|lease| lease.taken) == taken) {
            leases.insert(track, copy.value.run_down());
            post.send(Input::HeldFor(track, leases[&track].hold()));
        }
        leases.get(&track).into_iter().for_each(|lease| _ = self.memos.save_even_if_full(&file, lease));
    }

    fn save_as_they_run_down(&self) {
        loop {
            thread::sleep(TICK);
            for (&track, saved) in self.leases().iter_mut().filter(|(_, saved)| !saved.left.is_zero()) {
                let left = saved.until.saturating_sub(since_boot());
                if saved.left.saturating_sub(left) >= SAVE_INTERVAL.min(saved.left / 10) {
                    (saved.left, saved.saved_at) = (left, unix_s());
                    self.memos.save_even_if_full(&of_track(FILE, track), saved);
                }
            }
        }
    }

    fn leases(&self) -> MutexGuard<'_, BTreeMap<TrackName, Lease>> {
        self.leases.lock().expect("a panic ends the daemon")
    }
}

impl Saving {
    /// Returns the data folder's answer, since a start may not wait for the second place.
    pub fn wait(self, timeout: Duration) -> Result<(), String> {
        let _ = self.0.second.recv_timeout(SECOND_PLACE_TIMEOUT);
        let saved = self.0.data.recv_timeout(timeout).map_err(|_| "the disk does not answer")?;
        saved.map_err(|error| format!("cannot write the hold in the data folder: {error}"))
    }
}
