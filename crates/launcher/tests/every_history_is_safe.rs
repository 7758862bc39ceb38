//! Visits every state that the launcher can reach between runs, with three releases of the program and two of the config.
//!
//! From each state it plays every way in which a run can go, under every outcome of verification. It cuts the power after
//! each event, and then tries each content that the disk could have, since any write that was not awaited may be lost.

use std::collections::HashSet;

use driftnet_launcher::{
    Kind, Slot, Slots,
    machine::{Action, Event, MOST_CRASHES, Machine},
    protocol::{Launch, LookBack, ToDaemon, ToLauncher, Trial},
    timers::STEADY_S,
};
use rayon::prelude::*;

fn releases() -> Vec<Slot> {
    let of = |kind| move |name: &str| Slot { kind, name: name.into() };
    ["p2", "p3", "p4"].map(of(Kind::Program)).into_iter().chain(["c2", "c3"].map(of(Kind::Config))).collect()
}

/// The machine between two runs, and the trial that the last run asked for.
type State = (Machine, Option<Slot>);

/// See [`identity`].
type Identity = (Slots, Launch);

/// What can happen in a run before its daemon ends. A crash is any of these, cut short.
fn stories() -> Vec<Vec<Event>> {
    let keep = |result| vec![Event::Heard(ToLauncher::Keep), Event::Committed(result)];
    let steady = (0..STEADY_S / 5).flat_map(|_| [Event::Heard(ToLauncher::Alive), Event::Waited(5)]);
    let mut stories = vec![keep(Ok(())), keep(Err(String::new())), steady.collect()];
    let look_back =
        |without| vec![Event::Heard(ToLauncher::LookBack(LookBack { without, limit_s: STEADY_S }))];
    stories.push(look_back(releases()));
    for slot in releases() {
        stories.push(look_back(vec![slot.clone()]));
        stories.push(vec![Event::Heard(ToLauncher::Forget(slot.clone()))]);
        stories.push(vec![Event::Heard(ToLauncher::Try(Trial { slot, contact_s: 15, limit_s: 90 }))]);
    }
    stories
}

/// Every way in which the next run can begin. Bit N of `answers` says whether the Nth verification fails.
fn beginnings((machine, asked): &State) -> Vec<(Machine, Launch)> {
    let begin = |answers: u32| {
        let (mut begun, mut passed, mut bit) = (machine.clone(), Vec::new(), 0);
        let launch = begun.begin(|slot| {
            bit += 1;
            (answers >> (bit - 1) & 1 == 0).then(|| passed.push(slot.clone())).ok_or(String::new())
        });
        assert_eq!(launch.slots, passed, "exactly what was verified is started");
        assert!(
            matches!(&launch.slots[..], [] | [_]) || matches!(&launch.slots[..], [a, b] if a.kind != b.kind)
        );
        let on_trial = launch.trial.as_ref().map(|trial| &trial.slot);
        assert!(on_trial.is_none() || on_trial == asked.as_ref(), "only the last run can ask for a trial");
        assert!(launch.slots.iter().all(|it| Some(it) == on_trial || machine.slots().kept.contains(it)));
        (begun, launch)
    };
    let mut seen = HashSet::new();
    (0..2 << machine.slots().kept.len()).map(begin).filter(|it| seen.insert(it.clone())).collect()
}

