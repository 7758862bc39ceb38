//! Rollbacks that neither of a boat's places has taken, kept in the computer's shared memory until one does.
//!
//! They outlast the daemon there, though not a reboot. They are signed records, and are verified like the second place's.

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::MetadataExt,
    path::PathBuf,
};

use driftnet_node::{Node, wire::Digest};
use driftnet_store::Kept;
use rustix::process::geteuid;

use crate::{config::Config, sockets::Sockets};

/// This is the one folder in memory that the packaged unit shares with `guard`, and may write.
const FOLDER: &str = "/dev/shm";

pub struct Unsaved {
    /// Anyone can take a name in the folder, so each file has a random ending, and counts only if its owner does.
    prefix: String,
    owners: [u32; 2],
    /// The node's [stamp](Node::unsaved_stamp) at the last write.
    kept: Option<(Option<(Digest, bool)>, usize)>,
}

impl Unsaved {
    pub fn of(config: &Config) -> Self {
        let Sockets { name, user, .. } = Sockets::of(config);
        Self { prefix: format!("{name}-"), owners: [user, geteuid().as_raw()], kept: None }
    }

    /// A file that does not parse was still being written, and the one before it is then still there.
    pub fn read(&self) -> Vec<Kept> {
        let parse = |file| rmp_serde::from_slice::<Vec<Kept>>(&fs::read(file).ok()?).ok();
        self.files().into_iter().filter_map(parse).flatten().collect()
    }

    /// Call before acting on the node's outputs. No disk is involved, so this never waits.
    pub fn follow(&mut self, node: &Node) {
        let state = node.unsaved_stamp();
        if self.kept.replace(state) != Some(state)
            && let Err(error) = self.replace(&node.unsaved_rollbacks())
        {
            tracing::warn!(%error, "cannot use {FOLDER}, so a restart would forget a rollback that no disk has taken");
        }
    }

    fn replace(&self, entries: &[Kept]) -> io::Result<()> {
        let older = self.files();
        if !entries.is_empty() {
            let mut file = tempfile::Builder::new().prefix(&self.prefix).tempfile_in(FOLDER)?;
            file.write_all(&rmp_serde::to_vec(entries).expect("plain data"))?;
            file.keep()?;
        }
        older.into_iter().try_for_each(fs::remove_file)
    }

    fn files(&self) -> Vec<PathBuf> {
        let is_ours = |entry: &fs::DirEntry| {
            entry.file_name().to_string_lossy().starts_with(&self.prefix)
                && entry.metadata().is_ok_and(|file| file.is_file() && self.owners.contains(&file.uid()))
        };
        fs::read_dir(FOLDER)
            .into_iter()
            .flatten()
            .flatten()
            .filter(is_ours)
            .map(|entry| entry.path())
            .collect()
    }
}
