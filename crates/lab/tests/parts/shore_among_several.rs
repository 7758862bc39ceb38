//! One of several shores enters what it owes, and keeps the shared log usable. The test plays etcd.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use driftnet_node::{BundlePart, Time};
use driftnet_release::{BoatId, Change, Direct, Keys, Record, Rotation, Secret, Verified};
use driftnet_shore::{
    Addressees, AuditAction, Author, Order, Plan,
    backhaul::{Head, Input, LogReply, Output},
};
use driftnet_store::{Job, Store};

use crate::{sea::plan, shore_alone::*};

/// etcd's default limit on a request.
const LARGEST_BATCH: usize = 3 << 19;

struct Coast {
    shore: ShoreAlone,
    log: Vec<Bytes>,
    largest_batch: usize,
}

impl Coast {
    fn new() -> Self {
        let mut coast = Self { shore: ShoreAlone::new(), log: Vec::new(), largest_batch: LARGEST_BATCH };
        coast.shore.restart_among_several();
        coast.wait(60);
        coast.shore.hear(1..=BOATS, |_| {});
        coast
    }

    fn serve(&mut self, now: Time) {
        let head = |log: &[Bytes]| log.iter().fold(Head::default(), |head, batch| head.after(batch));
        while let Some(output) = self.shore.node.poll_backhaul() {
            let Output::Log(request) = output else { continue };
            let reply = if request.append.as_ref().is_some_and(|batch| batch.len() > self.largest_batch) {
                Err("request is too large".into())
            } else {
                let is_at_the_end = request.head == head(&self.log);
                self.log.extend(request.append.filter(|_| is_at_the_end));
                let batches = self.log[request.head.length as usize..].to_vec();
                Ok(LogReply {
                    head: head(&self.log),
                    batches,
                    leader: Some(BoatId::SHORE),
                    members: Default::default(),
                })
            };
            self.shore.node.handle_backhaul(now, Input::Log(reply));
        }
    }

    fn wait(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.serve(self.shore.time());
            self.shore.wait(1);
        }
    }

    fn order(&mut self, order: Order) -> Result<(), String> {
        let ticket = self.shore.node.order(self.shore.time(), order);
        let answer = (0..60).find_map(|_| {
            self.wait(1);
            self.shore.answers.iter().find(|(answered, _)| *answered == ticket).cloned()
        });
        answer.expect("every order is answered").1
    }

    /// Shore heard this record by radio, and was stopped before it had made the entry.
    fn restart_having_heard(&mut self, record: Verified<Record>) {
        let (store, _) = Store::open(self.shore.disk.clone(), Arc::new(Direct)).unwrap();
        store.run(Job::SaveRecords(vec![record]));
        self.shore.restart_among_several();
        self.wait(60);
    }

    fn count(&self, action: &AuditAction) -> usize {
        self.shore.view().audit.iter().filter(|entry| entry.action == *action).count()
    }
}

fn end_holds() -> Order {
    Order::Hold { boats: Addressees::default(), length: Duration::ZERO, on_every_track: true }
}

#[test]
fn a_rollback_from_a_boat_is_entered_once_though_shore_restarts_first() {
    let mut coast = Coast::new();
    coast.restart_having_heard(FLEET.rollback(&RELEASE.release));
    assert_eq!(coast.count(&AuditAction::RolledBack { by: Author::Elsewhere }), 1);
    assert_eq!(coast.count(&AuditAction::RolledBack { by: Author::Unknown }), 0);
}

#[test]
fn a_rollback_that_has_its_entry_gets_no_second_one_after_a_restart() {
    let mut coast = Coast::new();
    coast.shore.order(Order::Abort(NEW)).unwrap().unwrap();
    coast.shore.restart_among_several();
    coast.wait(60);
    let counts = [Author::Operator, Author::Elsewhere, Author::Unknown]
        .map(|by| coast.count(&AuditAction::RolledBack { by }));
    assert_eq!(counts, [1, 0, 0]);
}

#[test]
fn a_withdrawal_is_entered_though_its_rotation_came_before_its_entry() {
    let mut coast = Coast::new();
    coast.order(Order::Begin(NEW, plan(&[10.0, 100.0]))).unwrap();
    coast.wait(5);
    assert_eq!(coast.shore.percent(), 10.0);
    let keys = Keys { release: Secret::from_seed([9; 32]).public(), ..FLEET.trust.keys() };
    let rotation = Change::Rotate(Rotation { keys, releases: [].into(), stages: [].into() });
    coast.restart_having_heard(rotation.sign(&FLEET.root, &FLEET.trust).unwrap());
    assert_eq!(coast.count(&AuditAction::Withdrawn { by: Author::Elsewhere }), 1);
}

#[test]
fn a_plan_that_would_not_fit_in_a_heading_is_refused() {
    let (mut coast, mut plan) = (Coast::new(), Plan::default());
    plan.picks.pin = vec!["boat1".into(); 110_000];
    assert!(coast.order(Order::Begin(NEW, plan)).unwrap_err().contains("too large"));
}

#[test]
fn a_heading_that_etcd_refuses_holds_up_no_order() {
    let (mut coast, mut plan) = (Coast::new(), Plan { gate: true, ..plan(&[10.0, 100.0]) });
    (coast.largest_batch, plan.picks.pin) = (100_000, vec!["boat1".into(); 10_000]);
    coast.order(Order::Begin(NEW, plan)).unwrap();
    (0..520).for_each(|_| coast.order(end_holds()).unwrap());
    coast.wait(20);
    coast.order(Order::Pause(NEW)).unwrap();
}

#[test]
fn a_stream_of_orders_leaves_the_log_alone_now_and_then_for_a_far_shore() {
    let (mut coast, mut written_at) = (Coast::new(), Vec::new());
    coast.shore.answers.clear();
    for _ in 0..10 {
        for tenth in 0..10 {
            let (now, length) = (coast.shore.time() + Duration::from_millis(100 * tenth), coast.log.len());
            coast.shore.node.order(now, end_holds());
            coast.serve(now);
            written_at.extend((coast.log.len() > length).then_some(now));
        }
        coast.shore.wait(1);
    }
    assert!(written_at.windows(2).any(|pair| pair[1] - pair[0] >= Duration::from_millis(800)));
    coast.wait(3);
    assert_eq!(coast.shore.answers.iter().filter(|(_, result)| result.is_ok()).count(), 100);
}

#[test]
#[should_panic(expected = "the number is taken")]
fn a_number_is_taken_only_once_a_second_shore_holds_the_delta() {
    let (mut coast, next) = (Coast::new(), FLEET.publish(&RELEASE, fleet::one_file(&fleet::noise(2, 2000))));
    let now = coast.shore.time();
    coast.shore.node.handle_backhaul(now, Input::Connected(BoatId(65_001)));
    coast.shore.node.submit(now, BundlePart { records: next.records, chunks: next.chunks });
    coast.wait(5);
    assert!(coast.shore.node.ledger().release(next.release.version).is_none(), "the number is taken");
}
