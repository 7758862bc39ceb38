//! Shore's history. The first part is a time as the operator writes it, and the second is damage to the file: each three bytes
//! are a place and its new value. The other parts are a boat's runs, as another shore sends them and as a row holds them.

use std::{fs, os::unix::fs::FileExt};

use driftnet_control::history::{Fleet, History, HistoryArgs, search, to_csv};
use driftnet_history::{Chronicle, DatedPiece, Filing, Reading, When};
use driftnet_host::history::{Database, FILE, Files};
use driftnet_release::{BoatId, TrackName, Version, journal};
use tempfile::TempDir;

use crate::{FLEET, joined, parts, roster, statements::journal_piece};

const BOAT: BoatId = BoatId(1);
const NOW_S: u64 = 1_800_000_000;

pub fn run(input: &[u8]) {
    let mut parts = parts(input);
    let (Some(time), Some(damage)) = (parts.next(), parts.next()) else { return };
    let filings = filings(parts);
    let folder = folder_with(&filings);
    let file = fs::File::options().write(true).open(folder.path().join(FILE)).unwrap();
    for &[high, low, value] in damage.as_chunks().0 {
        file.write_all_at(&[value], u16::from_be_bytes([high, low]).into()).unwrap();
    }
    for question in questions(&String::from_utf8_lossy(time)).into_iter().flat_map(HistoryArgs::parse) {
        if let Ok(history) = search(&Files::only_in(folder.path()), &fleet(), &question) {
            let _ = (to_csv(&history, false), to_csv(&history, true));
        }
    }
    let _ = Database::open(folder.path()).and_then(|(mut database, _)| database.file(&filings));
}

fn filings<'a>(runs: impl Iterator<Item = &'a [u8]>) -> Vec<Filing> {
    let reading = Reading { unix_s: NOW_S - 60, running: Some(Version(2)), score: None, is_unhealthy: false };
    let runs = runs.filter_map(|part| postcard::from_bytes(part).ok()).map(|runs| Filing::Runs(BOAT, runs));
    [Filing::Name(BOAT, "auk".into()), Filing::Reading(BOAT, TrackName::DEFAULT, reading)].into_iter().chain(runs).collect()
}

fn folder_with(filings: &[Filing]) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    Database::open(folder.path()).unwrap().0.file(filings).unwrap();
    folder
}

fn fleet() -> Fleet {
    Fleet { track: TrackName::DEFAULT, now_s: NOW_S, scope: Default::default(), doubts: Vec::new() }
}

pub(crate) fn answer() -> History {
    let folder = folder_with(&filings([&runs()[..]].into_iter()));
    let question = HistoryArgs { health: true, ..HistoryArgs::default() }.parse().unwrap();
    search(&Files::only_in(folder.path()), &fleet(), &question).unwrap()
}

fn questions(time: &str) -> [HistoryArgs; 4] {
    let time = || Some(time.to_owned());
    [
        HistoryArgs { at: time(), ..HistoryArgs::default() },
        HistoryArgs { since: time(), health: true, ..HistoryArgs::default() },
        HistoryArgs { until: time(), boats: vec!["auk".into()], ..HistoryArgs::default() },
        HistoryArgs { version: Some(2), ..HistoryArgs::default() },
    ]
}

/// A boat's runs, encoded.
pub(crate) fn runs() -> Vec<u8> {
    let piece = journal::Piece::verify(&journal_piece(), &roster(), &FLEET.trust).unwrap();
    let mut chronicle = Chronicle::default();
    DatedPiece::new(&piece, journal::Tag::of(&[]), When::exactly(NOW_S * 1000)).file(&mut chronicle);
    postcard::to_stdvec(&Vec::from_iter(chronicle.runs())).unwrap()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let seed = |time: &str, damage: &[u8]| joined([time.into(), damage.into(), runs(), runs()]);
    vec![seed("now", &[]), seed("3h ago", &[0x2f, 0xf0, 1]), seed("2027-01-15 08:00+01:00", &[0x40, 4, 9])]
}
