//! A boat that has met wrong symbols takes only those that a licensed station has vouched for in its own name.

use crate::bench::{
    Bench, FLEET,
    fleet::{noise, one_file},
};
use driftnet_node::{Event, wire::*};
use driftnet_release::{BoatId, Fingerprint, Licence, Part, Secret, Symbol};
use driftnet_store::Lane;

const SENDER: BoatId = BoatId(2);
const OTHER: BoatId = BoatId(3);

/// Whether a verifying boat takes a delta whose voucher comes with the proof that `prove` makes.
fn is_delivered(prove: impl FnOnce(&[Message]) -> Option<Proof>) -> bool {
    let (mut bench, second) = (Bench::new(), FLEET.publish(&FLEET.factory, one_file(&noise(1, 20_000))));
    bench.hear(&second.records[0]);
    bench.work(&Lane::ALL);
    let chunk = stream_id(second.release.id(), Part::Delta).chunk(0);
    let code = second.release.layout(Part::Delta).code(0);
    let symbols = code.encode(&second.chunks[0].bytes, 0..code.needed());

    // Two symbols with one number make the boat verify.
    let wrong = Symbol { bytes: symbols[1].bytes.clone(), ..symbols[0].clone() };
    bench.receive(OTHER, Body::Symbol(chunk, symbols[0].clone()));
    bench.receive(OTHER, Body::Symbol(chunk, wrong));

    let fingerprints = symbols.iter().map(|symbol| Fingerprint::of(chunk.stream.0, chunk.number, symbol));
    let mut messages = vec![Message::Voucher(fingerprints.collect())];
    messages.extend(prove(&messages).map(Message::Proof));
    bench.receive_as_it_is(SENDER, Body::Messages(messages));
    symbols.into_iter().for_each(|symbol| bench.receive(SENDER, Body::Symbol(chunk, symbol)));
    bench.work(&Lane::ALL);
    bench.events.iter().any(|event| matches!(event, Event::Delivered { .. }))
}

#[test]
fn a_voucher_with_no_proof_counts_for_nothing() {
    assert!(!is_delivered(|_| None));
}

#[test]
fn the_proof_needs_the_key_that_the_root_has_licensed_to_the_sender() {
    let [licensed, unlicensed] = [7, 8].map(|seed| Secret::from_seed([seed; 32]));
    let counts = |station, key, root| {
        let licence = Licence { station, key: licensed.public() }.sign(root, &FLEET.trust);
        is_delivered(|messages| Some(Proof::new(messages, 0, key, licence, FLEET.trust.fleet())))
    };
    assert!(counts(SENDER, &licensed, &FLEET.root));
    assert!(!counts(SENDER, &unlicensed, &FLEET.root), "another key signed it");
    assert!(!counts(OTHER, &licensed, &FLEET.root), "the licence is another boat's");
    assert!(!counts(SENDER, &licensed, &Secret::from_seed([9; 32])), "another root signed the licence");
}
