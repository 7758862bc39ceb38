//! A fixed share of the swarm's seeds. `driftnet-lab swarm` runs ten thousand.

use driftnet_lab::{scenario::Scenario, sim, swarm};

#[test]
fn in_its_first_seeds() {
    let failures = swarm::search(0..300, std::thread::available_parallelism().unwrap()).unwrap();
    assert!(failures.is_empty(), "{} failed, and the first is\n{}", failures.len(), failures[0]);
}

/// They are kept as files, since a seed means something else once the swarm changes. journal/bugs.md tells of each.
#[test]
fn in_the_scenarios_that_once_failed() {
    for seed in [907, 941, 1687, 1923, 2067, 3041, 101716, 103460, 103800] {
        let path = format!("{}/tests/found/{seed}.toml", env!("CARGO_MANIFEST_DIR"));
        let outcome = sim::run(&Scenario::load(path.as_ref(), &[]).unwrap(), Default::default()).unwrap();
        assert_eq!(swarm::complaints(&outcome), [""; 0], "{path}");
    }
}
