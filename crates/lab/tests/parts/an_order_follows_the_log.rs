//! Each order is decided against the log that it will follow, and the rule of two people has no gap.

use driftnet_node::{BundlePart, Ticket, wire::Message};
use driftnet_release::{Content, Postscript, Record, TrackName, Verified};
use driftnet_shore::*;

use crate::{
    sea::plan,
    shore_alone::{fleet::*, *},
    three_shores::{EAST, FIRST, Reach, ThreeShores, WEST},
};

const PUBLISHER: &str = "token pipeline";
const APPROVER: &str = "token ana";

fn give(shore: &mut ShoreAlone, who: &str, order: Order) -> Ticket {
    let ticket = shore.node.order_as(shore.time(), TrackName::DEFAULT, order, Some(who.into()));
    shore.carry_out();
    ticket
}

fn hand_in(shore: &mut ShoreAlone, records: Vec<Verified<Record>>) -> Ticket {
    let ticket =
        shore.node.submit_as(shore.time(), BundlePart { records, chunks: Vec::new() }, PUBLISHER.into());
    shore.carry_out();
    ticket
}

fn answer(shore: &ShoreAlone, ticket: Ticket) -> Result<(), String> {
    shore.answers.iter().find(|it| it.0 == ticket).expect("shore has answered").1.clone()
}

fn obey(shore: &mut ShoreAlone, who: &str, order: Order) -> Result<(), String> {
    let ticket = give(shore, who, order);
    shore.wait(2);
    answer(shore, ticket)
}

fn approval(stages: &[f64]) -> Order {
    Order::Approve(RELEASE.release.model.index.to_string(), Order::Begin(NEW, plan(stages)).into())
}

fn publish_later_versions(shore: &mut ShoreAlone, count: u64) {
    let mut last = FLEET.publish(&RELEASE, one_file(&noise(2, 100)));
    for at in 0..count {
        hand_in(shore, last.records.clone());
        shore.wait(1);
        last = FLEET.publish(&last, one_file(&noise(3 + at, 100)));
    }
}

/// The publisher's version is approved for these stages, and no boat has been heard.
fn approved(stages: &[f64]) -> ShoreAlone {
    let mut shore = ShoreAlone::new();
    shore.lose_disk();
    shore.restart();
    let bundle = BundlePart { records: RELEASE.records.clone(), chunks: RELEASE.chunks.clone() };
    shore.node.submit_as(shore.time(), bundle, PUBLISHER.into());
    shore.wait(2);
    shore.order(Order::RequireTwoPeople(true)).unwrap().unwrap();
    obey(&mut shore, APPROVER, approval(stages)).unwrap();
    shore
}

/// Gives the second order while the first is on its way to the disk, and returns its answer.
fn behind(
    shore: &mut ShoreAlone,
    first: (&str, Order),
    second: impl FnOnce(&mut ShoreAlone) -> Ticket,
) -> Result<(), String> {
    shore.disk_hangs = true;
    let (first, second) = (give(shore, first.0, first.1), second(shore));
    shore.disk_hangs = false;
    shore.wait(3);
    assert_eq!(answer(shore, first), Ok(()));
    answer(shore, second)
}

fn a_stage_from_elsewhere() -> Vec<Verified<Record>> {
    let mut spare = ShoreAlone::new();
    spare.hear(1..=BOATS, |_| {});
    spare.order(Order::Stage(plan(&[100.0]).staging(NEW, 100.0))).unwrap().unwrap();
    spare.node.ledger().records().filter(|it| matches!(it.content, Content::Stage(_))).cloned().collect()
}

#[test]
fn a_repeat_of_the_old_plan_does_not_undo_a_narrower_approval_that_is_being_saved() {
    let mut shore = approved(&[25.0, 100.0]);
    let repeat = |shore: &mut _| give(shore, PUBLISHER, Order::Begin(NEW, plan(&[25.0, 100.0])));
    assert!(behind(&mut shore, (APPROVER, approval(&[25.0])), repeat).unwrap_err().contains("approval"));
    assert_eq!(shore.view().rollout.unwrap().plan.stages, [25.0]);
}

