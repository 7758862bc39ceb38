use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    process::Command,
    time::{Duration, Instant},
};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harbour::{DRIFTNET, Harbour, known_bug, noise};

/// Auk, which is next to shore, only relays the track. Brant runs it.
const BOATS: [&str; 2] = ["auk", "brant"];
const NEW_TRACK: &str =
    "new-track sorter --fleet fleet --model sorter1 --only gpu --config shore/driftnet.toml";
const HOOKS: &str = r#"
[tracks.sorter]
activate = 'echo $DRIFTNET_TRACK $DRIFTNET_VERSION $(cat "$DRIFTNET_CURRENT/name") >> loads'
stop = 'echo stop $DRIFTNET_TRACK >> loads'
health = 'cat "$DRIFTNET_CURRENT/score"'
health_every = '1s'
"#;

impl Harbour {
    /// The fleet is at sea before it has a label or a second track. Returns what `new-track` printed too.
    fn with_sorter(options: &str) -> (Self, Value) {
        let mut harbour = Self::new(&BOATS);
        BOATS.iter().for_each(|boat| harbour.configure(boat, HOOKS));
        harbour.configure(
            "shore",
            "[notify]\ncommand = 'echo $DRIFTNET_TRACK $DRIFTNET_KIND $DRIFTNET_TEXT >> told'",
        );
        harbour.start_all();
        harbour.write_sorter(1, 0.9);
        harbour.ok("label brant --add gpu --fleet fleet");
        let made = serde_json::from_str(&harbour.ok(&format!("{NEW_TRACK} --json {options}"))).unwrap();
        harbour.at_shore("import fleet/sorter.track");
        harbour.wait_sorting("brant", 1);
        (harbour, made)
    }

    fn write_sorter(&self, version: u32, score: f64) {
        let folder = self.path(format!("sorter{version}"));
        fs::create_dir_all(&folder).unwrap();
        fs::write(folder.join("name"), format!("s{version}")).unwrap();
        fs::write(folder.join("score"), score.to_string()).unwrap();
        fs::write(folder.join("weights"), [noise(100, 150_000), noise(100 + version, 20_000)].concat())
            .unwrap();
    }

    fn on_sorter(&self, line: &str) -> String {
        self.at_shore(&format!("{line} --track sorter"))
    }

    fn release_sorter(&self, version: u32, key: &str) {
        self.write_sorter(version, 0.9);
        self.on_sorter(&format!("publish sorter{version} --version {version} --key {key}"));
        self.on_sorter(&format!("stage {version} --percent 100"));
    }

    fn wait_sorting(&self, boat: &str, version: u32) {
        self.wait_until(&format!("{boat} runs version {version} of the sorter"), || {
            self.status(boat)["tracks"]["sorter"]["running"] == version
                && self.read(&format!("{boat}/data/current@sorter/name")) == format!("s{version}")
        });
    }

    fn get(&self, path: &str) -> String {
        let address = self.events("shore", "serving")[0]["address"].as_str().unwrap().to_owned();
        let (mut stream, mut reply) = (TcpStream::connect(&address).unwrap(), String::new());
        write!(stream, "GET {path} HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n").unwrap();
        stream.read_to_string(&mut reply).unwrap();
        reply
    }
}

#[test]
fn a_track_that_is_added_at_sea_has_its_own_versions_and_rollbacks() {
    let (mut harbour, _) = Harbour::with_sorter("");
    harbour.release(2);
    harbour.release_sorter(2, "fleet/release.key");
    harbour.wait_running("brant", 2);
    harbour.wait_sorting("brant", 2);

    harbour.on_sorter("rollback 2");
    harbour.wait_sorting("brant", 1);
    assert_eq!(harbour.read("brant/loads"), "sorter 1 s1\nsorter 2 s2\nsorter 1 s1\n");
    harbour.stop("brant", Signal::KILL);
    harbour.start("brant");
    harbour.wait_running("brant", 2);
    harbour.wait_sorting("brant", 1);

    harbour.release(3);
    harbour.release_sorter(3, "fleet/release.key");
    harbour.wait_running("brant", 3);
    harbour.at_shore("rollback 3");
    harbour.wait_running("brant", 2);
    harbour.wait_sorting("brant", 3);

    let built = fs::read_dir(harbour.path("auk/data/versions")).unwrap();
    assert!(built.map(|it| it.unwrap().file_name()).all(|name| !name.to_string_lossy().contains("sorter")));
    assert_eq!(harbour.read("auk/loads"), "");
    assert_eq!(harbour.status("auk")["tracks"]["sorter"]["only_relays"], true);
    harbour.ok("label auk --add gpu --fleet fleet");
    harbour.at_shore("import fleet/amendments");
    harbour.wait_sorting("auk", 3);
}

