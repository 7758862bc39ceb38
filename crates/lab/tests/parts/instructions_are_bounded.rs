//! What shore's lists carry of its holds and requests for logs, and what it believes of the answers.

use std::{collections::BTreeSet, time::Duration};

use driftnet_release::*;
use driftnet_shore::*;

use crate::shore_alone::{fleet::noise, *};

fn boat(number: u16) -> Addressees {
    Addressees { names: vec![format!("boat{number}")], ..Addressees::default() }
}

fn hold(boats: Addressees) -> Order {
    Order::Hold { boats, length: Duration::from_secs(86_400), on_every_track: true }
}

fn listed(shore: &ShoreAlone) -> Vec<(BoatId, u32)> {
    shore.missing_list.instructions.iter().flat_map(|it| it.boats().map(|boat| (boat, it.number))).collect()
}

fn pieces(log: &[u8], (boat, number): (BoatId, u32)) -> Vec<bytes::Bytes> {
    LogPiece::cut(log, boat, number, &key(boat.0), &FLEET.trust)
}

#[test]
fn a_whole_fleets_logs_are_fetched_a_few_at_a_time_past_boats_that_never_answer() {
    let mut shore = ShoreAlone::new();
    shore.hear(1..=BOATS, |_| {});
    shore.order(Order::Logs(Addressees::default())).unwrap().unwrap();
    let mut got = Vec::new();
    for _ in 0..60 {
        shore.wait(10);
        assert!(listed(&shore).len() <= 16);
        for asked in listed(&shore).into_iter().filter(|(boat, _)| boat.0 > 40) {
            pieces(b"well\n", asked).into_iter().for_each(|piece| shore.deliver(piece));
        }
        while let Some(log) = shore.node.poll_boat_log() {
            shore.node.handle_boat_log_saved(log.boat, true);
            got.push(log.boat.0);
        }
    }
    got.sort();
    assert_eq!(got, Vec::from_iter(41..=BOATS));
    shore.restart();
    assert!(shore.view().boats.iter().all(|boat| boat.log_awaited == (boat.id.0 <= 40)));
}

#[test]
fn a_boat_has_not_answered_until_its_log_is_saved() {
    let mut shore = ShoreAlone::new();
    shore.order(Order::Logs(boat(7))).unwrap().unwrap();
    for is_saved in [None, Some(false), Some(true)] {
        shore.wait(70);
        pieces(b"well\n", listed(&shore)[0]).into_iter().for_each(|piece| shore.deliver(piece));
        let log = shore.node.poll_boat_log().unwrap();
        shore.wait(70);
        match is_saved {
            None => shore.restart(),
            Some(is_saved) => shore.node.handle_boat_log_saved(log.boat, is_saved),
        }
        assert_eq!(shore.view().boats[6].log_awaited, is_saved != Some(true));
    }
}

#[test]
fn a_log_must_be_the_boats_own_and_answer_this_request_and_cannot_steer_a_terminal() {
    let mut shore = ShoreAlone::new();
    shore.order(Order::Logs(boat(7))).unwrap().unwrap();
    shore.wait(12);
    let (asked, log) =
        (listed(&shore)[0], [noise(1, 50_000), "\n\x1b[2J\r\u{9b}\u{202e}Ålesund\n".into()].concat());
    let forged = LogPiece::cut(b"forged", asked.0, asked.1, &key(8), &FLEET.trust);
    let (stale, unasked) = (pieces(b"old", (asked.0, asked.1 - 1)), pieces(b"unasked", (BoatId(8), asked.1)));
    let cut_short = pieces(&noise(2, 3000), asked).split_off(1);
    [forged, stale, unasked, cut_short].concat().into_iter().for_each(|piece| shore.deliver(piece));
    assert_eq!(shore.node.poll_boat_log(), None);

    let sent = pieces(&log, asked);
    assert!((2..=12).contains(&sent.len()) && sent.iter().all(|piece| piece.len() <= MAX_REPORT_SIZE));
    sent.into_iter().rev().for_each(|piece| shore.deliver(piece));
    let text = shore.node.poll_boat_log().unwrap().text;
    assert!(text.ends_with("\n\\u{1b}[2J\\r\\u{9b}\\u{202e}Ålesund\n"), "{text}");
    assert!(!text.chars().any(|it| it.is_control() && !"\n\t".contains(it)));
}

#[test]
fn more_holds_than_a_list_has_room_for_take_turns() {
    let mut shore = ShoreAlone::new();
    for number in 1..=BOATS {
        shore.order(hold(boat(number))).unwrap().unwrap();
        shore.wait(3);
        assert!(listed(&shore).iter().any(|(boat, _)| boat.0 == number));
    }
    shore.restart();
    let mut seen = BTreeSet::new();
    for _ in 0..600 {
        shore.wait(1);
        seen.extend(listed(&shore));
        assert!(shore.missing_list.instructions.iter().map(Instruction::size).sum::<usize>() <= 400);
    }
    assert_eq!(seen.len(), usize::from(BOATS));
}

