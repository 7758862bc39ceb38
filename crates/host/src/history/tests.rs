use std::{fs, path::Path, sync::mpsc, thread, time::Duration};

use bytes::Bytes;
use driftnet_history::{DatedPiece, Filed, Filing, When};
use driftnet_release::{
    BoatId, TrackName,
    journal::{BootId, Deed, Entry, Page, Piece, Receipt, RunId, Tag},
};
use driftnet_store::{Place, SECOND_CHARTER};

use super::{Clerks, Database, FILE};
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
    let chronicle = Database::open_to_read(place).ok().flatten().and_then(|it| it.chronicle(BOAT).ok());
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
        Clerks::start(&replicas, &CHARTER, move |place, filed| _ = answer.send((place, filed))).unwrap();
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
