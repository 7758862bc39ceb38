//! The root, release and rollout keys have seeds of all 1s, 2s and 3s. Signing a record also reads it back.

use driftnet_release::*;

use crate::{delta, expect_vectors};

const STAMP: Stamp = Stamp { number: 200, shore_boot: 0x1234_5678 };

fn member(number: u8, name: &str) -> Member {
    Member {
        id: BoatId(number.into()),
        name: name.into(),
        key: Secret::from_seed([10 + number; 32]).public(),
    }
}

fn roster() -> Roster {
    Roster { boats: vec![member(1, "auk"), member(2, "brant")] }
}

fn report() -> Report {
    Report {
        track: TrackName::DEFAULT,
        download_ms: 61_500,
        position: Some([1, 2, 3, 4, 5, 6].into()),
        boat: BoatId(1),
        boot: 300,
        serial: 7,
        state: State {
            running: Some(Version(2)),
            newest: Version(4),
            held_percent: 40,
            waiting: Some(Waiting::Downloading),
            refused: Some(Version(3)),
        },
        health: Health {
            score: Some(Score::new(0.5)),
            watched_s: 200,
            last_ran: None,
            bound_for: None,
            is_low: true,
            is_held: false,
            may_switch: MaySwitch::Unset,
            shore_hold: Some(300),
            air_order: Obedience::Unable,
            stepped_back: Some(SteppedBack { from: Version(4), has_helped: false }),
            measurements: verdict::Measurements::default(),
        },
        hops: 5,
        neighbours: vec![BoatId(2), BoatId(900)],
        radios: Vec::new(),
        stamp: STAMP,
        diagnosis: Diagnosis {
            daemon: [1, 2, 3],
            short_runs: 4,
            no_activate: true,
            no_health: false,
            disk: Some(DiskTrouble::ReadOnly),
            failure: Some(HookFailure {
                hook: Hook::Activate,
                version: Version(3),
                exit_status: Some(7),
                line: Line::new("no memory"),
            }),
        },
    }
}

fn plan() -> verdict::Plan {
    use verdict::*;
    let latency = Metric { name: "latency_ms".into(), better: Better::Lower, drop: 20.0 };
    let toss = Toss { place: 0, drawn: BoatId(1), controls: vec![BoatId(2), BoatId(300)] };
    let lots = Lots {
        draws: vec![Draw { tosses: vec![toss] }],
        turns: vec![[9].into_iter().collect()],
        held: [5].into_iter().collect(),
        ..Lots::default()
    };
    Plan { step_back: true, lots, ..Plan::new(Clock(1000), 300, vec![Metric::score(0.03), latency]) }
}

/// The first release of the program signed these bytes, and stations still have such stages on their disks.
#[test]
fn a_stage_of_the_first_kind_means_what_it_meant() {
    let signed = "04a64fdf629545336da9b1ae18fadb0ce756032b4932d5062895737500d54738c50201000000000000084001020202ac02ac0200\
                  ec02395de167331793e44623176dd61b9662a3bf4d8cc4a4278ac3852f011ac48b50f8a5488edac452c4f166ed6ef332617e0735\
                  8ac5cca98a8e7159d777d907";
    let (fleet, mut signed) = (delta::fleet(), hex::decode(signed).unwrap());
    let expected = Stage {
        percent: 3.0,
        boats: Some([1, 9].into_iter().collect()),
        plan: verdict::Plan::new(verdict::Clock(0), 300, vec![verdict::Metric::score(0.03)]),
        ..Stage::for_all(delta::second(&fleet).release.id(), Version(2), Epoch::FIRST)
    };
    let record = fleet.trust.verify(signed.clone().into()).unwrap();
    assert_eq!((&record.content, &record.bytes[..]), (&Content::Stage(expected), &signed[..]));
    signed[45] ^= 1;
    assert!(fleet.trust.verify(signed.into()).is_err());
}

