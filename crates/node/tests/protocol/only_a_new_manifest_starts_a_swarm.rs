//! A swarm passes pieces on before their record is whole. If any signed record could start one, a liar could keep a whole
//! fleet busy with old ones.

use driftnet_node::{RadioKind, wire::*};
use driftnet_release::{BitSet, BoatId};

use crate::{
    a_liar_keeps_no_record_from_a_boat::long_manifest,
    bench::{Bench, FLEET},
};

/// Whether a boat that has the manifest of version 5 passes on the only piece that it has of this version's.
fn passes_on(mut bench: Bench, version: u32, is_forged: bool) -> bool {
    bench.hear(&long_manifest(5, 1));
    let mut piece = Piece::of(&long_manifest(version, 700), FLEET.trust.fleet(), 0);
    let mut bytes = piece.bytes.to_vec();
    bytes[0] ^= u8::from(is_forged);
    piece.bytes = bytes.into();
    let want = Message::WantRecord { from: BoatId(3), record: piece.record, have: BitSet::default() };
    let piece = Message::Piece(piece);
    bench.receive(BoatId(2), Body::Messages(vec![piece.clone()]));
    bench.receive(BoatId(3), Body::Messages(vec![want]));
    (0..10).for_each(|_| bench.wait(0.1));
    bench.take_said().contains(&piece)
}

#[test]
fn an_old_or_a_forged_one_does_not() {
    let links = || Bench::on(RadioKind::Links);
    assert!(passes_on(links(), 6, false));
    assert!(!passes_on(links(), 4, false));
    assert!(!passes_on(links(), 6, true));
}

#[test]
fn nor_does_any_on_a_channel_or_under_a_cap() {
    assert!(!passes_on(Bench::on(RadioKind::Channel), 6, false));
    assert!(!passes_on(Bench::capped(RadioKind::Links, 0.5), 6, false));
}
