//! Runs the detector's commands, one at a time, on a thread of their own: even starting one may wait for a disk.
//!
//! - Every call gets exactly one answer, unless it is aborted.
//! - Nothing that a command starts outlives it, with one exception. What a successful `activate` leaves running
//!   may be the detector itself, so it lives until the next `activate` or `stop`, or the end of the daemon.
//!   Under the launcher it lives until the launcher ends, so that it outlasts an upgrade.
//! - While some process of an earlier command cannot be killed, no `activate` or `stop` counts as a success: that
//!   process could still load a model.
//! - A command that the shell cannot find or run says nothing of its version, unless it runs for another version.

use std::{
    collections::BTreeMap, fs, io, net::Shutdown, os::unix::net::UnixStream, path::PathBuf, process,
    sync::mpsc, time::Duration,
};

use driftnet_launcher::{protocol::BRIEFING, systemd};
use driftnet_node::{Answer, DetectorCall, Hook};
use driftnet_release::{TrackName, Version};
use driftnet_store::{current_link, version_in};

use super::{
    inbox::{Input, Post},
    spawn_thread, timers,
};
use crate::{
    config::{self, CommandLine, Config},
    doctor::why_unrunnable,
    health_output::HealthOutput,
    supervisor::{Brand, Failure, Supervisor, kill_tagged},
};

/// The protocol loop's handle on the thread that runs the commands.
pub struct HookRunner {
    commands: config::Detector,
    tasks: mpsc::Sender<(HookTask, mpsc::Sender<()>)>,
    /// Counts calls, so that the exit of an aborted command is not taken for its successor's.
    serial: u64,
    running: Option<Running>,
}

struct Running {
    /// The sockets to the supervisor of each of the task's runs.
    sockets: Vec<UnixStream>,
    /// Hangs up once all of the command's processes are gone.
    ended: mpsc::Receiver<()>,
}

struct HookTask {
    call: DetectorCall,
    serial: u64,
    line: CommandLine,
    limit: Duration,
    /// Both ends of a socket for each run that may be needed. A `check` may be run again, on the old version.
    sockets: Vec<(UnixStream, UnixStream)>,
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
        Ok((Self { call, serial, line: line.clone(), limit, sockets }, handles))
    }
}

pub struct Exit {
    pub call: DetectorCall,
    serial: u64,
    /// Why the command failed, or else the end of what `health` printed.
    pub result: Result<String, Failure>,
}

impl HookRunner {
    pub fn new(config: &Config, boat: &str, post: Post) -> io::Result<Self> {
        let (tasks, queue) = mpsc::channel();
        let runner = HookThread::new(config, boat);
        spawn_thread("detector", move || runner.serve(queue, &post))?;
        Ok(Self { commands: config.detector.clone(), tasks, serial: 0, running: None })
    }

    /// Returns the answer if it is known at once. Otherwise an [`Exit`] comes to the inbox.
    pub fn start(&mut self, call: DetectorCall) -> Option<Answer> {
        assert!(self.running.is_none(), "the node makes one call at a time");
        let Some((line, limit)) = self.commands.command(call.hook) else {
            return Some(Answer::unset(call.hook));
        };
        match HookTask::new(call.clone(), self.serial + 1, line, limit) {
            Ok((task, sockets)) => {
                let (alive, ended) = mpsc::channel();
                self.serial = task.serial;
                self.running = Some(Running { sockets, ended });
                self.tasks.send((task, alive)).expect("the thread lives as long as the daemon");
                None
            }
            Err(error) => {
                complain(&call, &error.to_string());
                Some(Answer::DidNotRun)
            }
        }
    }

    /// Waits for the command to die, or it could load a model after the boat has said that it heard its rollback.
    pub fn abort(&mut self) {
        if let Some(Running { sockets, ended }) = self.running.take() {
            // This fails only if the command has ended already.
            sockets.iter().for_each(|socket| _ = socket.shutdown(Shutdown::Both));
            let _ = ended.recv_timeout(timers::ABORT_TIMEOUT);
        }
    }

    /// The answer for the node, unless the command was aborted.
    pub fn finish(&mut self, exit: &Exit) -> Option<Answer> {
        self.running.take_if(|_| exit.serial == self.serial)?;
        let Err(failure) = &exit.result else { return Some(Answer::Passed) };
        complain(&exit.call, &failure.to_string());
        Some(failure.answer())
    }
}

