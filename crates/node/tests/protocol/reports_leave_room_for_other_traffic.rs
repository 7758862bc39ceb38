//! Beside other traffic a delivery takes several times as long, and reports pile up meanwhile. The boat on the bench is
//! one of a crowd, and the only boat that is nearer to shore never answers.

use crate::bench::{Bench, FLEET, publish};
use driftnet_node::{wire::*, *};
use driftnet_release::*;
use driftnet_store::Lane;

const OWN: BoatId = BoatId(1);
const CHILD: BoatId = BoatId(2);
const PARENT: BoatId = BoatId(900);
const CROWD: u16 = 50;
const RADIO: Radio = Radio { kind: RadioKind::Channel, bits_per_second: 2_000_000, share: 1.0 };

const SILENCE: OtherTraffic = OtherTraffic::Sensed;
const TRAFFIC: OtherTraffic = OtherTraffic::Load(0.1);

fn beside(traffic: OtherTraffic) -> Bench {
    let mut bench = Bench::with(RADIO);
    bench.node.state_other_traffic(RadioNumber::FIRST, traffic);
    pass(&mut bench, 30);
    bench
}

/// Returns what the boat said meanwhile.
fn pass(bench: &mut Bench, seconds: u32) -> Vec<Message> {
    for second in 0..seconds {
        let stations = (10..10 + CROWD).map(|boat| (BoatId(boat), 4)).chain([(PARENT, 3)]);
        for (station, hops) in stations.filter(|_| second % 5 == 0) {
            let advert = Message::GradientAdvert(GradientAdvert { hops, missing_list: 0 });
            bench
                .receive(station, Body::Messages(vec![Message::Hello(bench.node.ledger().digest()), advert]));
        }
        (0..20).for_each(|_| bench.wait(0.05));
    }
    bench.take_said()
}

fn hand_over_a_full_batch(bench: &mut Bench, priority: Priority) {
    let envelopes = (0..12).map(|it| Envelope { priority, report: vec![0xf0 + it; 100].into() }).collect();
    let batch = Batch { to: OWN, number: 1, hops: u8::MAX, envelopes };
    bench.receive(CHILD, Body::Messages(vec![Message::Reports(batch)]));
}

fn batches(said: &[Message]) -> impl Iterator<Item = &Message> {
    said.iter().filter(|it| matches!(it, Message::Reports(_)))
}

#[test]
fn a_crowd_that_repeats_full_batches_leaves_most_of_the_air() {
    let mut bench = beside(TRAFFIC);
    hand_over_a_full_batch(&mut bench, Priority::Urgent);
    let said = pass(&mut bench, 20);
    let airtimes = batches(&said).map(|it| RADIO.airtime(size(std::slice::from_ref(it))).as_secs_f64());
    let share = airtimes.sum::<f64>() * f64::from(CROWD) / 20.0;
    assert!((0.02..0.1).contains(&share), "{share}");
}

#[test]
fn an_alarm_is_repeated_as_soon_as_on_a_silent_channel() {
    let [silent, yielding] = [SILENCE, TRAFFIC].map(|traffic| {
        let mut bench = beside(traffic);
        hand_over_a_full_batch(&mut bench, Priority::Alarm);
        batches(&pass(&mut bench, 2)).count()
    });
    assert!(silent >= 4 && yielding + 1 >= silent, "{silent} and {yielding}");
}

#[test]
fn a_download_holds_routine_reports_for_as_many_rounds_as_on_a_silent_channel() {
    let [silent, yielding] = [SILENCE, TRAFFIC].map(|traffic| {
        let mut bench = beside(traffic);
        bench.hear(&publish(2, &FLEET.factory).records[0]);
        bench.work(&[Lane::Records]);
        hand_over_a_full_batch(&mut bench, Priority::Soon);
        (1..20).find(|_| batches(&pass(&mut bench, 60)).next().is_some())
    });
    assert_eq!((silent, yielding), (Some(2), Some(6)), "in minutes");
}

/// Every boat of the fleet would repeat the search, for as long as the delivery lasts.
#[test]
fn a_staged_boat_waits_as_many_rounds_before_it_searches_for_a_model() {
    let [silent, yielding] = [SILENCE, TRAFFIC].map(|traffic| {
        let mut bench = beside(traffic);
        let second = publish(2, &FLEET.factory);
        bench.hear(&second.records[0]);
        bench.hear(&FLEET.stage(&second.release, 100.0));
        bench.work(&[Lane::Records]);
        (1..30).find(|_| pass(&mut bench, 60).iter().any(|it| matches!(it, Message::Search(_))))
    });
    assert_eq!((silent, yielding), (Some(4), Some(18)), "in minutes");
}

/// Spells of two periods fall in each other's rests, so the word must not wait for the next greeting.
#[test]
fn a_load_that_calls_for_longer_rests_is_told_at_once() {
    let mut bench = Bench::with(RADIO);
    let mut told_alone = |load| {
        bench.node.state_other_traffic(RadioNumber::FIRST, OtherTraffic::Load(load));
        (0..200).for_each(|_| bench.wait(0.05));
        let said = bench.take_said();
        let words = said.iter().filter(|it| matches!(it, Message::OtherTraffic(_))).count();
        words > said.iter().filter(|it| matches!(it, Message::GradientAdvert(_))).count()
    };
    assert_eq!([0.03, 0.05, 0.1].map(&mut told_alone), [true, false, true]);
}
