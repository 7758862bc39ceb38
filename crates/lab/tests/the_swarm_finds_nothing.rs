//! A fixed share of the swarm's seeds. `driftnet-lab swarm` runs ten thousand.

use driftnet_lab::swarm;

#[test]
fn in_its_first_seeds() {
    let failures = swarm::search(0..300, std::thread::available_parallelism().unwrap()).unwrap();
    assert!(failures.is_empty(), "{} failed, and the first is\n{}", failures.len(), failures[0]);
}
