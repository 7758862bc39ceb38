//! Stories with one or two ingredients each, which show what the verdict can and cannot do.

use std::ops::Range;

use driftnet_verdict::cohort_size;
use rand::RngExt;

use super::story::{
    ALWAYS,
    Harm::{CrashesAfter, DoesNotLoad, FailsHealth, KillsAfter, LowersScore},
    Lie::{Ambush, Flatter, SlanderFrom},
    NEVER, Onset, PowerCuts, Relay, Storm, Story,
    Who::{self, All, Canaries, Island, NotCanaries, Scattered},
};
use crate::seed::Dice;

/// A name, the sizes of fleet to play it with, and how it differs from a good release in fair weather.
pub type Named = (&'static str, &'static [usize], fn(&mut Story, &mut Dice));

pub fn all() -> impl Iterator<Item = &'static Named> {
    [WEATHER, TROUBLES, CAPTURES, FALLS, FALLS_IN_WEATHER, FAULTS].into_iter().flatten()
}

const WEATHER: &[Named] = &[
    ("Good", &[900, 100, 30, 12, 3], |_, _| {}),
    ("Good; it costs 0.01", &[900], |it, _| (it.release.harm, it.release.harmed) = (LowersScore(0.01), All)),
    ("Good; boats differ by 0.2, and the noise is doubled", &[900], |it, _| {
        it.scores.spread = 0.2;
        it.scores.noise = 0.04;
    }),
    ("Good; the canaries always score 0.07 more", &[30, 12], |it, _| it.scores.canaries_lead = 0.07),
    ("Good; its first three scores are low", &[900, 12], |it, _| it.scores.cold_s = 30),
    ("Good; a score every two minutes", &[100], |it, _| seldom_sampled(it)),
    ("Good; a storm everywhere", &[900, 100, 30, 12, 3], |it, dice| squall(it, 0..1100, 0.15, dice)),
    ("Good; a storm over a region", &[900], |it, dice| {
        squall(it, 0..780, 0.15, dice);
        it.storms[0].radius = Some(0.2);
    }),
    ("Good; a storm after the rollout", &[900, 30], |it, dice| squall(it, 2000..3000, 0.15, dice)),
    ("Good; a storm at signing returns in the last soak", &[900, 30], |it, dice| storm_returns(it, dice)),
    ("Good; a storm at signing returns over boats that differ", &[12], |it, dice| {
        it.scores.spread = 0.2;
        storm_returns(it, dice);
    }),
    ("Good; straight to 100%, and a storm", &[900, 30], |it, dice| {
        it.stages = vec![100.0];
        squall(it, 0..400, 0.15, dice);
    }),
    ("Good; scores are higher for 40 s of the first soak", &[100], |it, _| luck(it, 300..340)),
    ("Good; scores are higher for ten minutes", &[900, 100], |it, _| luck(it, 20..620)),
    ("Good; a rise of 0.05, and scores are higher as the canaries switch", &[30], |it, _| {
        (it.release.harm, it.release.harmed) = (LowersScore(-0.05), All);
        luck(it, 20..200);
    }),
];

const TROUBLES: &[Named] = &[
    ("Good; 2% of health commands fail", &[900, 12], |it, _| it.scores.failures = 0.02),
    ("Good; each boat loses power once an hour", &[900, 12], |it, _| power_cuts(it, 3600.0)),
    ("Good; a tenth of the fleet reboots each minute", &[900, 100], |it, _| power_cuts(it, 600.0)),
    ("Good; a storm, and each boat loses power every 10 minutes", &[100, 30, 12], |it, dice| {
        power_cuts(it, 600.0);
        squall(it, 0..1500, 0.15, dice);
    }),
    ("Good; later, the canaries restart with slow detectors", &[900, 12], |it, _| {
        it.restarts = (Canaries(usize::MAX), vec![1500]);
        it.boot_s = 120;
    }),
    ("Good; later, a newer release's canaries revert to it and recover slowly", &[900, 12], |it, _| {
        let canaries = Scattered(cohort_size(it.boats, it.stages[0]));
        it.storms.push(Storm { ramp_s: 100.0, over: canaries, ..Storm::sudden(1460..1760, 0.45) });
    }),
    ("Good; one canary is cut off", &[100, 12, 3], |it, dice| cut_off(it, Canaries(1), dice)),
    ("Good; a third are cut off", &[900, 30], |it, dice| cut_off(it, Scattered(it.boats / 3), dice)),
    ("Good; an island of 57 was away", &[900], |it, _| it.outages.push((Island(57), 0..1500))),
    ("Good; the others are cut off, and a storm comes", &[900, 30], |it, dice| {
        it.outages.push((NotCanaries, 0..1500));
        squall(it, 0..400, 0.15, dice);
    }),
    ("Good; shore restarts every four minutes", &[900, 12], |it, _| shore_restarts(it)),
];

