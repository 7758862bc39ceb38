//! One of several shores loses its majority while an order is on its way to the shared log.

use driftnet_release::BoatId;
use driftnet_shore::{
    Order, Plan,
    backhaul::{Input, LogReply, LogRequest, Output},
};

use crate::shore_alone::*;

/// Answers shore's requests as a log to which no other shore writes. Returns whether a write was sent.
fn serve_log(shore: &mut ShoreAlone, fails: impl Fn(&LogRequest) -> bool) -> bool {
    let mut has_written = false;
    while let Some(Output::Log(request)) = shore.node.poll_backhaul() {
        has_written |= request.append.is_some();
        let batches = Vec::from_iter(request.append.clone());
        let head = batches.iter().fold(request.head, |head, batch| head.after(batch));
        let reply = LogReply { head, batches, leader: Some(BoatId::SHORE), members: Default::default() };
        let reply = if fails(&request) { Err("etcd has no leader".into()) } else { Ok(reply) };
        shore.node.handle_backhaul(shore.time(), Input::Log(reply));
    }
    has_written
}

#[test]
fn an_order_behind_one_that_was_sent_is_refused_within_twelve_seconds() {
    let mut shore = ShoreAlone::new();
    shore.restart_among_several();
    for _ in 0..10 {
        serve_log(&mut shore, |_| false);
        shore.wait(1);
    }
    let sent = shore.node.order(shore.time(), Order::Begin(NEW, Plan::default()));
    assert!(serve_log(&mut shore, |request| request.append.is_some()));
    let behind = shore.node.order(shore.time(), Order::Pause(NEW));

    let mut answers = Vec::new();
    for second in 1..=40 {
        serve_log(&mut shore, |_| true);
        shore.wait(1);
        let is_refusal = |result: Result<(), String>| result.unwrap_err().contains("it takes only rollbacks");
        answers.extend(shore.answers.drain(..).map(|(ticket, result)| (second, ticket, is_refusal(result))));
    }
    // An order can come at any moment between two of shore's turns, which takes up the twelfth second.
    assert_eq!(answers, [(11, behind, true), (30, sent, false)]);
}
