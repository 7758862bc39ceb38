//! Exit 1 means that nothing has happened, and exit 0 that all has. This fails each file call of the commands that need no
//! station, and cuts short those that have several steps. `an_order_ends_in_one_of_three_ways` has the orders.

use std::{collections::BTreeSet, fs, ops::RangeInclusive, path::Path, process::Command, thread};

use rustix::process::Signal;

use crate::{
    faulty_disk::{Calls, EIO, FaultyDisk},
    harbour::{DRIFTNET, Harbour},
};

const SHORE: &str = "--config shore/driftnet.toml";
const PUBLISH: &str = "publish model2 --version 2 --key fleet/release.key";

/// The sizes of all the files at `path`, a log's in entries. Their names and bytes may be drawn at random.
fn sizes(path: &Path) -> Vec<u64> {
    let mut found = match fs::symlink_metadata(path) {
        Ok(it) if it.is_dir() => {
            fs::read_dir(path).unwrap().flat_map(|it| sizes(&it.unwrap().path())).collect()
        }
        // A log's reserve may differ.
        Ok(_) if path.file_stem().unwrap() == "records" => {
            vec![fs::read(path).unwrap().chunks(512).filter(|sector| sector.starts_with(b"DNL1")).count()
                as u64]
        }
        it => Vec::from_iter(it.ok().map(|it| it.len())),
    };
    found.sort();
    found
}

/// Fails each call of `line` in turn, and all that follow it too if the command goes on. Returns the exit codes.
/// Its effect is at the paths in `made`. Each try begins with the same `fleet`, and an empty `out/station`.
fn fail_each_call(harbour: &Harbour, line: &str, made: &[&str]) -> BTreeSet<i32> {
    let (disk, mut codes) = (FaultyDisk::new(), BTreeSet::new());
    let effect = || made.iter().map(|it| sizes(&harbour.path(it))).collect::<Vec<_>>();
    let begin = || {
        if line.contains("--fleet") {
            fs::remove_dir_all(harbour.path("fleet")).unwrap();
            harbour.copy("fleet.new", "fleet");
        }
        let _ = fs::remove_dir_all(harbour.path("out"));
        fs::create_dir_all(harbour.path("out/station")).unwrap();
    };
    if !harbour.path("fleet.new").exists() {
        harbour.copy("fleet", "fleet.new");
    }
    begin();
    let before = effect();
    harbour.ok(line);
    let whole = effect();
    assert_ne!(before, whole);
    let mut fail = |calls: RangeInclusive<u32>| {
        begin();
        let fault = disk.fault_at(calls.clone(), Calls::ALL, harbour.path("").to_str().unwrap(), EIO);
        let output = harbour.run_with(disk.driftnet(), line);
        let (code, said) = (output.status.code().unwrap(), String::from_utf8_lossy(&output.stderr));
        let case = format!("`{line}` exited {code} when calls {calls:?} failed: {said}");
        match code {
            1 => assert_eq!(effect(), before, "{case}"),
            0 | 6 => assert_eq!(effect(), whole, "{case}"),
            _ => assert!(code == 8 && said.contains("not finished"), "{case}"),
        }
        codes.insert(code);
        (fault.struck() > 0).then_some(code)
    };
    for nth in 1.. {
        match fail(nth..=nth) {
            None => break,
            Some(1) => {}
            Some(_) => _ = fail(nth..=u32::MAX),
        }
    }
    codes
}

fn with_a_release() -> Harbour {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    harbour.publish(2);
    harbour.wait_for("shore", "built", 2);
    harbour
}

#[test]
fn of_revoke_and_rotate() {
    let harbour = with_a_release();
    harbour.at_shore("export records --records-only");
    for line in ["revoke --fleet fleet auk", "rotate --fleet fleet --records records release --withdraw 2"] {
        assert_eq!(fail_each_call(&harbour, line, &["fleet/amendments"]), [0, 1, 6].into());
    }
}

