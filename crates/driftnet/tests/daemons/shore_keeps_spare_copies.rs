//! Shore's deltas are in its second place too, as far as that has room, and `publish` says truly whether they are.

use std::fs;

use rustix::process::Signal;

use crate::{
    faulty_disk::{Calls, Effect, FaultyDisk},
    harbour::Harbour,
};

const DELTAS: &str = "shore/second/deltas";
const MODELS: &str = "shore/second/models";
const NO_ROOM: Effect = Effect::Fail(libc::ENOSPC);

/// Returns whether it said that the second place has the release.
fn publish(harbour: &Harbour, version: u32) -> bool {
    harbour.write_model(version);
    let line = format!("publish model{version} --version {version} --key fleet/release.key");
    let output = harbour.run(&format!("{line} --config shore/driftnet.toml"));
    let said = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(if said.contains("only in the") { 6 } else { 0 }), "{said}");
    assert_ne!(
        said.contains("here and in the second place"),
        said.contains("only in the data folder"),
        "{said}"
    );
    said.contains("here and in the second place")
}

fn spared(harbour: &Harbour) -> Vec<u32> {
    versions_in(harbour, DELTAS)
}

fn versions_in(harbour: &Harbour, folder: &str) -> Vec<u32> {
    let names = fs::read_dir(harbour.path(folder))
        .into_iter()
        .flatten()
        .map(|it| it.unwrap().file_name().into_string());
    let mut versions: Vec<_> =
        names.map(|it| it.unwrap().split('-').next().unwrap().parse().unwrap()).collect();
    versions.sort();
    versions
}

#[test]
fn releases_that_no_boat_has_outlive_the_data_folder() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.at_shore("backup copy");
    harbour.start("shore");
    assert!(publish(&harbour, 2) && publish(&harbour, 3));
    harbour.stop("shore", Signal::KILL);
    fs::rename(harbour.path("shore"), harbour.path("lost")).unwrap();
    fs::create_dir(harbour.path("shore")).unwrap();
    harbour.copy("lost/second", "shore/second");
    harbour.ok("restore copy --out shore");
    harbour.start_all();
    harbour.at_shore("stage 3 --percent 100");
    harbour.wait_running("auk", 3);
}

#[test]
fn a_copy_that_hangs_holds_up_no_order() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    harbour.start_with("shore", disk.driftnet());
    let hang = disk.fault(Calls::WRITE, DELTAS, Effect::Hang);
    assert!(!publish(&harbour, 2) && hang.struck() > 0);
    // Only the second place can save this.
    let _failing = disk.fault(Calls::CHANGE, "shore/data/records", NO_ROOM);
    harbour.at_shore_only_in("second place", "rollback 2");
}

#[test]
fn one_that_finds_no_room_leaves_nothing_and_is_made_later() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    harbour.start_with("shore", disk.driftnet());
    assert!(publish(&harbour, 2));
    let full = disk.fault(Calls::WRITE, "/room.", NO_ROOM);
    assert!(!publish(&harbour, 3));
    assert_eq!(spared(&harbour), [2]);
    drop(full);
    harbour.wait_until("it is made", || harbour.status("shore")["releases"][0]["spared"] == true);
}

#[test]
fn what_boats_no_longer_fetch_makes_room_and_what_is_rolled_back_goes() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    harbour.start_with("shore", disk.driftnet());
    assert!((2..=13).all(|version| publish(&harbour, version)));
    let _full = disk.fault_at(1..=1, Calls::WRITE, "second/deltas/14-", NO_ROOM);
    let _still_full = disk.fault(Calls::WRITE, "second/deltas/2-", NO_ROOM);
    assert!(publish(&harbour, 14));
    harbour.wait_until("the oldest has gone", || spared(&harbour)[0] == 3);
    harbour.at_shore("rollback 14");
    assert!(publish(&harbour, 15) && !spared(&harbour).contains(&14));
}

#[test]
fn nor_does_one_that_was_cut_short_keep_the_place_full() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    harbour.start_with("shore", disk.driftnet());
    let hang = disk.fault(Calls::WRITE, DELTAS, Effect::Hang);
    harbour.write_model(2);
    harbour.at_shore_only_in("data folder", "publish model2 --version 2 --key fleet/release.key");
    assert!(hang.struck() > 0);
    harbour.stop("shore", Signal::KILL);
    drop(hang);
    let _full = disk.fault(Calls::WRITE, "/room.", NO_ROOM);
    harbour.start_with("shore", disk.driftnet());
    harbour.wait_until("it gives up", || harbour.status("shore")["releases"][0]["spare_error"].is_string());
    assert_eq!(spared(&harbour), [0; 0], "O5: it has taken the records' room");
}

