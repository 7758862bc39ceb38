use std::{
    fs,
    os::unix::fs::FileExt,
    path::Path,
    sync::{atomic::Ordering, mpsc},
    thread,
    time::Duration,
};

use bytes::Bytes;
use driftnet_history::{DatedPiece, Dossier, Filed, Filing, Reading, When};
use driftnet_release::{
    BoatId, Hash, Score, TrackName, Version,
    journal::{BootId, Deed, Entry, Page, Piece, Receipt, RunId, Tag},
};
use driftnet_store::{Place, SECOND_CHARTER};
use rusqlite::Connection;

use super::{
    Clerks, Database, FILE, Files, Reader,
    readings::{MOST_A_DAY, MOST_A_TRACK},
    runs::MOST_BYTES_A_BOAT,
};
use crate::replica::{Replica, Replicas};

const BOAT: BoatId = BoatId(1);
const CHARTER: Bytes = Bytes::from_static(b"a charter");
const PATIENCE: Duration = Duration::from_secs(120);

fn filings(run: u64) -> [Filing; 2] {
    let entries =
        vec![Entry { uptime_ms: 5, unix_s: 0x0fff_ffff, track: TrackName::DEFAULT, deed: Deed::Stopped }];
    let boot = BootId(1);
    let pages = vec![Page { run: RunId(run), follows: None, boot, first: 0, entries, until_ms: 9 }];
    let piece = Piece {
        boat: BOAT,
        is_oldest: true,
        wants_receipt: true,
        boot,
        uptime_ms: 9,
        last_list: None,
        pages,
    };
    [Filing::Name(BOAT, "auk".into()), Filing::Piece(DatedPiece::new(&piece, Tag::of(&[]), When::by(1000)))]
}

fn runs_in(place: &Path) -> usize {
    let chronicle =
        Database::open_to_read(place).ok().flatten().and_then(|it| it.chronicle(BOAT).whole().ok());
    chronicle.map_or(0, |it| it.runs().count())
}

/// Each place holds a run that the other lacks, and is then damaged by `spoil`.
fn start(
    second_charter: &[u8],
    spoil: impl Fn(&Path),
) -> ([tempfile::TempDir; 2], Clerks, mpsc::Receiver<(Place, Filed)>) {
    let places = [1, 2].map(|run| {
        let place = tempfile::tempdir().unwrap();
        Database::open(place.path()).unwrap().0.file(&filings(run)).unwrap();
        place
    });
    fs::write(places[1].path().join(SECOND_CHARTER), second_charter).unwrap();
    spoil(&places[0].path().join(FILE));
    let replicas = Replicas { data: Replica::at(places[0].path()), second: Replica::at(places[1].path()) };
    let (answer, answers) = mpsc::channel();
    let clerks =
        Clerks::start(&Files::new(&replicas, &CHARTER), move |place, filed| _ = answer.send((place, filed)))
            .unwrap();
    (places, clerks, answers)
}

fn wait_until(done: impl Fn() -> bool) {
    let mut looks = (0..PATIENCE.as_millis() / 20).inspect(|_| thread::sleep(Duration::from_millis(20)));
    assert!(looks.any(|_| done()));
}

#[test]
fn each_place_gets_what_only_the_other_had_and_both_answer_for_a_new_piece() {
    let (places, clerks, answers) = start(&CHARTER, |_| ());
    filings(3).into_iter().for_each(|filing| clerks.file(filing));
    let [one, other] = [(); 2].map(|()| answers.recv_timeout(PATIENCE).unwrap());
    assert!(
        one.0 != other.0 && [one.1, other.1].iter().all(|it| matches!(it, Filed::Piece(_, _, Receipt::Kept)))
    );
    wait_until(|| places.iter().all(|place| runs_in(place.path()) == 3));
}

