//! A hold's lease, noted in both places so that it outlasts a restart of the daemon, and a data folder that is put back.
//!
//! The lease is timed on the kernel's boot clock, which nobody can set. A reboot ends it: the detector has been
//! interrupted already, and no monotonic clock says for how long.

use std::{io, path::Path, sync::mpsc::Receiver, time::Duration};

use anyhow::{Result, anyhow};
use driftnet_release::TrackName;
use driftnet_store::of_track;
use serde::{Deserialize, Serialize};

use super::timers;
use crate::{
    replica::{
        Mirror, Replica, Replicas,
        boot_clock::{since_boot, this_boot},
    },
    timed,
};

const FILE: &str = "hold";

#[derive(Serialize, Deserialize)]
struct Lease {
    boot: String,
    until: Duration,
    /// Of two notes, the later counts.
    #[serde(default)]
    taken: Duration,
}

pub struct LeaseWriter(Mirror);

/// The answers to a save, still to come.
pub struct Saving {
    data: Receiver<Result<()>>,
    second: Receiver<Result<()>>,
}

impl LeaseWriter {
    pub fn start(replicas: &Replicas, tracks: &[TrackName]) -> io::Result<Self> {
        let mirror = Mirror::start("lease", replicas)?;
        // An unreadable note is replaced, or each start would begin the 12 hours again.
        for &track in tracks {
            mirror.data.run(move |data| {
                read(data, track).map(drop).or_else(|_| save(data, track, since_boot(), timers::MAX_HOLD))
            });
        }
        Ok(Self(mirror))
    }

    pub fn save(&self, track: TrackName, length: Duration) -> Saving {
        let taken = since_boot();
        let save = move |replica: &Replica| save(replica, track, taken, length);
        Saving { data: self.0.data.run(save), second: self.0.second.run(save) }
    }
}

impl Saving {
    /// Returns the data folder's answer, since a start may not wait for the second place.
    pub fn wait(self, timeout: Duration) -> Result<(), String> {
        let _ = self.second.recv_timeout(timers::SECOND_PLACE_LEASE_TIMEOUT);
        let saved =
            self.data.recv_timeout(timeout).unwrap_or_else(|_| Err(anyhow!("the disk does not answer")));
        saved.map_err(|error| format!("{error:#}"))
    }
}

/// Carries a hold over, for a boat that changes data folders.
pub fn carry(from: &Path, to: &Path, track: TrackName) -> Result<()> {
    let left = remaining(from, None, track);
    if left > remaining(to, None, track) { save(&Replica::at(to), track, since_boot(), left) } else { Ok(()) }
}

/// A note in `data` that cannot be read may be of any hold, and so counts as the longest.
pub fn remaining(data: &Path, second: Option<&Path>, track: TrackName) -> Duration {
    let second = second.map(Replica::at);
    let spare = second.and_then(|second| {
        timed::within(timers::SECOND_PLACE_LEASE_TIMEOUT, move || read(&second, track)).ok()?
    });
    match read(&Replica::at(data), track) {
        Ok(own) => {
            let latest = spare.into_iter().chain(own).max_by_key(|lease| lease.taken);
            latest.map_or(Duration::ZERO, |lease| {
                lease.until.saturating_sub(since_boot()).min(timers::MAX_HOLD)
            })
        }
        Err(error) => {
            let what = "the note of a hold cannot be read, so this boat is held for 12 hours; `driftnet hold 0s` ends that";
            tracing::warn!(error = format!("{error:#}"), "{what}");
            timers::MAX_HOLD
        }
    }
}

fn save(replica: &Replica, track: TrackName, taken: Duration, length: Duration) -> Result<()> {
    replica.save(
        &of_track(FILE, track),
        &serde_json::to_vec(&Lease { boot: this_boot()?, until: taken + length, taken })?,
    )
}

/// Ignores a lease from an earlier boot.
fn read(replica: &Replica, track: TrackName) -> Result<Option<Lease>> {
    let Some(bytes) = replica.read(&of_track(FILE, track))? else { return Ok(None) };
    let lease: Lease = serde_json::from_slice(&bytes)?;
    Ok((this_boot()? == lease.boot).then_some(lease))
}
