//! A liar fills each unsigned field of the reports' messages with its worst values. The boat on the bench lies between
//! an honest parent, which is nearer to shore, and an honest child.

use crate::bench::{Bench, FLEET, publish};
use bytes::Bytes;
use driftnet_node::{wire::*, *};
use driftnet_release::*;
use driftnet_store::Lane;

const OWN: BoatId = BoatId(1);
const PARENT: BoatId = BoatId(900);
const CHILD: BoatId = BoatId(3);
const LIAR: BoatId = BoatId(4);
const STEPS_A_SECOND: u32 = 20;

const USUAL: Radio = Radio { kind: RadioKind::Channel, bits_per_second: 2_000_000, share: 1.0 };
const SLOW: Radio = Radio { bits_per_second: 100_000, ..USUAL };
const CAPPED: Radio = Radio { bits_per_second: 250_000, share: 0.3, ..USUAL };

struct Line {
    bench: Bench,
    radio: Radio,
    step: u32,
    /// The child's last batch.
    number: u16,
    /// The reports that the parent has been handed.
    home: Vec<Bytes>,
    flooded_reports: usize,
    /// Of batches and receipts.
    airtime_s: f64,
}

impl Line {
    fn new(radio: Radio) -> Self {
        let bench = Bench::with(radio);
        let mut line =
            Self { bench, radio, step: 0, number: 0, home: vec![], flooded_reports: 0, airtime_s: 0.0 };
        line.pass(30, |_, _| {});
        line
    }

    fn say(&mut self, name: BoatId, message: Message) {
        self.bench.receive(name, Body::Messages(vec![message]));
    }

    /// At every step, the liar is shown the batches that the boat has just sent.
    fn pass(&mut self, seconds: u32, mut liar: impl FnMut(&mut Self, &[Batch])) {
        for _ in 0..seconds * STEPS_A_SECOND {
            if self.step.is_multiple_of(4 * STEPS_A_SECOND) {
                self.say(PARENT, Message::Hello(self.bench.node.ledger().digest()));
                self.say(PARENT, Message::GradientAdvert(GradientAdvert { hops: 3, missing_list: 0 }));
            }
            self.step += 1;
            self.bench.wait(1.0 / f64::from(STEPS_A_SECOND));
            let mut batches = Vec::new();
            for message in self.bench.take_said() {
                if matches!(message, Message::Reports(_) | Message::Taken { .. }) {
                    self.airtime_s += self.radio.airtime(size(std::slice::from_ref(&message))).as_secs_f64();
                }
                match message {
                    Message::Reports(batch) => batches.push(batch),
                    Message::FloodedReport(_) => self.flooded_reports += 1,
                    _ => {}
                }
            }
            liar(self, &batches);
            for batch in batches.iter().filter(|batch| batch.to == PARENT) {
                self.home.extend(batch.envelopes.iter().map(|envelope| envelope.report.clone()));
                self.say(PARENT, taken(batch, batch.envelopes.len() as u8));
            }
        }
    }

    /// Whether a report from the child gets to the parent in ten seconds.
    fn carries(&mut self, priority: Priority, meanwhile: impl FnMut(&mut Self, &[Batch])) -> bool {
        self.number += 1;
        let report = Bytes::from(self.number.to_le_bytes().repeat(50));
        self.say(CHILD, batch(self.number, vec![Envelope { priority, report: report.clone() }]));
        self.pass(10, meanwhile);
        self.home.contains(&report)
    }

    /// Whether a flooded report is passed on in so many seconds.
    fn repeats_a_flooded_report(&mut self, seconds: u32, meanwhile: impl FnMut(&mut Self, &[Batch])) -> bool {
        let (key, stamp) = (Secret::from_seed([5; 32]), Stamp { number: 100, shore_boot: 1 });
        let state =
            State { running: None, newest: Version(1), held_percent: 0, waiting: None, refused: None };
        let report = Report { stamp, ..Report::new(CHILD, state) };
        let licence = Licence { station: CHILD, key: key.public() }.sign(&FLEET.root, &FLEET.trust);
        self.say(PARENT, missing_list(stamp.number));
        self.say(
            CHILD,
            Message::FloodedReport(FloodedReport { licence, report: report.sign(&key, &FLEET.trust) }),
        );
        self.pass(seconds, meanwhile);
        self.flooded_reports > 0
    }
}