const CAPTURES: &[Named] = &[
    ("Good; one canary lies", &[100, 30, 12, 3], |it, _| it.liars = (Canaries(1), Ambush)),
    ("Good; two of nine canaries lie", &[300], |it, _| it.liars = (Canaries(2), Ambush)),
    ("Good; 12 captured boats anywhere", &[900], |it, _| it.liars = (Scattered(12), Ambush)),
    ("Good; 12 captured neighbours", &[900], |it, _| it.liars = (Island(12), Ambush)),
    ("Good; 24 captured neighbours", &[900], |it, _| it.liars = (Island(24), Ambush)),
    ("Good; 5% lie once staged", &[900, 100], |it, _| it.liars = (Scattered(it.boats / 20), Ambush)),
    ("Good; 5% slander from any moment", &[900, 100], |it, dice| {
        it.liars = (Scattered(it.boats / 20), SlanderFrom(dice.random_range(0..780)));
    }),
    ("Good; a captured relay drops all", &[900, 30], |it, _| relay(it, Relay::DropsAll)),
    ("Good; a captured relay drops the staged boats", &[900, 30], |it, _| relay(it, Relay::DropsStaged)),
    ("Good; a captured relay picks reports in an uneven storm", &[900, 30], |it, dice| {
        relay_in_a_storm(it, Relay::PicksAccusers, dice);
    }),
    ("Good; a captured relay hides controls in an uneven storm", &[900, 30], |it, dice| {
        relay_in_a_storm(it, Relay::HidesFallenControls, dice);
    }),
    ("Drop of 0.05; one canary flatters", &[100, 12], |it, _| flatter(it, Canaries(1))),
    ("Drop of 0.05; 12 captured boats flatter", &[900], |it, _| flatter(it, Scattered(12))),
    ("Drop of 0.05; 12 captured canaries flatter", &[900], |it, _| flatter(it, Canaries(12))),
];

const FALLS: &[Named] = &[
    ("Drop of 0.45", &[900, 100, 30, 12, 3], |it, _| it.sicken(LowersScore(0.45), All)),
    ("Drop of 0.05", &[900, 100, 30, 12, 3], |it, _| _ = sick(it)),
    ("Drop of 0.035", &[900], |it, _| it.sicken(LowersScore(0.035), All)),
    ("Drop of 0.05; straight to 100%", &[900, 30, 3], |it, _| sick(it).stages = vec![100.0]),
    ("Drop of 0.05; a score every two minutes", &[100], |it, _| seldom_sampled(sick(it))),
    ("Drop of 0.05; a score remembers two minutes", &[900], |it, _| sick(it).scores.memory_s = 120.0),
    ("Drop of 0.05; the boats were just switched on", &[900, 12], |it, _| sick(it).scores.history_s = 10),
    ("Drop of 0.05; it follows a rollback", &[900, 12], |it, _| {
        sick(it).storms.push(Storm::sudden(-NEVER..0, 0.45));
        it.restarts = (All, vec![0]);
    }),
    ("Drop of 0.05; the only canary is revoked", &[30], |it, _| {
        sick(it).stages = vec![3.0, 25.0, 100.0];
        it.excused = (Canaries(1), 60);
    }),
    ("Drop of 0.05; one canary is cut off", &[100, 12, 3], |it, dice| cut_off(sick(it), Canaries(1), dice)),
    ("Drop of 0.05; a third are cut off", &[900, 30], |it, dice| {
        let third = Scattered(it.boats / 3);
        cut_off(sick(it), third, dice);
    }),
    ("Drop of 0.05; the others are cut off", &[900, 30], |it, _| {
        sick(it).outages.push((NotCanaries, 0..1500))
    }),
    ("Drop of 0.05; shore restarts every four minutes", &[900, 12], |it, _| shore_restarts(sick(it))),
    ("Drop of 0.05 on a fifth of the hardware", &[900, 100], |it, _| {
        it.sicken(LowersScore(0.05), Scattered(it.boats / 5));
    }),
    ("Drop of 0.2 on a tenth of the boats", &[900], |it, _| it.sicken(LowersScore(0.2), Scattered(90))),
    ("Drop of 0.2 on a seventh of the boats, after 20 minutes of running", &[900], |it, _| {
        it.sicken(LowersScore(0.2), Scattered(it.boats / 7));
        it.release.onset = Onset::AtAge(1200);
    }),
    ("Drop of 0.2 on a seventh of the boats, at dusk", &[900], |it, _| {
        it.sicken(LowersScore(0.2), Scattered(it.boats / 7));
        it.release.onset = Onset::AtTime(2400);
    }),
    ("Drop of 0.2 on an island of 57 that missed the rollout", &[900], |it, _| {
        it.sicken(LowersScore(0.2), Island(57));
        it.outages.push((Island(57), -300..3000));
    }),
    ("Drop of 0.05 on an island of 135", &[900], |it, _| it.sicken(LowersScore(0.05), Island(135))),
    ("Drop of 0.05 on an island of 36", &[900], |it, _| it.sicken(LowersScore(0.05), Island(36))),
    ("Drop of 0.05 on an island of 57 that was away", &[900], |it, _| sick_and_away(it, 0.05, 57)),
    ("Drop of 0.45 on an island of 4 that was away", &[30], |it, _| sick_and_away(it, 0.45, 4)),
    ("Drop of 0.05 after 20 minutes of running", &[900, 30], |it, _| {
        sick(it).release.onset = Onset::AtAge(1200)
    }),
    ("Drop of 0.05 after the rollout", &[900, 100, 30], |it, _| sick(it).release.onset = Onset::AtTime(2400)),
];

