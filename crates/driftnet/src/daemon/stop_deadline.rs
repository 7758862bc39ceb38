//! Since when the detector may have had a rolled-back version. That time is noted in both places, so that a restart of the
//! daemon does not put off `stop`. If neither place takes the note, a version from before this run gets no time at all.
//!
//! A reboot ends the suspicion, since the detector then starts on `current`. So the note is never synced.

use std::{
    io, iter,
    sync::mpsc::{self, Receiver, Sender},
    time::Duration,
};

use anyhow::Result;
use driftnet_node::{LOADED_BY, Node};
use driftnet_release::TrackName;
use driftnet_store::of_track;
use serde::{Deserialize, Serialize};

use super::{
    inbox::{Input, Post},
    spawn_thread, timers,
};
use crate::{
    replica::{
        Mirror, Replica, Replicas,
        boot_clock::{since_boot, this_boot},
    },
    timed,
};

const FILE: &str = "suspicion";

#[derive(Serialize, Deserialize)]
struct DeadlineNote {
    boot: String,
    since: Duration,
}

/// What each place has noted, once it has. `None` stands for a place that failed.
type Answers = Receiver<Option<Duration>>;

/// Keeps one track's notes in step with the node. The protocol's loop never waits for them.
pub struct StopDeadline {
    track: TrackName,
    mirror: Mirror,
    is_noted: bool,
    /// Takes this run's first suspicion, which is the only one that can have begun in an earlier run.
    first: Option<Sender<(Duration, Answers)>>,
}

impl StopDeadline {
    pub fn start(replicas: &Replicas, track: TrackName, post: Post) -> io::Result<Self> {
        let (first, begun) = mpsc::channel();
        let wait = move || begun.recv().map(|(since, answers)| post_time_spent(track, since, answers, &post));
        spawn_thread("stop-deadline", wait)?;
        Ok(Self {
            track,
            mirror: Mirror::start("stop-deadline", replicas)?,
            is_noted: false,
            first: Some(first),
        })
    }

    pub fn follow(&mut self, node: &Node) {
        let spent = node.suspicion(self.track);
        if self.is_noted != spent.is_some() {
            self.is_noted = spent.is_some();
            match spent {
                Some(spent) => self.begin(since_boot().saturating_sub(spent)),
                None => self.end(),
            }
        }
    }

    fn begin(&mut self, since: Duration) {
        let file = of_track(FILE, self.track);
        let answers = self.mirror.on_both(move |replica| {
            let noted = earlier_or_new(replica, &file, since).map_err(|error| {
                let (error, file) = (format!("{error:#}"), replica.path(&file));
                tracing::warn!(error, "cannot note in {} when `stop` is due", file.display());
            });
            noted.ok()
        });
        if let Some(first) = self.first.take() {
            first.send((since, answers)).expect("its thread waits for this");
        }
    }

    /// A load has succeeded. That also ends the suspicion of an earlier run, whose rollback this one has yet to hear.
    pub fn end(&mut self) {
        self.first = None;
        let file = of_track(FILE, self.track);
        self.mirror.on_both(move |replica| replica.remove(&file));
    }

    /// Waits a moment for the places to catch up. A note that is left can only bring a `stop` forward.
    pub fn finish(self) {
        let caught_up = self.mirror.on_both(|_| ());
        let _ = timed::briefly(move || Ok(caught_up.into_iter().count()));
    }
}

/// The earliest note counts. With none, the next start could not tell how much time is left.
fn post_time_spent(track: TrackName, since: Duration, answers: Answers, post: &Post) {
    let give_up_at = since_boot() + timers::STOP_NOTE_TIMEOUT;
    let mut in_time = iter::from_fn(|| answers.recv_timeout(give_up_at.saturating_sub(since_boot())).ok());
    let Some(first) = in_time.find_map(|noted| noted) else {
        return post.send(Input::StopOwedFor(track, LOADED_BY));
    };
    let mut earliest = since;
    for noted in iter::once(first).chain(answers.into_iter().flatten()) {
        if noted < earliest {
            earliest = noted;
            post.send(Input::StopOwedFor(track, since - noted));
        }
    }
}

/// A note that cannot be read is not written over, since it may be the earlier.
fn earlier_or_new(replica: &Replica, file: &str, since: Duration) -> Result<Duration> {
    let boot = this_boot()?;
    let earlier = replica.read(file)?.and_then(|bytes| serde_json::from_slice::<DeadlineNote>(&bytes).ok());
    if let Some(note) = earlier.filter(|note| note.boot == boot) {
        return Ok(note.since);
    }
    replica.write_unsynced(file, &serde_json::to_vec(&DeadlineNote { boot, since })?)?;
    Ok(since)
}
