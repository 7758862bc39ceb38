//! The commands that run with the root key, on a disk that fails.

use std::fs;

use crate::{
    faulty_disk::{Calls, EIO, FaultyDisk},
    harbour::Harbour,
};

#[test]
fn amendments_that_cannot_be_found_are_never_signed_over() {
    let (harbour, disk) = (Harbour::new(&["auk", "brant", "coot"]), FaultyDisk::new());
    let (chain, revoke) = (harbour.path("fleet/amendments"), "revoke --fleet fleet coot");
    harbour.ok("revoke --fleet fleet auk");
    let older = fs::read(&chain).unwrap();
    harbour.ok("revoke --fleet fleet brant");
    let newest = fs::read(&chain).unwrap();

    fs::remove_file(&chain).unwrap();
    harbour.refused(revoke, &["2 amendments have been made, and 0"]);
    fs::write(&chain, older).unwrap();
    harbour.refused(revoke, &["2 amendments have been made, and 1"]);
    fs::write(&chain, &newest).unwrap();

    // A folder that an earlier version made has no count.
    fs::remove_file(harbour.path("fleet/amended")).unwrap();
    let fault = disk.fault_at(1..=1, Calls::STAT, "fleet/amendments", EIO);
    harbour.run_with(disk.driftnet(), revoke);
    assert_eq!(fault.struck(), 1);
    assert!(fs::read(&chain).unwrap().starts_with(&newest[..newest.len() - 5]));
}