#[test]
fn a_ruined_file_is_set_aside_and_filled_again_from_the_other_place() {
    let (places, _clerks, _) = start(&CHARTER, |file| fs::write(file, [7; 8192]).unwrap());
    wait_until(|| runs_in(places[0].path()) == 1);
    let names = fs::read_dir(places[0].path()).unwrap().map(|it| it.unwrap().file_name());
    assert_eq!(names.filter(|name| name.to_string_lossy().contains("damaged")).count(), 1);
}

#[test]
fn another_fleets_second_place_is_neither_read_nor_written() {
    let (places, clerks, answers) = start(b"another charter", |_| ());
    filings(3).into_iter().for_each(|filing| clerks.file(filing));
    drop(clerks);
    assert_eq!(Vec::from_iter(answers.iter().map(|(place, _)| place)), [Place::Data]);
    assert_eq!(places.each_ref().map(|place| runs_in(place.path())), [2, 1]);
}

#[test]
fn a_flipped_bit_in_a_run_makes_a_gap_and_no_wrong_answer() {
    let place = tempfile::tempdir().unwrap();
    Database::open(place.path()).unwrap().0.file(&filings(1)).unwrap();
    let mut bytes = fs::read(place.path().join(FILE)).unwrap();
    let boats_clock = bytes.windows(4).position(|it| it == [0xff, 0xff, 0xff, 0x7f]).unwrap();
    bytes[boats_clock] ^= 1;
    fs::write(place.path().join(FILE), bytes).unwrap();
    assert_eq!(runs_in(place.path()), 0);
}

const DAY_S: u64 = 86_400;

fn reading(unix_s: u64, version: u32) -> Reading {
    Reading { unix_s, running: Some(Version(version)), score: Some(Score::new(0.9)), is_unhealthy: false }
}

fn report(unix_s: u64, version: u32) -> Filing {
    Filing::Reading(BOAT, TrackName::DEFAULT, reading(unix_s, version))
}

fn file(place: &Path, filings: &[Filing]) {
    Database::open(place).unwrap().0.file(filings).unwrap();
}

fn sql(place: &Path) -> Connection {
    let connection = Connection::open(place.join(FILE)).unwrap();
    connection.busy_timeout(PATIENCE).unwrap();
    connection
}

fn both(places: &[tempfile::TempDir; 2]) -> Files {
    fs::write(places[1].path().join(SECOND_CHARTER), CHARTER).unwrap();
    let [data, second] = places.each_ref().map(|it| Replica::at(it.path()));
    Files::new(&Replicas { data, second }, &CHARTER)
}

/// How many runs the files have, which versions the boat reported, and whether anything was wrong.
fn read(files: &Files) -> (usize, Vec<u32>, bool) {
    let mut reader = Reader::new(files, PATIENCE);
    let Dossier { runs, readings } = reader.dossier(BOAT);
    (runs.len(), readings.iter().map(|it| it.1.running.unwrap().0).collect(), !reader.faults().is_empty())
}

fn zero_the_root_of(place: &Path, table: &str) {
    let page: u32 = sql(place)
        .query_row("SELECT rootpage FROM sqlite_schema WHERE name = ?", [table], |it| it.get(0))
        .unwrap();
    let file = fs::File::options().write(true).open(place.join(FILE)).unwrap();
    file.write_all_at(&[0; 4096], u64::from(page - 1) * 4096).unwrap();
}

#[test]
fn damage_that_a_reader_meets_is_mended_from_the_other_place() {
    let places = [(); 2].map(|()| tempfile::tempdir().unwrap());
    file(places[1].path(), &[&filings(1)[..], &[report(DAY_S, 2), report(2 * DAY_S, 3)]].concat());
    let (files, data) = (both(&places), Files::only_in(places[0].path()));
    let (_clerks, sound) = (Clerks::start(&files, |_, _| ()).unwrap(), (1, vec![2, 3], false));
    wait_until(|| read(&data) == sound);
    let spoil = "UPDATE readings SET version = 6 WHERE version = 2; UPDATE runs SET body = x'00' || body";
    sql(places[0].path()).execute_batch(spoil).unwrap();
    assert_eq!(read(&files), (1, vec![2, 3], true));
    wait_until(|| read(&data) == sound);
}