#[test]
fn a_track_with_no_model_runs_its_first_only_under_a_stage_and_stops_it_at_a_rollback() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("auk", HOOKS);
    harbour.start_all();
    harbour.ok("new-track sorter --fleet fleet");
    harbour.at_shore("import fleet/sorter.track");
    let has_none = || {
        harbour.wait_until("it has none", || harbour.status("auk")["tracks"]["sorter"]["running"] == 1);
        harbour.refused("guard --track sorter --config auk/driftnet.toml", &["no model"]);
    };
    has_none();
    harbour.release_sorter(2, "fleet/release.key");
    harbour.wait_sorting("auk", 2);
    harbour.ok("guard --track sorter --config auk/driftnet.toml");
    harbour.on_sorter("rollback 2");
    has_none();
    let loads = harbour.read("auk/loads");
    assert_eq!(loads.trim_start_matches("stop sorter\n"), "sorter 2 s2\nstop sorter\n");
}

#[test]
fn a_first_model_is_tried_again_while_its_detector_is_down() {
    let mut harbour = Harbour::new(&["auk"]);
    let down_twice = "activate = 'echo >> tries; [ $(wc -l < tries) -gt 2 ] || exit 1; ";
    harbour.configure("auk", &HOOKS.replace("activate = '", down_twice));
    harbour.start_all();
    harbour.ok("new-track sorter --fleet fleet");
    harbour.at_shore("import fleet/sorter.track");
    harbour.wait_until("it has none", || harbour.status("auk")["tracks"]["sorter"]["running"] == 1);
    harbour.release_sorter(2, "fleet/release.key");
    harbour.wait_until("the second try", || harbour.read("auk/tries").len() >= 2);
    harbour.wait_sorting("auk", 2);
}

#[test]
fn a_new_track_that_fails_leaves_no_bundle_and_can_be_repeated() {
    let harbour = Harbour::running(&["auk"]);
    for (track, file, is_refused) in [("sorter", "amendments", true), ("porter", "porter.track", false)] {
        let line = format!("new-track {track} --fleet fleet --model model1 --own-key");
        let mut full = Command::new("strace");
        full.args(["-o", "/dev/null", "-e", "inject=rename,renameat,renameat2:error=ENOSPC", "-P"]);
        full.arg(harbour.path("fleet").join(file)).arg(DRIFTNET);
        let failed = harbour.run_with(full, &line).status;
        assert!(!failed.success() && (failed.code() == Some(1)) == is_refused, "{failed}");
        assert!(!harbour.path(format!("fleet/{track}.track")).exists());
        harbour.ok(&line);
        harbour.at_shore(&format!("import fleet/{track}.track"));
        harbour.refused(&line, &["already"]);
    }
}

