//! Keeps a memo of how far a boat's journal has come. The journal is only in the data folder, so if that is put back from an old
//! copy, or could not take a save, the second place shows that entries are missing. Nothing waits for the memo.

use std::{io, path::PathBuf, thread};

use driftnet_host::replica::Replicas;
use driftnet_node::{JournalMark, Node};
use driftnet_store::{Memo, MemoWriter};

use super::{
    inbox::{Input, Post},
    spawn_thread, timers,
};

const FILE: &str = "journal-mark";
/// A copy that cannot be read is tried this often, and then counts as none.
const READS: usize = 3;

pub struct MarkKeeper {
    memos: MemoWriter,
    saved: Option<JournalMark>,
}

impl MarkKeeper {
    /// Posts what earlier runs have left, once both places have answered.
    pub fn start(replicas: &Replicas, post: Post) -> io::Result<Self> {
        let places = replicas.folders().map(PathBuf::from);
        spawn_thread("journal-mark", move || {
            let read = |place: &PathBuf| {
                let attempt = |_| {
                    Memo::read(place, FILE).known().inspect_err(|_| thread::sleep(timers::ACCEPT_RETRY)).ok()
                };
                Some((0..READS).find_map(attempt)??.value)
            };
            post.send(Input::JournalMarks(places.iter().filter_map(read).collect()));
        })?;
        Ok(Self { memos: MemoWriter::start(replicas.folders())?, saved: None })
    }

    pub fn follow(&mut self, node: &Node) {
        if let Some(mark) = node.journal_mark().filter(|&mark| self.saved.replace(mark) != Some(mark)) {
            self.memos.save(FILE, &mark);
        }
    }
}
