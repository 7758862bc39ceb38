use driftnet_base::{Rng, Time, seconds};
use driftnet_release::{
    BoatId, Hash, MissingList, Stamp, TrackName, Version,
    journal::{BootId, Deed, Entry, Piece, Receipt, RunId, Tag},
};

use super::{
    HostClocks, Journal, Unopened,
    book::{Book, CAPACITY, Position},
    courier::Courier,
};

const BOAT: BoatId = BoatId(3);

fn open(saved: Option<&[u8]>, run: u64) -> Book {
    Book::open(saved, BOAT, RunId(run), BootId(1), 0)
}

fn load(track: TrackName, version: u32) -> Entry {
    let deed = Deed::Loaded { version: Version(version), digest: Hash::of(b"a model") };
    Entry { uptime_ms: 1 << 40, unix_s: u32::MAX, track, deed }
}

fn piece(book: &Book, from: Position) -> (Piece, Position) {
    let (boot, pages) = (BootId(1), Vec::new());
    let mut piece = Piece {
        boat: BOAT,
        is_oldest: false,
        wants_receipt: true,
        boot,
        uptime_ms: 1 << 40,
        last_list: None,
        pages,
    };
    let end = book.fill(&mut piece, from);
    (piece, end)
}

#[test]
fn the_pieces_carry_every_entry_once_and_each_names_the_one_before() {
    let (mut book, track) = (open(None, 0), "the-longest-of-names".parse().unwrap());
    for run in 1..30 {
        (0..run % 7).for_each(|version| book.add(load(track, version as u32)));
        book = open(Some(&book.encode()), run);
    }
    let (mut from, mut sent) = (0, Vec::new());
    while from < book.end() {
        let (piece, end) = piece(&book, from);
        assert!(piece.fits() && end > from && piece.is_oldest == (from == 0));
        assert!(piece.is_oldest || sent.last() == Some(&(piece.pages[0].run, piece.pages[0].first - 1)));
        for page in piece.pages {
            sent.extend((page.first..).take(page.entries.len()).map(|number| (page.run, number)));
        }
        from = end;
    }
    assert!(sent.len() as Position == book.end() && sent.is_sorted_by(|a, b| a < b));
}

#[test]
fn a_full_journal_drops_its_oldest_entries_but_still_says_what_each_track_runs() {
    let (mut book, quiet) = (open(None, 0), "sorter".parse().unwrap());
    book.add(load(quiet, 9));
    (0..3 * CAPACITY as u32).for_each(|version| book.add(load(TrackName::DEFAULT, version)));
    assert_eq!(book.end() - book.oldest(), CAPACITY as Position);
    assert_eq!(book.latest(quiet), Some(load(quiet, 9).deed));
    let (oldest, _) = piece(&book, book.kept);
    assert!(oldest.is_oldest && oldest.pages[0].first > 0, "shore can see the gap");
}

