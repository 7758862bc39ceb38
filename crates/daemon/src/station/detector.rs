//! Runs the detector's commands, one at a time, on a thread of their own: even starting one may wait for a disk.
//!
//! - Every call gets exactly one answer, unless it is aborted.
//! - Nothing that a command starts outlives it, with one exception. What a successful `activate` leaves running
//!   may be the detector itself, so it lives until the next `activate` or `stop`, or the end of the daemon.
//!   Under the launcher it lives until the launcher ends, so that it outlasts an upgrade.
//! - Another user's process cannot be killed. If a load has left one, `stop` runs before the next load, in place of the
//!   kill. If its command was cut short, it may yet undo a later command, which is then done again.
//! - A command that the shell cannot find or run says nothing of its version, unless it runs for another version.
//! - The launcher cannot take away an inherited `activate` that keeps taking the boat down. So that gives way to the
//!   config's own, or else is put off for long enough that the boat can take another config.

mod outgoing;

use std::{
    collections::BTreeSet,
    fs, io,
    os::unix::net::UnixStream,
    path::PathBuf,
    process,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    time::{Duration, Instant},
};

use driftnet_host::{
    boot_notes::BootNotes,
    config::{self, CommandLine, Config},
    replica::boot_clock::since_boot,
};
use driftnet_launcher::{protocol::BRIEFING, systemd};
use driftnet_node::{Answer, DetectorCall, Hook, STOP_LIMIT};
use driftnet_release::{TrackName, Version};
use driftnet_store::{Saving, current_link, version_in};

use self::outgoing::{OutgoingTasks, Stopped};
use super::{
    detector_record::{DetectorRecord, Outgoing},
    inbox::{Input, Post},
    spawn_thread, timers,
};
use crate::{
    health_output::HealthOutput,
    shell::why_unrunnable,
    supervisor::{Brand, Failure, Outcome, Supervisor, Witness, hang_up, kill_supervisors, kill_tagged},
};

/// In a deputy's tag, this comes before the milliseconds at which it is due.
const DEPUTY: &str = "Deputy ";
/// The exit status with which `may_switch` says no, as `test` and `grep` do. Any higher one is a failure.
const NOT_NOW: u8 = 1;

/// The protocol loop's handle on the thread that runs the commands.
pub struct HookRunner {
    track: TrackName,
    commands: config::Detector,
    record: DetectorRecord,
    tasks: mpsc::Sender<(HookTask, OutgoingTasks, mpsc::Sender<()>)>,
    /// Counts calls, so that the exit of an aborted command is not taken for its successor's.
    serial: u64,
    running: Option<Running>,
    began: Instant,
    /// How `may_switch` last ended, unless that was a yes. It runs every few seconds, so only a change is logged.
    last_not_now: Option<Answer>,
}

struct Running {
    /// The sockets to the supervisor of each of the task's runs.
    sockets: Vec<UnixStream>,
    /// Hangs up once all of the command's processes are gone.
    ended: mpsc::Receiver<()>,
    changes_model: bool,
    is_aborted: Arc<AtomicBool>,
}

struct HookTask {
    call: DetectorCall,
    serial: u64,
    line: CommandLine,
    limit: Duration,
    /// Both ends of a socket for each run that may be needed. A `check` may be run again, on the old version.
    sockets: Vec<(UnixStream, UnixStream)>,
    /// The `stop` that goes with a load.
    stop: Option<CommandLine>,
    /// The `stop` is that of commands which this load replaces, and whose detector it may not reach.
    stops_first: bool,
    /// A change to the record of the detectors, which should be on a disk before the command runs.
    saving: Option<Saving>,
    witness: Option<Witness>,
}

