//! Charters, rosters, records, licences, reports, missing-report lists and vouchers. The input is one statement, and is
//! tried bare and then signed.

use std::sync::LazyLock;

use bytes::Bytes;
use driftnet_history::{Chronicle, DatedPiece, Timeline, When};
use driftnet_node::{Ledger, RadioKind};
use driftnet_release::*;
use ed25519_dalek::{Signer, SigningKey};

use crate::{
    FLEET, SECOND, boat_key, roster,
    station::{LICENCE, Station},
};

const SIGNATURE: usize = 64;
static REPORT: LazyLock<Bytes> = LazyLock::new(report);

pub fn run(input: &[u8]) {
    let mut ledger = Ledger::with_records(FLEET.trust.clone(), SECOND.records.clone());
    let (statement, id) = (signed(input), BoatId(1));
    let _ = ledger.trust().verify(Bytes::copy_from_slice(input));
    let _ = Trust::from_bytes(statement.clone());
    let _ = Roster::verify(&statement, ledger.trust());
    let _ = Report::verify(&statement, &roster(), ledger.trust());
    let _ = Report::verify_licensed(&statement, &LICENCE, ledger.trust());
    let _ = Report::verify_licensed(&REPORT, &statement, ledger.trust());
    let _ = MissingList::verify(&[&statement[..], input].concat(), ledger.trust());
    if let Ok(piece) = LogPiece::verify(&statement, &roster(), ledger.trust()) {
        assert!(!LogPiece::unpack(&piece.bytes).chars().any(|it| it.is_control() && !"\n\t".contains(it)));
    }
    if let Ok(piece) = journal::Piece::verify(&statement, &roster(), ledger.trust()) {
        let mut chronicle = Chronicle::default();
        DatedPiece::new(&piece, journal::Tag::of(input), When::exactly(1 << 40)).file(&mut chronicle);
        assert!(!Timeline::new(chronicle, Default::default()).at(1 << 39).is_empty());
    }
    if MissingList::verify(&statement, ledger.trust()).is_ok() {
        let mut boat = Station::new(id, RadioKind::Channel);
        boat.node.flood_list(&statement);
        boat.wait(std::time::Duration::from_secs(3));
        assert!(boat.node.status().held_for_s <= Hold::LONGEST_S.into());
    }
    let _ = Question::verify(&statement, ledger.trust());
    let _ = Checkpoint::verify(&statement, ledger.trust());
    let _ = AirOrder::verify(&statement, ledger.trust());
    let _ = PauseOrder::verify(&statement, ledger.trust());
    let _ = PauseReceipt::verify(&statement, &roster(), ledger.trust());
    let _ = VoidedPause::verify(&statement, &roster(), ledger.trust());
    let _ = LastWords::verify(&statement, &roster(), ledger.trust());
    let _ = Echo::verify(&statement, ledger.trust());
    let _ = SplitReport::verify(&statement, |boat| Some(boat_key(boat).public()), ledger.trust());
    let _ = driftnet_release::SlowRadioReport::verify(&statement, |boat| Some(boat_key(boat).public()), ledger.trust().fleet());
    let _ = crosses_by(&statement);
    let _ = Licence::verify(&statement, ledger.trust());
    let Ok(record) = ledger.trust().verify(statement) else { return };
    if let Content::Release(release) = &record.content {
        for layout in [Part::Delta, Part::Index, Part::Model].map(|part| release.layout(part)) {
            [0, layout.chunks() - 1].into_iter().for_each(|number| _ = layout.code(number).length());
        }
    }
    ledger.insert(record.clone());
    ledger.trust().frame_key(id, &boat_key(id));
    for id in [BoatId::SHORE, id] {
        let mut station = Station::new(id, RadioKind::Channel);
        station
            .node
            .submit(station.now, driftnet_node::BundlePart { records: vec![record.clone()], chunks: vec![] });
        station.wait(std::time::Duration::from_secs(1));
        (station.node.status(), station.node.fleet(station.now));
    }
}

/// Whether a station on one branch would follow another, whose last amendment carries this statement.
fn crosses_by(statement: &Bytes) -> bool {
    let shore = boat_key(BoatId::SHORE).public();
    let branch = |change: Change| {
        let mut trust = FLEET.trust.clone();
        change.sign(&FLEET.root, &FLEET.trust).is_ok_and(|record| trust.amend(&record)).then_some(trust)
    };
    let own = branch(Change::roll_call(&roster(), shore));
    let other = branch(Crossing::carrier(std::slice::from_ref(statement), &roster(), shore));
    own.zip(other).is_some_and(|(own, other)| own.crossing_to(&other, &[]).is_some())
}

/// As docs/internals/wire.md says, with the key that the first byte calls for.
pub(crate) fn signed(statement: &[u8]) -> Bytes {
    let seed = match statement.first() {
        Some(3 | 41) => 2,
        Some(4 | 5 | 24 | 30 | 22 | 42 | 43 | 50 | 60) => 3,
        Some(19 | 25 | 44 | 51 | 61 | 72) => 101,
        Some(23) => 100,
        _ => 1,
    };
    let name = blake3::hash(&[b"driftnet statement 1", &FLEET.trust.fleet().0.0[..], statement].concat());
    [statement, &SigningKey::from_bytes(&[seed; 32]).sign(name.as_bytes()).to_bytes()].concat().into()
}

