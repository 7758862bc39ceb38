//! The commands that run with the root key, on a disk that fails or in an old copy of the folder.

use std::{fs, time::Duration};

use rustix::process::Signal;

use crate::{
    faulty_disk::{Calls, EIO, Effect, FaultyDisk},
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

#[test]
fn a_rotten_factory_model_is_repaired_or_refused() {
    let harbour = Harbour::new(&["auk"]);
    let file = harbour.path("fleet/factory/current/weights/backbone");
    let rot = |places: &[usize]| {
        let mut bytes = fs::read(&file).unwrap();
        places.iter().for_each(|&place| bytes[place] ^= 1);
        fs::remove_file(&file).unwrap();
        fs::write(&file, bytes).unwrap();
    };
    for (boat, how) in [("brant", "--link"), ("coot", "")] {
        rot(&[0]);
        harbour.ok(&format!("enrol --fleet fleet --out . {boat} {how}"));
        assert!(harbour.is_current(boat, 1));
    }
    rot(&[0, 1_400_000]);
    fs::remove_file(harbour.path("fleet/factory/factory.parity")).unwrap();
    for line in ["enrol --out . --link dunlin", "new-shore --out dunlin --link"] {
        harbour.refused(&format!("{line} --fleet fleet"), &["factory model is damaged"]);
    }
}

#[test]
fn an_enrolment_that_is_cut_short_is_finished_by_the_next() {
    let (harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    harbour.copy("fleet", "fleet.new");
    let line = "enrol --fleet fleet --out boats --link brant coot";
    let steps = [(Calls::SYNC, "fleet"), (Calls::NAME, "boats/coot")];
    for (effect, (calls, path)) in [EIO, Effect::Kill].into_iter().flat_map(|it| steps.map(|step| (it, step)))
    {
        for nth in 1.. {
            ["fleet", "boats"].iter().for_each(|folder| _ = fs::remove_dir_all(harbour.path(folder)));
            harbour.copy("fleet.new", "fleet");
            let fault = disk.fault_at(nth..=nth, calls, path, effect);
            let is_done = harbour.run_with(disk.driftnet(), line).status.success();
            if fault.struck() == 0 {
                assert!(nth > 1 && is_done);
                break;
            }
            if !is_done {
                harbour.ok(line);
            }
            let mut names: Vec<_> =
                fs::read_dir(harbour.path("boats")).unwrap().map(|it| it.unwrap().file_name()).collect();
            names.sort();
            assert_eq!(names, ["brant", "coot"], "{effect:?} at {calls:?} {nth}");
            assert!(harbour.read("boats/coot/identity/boat.toml").contains("number = 3"));
        }
    }
}

#[test]
fn each_folder_that_a_command_makes_on_the_way_is_synced() {
    let (harbour, disk) = (Harbour::new(&["ada"]), FaultyDisk::new());
    let syncs =
        ["/outer", "/outer/inner"].map(|path| disk.fault(Calls::SYNC, path, Effect::Slow(Duration::ZERO)));
    assert!(harbour.run_with(disk.driftnet(), "new-fleet outer/inner/fleet --model model1").status.success());
    assert!(syncs[0].struck() > syncs[1].struck(), "nothing synced the name of the inner folder");
}

#[test]
fn an_enrolment_by_count_asks_to_be_repeated_only_if_that_adds_no_more_boats() {
    let (harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    harbour.copy("fleet", "fleet.new");
    let line = "enrol --fleet fleet --out boats --link --count 2";
    for nth in 1.. {
        ["fleet", "boats"].iter().for_each(|folder| _ = fs::remove_dir_all(harbour.path(folder)));
        harbour.copy("fleet.new", "fleet");
        let fault = disk.fault_at(nth..=nth, Calls::SYNC, "boats", EIO);
        let code = harbour.run_with(disk.driftnet(), line).status.code();
        if fault.struck() == 0 {
            assert!(nth > 1);
            break;
        }
        if !matches!(code, Some(0 | 6)) {
            harbour.ok(line);
        }
        assert_eq!(fs::read_dir(harbour.path("boats")).unwrap().count(), 2, "sync {nth}");
    }
}

/// Shore has imported what `since` made of `fleet/`, and `old/` is a copy from before that.
fn with_an_old_copy(since: &str) -> Harbour {
    let mut harbour = Harbour::new(&["auk", "brant", "coot"]);
    harbour.start("shore");
    harbour.copy("fleet", "old");
    harbour.at_shore("export records --records-only");
    harbour.ok(&format!("{since} --fleet fleet"));
    harbour.at_shore("import fleet/amendments");
    harbour
}

#[test]
fn what_an_old_copy_signs_is_refused_if_it_would_be_lost_or_undo_a_change() {
    for (since, late) in [
        ("revoke auk", "revoke brant"),
        ("label auk --add north", "label brant --add north"),
        ("rotate release --records records", "label brant --add north"),
    ] {
        let harbour = with_an_old_copy(since);
        harbour.ok(&format!("{late} --fleet old"));
        harbour.refused("import old/amendments --config shore/driftnet.toml", &["old copy"]);
    }
}

#[test]
fn so_is_the_file_of_a_track_that_it_has_added() {
    let harbour = with_an_old_copy("label auk --add north");
    harbour.ok("label brant --add north --fleet old");
    harbour.ok("new-track sorter --model model1 --fleet old");
    harbour.refused("import old/sorter.track --config shore/driftnet.toml", &["old copy"]);
}

#[test]
fn an_earlier_file_can_be_imported_again_and_an_old_copy_can_still_revoke() {
    let harbour = with_an_old_copy("label auk --add north");
    harbour.copy("fleet/amendments", "earlier");
    harbour.ok("label brant --add north --fleet fleet");
    for file in ["fleet/amendments", "earlier", "fleet/amendments"] {
        harbour.at_shore(&format!("import {file}"));
    }
    harbour.ok("label coot --add north --fleet old");
    harbour.ok("revoke coot --fleet old");
    harbour.at_shore("import old/amendments");
    assert_eq!(harbour.status("shore")["fleet"]["boats"].as_array().unwrap().len(), 2);
}

#[test]
fn a_boat_that_an_old_copy_has_split_off_takes_shores_records_once_the_root_has_said_so() {
    let mut harbour = with_an_old_copy("revoke auk");
    harbour.start("coot");
    harbour.ok("revoke brant --fleet old");
    harbour.ok("import old/amendments --config coot/driftnet.toml");
    harbour.ok("revoke brant --fleet fleet");
    harbour.refused("import fleet/amendments --config coot/driftnet.toml", &["contradicts"]);
    harbour.ok("reunite --fleet fleet --records records --other old/amendments");
    harbour.at_shore("import fleet/amendments");
    harbour.at_shore("export later --records-only");
    harbour.ok("import later --config coot/driftnet.toml");
    harbour.stop("coot", Signal::KILL);
    harbour.start("coot");
    assert_eq!(harbour.status("coot")["amendments"], 3);
    harbour.refused("import old/amendments --config coot/driftnet.toml", &["contradicts"]);
}

#[test]
fn an_old_copy_catches_up_from_an_export() {
    for (late, boats) in [("revoke brant", 1), ("enrol --out . dunlin", 3)] {
        let harbour = with_an_old_copy("revoke auk");
        harbour.at_shore("export later --records-only");
        harbour.ok(&format!("{late} --fleet old --records later"));
        harbour.at_shore("import old/amendments");
        assert_eq!(harbour.status("shore")["fleet"]["boats"].as_array().unwrap().len(), boats);
    }
}

#[test]
fn but_signs_nothing_until_its_roster_has_the_boats_that_needed_no_amendment() {
    for since in ["revoke auk", "enrol --announce --out . eider"] {
        let mut harbour = Harbour::new(&["auk", "brant"]);
        harbour.copy("fleet", "old");
        harbour.ok("enrol --fleet fleet --out . dunlin");
        harbour.copy("fleet/roster", "shore/identity");
        harbour.start("shore");
        harbour.ok(&format!("{since} --fleet fleet"));
        harbour.at_shore("import fleet/amendments");
        harbour.at_shore("export later --records-only");
        for late in ["revoke brant", "enrol --out . fulmar"] {
            harbour.refused(&format!("{late} --fleet old --records later"), &["roster", "boat number 3"]);
        }
        harbour.copy("shore/identity/roster", "old");
        harbour.ok("revoke brant --fleet old --records later");
        harbour.at_shore("import old/amendments");
    }
}

/// One computer has signed `since` in `fleet/`, and will sign in `old/`.
fn on_one_computer(since: &str) -> Harbour {
    let mut harbour = Harbour::new(&["auk", "brant", "coot"]);
    harbour.environment.insert("XDG_STATE_HOME", harbour.path("state").display().to_string());
    harbour.start("shore");
    harbour.copy("fleet", "old");
    harbour.at_shore("export records --records-only");
    assert!(!harbour.warnings(&format!("{since} --fleet fleet")).contains("old copy"));
    harbour.at_shore("import fleet/amendments");
    harbour
}

#[test]
fn an_old_copy_goes_on_from_what_its_computer_has_signed() {
    for (since, late) in
        [("revoke auk", "revoke brant"), ("label auk --add north", "label brant --add north")]
    {
        let harbour = on_one_computer(since);
        assert!(harbour.warnings(&format!("{late} --fleet old")).contains("old copy"));
        harbour.at_shore("import old/amendments");
        assert!(harbour.warnings("revoke coot --fleet fleet").contains("old copy"));
        harbour.at_shore("import fleet/amendments");
    }
}

#[test]
fn and_signs_nothing_with_a_root_key_that_was_retired_there() {
    let harbour = on_one_computer("rotate root --records records");
    harbour.refused("revoke brant --fleet old", &["old copy", "retired"]);
}

/// `backup/` is as old as `old/`, which has signed on another computer, and then on this one.
#[test]
fn a_copy_on_another_branch_does_not_make_the_computer_forget_the_first() {
    let mut harbour = on_one_computer("revoke auk");
    harbour.copy("old", "backup");
    harbour.copy("old", "spare");
    let here = harbour.environment.insert("XDG_STATE_HOME", harbour.path("elsewhere").display().to_string());
    harbour.ok("revoke brant --fleet old");
    harbour.environment.insert("XDG_STATE_HOME", here.unwrap());
    let warnings = harbour.warnings("label coot --add north --fleet old");

    harbour.refused("revoke coot --fleet backup", &["old copy", "contradict", "--records"]);
    assert!(warnings.contains("driftnet reunite"), "{warnings}");
    harbour.at_shore("export later --records-only");
    harbour.ok("revoke brant --fleet backup --records later");
    harbour.at_shore("import backup/amendments");

    harbour.ok("reunite --fleet backup --records later --other old/amendments --revive");
    harbour.at_shore("import backup/amendments");
    harbour.ok("label coot --add south --fleet spare");
    harbour.at_shore("import spare/amendments");
}