#[test]
fn a_file_that_is_damaged_or_another_boats_counts_as_none() {
    let mut book = open(None, 0);
    book.add(load(TrackName::DEFAULT, 2));
    let file = book.encode();
    assert_eq!(open(Some(&file), 1).end(), 1);
    assert_eq!(Book::open(Some(&file), BoatId(4), RunId(1), BootId(1), 0).end(), 0);
    for bit in 0..8 * file.len() {
        let mut spoilt = file.to_vec();
        spoilt[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(open(Some(&spoilt), 1).end(), 0);
    }
}

#[test]
fn entries_go_again_only_if_shore_lacks_them_and_from_further_back_each_time() {
    let mut book = open(None, 0);
    (0..100).for_each(|version| book.add(load(TrackName::DEFAULT, version)));
    let (mut courier, mut now) = (Courier::new(Time(0), Rng::with_seed(1), &book), Time(0));
    // Sends the rest as one piece, has shore answer, and returns where the piece began.
    let mut exchange = |receipt: Option<Receipt>| loop {
        now += seconds(1);
        assert_eq!(courier.take_turn(now, &book, 1.0, false), None, "the air is busy");
        now += seconds(1);
        let Some(from) = courier.take_turn(now, &book, 1.0, true) else { continue };
        let tag = Tag::of(&now.0.to_le_bytes());
        courier.note_sent(now, 1.0, tag, book.end(), &book);
        let answered = Vec::from_iter(receipt.map(|it| (BOAT, tag.answer(it))));
        let stamp = Stamp { number: (now.0 / 1_000_000) as u32, shore_boot: 1 };
        courier.follow(now, BOAT, &MissingList { stamp, answered, ..MissingList::default() }, &mut book);
        return from;
    };
    let (kept, lacking) = (Some(Receipt::Kept), Some(Receipt::Lacking));
    let answers = [None, None, lacking, kept, lacking, lacking, lacking, kept, None];
    assert_eq!(answers.map(&mut exchange), [0, 100, 100, 0, 100, 84, 52, 0, 100]);
}

#[test]
fn a_boat_goes_back_as_far_as_shore_needs_though_a_list_answers_only_its_last_piece() {
    let mut book = open(None, 0);
    (0..200).for_each(|version| book.add(load(TrackName::DEFAULT, version)));
    book.kept = book.end();
    let (mut courier, mut shore_has, mut answer) = (Courier::new(Time(0), Rng::with_seed(1), &book), 2, None);
    for second in 0..600 {
        let now = Time(0) + seconds(second);
        if second % 30 == 0 {
            let (stamp, answered) =
                (Stamp { number: second as u32, shore_boot: 1 }, Vec::from_iter(answer.take()));
            let list = MissingList { stamp, answered, boats_per_shore: 1, ..MissingList::default() };
            courier.follow(now, BOAT, &list, &mut book);
        }
        let Some(from) = courier.take_turn(now, &book, 1.0, true) else { continue };
        let (tag, end) = (Tag::of(&second.to_le_bytes()), piece(&book, from).1);
        courier.note_sent(now, 1.0, tag, end, &book);
        let receipt = if from <= shore_has { Receipt::Kept } else { Receipt::Lacking };
        shore_has = if receipt == Receipt::Kept { shore_has.max(end) } else { shore_has };
        answer = Some((BOAT, tag.answer(receipt)));
    }
    assert_eq!(shore_has, book.end());
}

#[test]
fn a_run_follows_none_if_a_mark_tells_of_entries_that_the_file_lacks() {
    let mut book = open(None, 1);
    let add = |book: &mut Book| {
        book.add(load(TrackName::DEFAULT, 2));
        (book.encode(), book.mark().unwrap())
    };
    let saves = [add(&mut book), add(&mut book), add(&mut open(Some(&book.encode()), 2))];
    for ((age, (file, _)), (marked, &(_, mark))) in
        saves.iter().enumerate().flat_map(|it| saves.iter().enumerate().map(move |of| (it, of)))
    {
        let mut book = open(Some(file), 3);
        book.check_against(mark);
        let this_run = piece(&book, book.end()).0.pages.pop().unwrap();
        assert_eq!((this_run.run, this_run.follows.is_none()), (RunId(3), marked > age));
    }
}

/// Follows a detector each second for so long, and returns the seconds in which the journal was sure of it.
fn seconds_sure(length_s: u64, is_unscored: impl Fn(u64) -> bool) -> (Vec<u64>, Position) {
    let clocks = HostClocks { boot: BootId(1), uptime: seconds(0), unix_s: 0 };
    let mut journal = Journal::open(Unopened { saved: None, seed: 1 }, BOAT, Time(0), clocks);
    let Entry { track, deed, .. } = load(TrackName::DEFAULT, 2);
    let is_sure = |&second: &u64| {
        journal.follow(Time(0) + seconds(second), track, Some(deed), is_unscored(second));
        journal.book.latest(track) == Some(deed)
    };
    ((0..length_s).filter(is_sure).collect(), journal.book.end())
}

#[test]
fn a_detector_is_doubted_from_the_first_failure_of_health_until_its_next_score() {
    assert_eq!(seconds_sure(8, |second| (3..6).contains(&second)), (vec![0, 1, 2, 6, 7], 3));
}

#[test]
fn a_health_that_keeps_failing_now_and_then_does_not_fill_the_journal() {
    for period_s in [20, 600, 3000] {
        let (sure, entries) = seconds_sure(7 * 86_400, |second| second % period_s >= period_s - 10);
        assert!(sure.iter().all(|second| second % period_s < period_s - 10) && entries < 30, "{entries}");
    }
}

#[test]
fn a_journal_that_0_4_0_wrote_opens_whole() {
    let file = include_bytes!("../../../../verify/upgrade/history-0.4.0/journal");
    let book = Book::open(Some(file), BoatId(1), RunId(0), BootId(1), 0);
    let (mut from, mut loaded) = (0, Vec::new());
    while from < book.end() {
        let (piece, end) = piece(&book, from);
        let deeds = piece.pages.iter().flat_map(|page| &page.entries).map(|it| it.deed);
        loaded.extend(
            deeds.filter_map(|it| if let Deed::Loaded { version, .. } = it { Some(version.0) } else { None }),
        );
        from = end;
    }
    assert_eq!(loaded, [1, 2, 1, 1]);
}
