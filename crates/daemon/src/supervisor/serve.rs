//! The supervisor's own process. Its standard input is the socket to the daemon.

use std::{
    env,
    ffi::OsString,
    io::{self, PipeWriter, Read, Write},
    os::{
        fd::{AsFd, OwnedFd},
        unix::{
            net::UnixStream,
            process::{CommandExt, ExitStatusExt},
        },
    },
    process::{ChildStdout, Command, ExitStatus, Stdio},
    time::Duration,
};

use anyhow::{Result, ensure};
use driftnet_host::{boot_notes::BootNotes, replica::boot_clock::since_boot};
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::{Errno, ioctl_fionbio},
    process::{
        Pid, PidfdFlags, Signal, WaitOptions, getpid, kill_process_group, pidfd_open, set_child_subreaper,
        wait, waitpgid,
    },
};
use signal_hook::{
    consts::{SIGCHLD, SIGHUP, SIGINT, SIGTERM},
    low_level::pipe,
};

use super::{
    Failure, Loaded, Outcome, Witness, deputy,
    last_line::LastLine,
    processes::{Brand, TAG, kill_descendants},
    witness,
};

/// The tag comes under another name, so that a search for the command's processes does not kill their supervisor.
pub const TAG_TO_GIVE: &str = "DRIFTNET_SUPERVISE";
/// Of what a command prints, only so many of the last bytes are kept. A report on each of 1,000 classes fits.
pub const MOST_PRINTED: usize = 256 << 10;
/// What a pipe can hold, at most.
const PIPE: u64 = 1 << 20;

#[derive(clap::Args)]
pub struct Supervise {
    /// Tell the daemon the end of what it prints
    #[arg(long)]
    capture: bool,
    /// If it succeeds, let what it started run on until the daemon hangs up
    #[arg(long)]
    spare: bool,
    /// With --spare, let that run on until this process ends, even if the daemon hangs up
    #[arg(long, value_name = "PID")]
    launcher: Option<i32>,
    /// Run it only if the daemon dies, and not before this many milliseconds after the boot
    #[arg(long, value_name = "MS")]
    deputy: Option<u64>,
    /// With --deputy, do not run it if these notes tell of a load since this time
    #[arg(long, value_name = "JSON", value_parser = witness::from_word::<(BootNotes, Duration)>)]
    loads: Option<(BootNotes, Duration)>,
    /// If the daemon dies, see the command to its end, and note a success
    #[arg(long, value_name = "JSON", value_parser = witness::from_word::<Witness>)]
    witness: Option<Witness>,
    #[command(flatten)]
    brand: Brand,
    program: OsString,
    arguments: Vec<OsString>,
}

impl Supervise {
    pub fn run(self) -> Result<()> {
        self.brand.wear();
        let daemon = io::stdin().as_fd().try_clone_to_owned()?.into();
        match self.deputy.map(Duration::from_millis) {
            Some(due) => {
                let has_loaded =
                    |(notes, since): &(BootNotes, _)| notes.read().any(|it: Loaded| it.at >= *since);
                let is_needless = || self.loads.as_ref().is_some_and(has_loaded);
                deputy::serve(&daemon, self.brand.daemon(), due, is_needless, |socket| self.run_for(socket))
            }
            None => self.run_for(daemon),
        }
    }

    /// Runs the command once, and tells its outcome on this socket.
    fn run_for(&self, daemon: UnixStream) -> Result<()> {
        // Only an emulator lacks this, and there the tag must do.
        let is_reaper = set_child_subreaper(Some(getpid())).is_ok();
        let (last_line, output) = LastLine::start()?;
        let watched = Watch::new(daemon).and_then(|mut watch| {
            let watched = self.supervise(&mut watch, &last_line, output);
            watch.group.into_iter().for_each(kill_group);
            watched
        });
        let has_killed_all = !has_children() || kill_descendants();
        if let (false, Ok(own)) = (is_reaper, env::var(TAG_TO_GIVE)) {
            super::kill_tagged(|tag| tag == own);
        }
        last_line.finish();
        // The daemon adopts what is left.
        ensure!(has_killed_all, "{} has left a process of another user running", self.program.display());
        Ok(watched?)
    }

    fn supervise(&self, watch: &mut Watch, last_line: &LastLine, output: PipeWriter) -> io::Result<()> {
        if !watch.sleep(Some(&Timespec::default()))? {
            return Ok(());
        }
        watch.outlives_until = self.witness.as_ref().map(|witness| witness.until);
        let spawned = self.command(output)?.spawn();
        let result = match spawned {
            Ok(mut child) => {
                watch.group = Some(Pid::from_child(&child));
                watch.capture(child.stdout.take())?;
                let Some(status) = watch.until_exit(Some(Pid::from_child(&child)))? else { return Ok(()) };
                watch.read_output();
                let printed = String::from_utf8_lossy(&watch.printed).into_owned();
                let exit_status =
                    status.code().or(status.signal().map(|signal| 128 + signal)).map(|code| code as u8);
                if status.success() {
                    Ok(printed)
                } else {
                    Err(Failure { exit_status, line: last_line.wait(), ran: true })
                }
            }
            Err(error) => Err(format!("cannot run {}: {error}", self.program.display()).into()),
        };
        watch.outlives_until = None;
        self.witness.iter().filter(|_| result.is_ok()).for_each(Witness::note_success);
        let (spares, left_running) = (self.spare && result.is_ok(), has_children());
        let line = serde_json::to_string(&Outcome { result, left_running })? + "\n";
        if (watch.daemon.write_all(line.as_bytes()).is_ok() || watch.is_orphaned) && spares {
            let launcher = self.launcher.and_then(Pid::from_raw);
            watch.launcher = launcher.and_then(|pid| pidfd_open(pid, PidfdFlags::empty()).ok());
            watch.until_exit(None)?;
        }
        Ok(())
    }