#[test]
fn a_sick_version_is_recalled_on_its_own_track_and_everything_says_which() {
    let (harbour, _) = Harbour::with_sorter("");
    harbour.release(3);
    for (version, score, code) in [(2, 0.9, 0), (3, 0.2, 3)] {
        harbour.write_sorter(version, score);
        let signed = harbour
            .on_sorter(&format!("publish sorter{version} --version {version} --key fleet/release.key"));
        assert!(signed.contains(&format!("`driftnet rollout {version} --track sorter`")), "{signed}");
        let options = "--stages 100 --soak 10s --wait --timeout 100s --track sorter";
        let rollout = harbour.run(&format!("rollout {version} {options} --config shore/driftnet.toml"));
        assert_eq!(rollout.status.code(), Some(code), "{rollout:?}");
    }
    harbour.wait_sorting("brant", 2);
    harbour.wait_running("brant", 3);

    harbour.wait_until("someone is told", || {
        harbour.read("shore/told").contains("sorter recalled Track sorter: Version 3")
    });
    assert!(!harbour.read("shore/told").contains("default recalled"));
    assert!(harbour.at_shore("status").contains("ALERT: version 3 was recalled"));
    assert!(!harbour.at_shore("status --track default").contains("ALERT"));
    assert!(harbour.at_shore("status --audit").contains("Track sorter: rolled back by shore"));
    let series = [
        r#"rolled_back{track="sorter",version="3"} 1"#,
        r#"rolled_back{version="3"} 0"#,
        "driftnet_fleet_boats 2",
    ];
    harbour
        .wait_until("the metrics show it", || series.iter().all(|it| harbour.get("/metrics").contains(it)));
    assert!(harbour.get("/fleet?track=sorter").contains(r#""track":"sorter","tracks":[{"name":"default""#));
    assert!(harbour.get("/fleet?track=nope").contains("its tracks are: default, sorter"));
}

#[test]
fn a_tracks_own_key_signs_for_no_other_and_can_be_replaced() {
    let (harbour, made) = Harbour::with_sorter("--own-key");
    let old = made["key"].as_str().unwrap();
    harbour.release_sorter(2, old);
    harbour.release(2);
    harbour.wait_sorting("brant", 2);
    let publish = |track, key| {
        format!("publish sorter2 --version 9 --track {track} --key {key} --config shore/driftnet.toml")
    };
    harbour.refused(&publish("sorter", "fleet/release.key"), &["not the key in force"]);
    harbour.refused(&publish("default", old), &["not the key in force"]);

    harbour.release_sorter(3, old);
    harbour.wait_sorting("brant", 3);
    harbour.at_shore("export records --records-only");
    let rotated =
        harbour.ok("rotate root release --track sorter --withdraw 3 --fleet fleet --records records --json");
    harbour.refused("import fleet/amendments --config shore/driftnet.toml", &["version 3 of sorter"]);
    harbour.at_shore("import fleet/amendments --withdraw");
    harbour.wait_sorting("brant", 2);
    harbour.refused(&publish("sorter", old), &["not the key in force"]);
    harbour.release_sorter(
        4,
        serde_json::from_str::<Value>(&rotated).unwrap()["keys"]["release"].as_str().unwrap(),
    );
    harbour.wait_sorting("brant", 4);
    harbour.release(3);
    harbour.wait_running("brant", 3);
}

#[test]
fn holds_the_guard_and_recovery_are_each_tracks_own() {
    let (mut harbour, _) = Harbour::with_sorter("");
    let aboard = |line| format!("{line} --config brant/driftnet.toml");
    harbour.ok(&aboard("hold 1h --track sorter"));
    harbour.stop("brant", Signal::TERM);
    harbour.start("brant");
    harbour.release_sorter(2, "fleet/release.key");
    harbour.release(5);
    harbour.wait_running("brant", 5);
    assert!(harbour.ok(&aboard("guard --track sorter")).contains("version 1"));
    harbour.ok(&aboard("hold 0s --track sorter"));
    harbour.wait_for("brant", "activated", 2);

    harbour.stop("brant", Signal::TERM);
    fs::remove_file(harbour.path("brant/data/current@sorter")).unwrap();
    harbour.refused(&aboard("guard --track sorter"), &["missing"]);
    harbour.ok(&aboard("guard"));
    harbour.ok(&aboard("recover"));
    assert!(harbour.ok(&aboard("guard --track sorter")).contains("version 2"));
    assert!(
        harbour
            .ok(&aboard("doctor --no-radio"))
            .contains("Track sorter: `current` matches the manifest of version 2")
    );
}

#[test]
fn a_backup_and_an_export_carry_every_track() {
    let (mut harbour, _) = Harbour::with_sorter("");
    BOATS.iter().for_each(|boat| _ = harbour.stop(boat, Signal::TERM));
    harbour.write_sorter(2, 0.9);
    harbour.on_sorter("publish sorter2 --version 2 --key fleet/release.key");
    harbour.on_sorter("rollout 2 --stages 100");
    harbour.wait_for("shore", "heard_stage", 2);
    harbour.at_shore("backup kept");
    harbour.stop("shore", Signal::KILL);
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    let restored = harbour.ok("restore kept --out shore");
    assert!(restored.contains("`driftnet rollout 2 resume --track sorter`"), "{restored}");

    harbour.start("shore");
    harbour.start("auk");
    assert_eq!(harbour.status("shore")["tracks"]["sorter"]["fleet"]["rollout"]["paused"], true);
    assert!(harbour.at_shore("export stick").contains("1 of sorter, 2 of sorter"));
    harbour.stop("auk", Signal::TERM);
    harbour.start("brant");
    harbour.ok("import stick --config brant/driftnet.toml");
    harbour.wait_sorting("brant", 2);
}

#[test]
fn boats_that_are_enrolled_after_a_track_leave_with_its_first_model() {
    let harbour = Harbour::empty(&BOATS);
    harbour.write_model(1);
    harbour.write_sorter(1, 0.9);
    harbour.ok("new-fleet fleet --model model1");
    let made = harbour.ok("new-track sorter --fleet fleet --model sorter1 --never small --json");
    assert_eq!(
        serde_json::from_str::<Value>(&made).unwrap(),
        json!({ "track": "sorter", "key": null, "bundle": null })
    );
    harbour.ok("enrol --fleet fleet --out . auk --label small");
    harbour.ok("enrol --fleet fleet --out . brant --link");
    assert_eq!(BOATS.map(|boat| harbour.read(&format!("{boat}/data/current@sorter/name"))), ["", "s1"]);
    harbour.ok("guard --track sorter --config brant/driftnet.toml");
}

#[test]
fn an_unknown_track_is_refused_with_those_that_exist() {
    let (harbour, _) = Harbour::with_sorter("");
    let publish = "publish sorter1 --version 2 --key fleet/release.key";
    for line in [
        publish,
        "status",
        "rollback 2",
        "rollout 2",
        "rollout 2 wait",
        "stage 2 --percent 3",
        "export it",
        "hold 1s",
    ] {
        let line = format!("{line} --track sroter --config shore/driftnet.toml");
        harbour.refused(&line, &["no track named sroter", "default, sorter"]);
    }
    harbour.refused(NEW_TRACK, &["already", "default, sorter"]);
    harbour
        .refused("new-track other --fleet fleet --model sorter1 --only gpus", &["no label gpus", "gpu (1)"]);
    assert_eq!(harbour.run("status --track ../up").status.code(), Some(2));
}

#[test]
fn a_boat_that_has_lost_its_label_and_its_data_folder_still_obeys_a_rollback() {
    let (mut harbour, _) = Harbour::with_sorter("");
    harbour.release_sorter(2, "fleet/release.key");
    harbour.wait_sorting("brant", 2);
    harbour.ok("label brant --remove gpu --fleet fleet");
    harbour.at_shore("import fleet/amendments");
    harbour.wait_until("the label is gone", || harbour.status("brant")["labels"] == json!([]));
    harbour.stop("brant", Signal::TERM);
    fs::remove_dir_all(harbour.path("brant/data")).unwrap();
    fs::create_dir(harbour.path("brant/data")).unwrap();
    harbour.start("brant");
    harbour.on_sorter("rollback 2");
    harbour.wait_until("version 2 is off", || !harbour.read("brant/loads").ends_with("s2\n"));
}

#[test]
fn a_boat_that_has_lost_its_label_is_unreverted_until_it_says_otherwise() {
    let (mut harbour, _) = Harbour::with_sorter("");
    harbour.release_sorter(2, "fleet/release.key");
    harbour.wait_sorting("brant", 2);
    harbour.stop("brant", Signal::KILL);
    harbour.ok("label brant --remove gpu --fleet fleet");
    harbour.at_shore("import fleet/amendments");
    harbour.stop("shore", Signal::KILL);
    harbour.start("shore");
    harbour.on_sorter("rollback 2");
    let status = harbour.on_sorter("status");
    assert!(
        status.contains("1 boat has not reverted from version 2, as far as shore knows: brant"),
        "{status}"
    );
    harbour.start("brant");
    harbour
        .wait_until("brant has answered", || harbour.on_sorter("status").contains("Each boat of its stages"));
}

/// A known issue: journal/bugs/4.80-a-first-model-is-blamed-for-a-detector-that-is-down.md.
#[test]
fn a_first_model_is_tried_again_after_an_outage_that_fails_its_check() {
    known_bug("the sound model was blamed", || {
        let mut harbour = Harbour::new(&["auk"]);
        harbour.configure("auk", &format!("{HOOKS}check = 'echo >> tries; [ $(wc -l < tries) -gt 2 ]'"));
        harbour.start_all();
        harbour.ok("new-track sorter --fleet fleet");
        harbour.at_shore("import fleet/sorter.track");
        let runs = |version| harbour.status("auk")["tracks"]["sorter"]["running"] == version;
        harbour.wait_until("it has none", || runs(1));
        harbour.release_sorter(2, "fleet/release.key");
        harbour.wait_until("it loads, or is recalled", || {
            runs(2) || harbour.count("auk", "heard_rollback", 2) > 0
        });
        assert!(runs(2), "the sound model was blamed");
    });
}

impl Harbour {
    /// Corrupts a release's files and its delta. `name` begins the name of each, as `sorter@2-` does.
    pub fn ruin(&self, boat: &str, name: &str) {
        let list = |folder| fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path());
        let named = |folder: &str, is_wanted: fn(&str) -> bool| {
            let own = move |it: &std::path::PathBuf| {
                it.to_str().unwrap().split_once(name).is_some_and(|(_, rest)| is_wanted(rest))
            };
            list(self.path(format!("{boat}/data/{folder}"))).filter(own)
        };
        let model = named("versions", |rest| !rest.contains('.')).flat_map(list);
        for file in model.chain(named("chunks", |rest| !rest.contains("index"))) {
            fs::set_permissions(&file, std::os::unix::fs::PermissionsExt::from_mode(0o644)).unwrap();
            fs::write(&file, Vec::from_iter(fs::read(&file).unwrap().iter().map(|byte| byte ^ 1))).unwrap();
        }
    }
}

#[test]
fn a_boat_that_has_lost_the_label_returns_to_its_repaired_model() {
    let (mut harbour, _) = Harbour::with_sorter("");
    harbour.release_sorter(2, "fleet/release.key");
    harbour.wait_sorting("brant", 2);
    harbour.ok("label brant --remove gpu --fleet fleet");
    harbour.ok("import fleet/amendments --config brant/driftnet.toml");
    BOATS.iter().for_each(|boat| _ = harbour.stop(boat, Signal::TERM));
    harbour.ruin("brant", "sorter@2-");
    harbour.start("brant");
    harbour.wait_sorting("brant", 1);
    harbour.start("auk");
    harbour.wait_sorting("brant", 2);
}

#[test]
fn a_boat_that_is_enrolled_again_without_the_label_still_heeds_a_rollback() {
    let (mut harbour, _) = Harbour::with_sorter("");
    harbour.release_sorter(2, "fleet/release.key");
    harbour.wait_sorting("brant", 2);
    harbour.stop("brant", Signal::TERM);
    harbour.ok("revoke brant --fleet fleet");
    harbour.ok("enrol --fleet fleet --out new --announce coot");
    fs::remove_dir_all(harbour.path("brant/identity")).unwrap();
    harbour.copy("new/coot/identity", "brant/identity");
    harbour.at_shore("import fleet/amendments");
    harbour.start("brant");
    harbour.wait_running("brant", 1);
    harbour.stop("brant", Signal::TERM);
    harbour.start("brant");
    harbour.wait_running("brant", 1);
    let loads = "sorter 1 s1\nsorter 2 s2\n";
    assert_eq!(harbour.read("brant/loads"), loads, "its detector was disturbed for nothing");
    harbour.on_sorter("rollback 2");
    harbour.wait_until("the sorter leaves version 2", || harbour.read("brant/loads") != loads);
    harbour.wait_until("`current` is gone", || !harbour.path("brant/data/current@sorter").is_symlink());
    assert!(harbour.read("brant/loads").lines().skip(2).all(|line| line == "stop sorter"));
}

#[test]
fn and_shore_waits_for_its_word_even_after_a_restart() {
    let (mut harbour, _) = Harbour::with_sorter("");
    harbour.release_sorter(2, "fleet/release.key");
    harbour.wait_sorting("brant", 2);
    harbour.stop("brant", Signal::TERM);
    harbour.ok("revoke brant --fleet fleet");
    harbour.ok("enrol --fleet fleet --out new --announce coot");
    fs::remove_dir_all(harbour.path("brant/identity")).unwrap();
    harbour.copy("new/coot/identity", "brant/identity");
    harbour.at_shore("import fleet/amendments");
    harbour.start("brant");
    let of_sorter = |harbour: &Harbour, key: &str| {
        harbour.status("shore")["tracks"]["sorter"]["fleet"][key].as_array().cloned().unwrap_or_default()
    };
    harbour.wait_until("shore knows of its duty", || {
        of_sorter(&harbour, "audit")
            .iter()
            .any(|it| it["action"]["declared"].to_string().contains("coot may have"))
    });
    harbour.stop("brant", Signal::TERM);
    harbour.on_sorter("rollback 2");
    harbour.stop("shore", Signal::TERM);
    harbour.start("shore");
    let is_awaited = |harbour: &Harbour| of_sorter(harbour, "boats").iter().any(|it| it["name"] == "coot");
    assert!(is_awaited(&harbour), "the all-clear left out a boat that runs the version");
    harbour.start("brant");
    harbour.wait_until("its word has come", || !is_awaited(&harbour));
    assert!(harbour.read("brant/loads").ends_with("stop sorter\n"));
}

#[test]
fn also_if_only_a_second_place_that_comes_late_remembers_the_track() {
    let (mut harbour, _) = Harbour::with_sorter("");
    harbour.release_sorter(2, "fleet/release.key");
    harbour.wait_sorting("brant", 2);
    harbour.stop("brant", Signal::TERM);
    harbour.ok("revoke brant --fleet fleet");
    harbour.ok("enrol --fleet fleet --out new --announce coot");
    for folder in ["identity", "data"] {
        fs::remove_dir_all(harbour.path(format!("brant/{folder}"))).unwrap();
        harbour.copy(&format!("new/coot/{folder}"), "brant");
    }
    fs::rename(harbour.path("brant/second"), harbour.path("away")).unwrap();
    std::os::unix::fs::symlink(harbour.path("medium"), harbour.path("brant/second")).unwrap();
    harbour.at_shore("import fleet/amendments");
    harbour.start("brant");
    harbour.wait_running("brant", 1);
    fs::rename(harbour.path("away"), harbour.path("medium")).unwrap();
    harbour.on_sorter("rollback 2");
    harbour.wait_until("the sorter is stopped", || harbour.read("brant/loads").contains("stop sorter"));
}

#[test]
fn a_sisters_data_folder_does_not_bring_her_track() {
    let (mut harbour, _) = Harbour::with_sorter("");
    harbour.release_sorter(2, "fleet/release.key");
    harbour.wait_sorting("brant", 2);
    ["auk", "brant"].into_iter().for_each(|boat| _ = harbour.stop(boat, Signal::TERM));
    fs::remove_dir_all(harbour.path("auk/data")).unwrap();
    harbour.copy("brant/data", "auk/data");
    harbour.refused("recover --track sorter --config auk/driftnet.toml", &["labels leave it off the track"]);
    assert_eq!(harbour.read("auk/data/current@sorter/name"), "s2", "it moved `current`");
    // Every track's first load is due long before a release has come, been built and loaded.
    for version in [2, 3] {
        harbour.refused("guard --track sorter --config auk/driftnet.toml", &[]);
        harbour.start("auk");
        harbour.release(version);
        harbour.wait_running("auk", version);
        harbour.stop("auk", Signal::TERM);
        assert!(harbour.read("auk/loads").is_empty(), "it ran a track whose label it never had");
    }
    harbour.start("auk");
    let start = Instant::now();
    harbour.wait_out(Duration::from_secs(100), "it loads the track, or 100 s have passed", || {
        !harbour.read("auk/loads").is_empty() || start.elapsed().as_secs() > 100
    });
    assert!(harbour.read("auk/loads").is_empty(), "in the end it ran a track whose label it never had");
    harbour.ok("label auk --add gpu --fleet fleet");
    harbour.at_shore("import fleet/amendments");
    harbour.wait_sorting("auk", 2);
}

/// The burst of orders puts their numbers minutes ahead of the clock.
#[test]
fn a_restored_shores_hold_passes_the_lost_ones_of_every_track() {
    let (mut harbour, _) = Harbour::with_sorter("");
    harbour.at_shore("backup copy");
    (0..300).for_each(|_| _ = harbour.at_shore("hold 0s brant --track sorter --timeout 0s"));
    harbour.at_shore("hold 0s brant --track sorter --wait --timeout 2m");
    harbour.stop("shore", Signal::KILL);
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    harbour.ok("restore copy --out shore");
    harbour.start("shore");
    harbour.wait_until("brant has named its hold", || {
        let boats = harbour.status("shore")["tracks"]["sorter"]["fleet"]["boats"].take();
        boats.as_array().into_iter().flatten().any(|it| it["report"]["health"]["shore_hold"].is_u64())
    });
    harbour.at_shore("hold 6h brant --wait --timeout 2m");
}