impl HookTask {
    /// Returns the task, and the sockets whose shutdown aborts it.
    fn new(
        call: DetectorCall,
        serial: u64,
        line: &CommandLine,
        limit: Duration,
    ) -> io::Result<(Self, Vec<UnixStream>)> {
        let runs = if call.hook == Hook::Check { 2 } else { 1 };
        let sockets = (0..runs).map(|_| UnixStream::pair()).collect::<io::Result<Vec<_>>>()?;
        let handles = sockets.iter().map(|(near, _)| near.try_clone()).collect::<io::Result<_>>()?;
        Ok((
            Self {
                call,
                serial,
                line: line.clone(),
                limit,
                sockets,
                stop: None,
                stops_first: false,
                saving: None,
                witness: None,
            },
            handles,
        ))
    }
}

pub struct Exit {
    pub call: DetectorCall,
    serial: u64,
    /// Why the command failed, or else the end of what `health` printed.
    pub result: Result<String, Failure>,
    /// What `health` gave, if it succeeded. The command's thread has read it, so that no output can hold up the loop.
    pub health: Option<Box<HealthOutput>>,
    pub outgoing: Stopped,
}

impl HookRunner {
    pub fn new(
        config: &Config,
        boat: &str,
        record: &DetectorRecord,
        loads: Option<BootNotes>,
        post: Post,
    ) -> io::Result<Self> {
        let (tasks, queue) = mpsc::channel();
        let runner = HookThread { names: record.names_with(boat), loads, ..HookThread::new(config, boat) };
        spawn_thread("detector", move || runner.serve(queue, &post))?;
        let (track, commands, record) = (config.track, config.detector.clone(), record.clone());
        Ok(Self {
            track,
            commands,
            record,
            tasks,
            serial: 0,
            running: None,
            began: Instant::now(),
            last_not_now: None,
        })
    }

    pub fn commands(&self) -> &config::Detector {
        &self.commands
    }

    /// Takes up the commands in force, unless one is running. Returns whether they have changed.
    pub fn recall_commands(&mut self, is_reverting: bool) -> bool {
        let due =
            self.record.in_force(self.track, &self.commands, is_reverting).filter(|_| self.running.is_none());
        due.map(|due| self.commands.take_control_from(due)).is_some()
    }

    /// Records that these commands have loaded the detector.
    pub fn take_charge(&self) {
        self.record.note(self.track, self.controls(), true);
    }

    fn controls(&self) -> Option<config::Detector> {
        self.commands.activate.is_some().then(|| self.commands.clone())
    }

    /// Returns the answer if it is known at once. Otherwise an [`Exit`] comes to the inbox.
    pub fn start(
        &mut self,
        call: DetectorCall,
        witness: Option<Witness>,
        outgoing: &[Outgoing],
    ) -> Option<Answer> {
        assert!(self.running.is_none(), "the node makes one call at a time");
        let fatal = self.record.fatal_commands(self.track).filter(|_| call.hook.loads());
        let replaced = fatal.filter(|it| it.activate != self.commands.activate);
        if call.hook.loads() && self.began.elapsed() < self.record.load_delay(self.track) {
            complain(&call, "it is put off, since the boat keeps going down while it runs");
            return Some(Answer::DidNotRun);
        }
        let saving =
            call.hook.loads().then(|| self.record.note(self.track, self.controls(), false)).flatten();
        let Some((line, limit)) = self.commands.command(call.hook) else {
            return Some(Answer::unset(call.hook));
        };
        let tasks =
            HookTask::new(call.clone(), self.serial + 1, line, limit).and_then(|(task, mut sockets)| {
                Ok((OutgoingTasks::new(outgoing, &task, &mut sockets)?, task, sockets))
            });
        match tasks {
            Ok((outgoing, task, sockets)) => {
                let (alive, ended) = mpsc::channel();
                self.serial = task.serial;
                let stop = replaced.as_ref().unwrap_or(&self.commands).stop.clone();
                let task = HookTask { stop, stops_first: replaced.is_some(), saving, witness, ..task };
                let (changes_model, is_aborted) = (changes_model(call.hook), outgoing.is_aborted.clone());
                self.running = Some(Running { sockets, ended, changes_model, is_aborted });
                self.tasks.send((task, outgoing, alive)).expect("the thread lives as long as the daemon");
                None
            }
            Err(error) => {
                complain(&call, &error.to_string());
                Some(Answer::DidNotRun)
            }
        }
    }

