//! The entries of shore's log, from its disk or from etcd. Each line is one. Shore rebuilds its state from them, and carries on.

use std::time::Duration;

use bytes::Bytes;
use driftnet_node::RadioKind;
use driftnet_release::BoatId;
use driftnet_store::Contents;

use crate::{control::orders, station::Station};

pub fn run(input: &[u8]) {
    let notes = input.split(|&byte| byte == b'\n').map(Bytes::copy_from_slice).collect();
    let contents = Contents { notes, ..Station::downloading() };
    let mut shore = Station::start(BoatId::SHORE, RadioKind::Links, 1.0, contents);
    shore.meet_a_boat();
    shore.wait(Duration::from_secs(600));
    shore.node.fleet(shore.now);
}

/// What shore writes for each order, in a rollout and outside one.
pub fn seeds() -> Vec<Vec<u8>> {
    let written = |orders: &[_]| {
        let mut shore = Station::new(BoatId::SHORE, RadioKind::Links);
        for order in orders.iter().cloned() {
            shore.meet_a_boat();
            shore.node.order(shore.now, order);
            shore.wait(Duration::from_secs(1));
        }
        shore.notes.join(&b'\n')
    };
    let orders = orders();
    let seeds = orders.iter().flat_map(|order| [written(&[order.clone()]), written(&[orders[1].clone(), order.clone()])]);
    seeds.filter(|seed| !seed.is_empty()).collect()
}
