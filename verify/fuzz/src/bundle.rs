//! A file for `driftnet import`, which is also what follows a `Submit` on the control socket.

use driftnet::{BundleReader, BundleWriter};
use driftnet_node::Ledger;

use crate::{FLEET, SECOND};

pub fn run(input: &[u8]) {
    for trust in [None, Some(FLEET.trust.clone())] {
        let _ = BundleReader::new(input, trust).and_then(|bundle| bundle.merge_into(None));
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let records = [SECOND.records[0].clone(), FLEET.stage(&SECOND.release, 50.0)];
    let ledger = Ledger::with_records(FLEET.trust.clone(), records);
    let finish = |mut bundle: BundleWriter<Vec<u8>>| {
        bundle.delta(&SECOND.records[0], SECOND.chunks.iter().cloned().map(Ok)).unwrap();
        bundle.finish().unwrap()
    };
    [BundleWriter::new, BundleWriter::export].map(|begin| finish(begin(Vec::new(), &ledger).unwrap())).into()
}