#[test]
fn every_kind_of_signed_statement() {
    let fleet = delta::fleet();
    let second = delta::second(&fleet);
    let stage = Stage {
        audience: None,
        track: TrackName::DEFAULT,
        release: second.release.id(),
        version: Version(2),
        epoch: Epoch::FIRST,
        percent: 3.0,
        boats: Some([1, 9].into_iter().collect()),
        retry: 0,
        plan: plan(),
        excluded: [4].into_iter().collect(),
        hold_back_s: 86_400,
    };
    let stage = stage.sign(&fleet.rollout_key, &fleet.trust).unwrap();
    let auk = Secret::from_seed([11; 32]);
    let licence = Licence { station: BoatId(1), key: auk.public() }.sign(&fleet.root, &fleet.trust);
    let (unhealthy, awaited) = ([1].into_iter().collect(), [2, 9].into_iter().collect());
    let signer = ListAuthor { boot: STAMP.shore_boot, heard: 7, staging: Some(Version(2)) };
    let missing_list = MissingList {
        stamp: STAMP,
        page: Page::of(BoatId(1)),
        clock: 300,
        unhealthy,
        awaited,
        polled: vec![BoatId(900)],
        signer,
        boats_per_shore: 900,
        instructions: [Task::Hold(Hold { track: None, since: 290, length_s: 3600 }), Task::SendLog]
            .into_iter()
            .flat_map(|task| Instruction::for_boats(300, task, &[2, 9, 900].into_iter().collect()))
            .collect(),
        answered: vec![(BoatId(3), 4660)],
    };
    let question = Question { stamp: STAMP, asked: [2, 9].into_iter().collect(), licence: "licence".into() };
    let mark = |serial| Some(EntryMark { term: 1, term_id: 300, serial, name: 7 });
    let checkpoint = Checkpoint {
        number: 300,
        last_entry: mark(9),
        last_revocation: mark(4),
        last_boat: 900,
        last_hold: 5,
    };
    let postscript = Postscript {
        number: 300,
        last_entry: mark(9),
        needs_two_people: Some(true),
        plans: vec![[1, 2, 3, 4]],
        revocations: vec![Revocation { entry: 5, token: 6 }],
        listed_after: mark(2),
    };
    let echo = Echo { challenge: 300, epoch: Epoch::FIRST, number: 7, licence: "licence".into() };
    let (release, stops) = (ReleaseId(Hash([7; 32])), Stops::AllButStagedBy(verdict::Clock(900)));
    let pause = PauseOrder { track: TrackName::DEFAULT, release, number: 300, stops, is_in_doubt: true };
    let air_order = AirOrder { number: 300, allowance: Allowance::Capped(30), left_s: 3600 };
    let obedient =
        Report { health: Health { air_order: Obedience::Obeys(300), ..report().health }, ..report() };
    let vectors = [
        ("charter", fleet.trust.bytes().clone()),
        ("roster", roster().sign(&fleet.root, &fleet.trust)),
        ("manifest", second.records[0].bytes.clone()),
        ("stage", stage.bytes.clone()),
        ("rollback", fleet.rollback(&second.release).bytes.clone()),
        ("report", report().sign(&auk, &fleet.trust)),
        ("licence", licence),
        ("muster", missing_list.sign(&fleet.rollout_key, &fleet.trust)),
        (
            "testimony",
            Testimony { challenge: 300, digest: 7, licence: "licence".into() }.sign(&auk, &fleet.trust),
        ),
        ("question", question.sign(&Secret::from_seed([10; 32]), &fleet.trust)),
        ("checkpoint", checkpoint.sign(&fleet.rollout_key, &fleet.trust)),
        ("postscript", postscript.sign(&fleet.rollout_key, &fleet.trust)),
        ("echo", echo.sign(&auk, &fleet.trust)),
        ("air_order", air_order.sign(&fleet.rollout_key, &fleet.trust)),
        ("report_of_an_air_order", obedient.sign(&auk, &fleet.trust)),
        ("pause", pause.sign(&fleet.rollout_key, &fleet.trust)),
        (
            "pause_receipt",
            PauseReceipt {
                boat: BoatId(1),
                boot: 7,
                epoch: Epoch::FIRST,
                release: pause.release,
                number: 300,
            }
            .sign(&auk, &fleet.trust),
        ),
        (
            "voided_pause",
            VoidedPause { boat: BoatId(1), order: pause.sign(&fleet.rollout_key, &fleet.trust) }
                .sign(&auk, &fleet.trust),
        ),
    ];

    expect_vectors("statements.txt", vectors);
}

#[test]
fn every_kind_of_amendment() {
    let (mut fleet, mut vectors) = (delta::fleet(), Vec::new());
    let release = delta::second(&fleet).release;
    let rotation = Rotation {
        keys: Keys { rollout: Secret::from_seed([4; 32]).public(), ..fleet.trust.keys() },
        releases: [(Version(2), release.id())].into(),
        stages: [fleet.stage(&release, 100.0).id].into(),
    };
    let shore = Secret::from_seed([10; 32]).public();
    for (name, change) in [
        ("enrol", Change::Enrol { boats: vec![member(3, "coot")], frame_key: None }),
        ("revoke", Change::revoke([BoatId(2)].into(), &roster(), shore, [[5; 32], [6; 32]])),
        ("rotate", Change::Rotate(rotation)),
    ] {
        let record = change.sign(&fleet.root, &fleet.trust).unwrap();
        assert!(fleet.trust.amend(&record));
        vectors.push((name, record.bytes.clone()));
    }
    expect_vectors("amendments.txt", vectors);
}

