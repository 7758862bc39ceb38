//! Two honest boats on a lossy link, and a liar in range of one or both. It sends each field of each message of gossip
//! at its edges, under any name, as often as a tenth of the air would carry full frames.

use crate::bench::{Bench, FLEET};
use bytes::Bytes;
use driftnet_node::{RadioKind, wire::*};
use driftnet_release::*;
use driftnet_store::Lane;
use fastrand::Rng;

/// What each boat calls itself, and the other.
const SELF: BoatId = BoatId(1);
const OTHER: BoatId = BoatId(2);
const STEP_S: f64 = 0.006;
const STEPS_TO_A_LIE: usize = 10;
const BYTES_A_SECOND: f64 = 250_000.0;

type Lie = fn(&mut Liar) -> Vec<Message>;

const LIES: [(&str, Lie); 13] = [
    ("empty pieces", |liar| vec![liar.piece(0, 2, 0), liar.piece(1, 2, 0)]),
    ("pieces of any shape", |liar| {
        let (number, count, len) = (liar.edge(), liar.edge(), liar.dice.usize(..=PIECE_SIZE));
        vec![liar.piece(number, count, len)]
    }),
    ("altered pieces", |liar| {
        let Some(mut piece) = liar.dice.choice(&liar.overheard).cloned() else { return Vec::new() };
        let mut bytes = piece.bytes.to_vec();
        match liar.dice.u8(..4) {
            0 => piece.count = piece.number + 1,
            1 => piece.count += 1,
            2 => piece.number /= 2,
            _ => bytes[liar.dice.usize(..piece.bytes.len())] ^= 1,
        }
        vec![Message::Piece(Piece { bytes: bytes.into(), ..piece })]
    }),
    ("the first piece, again and again", |liar| {
        liar.overheard.iter().take(1).cloned().map(Message::Piece).collect()
    }),
    ("strange digests", |liar| vec![Message::Hello(Digest(liar.dice.u64(..)))]),
    ("agreement", |liar| vec![Message::Hello(liar.digest), Message::Inventory(Vec::new())]),
    ("made-up records", |liar| {
        vec![Message::Inventory(liar.phantoms()), Message::Chain { first: 0, tags: liar.phantoms() }]
    }),
    ("chains from any place", |liar| {
        vec![Message::Chain { first: u32::MAX >> liar.dice.u8(..32), tags: liar.phantoms() }]
    }),
    ("offers of the true record", |liar| {
        vec![Message::Inventory(vec![liar.target]), Message::Chain { first: 0, tags: vec![liar.target] }]
    }),
    ("wants of the true record", |liar| {
        let have = BitSet::full(liar.edge());
        vec![Message::WantRecord { from: BoatId(liar.dice.u16(..4)), record: liar.target, have }]
    }),
    ("wants of the largest record", |liar| {
        vec![Message::WantRecord { from: SELF, record: liar.decoy, have: BitSet::default() }]
    }),
    ("shelves", |liar| vec![Message::Installed((0..200).map(|_| Version(liar.edge().into())).collect())]),
    ("all of those", |liar| LIES[liar.dice.usize(..LIES.len() - 1)].1(liar)),
];

