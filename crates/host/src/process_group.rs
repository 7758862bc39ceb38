//! A process group that cannot outlive its owner, even one that dies of SIGKILL.
//!
//! Its leader is a shell that waits for the end of a pipe which only the owner holds, and then kills the whole
//! group. While the leader is not reaped, the group's number cannot pass to a stranger.

use std::{
    io,
    os::unix::process::CommandExt,
    process::{Child, Command, Stdio},
};

use rustix::process::{Pid, Signal, kill_process_group, setpgid};

const GUARD: &str = "trap '' HUP INT TERM; read _; kill -s KILL 0";

pub struct Group {
    leader: Child,
}

impl Group {
    pub fn new() -> io::Result<Self> {
        let mut guard = Command::new("/bin/sh");
        guard.args(["-c", GUARD]).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        let leader = guard.process_group(0).spawn()?;
        // Under an emulator `spawn` can return before the group exists. If this fails, it exists already.
        let _ = setpgid(Some(Pid::from_child(&leader)), None);
        Ok(Self { leader })
    }

    pub fn spawn(&self, command: &mut Command) -> io::Result<Child> {
        command.process_group(self.leader.id() as i32).spawn()
    }

    pub fn kill(&self) {
        // This fails only if every member has ended already.
        let _ = kill_process_group(Pid::from_child(&self.leader), Signal::KILL);
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        self.kill();
        let _ = self.leader.wait();
    }
}
