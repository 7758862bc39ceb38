//! Keeps shore's [`Bookmark`] in a file beside the config.

use std::{
    fs::File,
    io::{self, BufReader, Write},
    path::PathBuf,
    sync::mpsc::{self, Sender},
    thread::{self, JoinHandle},
    time::SystemTime,
};

use anyhow::Result;
use driftnet_release::Hash;
use driftnet_shore::{Bookmark, Station};
use serde::{Deserialize, Serialize};

use crate::{config::Config, files, timed};

const FILE: &str = "bookmark.json";

#[derive(Serialize, Deserialize)]
struct Note {
    owner: Owner,
    /// When this very file was made, which no copy keeps.
    born: Option<SystemTime>,
    bookmark: Bookmark,
}

/// A note says nothing of another fleet, or of a shore in another folder.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Owner {
    fleet: u64,
    file: PathBuf,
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
        let file = config.folder.join(".").canonicalize()?.join(FILE);
        let owner = Owner { fleet: Hash::of(charter).short(), file };
        owner.read().into_iter().for_each(|bookmark| shore.resume_from(bookmark));
        let (queue, bookmarks) = mpsc::channel();
        let write = move || {
            let mut has_warned = false;
            while let Ok(next) = bookmarks.recv() {
                if let Err(error) = owner.write(bookmarks.try_iter().last().unwrap_or(next))
                    && !std::mem::replace(&mut has_warned, true)
                {
                    tracing::warn!(
                        error = format!("{error:#}"),
                        "shore cannot note how far its log has come"
                    );
                }
            }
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
        let Note { owner, born, bookmark } = serde_json::from_reader(BufReader::new(&file)).ok()?;
        (owner == *self).then(|| if born == birth_of(&file) { bookmark } else { bookmark.outdated() })
    }

    fn write(&self, bookmark: Bookmark) -> Result<()> {
        files::replace_with(&self.file, files::PUBLIC, |mut file| {
            let note = Note { owner: self.clone(), born: birth_of(file), bookmark };
            Ok(file.write_all(&serde_json::to_vec(&note)?)?)
        })
    }
}

fn birth_of(file: &File) -> Option<SystemTime> {
    file.metadata().and_then(|it| it.created()).ok()
}
