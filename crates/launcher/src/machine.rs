//! Every decision of the launcher, with no I/O and no clock.
//!
//! - Only a slot that has just been verified is started.
//! - A trial is one run of the daemon, and only the daemon before it can ask for it. However it ends, even by a power
//!   cut, the next run is on slots that are kept.
//! - Kept slots that keep failing are left one at a time, the most recently kept first. Each start is counted on the
//!   disk beforehand, since a slot may take the computer down. They are taken back if the packaged program fails too, and
//!   from time to time while shore is silent.
//! - A look back is one run too. It changes nothing, unless its daemon reaches shore and so asks for a trial.
//! - When the packaged program fails on the boat's own config, the launcher ends, and systemd starts it afresh.

use crate::{
    Kind, Slot, Slots,
    protocol::{CANNOT_SAVE, Launch, LookBack, ToDaemon, ToLauncher, Trial},
    timers,
};

/// A kept slot is left after this many failed runs in a row, each shorter than [`timers::STEADY_S`], or after twice as many
/// that took the launcher with them.
pub const MOST_CRASHES: u8 = 3;
const MOST_STRIKES: u8 = 2 * MOST_CRASHES;

/// Call [`begin`](Self::begin), save the slots, and start the daemon that it names. Pass each event to [`handle`](Self::handle) while that
/// daemon runs, and then call [`end`](Self::end).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Machine {
    slots: Slots,
    run: Run,
    next_trial: Option<Trial>,
    next_look_back: Option<LookBack>,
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
    to_take_back: Option<u32>,
    to_restart: Option<u32>,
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
    /// What could not be read or verified when this run began has been now, so a new run would do better.
    Recovered,
    /// The slots have been read, which they could not be when the launcher started.
    Recalled(Slots),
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
    pub fn new(mut slots: Slots) -> Self {
        if let Some(least_proven) = slots.kept.first().cloned().filter(|_| slots.strikes >= MOST_STRIKES) {
            slots.set_aside(&least_proven, "the boat kept restarting");
        }
        slots.draw_on_reserve();
        Self { slots, ..Self::default() }
    }

    pub fn slots(&self) -> &Slots {
        &self.slots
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
        let is_plain = trial.is_none() && look_back.is_none();
        self.slots.strikes = self.slots.strikes.saturating_add((is_plain && !slots.is_empty()).into());
        let patience_s = timers::SET_ASIDE_S.saturating_mul(4_u32.saturating_pow(self.slots.returns.into()));
        self.run = Run {
            to_take_back: (is_plain && !self.slots.set_aside.is_empty())
                .then_some(patience_s.min(timers::LONGEST_SET_ASIDE_S)),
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
                let Some(_) = self.run.end_trial() else { return Vec::new() };
                self.slots.strikes = 1;
                vec![Action::Save, Action::Tell(ToDaemon::Kept)]
            }
            Event::Committed(Err(error)) => self.run.kill(format!("{CANNOT_SAVE}: {error}")),
            Event::Recovered => self.run.restart(),
            // Once shore has answered and a trial is counted, the boat earns its slots anew.
            Event::Recalled(_) if self.slots != Slots::default() => Vec::new(),
            Event::Recalled(slots) => {
                self.slots = Self::new(slots).slots;
                self.run.restart()
            }
            Event::Stop => {
                self.is_stopping = true;
                self.run.to_leave.get_or_insert(timers::LEAVING_S);
                vec![Action::Terminate]
            }
        }
    }

    fn wait(&mut self, seconds: u32) -> Vec<Action> {
        let run = &mut self.run;
        let runs_out = |left: &mut _| runs_out(left, seconds);
        let before = self.slots.clone();
        if runs_out(&mut run.to_be_steady) && run.on_trial.is_none() {
            run.slots
                .iter()
                .filter(|it| self.next_trial.as_ref().is_none_or(|next| next.slot != **it))
                .for_each(|slot| self.slots.clear_attempts(slot));
            self.slots.strikes = 0;
            if run.to_take_back.is_none() && self.slots.set_aside.is_empty() {
                self.slots.returns = 0;
            }
        }
        let mut actions = Vec::new();
        if runs_out(&mut run.to_take_back) && !self.slots.set_aside.is_empty() {
            self.slots.take_back();
            self.slots.returns = self.slots.returns.saturating_add(1);
            actions = run.restart();
        }
        if runs_out(&mut run.to_restart) {
            actions.extend(run.restart());
        }
        actions.extend((self.slots != before).then_some(Action::Save));
        actions.extend(run.wait(seconds));
        actions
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
                // Shore has answered this daemon, so whatever was left out or set aside must prove itself again.
                slots.kept.retain(|slot| !run.left_out.contains(slot));
                slots.set_aside.clear();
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
                    run.lacking = Some(format!("{CANNOT_SAVE}: the disk does not answer"));
                    return vec![Action::Commit];
                }
            }
            ToLauncher::Forget(slot) => {
                // The daemon still controls its detectors with the commands of a config that is set aside.
                if slot.kind == Kind::Config && slots.set_aside.contains(&slot) {
                    run.to_restart.get_or_insert(timers::RESTART_S);
                }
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
        let Run { slots, on_trial, left_out, to_leave, to_be_steady, failure, .. } =
            std::mem::take(&mut self.run);
        if to_leave.is_some() || !left_out.is_empty() {
            let must_save = std::mem::take(&mut self.slots.strikes) > 0;
            return Ending { failure, is_planned: true, must_save, goes_on: !self.is_stopping };
        }
        let must_save = !slots.is_empty() || !self.slots.set_aside.is_empty();
        let reason = failure.unwrap_or_else(|| how.to_owned());
        if let Some(slot) = &on_trial {
            self.slots.count_failure(slot, &reason);
        } else if let Some(least_proven) = slots.first() {
            self.slots.strikes = self.slots.strikes.saturating_add(1);
            if self.slots.strikes >= MOST_STRIKES {
                self.slots.set_aside(least_proven, &reason);
            }
        } else if to_be_steady != Some(0) {
            // The packaged program fails too, so the fault is the boat's.
            self.slots.set_aside.clone().iter().for_each(|slot| self.slots.clear_attempts(slot));
            self.slots.take_back();
        }
        Ending {
            failure: Some(reason),
            is_planned: on_trial.is_some(),
            must_save,
            goes_on: !slots.is_empty(),
        }
    }
}