pub(crate) fn unsigned(statement: &Bytes) -> Bytes {
    statement.slice(..statement.len() - SIGNATURE)
}

pub(crate) fn report() -> Bytes {
    let state = State { running: None, newest: Version(2), held_percent: 0, waiting: None, refused: None };
    let report = Report {
        track: Default::default(),
        boat: BoatId(1),
        boot: 1,
        serial: 1,
        state,
        health: Health::default(),
        hops: 1,
        neighbours: vec![],
        radios: vec![],
        stamp: Stamp::default(),
        diagnosis: Default::default(),
        download_ms: 1000,
        position: None,
    };
    report.sign(&boat_key(BoatId(1)), &FLEET.trust)
}

pub(crate) fn missing_list() -> Bytes {
    let tasks = [Task::Hold(Hold { track: None, since: 0, length_s: 60 }), Task::SendLog];
    let instructions =
        tasks.into_iter().flat_map(|task| Instruction::for_boats(1, task, &BitSet::full(3))).collect();
    let list = MissingList {
        instructions,
        awaited: BitSet::full(3),
        polled: vec![BoatId(1)],
        ..MissingList::default()
    };
    list.sign(&FLEET.rollout_key, &FLEET.trust)
}

pub(crate) fn checkpoint() -> Bytes {
    let last_entry = Some(EntryMark { serial: 1, ..EntryMark::default() });
    Checkpoint { number: 1, last_entry, ..Checkpoint::default() }.sign(&FLEET.rollout_key, &FLEET.trust)
}

pub(crate) fn pause() -> Bytes {
    let (track, release) = (TrackName::DEFAULT, SECOND.release.id());
    let order = PauseOrder { track, release, number: 1, stops: Stops::All, is_in_doubt: false };
    order.sign(&FLEET.rollout_key, &FLEET.trust)
}

pub(crate) fn air_order() -> Bytes {
    AirOrder { number: 1, allowance: Allowance::Capped(30), left_s: 60 }.sign(&FLEET.rollout_key, &FLEET.trust)
}

pub(crate) fn echo() -> Bytes {
    let echo = Echo { challenge: 1, epoch: Epoch::FIRST, number: 0, licence: LICENCE.clone() };
    echo.sign(&boat_key(BoatId(1)), &FLEET.trust)
}

pub(crate) fn question() -> Bytes {
    let key = boat_key(BoatId::SHORE);
    let licence = Licence { station: BoatId::SHORE, key: key.public() }.sign(&FLEET.root, &FLEET.trust);
    Question { stamp: Stamp::default(), asked: BitSet::full(3), licence }.sign(&key, &FLEET.trust)
}

pub(crate) fn journal_pages() -> Vec<journal::Page> {
    use journal::{BootId, Deed, Entry, Page, RunId};
    let entries = vec![Entry { uptime_ms: 5, unix_s: 6, track: Default::default(), deed: Deed::Stopped }];
    vec![Page { run: RunId(3), follows: Some(RunId(4)), boot: BootId(2), first: 0, entries, until_ms: 7 }]
}

pub(crate) fn journal_piece() -> Bytes {
    let (boat, boot, pages) = (BoatId(1), journal::BootId(2), journal_pages());
    let piece =
        journal::Piece { boat, is_oldest: true, wants_receipt: true, boot, uptime_ms: 8, last_list: None, pages };
    piece.sign(&boat_key(boat), &FLEET.trust)
}

pub fn seeds() -> Vec<Vec<u8>> {
    let trust = &FLEET.trust;
    let changes = [
        Change::Enrol { boats: roster().boats, frame_key: None },
        Change::revoke([BoatId(2)].into(), &roster(), boat_key(BoatId::SHORE).public(), [[7; 32], [8; 32]]),
        Change::Rotate(Rotation { keys: trust.keys(), releases: [].into(), stages: [].into() }),
    ];
    let records =
        [SECOND.records[0].clone(), FLEET.stage(&SECOND.release, 50.0), FLEET.rollback(&SECOND.release)];
    let records = records.into_iter().chain(changes.map(|change| change.sign(&FLEET.root, trust).unwrap()));
    let others = [
        missing_list(),
        question(),
        LogPiece::cut(b"started\n", BoatId(1), 1, &boat_key(BoatId(1)), trust).remove(0),
        journal_piece(),
        checkpoint(),
        air_order(),
        pause(),
        echo(),
        LICENCE.clone(),
        trust.bytes().clone(),
        Crossing::new([].into(), trust, vec![report()]).sign(&FLEET.root, trust).unwrap(),
        trust.charter().sign_unique([5; 32], &FLEET.root).unwrap().bytes().clone(),
        SplitReport::sign(BoatId(1), &boat_key(BoatId(1)), trust),
        roster().sign(&FLEET.root, trust),
        report(),
    ];
    let all = records.map(|record| record.bytes.clone()).chain(others);
    all.map(|bytes| unsigned(&bytes).to_vec()).collect()
}