impl Exit {
    /// Reads what `health` printed, if it succeeded. Returns the metrics that it gave, and its failure, which may be
    /// only that one of the `wanted` metrics is missing or unreadable.
    pub fn read_health<'a>(
        self,
        wanted: impl IntoIterator<Item = &'a str>,
    ) -> (BTreeMap<String, f64>, Option<Failure>) {
        let output = match self.result {
            Ok(printed) => HealthOutput::parse(&printed),
            Err(failure) => return (BTreeMap::new(), Some(failure)),
        };
        let complaint = output.complaint(wanted).inspect(|why| complain(&self.call, why));
        (output.metrics(), complaint.map(|line| Failure { exit_status: Some(0), line, ran: true }))
    }
}

/// Runs `stop` with no node, and so for no known version. Returns whether it succeeded.
pub fn stop(config: &Config, boat: &str) -> bool {
    let Some((line, limit)) = config.detector.command(Hook::Stop) else { return false };
    let call = DetectorCall {
        track: config.track,
        hook: Hook::Stop,
        version: Version::UNKNOWN,
        folder: current_link(config.track),
    };
    HookTask::new(call, 1, line, limit).is_ok_and(|(task, _)| HookThread::new(config, boat).run(task).is_ok())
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
    working_folder: PathBuf,
    data: PathBuf,
    /// The supervisor of the last `activate`, if that left something running.
    spared: Option<Supervisor>,
    /// Whether what earlier daemons left running has been killed. Until a model is loaded or stopped, that may be the detector.
    has_cleared: bool,
    /// The supervisors that were told to end, and have not.
    unkilled: Vec<Supervisor>,
    /// The last call for which the shell could run its command, of each hook that has had one.
    last_run: Vec<DetectorCall>,
    /// Whether what the commands print is dropped, as it must be where stdout carries the doctor's findings.
    is_quiet: bool,
}

impl HookThread {
    fn new(config: &Config, boat: &str) -> Self {
        let (working_folder, data) = (config.folder.clone(), config.data.clone());
        Self {
            track: config.track,
            boat: boat.to_owned(),
            working_folder,
            data,
            spared: None,
            has_cleared: false,
            unkilled: Vec::new(),
            last_run: Vec::new(),
            is_quiet: false,
        }
    }

    fn serve(mut self, queue: mpsc::Receiver<(HookTask, mpsc::Sender<()>)>, post: &Post) {
        for (task, alive) in queue {
            let (call, serial) = (task.call.clone(), task.serial);
            let result = self.run(task);
            drop(alive);
            post.send(Input::Detector(Exit { call, serial, result }));
        }
    }

    fn run(&mut self, mut task: HookTask) -> Result<String, Failure> {
        let call = task.call.clone();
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

    fn run_once(
        &mut self,
        HookTask { call, serial, line, limit, sockets }: &mut HookTask,
    ) -> Result<String, Failure> {
        let (serial, sockets) = (*serial, sockets.pop().expect("a task has sockets for each run"));
        let station = format!("{}{} in {}, run ", self.boat, self.track.flag(), self.data.display());
        let this_run = format!("{station}{}, ", process::id());
        let brand = Brand::new(&station, process::id());
        let changes_model = call.hook.loads() || call.hook == Hook::Stop;
        if changes_model && !std::mem::replace(&mut self.has_cleared, true) {
            kill_tagged(|tag| tag.starts_with(&station) && !tag.starts_with(&this_run));
            brand.kill_earlier_runs();
        }
        if let Some(spared) = self.spared.take_if(|_| changes_model) {
            self.end(spared);
        }
        self.unkilled.retain_mut(|supervisor| !supervisor.has_ended());
        let may_be_undone = changes_model && !self.unkilled.is_empty();

        let mut command = Supervisor::command(line, brand, call.hook == Hook::Health, call.hook.loads());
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
        let tag = format!("{this_run}{:?} {serial}", call.hook);
        let mut supervisor = Supervisor::start(command, tag, sockets.0, sockets.1)
            .map_err(|error| format!("cannot start its supervisor: {error}"))?;
        let outcome = supervisor.wait(*limit);
        if !outcome.left_running {
            supervisor.end();
        } else if call.hook.loads() && outcome.result.is_ok() {
            self.spared = Some(supervisor);
        } else {
            self.end(supervisor);
        }
        if may_be_undone {
            return Err("a process of an earlier command still runs, and cannot be killed".to_owned().into());
        }
        outcome.result
    }

    fn end(&mut self, mut supervisor: Supervisor) {
        if !supervisor.end() {
            self.unkilled.push(supervisor);
        }
    }
}

fn complain(call: &DetectorCall, reason: &str) {
    let track = Some(call.track.as_str()).filter(|_| !call.track.is_default());
    tracing::warn!(track, hook = ?call.hook, version = call.version.0, reason, "the detector's command failed");
}
