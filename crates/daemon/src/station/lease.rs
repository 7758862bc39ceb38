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
use driftnet_host::{
    replica::{
        Replicas,
        boot_clock::{since_boot, this_boot},
    },
    timed, unix_s,
};
use driftnet_node::CrewsHold;
use driftnet_release::{TrackName, Version};
use driftnet_store::{HOLDS_ARE_TIMED, Memo, MemoWriter, Reading, of_track};
use serde::{Deserialize, Serialize};

use super::{
    inbox::{Input, Post},
    spawn_thread, timers,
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
    #[serde(default)]
    began_on: Option<Version>,
}

impl Lease {
    fn new(CrewsHold { left, began_on }: CrewsHold) -> Self {
        let (taken, left) = (since_boot(), left.min(timers::MAX_HOLD));
        Self {
            boot: this_boot().unwrap_or_default(),
            until: taken + left,
            taken,
            left,
            saved_at: unix_s(),
            began_on,
        }
    }

    fn hold(&self) -> CrewsHold {
        CrewsHold { left: self.left, began_on: self.began_on }
    }

    fn is_of_this_boot(&self) -> bool {
        this_boot().is_ok_and(|boot| boot == self.boot)
    }

    /// The same lease, as of now.
    fn run_down(&self) -> Self {
        if !self.is_of_this_boot() {
            return Self::new(self.hold());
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
    ) -> io::Result<(Self, Vec<(TrackName, CrewsHold)>)> {
        let writer = Self { memos: MemoWriter::start(replicas.folders())?, leases: Arc::default() };
        let ([data, second], mut holds) = (replicas.folders(), Vec::new());
        for &track in tracks {
            let Recalled { latest, is_final } = recall(data, Some(second), track);
            let lease = latest.as_ref().map(|memo| memo.value.run_down());
            holds.extend(lease.as_ref().map(|lease| (track, lease.hold())));
            writer.leases().extend(lease.clone().map(|lease| (track, lease)));
            if is_final {
                lease.iter().for_each(|lease| _ = writer.memos.save(&of_track(FILE, track), lease));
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
        Saving(self.memos.save(&of_track(FILE, track), &leases[&track]))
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
        leases.get(&track).into_iter().for_each(|lease| _ = self.memos.save(&file, lease));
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
    let hold = recall(from, None, track).latest.map(|memo| memo.value.run_down().hold());
    if let Some(hold) = hold.filter(|it| it.left > remaining(to, None, track)) {
        MemoWriter::start([to, from])?.save(&of_track(FILE, track), &Lease::new(hold)).data.recv()??;
    }
    Ok(())
}

pub fn remaining(data: &Path, second: Option<&Path>, track: TrackName) -> Duration {
    recall(data, second, track).latest.map_or(Duration::ZERO, |memo| memo.value.run_down().left)
}

struct Recalled {
    latest: Option<Memo<Lease>>,
    /// False if the second place has not answered, and so may have a later lease.
    is_final: bool,
}

fn rank(memo: &Memo<Lease>) -> (Option<Duration>, u64) {
    (memo.value.is_of_this_boot().then_some(memo.value.taken), memo.serial)
}

/// A sound copy in either place answers. With none, a file in `data` may be of any hold, and so counts as the longest.
fn recall(data: &Path, second: Option<&Path>, track: TrackName) -> Recalled {
    let read = move |place: &Path| Memo::<Lease>::read(place, &of_track(FILE, track));
    let spare = second.map(Path::to_owned).map_or(Reading::Absent, |second| {
        let answer = timed::within(timers::SECOND_PLACE_LEASE_TIMEOUT, move || Ok(read(&second)));
        answer.unwrap_or_else(|_| Reading::unanswered())
    });
    match (read(data), spare) {
        (Reading::Unknown(error), Reading::Absent | Reading::Unknown(_)) => {
            let what = "no copy of a hold can be read, so this boat is held for 12 hours; `driftnet hold 0s` ends that";
            tracing::warn!(error, "{what}");
            let value = Lease::new(CrewsHold { left: timers::MAX_HOLD, began_on: None });
            Recalled { latest: Some(Memo { serial: 0, value }), is_final: true }
        }
        (own, spare) => {
            let is_final = !spare.is_unknown();
            let is_timed =
                matches!(own, Reading::Absent) || data.join(HOLDS_ARE_TIMED).try_exists().unwrap_or(true);
            let corrected = |it: Memo<Lease>| {
                if is_timed { it } else { Memo { value: it.value.by_the_wall_clock(), ..it } }
            };
            Recalled { latest: own.or_copy(spare, rank).known().unwrap_or(None).map(corrected), is_final }
        }
    }
}
