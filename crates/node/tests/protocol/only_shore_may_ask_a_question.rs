//! A shore without the rollout key floods questions under its station key. They must give nobody else a way to fill the air.

use crate::bench::{Bench, FLEET};
use driftnet_node::wire::*;
use driftnet_release::*;

const SHORES_SEED: u8 = 9;

fn question(number: u32, station: BoatId, signer: u8, asked: u16) -> Message {
    let key = Secret::from_seed([SHORES_SEED; 32]).public();
    let licence = Licence { station, key }.sign(&FLEET.root, &FLEET.trust);
    let question = Question { stamp: stamp(number), asked: [asked].into_iter().collect(), licence };
    Message::Question(question.sign(&Secret::from_seed([signer; 32]), &FLEET.trust))
}

fn stamp(number: u32) -> Stamp {
    Stamp { number, shore_boot: 7 }
}

/// A boat beside shore hears one each second. Returns the numbers of the questions that it sent, and of those that it answered.
fn hearing(questions: impl IntoIterator<Item = Message>) -> (Vec<u32>, Vec<u32>) {
    let (mut bench, mut sent, mut answered) = (Bench::new().woken_by(BoatId::SHORE), Vec::new(), Vec::new());
    bench.pass(30);
    let advert = Message::GradientAdvert(GradientAdvert { hops: 0, missing_list: 0 });
    for question in questions.into_iter().map(Some).chain(vec![None; 10]) {
        bench.receive(BoatId::SHORE, Body::Messages([advert.clone()].into_iter().chain(question).collect()));
        bench.pass(1);
        for message in bench.take_said() {
            match message {
                Message::Question(bytes) => sent.push(Question::claimed(&bytes).unwrap().stamp.number),
                Message::Reports(Batch { number, envelopes, .. }) => {
                    let taken =
                        Message::Taken { from: BoatId(1), number, count: envelopes.len() as u8, rest_ms: 0 };
                    bench.receive(BoatId::SHORE, Body::Messages(vec![taken]));
                    answered.extend(envelopes.iter().map(|it| Report::claimed(&it.report).unwrap()));
                }
                _ => {}
            }
        }
    }
    answered.dedup();
    (sent, answered.iter().map(|report| report.stamp.number).filter(|&number| number > 0).collect())
}

#[test]
fn a_question_is_passed_on_and_answered_once_by_a_boat_that_it_asks() {
    assert_eq!(hearing(vec![question(5, BoatId::SHORE, SHORES_SEED, 1); 20]), (vec![5; 3], vec![5]));
    assert_eq!(hearing(vec![question(5, BoatId::SHORE, SHORES_SEED, 2); 20]), (vec![5; 3], vec![]));
}

#[test]
fn but_not_if_a_boat_signed_it() {
    let forged = [question(5, BoatId(2), SHORES_SEED, 1), question(6, BoatId::SHORE, 8, 1)];
    assert_eq!(hearing(forged), (vec![], vec![]));
}

#[test]
fn replays_draw_no_answer_and_two_reminders_a_minute() {
    let numbers = [100].into_iter().chain([100; 5]).chain(1..=55);
    let heard = hearing(numbers.map(|number| question(number, BoatId::SHORE, SHORES_SEED, 1)));
    assert_eq!(heard, (vec![100; 9], vec![100]));
}
