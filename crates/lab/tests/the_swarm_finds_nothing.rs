//! A fixed share of the swarm's seeds. `driftnet-lab swarm` runs ten thousand.

use std::{
    fs,
    io::{self, Write},
    ops::Range,
};

use driftnet_lab::{scenario::Scenario, sim, swarm};
use rayon::prelude::*;

/// The stories that are expected to fail, each a seed or a file in `found/`, with the open bug that it shows.
///
/// A few stories in a thousand show one on any dice, and which they are changes with the protocol. So one of these that
/// passes is only pointed out.
const EXPECTED_TO_FAIL: &[(&str, OpenBug)] =
    &[("3000000039", OpenBug::SettlesLate), ("700000101", OpenBug::BreaksTheCap)];

/// Only these can be expected. A broken promise about what a boat runs never is.
#[derive(Clone, Copy, Debug)]
enum OpenBug {
    /// The fleet ends on the right versions, but later than its story allows.
    SettlesLate,
    /// Some station's air is busier than the cap allows.
    BreaksTheCap,
}

impl OpenBug {
    /// No bug may grow: the fleet must settle before its story ends, and stay within a quarter over its cap.
    fn explains(self, complaint: &str) -> bool {
        let figures = Vec::from_iter(complaint.split(' ').filter_map(|word| word.parse::<f64>().ok()));
        match self {
            Self::SettlesLate => complaint.starts_with("settled_within: ") && !figures.is_empty(),
            Self::BreaksTheCap => complaint.starts_with("radio.share: ") && figures[0] < figures[1] * 1.25,
        }
    }
}

/// Whether the story has no complaint but those that are expected of it.
fn is_as_expected(expected: &[(&str, OpenBug)], story: &str, complaints: &[String]) -> bool {
    let bugs = || expected.iter().filter(|it| it.0 == story).map(|it| it.1);
    for bug in bugs().filter(|bug| !complaints.iter().any(|complaint| bug.explains(complaint))) {
        // Past the test runner, which hides what a passing test prints.
        _ = writeln!(io::stderr(), "{story} no longer shows {bug:?}: take it out of EXPECTED_TO_FAIL");
    }
    complaints.iter().all(|complaint| bugs().any(|bug| bug.explains(complaint)))
}

fn play(seeds: Range<u64>) {
    let failures = swarm::search(seeds.clone(), std::thread::available_parallelism().unwrap()).unwrap();
    let unexpected = seeds.filter_map(|seed| {
        let failure = failures.iter().find(|failure| failure.seed() == seed);
        let complaints = failure.map_or(&[][..], |failure| &failure.complaints);
        if is_as_expected(EXPECTED_TO_FAIL, &seed.to_string(), complaints) { None } else { failure }
    });
    let unexpected: Vec<_> = unexpected.collect();
    let seeds: Vec<_> = unexpected.iter().map(|failure| (failure.seed(), &failure.complaints)).collect();
    assert!(unexpected.is_empty(), "{seeds:#?}\nThe first is\n{}", unexpected[0]);
}

#[test]
fn among_several_shores() {
    play(swarm::SEVERAL_SHORES.start..swarm::SEVERAL_SHORES.start + 150);
}

#[test]
fn after_a_long_history_and_behind_a_gateway() {
    play(swarm::LONG.start..swarm::LONG.start + 20);
}

#[test]
fn when_an_old_image_of_shore_is_put_back() {
    let seeds = swarm::IMAGES.start..swarm::IMAGES.start + 60;
    let drawn = swarm::drawn(seeds.clone()).unwrap();
    for (heading, what) in [("fleets", "tracks"), ("fleets", "several shores"), ("events", "hold")] {
        assert!(drawn.count(heading, what) >= 10, "{what}:\n{drawn}");
    }
    play(seeds);
}

#[test]
fn through_restores_and_rotations() {
    let seeds = swarm::UPKEEP.start..swarm::UPKEEP.start + 60;
    let drawn = swarm::drawn(seeds.clone()).unwrap();
    for what in ["rotate", "restore-backup", "swap-disks", "token", "two-people", "waive", "deliveries"] {
        assert!(drawn.count("events", what) >= 5, "{what}:\n{drawn}");
    }
    play(seeds);
}

#[test]
fn with_tracks_shores_and_weather_mixed() {
    let seeds = swarm::MIXED..swarm::MIXED + 60;
    let drawn = swarm::drawn(seeds.clone()).unwrap();
    for (heading, what) in [
        ("fleets", "tracks"),
        ("fleets", "several shores"),
        ("events", "weather"),
        ("events", "hold"),
        ("stations", "wall clock"),
    ] {
        assert!(drawn.count(heading, what) >= 10, "{what}:\n{drawn}");
    }
    play(seeds);
}

#[test]
fn and_those_seeds_have_clones_and_copied_data_folders() {
    let drawn = swarm::drawn(swarm::MIXED..swarm::MIXED + 60).unwrap();
    for what in ["clone", "copy-data"] {
        assert!(drawn.count("events", what) >= 8, "{what}:\n{drawn}");
    }
}

#[test]
fn when_two_people_are_required() {
    let seeds = swarm::TWO_PEOPLE.start..swarm::TWO_PEOPLE.start + 30;
    let drawn = swarm::drawn(seeds.clone()).unwrap();
    for (heading, what) in [("fleets", "tracks"), ("fleets", "several shores"), ("events", "overreach")] {
        assert!(drawn.count(heading, what) >= 5, "{what}:\n{drawn}");
    }
    play(seeds);
}