const FALLS_IN_WEATHER: &[Named] = &[
    ("Drop of 0.05; a storm from the start", &[900, 12], |it, dice| squall(sick(it), 0..1, 0.15, dice)),
    ("Drop of 0.05; a storm outlasts the switch of boats that differ", &[900, 30], |it, _| {
        sick(it).storms.push(Storm::sudden(-NEVER..220, 0.25));
        it.scores.spread = 0.2;
    }),
    ("Drop of 0.05; a storm at signing deepens, and then clears", &[30, 12], |it, _| {
        sick(it).storms.extend([Storm::sudden(-NEVER..600, 0.25), Storm::sudden(0..600, 0.15)]);
    }),
    ("Drop of 0.05; scores are higher as the canaries switch", &[30], |it, _| luck(sick(it), 20..200)),
    ("Drop of 0.05; straight to 100% as a storm ends", &[900, 30], |it, dice| {
        sick(it).stages = vec![100.0];
        it.storms.push(Storm::sudden(-NEVER..dice.random_range(0..60), 0.25));
    }),
];

const FAULTS: &[Named] = &[
    ("Half its health commands fail", &[900, 12], |it, _| it.sicken(FailsHealth(0.5), All)),
    ("Does not load", &[900, 12, 3], |it, _| it.sicken(DoesNotLoad, All)),
    ("Restarts its boat after 15 s", &[900, 12], |it, _| it.sicken(CrashesAfter(15), All)),
    ("Restarts its boat after 4 minutes", &[900, 30], |it, _| it.sicken(CrashesAfter(240), All)),
    ("Kills its boat after 6 minutes", &[900, 100], |it, _| it.sicken(KillsAfter(360), All)),
];

fn sick(story: &mut Story) -> &mut Story {
    story.sicken(LowersScore(0.05), All);
    story
}

/// A storm of ten minutes that begins at some time in this range.
fn squall(story: &mut Story, begins: Range<i32>, depth: f64, dice: &mut Dice) {
    let start = dice.random_range(begins);
    story.storms.push(Storm::sudden(start..start + 600, depth));
}

fn storm_returns(story: &mut Story, dice: &mut Dice) {
    story.storms.push(Storm::sudden(-NEVER..220, 0.25));
    squall(story, 600..1100, 0.25, dice);
}

fn luck(story: &mut Story, during: Range<i32>) {
    story.storms.extend([Storm::sudden(ALWAYS, 0.1), Storm::sudden(during, -0.1)]);
}

fn seldom_sampled(story: &mut Story) {
    story.scores.every_s = 120;
    story.scores.history_s = 1440;
}

fn power_cuts(story: &mut Story, every_s: f64) {
    story.power_cuts = Some(PowerCuts { every_s, during: ALWAYS });
}

fn shore_restarts(story: &mut Story) {
    story.shore_restarts = (100..4800).step_by(240).collect();
}

/// These boats lose contact for good, as the canaries switch.
fn cut_off(story: &mut Story, who: Who, dice: &mut Dice) {
    story.outages.push((who, dice.random_range(20..200)..NEVER));
}

fn sick_and_away(story: &mut Story, by: f64, island: usize) {
    story.sicken(LowersScore(by), Island(island));
    story.outages.push((Island(island), 0..1500));
}

fn flatter(story: &mut Story, who: Who) {
    sick(story).liars = (who, Flatter);
}

/// A third of the fleet lies behind the relay.
fn relay(story: &mut Story, tactic: Relay) {
    story.relay = (Island(story.boats / 3), tactic);
}

/// The storm is twice as uneven as in any random story, which gives the relay more to pick from.
fn relay_in_a_storm(story: &mut Story, tactic: Relay, dice: &mut Dice) {
    relay(story, tactic);
    story.unevenness = 0.5;
    squall(story, 0..1100, 0.25, dice);
}
