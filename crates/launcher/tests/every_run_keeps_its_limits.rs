//! Visits every state of one run, with events in any order and any number, and checks the times against a stopwatch.

use std::collections::HashSet;

use driftnet_launcher::{
    Kind, Slot, Slots,
    machine::{Action, Event, Machine},
    protocol::{LookBack, ToDaemon, ToLauncher, Trial},
    timers::{LEAVING_S, SET_ASIDE_S, SILENCE_S, START_S, STEADY_S},
};

const STEP_S: u32 = 5;
const CONTACT_S: u32 = 15;
const LIMIT_S: u32 = 40;

fn program(name: &str) -> Slot {
    Slot { kind: Kind::Program, name: name.into() }
}

fn ask(name: &str) -> Event {
    Event::Heard(ToLauncher::Try(Trial { slot: program(name), contact_s: CONTACT_S, limit_s: LIMIT_S }))
}

/// A daemon on the kept slot asks for a trial and ends. Returns whether the next run is that trial.
fn begin_trial(machine: &mut Machine) -> bool {
    machine.begin(|_| Ok(()));
    machine.handle(ask("new"));
    machine.end("");
    machine.begin(|_| Ok(())).trial.is_some()
}

fn on_a_kept_slot() -> Machine {
    Machine::new(Slots { kept: vec![program("old")], ..Slots::default() })
}

/// The seconds since each thing became owed by the daemon, and the most that it may take.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Stopwatch {
    answer: Option<(u32, u32)>,
    contact: Option<(u32, u32)>,
    proof: Option<(u32, u32)>,
    exit: Option<(u32, u32)>,
    /// The seconds that are left of a look back.
    look_back_s: Option<u32>,
    is_committing: bool,
    is_stopping: bool,
}

impl Stopwatch {
    /// Returns whether the daemon must now be killed.
    fn follow(&mut self, event: &Event, actions: &[Action], running: &Slot) -> bool {
        let is_leaving = match event {
            Event::Heard(ToLauncher::Try(_)) => actions.contains(&Action::Save),
            Event::Heard(ToLauncher::Forget(slot)) => slot == running,
            event => matches!(event, Event::Stop),
        };
        if let (Event::Waited(_), [Action::Terminate]) = (event, actions) {
            assert_eq!(
                (self.look_back_s.take(), self.exit),
                (Some(STEP_S), None),
                "a look back ends on time"
            );
            let is_late = self.follow(event, &[], running);
            self.exit = Some((0, LEAVING_S));
            return is_late;
        }
        self.exit = self.exit.or(is_leaving.then_some((0, LEAVING_S)));
        self.is_committing |= actions.contains(&Action::Commit);
        if actions.contains(&Action::Tell(ToDaemon::Kept)) {
            assert!(matches!(event, Event::Committed(Ok(()))) && self.proof.is_some());
            (self.contact, self.proof) = (None, None);
        }
        match event {
            Event::Heard(ToLauncher::Alive) => self.answer = Some((0, SILENCE_S)),
            Event::Heard(ToLauncher::InContact) => self.contact = None,
            Event::Heard(ToLauncher::Forget(_)) if is_leaving => (self.contact, self.proof) = (None, None),
            Event::Heard(ToLauncher::Try(_)) => {
                assert!(!is_leaving || self.proof.is_none(), "one trial at a time")
            }
            Event::Stop => self.is_stopping = true,
            Event::Waited(seconds) => {
                self.look_back_s =
                    self.look_back_s.filter(|_| self.exit.is_none()).map(|left| left - seconds);
                let owed = [&mut self.answer, &mut self.contact, &mut self.proof, &mut self.exit];
                return owed.into_iter().flatten().any(|(gone, limit)| {
                    *gone += seconds;
                    gone >= limit
                });
            }
            _ => {}
        }
        false
    }
}

fn explore(machine: Machine, watch: Stopwatch, running: Slot) {
    use ToLauncher::*;
    let said = [Alive, InContact, Keep, Lacking("x".into()), Failing("y".into())];
    let said = said.into_iter().chain(["old", "new", "newer"].map(|name| Forget(program(name))));
    let others = [Event::Waited(STEP_S), Event::Stop, Event::Committed(Ok(())), ask("newer")];
    let events: Vec<_> = said.map(Event::Heard).chain(others).collect();

    let (mut seen, mut queue) = (HashSet::new(), vec![(machine, watch)]);
    while let Some(state) = queue.pop() {
        for event in events.iter().filter(|it| state.1.is_committing || !matches!(it, Event::Committed(_))) {
            let (mut machine, mut watch) = state.clone();
            let actions = machine.handle(event.clone());
            let is_late = watch.follow(event, &actions, &running);
            assert_eq!(actions.contains(&Action::Kill), is_late, "{event:?} in {:?}", state.0);

            let mut ended = machine.clone();
            assert_eq!(ended.end("").goes_on, !watch.is_stopping);
            let is_unproven = watch.proof.is_some() && !watch.is_committing;
            assert!(!(is_unproven && ended.begin(|_| Ok(())).slots.contains(&running)));
            if !is_late && seen.insert((machine.clone(), watch.clone())) {
                queue.push((machine, watch));
            }
        }
    }
    println!("{} states", seen.len());
}