#[test]
fn when_boats_wait_for_a_safe_moment() {
    let seeds = swarm::MOMENTS.start..swarm::MOMENTS.start + 40;
    let drawn = swarm::drawn(seeds.clone()).unwrap();
    let mixed = [("fleets", "tracks"), ("fleets", "several shores"), ("events", "hold"), ("events", "waive")];
    for (heading, what) in mixed {
        assert!(drawn.count(heading, what) >= 5, "{what}:\n{drawn}");
    }
    play(seeds);
}

#[test]
fn where_every_time_in_shores_history_is_checked() {
    play(swarm::DATED.start..swarm::DATED.start + 30);
}

#[test]
fn on_several_radios() {
    let seeds = swarm::SEVERAL_RADIOS.start..swarm::SEVERAL_RADIOS.start + 30;
    assert_eq!(swarm::drawn(seeds.clone()).unwrap().count("radios", "several"), 30);
    play(seeds);
    play(700_000_101..700_000_102);
}

#[test]
fn beside_other_traffic() {
    let seeds = swarm::SHARED_AIR.start..swarm::SHARED_AIR.start + 40;
    assert_eq!(swarm::drawn(seeds.clone()).unwrap().count("radios", "other traffic"), 40);
    play(seeds);
}

#[test]
fn and_only_the_later_mixed_seeds_draw_other_traffic() {
    let count = |first: u64| swarm::drawn(first..first + 60).unwrap().count("radios", "other traffic");
    assert!(count(swarm::MIXED) == 0 && count(swarm::MIXED_IN_TRAFFIC) >= 8);
}

#[test]
fn and_its_latest_seeds_draw_every_feature() {
    let drawn = swarm::drawn(swarm::TOGETHER..swarm::TOGETHER + 300).unwrap();
    for (heading, all) in [
        ("fleets", "tracks, several shores"),
        ("radios", "several, other traffic, gates"),
        ("events", "may-switch, two-people, deliveries, pause-rollout, hold, clone, skew"),
    ] {
        all.split(", ").for_each(|what| assert!(drawn.count(heading, what) >= 20, "{what}:\n{drawn}"));
    }
}

#[test]
fn under_orders_about_the_air() {
    let seeds = swarm::AIR_ORDERS.start..swarm::AIR_ORDERS.start + 30;
    assert!(swarm::drawn(seeds.clone()).unwrap().count("events", "deliveries") >= 25);
    play(seeds);
}

#[test]
fn among_gates_that_die() {
    let seeds = swarm::GATES.start..swarm::GATES.start + 20;
    let drawn = swarm::drawn(seeds.clone()).unwrap();
    assert!(drawn.count("radios", "gates") == 20 && drawn.count("events", "gate-off") > 5);
    play(seeds);
}

/// See journal/bugs/20.54-a-few-random-fleets-break-the-cap.md.
#[test]
fn where_several_holders_probe_at_once() {
    play(3_200_003_031..3_200_003_032);
}

#[test]
fn in_its_first_seeds() {
    play(0..300);
}

/// Only these can have a pirate that usurps or spoils.
#[test]
fn in_the_seeds_after_those() {
    play(swarm::PINNED..swarm::PINNED + 60);
}

#[test]
fn in_its_first_wide_seeds() {
    play(swarm::WIDE..swarm::WIDE + 100);
}

#[test]
fn and_a_story_that_is_expected_to_fail_is_excused_nothing_else() {
    let expected = [("7", OpenBug::SettlesLate), ("8", OpenBug::BreaksTheCap)];
    let passes = |story, complaint: &str| {
        is_as_expected(&expected, story, &["settled_within: 2000 s, against 30m".into(), complaint.into()])
    };
    assert!(passes("7", "settled_within: 1900 s, against 30m"));
    assert!(!passes("7", "radio.share: 0.4 of one station's air, over 0.3"));
    assert!(!passes("7", "running: 2 of 3 boats end on version 2"));
    assert!(!passes("7", "settled_within: never, against 30m"));
    let explains =
        |used| OpenBug::BreaksTheCap.explains(&format!("radio.share: {used} of the air, over 0.3"));
    assert!(explains(0.33) && !explains(0.4));
    assert!(!passes("9", "settled_within: 1900 s, against 30m"));
}

#[test]
fn though_it_draws_all_of_these() {
    let drawn = swarm::drawn(swarm::WIDE..swarm::WIDE + 1000).unwrap();
    for (heading, all) in [
        ("fleets", "hundreds, lone relay"),
        ("radios", "links, physical, shadowing, interference, wide sense, fades, long latency, cap"),
        ("stations", "no gnss, processor time, slow disk, shared disk"),
        ("detectors", "refuses, hangs, confirms-late, escapes, only-current, spoils"),
        ("attackers", "edges, extremes, usurp, spoil"),
        ("events", "read-only, fail-disk"),
    ] {
        all.split(", ").for_each(|what| assert!(drawn.count(heading, what) >= 10, "{what}:\n{drawn}"));
    }
}

/// These stories are kept as files, since a seed means something else once the swarm changes. Any change to the protocol
/// moves a long story off its bug, so the later ones also have a short file, named for the cause. journal/bugs.md
/// tells of each.
#[test]
fn in_the_scenarios_that_once_failed() {
    let files = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/found")).unwrap();
    let paths = files.map(|file| file.unwrap().path());
    let stories = paths.filter(|path| path.extension() == Some("toml".as_ref())).par_bridge().map(|path| {
        let outcome = sim::run(&Scenario::load(&path, &[]).unwrap(), Default::default()).unwrap();
        (path.file_stem().unwrap().to_string_lossy().into_owned(), swarm::complaints(&outcome))
    });
    let unexpected: Vec<_> =
        stories.filter(|(story, complaints)| !is_as_expected(EXPECTED_TO_FAIL, story, complaints)).collect();
    assert!(unexpected.is_empty(), "{unexpected:#?}");
}
