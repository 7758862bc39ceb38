//! The kinds of rollout in the table.

use std::ops::Range;

use driftnet_release::{Health, State};
use rand::RngExt;

use super::{
    Boat, NEW, OLD, SAMPLE_EVERY, state,
    stories::{NEWER, Story},
};
use crate::{
    seed::Dice,
    sickness::{NOISE, noisy},
};

const STORM_LASTS: u64 = 600;
const ALL: usize = usize::MAX;

pub struct Kind {
    pub name: &'static str,
    pub boats: usize,
    pub stages: &'static [f64],
    pub noise: f64,
    /// Each boat's usual score lies up to this far below the best.
    pub spread: f64,
    /// How much more than the rest the canaries always score.
    pub lead: f64,
    /// How far the new version lowers a score, on how many boats.
    drop: (f64, usize),
    /// It does not harm so many of the first boats to be staged.
    spares: usize,
    /// The same for a storm, on any version.
    storm: (f64, usize),
    pub storm_begins: Range<u64>,
    /// The chance that `health` fails, on the old version and the new.
    failures: [f64; 2],
    loads: bool,
    /// Which boats lie, by their place in the order of inclusion and on the chart.
    /// Those of a good release say that they are unhealthy, and those of a bad one that they are well.
    liar: fn(usize, usize) -> bool,
    /// They lie only once they run the new version. Otherwise on any version, from when a storm would begin.
    lie_in_wait: bool,
    /// Which boats lose contact as the canaries switch, by their place in the order of inclusion.
    pub cut_off: fn(usize) -> bool,
    /// The new version restarts a boat after it has run for this many seconds.
    restarts_after: u64,
    /// The mean time between a boat's losses of power, on any version.
    power_lasts: f64,
    pub(super) story: Story,
}

/// Storms begin during the first two stages, where there are boats to compare with.
const GOOD: Kind = Kind {
    name: "Good",
    boats: 1000,
    stages: &[3.0, 25.0, 100.0],
    noise: NOISE,
    spread: 0.0,
    lead: 0.0,
    drop: (0.0, 0),
    spares: 0,
    storm: (0.0, 0),
    storm_begins: 0..780,
    failures: [0.0; 2],
    loads: true,
    liar: |_, _| false,
    lie_in_wait: true,
    cut_off: |_| false,
    restarts_after: u64::MAX,
    power_lasts: f64::INFINITY,
    story: Story::Plain,
};
const SLANDERED: Kind =
    Kind { name: "Good; 5% slander from the start", lie_in_wait: false, storm_begins: 0..1, ..GOOD };
const SLANDERED_LATER: Kind = Kind { name: "Good; 5% slander from any moment", lie_in_wait: false, ..GOOD };
const AMBUSHED: Kind = Kind { name: "Good; 5% lie only once staged", ..GOOD };
const BAD: Kind = Kind { name: "Drop of 0.05", drop: (0.05, ALL), ..GOOD };
const STORMY: Kind = Kind { name: "Good; a storm of 0.15 everywhere", storm: (0.15, ALL), ..GOOD };
const ONE_LIAR: Kind = Kind { name: "Good; one canary lies", liar: |rank, _| rank == 0, ..GOOD };
const ONE_SILENT: Kind = Kind { name: "Good; one canary is cut off", cut_off: |rank| rank == 0, ..GOOD };
const BAD_AND_SILENT: Kind =
    Kind { name: "Drop of 0.05; one canary is cut off", cut_off: |rank| rank == 0, ..BAD };
const FLATTERED: Kind = Kind { name: "Drop of 0.05; one canary flatters", liar: |rank, _| rank == 0, ..BAD };
const THIRD_SILENT: Kind =
    Kind { name: "Drop of 0.05; a third of the boats are cut off", cut_off: |rank| rank % 3 == 0, ..BAD };
const BLACKOUTS: Kind =
    Kind { name: "Good; each boat loses power once an hour", power_lasts: 3600.0, ..GOOD };
const CRASHES: Kind = Kind { name: "Restarts its boat after 15 s", restarts_after: 15, ..GOOD };