#[test]
fn a_record_gets_through_while_it_lies_and_at_the_usual_pace_two_minutes_after() {
    let mut failures = Vec::new();
    for kind in [RadioKind::Links, RadioKind::Channel] {
        for (name, lie) in LIES {
            for reaches in [[true, false], [false, true], [true, true]] {
                for record in [enrolment(), long_manifest(3, 700)] {
                    let outcome = play(kind, 1.0, lie, reaches, &record);
                    println!("{kind:?}, {name}, {reaches:?}: {outcome:.2?}");
                    let Outcome { during_s, share_of_air, after_s } = outcome;
                    if during_s > 300.0 || share_of_air > 0.4 || after_s > 10.0 {
                        failures.push(format!("{kind:?}, {name}, {reaches:?}: {outcome:.2?}"));
                    }
                }
            }
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

/// The threat model gives "about two minutes".
#[test]
fn feigned_agreement_keeps_no_rollback_from_a_boat_whatever_the_losses() {
    let rollback = rollback(2);
    let took = |seed| play_with(seed, RadioKind::Links, 1.0, LIES[5].1, [true, true], &rollback).during_s;
    let slow = Vec::from_iter((1..=100).map(|seed| (seed, took(seed))).filter(|&(_, took)| took > 150.0));
    assert!(slow.is_empty(), "{slow:.0?}");
}

/// Each of these lies shuts one way to the boat, so all are told at once.
#[test]
fn nor_does_a_thief_who_signs_a_manifest_every_five_seconds_beside_every_other_lie() {
    for (kind, share, limit_s) in [RadioKind::Links, RadioKind::Channel]
        .into_iter()
        .flat_map(|kind| [(kind, 1.0, 120.0), (kind, 0.2, 540.0)])
    {
        for seed in 1..=3 {
            let lie: Lie = |liar| match liar.dice.u8(..80) {
                0 => vec![whole(&twin_manifest(liar.dice.u64(..)))],
                1..15 => vec![whole(&rollback(3))],
                15..20 => vec![Message::Installed(vec![Version(3)])],
                20..50 => LIES[5].1(liar),
                other => LIES[[4, 6, 10][usize::from(other % 3)]].1(liar),
            };
            let mut sea = Sea::new(seed, kind, share, lie, [true, true], &rollback(2));
            // The boat has missed one that is not the newest.
            let second = crate::bench::publish(2, &FLEET.factory);
            sea.boats[1].deliver(&second);
            sea.boats[1].pass(30);
            sea.boats[0].pass(30);
            (4..10)
                .for_each(|version| sea.boats.iter_mut().for_each(|boat| boat.hear(&rollback(10 * version))));
            sea.run(60.0, None);
            sea.is_linked = true;
            let took = sea.run(limit_s, Some(&rollback(2)));
            assert!(took < limit_s, "{kind:?}, {share}, seed {seed}");
        }
    }
}

/// A digest is a XOR, so a thief with a signing key can make any two the same. And a link may work only one way.
#[test]
fn a_boat_that_hears_of_no_difference_still_tells_its_newest_rollback() {
    let (mut bench, rollback) = (Bench::on(RadioKind::Channel), rollback(2));
    bench.hear(&rollback);
    bench.pass(600);
    for _ in 0..10 {
        bench.take_said();
        bench.pass(18);
        assert!(bench.take_said().contains(&whole(&rollback)));
    }
}

/// A known bug: short reminders are paced by the frame, and a liar can fill each with rollbacks.
#[test]
#[should_panic(expected = "of the air")]
fn naming_rolled_back_versions_draws_little_from_a_crowd_of_900() {
    let mut bench = Bench::on(RadioKind::Channel);
    (2..32).for_each(|version| bench.hear(&rollback(version)));
    for second in 0..900 {
        let hello = Message::Hello(bench.node.ledger().digest());
        for name in (10..910).skip(second as usize % 20).step_by(20) {
            bench.receive(BoatId(name), Body::Messages(vec![hello.clone()]));
        }
        let named = (0..8).map(|place| Version(2 + (second * 8 + place) % 30));
        bench.receive(OTHER, Body::Messages(vec![Message::Installed(named.collect())]));
        bench.wait(1.0);
        bench.sent.retain(|_| second >= 300);
    }
    let bytes: usize = bench.sent.iter().map(Bytes::len).sum();
    let share = 900.0 * bytes as f64 / 600.0 / BYTES_A_SECOND;
    assert!(share < 0.1, "900 such boats take {share:.2} of the air");
}

/// A cap stretches the waits that grow with the crowd, and a liar makes the crowd seem large.
#[test]
fn under_a_cap_too_but_as_much_slower_as_the_cap_is_low() {
    let share = 0.2;
    for kind in [RadioKind::Links, RadioKind::Channel] {
        for (name, lie) in LIES {
            let outcome = play(kind, share, lie, [true, true], &enrolment());
            println!("capped {kind:?}, {name}: {outcome:.2?}");
            let Outcome { during_s, share_of_air, after_s } = outcome;
            assert!(
                during_s <= 300.0 / share && share_of_air <= 0.4 * share && after_s <= 10.0 / share,
                "{kind:?}, {name}"
            );
        }
    }
}

#[test]
fn a_thief_of_the_rollout_key_cannot_spoil_an_amendment_by_signing_its_pieces() {
    let (mut bench, amendment) = (Bench::new(), enrolment());
    let thief = ed25519_dalek::SigningKey::from_bytes(&[3; 32]);
    let signature = ed25519_dalek::Signer::sign(&thief, &amendment.id.0.0).to_bytes();
    for number in 0..Piece::count(&amendment) {
        let mut piece = Piece::of(&amendment, FLEET.trust.fleet(), number);
        if number != 3 {
            piece.bytes = [&signature[..], &piece.bytes[64..]].concat().into();
        }
        bench.receive(OTHER, Body::Messages(vec![Message::Piece(piece)]));
    }
    assert_eq!(bench.node.ledger().amendments().len(), 1);
}

#[derive(Debug)]
struct Outcome {
    during_s: f64,
    /// Of the busier boat, in the second minute of lies.
    share_of_air: f64,
    after_s: f64,
}

fn play(kind: RadioKind, share: f64, lie: Lie, reaches: [bool; 2], record: &Verified<Record>) -> Outcome {
    play_with(1, kind, share, lie, reaches, record)
}

fn play_with(
    seed: u64,
    kind: RadioKind,
    share: f64,
    lie: Lie,
    reaches: [bool; 2],
    record: &Verified<Record>,
) -> Outcome {
    let mut sea = Sea::new(seed, kind, share, lie, reaches, record);
    // They meet when the record is no longer news, and the liar has used up every ration.
    sea.run(60.0, None);
    sea.sent = [0; 2];
    sea.run(60.0, None);
    let share_of_air = sea.sent[0].max(sea.sent[1]) as f64 / 60.0 / BYTES_A_SECOND;
    sea.is_linked = true;
    let during_s = sea.run(301.0 / share, Some(record));

    sea.run(30.0, None);
    sea.reaches = [false; 2];
    sea.run(120.0, None);
    let next = long_manifest(4, 700);
    sea.boats[0].hear(&next);
    Outcome { during_s, share_of_air, after_s: sea.run(11.0 / share, Some(&next)) }
}

struct Sea {
    /// The first has the record.
    boats: [Bench; 2],
    liar: Liar,
    lie: Lie,
    reaches: [bool; 2],
    is_linked: bool,
    sent: [usize; 2],
}

impl Sea {
    fn new(
        seed: u64,
        kind: RadioKind,
        share: f64,
        lie: Lie,
        reaches: [bool; 2],
        record: &Verified<Record>,
    ) -> Self {
        let decoy = long_manifest(2, 8192);
        let liar = Liar {
            dice: Rng::with_seed(seed),
            target: record.id.into(),
            decoy: decoy.id.into(),
            digest: Digest::default(),
            overheard: Vec::new(),
        };
        let mut boats = [(); 2].map(|()| Bench::capped(kind, share));
        boats.iter_mut().for_each(|boat| boat.hear(&decoy));
        boats[0].hear(record);
        Self { boats, liar, lie, reaches, is_linked: false, sent: [0; 2] }
    }

    /// Returns how long it took until the second boat had the record.
    fn run(&mut self, most_s: f64, until: Option<&Verified<Record>>) -> f64 {
        for step in 0..(most_s / STEP_S) as usize {
            if until.is_some_and(|record| self.boats[1].node.ledger().record(record.id.into()).is_some()) {
                return step as f64 * STEP_S;
            }
            for at in 0..2 {
                if self.reaches[at] && step % STEPS_TO_A_LIE == 0 {
                    self.liar.digest = self.boats[at].node.ledger().digest();
                    let name = if self.liar.dice.bool() { OTHER } else { BoatId(self.liar.dice.u16(..)) };
                    self.boats[at].receive(name, Body::Messages((self.lie)(&mut self.liar)));
                }
                self.boats[at].wait(STEP_S);
                self.boats[at].work(&[Lane::Records]);
                self.carry(at);
            }
        }
        most_s
    }

    fn carry(&mut self, from: usize) {
        let addressed = std::mem::take(&mut self.boats[from].addressed);
        for (datagram, to) in std::mem::take(&mut self.boats[from].sent).into_iter().zip(addressed) {
            self.sent[from] += datagram.len();
            let frame = Frame::open(self.boats[from].node.keyring(), &datagram).unwrap();
            let Body::Messages(mut messages) = frame.body else { continue };
            for message in &mut messages {
                match message {
                    Message::WantRecord { from, .. } if [SELF, OTHER].contains(from) => from.0 = 3 - from.0,
                    Message::Piece(piece)
                        if piece.record == self.liar.target && self.liar.overheard.len() < 100 =>
                    {
                        self.liar.overheard.push(piece.clone());
                    }
                    _ => {}
                }
            }
            if self.is_linked && to.is_none_or(|to| to == OTHER) && self.liar.dice.u8(..5) != 0 {
                self.boats[1 - from].receive(OTHER, Body::Messages(messages));
            }
        }
    }
}

struct Liar {
    dice: Rng,
    target: RecordTag,
    decoy: RecordTag,
    /// Its listener's.
    digest: Digest,
    overheard: Vec<Piece>,
}

impl Liar {
    fn edge(&mut self) -> u16 {
        self.dice.choice([0, 0, 1, 2, 3, 20, 215, 255, 294, 295, u16::MAX]).unwrap()
    }

    fn piece(&self, number: u16, count: u16, len: usize) -> Message {
        Message::Piece(Piece { record: self.target, number, count, bytes: Bytes::from(vec![7; len]) })
    }

    /// Low numbers, which come first in any table.
    fn phantoms(&mut self) -> Vec<RecordTag> {
        (0..80).map(|_| RecordTag(self.dice.u64(..1 << 32))).collect()
    }
}

fn rollback(version: u32) -> Verified<Record> {
    Rollback { track: TrackName::DEFAULT, version: Version(version), epoch: Epoch::FIRST }
        .sign(&FLEET.rollout_key, &FLEET.trust)
        .unwrap()
}

fn twin_manifest(number: u64) -> Verified<Record> {
    let mut manifest = (**long_manifest(9, 1).content.release().unwrap()).clone();
    manifest.model.index = Hash::of(&number.to_le_bytes());
    FLEET.sign(&manifest).1
}

fn whole(record: &Record) -> Message {
    Message::Piece(Piece::of(record, FLEET.trust.fleet(), 0))
}

/// As long as the revocation of one boat in 900.
fn enrolment() -> Verified<Record> {
    let key = Secret::from_seed([9; 32]).public();
    let boats = (10..700).map(|id| Member { id: BoatId(id), name: format!("boat{id}"), key }).collect();
    Change::Enrol { boats, frame_key: None }.sign(&FLEET.root, &FLEET.trust).unwrap()
}

pub fn long_manifest(version: u32, chunks: usize) -> Verified<Record> {
    let delta = Delta {
        base: FLEET.factory.release.id(),
        len: chunks as u64 * 1000,
        cut: Cut { chunk_size: 1000, expansion: 2 },
        chunks: vec![Hash::of(b"a chunk"); chunks],
    };
    FLEET
        .sign(&Manifest { version: Version(version), delta: Some(delta), ..(*FLEET.factory.release).clone() })
        .1
}
