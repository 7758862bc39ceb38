//! The crew's holds, kept as [memos](Memo) so that they outlast the daemon, a reboot and the loss of either place.
//!
//! A lease is timed on the kernel's boot clock, which nobody can set. No such clock spans a reboot, so the time that is
//! left is also saved as it runs down, and the next boot goes on from there. Only if version 0.2.0 has run since,
//! which saves no such time, does the wall clock have a say.

use std::{
    collections::BTreeMap,
    fs, io,
    path::Path,
    sync::{Arc, Mutex, MutexGuard},
    thread,
    time::Duration,
};

use anyhow::Result;
use driftnet_release::TrackName;
use driftnet_store::{HOLDS_ARE_TIMED, Memo, MemoWriter, Reading, of_track};
use serde::{Deserialize, Serialize};

use super::{
    inbox::{Input, Post},
    spawn_thread,
    station::unix_s,
    timers,
};
use crate::{
    replica::{
        Replicas,
        boot_clock::{since_boot, this_boot},
    },
    timed,
};

const FILE: &str = "hold";
const TICK: Duration = Duration::from_secs(1);
/// The time that is left is saved whenever a tenth of it has run, and at least this often.
const SAVE_INTERVAL: Duration = Duration::from_secs(60);
/// A copy in the second place that cannot be read is tried this often, a tick apart.
const REREADS: usize = 60;

#[derive(Clone, Serialize, Deserialize)]
struct Lease {
    boot: String,
    until: Duration,
    /// Of two leases from one boot, the later counts.
    #[serde(default)]
    taken: Duration,
    /// What was left when this was saved.
    #[serde(default)]
    left: Duration,
    /// The wall clock at that moment.
    #[serde(default)]
    saved_at: u64,
}

impl Lease {
    fn new(length: Duration) -> Self {
        let (taken, left) = (since_boot(), length.min(timers::MAX_HOLD));
        Self { boot: this_boot().unwrap_or_default(), until: taken + left, taken, left, saved_at: unix_s() }
    }

    fn is_of_this_boot(&self) -> bool {
        this_boot().is_ok_and(|boot| boot == self.boot)
    }

    /// The same lease, as of now.
    fn run_down(&self) -> Self {
        if !self.is_of_this_boot() {
            return Self::new(self.left);
        }
        let left = self.until.saturating_sub(since_boot()).min(timers::MAX_HOLD);
        Self { left, saved_at: unix_s(), ..self.clone() }
    }

