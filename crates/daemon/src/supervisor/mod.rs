//! Runs one of the detector's commands so that nothing it starts can get away.
//!
//! A process group would not do: `timeout`, `setsid` and a double fork all leave it. So each command runs under a
//! supervisor, which is this program again, as `driftnet supervise`. It is a child subreaper, which needs no
//! privilege: every process that the command starts stays its descendant. It kills them all when its socket to the
//! daemon closes, and that happens even if the daemon dies of SIGKILL. Only a revert's load [outlasts that](Witness).
//!
//! A supervisor can be killed too. The daemon then adopts its processes, and kills them. If both are killed, the next
//! daemon finds them by a tag in the command's environment, or by their [`Brand`].
//!
//! Under the launcher, what a successful `activate` leaves running outlives the daemon, and is killed when the launcher
//! ends. A later daemon finds it in the same way, when the time comes to load another model.
//!
//! This file is the daemon's side, and `serve` is the supervisor's.

mod deputy;
mod last_line;
mod orphans;
mod processes;
mod serve;
mod witness;

use std::{
    fmt,
    io::{self, BufRead, BufReader, ErrorKind, Write},
    net::Shutdown,
    os::{
        fd::OwnedFd,
        unix::{net::UnixStream, process::CommandExt},
    },
    process::{Child, Command},
    sync::OnceLock,
    thread,
    time::{Duration, Instant},
};

use driftnet_host::{boot_notes::BootNotes, config::CommandLine, replica::boot_clock::since_boot};
use driftnet_node::Answer;
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

pub use self::{
    orphans::adopt_orphans,
    processes::{Brand, kill_supervisors, kill_tagged},
    serve::{MOST_PRINTED, Supervise},
    witness::{Loaded, Witness},
};

/// Killing takes milliseconds. A supervisor is waited for this long, and what it leaves for half as long again. That
/// leaves `stop` time to run.
const KILL_TIMEOUT: Duration = Duration::from_millis(1300);

static LAUNCHER: OnceLock<u32> = OnceLock::new();

/// From now on, what is spared lives as long as that process does, and not just as long as the daemon.
pub fn spare_until_end_of(launcher: u32) {
    LAUNCHER.get_or_init(|| launcher);
}

/// The supervisor's one line to the daemon.
#[derive(Serialize, Deserialize)]
pub struct Outcome {
    /// Why the command failed, or else the end of what it printed, if that was asked for.
    pub result: Result<String, Failure>,
    /// Whether any process that it started may still run.
    pub left_running: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Failure {
    /// The exit status as a shell gives it. `None` if the command hung, or could not be run.
    pub exit_status: Option<u8>,
    /// The last line that the command printed, or else why it has no exit status.
    pub line: String,
    /// Whether the failure is the command's own: it ran, and exited or overran its limit.
    pub ran: bool,
}

impl Failure {
    pub fn answer(&self) -> Answer {
        if self.ran { Answer::Failed } else { Answer::DidNotRun }
    }

    /// A shell exits with 126 for a program that it may not execute, and with 127 for one that it cannot find.
    pub fn is_shells(&self) -> bool {
        matches!(self.exit_status, Some(126 | 127))
    }
}

impl From<String> for Failure {
    fn from(line: String) -> Self {
        Self { exit_status: None, line, ran: false }
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.exit_status {
            Some(status) if self.line.is_empty() => write!(f, "exit status: {status}"),
            Some(status) => write!(f, "exit status: {status}, after {:?}", self.line),
            None => f.write_str(&self.line),
        }
    }
}

pub struct Supervisor {
    process: Child,
    socket: UnixStream,
    tag: String,
}

impl Supervisor {
    /// The command inherits the folder and environment that this is given.
    pub fn command(
        line: &CommandLine,
        brand: Brand,
        capture: bool,
        spare: bool,
        witness: Option<&Witness>,
    ) -> Command {
        let witness = witness.map(|it| format!("--witness={}", witness::to_word(it)));
        let flags = [capture.then_some("--capture"), spare.then_some("--spare"), witness.as_deref()];
        Self::command_with(line, brand, flags.into_iter().flatten())
    }

