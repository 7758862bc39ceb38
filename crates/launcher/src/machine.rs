//! Every decision of the launcher, with no I/O and no clock.
//!
//! - Only a slot that has just been verified is started.
//! - A trial is one run of the daemon, and only the daemon before it can ask for it. However it ends, even by a power
//!   cut, the next run is on slots that are kept.
//! - Kept slots that keep failing are left one at a time, the most recently kept first.
//! - A look back is one run too. It changes nothing, unless its daemon reaches shore and so asks for a trial.
//! - When the packaged program fails on the boat's own config, the launcher ends, and systemd starts it afresh.

use crate::{
    Slot, Slots,
    protocol::{Launch, LookBack, ToDaemon, ToLauncher, Trial},
    timers,
};

/// A kept slot is left after this many failed runs in a row, each shorter than [`timers::STEADY_S`].
pub const MOST_CRASHES: u8 = 3;

/// Call [`begin`](Self::begin) and start the daemon that it names. Pass each event to [`handle`](Self::handle) while that
/// daemon runs, and then call [`end`](Self::end).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Machine {
    slots: Slots,
    run: Run,
    next_trial: Option<Trial>,
    next_look_back: Option<LookBack>,
    /// How many short runs in a row have failed.
    crashes: u8,
    is_stopping: bool,
}

/// One run of the daemon. Each time is the number of seconds that are left, or `None` if it does not apply.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Run {
    slots: Vec<Slot>,
    /// Cleared once the slot is kept, or forgotten.
    on_trial: Option<Slot>,
    /// The kept slots that a look back leaves out.
    left_out: Vec<Slot>,
    to_look_back: Option<u32>,
    to_answer: Option<u32>,
    to_make_contact: Option<u32>,
    to_be_kept: Option<u32>,
    to_leave: Option<u32>,
    to_be_steady: Option<u32>,
    lacking: Option<String>,
    failure: Option<String>,
}

#[derive(Clone, Debug)]
pub enum Event {
    /// This many seconds have passed.
    Waited(u32),
    Heard(ToLauncher),
    /// The end of an [`Action::Commit`] of this run.
    Committed(Result<(), String>),
    /// A signal has told the launcher to end.
    Stop,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Tell(ToDaemon),
    /// Write [`Machine::slots`] to the disk, after any earlier writes. Nothing waits for it.
    Save,
    /// As `Save`, and then give [`Event::Committed`].
    Commit,
    Terminate,
    Kill,
}

/// What follows a run.
#[derive(Debug, PartialEq)]
pub struct Ending {
    /// Why the run failed, if it did.
    pub failure: Option<String>,
    /// Whether the run was meant to end, or at least not to be relied on.
    pub is_planned: bool,
    /// Whether an [`Action::Save`] is due.
    pub must_save: bool,
    /// Whether to begin another run. If not, the launcher ends as the daemon did.
    pub goes_on: bool,
}

impl Machine {
    pub fn new(slots: Slots) -> Self {
        Self { slots, ..Self::default() }
    }

    pub fn slots(&self) -> &Slots {
        &self.slots
    }

    pub fn crashes(&self) -> u8 {
        self.crashes
    }

    /// Chooses the best slot of each kind that passes `verify`. A kept slot that does not pass is only skipped, since
    /// the daemon may yet repair it.
    pub fn begin(&mut self, mut verify: impl FnMut(&Slot) -> Result<(), String>) -> Launch {
        let trial = self.next_trial.take().filter(|trial| {
            verify(&trial.slot).inspect_err(|reason| self.slots.count_failure(&trial.slot, reason)).is_ok()
        });
        let on_trial = trial.as_ref().map(|trial| trial.slot.clone());
        let mut slots = Vec::from_iter(on_trial.clone());
        let look_back = self.next_look_back.take();
        let left_out = look_back.clone().map(|it| it.without).unwrap_or_default();
        for slot in self.slots.kept.iter().filter(|slot| !left_out.contains(slot)) {
            if slots.iter().all(|chosen| chosen.kind != slot.kind) && verify(slot).is_ok() {
                slots.push(slot.clone());
            }
        }
        self.run = Run {
            slots: slots.clone(),
            on_trial,
            left_out,
            to_look_back: look_back.as_ref().map(|it| it.limit_s),
            to_answer: Some(if trial.is_some() { timers::SILENCE_S } else { timers::START_S }),
            to_make_contact: trial.as_ref().map(|trial| trial.contact_s),
            to_be_kept: trial.as_ref().map(|trial| trial.limit_s),
            to_be_steady: Some(timers::STEADY_S),
            ..Run::default()
        };
        Launch { slots, trial, look_back }
    }

