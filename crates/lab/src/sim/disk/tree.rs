//! A file system in memory that promises no more than POSIX does.
//!
//! Names are synced folder by folder and bytes file by file. At a power cut any subset of a folder's
//! unsynced changes survives, whatever their order; only a rename within one folder is all or nothing.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use driftnet_store::{Entry, Kind};
use rand::RngExt;

use super::file::File;
use crate::seed::Dice;

type Inode = u32;
const ROOT: Inode = 0;

/// Everything that changes a disk.
#[derive(Clone)]
pub(super) enum Change {
    Create,
    CreateFolder,
    Write(u64, Bytes),
    Overwrite(u64, Bytes),
    Seal { executable: bool },
    Sync,
    Symlink { target: PathBuf },
    HardLink { original: PathBuf },
    Rename { from: PathBuf },
    Remove,
    Flip(u64),
}

#[derive(Clone)]
pub(super) struct Tree {
    nodes: BTreeMap<Inode, Node>,
    next: Inode,
    /// How many nodes were left when those with no name were last dropped.
    swept: usize,
}

#[derive(Clone)]
enum Node {
    File(File),
    Folder(Folder),
    /// The target is relative to the root, where the store's one live symlink is.
    Link(PathBuf),
}

#[derive(Clone, Default)]
struct Folder {
    names: BTreeMap<Arc<str>, Inode>,
    /// The edits in one step stand or fall together.
    unsynced: Vec<Vec<Edit>>,
}

#[derive(Clone)]
struct Edit {
    name: Arc<str>,
    before: Option<Inode>,
    after: Option<Inode>,
}

impl Tree {
    pub fn new() -> Self {
        Self { nodes: [(ROOT, Node::Folder(Folder::default()))].into(), next: ROOT + 1, swept: 1 }
    }

    pub fn kind(&self, path: &Path) -> io::Result<Kind> {
        Ok(match &self.nodes[&self.find(path)?] {
            Node::File(file) => Kind::File { len: file.len(), executable: file.executable },
            _ => Kind::Folder,
        })
    }

    pub fn list(&self, path: &Path) -> io::Result<Vec<String>> {
        Ok(self.folder(self.find(path)?)?.names.keys().map(|name| name.to_string()).collect())
    }

    pub fn entries(&self, path: &Path) -> io::Result<Vec<(OsString, Entry)>> {
        let entry = |inode| match &self.nodes[inode] {
            Node::File(file) => {
                Entry::File { len: file.len(), executable: file.executable, sealed: file.sealed }
            }
            Node::Folder(_) => Entry::Folder { usable: true },
            Node::Link(target) => Entry::Symlink(target.clone()),
        };
        let names = self.folder(self.find(path)?)?.names.iter();
        Ok(names.map(|(name, inode)| (OsString::from(&**name), entry(inode))).collect())
    }

    pub fn file(&self, path: &Path) -> io::Result<&File> {
        match &self.nodes[&self.find(path)?] {
            Node::File(file) => Ok(file),
            _ => Err(ErrorKind::IsADirectory.into()),
        }
    }

    /// Changes nothing if it fails.
    pub fn apply(&mut self, path: &Path, change: &Change) -> io::Result<()> {
        match change {
            Change::Create => self.add(path, Node::File(File::default())),
            Change::CreateFolder if self.kind(path).is_ok_and(|kind| kind == Kind::Folder) => Ok(()),
            Change::CreateFolder => self.add(path, Node::Folder(Folder::default())),
            Change::Symlink { target } => self.add(path, Node::Link(target.clone())),
            Change::HardLink { original } => {
                self.link(path, self.entry(original)?.2.ok_or(ErrorKind::NotFound)?)
            }
            Change::Rename { from } => self.rename(from, path),
            Change::Remove => {
                if let Ok((folder, name, Some(_))) = self.entry(path) {
                    self.edit(folder, &[(name, None)]);
                }
                Ok(())
            }
            _ => self.alter(path, change),
        }
    }

    /// With no dice, everything unsynced is lost.
    pub fn cut_power(&mut self, mut dice: Option<&mut Dice>) {
        for node in self.nodes.values_mut() {
            match node {
                Node::File(file) => file.cut_power(dice.as_deref_mut()),
                Node::Folder(folder) => folder.cut_power(dice.as_deref_mut()),
                Node::Link(_) => {}
            }
        }
    }