    fn command(&self, output: PipeWriter) -> io::Result<Command> {
        let mut command = Command::new(&self.program);
        // In a group of its own, so that `kill 0` in a script spares the supervisor.
        command.args(&self.arguments).stdin(Stdio::null()).process_group(0);
        command.env(TAG, env::var_os(TAG_TO_GIVE).unwrap_or_default()).env_remove(TAG_TO_GIVE);
        command.stdout(if self.capture { Stdio::piped() } else { output.try_clone()?.into() }).stderr(output);
        Ok(command)
    }
}

/// Everything that a supervisor waits for.
struct Watch {
    daemon: UnixStream,
    /// Readable once the launcher has ended. If it is set, it is watched in place of the daemon.
    launcher: Option<OwnedFd>,
    /// Until when the command goes on if the daemon dies, on the boot clock.
    outlives_until: Option<Duration>,
    is_orphaned: bool,
    /// Readable after a signal that asks it to end, and after one that says a child has ended.
    terminated: UnixStream,
    child_ended: UnixStream,
    /// The command's process group.
    group: Option<Pid>,
    output: Option<ChildStdout>,
    printed: Vec<u8>,
}

impl Watch {
    fn new(daemon: UnixStream) -> io::Result<Self> {
        Ok(Self {
            daemon,
            launcher: None,
            outlives_until: None,
            is_orphaned: false,
            terminated: readable_on(&[SIGHUP, SIGINT, SIGTERM])?,
            child_ended: readable_on(&[SIGCHLD])?,
            group: None,
            output: None,
            printed: Vec::new(),
        })
    }

    fn capture(&mut self, output: Option<ChildStdout>) -> io::Result<()> {
        self.output = output;
        Ok(self.output.iter().try_for_each(|output| ioctl_fionbio(output, true))?)
    }

    /// Reaps children until `command` ends. Returns `None` if there are no more, or the supervisor must end.
    fn until_exit(&mut self, command: Option<Pid>) -> io::Result<Option<ExitStatus>> {
        loop {
            match wait(WaitOptions::NOHANG) {
                Ok(Some((pid, status))) if Some(pid) == command => {
                    return Ok(Some(ExitStatus::from_raw(status.as_raw())));
                }
                Ok(Some(_)) => {}
                Ok(None) if self.sleep(None)? => self.read_output(),
                _ => return Ok(None),
            }
        }
    }

    /// Returns whether to go on.
    fn sleep(&mut self, timeout: Option<&Timespec>) -> io::Result<bool> {
        let left = self.outlives_until.filter(|_| self.is_orphaned).map(|it| it.saturating_sub(since_boot()));
        if left.is_some_and(|left| left.is_zero()) {
            return Ok(false);
        }
        let left = left.and_then(|left| Timespec::try_from(left).ok());
        let owner = match &self.launcher {
            Some(launcher) => launcher.as_fd(),
            // Only a signal ends an orphan early.
            None if left.is_some() => self.terminated.as_fd(),
            None => self.daemon.as_fd(),
        };
        let sockets = [owner, self.terminated.as_fd(), self.child_ended.as_fd()];
        let all = sockets.into_iter().chain(self.output.as_ref().map(AsFd::as_fd));
        let mut fds: Vec<_> = all.map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN)).collect();
        match poll(&mut fds, timeout.or(left.as_ref())) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        let [hung_up, terminated, child_ended] = [0, 1, 2].map(|at| !fds[at].revents().is_empty());
        if child_ended {
            _ = (&self.child_ended).read(&mut [0; 64])?;
        }
        if hung_up && !terminated && self.outlives_until.is_some() {
            self.is_orphaned = !(&self.daemon).read(&mut [0]).is_ok_and(|read| read > 0);
            return Ok(self.is_orphaned);
        }
        Ok(!hung_up && !terminated)
    }

    /// Takes what is there, and never waits for the end: some other process may hold the pipe open.
    fn read_output(&mut self) {
        let Some(output) = &mut self.output else { return };
        if output.take(PIPE).read_to_end(&mut self.printed).is_ok_and(|read| (read as u64) < PIPE) {
            self.output = None;
        }
        self.printed.drain(..self.printed.len().saturating_sub(MOST_PRINTED));
    }
}

fn readable_on(signals: &[i32]) -> io::Result<UnixStream> {
    let (reader, writer) = UnixStream::pair()?;
    signals.iter().try_for_each(|&signal| pipe::register(signal, writer.try_clone()?).map(drop))?;
    Ok(reader)
}

/// Most commands leave nothing outside their own group. Killing that first spares the search of all `/proc`, which can
/// take a busy computer longer than the daemon waits.
fn kill_group(group: Pid) {
    let has_member = || loop {
        match waitpgid(group, WaitOptions::NOHANG) {
            Ok(Some(_)) => {}
            result => return result.is_ok(),
        }
    };
    // Once a group is empty, its number may pass to a stranger.
    if has_member() && kill_process_group(group, Signal::KILL).is_ok() {
        super::wait_until(super::KILL_TIMEOUT / 2, || !has_member());
    }
}

/// Reaps the children that have ended, and returns whether any is left.
fn has_children() -> bool {
    loop {
        match wait(WaitOptions::NOHANG) {
            Ok(Some(_)) => {}
            result => return result.is_ok(),
        }
    }
}
