use crate::bench::{Bench, FLEET, fleet::Published, publish};
use driftnet_release::*;

/// A copy of the release in which one byte of its delta has a value that no format has given a meaning.
fn later(version: &Published, at: usize) -> Published {
    let (mut manifest, mut bytes) = ((*version.release).clone(), version.chunks[0].bytes.to_vec());
    bytes[at] = 99;
    let hash = Hash::of(&bytes);
    manifest.delta.as_mut().unwrap().chunks = vec![hash];
    let (release, record) = FLEET.sign(&manifest);
    let chunks = vec![Chunk::verify(bytes.into(), hash, &Direct).unwrap()];
    Published { release, records: vec![record], chunks, model: version.model.clone() }
}

#[test]
fn a_boat_that_does_not_know_the_format_or_a_step_fetches_the_model_itself() {
    let known = publish(2, &FLEET.factory);
    let (format, first_step) = (0, 5 + usize::from(known.chunks[0].bytes[1]) + 1);
    for version in [later(&known, format), later(&known, first_step)] {
        let mut bench = Bench::new();
        bench.pass(30);
        bench.deliver(&version);
        bench.pass(5);
        assert!(bench.runs(&FLEET.factory));
        for part in [Part::Index, Part::Model] {
            bench.hear_part(&version, part);
            bench.pass(5);
        }
        assert!(bench.runs(&version));
    }
}
