//! A file for `driftnet import`, which is also what follows a `Submit` on the control socket.

use driftnet::{ParcelReader, ParcelWriter};
use driftnet_node::Ledger;

use crate::{FLEET, SECOND};

pub fn run(input: &[u8]) {
    for trust in [None, Some(FLEET.trust.clone())] {
        let _ = ParcelReader::new(input, trust).and_then(|parcel| parcel.merge_into(None));
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let records = [SECOND.records[0].clone(), FLEET.stage(&SECOND.release, 50.0)];
    let ledger = Ledger::with_records(FLEET.trust.clone(), records);
    let finish = |mut parcel: ParcelWriter<Vec<u8>>| {
        parcel.delta(&SECOND.records[0], SECOND.chunks.iter().cloned().map(Ok)).unwrap();
        parcel.finish().unwrap()
    };
    [ParcelWriter::new, ParcelWriter::export].map(|begin| finish(begin(Vec::new(), &ledger).unwrap())).into()
}