#[test]
fn every_kind_that_names_a_track_holds_for_that_track_alone() {
    let (mut fleet, mut vectors) = (delta::fleet(), Vec::new());
    let (second, mut ledgers) =
        (delta::second(&fleet).release, driftnet_node::Ledgers::new(fleet.trust.clone()));
    let [porter, track] = ["porter", "sorter"].map(|name| name.parse().unwrap());
    let (label, boats): (Label, BitSet) = ("gpu".parse().unwrap(), [1, 9].into_iter().collect());
    let selection = Selection { only: [label.clone()].into(), ..Selection::default() };
    let found = |track| {
        Subject::Track(Founding {
            track,
            boats: selection.clone(),
            key: None,
            factory: second.model,
            delta: None,
        })
    };
    for (name, subject) in [
        ("label", Subject::Label { label, boats: boats.clone() }),
        ("track", found(track)),
        ("another_track", found(porter)),
        ("track_key", Subject::TrackKey { track, key: Secret::from_seed([7; 32]).public() }),
    ] {
        let record = subject.sign(&fleet.root, ledgers.trust()).unwrap();
        vectors.push((name, record.bytes.clone()));
        assert!(ledgers.insert(record));
    }
    fleet.trust = ledgers.trust().clone();
    let manifest = second.sign_for(track, &fleet.release_key, &fleet.trust).unwrap();
    let for_all = Stage::for_all(manifest.content.release().unwrap().id(), Version(2), Epoch::FIRST);
    let stage = Stage { track, audience: Some(Box::new(Audience { selection, boats })), ..for_all };
    let rollback = Rollback { track, version: Version(2), epoch: Epoch::FIRST };
    for (name, default_kind, record) in [
        ("manifest", 3, manifest),
        ("stage", 24, stage.sign(&fleet.rollout_key, &fleet.trust).unwrap()),
        ("rollback", 5, rollback.sign(&fleet.rollout_key, &fleet.trust).unwrap()),
    ] {
        let (kind, rest) = (record.bytes[0], record.bytes[1..].strip_prefix(b"\x06sorter").unwrap());
        assert_eq!(record.content.track(), Some(track));
        for (kind, name) in
            [(kind, &b"\x06porter"[..]), (kind, b"\x07default"), (kind, b"\0"), (default_kind, b"")]
        {
            assert!(fleet.trust.verify([&[kind], name, rest].concat().into()).is_err());
        }
        vectors.push((name, record.bytes.clone()));
    }
    expect_vectors("tracks.txt", vectors);
}

#[test]
fn a_warranted_key_signs_lists_until_the_rollout_key_is_replaced() {
    let mut fleet = delta::fleet();
    let warranted_by = |key| ListKey::warranted(Secret::from_seed([8; 32]), key, &fleet.trust).unwrap();
    let (key, next) = (warranted_by(&fleet.rollout_key), Secret::from_seed([4; 32]));
    let list = MissingList { stamp: STAMP, ..MissingList::default() };
    let signed = list.sign(key.clone(), &fleet.trust);
    expect_vectors("warrant.txt", [("warrant", &signed[..97])]);
    assert_eq!(*MissingList::verify(&signed, &fleet.trust).unwrap(), list);
    assert!(MissingList::verify(&signed[97..], &fleet.trust).is_err());
    assert!(MissingList::verify(&list.sign(warranted_by(&next), &fleet.trust), &fleet.trust).is_err());

    let hold = Hold { track: "t".repeat(20).parse().ok(), since: u32::MAX, length_s: Hold::LONGEST_S };
    let fullest = MissingList {
        stamp: Stamp { number: u32::MAX, ..STAMP },
        clock: u32::MAX,
        unhealthy: (1..PAGE_SIZE).step_by(2).collect(),
        awaited: (1..PAGE_SIZE).step_by(2).collect(),
        polled: vec![BoatId::LAST_BOAT; 20],
        signer: ListAuthor { staging: Some(Version(u32::MAX)), ..ListAuthor::default() },
        boats_per_shore: u16::MAX,
        instructions: Instruction::for_boats(u32::MAX, Task::Hold(hold), &BitSet::full(512)),
        ..list
    };
    assert!(driftnet_node::wire::fits(&[driftnet_node::wire::Message::MissingList(
        fullest.sign(key, &fleet.trust)
    )]));

    let keys = Keys { rollout: next.public(), ..fleet.trust.keys() };
    let rotation = Change::Rotate(Rotation { keys, releases: [].into(), stages: [].into() });
    assert!(fleet.trust.amend(&rotation.sign(&fleet.root, &fleet.trust).unwrap()));
    assert!(MissingList::verify(&signed, &fleet.trust).is_err());
}

