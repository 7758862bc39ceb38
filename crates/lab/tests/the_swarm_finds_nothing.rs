//! A fixed share of the swarm's seeds. `driftnet-lab swarm` runs ten thousand.

use std::num::NonZero;

use driftnet_lab::swarm;

#[test]
fn in_its_first_seeds() {
    let failures = swarm::search(0..300, std::thread::available_parallelism().unwrap()).unwrap();
    assert!(failures.is_empty(), "{} failed, and the first is\n{}", failures.len(), failures[0]);
}

/// journal/bugs.md tells of each.
#[test]
fn in_the_later_seeds_that_once_failed() {
    for seed in [941, 1581, 1687, 1722, 1923, 2067] {
        swarm::search(seed..seed + 1, NonZero::<usize>::MIN)
            .unwrap()
            .iter()
            .for_each(|failure| panic!("{failure}"));
    }
}