#[test]
fn of_enrol() {
    let line = "enrol --fleet fleet --out out brant";
    assert!(fail_each_call(&Harbour::new(&["auk"]), line, &["fleet/roster", "out/brant"]).contains(&8));
}

#[test]
fn of_new_fleet_and_new_shore() {
    let harbour = Harbour::new(&["auk"]);
    for line in ["new-fleet out/made --model model1", "new-shore --fleet fleet --out out/made"] {
        assert!(fail_each_call(&harbour, line, &["out/made"]).contains(&6));
    }
}

#[test]
fn of_what_writes_a_bundle() {
    let harbour = with_a_release();
    harbour.write_model(3);
    for line in ["export", "rollback 2 --out", "publish model3 --version 3 --key fleet/release.key --out"] {
        assert!(fail_each_call(&harbour, &format!("{line} out/made {SHORE}"), &["out/made"]).contains(&6));
    }
}

#[test]
fn of_backup() {
    let mut harbour = with_a_release();
    harbour.stop("shore", Signal::TERM);
    assert!(fail_each_call(&harbour, &format!("backup out/made {SHORE}"), &["out/made"]).contains(&6));
}

#[test]
fn of_restore() {
    let harbour = with_a_release();
    harbour.at_shore("backup backup");
    let made = ["out/station/data", "out/station/identity", "out/station/driftnet.toml"];
    assert!(fail_each_call(&harbour, "restore backup --out out/station", &made).contains(&8));
}

#[test]
fn of_an_order_whose_result_cannot_be_printed() {
    let harbour = with_a_release();
    let mut driftnet = Command::new(DRIFTNET);
    driftnet.stdout(fs::File::options().write(true).open("/dev/full").unwrap());
    let code = harbour.run_with(driftnet, &format!("rollback 2 {SHORE}")).status.code();
    assert_eq!((code, &harbour.status("shore")["releases"][0]["rolled_back"]), (Some(8), &true.into()));
}

#[test]
fn of_an_import_that_stops_half_way() {
    let (mut harbour, disk) = (with_a_release(), FaultyDisk::new());
    harbour.at_shore("export all");
    harbour.stop("shore", Signal::TERM);
    harbour.start_with("auk", disk.driftnet());
    let import = "import all --config auk/driftnet.toml";
    let fault = disk.fault(Calls::CHANGE, "auk/data/chunks", EIO);
    let code = harbour.run(import).status.code();
    assert_eq!((code, &harbour.status("auk")["releases"][0]["version"]), (Some(8), &2.into()));
    drop(fault);
    harbour.ok(import);
}

/// Every bundle begins with the amendments.
#[test]
fn of_a_release_that_is_refused_in_a_fleet_with_amendments() {
    let (mut harbour, disk) = (Harbour::new(&["auk", "brant"]), FaultyDisk::new());
    harbour.write_model(2);
    harbour.ok("revoke --fleet fleet brant");
    let _second = disk.fault(Calls::CHANGE, "shore/second", EIO);
    harbour.start_with("shore", disk.driftnet());
    harbour.at_shore_only_in("data folder", "import fleet/amendments");
    for path in ["shore/data/chunks", "shore/data"] {
        let _fault = disk.fault(Calls::CHANGE, path, EIO);
        let output = harbour.run(&format!("{PUBLISH} {SHORE}"));
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && !said.contains("taken effect"), "{output:?}");
    }
}

#[test]
fn of_a_rollout_whose_waiting_fails() {
    let mut harbour = with_a_release();
    harbour.at_shore("backup backup");
    harbour.stop("shore", Signal::TERM);
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    harbour.ok("restore backup --out shore");
    harbour.start("shore");
    let code = |line: &str| harbour.run(&format!("{line} {SHORE}")).status.code();
    let codes = thread::scope(|scope| {
        let waits = scope.spawn(|| code("rollout 2 wait"));
        (code("rollout 2 --wait"), waits.join().unwrap())
    });
    assert_eq!(
        (codes, &harbour.status("shore")["fleet"]["rollout"]["version"]),
        ((Some(8), Some(1)), &2.into())
    );
}