/// Counts a time down, and returns whether none is left.
fn runs_out(left: &mut Option<u32>, seconds: u32) -> bool {
    *left = left.map(|left| left.saturating_sub(seconds));
    *left == Some(0)
}

impl Run {
    fn wait(&mut self, seconds: u32) -> Vec<Action> {
        let runs_out = |left: &mut _| runs_out(left, seconds);
        let reason = if runs_out(&mut self.to_answer) {
            "the daemon hung"
        } else if runs_out(&mut self.to_make_contact) {
            "the daemon found no way to shore"
        } else if runs_out(&mut self.to_be_kept) {
            self.lacking.as_deref().unwrap_or("the trial ran out of time")
        } else if runs_out(&mut self.to_leave) {
            "the daemon would not end"
        } else if runs_out(&mut self.to_look_back) && self.to_leave.is_none() {
            self.to_leave = Some(timers::LEAVING_S);
            return vec![Action::Terminate];
        } else {
            return vec![Action::Tell(ToDaemon::Ping)];
        };
        self.kill(reason.to_owned())
    }

    /// Asks the daemon to end, unless its run will soon end anyway.
    fn restart(&mut self) -> Vec<Action> {
        if self.on_trial.is_some()
            || self.to_look_back.is_some()
            || self.to_leave.is_some()
            || self.failure.is_some()
        {
            return Vec::new();
        }
        self.to_leave = Some(timers::LEAVING_S);
        vec![Action::Terminate]
    }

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
