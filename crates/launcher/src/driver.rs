//! Connects the [`Machine`] to real processes, signals and time.

use std::{
    collections::BTreeMap,
    fmt::Display,
    io::{self, Write},
    os::unix::process::ExitStatusExt,
    process::{ExitCode, ExitStatus},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc::Receiver,
    },
    time::Instant,
};

use clap::Parser;
use rustix::process::{geteuid, getpid, set_child_subreaper};
use signal_hook::consts::{SIGCHLD, SIGINT, SIGTERM};

use crate::{
    Kind,
    daemon::Daemon,
    machine::{Action, Event, Machine},
    packaged::Packaged,
    protocol::{Briefing, ToDaemon, ToLauncher},
    slots_file::SlotsFile,
    systemd, timers,
};

struct Driver {
    packaged: Packaged,
    machine: Machine,
    /// Both are `None` if the packaged program could not find the data folder. No slot is used then.
    file: Option<SlotsFile>,
    format: Option<u32>,
    commit: Option<Receiver<io::Result<()>>>,
    handover: String,
    is_told_to_stop: Arc<AtomicBool>,
}

pub fn main() -> ExitCode {
    Driver::new(Packaged::parse()).and_then(Driver::run).unwrap_or_else(|error| {
        let _ = writeln!(io::stderr(), "driftnet-launcher: {error}");
        ExitCode::FAILURE
    })
}

impl Driver {
    fn new(packaged: Packaged) -> io::Result<Self> {
        let is_told_to_stop = Arc::default();
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, Arc::clone(&is_told_to_stop))?;
        }
        // A handler makes the end of a child interrupt the launcher's sleep.
        signal_hook::flag::register(SIGCHLD, Arc::default())?;
        // A detector outlives the daemon that started it, and then becomes the launcher's child. Only an emulator refuses.
        let _ = set_child_subreaper(Some(getpid()));

        let station = packaged.station().inspect_err(|why| say(format_args!("using no slots: {why}"))).ok();
        if station.as_ref().is_some_and(|station| station.user != geteuid().as_raw()) {
            return Err(io::Error::other("run this as the station's user, who can write what it starts"));
        }
        let format = station.as_ref().map(|station| station.format);
        let (file, slots) = station.map(|station| SlotsFile::open(station.data)).unzip();
        let machine = Machine::new(slots.unwrap_or_default());
        Ok(Self { packaged, machine, file, format, commit: None, handover: String::new(), is_told_to_stop })
    }

    fn run(mut self) -> io::Result<ExitCode> {
        let mut is_planned = false;
        loop {
            let status = self.start(is_planned).map(|daemon| self.watch(daemon));
            let ending = self.machine.end(&match &status {
                Ok(status) => format!("the daemon ended with {status}"),
                Err(error) => format!("the program cannot be run: {error}"),
            });
            is_planned = ending.is_planned;
            ending.failure.iter().for_each(say);
            if ending.must_save {
                self.save();
            }
            // A launcher that never found the slots can keep none, so it ends, to be started afresh.
            if !ending.goes_on || self.file.is_none() {
                return status.map(as_exit_code);
            }
        }
    }

    fn start(&mut self, is_planned: bool) -> io::Result<Daemon> {
        let mut files = BTreeMap::new();
        let launch = self.machine.begin(|slot| {
            let file = self.packaged.verify(slot);
            let file = file.inspect_err(|why| say(format_args!("not starting {}: {why}", slot.name)))?;
            say(format_args!("starting {}", slot.name));
            files.insert(slot.kind, file);
            Ok(())
        });
        let briefing = Briefing {
            pid: std::process::id(),
            launch,
            is_planned,
            slots: self.machine.slots().clone(),
            overlay: files.remove(&Kind::Config),
            format: self.format,
            handover: self.handover.clone(),
        };
        let program = files.get(&Kind::Program).unwrap_or(&self.packaged.program);
        Daemon::start(self.packaged.daemon(program), &briefing)
    }

    fn watch(&mut self, mut daemon: Daemon) -> ExitStatus {
        let mut ticked_at = Instant::now();
        self.commit = None;
        daemon.tell(ToDaemon::Ping);
        loop {
            daemon.sleep(timers::TICK.saturating_sub(ticked_at.elapsed()));
            // The status is taken first, so that the daemon's last words are heard before its end.
            let status = daemon.exit_status();
            for message in daemon.listen() {
                self.hear(&mut daemon, message);
            }
            if let Some(status) = status {
                return status;
            }
            if let Some(result) = self.commit.as_ref().and_then(|commit| commit.try_recv().ok()) {
                self.handle(&mut daemon, Event::Committed(result.map_err(|error| error.to_string())));
            }
            if self.is_told_to_stop.swap(false, Ordering::Relaxed) {
                self.handle(&mut daemon, Event::Stop);
            }
            if ticked_at.elapsed() >= timers::TICK {
                ticked_at = Instant::now();
                systemd::feed_watchdog();
                self.handle(&mut daemon, Event::Waited(1));
            }
        }
    }

    fn hear(&mut self, daemon: &mut Daemon, message: ToLauncher) {
        match &message {
            ToLauncher::Alive => _ = systemd::notify("READY=1"),
            ToLauncher::Handover(text) => self.handover.clone_from(text),
            _ => {}
        }
        self.handle(daemon, Event::Heard(message));
    }

    fn handle(&mut self, daemon: &mut Daemon, event: Event) {
        for action in self.machine.handle(event) {
            match action {
                Action::Tell(message) => daemon.tell(message),
                Action::Save => _ = self.save(),
                Action::Commit => self.commit = self.save(),
                Action::Terminate => daemon.terminate(),
                Action::Kill => daemon.kill(),
            }
        }
    }

    fn save(&self) -> Option<Receiver<io::Result<()>>> {
        self.file.as_ref().map(|file| file.save(self.machine.slots()))
    }
}

/// The launcher writes to standard output, as the detector's commands do. Standard error is the daemon's log, which
/// programs read.
fn say(line: impl Display) {
    let _ = writeln!(io::stdout(), "driftnet-launcher: {line}");
}

fn as_exit_code(status: ExitStatus) -> ExitCode {
    let code = status.code().or(status.signal().map(|signal| 128 + signal));
    code.map_or(ExitCode::FAILURE, |code| (code as u8).into())
}
