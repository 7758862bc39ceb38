//! Frames, and all that a station does on hearing them. The first byte chooses the station and its radio. Each
//! part after it is `sender ‖ pause ‖ body`, as a captured boat could seal it.

use std::time::Duration;

use driftnet_node::{RadioKind, wire::*};
use driftnet_release::{BitSet, BoatId, Fingerprint, Part, SYMBOL_SIZE, Symbol, Voucher, XorSet};

use crate::{
    FLEET, boat_key, joined, parts,
    station::{LICENCE, MOVING, Station},
};

pub fn run(input: &[u8]) {
    let [setting, frames @ ..] = input else { return };
    let kind = if setting & 2 == 0 { RadioKind::Channel } else { RadioKind::Links };
    let mut station = Station::new(BoatId((setting & 1).into()), kind);
    assert!(Frame::open(station.node.keyring(), frames).is_err());
    for part in parts(frames) {
        let [sender, pause, body @ ..] = part else { continue };
        let sender = BoatId((*sender).into());
        match Body::parse(body.to_vec().into()) {
            Some(body) => station.hear(sender, body),
            None => burst(&mut station, sender, body),
        }
        station.wait(Duration::from_micros(u64::from(*pause).pow(3)));
    }
}

/// A part is too short for a symbol, so it gives a head, a byte to fill with, and how many to send in a row.
fn burst(station: &mut Station, sender: BoatId, part: &[u8]) {
    let [head @ .., fill, count] = part else { return };
    let Some(Body::Symbol(chunk, mut symbol)) = Body::parse([head, &[*fill; SYMBOL_SIZE]].concat().into())
    else {
        return;
    };
    for _ in 0..count % 80 {
        station.hear(sender, Body::Symbol(chunk, symbol.clone()));
        symbol.number = symbol.number.wrapping_add(1);
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (stream, us) = (stream_id(MOVING.0.id(), Part::Delta), BoatId(1));
    let (held, all) = (ChunkId { stream, number: 0 }, BitSet::full(6));
    let receipt = Receipt { chunk: held, next: 0, missing: 64 };
    let rollback = FLEET.rollback(&MOVING.0);
    let letter = Letter { haste: Haste::Urgent, report: vec![17; 80].into() };
    let model = stream_id(MOVING.0.id(), Part::Model);
    let lead = Lead { model, lasts_s: 600, hops: Some(1), guide: Some(us), asks: true, is_asked: false };
    let talk = [
        Message::Hello(Digest(1)),
        Message::Bearing(Bearing { hops: 1, muster: 1 }),
        Message::Following(Following { share: 400, importance: 50 }),
        Message::Inventory(vec![rollback.id.into()]),
        Message::WantRecord { from: us, record: MOVING.1.id.into(), have: BitSet::default() },
        Message::Reports(Batch { to: us, number: 1, hops: 9, letters: vec![letter] }),
        Message::Search(vec![lead]),
        Message::Shelved(vec![MOVING.0.version]),
        Message::Wary,
        Message::Crowded { senders: 3 },
        Message::DrawnOut { sender: BoatId(1), number: 7 },
        Message::Cautious { number: 7, for_s: 120 },
        voucher(stream),
        Message::Neighbours(vec![1, 2]),
        Message::Advert(Advert { stream, have: all.clone(), wants: false }),
        Message::Ask { from: us, chunk: held, missing: 64, more: 6 },
        Message::Pong { to: us, sent: 1, heard: 20_000 },
        Message::Timing { to: us, frame_time: 6000, delivery: Fraction(200) },
        ballot(stream, 0),
        ballot(stream, 30),
        ballot(stream, 60),
        Message::Needs { stream, chunks: all },
        Message::Answer { offer: 0, receipt: Some(receipt) },
        Message::Receipt(receipt),
        Message::Offer(Offer { serial: 0, stream, chunks: vec![4, 5] }),
        Message::Piece(Piece {
            record: rollback.id.into(),
            number: 0,
            count: 1,
            bytes: rollback.bytes.clone(),
        }),
    ];
    let frame = |message: &Message| {
        postcard::to_extend(&postcard::to_stdvec(message).unwrap()[..], vec![2, 30, 1]).unwrap()
    };
    let burst = |fill| [&[2, 30, 0][..], &stream.0.to_le_bytes(), &[4, 0, 0, 0, fill, 64]].concat();
    let script = |from: usize| joined(talk[from..].iter().take(5).map(frame).chain([burst(1), burst(0)]));
    (0..4)
        .flat_map(|setting| (0..talk.len()).map(move |from| [vec![setting], script(from)].concat()))
        .chain([include_bytes!("../findings/sounding-runs-off-the-code").to_vec()])
        .collect()
}

fn voucher(stream: StreamId) -> Message {
    let symbol = |number| Symbol { number, xor: XorSet::NONE, bytes: vec![1; SYMBOL_SIZE].into() };
    let symbols = (0..8).map(|number| Fingerprint::of(stream.0, 4, &symbol(number))).collect();
    Message::Voucher(
        Voucher { licence: LICENCE.clone(), symbols }.sign(&boat_key(BoatId(1)), FLEET.trust.fleet()),
    )
}

fn ballot(stream: StreamId, milliseconds: u64) -> Message {
    let tempo =
        Tempo { from: 0, frame_time: 6250, delay: 30_000, delivery: Fraction(200), frames: 100, overhead: 0 };
    let beat = Beat { stream, conductor: BoatId(2), latency: 20_000, expires: 70_000_000, tempo, next: None };
    let own = Claim { score: 9, chunk: 4, xor: XorSet::NONE, revision: 1 };
    Message::Ballot(Box::new(Ballot {
        tag: beat.tag(),
        clock: milliseconds * 1000 / Ballot::TICK,
        warmth: 2,
        idle: 0,
        weather: Fraction(170),
        delivery: Fraction(200),
        needs: Needs { chunks: BitSet::full(4), partial: vec![(1, 9)] },
        own,
        echoes: vec![(BoatId(3), own)],
        rumours: Vec::new(),
        lesson: None,
        beat: Some(beat),
    }))
}
