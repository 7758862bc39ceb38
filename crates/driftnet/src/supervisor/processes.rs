//! Finds processes in `/proc`, and kills them.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, process,
};

use rustix::{
    io::Errno,
    process::{Pid, Signal, kill_process},
};

/// The variable that tells which command a process came from.
pub const TAG: &str = "DRIFTNET_COMMAND";

/// Returns false if one of them belongs to another user, and lives on.
pub fn kill_descendants() -> bool {
    kill_all(|| descendants(vec![process::id() as i32]))
}

/// Kills the processes that have such a tag, and their descendants.
pub fn kill_tagged(is_wanted: impl Fn(&str) -> bool) {
    kill_families(|| all().filter(|&pid| tag(pid).is_some_and(|tag| is_wanted(&tag))).collect());
}

/// Kills the processes that `find` names, and their descendants.
pub fn kill_families(find: impl Fn() -> Vec<i32>) {
    kill_all(|| {
        let found = find();
        if found.is_empty() { found } else { [found.clone(), descendants(found)].concat() }
    });
}

/// Of this process.
pub fn children() -> impl Iterator<Item = i32> {
    all().filter(|&pid| parent(pid) == Some(process::id() as i32))
}

/// A process may fork while it is being looked for, so this looks until it finds no new one. It does not wait for
/// them to go: one that a disk holds up will never run another instruction of its own.
fn kill_all(find: impl Fn() -> Vec<i32>) -> bool {
    let (mut killed, mut allowed) = (BTreeSet::new(), true);
    loop {
        let new: Vec<_> = find().into_iter().filter(|&pid| killed.insert(pid)).collect();
        if new.is_empty() {
            return allowed;
        }
        for pid in new.into_iter().filter_map(Pid::from_raw) {
            allowed &= kill_process(pid, Signal::KILL) != Err(Errno::PERM);
        }
    }
}

/// Parents come before their children, so that none lives to act on a child's death.
fn descendants(mut family: Vec<i32>) -> Vec<i32> {
    let mut children = BTreeMap::<_, Vec<_>>::new();
    all().for_each(|pid| children.entry(parent(pid)).or_default().push(pid));
    let (roots, mut next) = (family.len(), 0);
    while let Some(&pid) = family.get(next) {
        family.extend(children.remove(&Some(pid)).unwrap_or_default());
        next += 1;
    }
    family.split_off(roots)
}

fn all() -> impl Iterator<Item = i32> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

fn parent(pid: i32) -> Option<i32> {
    // The name comes first, in brackets, and may hold any bytes. After it come the state and the parent.
    let stat = fs::read(format!("/proc/{pid}/stat")).ok()?;
    String::from_utf8_lossy(&stat).rsplit_once(')')?.1.split_whitespace().nth(1)?.parse().ok()
}

fn tag(pid: i32) -> Option<String> {
    let environment = fs::read(format!("/proc/{pid}/environ")).ok()?;
    let value = |variable: &str| Some(variable.strip_prefix(TAG)?.strip_prefix('=')?.to_owned());
    String::from_utf8_lossy(&environment).split('\0').find_map(value)
}
