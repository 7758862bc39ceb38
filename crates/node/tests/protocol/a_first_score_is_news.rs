//! A report can leave before `health` has answered. Shore must not wait for the heartbeat to learn the score.

use std::time::Duration;

use crate::bench::Bench;
use driftnet_node::wire::*;
use driftnet_release::{BoatId, Report, Score, TrackName};

/// The score in each report that the boat sends in the next half minute.
fn scores_reported(bench: &mut Bench) -> Vec<Option<Score>> {
    let mut scores = Vec::new();
    for _ in 0..30 {
        let hello = Message::Hello(bench.node.ledger().digest());
        let advert = Message::GradientAdvert(GradientAdvert { hops: 0, missing_list: Default::default() });
        bench.receive(BoatId::SHORE, Body::Messages(vec![hello, advert]));
        bench.pass(1);
        for message in bench.take_said() {
            let Message::Reports(batch) = message else { continue };
            scores.extend(batch.envelopes.iter().map(|it| Report::claimed(&it.report).unwrap().health.score));
            let taken = Message::Taken {
                from: BoatId(1),
                number: batch.number,
                count: batch.envelopes.len() as u8,
                rest_ms: 0,
            };
            bench.receive(BoatId::SHORE, Body::Messages(vec![taken]));
        }
    }
    scores
}

#[test]
fn a_report_with_no_score_is_followed_by_one_that_has_it() {
    let mut bench = Bench::new().restart_sampling(Duration::from_secs(60));
    assert_eq!(scores_reported(&mut bench).last(), Some(&None));
    bench.node.handle_sample(bench.now, TrackName::DEFAULT, &[("score", 0.9)]);
    assert_eq!(scores_reported(&mut bench).last(), Some(&Some(Score::new(0.9))));
}
