//! One station's `driftnet` process, through all its starts and deaths.

use std::{
    collections::BTreeMap,
    io,
    path::Path,
    process::{Child, Command},
    thread,
};

use anyhow::{Context, Result};
use driftnet_node::Event::Progress;
use driftnet_shore::Event;
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use procfs::process::Process;

use super::{
    log::{Entry, Log, Logged},
    operator::Operator,
    timers::PROCESS_POLL_INTERVAL,
    usage::Usage,
};
use crate::{
    history::Happening,
    scenario::{Station, Version},
    units::Micros,
};

pub struct Daemon {
    station: Station,
    log: Log,
    usage: Usage,
    /// The share of each delta that the daemon last reported.
    held: BTreeMap<Version, f64>,
    live: Option<LiveProcess>,
}

struct LiveProcess {
    child: Child,
    listening: bool,
    paused: bool,
}

impl Daemon {
    pub fn new(station: Station, logs: &Path) -> io::Result<Self> {
        let log = Log::open(logs)?;
        Ok(Self { station, log, usage: Usage::default(), held: BTreeMap::new(), live: None })
    }

    pub fn start(&mut self, operator: &Operator) -> Result<()> {
        let child = operator.start(self.station, self.log.writer()?)?;
        self.live = Some(LiveProcess { child, listening: false, paused: false });
        Ok(())
    }

    /// Returns once the process and its commands are gone, and its folder and port are free.
    pub fn kill(&mut self) {
        if let Some(mut live) = self.live.take() {
            // A figure that the kernel does not keep, or a process that has just ended, adds nothing.
            let _ = self.usage.add(live.pid());
            // The processes are stopped first, so that none starts another, or leaves its children to init.
            let family = signal_family(live.pid(), Signal::SIGSTOP);
            family.iter().for_each(|member| _ = kill(Pid::from_raw(member.pid), Signal::SIGKILL));
            let _ = live.child.wait();
            while family.iter().any(|member| member.stat().is_ok_and(|stat| stat.state != 'Z')) {
                thread::sleep(PROCESS_POLL_INTERVAL);
            }
        }
    }

    pub fn set_paused(&mut self, paused: bool) {
        if let Some(live) = &mut self.live {
            live.paused = paused;
            signal_family(live.pid(), if paused { Signal::SIGSTOP } else { Signal::SIGCONT });
        }
    }

    /// Puts every thread of the daemon but the protocol's in the kernel's idle class.
    pub fn idle_workers(&self) -> Result<()> {
        let Some(Ok(threads)) = self.live.as_ref().map(|live| Process::new(live.pid())?.tasks()) else {
            return Ok(());
        };
        for worker in threads.flatten().filter(|thread| thread.tid != thread.pid) {
            let mut chrt = Command::new("chrt");
            chrt.args(["--idle", "--pid", "0", &worker.tid.to_string()])
                .output()
                .context("cannot run chrt")?;
        }
        Ok(())
    }

    pub fn is_awake(&self) -> bool {
        self.live.as_ref().is_some_and(|live| !live.paused)
    }

    /// Whether the daemon has opened its sockets, as far as its log has been read.
    pub fn is_listening(&self) -> bool {
        self.live.as_ref().is_some_and(|live| live.listening)
    }

    pub fn holds(&self, version: Version) -> f64 {
        self.held.get(&version).copied().unwrap_or(0.0)
    }

    /// Call when the station's disk has been replaced.
    pub fn forget(&mut self) {
        self.held.clear();
    }

    pub fn usage(&self) -> Usage {
        self.usage
    }

    /// Adds to the log something that the rig has seen by itself.
    pub fn log_seen(&self, time_us: Micros, what: Happening) -> io::Result<()> {
        Entry { time_us, track: Default::default(), said: Logged::Seen { what } }.write(self.log.writer()?)
    }

    pub fn next_entry(&mut self) -> io::Result<Option<Entry>> {
        let entry = self.log.next_entry()?;
        match (&mut self.live, entry.as_ref().map(|entry| &entry.said)) {
            (_, Some(&Logged::Node(Event::Node(Progress { version, held, chunks })))) => {
                self.held.insert(version.0, f64::from(held) / f64::from(chunks));
            }
            (Some(live), Some(Logged::Started)) => live.listening = true,
            _ => {}
        }
        Ok(entry)
    }

    /// The daemon's exit status, if it has just stopped unasked.
    pub fn exited(&mut self) -> io::Result<Option<String>> {
        let Some(live) = &mut self.live else { return Ok(None) };
        let Some(status) = live.child.try_wait()? else { return Ok(None) };
        self.live = None;
        Ok(Some(status.to_string()))
    }

    pub fn last_message(&self) -> &str {
        self.log.last_message()
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        self.kill();
    }
}

impl LiveProcess {
    fn pid(&self) -> i32 {
        self.child.id() as i32
    }
}

/// Signals a process and then all that it has started: for a daemon, its supervisors and their commands. Returns them.
fn signal_family(pid: i32, signal: Signal) -> Vec<Process> {
    // These fail only if it has ended.
    let Ok(process) = Process::new(pid) else { return Vec::new() };
    let _ = kill(Pid::from_raw(pid), signal);
    let threads = process.tasks().into_iter().flatten().flatten();
    let children: Vec<_> = threads.flat_map(|thread| thread.children().unwrap_or_default()).collect();
    let descendants = children.into_iter().flat_map(|child| signal_family(child as i32, signal));
    descendants.chain([process]).collect()
}
