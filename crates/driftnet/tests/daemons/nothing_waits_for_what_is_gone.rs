//! Stations keep only the newest releases' bytes, and shore can be lost with the only copy.

use std::{
    fs,
    io::{self, BufRead, Read},
    thread,
    time::{Duration, Instant},
};

use rustix::process::Signal;

use crate::harbour::Harbour;

const SHORE: &str = "--config shore/driftnet.toml";
const KEY: &str = "--key fleet/release.key";

/// Two releases are enough to clear one away.
fn keeping_little() -> Harbour {
    let mut harbour = Harbour::new(&["auk", "brant"]);
    for station in ["shore", "auk", "brant"] {
        harbour.configure(station, "[disk]\nversions = 2\ndeltas = 2");
    }
    harbour.start("shore");
    harbour
}

fn has_built(harbour: &Harbour, version: u32) -> bool {
    let releases = harbour.status("shore")["releases"].clone();
    releases
        .as_array()
        .unwrap()
        .iter()
        .any(|release| release["version"] == version && release["built"] == true)
}

fn publish_and_build(harbour: &Harbour, versions: std::ops::RangeInclusive<u32>) {
    for version in versions {
        harbour.publish(version);
        harbour.wait_until("shore has built it", || has_built(harbour, version));
    }
}

#[test]
fn a_release_that_was_cleared_away_is_neither_staged_nor_taken_again() {
    let mut harbour = keeping_little();
    harbour.start("auk");
    harbour.write_model(2);
    harbour.at_shore(&format!("publish model2 --version 2 {KEY} --out second"));
    harbour.at_shore("import second");
    publish_and_build(&harbour, 3..=5);
    harbour.wait_until("shore has cleared it away", || !has_built(&harbour, 2));
    for line in ["stage 2 --percent 100", "rollout 2", "import second"] {
        harbour.refused(&format!("{line} {SHORE}"), &["publish its model again"]);
    }
}

#[test]
fn shore_keeps_what_is_staged_however_many_releases_follow() {
    let mut harbour = Harbour::with_boats_away(&["auk"]);
    harbour.release(2);
    publish_and_build(&harbour, 3..=15);
    harbour.wait_until("shore has cleared a later one away", || !has_built(&harbour, 3));
    assert!(has_built(&harbour, 2));
    harbour.start("auk");
    harbour.wait_running("auk", 2);
}

#[test]
fn shore_alone_can_serve_any_release_that_boats_would_know() {
    let mut harbour = Harbour::with_boats_away(&["auk"]);
    // This makes two more releases than boats remember.
    for version in 2..=67 {
        harbour.write_model_with_head(version, 1000);
        harbour.at_shore(&format!("publish model{version} --version {version} {KEY}"));
    }
    let files = |harbour: &Harbour, folder: &str| {
        let names = fs::read_dir(harbour.path("shore/data").join(folder)).unwrap().flatten();
        names.map(|name| name.file_name().into_string().unwrap()).collect::<Vec<_>>()
    };
    harbour.wait_until("shore has cleared the oldest away", || {
        ![files(&harbour, "chunks"), files(&harbour, "versions")]
            .concat()
            .iter()
            .any(|it| it.starts_with("2-"))
    });
    harbour.stop("shore", Signal::KILL);
    harbour.start_all();
    for version in [4, 30, 57] {
        harbour.at_shore(&format!("stage {version} --percent 100"));
        harbour.wait_running("auk", version);
    }
}

#[test]
fn even_after_an_old_delta_has_lost_a_chunk() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    publish_and_build(&harbour, 2..=18);
    harbour.wait_until("shore has cleared them away", || (2..=5).all(|it| !has_built(&harbour, it)));
    harbour.stop("shore", Signal::TERM);
    let mut chunks = fs::read_dir(harbour.path("shore/data/chunks")).unwrap().flatten();
    let chunk = chunks.find(|it| it.file_name().to_string_lossy().starts_with("3-")).unwrap();
    fs::remove_file(chunk.path()).unwrap();
    harbour.start_all();
    let staged = harbour.run(&format!("stage 5 --percent 100 {SHORE}"));
    let is_cleared = String::from_utf8_lossy(&staged.stderr).contains("publish its model again");
    assert!(!is_cleared, "shore has lost it for good");
    harbour.wait_running("auk", 5);
}

/// Shore knows of version 2, and nobody has its bytes.
fn with_a_lost_release() -> Harbour {
    let mut harbour = keeping_little();
    harbour.publish(2);
    harbour.at_shore("export records --records-only");
    harbour.stop("shore", Signal::KILL);
    fs::rename(harbour.path("shore"), harbour.path("lost")).unwrap();
    // The new shore would otherwise publish nothing until it has met a boat.
    fs::remove_file(harbour.path("fleet/has-shore")).unwrap();
    harbour.ok("new-shore --fleet fleet --out shore");
    harbour.configure("shore", "");
    harbour.start("shore");
    harbour.at_shore("import records");
    harbour.write_model(3);
    harbour
}

