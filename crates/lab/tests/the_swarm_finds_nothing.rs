//! A fixed share of the swarm's seeds. `driftnet-lab swarm` runs ten thousand.

use std::fs;

use driftnet_lab::{scenario::Scenario, sim, swarm};
use rayon::prelude::*;

#[test]
fn in_its_first_seeds() {
    let failures = swarm::search(0..300, std::thread::available_parallelism().unwrap()).unwrap();
    assert!(failures.is_empty(), "{} failed, and the first is\n{}", failures.len(), failures[0]);
}

/// Only these can have a pirate that usurps or spoils.
#[test]
fn in_the_seeds_after_those() {
    let seeds = swarm::PINNED..swarm::PINNED + 60;
    let failures = swarm::search(seeds, std::thread::available_parallelism().unwrap()).unwrap();
    assert!(failures.is_empty(), "{} failed, and the first is\n{}", failures.len(), failures[0]);
}

#[test]
fn in_its_first_wide_seeds() {
    let failures =
        swarm::search(swarm::WIDE..swarm::WIDE + 100, std::thread::available_parallelism().unwrap()).unwrap();
    assert!(failures.is_empty(), "{} failed, and the first is\n{}", failures.len(), failures[0]);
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

/// They are kept as files, since a seed means something else once the swarm changes. Any change to the protocol
/// moves a long story off its bug, so the later ones also have a short file, named for the cause. journal/bugs.md
/// tells of each.
#[test]
fn in_the_scenarios_that_once_failed() {
    let files = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/found")).unwrap();
    let paths = files.map(|file| file.unwrap().path());
    paths.filter(|path| path.extension() == Some("toml".as_ref())).par_bridge().for_each(|path| {
        let outcome = sim::run(&Scenario::load(&path, &[]).unwrap(), Default::default()).unwrap();
        assert_eq!(swarm::complaints(&outcome), [""; 0], "{}", path.display());
    });
}
