//! Stories in which every ingredient is drawn by itself. The frequencies are an earlier study's guesses.

use std::ops::Range;

use rand::RngExt;

use super::story::{ALWAYS, Harm, Lie, Onset, PowerCuts, Scores, Squall, Storm, Story, Who};
use crate::seed::Dice;

pub fn story(boats: usize, is_sick: bool, dice: &mut Dice) -> Story {
    let mut story = Story::calm("good", boats);
    if dice.random_bool(0.1) {
        story.stages = vec![100.0];
    }
    story.scores = scores(story.scores, dice);
    story.unevenness = sometimes(0.5, 0.0..0.25, dice);
    // Usual weather leaves room for lucky spells.
    story.storms.push(Storm::sudden(ALWAYS, 0.05));
    for _ in 0..dice.random_range(0..=4) {
        story.storms.push(storm(dice));
    }
    add_troubles(&mut story, dice);
    story.check_s = sometimes(0.3, 10.0..150.0, dice);
    story.release.squall = dice.random_bool(0.5).then(|| squall(dice));
    if dice.random_bool(0.2) {
        let lie = match (is_sick, dice.random_bool(0.5)) {
            (true, _) => Lie::Flatter,
            (false, true) => Lie::Ambush,
            (false, false) => Lie::SlanderFrom(dice.random_range(-600..1200)),
        };
        story.liars = (Who::Scattered(share(boats, 0.001..0.01, dice)), lie);
    }
    if is_sick {
        sicken(&mut story, dice);
    } else {
        story.release.harm = Harm::LowersScore(sometimes(0.5, -0.03..0.005, dice));
        story.release.harmed = Who::All;
    }
    story
}

fn scores(calm: Scores, dice: &mut Dice) -> Scores {
    Scores {
        noise: dice.random_range(0.005..0.02),
        has_heavy_tails: dice.random_bool(0.3),
        wander: sometimes(0.5, 0.0..0.008, dice),
        wander_s: log_uniform(60.0..600.0, dice),
        spread: sometimes(0.5, 0.0..0.2, dice),
        memory_s: sometimes(0.2, 10.0..60.0, dice),
        cold_s: if dice.random_bool(0.2) { 10 * dice.random_range(1..=3) } else { 0 },
        failures: sometimes(0.2, 0.0..0.02, dice),
        history_s: 3900,
        ..calm
    }
}

pub fn storm(dice: &mut Dice) -> Storm {
    let is_lucky = dice.random_bool(0.2);
    Storm {
        during: spell(-1800..2400, 60.0..3600.0, dice),
        depth: dice.random_range(if is_lucky { -0.1..-0.03 } else { 0.03..0.25 }),
        ramp_s: sometimes(0.5, 0.0..300.0, dice),
        crossing_s: sometimes(0.5, 0.0..600.0, dice),
        radius: dice.random_bool(0.5).then(|| dice.random_range(0.1..0.5)),
        over: Who::All,
    }
}

fn squall(dice: &mut Dice) -> Squall {
    Squall {
        after_s: dice.random_range(30..150),
        lasts_s: log_uniform(60.0..3600.0, dice) as i32,
        depth: dice.random_range(0.03..0.25),
        ramp_s: sometimes(0.5, 0.0..100.0, dice),
    }
}

/// Power cuts, islands that are cut off, and a shore that is.
fn add_troubles(story: &mut Story, dice: &mut Dice) {
    if dice.random_bool(0.2) {
        story.power_cuts = Some(PowerCuts { every_s: log_uniform(600.0..14400.0, dice), during: ALWAYS });
        story.boot_s = sometimes(0.5, 0.0..120.0, dice) as i32;
    }
    for _ in 0..dice.random_range(0..=2) {
        let island = Who::Island(share(story.boats, 0.02..0.3, dice));
        story.outages.push((island, spell(-300..1200, 300.0..2400.0, dice)));
    }
    if dice.random_bool(0.1) {
        story.outages.push((Who::All, spell(10..1200, 120.0..1800.0, dice)));
    }
}

fn sicken(story: &mut Story, dice: &mut Dice) {
    let (kind, harm) = match dice.random_range(0..100) {
        0..85 => return lower_the_score(story, dice),
        85..91 => ("crashes", Harm::CrashesAfter(log_uniform(15.0..600.0, dice) as i32)),
        91..94 => ("kills", Harm::KillsAfter(dice.random_range(10..600))),
        94..97 => ("fails", Harm::DoesNotLoad),
        _ => ("fails", Harm::FailsHealth(dice.random_range(0.3..1.0))),
    };
    story.release.kind = kind;
    story.sicken(harm, Who::All);
}

/// Who sickens is drawn apart from when.
fn lower_the_score(story: &mut Story, dice: &mut Dice) {
    let (when, onset) = match dice.random_range(0..17) {
        0..12 => ("all at once", Onset::AtOnce),
        12 => ("late by age", Onset::AtAge(dice.random_range(120..1800))),
        13 => ("late by age", Onset::AtUptime(dice.random_range(120..1800))),
        14..16 => ("late by clock", Onset::AtTime(dice.random_range(300..2400))),
        _ => ("creeping", Onset::Creeping(dice.random_range(120..1200))),
    };
    let at_once_or_late = |at_once, late| if matches!(onset, Onset::AtOnce) { at_once } else { late };
    let boats = story.boats;
    let (kind, harmed) = match dice.random_range(0..17) {
        0..13 => (when, Who::All),
        13..15 => {
            (at_once_or_late("scattered", "scattered, late"), Who::Scattered(share(boats, 0.1..0.5, dice)))
        }
        _ => (at_once_or_late("island", "island, late"), Who::Island(share(boats, 0.03..0.3, dice))),
    };
    story.release.kind = kind;
    story.release.onset = onset;
    story.sicken(Harm::LowersScore(log_uniform(0.04..0.4, dice)), harmed);
}

/// A value in the range with this probability, and otherwise zero.
fn sometimes(probability: f64, range: Range<f64>, dice: &mut Dice) -> f64 {
    if dice.random_bool(probability) { dice.random_range(range) } else { 0.0 }
}

pub fn log_uniform(range: Range<f64>, dice: &mut Dice) -> f64 {
    dice.random_range(range.start.ln()..range.end.ln()).exp()
}

pub fn spell(begins: Range<i32>, lasts: Range<f64>, dice: &mut Dice) -> Range<i32> {
    let start = dice.random_range(begins);
    start..start + log_uniform(lasts, dice) as i32
}

pub fn share(boats: usize, shares: Range<f64>, dice: &mut Dice) -> usize {
    (log_uniform(shares, dice) * boats as f64).ceil() as usize
}
