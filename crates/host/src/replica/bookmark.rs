//! Keeps shore's [`Bookmark`] in a file beside the config.
//!
//! A copy of that file may be as old as the log. It is believed only if the second place has not changed since.

use std::{
    fs::{self, File},
    io::{self, BufReader, Write},
    os::unix::fs::MetadataExt,
    path::PathBuf,
    sync::mpsc::{self, Sender},
    thread::{self, JoinHandle},
    time::{Duration, SystemTime},
};

use anyhow::Result;
use driftnet_release::Hash;
use driftnet_shore::{Bookmark, Station};
use driftnet_store::SECOND_RECORDS;
use serde::{Deserialize, Serialize};

use crate::{config::Config, files, timed};

const FILE: &str = "bookmark.json";
/// Only the first start of a copy waits for the second place, and giving up on it pauses the rollouts.
const COPY_CHECK_TIMEOUT: Duration = Duration::from_secs(45);

/// A file's inode, and when that last changed. No copy keeps them.
type Stamp = (u64, i64, i64);

#[derive(Serialize, Deserialize)]
struct Note {
    /// A note says nothing of another fleet.
    fleet: u64,
    /// When this very file was made, which no copy keeps.
    born: Option<SystemTime>,
    /// How a clean stop left the second place's records. A running shore does not look, since that disk may hang.
    second: Option<Stamp>,
    bookmark: Bookmark,
}

#[derive(Clone)]
struct Owner {
    fleet: u64,
    file: PathBuf,
    second_records: PathBuf,
}

/// Writes on a thread of its own, since the disk may hang.
pub struct Keeper {
    last: Option<Bookmark>,
    queue: Sender<Bookmark>,
    writer: JoinHandle<()>,
}

impl Keeper {
    /// Gives the shore the bookmark of its last run.
    pub fn start(config: &Config, charter: &[u8], shore: &mut Station) -> io::Result<Self> {
        let owner = Owner {
            fleet: Hash::of(charter).short(),
            file: config.folder.join(FILE),
            second_records: config.second.join(SECOND_RECORDS),
        };
        owner.read().into_iter().for_each(|bookmark| shore.resume_from(bookmark));
        let (queue, bookmarks) = mpsc::channel();
        let write = move || {
            let (mut last, mut has_warned) = (None, false);
            while let Ok(next) = bookmarks.recv() {
                let next = *last.insert(bookmarks.try_iter().last().unwrap_or(next));
                if let Err(error) = owner.write(next, None)
                    && !std::mem::replace(&mut has_warned, true)
                {
                    tracing::warn!(
                        error = format!("{error:#}"),
                        "shore cannot note how far its log has come"
                    );
                }
            }
            // If this fails, a copy merely counts as a restore.
            let _ = last.map(|last| owner.write(last, owner.second_stamp()));
        };
        Ok(Self { last: None, queue, writer: thread::Builder::new().name("bookmark".into()).spawn(write)? })
    }

    pub fn follow(&mut self, shore: &Station) {
        if let Some(bookmark) = shore.bookmark().filter(|&it| self.last != Some(it)) {
            self.last = Some(bookmark);
            self.queue.send(bookmark).expect("a panic ends the daemon");
        }
    }

    /// Waits briefly for the last bookmark to be written.
    pub fn finish(mut self, shore: &Station) {
        self.follow(shore);
        drop(self.queue);
        let _ = timed::briefly(move || Ok(self.writer.join()));
    }
}

impl Owner {
    fn read(&self) -> Option<Bookmark> {
        let file = File::open(&self.file).ok()?;
        let Note { fleet, born, second, bookmark } = serde_json::from_reader(BufReader::new(&file)).ok()?;
        let owner = self.clone();
        let look = move || timed::within(COPY_CHECK_TIMEOUT, move || Ok(owner.second_stamp())).ok().flatten();
        let is_latest = born == birth_of(&file).ok()? || second.is_some() && second == look();
        (fleet == self.fleet).then(|| if is_latest { bookmark } else { bookmark.outdated() })
    }

    fn write(&self, bookmark: Bookmark, second: Option<Stamp>) -> Result<()> {
        files::replace_with(&self.file, files::PUBLIC, |mut file| {
            let note = Note { fleet: self.fleet, born: birth_of(file)?, second, bookmark };
            Ok(file.write_all(&serde_json::to_vec(&note)?)?)
        })
    }

    fn second_stamp(&self) -> Option<Stamp> {
        fs::metadata(&self.second_records).ok().map(|it| (it.ino(), it.ctime(), it.ctime_nsec()))
    }
}

/// `None` if the filesystem keeps no such time. A failed look must not pass for that, or the file would seem a copy.
fn birth_of(file: &File) -> io::Result<Option<SystemTime>> {
    Ok(file.metadata()?.created().ok())
}