#[test]
fn two_tokens_that_are_made_at_once_cannot_share_a_name() {
    let make =
        |hash: &str| Order::MakeToken { name: "ci".into(), role: Role::View, hash: TokenHash(hash.into()) };
    let second =
        behind(&mut ShoreAlone::new(), (OPERATOR, make("a")), |shore| give(shore, OPERATOR, make("b")));
    assert!(second.unwrap_err().contains("already a token"));
}

#[test]
fn a_pause_and_a_rollback_wait_for_no_order_that_waits_for_the_disk() {
    let mut shore = approved(&[25.0, 100.0]);
    shore.disk_hangs = true;
    for order in [Order::RequireTwoPeople(true), Order::RequireTwoPeople(false), Order::Pause(NEW)] {
        give(&mut shore, OPERATOR, order);
    }
    shore.wait(3);
    assert!(shore.view().rollout.unwrap().paused);
    give(&mut shore, OPERATOR, Order::Abort(NEW));
    shore.wait(3);
    assert!(shore.is_rolled_back());
}

#[test]
fn an_imported_stage_meets_a_rule_that_is_being_saved() {
    let (mut shore, stages) = (ShoreAlone::new(), a_stage_from_elsewhere());
    let import =
        behind(&mut shore, (OPERATOR, Order::RequireTwoPeople(true)), |shore| hand_in(shore, stages.clone()));
    assert!(import.unwrap_err().contains("approval") && shore.percent() == 0.0);
    let import =
        behind(&mut shore, (OPERATOR, Order::RequireTwoPeople(false)), |shore| hand_in(shore, stages));
    assert!(import.is_ok() && shore.percent() == 100.0);
}

#[test]
fn and_one_that_another_shore_has_entered() {
    let mut coast = ThreeShores::new();
    coast.set_reach(EAST, Reach::Nothing);
    coast.order(WEST, Order::RequireTwoPeople(true));
    let ticket = hand_in(&mut coast.shores[EAST], a_stage_from_elsewhere());
    coast.wait(2);
    coast.set_reach(EAST, Reach::All);
    coast.wait(5);
    assert!(answer(&coast.shores[EAST], ticket).unwrap_err().contains("approval"));
    assert!(coast.shores.iter().all(|it| it.percent() == 0.0));
}

#[test]
fn a_publisher_can_end_only_its_own_pauses() {
    let mut shore = approved(&[25.0, 100.0]);
    for (pausers, may_resume) in [
        (&[PUBLISHER, PUBLISHER][..], true),
        (&[APPROVER], false),
        (&[PUBLISHER], true),
        (&[APPROVER, PUBLISHER], false),
        (&[PUBLISHER, OPERATOR], false),
        (&[], true),
    ] {
        pausers.iter().for_each(|who| obey(&mut shore, who, Order::Pause(NEW)).unwrap());
        shore.restart();
        assert_eq!(obey(&mut shore, PUBLISHER, Order::Resume(NEW)).is_ok(), may_resume, "{pausers:?}");
        assert_eq!(shore.view().rollout.unwrap().paused, !may_resume);
        obey(&mut shore, APPROVER, Order::Resume(NEW)).unwrap();
    }
}

#[test]
fn nor_the_pause_of_a_restore_that_came_on_top_of_its_own() {
    let mut shore = approved(&[25.0, 100.0]);
    obey(&mut shore, PUBLISHER, Order::Pause(NEW)).unwrap();
    shore.restart_with(notes_of_restore(&shore.notes(), 0, 7).0);
    assert!(obey(&mut shore, PUBLISHER, Order::Resume(NEW)).unwrap_err().contains("second person"));
}

