//! Since when the detector may have had a rolled-back version. It is noted in both places, so that a restart of the daemon
//! gives that version no more time. If neither takes the note, a version from before this run gets no time at all.
//!
//! A reboot ends it, since the detector then starts on `current`. So the note is never synced.

use std::{
    fs, io, iter,
    path::{Path, PathBuf},
    sync::mpsc::{self, Receiver, Sender},
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::Result;
use driftnet_node::{LOADED_BY, Node};
use serde::{Deserialize, Serialize};

use super::{
    boot_clock::{since_boot, this_boot},
    inbox::{Input, Post},
};
use crate::{config::Config, timed};

const FILE: &str = "suspicion";
/// A place that has not taken the note by then counts as hung.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct Note {
    boot: String,
    since: Duration,
}

/// When the suspicion began, on the boot clock. `None` once it has ended.
type Change = Option<Duration>;

/// Keeps the notes on a thread for each place, since either may hang. Nothing waits for them.
pub struct Suspicion {
    is_noted: bool,
    /// To the keepers, and to the thread that hears from them.
    changes: Vec<Sender<Change>>,
    keepers: Vec<JoinHandle<()>>,
}

impl Suspicion {
    /// Posts the time that had gone before this run. Only a run's first suspicion can be an earlier run's.
    pub fn start(config: &Config, post: Post) -> io::Result<Self> {
        let (mut changes, mut keepers, (noted, notes)) = (Vec::new(), Vec::new(), mpsc::channel());
        let mut follower = || {
            let (sender, changed) = mpsc::channel();
            changes.push(sender);
            (thread::Builder::new().name("suspicion".into()), changed)
        };
        for place in [&config.data, &config.second] {
            let (file, noted, (thread, changed)) = (place.join(FILE), noted.clone(), follower());
            keepers.push(thread.spawn(move || keep(file, changed, noted))?);
        }
        let (thread, changed) = follower();
        thread.spawn(move || changed.recv().ok().flatten().map(|since| report(since, &notes, &post)))?;
        Ok(Self { is_noted: false, changes, keepers })
    }

    pub fn follow(&mut self, node: &Node) {
        let spent = node.suspicion();
        if self.is_noted != spent.is_some() {
            self.is_noted = spent.is_some();
            self.tell(spent.map(|spent| since_boot().saturating_sub(spent)));
        }
    }

    /// A load has succeeded. That also ends the suspicion of an earlier run, whose rollback this one has yet to hear.
    pub fn end(&self) {
        self.tell(None);
    }

    fn tell(&self, change: Change) {
        // A thread that has done its part has left.
        self.changes.iter().for_each(|thread| _ = thread.send(change));
    }

    /// A note that is left can only bring a `stop` forward.
    pub fn finish(self) {
        drop(self.changes);
        let _ = timed::briefly(move || Ok(self.keepers.into_iter().try_for_each(JoinHandle::join)));
    }
}

/// Says what time this place has noted for the first suspicion, if any, and removes each note at its end.
fn keep(file: PathBuf, changed: Receiver<Change>, noted: Sender<Duration>) {
    let mut noted = Some(noted);
    for change in changed {
        let noted = noted.take();
        match change.map(|since| earlier_or_new(&file, since)) {
            Some(Ok(since)) => _ = noted.map(|noted| noted.send(since)),
            Some(Err(error)) => {
                let error = format!("{error:#}");
                tracing::warn!(error, "cannot note in {} when `stop` is due", file.display())
            }
            None if file.exists() => _ = fs::remove_file(&file),
            None => {}
        }
    }
}

/// The earliest note counts. With none, the next start could not tell how much time is left.
fn report(since: Duration, notes: &Receiver<Duration>, post: &Post) {
    let Ok(first) = notes.recv_timeout(PATIENCE) else {
        return post.send(Input::Suspected(LOADED_BY));
    };
    let mut earliest = since;
    for noted in iter::once(first).chain(notes) {
        if noted < earliest {
            earliest = noted;
            post.send(Input::Suspected(since - noted));
        }
    }
}

/// A note that cannot be read is not written over, since it may be the earlier.
fn earlier_or_new(file: &Path, since: Duration) -> Result<Duration> {
    let boot = this_boot()?;
    let earlier = match fs::read(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        read => serde_json::from_slice::<Note>(&read?).ok(),
    };
    if let Some(note) = earlier.filter(|note| note.boot == boot) {
        return Ok(note.since);
    }
    fs::write(file, serde_json::to_vec(&Note { boot, since })?)?;
    Ok(since)
}
