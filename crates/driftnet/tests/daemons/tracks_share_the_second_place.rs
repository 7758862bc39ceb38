//! The old spare copies of one track never keep another track's release out of shore's second place.

use std::fs;

use crate::{
    faulty_disk::{Calls, Effect, FaultyDisk},
    harbour::Harbour,
};

const NO_ROOM: Effect = Effect::Fail(libc::ENOSPC);

#[test]
fn old_deltas_make_room_for_another_tracks_and_those_in_demand_do_not() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    harbour.start_with("shore", disk.driftnet());
    (21..=23).for_each(|model| harbour.write_model(model));
    harbour.at_shore("new-track sonar --fleet fleet --model model21");
    harbour.at_shore("import fleet/sonar.track");
    (2..=15).for_each(|version| harbour.publish(version));
    let oldest = || {
        let names =
            fs::read_dir(harbour.path("shore/second/deltas")).unwrap().map(|it| it.unwrap().file_name());
        names.filter_map(|it| it.to_str()?.split('-').next()?.parse::<u32>().ok()).min().unwrap()
    };
    let publish = |version| {
        format!("publish model{version} --version {version} --yes --track sonar --key fleet/release.key")
    };
    let _stay_out = ["second/deltas/2-", "second/deltas/3-"].map(|it| disk.fault(Calls::WRITE, it, NO_ROOM));

    let full = disk.fault_at(1..=1, Calls::WRITE, "second/deltas/sonar", NO_ROOM);
    harbour.at_shore(&publish(22));
    assert!(full.struck() > 0);
    harbour.wait_until("the oldest has gone", || oldest() == 3);
    drop(full);

    let _full = disk.fault(Calls::WRITE, "second/deltas/sonar", NO_ROOM);
    harbour.at_shore_only_in("data folder", &publish(23));
    harbour.wait_until("the twelve newest are left", || oldest() == 4);
}