    /// Waits for a command that could still load a model to die, or it could do so after the boat has said that it heard
    /// its rollback. No other command may hold up the loop.
    pub fn abort(&mut self) {
        if let Some(Running { sockets, ended, changes_model, is_aborted }) = self.running.take() {
            is_aborted.store(true, Ordering::Relaxed);
            sockets.iter().for_each(hang_up);
            if changes_model {
                let _ = ended.recv_timeout(timers::ABORT_TIMEOUT);
            }
        }
    }

    /// The answer for the node, unless the command was aborted.
    pub fn finish(&mut self, exit: &Exit) -> Option<Answer> {
        self.running.take_if(|_| exit.serial == self.serial)?;
        if exit.call.hook == Hook::MaySwitch {
            return Some(self.read_may_switch(exit));
        }
        if exit.call.hook.loads() {
            let working =
                if exit.result.is_ok() { self.controls() } else { self.record.commands(self.track) };
            self.record.note(self.track, working, true);
        }
        let Err(failure) = &exit.result else { return Some(Answer::Passed) };
        complain(&exit.call, &failure.to_string());
        Some(failure.answer())
    }

    fn read_may_switch(&mut self, Exit { call, result, .. }: &Exit) -> Answer {
        let Err(failure) = result else {
            self.last_not_now = None;
            return Answer::Passed;
        };
        let answer = if failure.exit_status == Some(NOT_NOW) { Answer::Failed } else { Answer::DidNotRun };
        if self.last_not_now.replace(answer) != Some(answer) && answer == Answer::DidNotRun {
            complain(call, &failure.to_string());
        }
        answer
    }
}

impl Exit {
    /// The failure of `health`, which may be only that one of the `wanted` metrics is missing or unreadable.
    pub fn failure_of_health<'a>(&self, wanted: impl IntoIterator<Item = &'a str>) -> Option<Failure> {
        let Some(output) = &self.health else { return self.result.clone().err() };
        let complaint = output.complaint(wanted).inspect(|why| complain(&self.call, why));
        complaint.map(|line| Failure { exit_status: Some(0), line, ran: true })
    }
}

/// Runs `stop` with no node, and so for no known version. Returns whether it succeeded.
pub fn stop(config: &Config, boat: &str, record: &DetectorRecord) -> bool {
    let Some((line, limit)) = config.detector.command(Hook::Stop) else { return false };
    let mut runner = HookThread { names: record.names_with(boat), ..HookThread::new(config, boat) };
    runner.run_unasked(blind_stop(config.track), line, limit)
}

/// Starts a supervisor that runs this `stop` if the daemon has died by the time that it is `due`, on the boot clock.
/// It relieves the waiting deputies of earlier runs, unless one is due sooner, or they would all run `stop` at once.
pub fn stop_if_dead(
    config: &Config,
    boat: &str,
    line: &CommandLine,
    (due, loads): (Duration, &BootNotes),
    socket: UnixStream,
) -> io::Result<Supervisor> {
    let (runner, call) = (HookThread::new(config, boat), blind_stop(config.track));
    let command = runner.prepare(Supervisor::deputy(line, runner.brand(), due, loads), &call);
    let (station, this_run) = (runner.station(), runner.this_run());
    let tag = format!("{this_run}{DEPUTY}{}", due.as_millis());
    let deputy = Supervisor::start(command, tag, socket.try_clone()?, socket)?;
    kill_supervisors(|tag| {
        let its_due = tag.rsplit_once(DEPUTY).and_then(|(_, ms)| ms.parse().ok()).map(Duration::from_millis);
        let is_relieved = its_due.is_some_and(|it| since_boot() < it && due <= it + timers::DEPUTY_TOLERANCE);
        is_relieved && tag.starts_with(&station) && !tag.starts_with(&this_run)
    });
    Ok(deputy)
}

fn blind_stop(track: TrackName) -> DetectorCall {
    DetectorCall { track, hook: Hook::Stop, version: Version::UNKNOWN, folder: current_link(track) }
}

