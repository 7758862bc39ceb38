//! What is said of a shore that has lost the shared log, and of the orders that it took meanwhile.

use driftnet_node::Unconfirmed;
use driftnet_release::TrackName;
use driftnet_shore::{AuditAction, Author, Order, backhaul::LEASE};

use crate::{
    sea::plan,
    shore_alone::{NEW, OPERATOR},
    three_shores::{ALL, EAST, FIRST, Reach, ThreeShores, WEST},
};

#[test]
fn the_others_know_that_it_lacks_a_majority_as_soon_as_it_does_and_alert_only_later() {
    let mut coast = ThreeShores::new();
    let west = |coast: &ThreeShores| {
        coast.view(FIRST).shores.into_iter().find(|it| it.name == "shore-west").unwrap()
    };
    coast.set_reach(WEST, Reach::OnlyLinks);
    coast.wait(LEASE.as_secs() + 1);
    assert!(west(&coast).lacks_majority && west(&coast).trouble.is_none());
    coast.set_reach(WEST, Reach::All);
    coast.wait(2);
    assert!(!west(&coast).lacks_majority);
}

#[test]
fn a_pause_whose_answer_is_lost_is_answered_as_soon_as_a_refusal_would_be() {
    let mut coast = ThreeShores::new();
    coast.order(FIRST, Order::Begin(NEW, plan(&[10.0, 100.0])));
    coast.wait(10);
    coast.loses_its_answer = Some(WEST);
    let west = &mut coast.shores[WEST];
    let ticket =
        west.node.order_as(west.time(), TrackName::DEFAULT, Order::Pause(NEW), Some(OPERATOR.into()));
    coast.wait(12);
    let answer = coast.shores[WEST].answers.iter().find(|(it, _)| *it == ticket);
    assert_eq!(answer, Some(&(ticket, Err(Unconfirmed::Unknown("etcd does not answer".into()).to_string()))));
    assert!(coast.view(FIRST).rollout.unwrap().paused);
}

#[test]
fn its_rollback_gets_its_authors_name_and_not_that_of_one_who_repeats_it() {
    let mut coast = ThreeShores::new();
    let author = |coast: &ThreeShores, shore| {
        let entry = coast.view(shore).history.rollbacks.remove(0).entry;
        (entry.action, entry.who)
    };
    coast.set_reach(WEST, Reach::OnlyLinks);
    coast.wait(10);
    coast.order(WEST, Order::Abort(NEW));
    coast.wait(1);
    assert_eq!(coast.view(FIRST).unlogged_rollbacks, [NEW]);
    coast.wait(10);
    assert_eq!(coast.view(FIRST).unlogged_rollbacks, []);
    let east = &mut coast.shores[EAST];
    east.node.order_as(east.time(), TrackName::DEFAULT, Order::Abort(NEW), Some("a repeater".into()));
    coast.wait(5);
    assert_eq!(author(&coast, FIRST), (AuditAction::RolledBack { by: Author::Elsewhere }, None));

    coast.set_reach(WEST, Reach::All);
    coast.wait(5);
    for shore in ALL {
        assert_eq!(
            author(&coast, shore),
            (AuditAction::RolledBack { by: Author::Operator }, Some(OPERATOR.into()))
        );
    }
}
