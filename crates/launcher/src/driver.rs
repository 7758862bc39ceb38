//! Connects the [`Machine`] to real processes, signals and time.

use std::{
    collections::{BTreeMap, HashMap},
    fmt::Display,
    io::{self, Write},
    os::unix::process::ExitStatusExt,
    path::PathBuf,
    process::{ExitCode, ExitStatus},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Instant,
};

use clap::Parser;
use driftnet_store::Reading;
use rustix::process::{geteuid, getpid, set_child_subreaper};
use signal_hook::consts::{SIGCHLD, SIGINT, SIGTERM};

use crate::{
    Kind, Slot,
    daemon::Daemon,
    machine::{Action, Event, Machine},
    packaged::Packaged,
    protocol::{Briefing, ToDaemon, ToLauncher},
    retry::Retry,
    slots_file::{Save, SlotsFile},
    systemd, timers,
};

struct Driver {
    packaged: Packaged,
    machine: Machine,
    /// Both are `None` if the packaged program could not find the data folder. No slot is used then.
    file: Option<SlotsFile>,
    format: Option<u32>,
    commit: Option<Save>,
    /// What could not be read when the launcher started.
    unread: Option<Retry<Event>>,
    /// The kept slots that this run does without, because they did not verify.
    skipped: Vec<Retry<(Slot, PathBuf)>>,
    /// Those that have verified since. The next start need not ask again, which a slow disk might never leave time for.
    verified: HashMap<Slot, PathBuf>,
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

        let mut driver = Self {
            packaged,
            machine: Machine::default(),
            file: None,
            format: None,
            commit: None,
            unread: None,
            skipped: Vec::new(),
            verified: HashMap::new(),
            handover: String::new(),
            is_told_to_stop,
        };
        driver.find_slots()?;
        Ok(driver)
    }

    /// The packaged program runs for as long as the slots cannot be found or read.
    fn find_slots(&mut self) -> io::Result<()> {
        let station = match self.packaged.station() {
            Ok(station) => station,
            Err(why) => {
                say(format_args!("using no slots: {why}"));
                let packaged = self.packaged.clone();
                self.unread = Some(Retry::begin(move || packaged.station().ok().map(|_| Event::Recovered)));
                return Ok(());
            }
        };
        if station.user != geteuid().as_raw() {
            return Err(io::Error::other("run this as the station's user, who can write what it starts"));
        }
        self.format = Some(station.format);
        let file = self.file.insert(SlotsFile::of(&station)?).clone();
        match file.read() {
            Reading::Found(slots) => {
                self.machine = Machine::new(slots);
                file.save(self.machine.slots());
            }
            Reading::Absent => {}
            Reading::Unknown(why) => {
                say(format_args!("using no slots until they can be read: {why}"));
                self.unread = Some(Retry::begin(move || file.read().known().ok()?.map(Event::Recalled)));
            }
        }
        Ok(())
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
            let is_reset = |file: &&SlotsFile| !ending.goes_on && file.is_removed();
            if let Some(file) = self.file.as_ref().filter(|file| ending.must_save && !is_reset(file)) {
                let save = file.save(self.machine.slots());
                if !ending.goes_on {
                    save.wait();
                }
            }
            if ending.goes_on && self.file.is_none() {
                self.find_slots()?;
            }
            // A launcher that cannot find the slots can keep none, so it ends, to be started afresh.
            if !ending.goes_on || self.file.is_none() {
                return status.map(as_exit_code);
            }
        }
    }

    fn start(&mut self, is_planned: bool) -> io::Result<Daemon> {
        let mut files = BTreeMap::new();
        let (before, deadline) = (self.machine.slots().clone(), Instant::now() + timers::QUERY_TIMEOUT);
        let mut verified = std::mem::take(&mut self.verified);
        self.skipped.clear();
        let launch = self.machine.begin(|slot| {
            let file = verified
                .remove(slot)
                .filter(|_| is_planned)
                .map_or_else(|| self.packaged.verify(slot, deadline), Ok);
            let file = file.inspect_err(|why| {
                say(format_args!("not starting {}: {why}", slot.name));
                self.skipped.extend(before.kept.contains(slot).then(|| verify_again(&self.packaged, slot)));
            })?;
            say(format_args!("starting {}", slot.name));
            files.insert(slot.kind, file);
            Ok(())
        });
        if *self.machine.slots() != before {
            self.save().into_iter().for_each(Save::wait);
        }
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
            if let Some(result) = self.commit.as_mut().and_then(Save::poll) {
                self.handle(&mut daemon, Event::Committed(result.map_err(|error| error.to_string())));
            }
            if let Some(event) = self.unread.as_ref().and_then(Retry::poll) {
                self.handle(&mut daemon, event);
            }
            if let Some((slot, file)) = self.skipped.iter().find_map(Retry::poll) {
                self.take_up(&daemon, slot, file);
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

    /// A slot that was skipped has verified. If the daemon cannot be restarted now, the answer would go stale.
    fn take_up(&mut self, daemon: &Daemon, slot: Slot, file: PathBuf) {
        if !self.machine.slots().kept.contains(&slot) {
            return;
        }
        if self.machine.handle(Event::Recovered).contains(&Action::Terminate) {
            self.verified.insert(slot, file);
            daemon.terminate();
        } else {
            self.skipped.push(verify_again(&self.packaged, &slot));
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

    fn save(&self) -> Option<Save> {
        self.file.as_ref().map(|file| file.save(self.machine.slots()))
    }
}

fn verify_again(packaged: &Packaged, slot: &Slot) -> Retry<(Slot, PathBuf)> {
    let (packaged, slot) = (packaged.clone(), slot.clone());
    Retry::begin(move || {
        Some((slot.clone(), packaged.verify(&slot, Instant::now() + timers::QUERY_TIMEOUT).ok()?))
    })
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
