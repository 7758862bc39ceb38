//! Runs the `stop` of [outgoing commands](Outgoing), ahead of a load or beside the detector's own `stop`.
//!
//! They all run at once, so together they take no longer than one `stop` may. An abort ends them like the call itself.

use std::{
    io,
    os::unix::net::UnixStream,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Instant,
};

use driftnet_host::config::CommandLine;
use driftnet_node::STOP_LIMIT;

use super::{HookTask, HookThread, blind_stop, complain};
use crate::{
    station::detector_record::Outgoing,
    supervisor::{Failure, Outcome, Supervisor},
};

#[derive(Default)]
pub struct Stopped {
    /// Each outgoing `stop` that ran, and why it failed.
    pub stops: Vec<(CommandLine, Option<Failure>)>,
    /// Whether the outgoing `activate`s ran after them.
    pub were_restarted: bool,
}

#[derive(Default)]
pub(super) struct OutgoingTasks {
    stops: Vec<HookTask>,
    /// The outgoing `activate`s, and then the load again.
    second_try: Vec<HookTask>,
    pub is_aborted: Arc<AtomicBool>,
}

impl OutgoingTasks {
    /// Adds the sockets whose shutdown aborts these tasks to `handles`.
    pub fn new(all: &[Outgoing], main: &HookTask, handles: &mut Vec<UnixStream>) -> io::Result<Self> {
        let mut task = |call, line, limit| {
            let (task, sockets) = HookTask::new(call, main.serial, line, limit)?;
            handles.extend(sockets);
            io::Result::Ok(task)
        };
        let (mut tasks, loads) = (Self::default(), main.call.hook.loads());
        for Outgoing { stop, restart } in all {
            if tasks.stops.iter().all(|it| it.line != *stop) && (loads || main.line != *stop) {
                tasks.stops.push(task(blind_stop(main.call.track), stop, STOP_LIMIT)?);
            }
            if let Some(restart) = restart.as_ref().filter(|_| loads) {
                tasks.second_try.push(task(main.call.clone(), restart, main.limit)?);
            }
        }
        if !tasks.second_try.is_empty() {
            tasks.second_try.push(task(main.call.clone(), &main.line, main.limit)?);
        }
        Ok(tasks)
    }
}

impl HookThread {
    pub(super) fn run_with_outgoing(
        &mut self,
        task: HookTask,
        OutgoingTasks { stops, mut second_try, is_aborted }: OutgoingTasks,
    ) -> (Result<String, Failure>, Stopped) {
        if stops.is_empty() {
            return (self.run(task), Stopped::default());
        }
        // An `activate` that an earlier run has left could start its service again.
        self.end_last_load();
        self.in_force = None;
        let deadline = Instant::now() + STOP_LIMIT;
        let begun = Vec::from_iter(stops.into_iter().enumerate().map(|(at, mut stop)| {
            let supervisor = self.begin(&mut stop, &format!(", outgoing {at}"));
            (stop.line, supervisor)
        }));
        if !task.call.hook.loads() {
            return (self.run(task), self.wait_for_stops(begun, deadline));
        }
        let mut stopped = self.wait_for_stops(begun, deadline);
        let goes_on = || !is_aborted.load(Ordering::Relaxed);
        if !goes_on() {
            return (Err("it was aborted".to_owned().into()), stopped);
        }
        second_try.last_mut().into_iter().for_each(|again| again.witness = task.witness.clone());
        let mut result = self.run(task);
        // The two may share a service, which only the outgoing `activate` can start.
        if result.is_err() {
            stopped.were_restarted = !second_try.is_empty();
            second_try.into_iter().take_while(|_| goes_on()).for_each(|it| result = self.run(it));
        }
        (result, stopped)
    }

    fn wait_for_stops(
        &mut self,
        begun: Vec<(CommandLine, Result<Supervisor, Failure>)>,
        deadline: Instant,
    ) -> Stopped {
        let call = blind_stop(self.track);
        let mut wait = |supervisor: Supervisor| {
            let Outcome { result, .. } = supervisor.wait(deadline.saturating_duration_since(Instant::now()));
            self.end(supervisor, result.is_err().then_some(STOP_LIMIT));
            result
        };
        let mut stopped = Stopped::default();
        for (line, supervisor) in begun {
            let failure = supervisor.and_then(&mut wait).err();
            let failure =
                failure.map(|it| Failure { line: format!("an earlier config's `stop`: {}", it.line), ..it });
            failure.iter().for_each(|it| complain(&call, &it.to_string()));
            stopped.stops.push((line, failure));
        }
        stopped
    }
}
