//! A gateway on 0.2.0 hands a revoked shore all that the true one sends. That must win it no other gateway's reports.

use std::sync::Arc;

use driftnet_lab::sim::disk::MemoryDisk;
use driftnet_node::{
    Output, RadioNumber,
    wire::{Batch, Body, Envelope, Frame, Message, Priority},
};
use driftnet_release::*;
use driftnet_shore::{
    Station,
    backhaul::{self, Input},
};
use driftnet_store::Store;

use crate::shore_alone::*;

const GATEWAY: BoatId = BoatId(1);

/// The shore that has replaced a revoked one, with a new rollout key, and the amendments that say so.
fn true_shore() -> (ShoreAlone, Vec<Verified<Record>>) {
    let (mut shore, next) = (ShoreAlone::new(), Secret::from_seed([9; 32]));
    shore.restart_with_the_next_key(next.clone());
    let member = Member { id: GATEWAY, name: "boat1".into(), key: key(1).public() };
    let keys = Keys { rollout: next.public(), ..FLEET.trust.keys() };
    let changes = [
        Change::revoke([].into(), &Roster { boats: vec![member] }, key(0).public(), [[1; 32], [2; 32]]),
        Change::Rotate(Rotation { keys, releases: [(NEW, RELEASE.release.id())].into(), stages: [].into() }),
    ];
    let amendments = changes.map(|change| {
        let record = change.sign(&FLEET.root, shore.node.ledger().trust()).unwrap();
        assert_eq!(shore.submit(&record), Some(Ok(())));
        record
    });
    (shore, amendments.into())
}

fn is(message: &backhaul::Message, kind: &str) -> bool {
    format!("{message:?}").starts_with(&format!("Message({kind}("))
}

/// The gateway's peer passes on what the true shore says, with or without its testimony. Returns how many reports the
/// gateway has sent that peer in two minutes.
fn reports_sent(has_shores_key: bool) -> usize {
    let (mut shore, records) = true_shore();
    let disk = Arc::new(MemoryDisk::new(Arc::default(), 100_000_000));
    Store::provision(&*disk, &FLEET.trust, &FLEET.factory.model).unwrap();
    let (store, contents) = Store::open(disk, Arc::new(Direct)).unwrap();
    let mut gateway = Station::new(settings(GATEWAY, key(1), 0), None, contents, shore.time(), 0);
    // The gateway has the amendments before it meets the peer.
    gateway.submit(shore.time(), driftnet_node::BundlePart { records, chunks: Vec::new() });
    let run_jobs = |gateway: &mut Station, now| {
        while let Some(output) = gateway.poll_output() {
            if let Output::Job(job) = output {
                gateway.handle_done(now, store.run(job));
            }
        }
    };
    run_jobs(&mut gateway, shore.time());
    assert_eq!(gateway.ledger().trust().epoch(), shore.node.ledger().trust().epoch());

    gateway.handle_backhaul(shore.time(), Input::Connected(BoatId::SHORE));
    shore.node.handle_backhaul(shore.time(), Input::Connected(GATEWAY));
    let (mut lists, mut reports) = (0, 0);
    for number in 0..120 {
        shore.wait(1);
        let now = shore.time();
        while let Some(backhaul::Output::Send(_, message)) = shore.node.poll_backhaul() {
            lists += usize::from(is(&message, "MissingList"));
            if has_shores_key || !is(&message, "Testimony") {
                gateway.handle_backhaul(now, Input::Message(BoatId::SHORE, message));
            }
        }
        let report = shore.report(2).sign(&key(2), &FLEET.trust);
        let envelopes = vec![Envelope { priority: Priority::Soon, report }];
        let body = Body::Messages(vec![Message::Reports(Batch { to: GATEWAY, number, hops: 5, envelopes })]);
        let generation = gateway.keyring().generation();
        gateway.handle_frame(
            now,
            RadioNumber::FIRST,
            &Frame { radio: RadioNumber::FIRST, sender: BoatId(2), generation, body, is_floor: false },
        );
        gateway.handle_timeout(now);
        run_jobs(&mut gateway, now);
        while let Some(backhaul::Output::Send(_, message)) = gateway.poll_backhaul() {
            reports += usize::from(is(&message, "Report"));
            shore.node.handle_backhaul(now, Input::Message(GATEWAY, message));
            shore.carry_out();
        }
    }
    assert!(lists > 0 && gateway.signed_list() == shore.node.signed_list(), "the gateway took no list");
    reports
}

#[test]
fn a_revoked_shore_that_borrows_the_true_ones_lists_gets_no_report() {
    assert_eq!(reports_sent(false), 0);
}

#[test]
fn the_shore_that_signs_the_challenge_gets_them() {
    let reports = reports_sent(true);
    assert!(reports > 100, "{reports}");
}
