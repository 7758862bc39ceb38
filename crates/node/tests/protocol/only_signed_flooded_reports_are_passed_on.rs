use std::collections::BTreeMap;

use crate::bench::{Bench, FLEET};
use driftnet_node::{RadioKind, wire::*};
use driftnet_release::*;

const HONEST: u8 = 5;
const CAPTURED: u8 = 6;

fn key(boat: u8) -> Secret<role::Boat> {
    Secret::from_seed([boat; 32])
}

fn stamp(number: u32) -> Stamp {
    Stamp { number, shore_boot: 1 }
}

fn missing_list(number: u32, awaited: &[u8], key: &Secret<role::Rollout>) -> Message {
    let awaited = awaited.iter().map(|&boat| boat.into()).collect();
    Message::MissingList(
        MissingList { stamp: stamp(number), awaited, ..MissingList::default() }.sign(key, &FLEET.trust),
    )
}

/// A report about `boat`, under a missing-report list's number, with `signer`'s key and licence.
fn flooded_report(boat: u8, signer: u8, number: u32, serial: u32) -> Message {
    let state = State { running: None, newest: Version(1), held_percent: 0, waiting: None, refused: None };
    let report = Report { serial, stamp: stamp(number), ..Report::new(BoatId(boat.into()), state) };
    signed_by(signer, &report)
}

fn alarm(boat: u8) -> Message {
    let state = State { running: None, newest: Version(1), held_percent: 0, waiting: None, refused: None };
    let mut report = Report { stamp: stamp(1), ..Report::new(BoatId(boat.into()), state) };
    report.health.is_low = true;
    signed_by(boat, &report)
}

fn signed_by(signer: u8, report: &Report) -> Message {
    let licence = Licence { station: BoatId(signer.into()), key: key(signer).public() };
    Message::FloodedReport(FloodedReport {
        licence: licence.sign(&FLEET.root, &FLEET.trust),
        report: report.sign(&key(signer), &FLEET.trust),
    })
}

/// Hears each message, and returns how often each boat's flooded reports were repeated.
fn repeats(messages: impl IntoIterator<Item = Message>, pause_s: f64) -> BTreeMap<u16, usize> {
    let mut bench = Bench::new();
    for message in messages {
        bench.receive(BoatId(2), Body::Messages(vec![message]));
        bench.wait(pause_s);
    }
    bench.pass(30);
    let mut counts = BTreeMap::new();
    for message in bench.take_said() {
        if let Message::FloodedReport(flooded_report) = message {
            *counts.entry(Report::claimed(&flooded_report.report).unwrap().boat.0).or_default() += 1;
        }
    }
    counts
}

#[test]
fn a_captured_boat_gets_one_turn_for_each_missing_list_and_none_under_another_name() {
    let flood = (1..50)
        .flat_map(|n| [flooded_report(CAPTURED, CAPTURED, n, n), flooded_report(CAPTURED, CAPTURED, 1, n)]);
    let first =
        [missing_list(1, &[HONEST, CAPTURED, 7], &FLEET.rollout_key), flooded_report(7, CAPTURED, 1, 1)];
    let honest = [
        flooded_report(HONEST, CAPTURED, 1, 9),
        flooded_report(HONEST, HONEST, 1, 1),
        flooded_report(HONEST, HONEST, 1, 1),
    ];
    let counts = repeats(first.into_iter().chain(flood).chain(honest), 1.0);
    assert_eq!(counts, [(HONEST.into(), 4), (CAPTURED.into(), 4)].into());
}

#[test]
fn only_a_later_missing_list_from_shore_stops_a_flooded_report() {
    let thief = Secret::from_seed([99; 32]);
    for (number, key, expected) in [(3, &FLEET.rollout_key, 0), (1, &FLEET.rollout_key, 4), (3, &thief, 4)] {
        let messages = [
            missing_list(2, &[HONEST], &FLEET.rollout_key),
            flooded_report(HONEST, HONEST, 2, 1),
            missing_list(number, &[], key),
        ];
        assert_eq!(repeats(messages, 0.0).values().sum::<usize>(), expected);
    }
}

/// The liar keeps the flood's pool empty with a true list, and its names stretch the boat's equal part to minutes. The
/// boat hears each report at its tenth of a second. Returns what it says, and in which.
fn said_in_a_made_up_crowd(kind: RadioKind, reports: &[(u16, Message)], tenths: u16) -> Vec<(u16, Message)> {
    let list = missing_list(1, &Vec::from_iter(HONEST..100), &FLEET.rollout_key);
    let (mut bench, mut said) = (Bench::on(kind), Vec::new());
    for tenth in 0..tenths {
        for name in (tenth % 100..1000).step_by(100) {
            let hello = Message::Hello(bench.node.ledger().digest());
            let advert = Message::GradientAdvert(GradientAdvert { hops: 1, missing_list: 0 });
            bench.receive(BoatId(100 + name), Body::Messages(vec![hello, advert, list.clone()]));
        }
        for (_, report) in reports.iter().filter(|(at, _)| *at == tenth) {
            bench.receive(BoatId(2), Body::Messages(vec![report.clone()]));
        }
        bench.wait(0.1);
        said.extend(bench.take_said().into_iter().map(|message| (tenth, message)));
    }
    said
}

/// How often the report has been repeated after 10.5 s and after 40.
fn repeats_in_a_made_up_crowd(kind: RadioKind, report: &Message) -> [usize; 2] {
    let said = said_in_a_made_up_crowd(kind, &[(600, report.clone())], 1000);
    [705, 1000].map(|by| said.iter().filter(|(at, it)| *at <= by && it == report).count())
}