#[test]
fn a_hold_is_listed_until_the_boat_confirms_that_very_order() {
    let mut shore = ShoreAlone::new();
    shore.order(hold(Addressees::default())).unwrap().unwrap();
    shore.wait(2);
    let number = listed(&shore)[0].1;
    shore.hear(1..=BOATS, |report| {
        report.health.is_held = true;
        report.health.shore_hold = Some(number - u32::from(report.boat.0 == 9));
    });
    shore.wait(10);
    assert_eq!(listed(&shore), [(BoatId(9), number)]);
    assert!(shore.view().boats.iter().all(|boat| boat.hold.unwrap().confirmed == (boat.id.0 != 9)));
}

fn restored() -> ShoreAlone {
    let mut shore = ShoreAlone::new();
    shore.restart_with(notes_of_restore(&shore.notes(), 0, 7).0);
    shore
}

/// Boat 1 obeys an order that shore has lost, whose number is ahead of the clock. Returns whether it counts as held by a
/// new order, and whether it would take that. If it had reported, it must not need to report again for that.
fn holding_a_boat_that_is_ahead(mut shore: ShoreAlone, lead: u32, has_reported: bool) -> (bool, bool) {
    let obeyed = shore.clock().0 + 6 + lead;
    shore.hear([if has_reported { 1 } else { 2 }], |report| report.health.shore_hold = Some(obeyed));
    shore.order(hold(boat(1))).unwrap().unwrap();
    shore.wait(600);
    let passes = |shore: &ShoreAlone| {
        shore.view().boats[0].hold_order.is_some_and(|it| it.again_as.unwrap_or(it.number) > obeyed)
    };
    let passed_at_once = passes(&shore);
    shore.hear([1], |report| report.health.shore_hold = Some(obeyed));
    let would_take_it = if has_reported { passed_at_once } else { passes(&shore) };
    (shore.view().boats[0].hold.is_none_or(|it| it.confirmed), would_take_it)
}

#[test]
fn a_new_hold_passes_the_number_of_one_that_shore_has_lost() {
    for has_reported in [true, false] {
        for lead in [0, 1, 500, 1 << 30] {
            assert_eq!(holding_a_boat_that_is_ahead(restored(), lead, has_reported), (false, true), "{lead}");
        }
        // A captured boat cannot use the numbers up.
        assert_eq!(
            holding_a_boat_that_is_ahead(restored(), u32::MAX - (1 << 27), has_reported),
            (false, false)
        );
    }
}

#[test]
fn even_if_shore_does_not_know_that_it_has_lost_anything() {
    for lead in [0, 1, 500, 1 << 30] {
        assert_eq!(holding_a_boat_that_is_ahead(ShoreAlone::new(), lead, true), (false, true), "{lead}");
    }
    assert_eq!(holding_a_boat_that_is_ahead(ShoreAlone::new(), u32::MAX - (1 << 27), true), (false, false));
    assert!(!holding_a_boat_that_is_ahead(ShoreAlone::new(), 500, false).0);
}

#[test]
fn a_hold_ends_on_time_though_shore_restarts() {
    let mut shore = ShoreAlone::new();
    let length = Duration::from_secs(600);
    shore.order(Order::Hold { boats: boat(7), length, on_every_track: true }).unwrap().unwrap();
    shore.wait(5);
    for left_s in [400, 200, 0] {
        shore.wait(195);
        shore.restart();
        // Each restart loses what shore has counted since its last save.
        let shown_s = shore.view().boats[6].hold.unwrap().left_s;
        assert!((left_s..=left_s + 10).contains(&shown_s), "{shown_s}");

        // A boat that has been away until now takes the hold's end from the list.
        shore.wait(5);
        let MissingList { instructions, clock, .. } = &shore.missing_list;
        let Task::Hold(hold) = instructions[0].task else { panic!("{instructions:?}") };
        assert_eq!(hold.left_s(*clock), if left_s == 0 { 0 } else { shown_s });
    }
}

#[test]
fn at_the_limit_of_holds_only_an_order_that_adds_one_is_refused() {
    let mut shore = ShoreAlone::new();
    let tracks = Vec::from_iter((0..10).map(|it| format!("track{it}").parse::<TrackName>().unwrap()));
    for &track in &tracks {
        let factory = FLEET.factory.release.model;
        let founding = Founding { track, boats: Selection::default(), key: None, factory, delta: None };
        let record = Subject::Track(founding).sign(&FLEET.root, shore.node.ledger().trust()).unwrap();
        assert_eq!(shore.submit(&record), Some(Ok(())));
    }
    let give = |shore: &mut ShoreAlone, track, number, seconds| {
        let order =
            Order::Hold { boats: boat(number), length: Duration::from_secs(seconds), on_every_track: false };
        let ticket = shore.node.order_as(shore.time(), track, order, None);
        shore.carry_out();
        while shore.answers.last().is_none_or(|it| it.0 != ticket) {
            shore.pass_a_second();
        }
        shore.answers.pop().unwrap().1
    };
    for &track in &tracks {
        (1..=BOATS).for_each(|number| give(&mut shore, track, number, 86_400).unwrap());
    }
    assert!(give(&mut shore, TrackName::DEFAULT, 1, 600).unwrap_err().contains("at most 2000"));
    assert_eq!(give(&mut shore, tracks[0], 1, 600), Ok(()));
    assert_eq!(give(&mut shore, tracks[0], 2, 0), Ok(()));
    assert_eq!(give(&mut shore, TrackName::DEFAULT, 3, 0), Ok(()));
    assert_eq!(shore.order(Order::Logs(boat(4))), Some(Ok(())));
}