#[test]
fn nothing_is_built_on_a_base_that_is_lost() {
    let harbour = with_a_lost_release();
    let publish = format!("publish model3 --version 3 {KEY} {SHORE}");
    harbour.refused(&format!("{publish} --base-model model2"), &["does not have version 2", "--base 1"]);
    harbour.refused(&publish, &["does not have version 2", "--base 1"]);
    harbour.ok(&format!("{publish} --base 1"));
}

#[test]
fn publish_stops_waiting_for_a_base_that_is_rolled_back() {
    let harbour = with_a_lost_release();
    let mut driftnet = std::process::Command::new(crate::harbour::DRIFTNET);
    driftnet.stderr(fs::File::create(harbour.path("said")).unwrap());
    thread::scope(|scope| {
        let publish =
            scope.spawn(|| harbour.run_with(driftnet, &format!("publish model3 --version 3 {KEY} {SHORE}")));
        harbour.wait_until("it waits", || harbour.read("said").contains("Waiting"));
        harbour.at_shore("rollback 2");
        assert_eq!(publish.join().unwrap().status.code(), Some(1));
    });
    assert!(harbour.read("said").contains("rolled back meanwhile"));
}

#[test]
fn publish_says_so_if_its_base_is_rolled_back_as_it_reads() {
    let harbour = keeping_little();
    publish_and_build(&harbour, 2..=2);
    harbour.write_model(3);
    // Once `publish` has opened the base it warns of the tensors in each, and stands still when the pipe is full.
    for number in 0..1000 {
        fs::write(harbour.path(format!("model3/{number:0200}.safetensors")), "no tensors").unwrap();
    }
    let (said, stderr) = io::pipe().unwrap();
    let (mut said, line) =
        (io::BufReader::new(said), format!("publish model3 --version 3 --yes {KEY} {SHORE}"));
    let mut driftnet = std::process::Command::new(crate::harbour::DRIFTNET);
    driftnet.stderr(stderr);
    thread::scope(|scope| {
        let publish = scope.spawn(|| harbour.run_with(driftnet, &line));
        assert!(said.by_ref().lines().any(|line| line.unwrap().contains("the tensors in")));
        harbour.at_shore("rollback 2");
        harbour.wait_until("its folder is gone", || {
            let mut names = fs::read_dir(harbour.path("shore/data/versions")).unwrap();
            !names.any(|entry| entry.unwrap().file_name().to_string_lossy().starts_with("2-"))
        });
        let said = io::read_to_string(said).unwrap();
        let last = said.lines().last().unwrap();
        assert!(last.contains("version 2 has been rolled back meanwhile"), "{last}");
        assert_eq!(publish.join().unwrap().status.code(), Some(1));
    });
}

#[test]
fn publish_does_not_wait_for_a_base_that_was_cleared_away() {
    let harbour = keeping_little();
    publish_and_build(&harbour, 2..=5);
    harbour.wait_until("its folder is gone", || {
        let names = fs::read_dir(harbour.path("shore/data/versions")).unwrap();
        !names.flatten().any(|name| name.file_name().to_string_lossy().starts_with("2-"))
    });
    harbour.refused(&format!("publish model2 --version 6 --base 2 {KEY} {SHORE}"), &["--base 5"]);
}

#[test]
fn a_command_says_that_only_its_station_has_the_release() {
    let harbour = keeping_little();
    [2, 3].into_iter().for_each(|version| harbour.write_model(version));
    let says_so =
        |line: &str| harbour.warnings(&format!("{line} {SHORE}")).contains("no other station has it");
    assert!(says_so(&format!("publish model2 --version 2 {KEY}")));
    assert!(!says_so(&format!("publish model3 --version 3 {KEY} --out third")));
    assert!(says_so("import third"));
}

#[test]
fn publish_has_shore_repair_a_base_that_it_finds_corrupt() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    // The scrub reads nothing in the first minute.
    publish_and_build(&harbour, 2..=2);
    let mut versions =
        fs::read_dir(harbour.path("shore/data/versions")).unwrap().flatten().map(|it| it.path());
    let head = versions.find(|it| it.is_dir() && it.file_name().unwrap().to_string_lossy().starts_with("2-"));
    let head = head.unwrap().join("weights/head");
    fs::remove_file(&head).unwrap();
    fs::write(&head, vec![0; 200_000]).unwrap();
    harbour.write_model(3);
    let publish = format!("publish model3 --version 3 {KEY} {SHORE}");
    harbour.refused(&publish, &["repair it first"]);
    let start = Instant::now();
    harbour.wait_until("it is repaired", || harbour.count("shore", "built", 2) == 2);
    assert!(start.elapsed() < Duration::from_secs(30), "it waited for the scrub");
    harbour.ok(&publish);
}