fn forty_routine_reports() -> Vec<(u16, Message)> {
    (10..50).map(|boat| (600, flooded_report(boat, boat, 1, 1))).collect()
}

#[test]
fn a_made_up_crowd_holds_back_no_alarm() {
    for kind in [RadioKind::Channel, RadioKind::Links] {
        let [soon, later] = repeats_in_a_made_up_crowd(kind, &alarm(HONEST));
        assert!(soon > 0 && later >= 3, "{kind:?}: {soon} and {later}");
    }
}

#[test]
fn nor_a_report_that_is_no_alarm() {
    let [soon, later] = repeats_in_a_made_up_crowd(RadioKind::Links, &flooded_report(HONEST, HONEST, 1, 1));
    assert!(soon > 0 && later >= 3, "it was held back");
}

#[test]
fn routine_reports_use_up_no_frame_that_is_saved_for_alarms() {
    let reports = [forty_routine_reports(), vec![(1500, alarm(HONEST))]].concat();
    let said = said_in_a_made_up_crowd(RadioKind::Channel, &reports, 1605);
    assert!(said.iter().any(|(_, it)| *it == alarm(HONEST)));
}

/// A known bug: a true crowd that hurried them all would fill the air.
#[test]
#[should_panic(expected = "held back")]
fn nor_are_dozens_of_reports_held_back() {
    let reports = forty_routine_reports();
    let said = said_in_a_made_up_crowd(RadioKind::Channel, &reports, 1800);
    assert!(reports.iter().all(|(_, report)| said.iter().any(|(_, it)| it == report)), "some were held back");
}

/// A boat floods nothing until it has a list.
#[test]
fn nor_the_list_from_a_neighbour_that_lacks_it() {
    let (mut bench, list) = (Bench::on(RadioKind::Channel), missing_list(1, &[], &FLEET.rollout_key));
    let greet = |bench: &mut Bench, name, missing_list| {
        let advert = Message::GradientAdvert(GradientAdvert { hops: 1, missing_list });
        let hello = Message::Hello(bench.node.ledger().digest());
        bench.receive(BoatId(name), Body::Messages(vec![hello, advert, list.clone()]));
    };
    for _ in 0..5 {
        for second in 0..80 {
            (second % 20..1000).step_by(20).for_each(|name| greet(&mut bench, 100 + name, 0));
            greet(&mut bench, 2, 7);
            bench.wait(1.0);
        }
        assert!(bench.take_said().contains(&list));
    }
}

/// How often the boat repeats this report, if it hears the list first.
fn repeats_of(bench: &mut Bench, list: MissingList, report: &Report) -> usize {
    let licence = Licence { station: report.boat, key: key(HONEST).public() }.sign(&FLEET.root, &FLEET.trust);
    let flooded = FloodedReport { licence, report: report.sign(&key(HONEST), &FLEET.trust) };
    let list = Message::MissingList(list.sign(&FLEET.rollout_key, &FLEET.trust));
    bench.receive(BoatId(2), Body::Messages(vec![list, Message::FloodedReport(flooded)]));
    bench.pass(30);
    bench.take_said().iter().filter(|said| matches!(said, Message::FloodedReport(_))).count()
}

fn report_of(boat: u16, running: Option<Version>) -> Report {
    let state = State { running, newest: Version(2), held_percent: 100, waiting: None, refused: None };
    Report { stamp: stamp(1), ..Report::new(BoatId(boat), state) }
}

#[test]
fn a_boat_of_any_number_is_awaited_until_a_later_list_has_its_page() {
    for boat in [7, 4095, 4096, 4999, 5000, 12_345, u16::MAX] {
        let (own, other) = (Page::of(BoatId(boat)), Page::of(BoatId(30_000)));
        for (later_page, expected) in [(other, 4), (own, 0)] {
            let mut bench = Bench::new();
            let first = MissingList {
                stamp: stamp(1),
                page: own,
                awaited: [boat].into_iter().collect(),
                ..Default::default()
            };
            let first = Message::MissingList(first.sign(&FLEET.rollout_key, &FLEET.trust));
            bench.receive(BoatId(2), Body::Messages(vec![first]));
            let later = MissingList { stamp: stamp(2), page: later_page, ..Default::default() };
            assert_eq!(repeats_of(&mut bench, later, &report_of(boat, None)), expected, "boat {boat}");
        }
    }
}

#[test]
fn and_can_be_polled_by_a_list_of_any_page() {
    let list = MissingList { stamp: stamp(1), polled: vec![BoatId(u16::MAX)], ..Default::default() };
    assert_eq!(repeats_of(&mut Bench::new(), list, &report_of(u16::MAX, None)), 4);
}

#[test]
fn an_alarm_about_a_version_that_is_rolled_back_goes_no_further() {
    let second = crate::bench::publish(2, &FLEET.factory);
    let (mut fell, mut refused) = (report_of(9, Some(Version(2))), report_of(9, Some(Version::FACTORY)));
    (fell.health.is_low, refused.state.refused) = (true, Some(Version(2)));
    for (alarm, is_rolled_back, expected) in [(&fell, false, 4), (&fell, true, 0), (&refused, true, 0)] {
        let mut bench = Bench::new();
        bench.hear(&second.records[0]);
        if is_rolled_back {
            bench.hear(&FLEET.rollback(&second.release));
        }
        assert_eq!(
            repeats_of(&mut bench, MissingList { stamp: stamp(1), ..Default::default() }, alarm),
            expected
        );
    }
}
