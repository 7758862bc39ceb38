use std::{fs::File, io::BufWriter};

use driftnet::{BundleReader, BundleWriter};
use driftnet_release::{BitSet, Epoch, Secret, Stage, Version, Watch};

use crate::harbour::Harbour;

/// More stages than a rotation could list, and 70 MB of them.
#[test]
fn by_signing_many_large_stages() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    harbour.publish(2);
    harbour.at_shore("export before --records-only");
    let ledger = BundleReader::new(File::open(harbour.path("before")).unwrap(), None)
        .unwrap()
        .merge_into(None)
        .unwrap();
    let key = Secret::from_text(&harbour.read("fleet/rollout.key")).unwrap();
    let (release, boats) = (ledger.newest_live().id(), Some(BitSet::from_iter([59_000])));
    let mut bundle =
        BundleWriter::new(BufWriter::new(File::create(harbour.path("stages")).unwrap()), &ledger).unwrap();
    for soak_s in 0..9500 {
        let (boats, watch) = (boats.clone(), Watch { soak_s, ..Watch::default() });
        let stage =
            Stage { release, version: Version(2), epoch: Epoch::FIRST, percent: 1.0, boats, watch, retry: 0 };
        bundle.record(&stage.sign(&key, ledger.trust()).unwrap()).unwrap();
    }
    drop(bundle.finish().unwrap());
    harbour.at_shore("import stages");

    harbour.at_shore("rollback 2");
    harbour.at_shore("export records --records-only");
    harbour.ok("rotate --fleet fleet --records records rollout");
    harbour.at_shore("import fleet/amendments");
    harbour.at_shore("export after --records-only");
    assert!(harbour.path("after").metadata().unwrap().len() < 200_000);
    harbour.start("auk");
    harbour.wait_for("auk", "heard_rollback", 2);
}
