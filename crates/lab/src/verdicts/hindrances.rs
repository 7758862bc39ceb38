//! What puts hours between a stage and the switch, and the accidents that befall boats meanwhile.

use rand::RngExt;

use super::{
    random::{log_uniform, share, spell},
    story::{Absence, Harm, Onset, Orders, Release, Story, Who},
};
use crate::seed::Dice;

/// A story goes on for this much longer, so that every hindrance ends in time for the rollout.
const LONGEST_S: i32 = 3600;

/// Adds each ingredient by itself. One set of them falls on the first release, and one on each hour of the later ones.
pub fn add(story: &mut Story, dice: &mut Dice) {
    story.hindered_s = 2 * LONGEST_S;
    for hour in 0..=story.later.len() as i32 {
        let (start, is_first) = (hour * LONGEST_S, hour == 0);
        let some_boats = |boats: usize, dice: &mut Dice| match is_first {
            true => Who::Canaries(share(boats, 0.01..1.0, dice)),
            false => Who::Scattered(share(boats, 0.05..0.9, dice)),
        };
        let lasts = 600.0..LONGEST_S.into();
        if dice.random_bool(0.3) {
            story.delivery_pauses.push(spell(start - 60..start, lasts.clone(), dice));
        }
        if dice.random_bool(0.3) {
            story.switch_pauses.push(spell(start..start + 60, lasts.clone(), dice));
        }
        if dice.random_bool(0.3) {
            let held = some_boats(story.boats, dice);
            story.absences.push((held, Absence::Held, spell(start + 1..start + 20, lasts.clone(), dice)));
        }
        if dice.random_bool(0.3) {
            let away = some_boats(story.boats, dice);
            story.outages.push((away, spell(start + 240..start + 900, lasts, dice)));
        }
    }
    if dice.random_bool(0.3) {
        story.power_cycles = (0..dice.random_range(1..=4)).map(|_| 10 * dice.random_range(25..90)).collect();
    }
    std::iter::once(&mut story.release).chain(&mut story.later).for_each(|it| worsen(it, dice));
    if !story.later.is_empty() && dice.random_bool(0.3) {
        let orders = Orders { is_trial: true, pins: 1, waits_s: 60, ..Orders::default() };
        let trials = vec![Release { kind: "good", orders, ..Release::default() }; dice.random_range(1..=10)];
        story.later.extend(trials);
    }
}

/// Some sick releases kill their boats as they load, and some begin to crash them only once the next may be staged.
fn worsen(release: &mut Release, dice: &mut Dice) {
    let (kind, harm, onset) = match dice.random_range(0..10) {
        _ if !release.is_sick => return,
        0 | 1 => ("kills as it loads", Harm::KillsAfter(0), Onset::AtOnce),
        2 => {
            let harm = Harm::CrashesAfter(log_uniform(15.0..200.0, dice) as i32);
            ("crashes, late", harm, Onset::AtAge(dice.random_range(600..2400)))
        }
        _ => return,
    };
    *release = Release { kind, harm, onset, harmed: Who::All, lowers_second_metric: false, ..*release };
}