/// Small fleets, with nine, three and two canaries, and with none.
const fn of_30(kind: Kind) -> Kind {
    Kind { boats: 30, stages: &[30.0, 100.0], ..kind }
}
const fn of_12(kind: Kind) -> Kind {
    Kind { boats: 12, stages: &[25.0, 100.0], ..kind }
}
const fn of_3(kind: Kind) -> Kind {
    Kind { boats: 3, stages: &[50.0, 100.0], ..kind }
}
const fn at_once(kind: Kind) -> Kind {
    Kind { stages: &[100.0], ..kind }
}

const fn good(name: &'static str, story: Story) -> Kind {
    Kind { name, story, ..GOOD }
}
const fn bad(name: &'static str, story: Story) -> Kind {
    Kind { name, story, ..BAD }
}
const STORM_CLEARS: Kind = bad("Drop of 0.05; a storm at signing clears at once", Story::BeginsInAStorm(10));
const STORM_LINGERS: Kind =
    bad("Drop of 0.05; a storm at signing outlasts the switch", Story::BeginsInAStorm(220));
const GOOD_IN_STORM: Kind = good("Good; a storm at signing outlasts the switch", Story::BeginsInAStorm(220));
const STORM_RETURNS: Kind = Kind {
    name: "Good; a storm at signing returns in the last soak",
    storm: (0.25, ALL),
    storm_begins: 600..1100,
    ..GOOD_IN_STORM
};
const STORM_RETURNS_UNEVEN: Kind =
    Kind { name: "Good; a storm at signing returns over boats that differ", spread: 0.2, ..STORM_RETURNS };
const HURRIED: Kind = bad("Drop of 0.05; it follows a rollback", Story::FollowsARollback);
const GOOD_HURRIED: Kind = good("Good; it follows a rollback", Story::FollowsARollback);
const KILLS: Kind = good("Kills its boat a minute after the soak", Story::Kills(360));
const COLD: Kind = good("Good; its first score is low", Story::Cold(1));
const COLDER: Kind = good("Good; its first three scores are low", Story::Cold(3));
const EARLY_LUCK: Kind = good("Good; scores are higher as the canaries switch", Story::LuckySpell(20, 200));
const LATE_LUCK: Kind =
    good("Good; scores are higher as the last stage switches", Story::LuckySpell(420, 600));
const LEADING: Kind = Kind { name: "Good; the canaries always score 0.07 more", lead: 0.07, ..GOOD };
const LESSER_STORM: Kind = Kind {
    name: "Good; a storm at signing returns at 0.08 over boats that differ",
    storm: (0.08, ALL),
    storm_begins: 500..900,
    ..STORM_RETURNS_UNEVEN
};
const YOUNG_STORM: Kind = good("Good; a storm from just before signing", Story::BeginsInAYoungStorm(600));
const BAD_IN_YOUNG_STORM: Kind =
    Kind { name: "Drop of 0.05; a storm from just before signing", drop: (0.05, ALL), ..YOUNG_STORM };
const DARK_STORM: Kind = Kind {
    name: "Good; a storm, and each boat loses power every 10 minutes",
    power_lasts: 600.0,
    storm_begins: 0..1500,
    ..STORMY
};
const STORM_DEEPENS: Kind = Kind {
    storm: (0.15, ALL),
    storm_begins: 0..1,
    ..bad("Drop of 0.05; a storm at signing deepens, and then clears", Story::BeginsInAStorm(600))
};
const UNHEARD_STORM: Kind = Kind {
    name: "Good; the other boats are cut off, and a storm comes before the canaries switch",
    storm_begins: 0..1,
    story: Story::OthersAway(9),
    ..of_30(STORMY)
};

