//! Since when the detector may have had a rolled-back version that the data folder never knew. It is noted there, so that
//! a restart of the daemon gives that version no more time.
//!
//! A reboot ends it, since the detector then starts on `current`. So the note is never synced.

use std::{
    fs,
    path::Path,
    sync::mpsc,
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::Result;
use driftnet_node::Node;
use serde::{Deserialize, Serialize};

use super::boot_clock::{since_boot, this_boot};
use crate::timed;

const FILE: &str = "suspicion";

#[derive(Serialize, Deserialize)]
struct Note {
    boot: String,
    since: Duration,
}

/// Keeps the note on a thread of its own, since the disk may hang.
pub struct Suspicion {
    is_noted: bool,
    changes: mpsc::Sender<Option<Duration>>,
    keeper: JoinHandle<()>,
}

impl Suspicion {
    /// Tells a node that has just started of the time that has gone.
    pub fn resume(data: &Path, node: &mut Node) -> Result<Self> {
        let (file, (changes, changed)) = (data.join(FILE), mpsc::channel());
        let since = node.suspicion().and_then(|_| read(&file));
        if let Some(since) = since {
            node.resume_suspicion(since_boot().saturating_sub(since));
        }
        let keep = move || {
            for error in changed.iter().filter_map(|since| save(&file, since).err()) {
                tracing::warn!(
                    error = format!("{error:#}"),
                    "cannot note in {} when `stop` is due",
                    file.display()
                );
            }
        };
        let keeper = thread::Builder::new().name("suspicion".into()).spawn(keep)?;
        Ok(Self { is_noted: since.is_some(), changes, keeper })
    }

    pub fn follow(&mut self, node: &Node) {
        let spent = node.suspicion();
        if self.is_noted != spent.is_some() {
            self.is_noted = spent.is_some();
            let since = spent.map(|spent| since_boot().saturating_sub(spent));
            self.changes.send(since).expect("a panic ends the daemon");
        }
    }

    /// A note that is left can only bring a `stop` forward.
    pub fn finish(self) {
        drop(self.changes);
        let _ = timed::briefly(move || Ok(self.keeper.join()));
    }
}

fn save(file: &Path, since: Option<Duration>) -> Result<()> {
    match since {
        Some(since) => Ok(fs::write(file, serde_json::to_vec(&Note { boot: this_boot()?, since })?)?),
        None => Ok(fs::remove_file(file)?),
    }
}

fn read(file: &Path) -> Option<Duration> {
    let file = file.to_owned();
    let note: Note = timed::briefly(move || Ok(serde_json::from_slice(&fs::read(file)?)?)).ok()?;
    (note.boot == this_boot().ok()?).then_some(note.since)
}