    /// For a lease whose boot may have gone on long after it was saved.
    fn by_the_wall_clock(self) -> Self {
        let passed = Duration::from_secs(unix_s().saturating_sub(self.saved_at));
        Self { left: self.left.saturating_sub(passed), ..self }
    }
}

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
    ) -> io::Result<(Self, Vec<(TrackName, Duration)>)> {
        let writer = Self { memos: MemoWriter::start(replicas.folders())?, leases: Arc::default() };
        let ([data, second], mut holds) = (replicas.folders(), Vec::new());
        for &track in tracks {
            match recall(data, Some(second), track) {
                Reading::Found(lease) => holds.extend(writer.take_up(track, &lease)),
                Reading::Absent => {}
                Reading::Unknown(_) => {
                    let (writer, second, post) = (writer.clone(), second.to_owned(), post.clone());
                    spawn_thread("lease", move || writer.await_copy(&second, track, &post))?
                }
            }
        }
        let (saver, sign) = (writer.clone(), data.join(HOLDS_ARE_TIMED));
        spawn_thread("lease", move || fs::write(sign, ""))?;
        spawn_thread("lease", move || saver.save_as_they_run_down())?;
        Ok((writer, holds))
    }

    pub fn save(&self, track: TrackName, length: Duration) -> Saving {
        let mut leases = self.leases();
        leases.insert(track, Lease::new(length));
        Saving(self.memos.save(&of_track(FILE, track), &leases[&track]))
    }

    /// Puts an earlier run's lease in both places, unless the crew has taken another since.
    fn take_up(&self, track: TrackName, lease: &Lease) -> Option<(TrackName, Duration)> {
        let mut leases = self.leases();
        (!leases.contains_key(&track)).then(|| {
            let lease = leases.entry(track).or_insert(lease.run_down());
            self.memos.save(&of_track(FILE, track), lease);
            (track, lease.left)
        })
    }

    fn await_copy(&self, second: &Path, track: TrackName, post: &Post) {
        for _ in 0..REREADS {
            match Memo::read(second, &of_track(FILE, track)) {
                Reading::Found(memo) => {
                    let hold = self.take_up(track, &memo.value);
                    return hold.into_iter().for_each(|(track, left)| post.send(Input::HeldFor(track, left)));
                }
                Reading::Absent => return,
                Reading::Unknown(_) => thread::sleep(TICK),
            }
        }
    }

    fn save_as_they_run_down(&self) {
        loop {
            thread::sleep(TICK);
            for (&track, saved) in self.leases().iter_mut().filter(|(_, saved)| !saved.left.is_zero()) {
                let left = saved.until.saturating_sub(since_boot());
                if saved.left.saturating_sub(left) >= SAVE_INTERVAL.min(saved.left / 10) {
                    (saved.left, saved.saved_at) = (left, unix_s());
                    self.memos.save(&of_track(FILE, track), saved);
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
        let _ = self.0.second.recv_timeout(timers::SECOND_PLACE_LEASE_TIMEOUT);
        let saved = self.0.data.recv_timeout(timeout).map_err(|_| "the disk does not answer")?;
        saved.map_err(|error| format!("cannot write the hold in the data folder: {error}"))
    }
}

/// Carries a hold over, for a boat that changes data folders.
pub fn carry(from: &Path, to: &Path, track: TrackName) -> Result<()> {
    let left = remaining(from, None, track);
    if left > remaining(to, None, track) {
        MemoWriter::start([to, from])?.save(&of_track(FILE, track), &Lease::new(left)).data.recv()??;
    }
    Ok(())
}

pub fn remaining(data: &Path, second: Option<&Path>, track: TrackName) -> Duration {
    match recall(data, second, track) {
        Reading::Found(lease) => lease.run_down().left,
        Reading::Absent | Reading::Unknown(_) => Duration::ZERO,
    }
}

/// A sound copy in either place answers. With none, a file in `data` may be of any hold, and so counts as the longest.
/// The result is unknown only if `data` has no such file, and the second place does not tell.
fn recall(data: &Path, second: Option<&Path>, track: TrackName) -> Reading<Lease> {
    let read = move |place: &Path| Memo::<Lease>::read(place, &of_track(FILE, track));
    let spare = second.map(Path::to_owned).map_or(Reading::Absent, |second| {
        let answer = timed::within(timers::SECOND_PLACE_LEASE_TIMEOUT, move || Ok(read(&second)));
        answer.unwrap_or_else(|_| Reading::unanswered())
    });
    match (read(data), spare) {
        (Reading::Unknown(error), Reading::Absent | Reading::Unknown(_)) => {
            let what = "no copy of a hold can be read, so this boat is held for 12 hours; `driftnet hold 0s` ends that";
            tracing::warn!(error, "{what}");
            Reading::Found(Lease::new(timers::MAX_HOLD))
        }
        (own, spare) => {
            let rank = |it: &Memo<Lease>| (it.value.is_of_this_boot().then_some(it.value.taken), it.serial);
            let is_timed =
                matches!(own, Reading::Absent) || data.join(HOLDS_ARE_TIMED).try_exists().unwrap_or(true);
            let lease = |it: Memo<Lease>| if is_timed { it.value } else { it.value.by_the_wall_clock() };
            own.or_copy(spare, rank).parse(|memo| Some(lease(memo)))
        }
    }
}