pub const KINDS: &[Kind] = &[
    GOOD,
    Kind { boats: 100, ..GOOD },
    Kind { name: "Good; boats differ by up to 0.2, and σ = 0.04", spread: 0.2, noise: 0.04, ..GOOD },
    Kind { name: "Good; 2% of health commands fail", failures: [0.02; 2], ..GOOD },
    STORMY,
    Kind { boats: 100, ..STORMY },
    Kind { name: "Good; a storm of 0.035 everywhere", storm: (0.035, ALL), ..GOOD },
    Kind { name: "Good; a storm of 0.15 over 135 boats", storm: (0.15, 135), ..GOOD },
    Kind {
        name: "Good; a storm of 0.15 in the last soak",
        storm: (0.15, ALL),
        storm_begins: 900..1100,
        ..GOOD
    },
    Kind { name: "Good; two of nine canaries lie", boats: 300, liar: |rank, _| rank < 2, ..GOOD },
    Kind {
        name: "Good; two boats of the second stage lie",
        boats: 100,
        liar: |rank, _| (3..5).contains(&rank),
        ..GOOD
    },
    Kind { name: "Good; six boats anywhere lie", liar: |_, number| number < 6, ..GOOD },
    Kind { name: "Good; two of three canaries lie", boats: 100, liar: |rank, _| rank < 2, ..GOOD },
    Kind { liar: |_, number| number < 50, ..SLANDERED },
    Kind { boats: 240, liar: |_, number| number < 12, ..SLANDERED },
    Kind { boats: 100, liar: |_, number| number < 5, ..SLANDERED },
    Kind { liar: |_, number| number < 50, ..SLANDERED_LATER },
    Kind { boats: 240, liar: |_, number| number < 12, ..SLANDERED_LATER },
    Kind { boats: 100, liar: |_, number| number < 5, ..SLANDERED_LATER },
    Kind { liar: |_, number| number < 50, ..AMBUSHED },
    Kind { boats: 100, liar: |_, number| number < 5, ..AMBUSHED },
    BAD,
    Kind { boats: 100, ..BAD },
    Kind { name: "Drop of 0.05; 5% flatter", boats: 100, liar: |_, number| number < 5, ..BAD },
    Kind { name: "Drop of 0.05; two of nine canaries lie", boats: 300, liar: |rank, _| rank < 2, ..BAD },
    Kind {
        name: "Drop of 0.05; a storm of 0.15 from the start",
        storm: (0.15, ALL),
        storm_begins: 0..1,
        ..BAD
    },
    Kind { name: "Drop of 0.03", drop: (0.03, ALL), ..GOOD },
    Kind { name: "Drop of 0.01", drop: (0.01, ALL), ..GOOD },
    Kind { name: "Drop of 0.05 on an island of 135", drop: (0.05, 135), ..GOOD },
    Kind { name: "Drop of 0.05 on an island of 36", drop: (0.05, 36), ..GOOD },
    Kind { name: "Drop of 0.05 on an island of 14", drop: (0.05, 14), boats: 100, ..GOOD },
    Kind { name: "Half its health commands fail", failures: [0.0, 0.5], ..GOOD },
    Kind { name: "Does not load", loads: false, ..GOOD },
    of_30(GOOD),
    of_12(GOOD),
    of_3(GOOD),
    of_30(STORMY),
    of_12(STORMY),
    of_3(STORMY),
    Kind { boats: 100, ..ONE_LIAR },
    of_30(ONE_LIAR),
    of_12(ONE_LIAR),
    of_3(ONE_LIAR),
    Kind { boats: 100, ..ONE_SILENT },
    of_12(ONE_SILENT),
    of_3(ONE_SILENT),
    of_30(Kind { name: "Good; a third of the boats are cut off", drop: (0.0, 0), ..THIRD_SILENT }),
    BLACKOUTS,
    of_30(BLACKOUTS),
    of_12(BLACKOUTS),
    of_12(Kind { name: "Good; each boat loses power every 20 minutes", power_lasts: 1200.0, ..GOOD }),
    of_30(BAD),
    of_12(BAD),
    of_3(BAD),
    of_12(FLATTERED),
    of_3(FLATTERED),
    THIRD_SILENT,
    of_30(THIRD_SILENT),
    of_30(Kind { name: "Drop of 0.05; two thirds are cut off", cut_off: |rank| rank % 3 > 0, ..BAD }),
    Kind { boats: 100, ..BAD_AND_SILENT },
    of_12(BAD_AND_SILENT),
    of_3(BAD_AND_SILENT),
    at_once(of_3(BAD_AND_SILENT)),
    CRASHES,
    of_12(CRASHES),
    at_once(of_12(CRASHES)),
    of_30(Kind { name: "Restarts its boat after 4 minutes", restarts_after: 240, ..GOOD }),
    of_30(Kind { name: "Restarts its boat after 6 minutes", restarts_after: 360, ..GOOD }),
    of_30(Kind { name: "Good; boats differ by up to 0.2", spread: 0.2, ..GOOD }),
    of_12(Kind { name: "Good; boats differ by up to 0.2", spread: 0.2, ..GOOD }),
    STORM_CLEARS,
    of_12(STORM_CLEARS),
    STORM_LINGERS,
    of_12(STORM_LINGERS),
    GOOD_IN_STORM,
    of_12(GOOD_IN_STORM),
    STORM_RETURNS,
    of_30(STORM_RETURNS),
    of_12(STORM_RETURNS_UNEVEN),
    Kind {
        spread: 0.2,
        ..of_30(bad(
            "Drop of 0.05; a storm outlasts the switch of boats that differ",
            Story::BeginsInAStorm(220),
        ))
    },
    Kind {
        boats: 100,
        ..good("Good; scores are higher for 40 s of the first soak", Story::LuckySpell(300, 340))
    },
    HURRIED,
    of_12(HURRIED),
    GOOD_HURRIED,
    of_12(GOOD_HURRIED),
    bad("Drop of 0.05; the boats were just switched on", Story::JustSwitchedOn),
    of_12(bad("Drop of 0.05; the boats were just switched on", Story::JustSwitchedOn)),
    good("Good; the boats were just switched on", Story::JustSwitchedOn),
    of_12(good("Good; the boats were just switched on", Story::JustSwitchedOn)),
    KILLS,
    Kind { boats: 100, ..KILLS },
    good("Good; later, an eighth restart with slow detectors", Story::SlowBoot(125)),
    of_12(good("Good; later, the canaries restart with slow detectors", Story::SlowBoot(3))),
    COLD,
    of_12(COLD),
    COLDER,
    of_12(COLDER),
    good("Good; later, its canaries revert to it and recover slowly", Story::Detour(30)),
    of_12(good("Good; later, its canaries revert to it and recover slowly", Story::Detour(3))),
    bad("Drop of 0.05 once a newer version is staged", Story::Overtaken),
    of_30(bad("Drop of 0.05 once a newer version is staged", Story::Overtaken)),
    Kind { drop: (0.45, 57), ..good("Drop of 0.45 on an island of 57 that was away", Story::Away(57)) },
    Kind { drop: (0.05, 57), ..good("Drop of 0.05 on an island of 57 that was away", Story::Away(57)) },
    Kind { drop: (0.05, 36), ..good("Drop of 0.05 on an island of 36 that was away", Story::Away(36)) },
    Kind { drop: (0.45, 4), ..of_30(good("Drop of 0.45 on an island of 4 that was away", Story::Away(4))) },
    good("Good; an island of 57 was away", Story::Away(57)),
    Kind { boats: 100, ..bad("Drop of 0.05; a score every two minutes", Story::SeldomSampled) },
    Kind { boats: 100, ..good("Good; a score every two minutes", Story::SeldomSampled) },
    Kind { boats: 30, ..bad("Drop of 0.05; the only canary is revoked", Story::Revoked) },
    Kind {
        stages: &[25.0, 100.0],
        ..good("Good; at a gate, a storm and then an outage over 57 boats", Story::StormThenOutage(57))
    },
    good("Good; the canaries' daemons are restarted five times", Story::Restarted(30)),
    of_12(good("Good; the canaries' daemons are restarted five times", Story::Restarted(3))),
    Kind { boats: 100, ..EARLY_LUCK },
    of_12(EARLY_LUCK),
    of_30(Kind {
        name: "Rise of 0.05; scores are higher as the canaries switch",
        drop: (-0.05, ALL),
        ..EARLY_LUCK
    }),
    of_30(Kind {
        name: "Drop of 0.05; scores are higher as the canaries switch",
        drop: (0.05, ALL),
        ..EARLY_LUCK
    }),
    of_30(LATE_LUCK),
    of_12(LATE_LUCK),
    of_30(LEADING),
    of_12(LEADING),
    of_30(Kind {
        name: "Good; the canaries score more, and a storm at signing returns at 0.05",
        lead: 0.07,
        spread: 0.0,
        storm: (0.05, ALL),
        ..LESSER_STORM
    }),
    of_30(LESSER_STORM),
    of_12(LESSER_STORM),
    of_30(Kind {
        name: "Drop of 0.25 that spares the canaries, which switched in a storm",
        drop: (0.25, ALL),
        spares: 9,
        ..GOOD_IN_STORM
    }),
    of_30(Kind { name: "Good; a storm outlasts the switch, and boats differ", spread: 0.2, ..GOOD_IN_STORM }),
    of_30(YOUNG_STORM),
    at_once(of_30(YOUNG_STORM)),
    of_30(BAD_IN_YOUNG_STORM),
    at_once(of_30(BAD_IN_YOUNG_STORM)),
    at_once(of_30(Kind {
        name: "Drop of 0.25; a storm from just before signing",
        drop: (0.25, ALL),
        ..YOUNG_STORM
    })),
    of_12(good("Good; scores are higher for about five minutes", Story::LuckySpell(20, 340))),
    Kind { boats: 100, ..good("Good; scores are higher for ten minutes", Story::LuckySpell(20, 620)) },
    of_12(DARK_STORM),
    of_30(DARK_STORM),
    Kind { boats: 100, ..DARK_STORM },
    of_12(STORM_DEEPENS),
    of_30(STORM_DEEPENS),
    of_30(good("Good; scores were higher for ten minutes before the stage", Story::LuckBefore(600))),
    of_30(bad("Drop of 0.05; scores were higher for ten minutes before the stage", Story::LuckBefore(600))),
    UNHEARD_STORM,
    Kind {
        name: "Good; the other boats are cut off, and a storm comes in the first soak",
        storm_begins: 0..400,
        ..UNHEARD_STORM
    },
    of_30(bad("Drop of 0.05; the other boats are cut off", Story::OthersAway(9))),
    Kind {
        name: "Drop of 0.05; the other boats are cut off, and a storm comes before the canaries switch",
        drop: (0.05, ALL),
        ..UNHEARD_STORM
    },
];

