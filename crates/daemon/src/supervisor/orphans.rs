//! What a killed supervisor leaves behind. The daemon is a child subreaper too, so those processes become its children.

use std::{
    collections::BTreeSet,
    io,
    process::{Child, Command},
    sync::{Mutex, MutexGuard},
};

use rustix::process::{Pid, WaitOptions, getpid, set_child_subreaper, waitpid};

use super::processes::{children, kill_families};

/// The children that are no orphans: the supervisors, and any that this process had before it became the daemon.
static OWN: Mutex<BTreeSet<i32>> = Mutex::new(BTreeSet::new());

pub fn adopt_orphans() {
    keep_exit_statuses();
    own().extend(children());
    // Only an emulator lacks this, and there the tag must do.
    let _ = set_child_subreaper(Some(getpid()));
}

/// A parent that ignores SIGCHLD hands that down, and no child of this process could then be seen to end.
#[allow(unsafe_code, reason = "there is no safe way to restore a signal's default")]
fn keep_exit_statuses() {
    // SAFETY: the default runs no code of this program's, and the daemon has no handler for this signal to replace.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_DFL) };
}

pub fn spawn(command: &mut Command) -> io::Result<Child> {
    // The set is locked first, or another thread could take the new child for an orphan.
    let mut own = own();
    command.spawn().inspect(|child| _ = own.insert(child.id() as i32))
}

pub fn disown(child: &Child) {
    own().remove(&(child.id() as i32));
}

/// Kills the orphans, and reaps those that have died. Returns whether there were none.
pub fn kill() -> bool {
    let own = own();
    let orphans = || children().filter(|pid| !own.contains(pid)).collect::<Vec<_>>();
    kill_families(orphans);
    let left = orphans();
    left.iter().for_each(|&pid| _ = waitpid(Pid::from_raw(pid), WaitOptions::NOHANG));
    left.is_empty()
}

fn own() -> MutexGuard<'static, BTreeSet<i32>> {
    OWN.lock().expect("a panic ends the daemon")
}
