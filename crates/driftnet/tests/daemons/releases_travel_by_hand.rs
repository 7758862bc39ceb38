use std::{fs, process::Command};

use rustix::process::Signal;

use crate::harbour::{DRIFTNET, Harbour};

#[test]
fn an_export_brings_an_island_up_to_date_without_shore() {
    let mut harbour = Harbour::with_boats_away(&["auk", "brant", "coot"]);
    (2..=4).for_each(|version| harbour.release(version));
    harbour.at_shore("rollback 4");
    harbour.ok("revoke coot --fleet fleet");
    harbour.at_shore("import fleet/amendments");
    assert!(harbour.at_shore("export laptop").contains("Deltas: 2, 3."));
    harbour.stop("shore", Signal::TERM);

    ["auk", "brant"].iter().for_each(|boat| harbour.start(boat));
    for _ in 0..2 {
        harbour.ok("import laptop --config brant/driftnet.toml");
    }
    harbour.wait_running("auk", 3);
    harbour.wait_running("brant", 3);
    assert_eq!(harbour.count("auk", "activated", 4) + harbour.count("brant", "activated", 4), 0);
    assert!(harbour.ok("export back --after 2 --config auk/driftnet.toml").contains("Deltas: 3."));
}

#[test]
fn a_release_is_signed_where_no_station_runs() {
    let mut harbour = Harbour::running(&["auk"]);
    harbour.release(2);
    harbour.at_shore("export records --records-only");
    harbour.stop("shore", Signal::TERM);
    fs::copy(harbour.path("shore/driftnet.toml"), harbour.path("driftnet.toml")).unwrap();

    harbour.write_model(3);
    let publish = "publish model3 --version 3 --key fleet/release.key --records records --out signed";
    harbour.refused(&format!("{publish} --base-model model1"), &["version 2"]);
    harbour.ok(&format!("{publish} --base-model model2"));

    harbour.start("shore");
    harbour.at_shore("import signed");
    harbour.at_shore("stage 3 --percent 100");
    harbour.wait_running("auk", 3);
}

#[test]
fn a_delta_larger_than_the_daemons_memory_is_imported_and_one_cut_short_is_refused() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    harbour.write_model_with_head(2, 45_000_000);
    harbour.at_shore("publish model2 --version 2 --key fleet/release.key --out bundle");
    fs::write(harbour.path("short"), &fs::read(harbour.path("bundle")).unwrap()[..30_000_000]).unwrap();
    harbour.refused("import short --config shore/driftnet.toml", &["cut short"]);
    assert_eq!(harbour.status("shore")["records"], 0);

    harbour.at_shore("import bundle");
    harbour.wait_for("shore", "built", 2);
    let peak = harbour.peak_memory("shore");
    assert!(peak < 20_000_000, "shore took {peak} bytes");
}

#[test]
fn a_track_is_added_with_less_memory_than_its_model_takes() {
    let harbour = Harbour::new(&["auk"]);
    harbour.write_model_with_head(2, 200_000_000);
    // Each thread has buffers of its own, so the command is given one processor.
    let limits = r#"ulimit -d 150000 && exec taskset -c "$(cut -d' ' -f39 /proc/self/stat)" "$0" "$@""#;
    let mut limited = Command::new("sh");
    limited.args(["-c", limits, DRIFTNET]);
    let output = harbour.run_with(limited, "new-track sorter --fleet fleet --model model2");
    assert!(output.status.success(), "{output:?}");
    assert!(fs::metadata(harbour.path("fleet/sorter.track")).unwrap().len() > 200_000_000);
}

#[test]
fn an_export_brings_back_an_island_that_has_missed_more_deltas_than_a_boat_keeps() {
    let mut harbour = Harbour::with_boats_away(&["auk", "brant"]);
    (2..=17).for_each(|version| harbour.publish(version));
    harbour.release(18);
    harbour.at_shore("export recent --after 9");
    harbour.at_shore("export everything");
    harbour.stop("shore", Signal::TERM);
    ["auk", "brant"].iter().for_each(|boat| harbour.start(boat));
    harbour.wait_running("brant", 1);
    let import = |file| harbour.warnings(&format!("import {file} --config brant/driftnet.toml"));
    let warnings = [import("recent"), import("everything")];
    ["auk", "brant"].iter().for_each(|boat| harbour.wait_running(boat, 18));
    assert_eq!(warnings.map(|it| it.contains("do not lead from a model that this boat has")), [true, false]);
}

#[test]
fn two_bundles_in_one_upload_are_not_called_saved() {
    let harbour = Harbour::with_api(&["auk"]);
    let bundles = [2, 3].map(|version| {
        harbour.publish(version);
        harbour.at_shore(&format!("rollback {version} --out {version}.bundle"));
        fs::read(harbour.path(format!("{version}.bundle"))).unwrap()
    });
    fs::write(harbour.path("both"), bundles.concat()).unwrap();
    let (status, problem) = harbour.holder("ci", "release").curl("POST /v1/releases", "@both");
    assert!(status == 500 && problem.to_string().contains("another bundle is joined"), "{status} {problem}");
}
