//! A captured boat can seal anything. Messages are made from bytes, so that new kinds are covered as they come.

mod bench;

use bench::{Bench, FLEET, publish};
use driftnet_node::{RadioKind, wire::*};
use driftnet_release::{BoatId, Part, SYMBOL_SIZE, Symbol, XorSet};
use driftnet_store::Lane;
use fastrand::Rng;

const FRAMES: usize = 200_000;
const TRANSFER: u8 = 4;
/// Zero to three, and the edges of each width, as varints.
const NUMBERS: [&[u8]; 9] =
    [&[0], &[0], &[1], &[2], &[3], &[0x7f], &[0xff, 1], &[0xff, 0xff, 3], &[0xff, 0xff, 0xff, 0xff, 0xf]];

#[test]
fn nonsense_about_real_streams_and_records_neither_panics_nor_blocks_a_rollback() {
    for kind in [RadioKind::Links, RadioKind::Channel] {
        let (mut bench, mut dice) = (Bench::on(kind), Rng::with_seed(1));
        let (held, wanted) = (publish(2, &FLEET.factory), publish(3, &FLEET.factory));
        bench.deliver(&held);
        bench.hear(&wanted.records[0]);
        bench.pass(30);
        let streams = [&FLEET.factory, &held, &wanted]
            .map(|version| {
                [Part::Delta, Part::Index, Part::Model].map(|part| stream_id(version.release.id(), part))
            })
            .concat();
        let mut names: Vec<_> = streams.iter().map(|stream| stream.0.to_le_bytes().to_vec()).collect();
        names.push(RecordTag::from(held.records[0].id).0.to_le_bytes().to_vec());

        for frame in 0..FRAMES {
            let body = if frame % 50 == 0 { symbol(&mut dice, &streams) } else { message(&mut dice, &names) };
            bench.receive(BoatId(dice.u16(..6)), body);
            if frame % 20 == 0 {
                bench.wait(dice.f64().powi(4) / 2.0);
                bench.work(&Lane::ALL);
            }
        }
        assert!(bench.runs(&held));
        bench.hear(&FLEET.rollback(&held.release));
        bench.pass(1);
        assert!(bench.runs(&FLEET.factory));
    }
}

fn symbol(dice: &mut Rng, streams: &[StreamId]) -> Body {
    let mut number = || if dice.bool() { 0 } else { dice.u16(..) >> dice.u8(..16) };
    let (chunk, number) = (number(), number());
    let chunk = ChunkId { stream: streams[dice.usize(..streams.len())], number: chunk };
    Body::Symbol(chunk, Symbol { number, xor: XorSet::NONE, bytes: vec![7; SYMBOL_SIZE].into() })
}

/// A kind, then numbers with a true name among the first few.
fn message(dice: &mut Rng, names: &[Vec<u8>]) -> Body {
    let mut fields: Vec<_> = (0..24).map(|_| NUMBERS[dice.usize(..NUMBERS.len())]).collect();
    fields[dice.usize(..3)] = &names[dice.usize(..names.len())];
    let of_kind = |kind| [vec![kind], fields.concat(), vec![0xff; 300]].concat();
    // Most kinds are inside `Message::Transfer`, after the number of a strategy's protocol.
    let bytes = match dice.u8(..5) {
        protocol @ 1..=3 => postcard::to_stdvec(&(TRANSFER, protocol, of_kind(dice.u8(..8)))).unwrap(),
        _ => of_kind(dice.u8(..16)),
    };
    Body::Messages(postcard::from_bytes(&bytes).into_iter().collect())
}