/// Runs `check` or `health` for the doctor. `None` if the command is not set.
pub fn try_on_current(
    config: &Config,
    boat: &str,
    hook: Hook,
    limit: Duration,
) -> Option<Result<String, Failure>> {
    let (line, mut runner) = (config.detector.command(hook)?.0, HookThread::new(config, boat));
    runner.is_quiet = true;
    let task = HookTask::new(runner.call_on_current(hook), 0, line, limit);
    Some(task.map_err(|error| error.to_string().into()).and_then(|(task, _)| runner.run(task)))
}

/// The state of the thread that runs the commands.
struct HookThread {
    track: TrackName,
    boat: String,
    /// The names under which earlier daemons may have left processes.
    names: BTreeSet<String>,
    working_folder: PathBuf,
    data: PathBuf,
    /// The supervisor of the last `activate`, if that left something running.
    spared: Option<Supervisor>,
    /// Whether what earlier daemons left running has been killed. Until a model is loaded or stopped, that may be the detector.
    has_cleared: bool,
    /// Whether a load has left a process that could not be killed, and no `stop` has run since.
    owes_a_stop: bool,
    stragglers: Vec<Straggler>,
    /// The last command that loaded or stopped the detector, with its limit, if it succeeded.
    in_force: Option<(DetectorCall, CommandLine, Duration)>,
    /// The last call for which the shell could run its command, of each hook that has had one.
    last_run: Vec<DetectorCall>,
    /// The [notes](super::last_load) of the track's last load.
    loads: Option<BootNotes>,
    /// Whether what the commands print is dropped, as it must be where stdout carries the doctor's findings.
    is_quiet: bool,
}

/// A command whose processes were told to end, and have not.
struct Straggler {
    supervisor: Supervisor,
    /// Whether the command loads or stops a model, and was cut short before it had done so.
    may_act: bool,
    /// When such a command has had its whole time limit again, and so has most likely done what it was going to.
    overdue_at: Option<Instant>,
}

impl HookThread {
    fn new(config: &Config, boat: &str) -> Self {
        let (working_folder, data) = (config.folder.clone(), config.data.clone());
        Self {
            track: config.track,
            boat: boat.to_owned(),
            names: [boat.to_owned()].into(),
            working_folder,
            data,
            spared: None,
            has_cleared: false,
            owes_a_stop: false,
            stragglers: Vec::new(),
            in_force: None,
            last_run: Vec::new(),
            loads: None,
            is_quiet: false,
        }
    }