impl Kind {
    /// Takes one sample, and returns what the boat would report.
    pub(super) fn sample(
        &self,
        boat: &mut Boat,
        now: u64,
        storm_at: u64,
        dice: &mut Dice,
    ) -> (State, Health) {
        let offered = now >= boat.switch_at;
        let runs = offered && self.loads;
        let crashes = runs && now - boat.up_since.max(boat.switch_at) >= self.restarts_after;
        let crashes = crashes || self.story.restarts(boat, now);
        if crashes || self.power_lasts.is_finite() && dice.random_bool(SAMPLE_EVERY as f64 / self.power_lasts)
        {
            boat.restart(now);
        }
        let felt = |(depth, boats), when| if when && boat.number < boats { depth } else { 0.0 };
        let storm = felt(self.storm, (storm_at..storm_at + STORM_LASTS).contains(&now));
        let lying = if self.lie_in_wait { runs } else { now >= storm_at };
        let harms = runs && boat.rank >= self.spares && self.story.harms(now);
        let lowered = self.story.lowers(boat, now);
        let mean = match lying && (self.liar)(boat.rank, boat.number) {
            true if self.drop.1 == 0 => 0.0,
            true => 1.0,
            false => boat.level - felt(self.drop, harms) - storm - lowered.unwrap_or(0.0),
        };
        let failed = dice.random_bool(self.failures[usize::from(runs)]) || lowered.is_none();
        let running = match self.story.runs_newer(boat, now) {
            true => NEWER,
            false if runs => NEW,
            false => OLD,
        };
        boat.sample(running, (!failed).then(|| noisy(mean, self.noise, dice)), self.story.sample_every());
        (state(running, (offered && !runs).then_some(NEW)), boat.cusum.health())
    }
}