    pub fn handle(&mut self, event: Event) -> Vec<Action> {
        match event {
            Event::Waited(seconds) => self.wait(seconds),
            Event::Heard(message) => self.hear(message),
            Event::Committed(_) if self.run.failure.is_some() => Vec::new(),
            Event::Committed(Ok(())) => {
                let Some(slot) = self.run.end_trial() else { return Vec::new() };
                self.slots.clear_attempts(&slot);
                vec![Action::Save, Action::Tell(ToDaemon::Kept)]
            }
            Event::Committed(Err(error)) => self.run.kill(format!("cannot save the slots: {error}")),
            Event::Stop => {
                self.is_stopping = true;
                self.run.to_leave.get_or_insert(timers::LEAVING_S);
                vec![Action::Terminate]
            }
        }
    }

    fn wait(&mut self, seconds: u32) -> Vec<Action> {
        let run = &mut self.run;
        let runs_out = |left: &mut Option<u32>| {
            *left = left.map(|left| left.saturating_sub(seconds));
            *left == Some(0)
        };
        if runs_out(&mut run.to_be_steady) {
            self.crashes = 0;
        }
        let reason = if runs_out(&mut run.to_answer) {
            "the daemon hung"
        } else if runs_out(&mut run.to_make_contact) {
            "the daemon found no way to shore"
        } else if runs_out(&mut run.to_be_kept) {
            run.lacking.as_deref().unwrap_or("the trial ran out of time")
        } else if runs_out(&mut run.to_leave) {
            "the daemon would not end"
        } else if runs_out(&mut run.to_look_back) && run.to_leave.is_none() {
            run.to_leave = Some(timers::LEAVING_S);
            return vec![Action::Terminate];
        } else {
            return vec![Action::Tell(ToDaemon::Ping)];
        };
        run.kill(reason.to_owned())
    }

    fn hear(&mut self, message: ToLauncher) -> Vec<Action> {
        let Self { slots, run, .. } = self;
        let is_staying = run.to_leave.is_none() && run.failure.is_none();
        match message {
            ToLauncher::Alive => run.to_answer = Some(timers::SILENCE_S),
            ToLauncher::InContact => run.to_make_contact = None,
            ToLauncher::Lacking(what) => run.lacking = Some(what),
            ToLauncher::Failing(error) => _ = run.failure.get_or_insert(error),
            ToLauncher::Try(trial) if is_staying && run.on_trial.is_none() => {
                run.to_leave = Some(timers::LEAVING_S);
                // Shore has answered this daemon, so whatever a look back left out must prove itself again.
                slots.kept.retain(|slot| !run.left_out.contains(slot));
                if !slots.attempts_on(&trial.slot).is_some_and(|it| it.are_used_up()) {
                    slots.count_trial(&trial.slot);
                    self.next_trial = Some(trial);
                    return vec![Action::Save];
                }
            }
            ToLauncher::LookBack(look_back) if is_staying && run.on_trial.is_none() => {
                run.to_leave = Some(timers::LEAVING_S);
                self.next_look_back = Some(look_back);
            }
            ToLauncher::Keep => {
                if let Some(slot) = run.on_trial.as_ref().filter(|_| is_staying) {
                    slots.keep(slot);
                    run.lacking = Some("cannot save the slots: the disk does not answer".into());
                    return vec![Action::Commit];
                }
            }
            ToLauncher::Forget(slot) => {
                slots.forget(&slot);
                self.next_trial.take_if(|trial| trial.slot == slot);
                run.leave(&slot);
                return vec![Action::Save];
            }
            ToLauncher::Try(_) | ToLauncher::LookBack(_) | ToLauncher::Handover(_) => {}
        }
        Vec::new()
    }

    /// The daemon has ended, or could not be started. `how` is the reason to give if no better one is known.
    pub fn end(&mut self, how: &str) -> Ending {
        let Run { slots, on_trial, left_out, to_leave, failure, .. } = std::mem::take(&mut self.run);
        if to_leave.is_some() || !left_out.is_empty() {
            self.crashes = 0;
            return Ending { failure, is_planned: true, must_save: false, goes_on: !self.is_stopping };
        }
        let reason = failure.unwrap_or_else(|| how.to_owned());
        if let Some(slot) = &on_trial {
            self.slots.count_failure(slot, &reason);
        } else if let Some(least_proven) = slots.first() {
            self.crashes = (self.crashes + 1) % MOST_CRASHES;
            if self.crashes == 0 {
                // This is not saved until some daemon works, because the fault may be the boat's, and pass.
                self.slots.count_failure(least_proven, &reason);
            }
        }
        Ending {
            failure: Some(reason),
            is_planned: on_trial.is_some(),
            must_save: on_trial.is_some(),
            goes_on: !slots.is_empty(),
        }
    }
}

impl Run {
    fn kill(&mut self, reason: String) -> Vec<Action> {
        self.failure.get_or_insert(reason);
        vec![Action::Kill]
    }

    fn end_trial(&mut self) -> Option<Slot> {
        (self.to_make_contact, self.to_be_kept, self.lacking) = (None, None, None);
        self.on_trial.take()
    }

    /// Has the run end soon, if it uses this slot.
    fn leave(&mut self, slot: &Slot) {
        if self.slots.contains(slot) {
            self.to_leave.get_or_insert(timers::LEAVING_S);
            self.end_trial();
        }
    }
}