/// The list awaits the child, and is as long as a missing-report list can be.
fn missing_list(number: u32) -> Message {
    let (stamp, awaited) = (Stamp { number, shore_boot: 1 }, (CHILD.0..PAGE_SIZE).step_by(2).collect());
    Message::MissingList(
        MissingList { stamp, awaited, ..MissingList::default() }.sign(&FLEET.rollout_key, &FLEET.trust),
    )
}

fn batch(number: u16, envelopes: Vec<Envelope>) -> Message {
    Message::Reports(Batch { to: OWN, number, hops: u8::MAX, envelopes })
}

fn junk(priority: Priority, count: usize, len: usize) -> Vec<Envelope> {
    vec![Envelope { priority, report: vec![0xff; len].into() }; count]
}

fn taken(batch: &Batch, count: u8) -> Message {
    Message::Taken { from: OWN, number: batch.number, count, rest_ms: 0 }
}

fn symbol(line: &mut Line, _: &[Batch]) {
    let symbol =
        Symbol { number: 0, xor: Default::default(), half: None, bytes: vec![0; SYMBOL_SIZE].into() };
    line.bench.receive(LIAR, Body::Symbol(ChunkId { stream: StreamId(0), number: 0 }, symbol));
}

/// The lie lasts five minutes. Alarms, urgent reports, the rest and receipts each have a tenth of the air, and a
/// minute's savings; no lie here gets more than two of them.
#[track_caller]
fn is_harmless(radio: Radio, liar: impl FnMut(&mut Line, &[Batch])) {
    let mut line = Line::new(radio);
    line.pass(300, liar);
    assert!(line.airtime_s <= 0.2 * 360.0, "{radio:?}: it sent for {} s", line.airtime_s);
    line.pass(90, |_, _| {});
    for priority in [Priority::Alarm, Priority::Urgent, Priority::Soon] {
        assert!(line.carries(priority, |_, _| {}), "{radio:?}: {priority:?} is still held up");
    }
}

#[test]
fn any_count_of_hops_under_any_name() {
    for hops in [0, 1, UNREACHABLE - 2, UNREACHABLE - 1, UNREACHABLE, u8::MAX] {
        is_harmless(USUAL, |line, _| {
            let name = [BoatId::SHORE, PARENT, BoatId(u16::MAX), BoatId(line.step as u16 % 50)];
            line.say(
                name[line.step as usize % 4],
                Message::GradientAdvert(GradientAdvert { hops, missing_list: u16::MAX }),
            );
        });
    }
}

#[test]
fn envelopes_of_any_priority_length_and_number() {
    let shapes =
        [(0, 0), (700, 0), (1, 63), (20, 64), (7, MAX_REPORT_SIZE), (1, MAX_REPORT_SIZE + 1), (1, 1400)];
    for priority in [Priority::Alarm, Priority::Urgent, Priority::Soon, Priority::Whenever] {
        for (count, len) in shapes {
            is_harmless(SLOW, |line, _| line.say(LIAR, batch(line.step as u16, junk(priority, count, len))));
        }
    }
}

#[test]
fn a_bag_full_of_false_alarms() {
    let mut line = Line::new(SLOW);
    line.pass(600, |line, sent| {
        line.say(BoatId::SHORE, Message::GradientAdvert(GradientAdvert { hops: 0, missing_list: 0 }));
        line.say(LIAR, batch(line.step as u16, junk(Priority::Alarm, 7, MAX_REPORT_SIZE)));
        sent.iter().for_each(|batch| line.say(batch.to, taken(batch, 1)));
    });
    line.pass(110, symbol);
    assert!(line.carries(Priority::Urgent, symbol));
}

#[test]
fn a_newer_report_overtakes_an_older_one_and_a_forged_one_displaces_none() {
    let report = |serial, signer| {
        let state =
            State { running: None, newest: Version(1), held_percent: 0, waiting: None, refused: None };
        Report { serial, ..Report::new(CHILD, state) }.sign(&Secret::from_seed([signer; 32]), &FLEET.trust)
    };
    for (priority, expected) in [(Priority::Urgent, [9, 1, 2]), (Priority::Alarm, [1, 2, 9])] {
        let mut line = Line::new(USUAL);
        let reports = [report(1, 5), report(2, 5), report(9, 6)];
        line.say(CHILD, batch(1, reports.map(|report| Envelope { priority, report }).into()));
        line.pass(10, |_, _| {});
        // The relay's own first report can leave at any moment of these ten seconds.
        let home = line.home.iter().map(|it| Report::claimed(it).unwrap());
        let serials: Vec<_> = home.filter(|it| it.boat != OWN).map(|it| it.serial).collect();
        assert_eq!(serials, expected);
    }
}