/// Plays a story, and gives each state that a crash or a power cut can then lead to.
fn play(mut machine: Machine, launch: &Launch, story: &[Event], reach: &mut impl FnMut(State)) {
    let (before, on_trial) = (machine.slots().kept.clone(), launch.trial.as_ref().map(|trial| &trial.slot));
    let (mut asked, mut is_proven, mut is_kept) = (None, false, false);
    for event in story {
        let actions = machine.handle(event.clone());
        is_proven |= matches!(event, Event::Heard(ToLauncher::Keep));
        is_kept |= actions.contains(&Action::Tell(ToDaemon::Kept));
        let Slots { kept, .. } = machine.slots();
        assert!(kept.iter().all(|it| before.contains(it) || is_proven && Some(it) == on_trial));
        assert!(
            [Kind::Program, Kind::Config].iter().all(|&kind| kept
                .iter()
                .filter(|it| it.kind == kind)
                .count()
                <= 2)
        );
        match event {
            Event::Heard(ToLauncher::Try(trial)) if !actions.is_empty() => asked = Some(trial.slot.clone()),
            Event::Heard(ToLauncher::Forget(slot)) => assert!(!kept.contains(slot)),
            Event::Committed(result) => assert_eq!(is_kept, result.is_ok() && on_trial.is_some()),
            _ => {}
        }
        if let Some(slot) = on_trial.filter(|_| is_proven) {
            let fallback = before.iter().find(|it| it.kind == slot.kind && *it != slot);
            assert!(kept[0] == *slot && fallback.is_none_or(|it| kept.contains(it)));
        }
        if actions.contains(&Action::Save) || actions.contains(&Action::Commit) {
            reach((Machine::new(machine.slots().clone()), None));
        }

        let mut ended = machine.clone();
        let ending = ended.end("");
        assert!(
            ending.goes_on || launch.slots.is_empty(),
            "the launcher ends only with the packaged program"
        );
        if let Some(slot) = on_trial.filter(|_| ending.failure.is_some()) {
            assert_eq!(ended.slots().kept.contains(slot), is_kept);
        }
        if launch.look_back.is_some()
            && !matches!(event, Event::Heard(ToLauncher::Try(_) | ToLauncher::Forget(_)))
        {
            assert!(ending.goes_on && ended.slots().kept == before, "a look back alone changes nothing");
        }
        if ending.goes_on {
            reach((ended, asked.clone()));
        }
    }
}

fn assert_falls_back_to_the_package(mut machine: Machine) {
    let Slots { kept, in_reserve, .. } = machine.slots();
    let most_runs = 2 + (kept.len() + in_reserve.len()) * usize::from(MOST_CRASHES);
    let is_packaged = |_| {
        let launch = machine.begin(|_| Ok(()));
        machine.end("");
        launch.slots.is_empty()
    };
    assert!((0..most_runs).any(is_packaged));
}

/// Checks one state, and returns those that it leads to and that have not been `seen`.
fn visit(state: &State, stories: &[Vec<Event>], seen: &HashSet<Identity>) -> Vec<(Identity, State)> {
    assert_falls_back_to_the_package(state.0.clone());
    let (mut found, mut names) = (Vec::new(), HashSet::new());
    let mut reach = |state: State| {
        let name = identity(&state);
        if !seen.contains(&name) && names.insert(name.clone()) {
            found.push((name, state));
        }
    };
    for (machine, launch) in beginnings(state) {
        stories.iter().for_each(|story| play(machine.clone(), &launch, story, &mut reach));
    }
    found
}

#[test]
fn every_history_is_safe() {
    /// So many states are visited side by side.
    const BATCH: usize = 2048;
    let (stories, mut seen, mut queue) = (stories(), HashSet::new(), vec![State::default()]);
    while !queue.is_empty() {
        let batch = queue.split_off(queue.len().saturating_sub(BATCH));
        let found: Vec<_> = batch.par_iter().map(|state| visit(state, &stories, &seen)).collect();
        queue.extend(found.into_iter().flatten().filter_map(|(it, state)| seen.insert(it).then_some(state)));
    }
    println!("{} states", seen.len());
    assert!(
        seen.iter()
            .any(|(slots, ..)| slots.kept.len() == 4 && slots.attempts.iter().any(|it| it.are_used_up()))
    );
}

/// States that differ only in the wording of reasons, or in the order of the attempts, count as one.
fn identity((machine, _): &State) -> Identity {
    let mut slots = machine.slots().clone();
    slots.attempts.iter_mut().for_each(|attempts| attempts.reason.clear());
    slots.attempts.sort_by_key(|attempts| attempts.slot.kind);
    (slots, machine.clone().begin(|_| Ok(())))
}