#[test]
fn a_rollout_that_awaits_approval_is_shown_so_behind_any_number_of_later_versions() {
    let mut shore = ShoreAlone::new();
    shore.order(Order::Begin(NEW, plan(&[25.0, 100.0]))).unwrap().unwrap();
    publish_later_versions(&mut shore, 5);
    shore.order(Order::RequireTwoPeople(true)).unwrap().unwrap();
    assert!(shore.view().awaits_approval(NEW));
}

#[test]
fn an_approval_and_its_publisher_last_for_as_long_as_the_version_can_be_staged() {
    let mut shore = approved(&[25.0, 100.0]);
    publish_later_versions(&mut shore, u64::from(FLEET.trust.charter().history) - 1);
    assert!(obey(&mut shore, PUBLISHER, approval(&[100.0])).unwrap_err().contains("someone else"));
    shore.meet_a_boat();
    shore.wait(10);
    assert_eq!(shore.percent(), 25.0);
}

#[test]
fn a_cut_off_shore_revokes_a_token_that_it_has_not_heard_of() {
    let mut coast = ThreeShores::new();
    let ticket = give(&mut coast.shores[EAST], OPERATOR, Order::RevokeToken("leaked".into()));
    coast.wait(3);
    assert!(answer(&coast.shores[EAST], ticket).unwrap_err().contains("no token is named"));

    coast.set_reach(EAST, Reach::Nothing);
    coast.order(
        WEST,
        Order::MakeToken { name: "leaked".into(), role: Role::Release, hash: TokenHash("a".into()) },
    );
    coast.wait(1);
    coast.order(EAST, Order::RevokeToken("leaked".into()));
    coast.set_reach(EAST, Reach::All);
    coast.wait(10);
    assert!(coast.shores.iter().all(|it| it.node.tokens().unwrap().is_empty()));
}

#[test]
fn the_hundredth_token_is_made_and_the_next_is_refused_even_if_both_come_at_once() {
    let make = |at: u32| Order::MakeToken {
        name: at.to_string(),
        role: Role::View,
        hash: TokenHash(at.to_string()),
    };
    let mut shore = ShoreAlone::new();
    (1..100).for_each(|at| shore.order(make(at)).unwrap().unwrap());
    let next = behind(&mut shore, (OPERATOR, make(100)), |shore| give(shore, OPERATOR, make(101)));
    assert!(next.unwrap_err().contains("100 tokens"));
}

#[test]
fn the_boats_name_sixteen_revocations_to_a_cut_off_shore_and_no_more() {
    let mut coast = ThreeShores::new();
    let caller = |at: usize| Caller { name: format!("token {at}"), token: Some(TokenHash(at.to_string())) };
    for at in 0..=Postscript::MOST_REVOCATIONS + 1 {
        coast.order(
            FIRST,
            Order::MakeToken { name: at.to_string(), role: Role::Release, hash: caller(at).token.unwrap() },
        );
    }
    coast.wait(2);
    coast.set_reach(EAST, Reach::Nothing);
    for count in 1..=Postscript::MOST_REVOCATIONS + 1 {
        coast.order(FIRST, Order::RevokeToken(count.to_string()));
        coast.wait(2);
        let [first, _, east] = &mut coast.shores;
        east.receive(Message::Checkpoint(first.node.signed_checkpoint().unwrap().clone()));
        assert!(!east.node.takes_tokens(), "no boat has named the last one yet");
        east.receive(Message::Postscript(first.node.signed_postscript().unwrap().clone()));
        assert_eq!(east.node.takes_tokens(), count <= Postscript::MOST_REVOCATIONS, "after {count}");
        if east.node.takes_tokens() {
            assert_eq!(east.node.revoked_at_sea().len(), count);
            let ticket =
                east.node.order_as(east.time(), TrackName::DEFAULT, Order::Abort(NEW), Some(caller(count)));
            east.carry_out();
            assert!(answer(east, ticket).unwrap_err().contains("revoked"));
        }
    }
}