#[test]
fn a_repair_keeps_what_only_the_damaged_file_has() {
    for table in ["outlines", "reported", "boats"] {
        let spoil = |path: &Path| {
            file(path.parent().unwrap(), &[report(DAY_S, 2)]);
            zero_the_root_of(path.parent().unwrap(), table);
        };
        let (places, _clerks, _) = start(&CHARTER, spoil);
        let is_sound = |place: &Path| {
            sql(place).query_row("PRAGMA integrity_check", [], |it| it.get(0)) == Ok("ok".to_owned())
        };
        wait_until(|| {
            places
                .iter()
                .all(|it| read(&Files::only_in(it.path())) == (2, vec![2], false) && is_sound(it.path()))
        });
    }
}

#[test]
fn a_commit_that_a_crash_cut_short_is_undone_for_a_reader_and_the_place_is_left_as_it_was() {
    let [live, crashed] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    file(live.path(), &filings(1));
    let writer = sql(live.path());
    writer.execute_batch("BEGIN; DELETE FROM runs").unwrap();
    writer.cache_flush().unwrap();
    let names = [FILE.to_owned(), format!("{FILE}-journal")];
    names.iter().for_each(|name| _ = fs::copy(live.path().join(name), crashed.path().join(name)).unwrap());
    let contents = || names.each_ref().map(|name| fs::read(crashed.path().join(name)).unwrap());
    let before = contents();
    assert_eq!(read(&Files::only_in(crashed.path())), (1, vec![], false));
    assert!(contents() == before);
}

#[test]
fn another_programs_long_read_locks_no_reader_out_and_loses_no_filing() {
    let (places, clerks, answers) = start(&CHARTER, |_| ());
    wait_until(|| places.iter().all(|place| runs_in(place.path()) == 2));
    let (other, data) = (sql(places[0].path()), Files::only_in(places[0].path()));
    other.execute_batch("BEGIN; SELECT count(*) FROM runs").unwrap();
    filings(3).into_iter().for_each(|filing| clerks.file(filing));
    assert_eq!(answers.recv_timeout(PATIENCE).unwrap().0, Place::Second);
    for _ in 0..20 {
        thread::sleep(Duration::from_millis(100));
        assert_eq!(read(&data), (2, vec![], false));
    }
    drop(other);
    assert_eq!(answers.recv_timeout(PATIENCE).unwrap().0, Place::Data);
}

#[test]
fn a_place_that_hangs_is_left_out_and_is_not_tried_again_meanwhile() {
    let places = [(); 2].map(|()| tempfile::tempdir().unwrap());
    places.iter().for_each(|place| file(place.path(), &filings(1)));
    let (files, charter) = (both(&places), places[1].path().join(SECOND_CHARTER));
    fs::remove_file(&charter).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &charter, rustix::fs::Mode::RWXU).unwrap();
    Reader::new(&files, Duration::from_millis(100)).names();
    wait_until(|| read(&files) == (1, vec![], true));
    assert_eq!(files.of(Place::Second).stuck_readers.load(Ordering::Relaxed), 1);
}

#[test]
fn what_0_4_0_writes_after_a_fall_back_is_no_damage_and_then_gets_its_sums() {
    let place = tempfile::tempdir().unwrap();
    file(place.path(), &[report(DAY_S, 2)]);
    let as_0_4_0_does = "INSERT OR IGNORE INTO boats VALUES (1, 'auk');
        INSERT OR REPLACE INTO readings VALUES (1, 'default', 86401, 3, 0.9, 0);
        INSERT OR REPLACE INTO readings VALUES (1, 'default', 186400, 4, 0.9, 0);";
    sql(place.path()).execute_batch(as_0_4_0_does).unwrap();
    let files = Files::only_in(place.path());
    assert_eq!(read(&files), (0, vec![2, 3, 4], false));
    let reported = || Reader::new(&files, PATIENCE).reported(BOAT, TrackName::DEFAULT, Version(3));
    assert_eq!(reported().unwrap().earliest, 86_401_000);

    Database::open(place.path()).unwrap().0.inspect().unwrap();
    assert_eq!(reported().unwrap().earliest, 86_401_000);
    sql(place.path())
        .execute_batch("UPDATE readings SET version = 6 WHERE version = 4; UPDATE boats SET name = 'awk'")
        .unwrap();
    assert_eq!(read(&files), (0, vec![2, 3], true));
    assert!(Reader::new(&files, PATIENCE).names().is_empty());
}

