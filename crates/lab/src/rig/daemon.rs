//! One station's `driftnet` process, through all its starts and deaths.

use std::{
    collections::BTreeMap,
    io,
    path::Path,
    process::{Child, Command},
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
    log::{Entry, Log, Said},
    operator::Operator,
    usage::Usage,
};
use crate::scenario::{Station, Version};

pub struct Daemon {
    station: Station,
    log: Log,
    usage: Usage,
    /// The share of each delta that it last said it holds.
    held: BTreeMap<Version, f64>,
    live: Option<Live>,
}

struct Live {
    child: Child,
    listening: bool,
    paused: bool,
    /// The newest stand-in detector that it started, which may have ended since.
    stand_in: Option<i32>,
}

impl Daemon {
    pub fn new(station: Station, logs: &Path) -> io::Result<Self> {
        let log = Log::open(logs)?;
        Ok(Self { station, log, usage: Usage::default(), held: BTreeMap::new(), live: None })
    }

    pub fn start(&mut self, operator: &Operator) -> Result<()> {
        let child = operator.start(self.station, self.log.writer()?)?;
        self.live = Some(Live { child, listening: false, paused: false, stand_in: None });
        Ok(())
    }

    /// Returns once the process is gone, and its folder and port are free.
    pub fn kill(&mut self) {
        if let Some(mut live) = self.live.take() {
            // A figure that the kernel does not keep, or a process that has just ended, adds nothing.
            let _ = self.usage.add(live.pid());
            live.signal(Signal::SIGKILL);
            let _ = live.child.wait();
        }
    }

    pub fn set_paused(&mut self, paused: bool) {
        if let Some(live) = &mut self.live {
            live.paused = paused;
            live.signal(if paused { Signal::SIGSTOP } else { Signal::SIGCONT });
        }
    }

    /// Puts all but its protocol thread in the kernel's idle class. A thread that has ended is left at that.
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

    /// As far as its log has been read.
    pub fn is_listening(&self) -> bool {
        self.live.as_ref().is_some_and(|live| live.listening)
    }

    pub fn holds(&self, version: Version) -> f64 {
        self.held.get(&version).copied().unwrap_or(0.0)
    }

    /// Its disk has been replaced.
    pub fn forget(&mut self) {
        self.held.clear();
    }

    pub fn usage(&self) -> Usage {
        self.usage
    }

    pub fn add_entry(&self, entry: &Entry) -> io::Result<()> {
        entry.write(self.log.writer()?)
    }

    pub fn next_entry(&mut self) -> io::Result<Option<Entry>> {
        let entry = self.log.next_entry()?;
        match (&mut self.live, entry.as_ref().map(|entry| &entry.said)) {
            (_, Some(&Said::Node(Event::Node(Progress { version, held, chunks })))) => {
                self.held.insert(version.0, f64::from(held) / f64::from(chunks));
            }
            (Some(live), Some(Said::Started)) => live.listening = true,
            (Some(live), Some(&Said::Loading { pid, .. })) => {
                live.stand_in = Some(pid);
                if live.paused {
                    live.signal(Signal::SIGSTOP);
                }
            }
            _ => {}
        }
        Ok(entry)
    }

    /// Its exit status, if it has just stopped unasked.
    pub fn exited(&mut self) -> io::Result<Option<String>> {
        let Some(live) = &mut self.live else { return Ok(None) };
        let Some(status) = live.child.try_wait()? else { return Ok(None) };
        self.live = None;
        Ok(Some(status.to_string()))
    }

    pub fn last_words(&self) -> &str {
        self.log.last_words()
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        self.kill();
    }
}

impl Live {
    fn pid(&self) -> i32 {
        self.child.id() as i32
    }

    /// Signals the daemon and its detector command. The daemon is not reaped yet, so its number is still its
    /// own. The command's may have passed to a stranger, whose parent would be another.
    fn signal(&self, signal: Signal) {
        let parent = |pid| Process::new(pid).and_then(|process| process.stat()).map(|stat| stat.ppid);
        let stand_in = self.stand_in.filter(|&pid| parent(pid).is_ok_and(|parent| parent == self.pid()));
        for pid in [self.pid()].into_iter().chain(stand_in) {
            // This fails only if it has ended.
            let _ = kill(Pid::from_raw(pid), signal);
        }
    }
}