#[test]
fn many_batches_to_a_frame() {
    for envelopes in [vec![], junk(Priority::Alarm, 1, 64)] {
        is_harmless(SLOW, |line, _| {
            let batches = (0..18).map(|n| batch((line.step * 18 + n) as u16, envelopes.clone()));
            line.bench.receive(LIAR, Body::Messages(batches.collect()));
        });
    }
}

#[test]
fn receipts_for_any_number_of_envelopes() {
    for count in [0, 1, u8::MAX] {
        is_harmless(SLOW, |line, sent| {
            if line.step.is_multiple_of(STEPS_A_SECOND) {
                line.say(LIAR, batch(line.step as u16, junk(Priority::Alarm, 7, MAX_REPORT_SIZE)));
            }
            sent.iter().for_each(|batch| line.say(batch.to, taken(batch, count)));
        });
    }
}

#[test]
fn the_childs_next_batch_numbers() {
    is_harmless(USUAL, |line, _| line.say(CHILD, batch(line.step as u16 % 32, junk(Priority::Soon, 1, 64))));
}

#[test]
fn a_thousand_false_names_under_a_cap() {
    let mut line = Line::new(CAPPED);
    line.pass(60, |line, _| line.say(BoatId(1000 + line.step as u16), Message::Hello(Digest::default())));
    line.say(PARENT, missing_list(1));
    line.carries(Priority::Urgent, |_, _| {});
    // The boat's count of its neighbours is put right at its next hello, which those names have put off.
    while line.bench.node.status().neighbours > 1 {
        line.pass(1, |_, _| {});
    }
    line.pass(30, |_, _| {});
    assert!(line.carries(Priority::Urgent, |_, _| {}) && line.repeats_a_flooded_report(20, |_, _| {}));
}

#[test]
fn a_wrong_missing_list_tag_does_not_crowd_out_flooded_reports() {
    let wrong_tag = |line: &mut Line, _: &[Batch]| {
        line.say(LIAR, Message::GradientAdvert(GradientAdvert { hops: 9, missing_list: 7 }))
    };
    assert!(Line::new(SLOW).repeats_a_flooded_report(20, wrong_tag));
}

#[test]
fn symbols_hold_routine_reports_only_while_the_boat_gains_by_the_release() {
    let mut line = Line::new(USUAL);
    let version = publish(2, &FLEET.factory);
    line.bench.deliver(&version);
    line.pass(1, symbol);
    assert!(!line.carries(Priority::Soon, symbol) && line.carries(Priority::Urgent, symbol));
    line.pass(40, symbol);
    assert!(line.carries(Priority::Soon, symbol));
}

/// The boat has gained all of one release, and nobody has the bytes of the next.
#[test]
fn on_links_a_download_holds_routine_reports_only_until_its_symbols_stop() {
    let mut line = Line::new(Radio { kind: RadioKind::Links, ..USUAL });
    let second = publish(2, &FLEET.factory);
    line.bench.hear(&second.records[0]);
    line.bench.hear(&publish(3, &second).records[0]);
    line.bench.work(&[Lane::Records]);
    assert!(!line.carries(Priority::Soon, |_, _| {}), "the first symbols may be many hops away");
    line.bench.deliver(&second);
    line.pass(15, |_, _| {});
    assert!(line.carries(Priority::Soon, |_, _| {}));
}

#[test]
fn a_rest_holds_back_only_routine_reports_and_not_for_long() {
    let mut line = Line::new(USUAL);
    let ask_for_a_rest = |line: &mut Line, sent: &[Batch]| {
        for batch in sent {
            let count = batch.envelopes.len() as u8;
            line.say(PARENT, Message::Taken { from: OWN, number: batch.number, count, rest_ms: u16::MAX });
        }
    };
    assert!(line.carries(Priority::Urgent, ask_for_a_rest));
    let routine = junk(Priority::Soon, 1, 64);
    line.say(CHILD, batch(100, routine.clone()));
    let urgent = junk(Priority::Urgent, 1, 65);
    line.say(CHILD, batch(101, urgent.clone()));
    line.pass(8, ask_for_a_rest);
    assert!(line.home.contains(&urgent[0].report) && !line.home.contains(&routine[0].report));
    line.pass(4, ask_for_a_rest);
    assert!(line.home.contains(&routine[0].report));
}