#[test]
fn a_shore_takes_only_those_of_anothers_reports_that_tell_it_something_new() {
    let place = tempfile::tempdir().unwrap();
    file(place.path(), &[report(DAY_S, 2)]);
    let readings = [(DAY_S + 5, 2), (DAY_S + 9, 3), (DAY_S + 3600, 2)]
        .map(|it| (TrackName::DEFAULT, reading(it.0, it.1)));
    let dossier = Dossier { runs: Vec::new(), readings: readings.into() };
    file(place.path(), &[Filing::Fetched { shore: BoatId::SHORE, boat: BOAT, dossier: dossier.clone() }]);
    let own = Reader::new(&Files::only_in(place.path()), PATIENCE).dossier(BOAT);
    assert_eq!(Vec::from_iter(own.readings.iter().map(|it| it.1.unix_s - DAY_S)), [0, 9, 3600]);
    assert!(dossier.beyond(&own.fingerprints()).is_empty());
}

#[test]
fn a_boat_cannot_fill_a_place_by_growing_runs_that_it_began_small() {
    let place = tempfile::tempdir().unwrap();
    let deed = Deed::Loaded { version: Version(1), digest: Hash::of(b"a model") };
    let piece = |run: u64, count| {
        let (boot, entry) = (BootId(1), Entry { uptime_ms: 5, unix_s: 0, track: TrackName::DEFAULT, deed });
        let pages = vec![Page {
            run: RunId(run),
            follows: None,
            boot,
            first: 0,
            entries: vec![entry; count],
            until_ms: 9,
        }];
        let piece = Piece {
            boat: BOAT,
            is_oldest: true,
            wants_receipt: true,
            boot,
            uptime_ms: 9,
            last_list: None,
            pages,
        };
        Filing::Piece(DatedPiece::new(&piece, Tag::of(&[]), When::by(1000)))
    };
    file(
        place.path(),
        &Vec::from_iter([1, 8192].iter().flat_map(|&count| (0..21).map(move |run| piece(run, count)))),
    );
    let bytes: i64 =
        sql(place.path()).query_row("SELECT sum(length(body)) FROM runs", [], |it| it.get(0)).unwrap();
    assert!((MOST_BYTES_A_BOAT / 2..=MOST_BYTES_A_BOAT).contains(&bytes), "{bytes}");
}

#[test]
fn a_boat_cannot_fill_a_place_with_reports() {
    let place = tempfile::tempdir().unwrap();
    let count = |table| {
        sql(place.path())
            .query_row(&format!("SELECT count(*) FROM {table}"), [], |it| it.get::<_, i64>(0))
            .unwrap()
    };
    let add = |times: Vec<u64>| {
        let readings = times.into_iter().map(|it| (TrackName::DEFAULT, reading(it, it as u32))).collect();
        Database::open(place.path())
            .unwrap()
            .0
            .take_in(BOAT, None, &Dossier { runs: Vec::new(), readings })
            .unwrap();
    };
    add((0..=MOST_A_DAY as u64).collect());
    assert_eq!(count("readings"), MOST_A_DAY as i64);
    add((0..MOST_A_TRACK as u64 - MOST_A_DAY as u64).map(|it| DAY_S + it * 60).collect());
    assert_eq!(count("readings"), MOST_A_TRACK);
    add(vec![1000 * DAY_S]);
    assert!(
        (MOST_A_TRACK / 2..MOST_A_TRACK).contains(&count("readings"))
            && count("reported") == count("readings")
    );
    assert!(!read(&Files::only_in(place.path())).2);
}