#[test]
fn a_piece_of_a_log() {
    let trust = delta::fleet().trust;
    let pieces = LogPiece::cut(b"started\n", BoatId(1), 300, &Secret::from_seed([11; 32]), &trust);
    assert_eq!(
        LogPiece::unpack(&LogPiece::verify(&pieces[0], &roster(), &trust).unwrap().bytes),
        "started\n"
    );
    expect_vectors("log.txt", pieces.iter().map(|piece| ("piece", piece)));
}

#[test]
fn a_piece_of_a_journal() {
    use driftnet_release::journal::{BootId, Deed, Entry, LastList, Page, Piece, Receipt, RunId, Tag};
    let (trust, version, digest) = (delta::fleet().trust, Version(2), Hash([9; 32]));
    let deeds = [
        Deed::Loading { version, is_revert: true },
        Deed::Loaded { version, digest },
        Deed::Linked { version, digest },
        Deed::Stopping,
        Deed::Stopped,
        Deed::Doubted,
    ];
    let entries =
        deeds.map(|deed| Entry { uptime_ms: 300, unix_s: 400, track: TrackName::DEFAULT, deed }).into();
    let page =
        Page { run: RunId(5), follows: Some(RunId(4)), boot: BootId(6), first: 7, entries, until_ms: 500 };
    let piece = Piece {
        boat: BoatId(1),
        is_oldest: false,
        wants_receipt: true,
        boot: BootId(8),
        uptime_ms: 600,
        last_list: Some(LastList { shore_boot: 10, clock: 700, ago_ms: 800 }),
        pages: vec![page],
    };
    let signed = piece.sign(&Secret::from_seed([11; 32]), &trust);
    assert_eq!(*Piece::verify(&signed, &roster(), &trust).unwrap(), piece);
    let [kept, lacking] =
        [Receipt::Kept, Receipt::Lacking].map(|it| Tag::of(&signed).answer(it).to_le_bytes());
    expect_vectors("journal.txt", [("piece", &signed[..]), ("kept", &kept), ("lacking", &lacking)]);
}

#[test]
fn a_summary_of_rollbacks() {
    let fleet = delta::fleet();
    let sign = |track: &'static str| {
        let summary =
            Summary::new(track.parse().unwrap(), (Epoch::FIRST, 3), [6, 5, 2].map(Version).into_iter());
        (track, summary.sign(&fleet.rollout_key, &fleet.trust).unwrap())
    };
    expect_vectors("summaries.txt", ["default", "sorter"].map(sign));
}

#[test]
fn a_numbered_charter_and_what_mends_a_split() {
    let fleet = delta::fleet();
    let mut trust = fleet.trust.charter().sign_unique([7; 32], &fleet.root).unwrap();
    let rollback = Rollback { track: TrackName::DEFAULT, version: Version(2), epoch: Epoch::FIRST };
    let rollbacks = vec![rollback.sign(&fleet.rollout_key, &trust).unwrap().bytes.clone()];
    let crossing = Crossing::new([RecordId(Hash([9; 32]))].into(), &trust, rollbacks);
    let crossings = [crossing.sign(&fleet.root, &trust).unwrap()];
    let carrier =
        Crossing::carrier(&crossings, &roster(), member(0, "").key).sign(&fleet.root, &trust).unwrap();
    assert!(trust.amend(&carrier));
    let report = SplitReport::sign(BoatId(1), &Secret::from_seed([11; 32]), &trust);
    expect_vectors(
        "splits.txt",
        [("charter", trust.bytes()), ("carrier", &carrier.bytes), ("report", &report)],
    );
}

#[test]
fn word_of_a_slow_radio() {
    let report =
        SlowRadioReport { station: BoatId(300), radio: driftnet_node::RadioNumber::FIRST, percent: 49 };
    let signed = report.sign(&Secret::from_seed([11; 32]), delta::fleet().trust.fleet());
    expect_vectors("slow-radio.txt", [("report", &signed)]);
}

#[test]
fn the_last_words_of_lost_boats() {
    let word =
        |boat, version| verdict::LastWord { boat: BoatId(boat), heard_at: verdict::Clock(1000), version };
    let (stamp, words) = (Stamp { number: 5, shore_boot: 9 }, vec![word(2, Some(3)), word(300, None)]);
    let words = LastWords { track: TrackName::DEFAULT, witness: BoatId(1), stamp, words };
    let signed = words.sign(&Secret::from_seed([11; 32]), &delta::fleet().trust);
    expect_vectors("last_words.txt", [("last_words", &signed)]);
}
