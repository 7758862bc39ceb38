//! Since when the detector may have had a rolled-back version. That time is noted in both places, so that a restart of the
//! daemon does not put off `stop`. If neither place takes the note, a version from before this run gets no time at all.
//!
//! While `stop` is owed, a deputy process stands by to run it if the daemon dies and no other comes in time.
//!
//! A reboot ends the suspicion, since the detector then starts on `current`. So the note is never synced.

use std::{
    io::{self, Write},
    iter,
    os::unix::net::UnixStream,
    sync::mpsc::{self, Receiver, Sender},
    time::Duration,
};

use anyhow::Result;
use driftnet_host::{
    boot_notes::BootNotes,
    config::{CommandLine, Config, Detector},
    replica::{
        Mirror, Replica, Replicas,
        boot_clock::{since_boot, this_boot},
    },
    timed,
};
use driftnet_node::{LOADED_BY, Node, STOP_AFTER};
use driftnet_release::TrackName;
use driftnet_store::{Contents, of_track};
use serde::{Deserialize, Serialize};

use super::{
    detector,
    detector_record::DetectorRecord,
    inbox::{Input, Post},
    last_load, spawn_thread, timers,
};
use crate::supervisor::Supervisor;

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
    config: Config,
    boat: String,
    pub loads: BootNotes,
    deputy: Option<Deputy>,
    mirror: Mirror,
    is_noted: bool,
    /// Takes this run's first suspicion, which is the only one that can have begun in an earlier run.
    first: Option<Sender<(Duration, Answers)>>,
}

/// The daemon's end of a deputy. To drop this is no dismissal, so a daemon that ends while `stop` fails leaves it at work.
struct Deputy {
    due: Duration,
    /// One for each `stop` whose process could be started. Outgoing commands have their own.
    sockets: Vec<UnixStream>,
}

impl StopDeadline {
    pub fn start(config: &Config, boat: &str, loads: BootNotes, post: Post) -> io::Result<Self> {
        let ((first, begun), track) = (mpsc::channel(), config.track);
        let wait = move || begun.recv().map(|(since, answers)| post_time_spent(track, since, answers, &post));
        spawn_thread("stop-deadline", wait)?;
        Ok(Self {
            track,
            config: config.clone(),
            boat: boat.to_owned(),
            loads,
            deputy: None,
            mirror: Mirror::start("stop-deadline", &Replicas::of(config))?,
            is_noted: false,
            first: Some(first),
        })
    }

    pub fn follow(&mut self, node: &Node, commands: &Detector, record: &DetectorRecord) {
        let Some(since) = node.suspicion(self.track).map(|spent| since_boot().saturating_sub(spent)) else {
            if std::mem::take(&mut self.is_noted) {
                self.end();
            }
            return;
        };
        if !std::mem::replace(&mut self.is_noted, true) {
            self.begin(since);
        }
        // The deadline comes forward once the node has learnt what earlier runs spent of it.
        let due = since + STOP_AFTER;
        let is_covered = self.deputy.as_ref().is_some_and(|it| it.due <= due + timers::DEPUTY_TOLERANCE);
        if let Some(stop) = commands.stop.as_ref().filter(|_| !is_covered) {
            self.dismiss_deputy();
            let others = record.others_to_stop(self.track, commands);
            let stops = iter::once(stop).chain(others.iter().flat_map(|it| &it.stop));
            let sockets = stops.filter_map(|stop| self.appoint_deputy(stop, due).map_err(no_deputy).ok());
            self.deputy = Some(Deputy { due, sockets: sockets.collect() });
        }
    }

    fn appoint_deputy(&self, stop: &CommandLine, due: Duration) -> io::Result<UnixStream> {
        let (near, far) = UnixStream::pair()?;
        let (config, boat, stop) = (self.config.clone(), self.boat.clone(), stop.clone());
        let loads = self.loads.clone();
        let start = move || {
            detector::stop_if_dead(&config, &boat, &stop, (due, &loads), far)
                .map_or_else(no_deputy, Supervisor::reap)
        };
        spawn_thread("deputy", start).map(|()| near)
    }

    /// If `stop` is still owed, [`follow`](Self::follow) appoints another.
    pub fn dismiss_deputy(&mut self) {
        for mut socket in self.deputy.take().into_iter().flat_map(|deputy| deputy.sockets) {
            // This fails only if the deputy is gone already.
            let _ = socket.write_all(&[0]);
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
        self.dismiss_deputy();
        let file = of_track(FILE, self.track);
        self.mirror.on_both(move |replica| replica.remove(&file));
    }

    /// A rolled-back version has left the disk, so no start will ask whether the detector is rid of it.
    pub fn forget_load(&self) {
        let loads = self.loads.clone();
        self.mirror.on_both(move |_| loads.remove());
    }

    /// Waits a moment for the places to catch up. A note that is left can only bring a `stop` forward.
    pub fn finish(self) {
        let caught_up = self.mirror.on_both(|_| ());
        let _ = timed::briefly(move || Ok(caught_up.into_iter().count()));
    }
}

fn no_deputy(error: io::Error) {
    tracing::warn!(%error, "cannot start the process that runs `stop` if this daemon dies");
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
    if let Some(earlier) = noted(replica, file)? {
        return Ok(earlier);
    }
    replica.write_unsynced(file, &serde_json::to_vec(&DeadlineNote { boot: this_boot()?, since })?)?;
    Ok(since)
}

fn noted(replica: &Replica, file: &str) -> Result<Option<Duration>> {
    let boot = this_boot()?;
    let note = replica.read(file)?.and_then(|bytes| serde_json::from_slice::<DeadlineNote>(&bytes).ok());
    Ok(note.filter(|note| note.boot == boot).map(|note| note.since))
}

/// For each of these tracks on which an earlier run has left `stop` owed, when it is due on the boot clock. The notes
/// come as the places answer.
pub fn left_owed(
    config: &Config,
    tracks: Vec<TrackName>,
) -> io::Result<Receiver<Vec<(TrackName, Duration)>>> {
    Ok(Mirror::start("stop-deadline", &Replicas::of(config))?.on_both(move |replica| {
        let due =
            |track| Some((track, noted(replica, &of_track(FILE, track)).ok()??.saturating_add(STOP_AFTER)));
        tracks.into_iter().filter_map(due).collect()
    }))
}

/// Tells the node what earlier runs have spent of a revert, so that it need not stop a fallback that may have loaded.
pub fn recall(config: &Config, contents: &mut Contents) -> io::Result<()> {
    contents.tracks.iter_mut().try_for_each(|track| recall(config, track))?;
    let track = contents.factory.track();
    if last_load::recall(&last_load::notes(&BootNotes::of(config), track), contents) {
        // A later rollback has its whole time.
        let file = of_track(FILE, track);
        Mirror::start("stop-deadline", &Replicas::of(config))?.on_both(move |replica| replica.remove(&file));
    } else if contents.detector_may_have.iter().any(|release| contents.must_not_run(release)) {
        let notes = left_owed(config, vec![track])?;
        let answers = [(); 2].map(|()| notes.recv_timeout(timers::STOP_NOTE_READ_TIMEOUT));
        // A place that has not answered may have the earlier note.
        if let [Ok(one), Ok(other)] = answers {
            let due = one.into_iter().chain(other).map(|(_, due)| due).min();
            contents.stop_owed_for = due.map(|due| (since_boot() + STOP_AFTER).saturating_sub(due));
        }
    }
    Ok(())
}