    /// A supervisor that runs its command only if the daemon dies, and then not before it is `due` on the boot clock.
    /// It runs nothing once the `loads` tell of one that has succeeded.
    pub fn deputy(line: &CommandLine, brand: Brand, due: Duration, loads: &BootNotes) -> Command {
        let flags = [
            format!("--deputy={}", due.as_millis()),
            format!("--loads={}", witness::to_word(&(loads, since_boot()))),
        ];
        Self::command_with(line, brand, flags.iter().map(String::as_str))
    }

    fn command_with<'a>(
        line: &CommandLine,
        brand: Brand,
        flags: impl IntoIterator<Item = &'a str>,
    ) -> Command {
        // The file that was started may have been replaced by an upgrade.
        let mut command = Command::new("/proc/self/exe");
        command.arg0("driftnet").arg("supervise").args(brand.words()).args(flags);
        command.args(LAUNCHER.get().map(|pid| format!("--launcher={pid}")));
        command.arg("--").arg(&line.program).args(&line.arguments);
        // A signal to the daemon's group must not reach the supervisor. Stderr is the daemon's log, which programs
        // read.
        command.process_group(0).stderr(io::stdout());
        command
    }

    /// To [`hang_up`] the `socket`, from any thread, aborts the command.
    pub fn start(
        mut command: Command,
        tag: String,
        socket: UnixStream,
        far_end: UnixStream,
    ) -> io::Result<Self> {
        let process = orphans::spawn(command.env(serve::TAG_TO_GIVE, &tag).stdin(OwnedFd::from(far_end)))?;
        Ok(Self { process, socket, tag })
    }

    /// An answer that came while this daemon was paused still counts.
    pub fn wait(&self, limit: Duration) -> Outcome {
        let mut line = String::new();
        let read = self.socket.set_read_timeout(Some(limit.max(Duration::from_millis(1))));
        let failure = match read.and_then(|()| BufReader::new(&self.socket).read_line(&mut line)) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                Failure { ran: true, .."it ran past its time limit".to_owned().into() }
            }
            Err(error) => error.to_string().into(),
            Ok(_) => match serde_json::from_str(&line) {
                Ok(outcome) => return outcome,
                Err(_) => "its supervisor was killed".to_owned().into(),
            },
        };
        Outcome { result: Err(failure), left_running: true }
    }

    /// Kills all that is left of the command. Returns whether that is done.
    pub fn end(&mut self) -> bool {
        hang_up(&self.socket);
        if LAUNCHER.get().is_some() && !self.has_exited() {
            // A supervisor that outlives the daemon no longer watches its socket.
            let _ = kill_process(Pid::from_child(&self.process), Signal::TERM);
        }
        if !wait_until(KILL_TIMEOUT, || self.has_exited()) {
            // The supervisor may be paused. The daemon adopts whatever it leaves.
            let _ = self.process.kill();
        }
        wait_until(KILL_TIMEOUT / 2, || self.has_ended())
    }

    /// Whether the supervisor's own process is gone, whatever it has left.
    pub fn has_exited(&mut self) -> bool {
        !matches!(self.process.try_wait(), Ok(None))
    }

    /// Waits for a deputy that has been dismissed, or is going to be.
    pub fn reap(mut self) {
        let _ = self.process.wait();
    }

    /// Call after [`end`](Self::end). A supervisor that has not ended is stuck, or has a process that is stuck or may
    /// not be killed.
    pub fn has_ended(&mut self) -> bool {
        let status = self.process.try_wait().ok().flatten();
        if status.is_some_and(|status| status.success()) {
            return true;
        }
        kill_tagged(|tag| tag == self.tag);
        status.is_some() && orphans::kill()
    }
}

/// Ends a supervisor's command. The byte tells that from the death of the daemon.
pub fn hang_up(mut socket: &UnixStream) {
    // These fail only if the supervisor has gone already.
    let _ = socket.write_all(&[0]);
    let _ = socket.shutdown(Shutdown::Both);
}

fn wait_until(timeout: Duration, mut is_done: impl FnMut() -> bool) -> bool {
    let began = Instant::now();
    while !is_done() {
        if began.elapsed() >= timeout {
            return false;
        }
        thread::sleep(Duration::from_millis(1).max(began.elapsed() / 4));
    }
    true
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        orphans::disown(&self.process);
    }
}