#[test]
fn on_trial() {
    let mut machine = on_a_kept_slot();
    assert!(begin_trial(&mut machine));
    let [answer, contact, proof] = [SILENCE_S, CONTACT_S, LIMIT_S].map(|limit| Some((0, limit)));
    explore(machine, Stopwatch { answer, contact, proof, ..Stopwatch::default() }, program("new"));
}

#[test]
fn on_a_slot_that_is_kept() {
    let mut machine = on_a_kept_slot();
    machine.begin(|_| Ok(()));
    explore(machine, Stopwatch { answer: Some((0, START_S)), ..Stopwatch::default() }, program("old"));
}

#[test]
fn in_a_look_back() {
    let mut machine = Machine::new(Slots { kept: vec![program("new"), program("old")], ..Slots::default() });
    machine.begin(|_| Ok(()));
    let look_back = LookBack { without: vec![program("new")], limit_s: LIMIT_S };
    machine.handle(Event::Heard(ToLauncher::LookBack(look_back)));
    machine.end("");
    assert_eq!(machine.begin(|_| Ok(())).slots, [program("old")]);
    let watch = Stopwatch { answer: Some((0, START_S)), look_back_s: Some(LIMIT_S), ..Stopwatch::default() };
    explore(machine, watch, program("old"));
}

#[test]
fn a_slot_gets_three_trials_that_fail_or_six_that_lose_their_power() {
    let count_trials = |end: fn(&mut Machine)| {
        let mut machine = on_a_kept_slot();
        (0..100).take_while(|_| begin_trial(&mut machine).then(|| end(&mut machine)).is_some()).count()
    };
    assert_eq!(count_trials(|machine| _ = machine.end("it crashed")), 3);
    assert_eq!(count_trials(|machine| *machine = Machine::new(machine.slots().clone())), 6);
}

/// Returns how long the daemon ran before it was asked to end, if that was within `seconds`.
fn run_for(machine: &mut Machine, seconds: u32) -> Option<u32> {
    (1..=seconds).find(|_| {
        machine.handle(Event::Heard(ToLauncher::Alive));
        machine.handle(Event::Waited(1)).contains(&Action::Terminate)
    })
}

/// Cuts the power after each run of `seconds`, and returns how many of up to 20 starts were on a slot.
fn count_starts(machine: &mut Machine, seconds: u32) -> usize {
    let start = |_: &_| {
        *machine = Machine::new(machine.slots().clone());
        !machine.begin(|_| Ok(())).slots.is_empty() && run_for(machine, seconds).is_none()
    };
    (0..20).take_while(start).count()
}

#[test]
fn a_kept_slot_that_takes_the_computer_down_is_left_and_tried_again_ever_more_seldom() {
    assert_eq!(count_starts(&mut on_a_kept_slot(), STEADY_S), 20);
    let mut machine = on_a_kept_slot();
    for wait_s in [SET_ASIDE_S, 4 * SET_ASIDE_S, 16 * SET_ASIDE_S] {
        assert_eq!(count_starts(&mut machine, 2), 6);
        assert_eq!(run_for(&mut machine, u32::MAX), Some(wait_s));
    }
}

#[test]
fn kept_slots_are_not_blamed_if_the_packaged_program_fails_too() {
    let mut machine = on_a_kept_slot();
    while (machine.begin(|_| Ok(())), machine.end("it crashed")).1.goes_on {}
    assert_eq!(machine.slots(), on_a_kept_slot().slots());
}

#[test]
fn a_slot_that_crashes_soon_after_each_trial_gets_three() {
    let mut machine = on_a_kept_slot();
    let pass_and_crash = |machine: &mut Machine| {
        machine.handle(Event::Heard(ToLauncher::Keep));
        machine.handle(Event::Committed(Ok(())));
        machine.end("it crashed");
        while machine.slots().kept.contains(&program("new")) {
            machine.begin(|_| Ok(()));
            machine.end("it crashed");
        }
    };
    let trials =
        (0..100).take_while(|_| begin_trial(&mut machine).then(|| pass_and_crash(&mut machine)).is_some());
    assert_eq!(trials.count(), 3);
}