    fn serve(mut self, queue: mpsc::Receiver<(HookTask, OutgoingTasks, mpsc::Sender<()>)>, post: &Post) {
        loop {
            let poll = |it: &Straggler| {
                it.overdue_at.map_or(timers::OVERDUE_STRAGGLER_POLL, |_| timers::STRAGGLER_POLL)
            };
            match queue.recv_timeout(self.stragglers.iter().map(poll).min().unwrap_or(Duration::MAX)) {
                Ok((task, outgoing, alive)) => {
                    let (call, serial) = (task.call.clone(), task.serial);
                    let (result, outgoing) = self.run_with_outgoing(task, outgoing);
                    drop(alive);
                    let printed = result.as_ref().ok().filter(|_| call.hook == Hook::Health);
                    let health = printed.map(|it| Box::new(HealthOutput::parse(it)));
                    post.send(Input::Detector(Exit { call, serial, result, health, outgoing }));
                }
                Err(mpsc::RecvTimeoutError::Timeout) if self.may_have_been_undone() => self.redo(post),
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                Err(mpsc::RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    /// Whether a straggler that may act has just ended, or just become overdue.
    fn may_have_been_undone(&mut self) -> bool {
        let mut may_have_acted = false;
        self.stragglers.retain_mut(|it| {
            let has_ended = it.supervisor.has_ended();
            let is_overdue = it.overdue_at.take_if(|at| *at <= Instant::now()).is_some();
            may_have_acted |= it.may_act && (has_ended || is_overdue);
            // A supervisor must be reaped. What it leaves is the daemon's orphan.
            !has_ended && (it.may_act || !it.supervisor.has_exited())
        });
        may_have_acted
    }

    /// Only the node may load a model, since it verifies that first.
    fn redo(&mut self, post: &Post) {
        match self.in_force.clone() {
            Some((call, line, limit)) if call.hook == Hook::Stop => _ = self.run_unasked(call, &line, limit),
            Some(_) => post.send(Input::DetectorInDoubt(self.track)),
            None => {}
        }
    }

    /// Runs a command for which no node waits. Returns whether it succeeded.
    fn run_unasked(&mut self, call: DetectorCall, line: &CommandLine, limit: Duration) -> bool {
        HookTask::new(call, 0, line, limit).is_ok_and(|(task, _)| self.run(task).is_ok())
    }

    /// Ends what the last load left running, in this run of the daemon or an earlier one.
    fn end_last_load(&mut self) {
        if !std::mem::replace(&mut self.has_cleared, true) {
            let (stations, this_run) =
                (self.names.iter().map(|name| self.station_named(name)), self.this_run());
            for station in Vec::from_iter(stations) {
                self.owes_a_stop |=
                    !kill_tagged(|tag| tag.starts_with(&station) && !tag.starts_with(&this_run));
                self.owes_a_stop |= !Brand::new(&station, process::id()).kill_earlier_runs();
            }
        }
        if let Some(spared) = self.spared.take() {
            self.owes_a_stop |= !self.end(spared, None);
        }
    }

    fn run(&mut self, mut task: HookTask) -> Result<String, Failure> {
        let call = task.call.clone();
        if let Some(Saving { data, second }) = &task.saving {
            // No disk may hold up a revert, and a save that fails is tried again.
            let deadline = Instant::now() + timers::DETECTOR_RECORD_TIMEOUT;
            [data, second]
                .iter()
                .for_each(|it| _ = it.recv_timeout(deadline.saturating_duration_since(Instant::now())));
        }
        if changes_model(call.hook) {
            self.end_last_load();
        }
        if let Some(Err(error)) = self.loads.as_ref().filter(|_| call.hook.loads()).map(BootNotes::remove) {
            tracing::warn!(%error, "cannot remove the note of the detector's last load");
        }
        self.owes_a_stop |= task.stops_first;
        if let Some(stop) = task.stop.as_ref().filter(|_| call.hook.loads() && self.owes_a_stop) {
            // A `stop` may fail only because it found nothing to stop, so the load has the last word.
            self.run_unasked(blind_stop(self.track), stop, STOP_LIMIT);
        }
        match self.run_once(&mut task) {
            Err(failure) if failure.is_shells() => {
                Err(Failure { ran: self.runs_for_another_version(task), ..failure })
            }
            result => {
                self.last_run.retain(|last| last.hook != call.hook);
                self.last_run.extend(result.as_ref().err().is_none_or(|failure| failure.ran).then_some(call));
                result
            }
        }
    }

    /// Whether the shell can run this hook for another version. If it can, what it could not run is part of this
    /// version, such as a program in its folder.
    fn runs_for_another_version(&mut self, mut task: HookTask) -> bool {
        let DetectorCall { hook, version, .. } = task.call;
        if hook == Hook::Check {
            task.call = self.call_on_current(hook);
            let has_run = |failure: Failure| failure.ran && !failure.is_shells();
            return task.call.version != version && self.run_once(&mut task).err().is_none_or(has_run);
        }
        // The other hooks act on the detector, and so cannot be tried on another version just to see.
        self.last_run.iter().any(|last| last.hook == hook && last.version != version)
            && why_unrunnable(&task.line, &self.working_folder).is_none()
    }

    fn call_on_current(&self, hook: Hook) -> DetectorCall {
        let (track, current) = (self.track, current_link(self.track));
        let folder = fs::read_link(self.data.join(&current)).unwrap_or(current);
        let version = folder.file_name().and_then(|name| version_in(name.to_str()?, track));
        DetectorCall { track, hook, version: version.unwrap_or(Version::UNKNOWN), folder }
    }

    /// `part` tells apart the tags of commands that run side by side.
    fn begin(
        &self,
        HookTask { call, serial, line, sockets, witness, .. }: &mut HookTask,
        part: &str,
    ) -> Result<Supervisor, Failure> {
        let (hook, sockets) = (call.hook, sockets.pop().expect("a task has sockets for each run"));
        let command = self.prepare(
            Supervisor::command(line, self.brand(), hook == Hook::Health, hook.loads(), witness.as_ref()),
            call,
        );
        let tag = format!("{}{hook:?} {serial}{part}", self.this_run());
        Supervisor::start(command, tag, sockets.0, sockets.1)
            .map_err(|error| format!("cannot start its supervisor: {error}").into())
    }

    fn run_once(&mut self, task: &mut HookTask) -> Result<String, Failure> {
        let mut supervisor = self.begin(task, "")?;
        let HookTask { call: call @ DetectorCall { hook, .. }, line, limit, .. } = &*task;
        let hook = *hook;
        let Outcome { result, left_running } = supervisor.wait(*limit);
        if changes_model(hook) {
            self.in_force = result.is_ok().then(|| (call.clone(), line.clone(), *limit));
            self.owes_a_stop &= hook != Hook::Stop;
        }
        if !left_running {
            supervisor.end();
        } else if hook.loads() && result.is_ok() {
            self.spared = Some(supervisor);
        } else {
            let may_act_for = (changes_model(hook) && result.is_err()).then_some(*limit);
            self.owes_a_stop |= !self.end(supervisor, may_act_for) && hook.loads();
        }
        result
    }

    /// Gives a supervisor the folder and the variables that the manual promises its command.
    fn prepare(&self, mut command: process::Command, call: &DetectorCall) -> process::Command {
        command
            .current_dir(&self.working_folder)
            .env("DRIFTNET_BOAT", &self.boat)
            .env("DRIFTNET_TRACK", self.track.as_str())
            .env("DRIFTNET_VERSION", call.version.to_string())
            .env("DRIFTNET_MODEL", self.data.join(&call.folder))
            .env("DRIFTNET_CURRENT", self.data.join(current_link(self.track)))
            // Only the daemon speaks to systemd for its unit, or to the launcher.
            .env_remove(systemd::SOCKET)
            .env_remove(BRIEFING);
        if self.is_quiet {
            command.stdout(process::Stdio::null()).stderr(process::Stdio::null());
        }
        command
    }

    /// Begins the tag of every process of this track's, in any run of the daemon.
    fn station(&self) -> String {
        self.station_named(&self.boat)
    }

    fn station_named(&self, boat: &str) -> String {
        format!("{boat}{} in {}, run ", self.track.flag(), self.data.display())
    }

    fn this_run(&self) -> String {
        format!("{}{}, ", self.station(), process::id())
    }

    fn brand(&self) -> Brand {
        Brand::new(&self.station(), process::id())
    }

    /// Returns whether all of the command's processes are gone.
    fn end(&mut self, mut supervisor: Supervisor, may_act_for: Option<Duration>) -> bool {
        let has_ended = supervisor.end();
        if !has_ended && (may_act_for.is_some() || !supervisor.has_exited()) {
            let overdue_at = may_act_for.and_then(|limit| Instant::now().checked_add(limit));
            // The daemon cannot tell its orphans apart, so this straggler ends only when the overdue ones have.
            self.stragglers.retain_mut(|it| {
                may_act_for.is_none() || it.overdue_at.is_some() || !it.supervisor.has_exited()
            });
            self.stragglers.push(Straggler { supervisor, may_act: may_act_for.is_some(), overdue_at });
        }
        has_ended
    }
}

pub fn changes_model(hook: Hook) -> bool {
    hook.loads() || hook == Hook::Stop
}

fn complain(call: &DetectorCall, reason: &str) {
    let track = Some(call.track.as_str()).filter(|_| !call.track.is_default());
    tracing::warn!(track, hook = ?call.hook, version = call.version.0, reason, "the detector's command failed");
}