fn folder_of(harbour: &Harbour, parent: &str, version: u32) -> Option<std::path::PathBuf> {
    let mut paths = fs::read_dir(harbour.path(parent)).ok()?.map(|it| it.unwrap().path());
    paths.find(|it| {
        it.is_dir() && it.file_name().unwrap().to_str().unwrap().starts_with(&format!("{version}-"))
    })
}

fn wait_for_the_copy_of(harbour: &Harbour, version: u32) {
    let is_whole = || folder_of(harbour, MODELS, version).is_some_and(|it| it.join("index").exists());
    harbour.wait_until("the second place has the model", is_whole);
}

/// Shore is off. It has versions 2 to 4, and the delta of version 2 is in neither place.
fn with_a_model_that_has_no_delta() -> Harbour {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("shore", "[disk]\ndeltas = 2");
    harbour.start("shore");
    assert!((2..=4).all(|version| publish(&harbour, version)));
    wait_for_the_copy_of(&harbour, 2);
    harbour.wait_until("its delta is cleared away", || {
        let mut chunks = fs::read_dir(harbour.path("shore/data/chunks")).unwrap();
        !chunks.any(|it| {
            it.unwrap().file_name().to_str().is_some_and(|it| it.starts_with("2-") && it.contains(".delta."))
        })
    });
    harbour.stop("shore", Signal::KILL);
    fs::remove_dir_all(folder_of(&harbour, DELTAS, 2).unwrap()).unwrap();
    harbour
}

fn assert_shore_comes_to_have_them(mut harbour: Harbour) {
    harbour.start("shore");
    harbour.wait_until("every model is sound", || {
        (2..=4).all(|version| {
            let file = folder_of(&harbour, "shore/data/versions", version).map(|it| it.join("name"));
            file.and_then(|it| fs::read_to_string(it).ok())
                == Some(harbour.read(&format!("model{version}/name")))
        })
    });
}

#[test]
fn a_model_that_has_no_delta_outlives_the_data_folder_and_so_do_those_after_it() {
    let harbour = with_a_model_that_has_no_delta();
    fs::remove_dir_all(harbour.path("shore/data")).unwrap();
    fs::create_dir(harbour.path("shore/data")).unwrap();
    assert_shore_comes_to_have_them(harbour);
}

#[test]
fn it_is_also_repaired_with_no_parity() {
    let harbour = with_a_model_that_has_no_delta();
    let chunks = fs::read_dir(harbour.path("shore/data/chunks")).unwrap().map(|it| it.unwrap().path());
    chunks.filter(|it| it.to_str().unwrap().ends_with("parity")).for_each(|it| fs::remove_file(it).unwrap());
    fs::remove_file(folder_of(&harbour, "shore/data/versions", 2).unwrap().join("name")).unwrap();
    assert_shore_comes_to_have_them(harbour);
}

#[test]
fn a_models_copy_is_mended_and_gives_way_to_a_new_delta_and_goes_when_it_is_spent() {
    let (mut harbour, disk) = (with_a_model_that_has_no_delta(), FaultyDisk::new());
    let files = fs::read_dir(folder_of(&harbour, MODELS, 2).unwrap()).unwrap().map(|it| it.unwrap().path());
    let sound: Vec<_> = files.map(|file| (fs::read(&file).unwrap(), file)).collect();
    for (bytes, file) in &sound {
        fs::remove_file(file).and_then(|()| fs::write(file, vec![7; bytes.len()])).unwrap();
    }
    harbour.start_with("shore", disk.driftnet());
    harbour.wait_until("it is mended", || {
        sound.iter().all(|(bytes, file)| fs::read(file).is_ok_and(|it| it == *bytes))
    });
    let full = disk.fault_at(1..=1, Calls::WRITE, "second/deltas/5-", NO_ROOM);
    assert!(publish(&harbour, 5) && full.struck() > 0 && spared(&harbour).contains(&3));
    assert!((6..=10).all(|version| publish(&harbour, version)));
    harbour
        .wait_until("only what shore keeps is left", || versions_in(&harbour, MODELS) == [3, 4, 5, 6, 7, 8]);
}
