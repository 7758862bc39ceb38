use driftnet_release::{
    BoatId, Hash, TrackName, Version,
    journal::{BootId, Deed, Entry, Page, Piece, Receipt, RunId, Tag},
};

use crate::{Chronicle, DatedPiece, Filed, Gap, State, Timeline, When};

const MINUTE: u64 = 60_000;
const HOUR: u64 = 60 * MINUTE;
/// When each story begins.
const T: u64 = 500_000 * HOUR;

/// Run and boot have one number. Each load is an uptime and a version.
fn page(run: u64, follows: Option<u64>, first: u32, loads: &[(u64, u32)], until_ms: u64) -> Page {
    let entry = |&(uptime_ms, version): &(u64, u32)| Entry {
        uptime_ms,
        unix_s: 7,
        track: TrackName::DEFAULT,
        deed: Deed::Loaded { version: Version(version), digest: Hash::of(&version.to_le_bytes()) },
    };
    let entries = loads.iter().map(entry).collect();
    Page { run: RunId(run), follows: follows.map(RunId), boot: BootId(run as u32), first, entries, until_ms }
}

/// The piece is written as its last page ends, and shore's clock then reads `at`.
fn send(chronicle: &mut Chronicle, at: u64, is_oldest: bool, pages: &[Page]) -> Receipt {
    let &Page { boot, until_ms: uptime_ms, .. } = pages.last().unwrap();
    let piece = Piece {
        boat: BoatId(1),
        is_oldest,
        wants_receipt: true,
        boot,
        uptime_ms,
        last_list: None,
        pages: pages.into(),
    };
    let written = When { earliest: at - 2000, latest: at + 2000 };
    let Filed::Piece(.., receipt) = DatedPiece::new(&piece, Tag::of(&[]), written).file(chronicle) else {
        panic!()
    };
    receipt
}

/// Each span that the time may lie in: a version, or why it is unknown.
fn at(chronicle: &Chronicle, unix_ms: u64) -> Vec<Result<u32, Gap>> {
    let answer = |state: &State| match *state {
        State::Running { version, .. } => Ok(version.0),
        State::Unknown(gap) => Err(gap),
        _ => panic!("these stories have only loads"),
    };
    Timeline::new(chronicle.clone(), TrackName::DEFAULT)
        .at(unix_ms)
        .iter()
        .map(|it| answer(&it.state))
        .collect()
}

#[test]
fn a_time_is_certain_only_between_an_entry_and_the_boats_last_word() {
    let mut chronicle = Chronicle::default();
    assert_eq!(at(&chronicle, T), [Err(Gap::Unheard)]);
    send(&mut chronicle, T + 2 * HOUR, true, &[page(1, None, 0, &[(0, 1), (HOUR, 2)], 2 * HOUR)]);
    assert_eq!(at(&chronicle, T - MINUTE), [Err(Gap::BeforeJournal)]);
    assert_eq!(at(&chronicle, T + MINUTE), [Ok(1)]);
    assert_eq!(at(&chronicle, T + HOUR), [Ok(1), Ok(2)]);
    assert_eq!(at(&chronicle, T + HOUR + MINUTE), [Ok(2)]);
    assert_eq!(at(&chronicle, T + 3 * HOUR), [Err(Gap::Unheard)]);
    send(&mut chronicle, T + 4 * HOUR, false, &[page(1, None, 2, &[], 4 * HOUR)]);
    assert_eq!(at(&chronicle, T + 3 * HOUR), [Ok(2)]);
}

#[test]
fn a_run_that_shore_never_heard_is_placed_between_its_neighbours() {
    let mut chronicle = Chronicle::default();
    send(&mut chronicle, T + HOUR, true, &[page(1, None, 0, &[(0, 1)], HOUR)]);
    // The second run lasted 70 of the 72 hours between the others.
    let later = [
        page(1, None, 1, &[], HOUR),
        page(2, Some(1), 0, &[(0, 2), (30 * HOUR, 3)], 70 * HOUR),
        page(3, Some(2), 0, &[(0, 3)], HOUR),
    ];
    send(&mut chronicle, T + 74 * HOUR, false, &later);
    assert_eq!(at(&chronicle, T + 2 * HOUR), [Err(Gap::Restart), Ok(2)]);
    assert_eq!(at(&chronicle, T + 20 * HOUR), [Ok(2)]);
    assert_eq!(at(&chronicle, T + 32 * HOUR), [Ok(2), Ok(3)]);
    assert_eq!(at(&chronicle, T + 50 * HOUR), [Ok(3)]);
}

