//! The datagrams of `driftnet doctor`. Each part is one, tried bare and then as if its tag were right.

use driftnet::{Listener, Probe, ProbeKey};
use driftnet_node::Time;
use driftnet_release::{BoatId, FrameKey};

use crate::{joined, parts};

pub fn run(input: &[u8]) {
    let mut listener = Listener::new(ProbeKey::new(&FrameKey([0; 32])), BoatId(0), "charter".into());
    for (second, part) in (0..).zip(parts(input)) {
        listener.key.open(part);
        let Ok(probe) = postcard::from_bytes(part) else { continue };
        if let Probe::Answer { notes, .. } = &probe {
            (notes.frame_time(1), notes.size_cost());
        }
        listener.handle(Time(second * 1_000_000), probe);
    }
}

/// A test of each kind, a question and an answer.
pub fn seeds() -> Vec<Vec<u8>> {
    let answer = vec![2, 1, 1, 9, 0, 1, 0, 2, 8, 90, 1, 4, 1, 40];
    vec![joined((0..3).map(|kind| vec![0, 1, kind, kind, 9]).chain([vec![1, 1, 0], answer]))]
}