    /// The changes that touch no name.
    fn alter(&mut self, path: &Path, change: &Change) -> io::Result<()> {
        let inode = self.find(path)?;
        match (self.nodes.get_mut(&inode).expect("it was just found"), change) {
            (Node::Folder(folder), Change::Sync) => folder.unsynced = Vec::new(),
            (Node::File(file), Change::Sync) => file.sync(),
            (Node::File(file), Change::Write(offset, bytes)) if !file.sealed => file.write(*offset, bytes),
            (Node::File(file), Change::Overwrite(offset, bytes)) => file.write(*offset, bytes),
            (Node::File(file), Change::Seal { executable }) => {
                (file.sealed, file.executable) = (true, *executable)
            }
            (Node::File(file), Change::Flip(offset)) => file.flip(*offset),
            _ => return Err(ErrorKind::PermissionDenied.into()),
        }
        Ok(())
    }

    fn add(&mut self, path: &Path, node: Node) -> io::Result<()> {
        self.link(path, self.next)?;
        self.nodes.insert(self.next, node);
        self.next += 1;
        if self.nodes.len() > 2 * self.swept {
            self.sweep();
        }
        Ok(())
    }

    fn link(&mut self, path: &Path, inode: Inode) -> io::Result<()> {
        let (folder, name, None) = self.entry(path)? else { return Err(ErrorKind::AlreadyExists.into()) };
        self.edit(folder, &[(name, Some(inode))]);
        Ok(())
    }

    fn rename(&mut self, from: &Path, to: &Path) -> io::Result<()> {
        let ((source, old, moved), (target, new, replaced)) = (self.entry(from)?, self.entry(to)?);
        if moved.is_none() {
            return Err(ErrorKind::NotFound.into());
        } else if moved == replaced {
            // POSIX leaves both names.
        } else if replaced.is_some_and(|inode| self.folder(inode).is_ok()) {
            return Err(ErrorKind::IsADirectory.into());
        } else if source == target {
            self.edit(source, &[(old, None), (new, moved)]);
        } else {
            self.edit(source, &[(old, None)]);
            self.edit(target, &[(new, moved)]);
        }
        Ok(())
    }

    fn edit(&mut self, folder: Inode, names: &[(&str, Option<Inode>)]) {
        let Some(Node::Folder(folder)) = self.nodes.get_mut(&folder) else {
            unreachable!("`entry` found it")
        };
        let step = names.iter().map(|(name, after)| {
            let name = Arc::from(*name);
            Edit { before: folder.set(&name, *after), name, after: *after }
        });
        let step = step.collect();
        folder.unsynced.push(step);
    }

    /// Follows symlinks.
    fn find(&self, path: &Path) -> io::Result<Inode> {
        path.iter().try_fold(ROOT, |folder, name| {
            let inode =
                self.folder(folder)?.names.get(&*name.to_string_lossy()).ok_or(ErrorKind::NotFound)?;
            match &self.nodes[inode] {
                Node::Link(target) => self.find(target),
                _ => Ok(*inode),
            }
        })
    }

    /// The folder that `path` is in, its last name, and what has that name.
    fn entry<'a>(&self, path: &'a Path) -> io::Result<(Inode, &'a str, Option<Inode>)> {
        let name = path.file_name().and_then(|name| name.to_str());
        let (parent, name) = path.parent().zip(name).ok_or(ErrorKind::InvalidInput)?;
        let folder = self.find(parent)?;
        Ok((folder, name, self.folder(folder)?.names.get(name).copied()))
    }

    fn folder(&self, inode: Inode) -> io::Result<&Folder> {
        match &self.nodes[&inode] {
            Node::Folder(folder) => Ok(folder),
            _ => Err(ErrorKind::NotADirectory.into()),
        }
    }

    /// Drops the nodes that have no name, and that no power cut could give one back.
    fn sweep(&mut self) {
        let (mut reached, mut unseen) = (BTreeMap::new(), vec![ROOT]);
        while let Some(inode) = unseen.pop() {
            let Some(node) = self.nodes.remove(&inode) else { continue };
            if let Node::Folder(folder) = &node {
                let edits = folder.unsynced.iter().flatten();
                unseen.extend(folder.names.values().copied().chain(edits.flat_map(|edit| edit.before)));
            }
            reached.insert(inode, node);
        }
        self.swept = reached.len();
        self.nodes = reached;
    }
}

impl Folder {
    fn set(&mut self, name: &Arc<str>, inode: Option<Inode>) -> Option<Inode> {
        match inode {
            Some(inode) => self.names.insert(name.clone(), inode),
            None => self.names.remove(name),
        }
    }

    fn cut_power(&mut self, dice: Option<&mut Dice>) {
        let steps = std::mem::take(&mut self.unsynced);
        for edit in steps.iter().flatten().rev() {
            self.set(&edit.name, edit.before);
        }
        let Some(dice) = dice else { return };
        for edit in steps.iter().filter(|_| dice.random()).flatten() {
            self.set(&edit.name, edit.after);
        }
    }
}