#[test]
fn lost_entries_are_a_gap_even_if_the_same_version_runs_on_both_sides() {
    let mut chronicle = Chronicle::default();
    send(&mut chronicle, T + HOUR, true, &[page(1, None, 0, &[(0, 1)], HOUR)]);
    let after_a_gap = [page(1, None, 9, &[(5 * HOUR, 1)], 6 * HOUR)];
    assert_eq!(send(&mut chronicle, T + 6 * HOUR, false, &after_a_gap), Receipt::Lacking);
    assert_eq!(at(&chronicle, T + 3 * HOUR), [Err(Gap::Unheard)]);
    assert_eq!(send(&mut chronicle, T + 6 * HOUR, true, &after_a_gap), Receipt::Kept);
    assert_eq!(at(&chronicle, T + 30 * MINUTE), [Ok(1)], "what shore knew before the gap, it still knows");
    assert_eq!(at(&chronicle, T + 3 * HOUR), [Err(Gap::Lost)]);
    assert_eq!(at(&chronicle, T + 5 * HOUR + MINUTE), [Ok(1)]);
}

#[test]
fn a_run_with_no_earliest_time_casts_no_doubt_on_the_past() {
    let mut chronicle = Chronicle::default();
    send(&mut chronicle, T + HOUR, true, &[page(1, None, 0, &[(0, 5)], HOUR)]);
    let after_a_wipe = [page(2, None, 0, &[(0, 1)], MINUTE), page(3, Some(2), 0, &[(0, 1)], MINUTE)];
    send(&mut chronicle, T + 9 * HOUR, true, &after_a_wipe);
    assert_eq!(at(&chronicle, T + 30 * MINUTE), [Ok(5)]);
    assert!(at(&chronicle, T + 5 * HOUR).contains(&Err(Gap::Lost)));
}

#[test]
fn two_hulls_under_one_name_give_both_answers() {
    let mut chronicle = Chronicle::default();
    send(&mut chronicle, T + HOUR, true, &[page(1, None, 0, &[(0, 1)], HOUR)]);
    send(&mut chronicle, T + HOUR, true, &[page(2, Some(1), 0, &[(0, 2)], 40 * MINUTE)]);
    assert_eq!(at(&chronicle, T + 30 * MINUTE), [Ok(1), Ok(2)]);
}

#[test]
fn once_shores_clock_has_been_set_an_earlier_time_covers_both_readings() {
    let mut chronicle = Chronicle::default();
    send(&mut chronicle, T + HOUR - 24 * HOUR, true, &[page(1, None, 0, &[(0, 1), (30 * MINUTE, 2)], HOUR)]);
    send(&mut chronicle, T + 3 * HOUR, false, &[page(1, None, 2, &[(2 * HOUR, 3)], 3 * HOUR)]);
    assert!(at(&chronicle, T + 10 * MINUTE).contains(&Ok(1)));
    assert_eq!(at(&chronicle, T + HOUR), [Ok(2)]);
    assert_eq!(at(&chronicle, T + 150 * MINUTE), [Ok(3)]);
}

#[test]
fn runs_that_follow_each_other_in_a_circle_are_still_listed() {
    let mut chronicle = Chronicle::default();
    send(
        &mut chronicle,
        T,
        true,
        &[page(1, Some(2), 0, &[(0, 1)], HOUR), page(2, Some(1), 0, &[(0, 2)], HOUR)],
    );
    assert_eq!(at(&chronicle, T - MINUTE), [Ok(2)]);
}

/// A boat goes back only until shore has the entry before its piece. See journal/bugs/35.5.
#[test]
#[should_panic = "shore does not ask"]
fn a_run_that_every_copy_has_lost_is_asked_for_again() {
    let mut chronicle = Chronicle::default();
    let runs = [page(1, None, 0, &[(0, 1)], HOUR), page(2, Some(1), 0, &[(0, 2)], HOUR)];
    send(&mut chronicle, T, true, &runs);
    let mut damaged = Chronicle::from_iter(chronicle.run(RunId(2)).cloned());
    let receipt = send(&mut damaged, T + HOUR, false, &[page(2, Some(1), 1, &[], 2 * HOUR)]);
    assert!(receipt == Receipt::Lacking, "shore does not ask");
}
