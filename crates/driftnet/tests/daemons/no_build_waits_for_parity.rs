//! Shore's parity is a spare copy. Whatever becomes of its files, releases are still built.

use std::fs;

use crate::{
    faulty_disk::{Calls, Effect, FaultyDisk},
    harbour::Harbour,
};

fn has_parity(harbour: &Harbour, version: u32) -> bool {
    let names = fs::read_dir(harbour.path("shore/data/chunks")).unwrap();
    let mut names = names.map(|it| it.unwrap().file_name().into_string().unwrap());
    names.any(|name| name.starts_with(&format!("{version}-")) && name.ends_with(".parity"))
}

#[test]
fn not_while_one_cannot_be_removed() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    harbour.start_with("shore", disk.driftnet());
    harbour.publish(2);
    harbour.wait_until("it has parity", || has_parity(&harbour, 2));
    let hang = disk.fault(Calls::NAME, ".parity", Effect::Hang);
    harbour.at_shore("rollback 2");
    harbour.wait_until("its removal hangs", || hang.struck() > 0);
    harbour.publish(3);
    harbour.wait_for("shore", "built", 3);
    drop(hang);
    harbour.wait_until("shore catches up", || !has_parity(&harbour, 2) && has_parity(&harbour, 3));
}

#[test]
fn nor_while_the_factory_versions_cannot_be_read() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    let hang = disk.fault(Calls::READ, "factory.parity", Effect::Hang);
    harbour.start_with("shore", disk.driftnet());
    harbour.wait_until("a read hangs", || hang.struck() > 0);
    harbour.publish(2);
    harbour.wait_for("shore", "built", 2);
}
