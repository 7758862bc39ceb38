use std::{fs, sync::Arc, thread};

use driftnet_release::Direct;
use driftnet_store::{Job, Noted, RealDisk, Store};
use rustix::process::Signal;
use serde_json::Value;

use crate::{
    faulty_disk::{Calls, EIO, FaultyDisk},
    harbour::Harbour,
    rollouts_run_themselves::fleet,
    stations_can_be_watched::http,
};

const SHORE: &str = "--config shore/driftnet.toml";
const KEY: &str = "--key fleet/release.key";

/// The exit code and the result.
fn rollout(harbour: &Harbour, arguments: &str) -> (i32, Value) {
    let output = harbour.run(&format!("rollout {arguments} --json {SHORE}"));
    (output.status.code().unwrap(), serde_json::from_slice(&output.stdout).unwrap())
}

#[test]
fn waiting_tells_done_from_timed_out_and_recalled_and_the_recall_outlasts_a_restart() {
    let mut harbour = fleet("echo 0.40");
    harbour.publish(2);
    assert_eq!(rollout(&harbour, "2 --stages 50%,100% --soak 2s --gate --wait --timeout 1s").0, 4);
    harbour.wait_until("it is healthy", || harbour.at_shore("status").contains("at 50%: healthy"));
    let (code, result) = rollout(&harbour, "2 promote --wait --timeout 2m");
    assert!(code == 0 && result["outcome"] == "done", "{result}");
    assert!(harbour.is_current("auk", 2) && harbour.is_current("brant", 2));

    harbour.publish(3);
    let (code, result) = rollout(&harbour, "3 --stages 50,100 --soak 6s --wait --timeout 2m");
    assert!(code == 3 && result["text"].as_str().unwrap().contains("1 of 1 staged boats"), "{result}");
    harbour.wait_until("the recall is logged", || harbour.at_shore("status").contains("3 was recalled"));
    harbour.stop("shore", Signal::KILL);
    harbour.start("shore");
    assert_eq!(rollout(&harbour, "3 wait"), (code, result));
    let audit = harbour.status("shore")["fleet"]["audit"].take();
    let scores = audit.as_array().unwrap().iter().find_map(|entry| entry["scores"].as_array()?.last());
    assert_eq!(scores.unwrap()["staged"]["unhealthy"], 1);

    harbour.write_model(4);
    let preview = harbour.at_shore("publish model4 --version 4 --dry-run");
    assert!(preview.contains("this fleet's last releases"), "{preview}");
    // Those say nothing of a radio with another rate or a cap.
    for radio in ["rate = '1Mbps'", "rate = '8Mbps'\nshare = 0.2"] {
        let config = harbour.read("shore/driftnet.toml").replace("rate = '8Mbps'", radio);
        fs::write(harbour.path("shore/other.toml"), config).unwrap();
        let preview = harbour.ok("publish model4 --version 4 --dry-run --config shore/other.toml");
        assert!(preview.contains("a connected fleet of 40 to 1,000 boats"), "{preview}");
    }
}

#[test]
fn publishing_lists_its_files_and_stops_at_a_likely_slip() {
    let harbour = Harbour::running(&["auk"]);
    harbour.write_model(2);
    let said =
        harbour.warnings(&format!("publish model2 --version 2 --label run-7 --note calmer {KEY} {SHORE}"));
    let listed = |change, path| said.lines().any(|line| line.contains(change) && line.ends_with(path));
    assert!(listed("changed", "weights/head") && listed("same", "weights/backbone"), "{said}");
    harbour.wait_for("auk", "heard_release", 2);
    assert!(harbour.ok("status --config auk/driftnet.toml").contains("run-7: calmer"));
    harbour.at_shore("rollback 2");

    harbour.write_model(3);
    let publish = |what: &str| format!("publish {what} {KEY} {SHORE}");
    harbour.refused(&publish("model3 --version 3 --label \x1b[2J"), &["plain text"]);
    harbour.refused(&publish("model2 --version 3"), &["bytes of version 2", "--yes"]);
    harbour.refused(&publish("model3 --version 300"), &["far ahead", "--yes"]);
    fs::remove_file(harbour.path("model3/weights/head")).unwrap();
    harbour.refused(&publish("model3 --version 3"), &["missing", "weights/head", "--yes"]);
    harbour.ok(&publish("model3 --version 3 --yes"));
}

#[test]
fn a_backup_of_a_running_shore_goes_on_with_its_rollout_and_its_audit_log() {
    let mut harbour = fleet("true");
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 50,100 --soak 2s --gate");
    harbour.at_shore("rollout 2 pause");
    harbour.refused("backup copy --config auk/driftnet.toml", &["only shore"]);
    harbour.refused(&format!("backup shore/data/copy {SHORE}"), &["outside"]);
    harbour.at_shore("backup copy");
    harbour.refused("restore copy --out shore", &["will not be overwritten"]);
    harbour.stop("shore", Signal::KILL);
    fs::remove_dir_all(harbour.path("shore")).unwrap();

    harbour.ok("restore copy --out shore");
    harbour.start("shore");
    assert!(harbour.at_shore("status").contains("is paused"));
    harbour.at_shore("rollout 2 resume");
    harbour.at_shore("stage 2 --percent 100%");
    harbour.release(3);
    harbour.at_shore("rollout 3 abort");
    harbour.wait_running("brant", 2);
    harbour.wait_until("the abort is logged", || harbour.at_shore("status --audit").contains("rolled back"));
    let log = harbour.at_shore("status --audit");
    let orders = [
        "published by the operator",
        "soak 2s",
        "paused",
        "resumed",
        "100% by the operator",
        "back by the operator",
    ];
    assert!(orders.iter().all(|order| log.contains(&format!("{order} (tester)"))), "{log}");
}

#[test]
fn a_timeout_holds_though_shore_is_frozen() {
    let harbour = Harbour::running(&["auk"]);
    harbour.publish(2);
    harbour.at_shore("rollout 2");
    harbour.signal("shore", Signal::STOP);
    let start = std::time::Instant::now();
    assert_eq!(
        harbour.run("rollout 2 wait --timeout 2s --config shore/driftnet.toml").status.code(),
        Some(4)
    );
    assert!(start.elapsed().as_secs() < 45);
}

#[test]
fn a_timeout_holds_though_shore_is_frozen_before_the_order() {
    let harbour = Harbour::running(&["auk"]);
    harbour.publish(2);
    harbour.signal("shore", Signal::STOP);
    let start = std::time::Instant::now();
    let output = harbour.run("rollout 2 --wait --timeout 2s --config shore/driftnet.toml");
    assert_eq!(output.status.code(), Some(7));
    assert!(String::from_utf8_lossy(&output.stderr).contains("did not confirm"));
    assert!(start.elapsed().as_secs() < 55);
}

/// A command that waited for a frozen shore as long as for any other reply would take 300 s.
#[test]
fn so_do_those_of_hold_and_logs_before_the_order_and_after_it() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    let timed = |line: &str| {
        let start = std::time::Instant::now();
        (harbour.run(&format!("{line} --timeout 20s {SHORE}")).status.code(), start.elapsed().as_secs())
    };
    let lines = ["hold 1h auk --wait", "logs auk"];
    let ends = thread::scope(|scope| {
        let waiting = lines.map(|line| scope.spawn(move || timed(line)));
        harbour.wait_until("shore has both orders", || {
            let auk = harbour.status("shore")["fleet"]["boats"][0].take();
            auk["log_awaited"] == true && !auk["hold_order"].is_null()
        });
        // This gives both commands time to begin their waiting.
        harbour.at_shore("token create later --role view");
        harbour.signal("shore", Signal::STOP);
        let ordering = lines.map(|line| scope.spawn(move || timed(line)));
        [waiting, ordering].map(|commands| commands.map(|it| it.join().unwrap()))
    });
    assert!(ends.as_flattened().iter().all(|&(_, took_s)| took_s < 200), "{ends:?}");
    // On a slow machine, shore may freeze before it has told a command all about its order.
    assert!(ends[0].iter().all(|(code, _)| matches!(code, Some(4 | 7 | 8))), "{ends:?}");
    assert!(ends[1].iter().all(|&(code, _)| code == Some(7)), "{ends:?}");
}

#[test]
fn a_withdrawn_version_counts_as_recalled_and_its_successor_does_not() {
    let harbour = Harbour::running(&["auk"]);
    harbour.publish(2);
    harbour.at_shore("rollout 2 --gate");
    harbour.publish(3);
    harbour.at_shore("rollback 3");
    harbour.at_shore("export records --records-only");
    crate::a_withdrawal_counts_as_a_recall::rotate_and_free(&harbour, "records", &[2, 3]);
    harbour.at_shore("import fleet/amendments --withdraw");
    assert_eq!(harbour.run("rollout 2 wait --config shore/driftnet.toml").status.code(), Some(3));

    crate::a_withdrawal_counts_as_a_recall::publish_with_the_new_key(&harbour, 3);
    harbour.at_shore("stage 3 --percent 100");
    assert!(!harbour.at_shore("status").contains("Version 3 is recalled"));
}

#[test]
fn a_wait_ends_when_another_plan_takes_the_place_of_its_own() {
    let harbour = Harbour::running(&["auk", "brant"]);
    harbour.publish(2);
    let ours = "rollout 2 --stages 50,100 --gate --config shore/driftnet.toml";
    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| harbour.run(&format!("{ours} --wait --timeout 100s")));
        harbour.wait_until("it has begun", || !harbour.status("shore")["fleet"]["rollout"].is_null());
        assert_eq!(harbour.run(&format!("{ours} --wait --timeout 4s")).status.code(), Some(4));
        assert!(!waiting.is_finished(), "the same plan is the same rollout");
        harbour.at_shore("rollout 2 --stages 50");
        assert_eq!(waiting.join().unwrap().status.code(), Some(5));
    });
}

#[test]
fn a_complete_rollout_stays_complete_once_its_entries_are_archived() {
    let harbour = fleet("echo 0.40");
    harbour.publish(2);
    assert_eq!(rollout(&harbour, "2 --stages 100 --soak 2s --wait --timeout 4m").0, 0);
    for _ in 0..1020 {
        harbour.at_shore("hold 0s auk --timeout 0s");
    }
    harbour
        .wait_until("they are archived", || !harbour.at_shore("status --audit").contains("rollout complete"));
    let (code, result) = rollout(&harbour, "2 wait --timeout 10s");
    assert!(code == 0 && result["outcome"] == "done", "{result}");
}

#[test]
fn a_rule_outlasts_the_next_order_before_any_stage_has_it() {
    let harbour = fleet("echo 0.40");
    harbour.publish(2);
    harbour.at_shore("stage 2 --percent 50");
    harbour.at_shore("rollout 2 --stages 50,100 --gate --metric lag:lower:20");
    let (_, result) = rollout(&harbour, "2 --stages 50,100 --gate");
    assert_eq!(result["rollout"]["plan"]["watch"]["metrics"][0]["name"], "lag", "{result}");
}

#[test]
fn an_order_changes_only_the_settings_that_it_names() {
    let harbour = Harbour::running(&["auk", "brant", "coot"]);
    harbour.publish(2);
    harbour.at_shore("stage 2 --percent 30 --pin auk");
    let plan = |options: &str| rollout(&harbour, &format!("2 {options}")).1["rollout"]["plan"].clone();
    let mut wanted = plan("--stages 30,60,100 --gate --exclude brant --hold-back 10 --hold-back-for 2h");
    assert_eq!(wanted["picks"]["pin"][0], "auk");
    wanted["watch"]["soak_s"] = 60.into();
    assert_eq!(plan("--soak 1m"), wanted);
    (wanted["gate"], wanted["picks"]["exclude"]) = (false.into(), serde_json::json!([]));
    assert_eq!(plan("--gate=false --exclude brant:off"), wanted);
    harbour.refused("rollout 2 --pin awk:off --config shore/driftnet.toml", &["no boat is named"]);
    harbour.refused("rollout 2 --pin coot --exclude coot --config shore/driftnet.toml", &["both"]);
}

/// A last stage takes many minutes to get stuck, so this writes the entry that `promote` then makes.
#[test]
fn a_rollout_that_promote_completed_does_not_pass_for_healthy() {
    let mut harbour = Harbour::running(&["auk"]);
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 100");
    harbour.stop("shore", Signal::TERM);
    let disk = Arc::new(RealDisk::new(harbour.path("shore/data")));
    let (store, _) = Store::open(disk, Arc::new(Direct)).unwrap();
    let note = r#"{"format":3,"serial":50,"unix_s":1,"version":2,"action":{"ended":"complete"},"who":"ada"}"#;
    store.run(Job::SaveOrders {
        sure: vec![Noted { record: None, note: Some(note.into()) }],
        refusable: Vec::new(),
    });
    harbour.start("shore");
    let (code, result) = rollout(&harbour, "2 wait --timeout 1m");
    assert!(code == 9 && result["outcome"] == "promoted", "{result}");
    assert_eq!(harbour.status("shore")["fleet"]["history"]["promoted"][0], 2);
}

#[test]
fn a_wait_sees_that_its_plan_is_replaced_after_its_beginning_was_archived() {
    let harbour = Harbour::running(&["auk", "brant"]);
    harbour.publish(2);
    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| rollout(&harbour, "2 --stages 50,100 --gate --wait --timeout 30m").0);
        harbour.wait_until("it has begun", || !harbour.status("shore")["fleet"]["rollout"].is_null());
        for _ in 0..1020 {
            harbour.at_shore("hold 0s auk --timeout 0s");
        }
        harbour.wait_until("that is archived", || {
            !harbour.at_shore("status --audit --json").contains("\"began\"")
        });
        harbour.at_shore("rollout 2 --stages 50");
        harbour.wait_until("the wait ends", || waiting.is_finished());
        assert_eq!(waiting.join().unwrap(), 5);
    });
}

#[test]
fn a_rollout_with_no_canaries_is_questioned_even_if_shore_signs_it_at_once() {
    let harbour = Harbour::running(&["auk", "brant"]);
    harbour.release(2);
    let warnings =
        |version| harbour.warnings(&format!("rollout {version} --stages 100 --config shore/driftnet.toml"));
    harbour.publish(3);
    // The second order finds the stage signed, however the first was timed.
    (0..2).for_each(|_| assert!(warnings(3).contains("no canaries")));
    harbour.publish(4);
    harbour.at_shore("stage 4 --percent 50");
    assert!(!warnings(4).contains("no canaries"));
}

#[test]
fn a_version_keeps_its_labels_though_a_rotation_voids_its_stages() {
    let harbour = Harbour::running(&["auk", "brant"]);
    harbour.ok("label auk --add gpu --fleet fleet");
    harbour.at_shore("import fleet/amendments");
    harbour.publish(2);
    harbour.at_shore("export records --records-only");
    harbour.at_shore("stage 2 --percent 100 --only gpu");
    harbour.ok("rotate --fleet fleet --records records release");
    harbour.at_shore("import fleet/amendments --withdraw");
    let staged = harbour.at_shore("stage 2 --percent 100");
    assert!(staged.contains("auk") && !staged.contains("brant"), "{staged}");
}

#[test]
fn the_rules_of_a_backup_give_way_to_those_of_a_later_stage() {
    let mut harbour = Harbour::running(&["auk"]);
    let trial = |harbour: &Harbour| harbour.status("shore")["fleet"]["trial"].take();
    harbour.publish(2);
    harbour.at_shore("stage 2 --percent 25");
    harbour.at_shore("rollout 2 --stages 25,50,75 --gate --drop 0.5 --soak 5s");
    harbour.at_shore("backup copy");
    harbour.at_shore("stage 2 --percent 50 --drop 0.03 --soak 1h");
    let rules = trial(&harbour)["watch"].take();
    harbour
        .wait_until("auk has the stage", || harbour.status("auk")["releases"][0]["staged_percent"] == 50.0);
    harbour.stop("shore", Signal::KILL);
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    harbour.ok("restore copy --out shore");
    harbour.start("shore");
    harbour.wait_until("shore has caught up", || {
        harbour.status("shore")["fleet"]["may_be_old"].is_null() && trial(&harbour)["percent"] == 50.0
    });
    harbour.at_shore("rollout 2 resume");
    harbour.at_shore("rollout 2 promote");
    assert_eq!(trial(&harbour)["watch"], rules);
}

#[test]
fn new_rules_come_with_no_advice_that_would_end_the_holdback() {
    let harbour = Harbour::running(&["auk", "brant"]);
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 100 --hold-back 20");
    harbour.wait_until("a boat is held", || {
        harbour.status("shore")["fleet"]["trial"]["held_back"][0].is_number()
    });
    let said = harbour.warnings(&format!("rollout 2 --drop 0.01 {SHORE}"));
    assert!(said.contains("when the holdback ends") && !said.contains("driftnet stage"), "{said}");
}

#[test]
fn a_tracks_first_model_is_held_back_from_no_boat() {
    let boats = Vec::from_iter((1..=20).map(|it| format!("boat{it}")));
    let mut harbour = Harbour::new(&Vec::from_iter(boats.iter().map(String::as_str)));
    harbour.start("shore");
    harbour.start("boat1");
    harbour.ok("new-track sorter --fleet fleet");
    harbour.at_shore("import fleet/sorter.track");
    harbour.at_shore(&format!("publish model1 --version 2 --track sorter {KEY}"));
    harbour.at_shore("rollout 2 --stages 100 --track sorter");
    let status = || harbour.at_shore("status --json --track sorter");
    let trial = || serde_json::from_str::<Value>(&status()).unwrap()["fleet"]["trial"].take();
    harbour.wait_until("the stage is signed", || trial()["percent"] == 100.0);
    assert!(trial()["held_back"][0].is_null(), "a boat is held back with no model");
    harbour.write_model(3);
    harbour.at_shore(&format!("publish model3 --version 3 --track sorter {KEY}"));
    harbour.at_shore("rollout 3 --stages 100 --track sorter");
    harbour.wait_until("the next version holds boats back", || trial()["held_back"][1].is_number());
}

fn replace_shore(harbour: &mut Harbour) {
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    harbour.ok("new-shore --fleet fleet --out shore");
    harbour.configure("shore", "[notify]\ncommand = 'echo \"$DRIFTNET_KIND $DRIFTNET_TEXT\" >> woken'");
    harbour.start("shore");
}

/// The orders stage version 3, which auk does not end on. A crew then rolls back version 2, which auk runs.
fn assert_a_replacement_shore_pages_after(orders: &[&str]) {
    let mut harbour = Harbour::running(&["auk", "brant"]);
    harbour.ok("label brant --add gpu --fleet fleet");
    harbour.at_shore("import fleet/amendments");
    harbour.release(2);
    (3..=4).for_each(|version| harbour.publish(version));
    harbour.at_shore(orders[0]);
    harbour.wait_running("brant", 3);
    orders[1..].iter().for_each(|order| _ = harbour.at_shore(order));
    harbour.wait_running("auk", 2);
    harbour.stop("shore", Signal::KILL);
    harbour.ok("rollback 2 --key fleet/rollout.key --config auk/driftnet.toml");
    replace_shore(&mut harbour);
    harbour.wait_until("someone is told", || harbour.read("shore/woken").contains("recalled Version 2"));
}

#[test]
fn a_replacement_shore_pages_for_a_rollback_though_a_newer_version_has_a_canary() {
    assert_a_replacement_shore_pages_after(&["stage 3 --percent 50 --pin brant"]);
}

#[test]
fn or_is_for_every_boat_with_a_label() {
    assert_a_replacement_shore_pages_after(&["stage 3 --percent 100 --only gpu"]);
}

#[test]
fn even_if_a_still_newer_one_is_on_trial() {
    assert_a_replacement_shore_pages_after(&[
        "stage 3 --percent 100 --only gpu",
        "stage 4 --percent 50 --pin brant",
    ]);
}

#[test]
fn or_was_itself_rolled_back() {
    assert_a_replacement_shore_pages_after(&["stage 3 --percent 100", "rollback 3"]);
}

#[test]
fn a_replacement_shore_pages_for_no_rollback_from_which_the_fleet_has_moved_on() {
    assert_only_a_new_rollback_is_told(Harbour::running(&["auk"]), 5);
}

#[test]
fn nor_for_one_whose_release_the_boats_have_forgotten() {
    let mut harbour = crate::a_rotation_erases_nothing::shore_with_a_short_history();
    harbour.configure("auk", "");
    harbour.start("auk");
    assert_only_a_new_rollback_is_told(harbour, 24);
}

fn assert_only_a_new_rollback_is_told(mut harbour: Harbour, newest: u32) {
    for version in 2..=newest {
        harbour.release(version);
        if version <= 5 || version == newest {
            harbour.wait_running("auk", version);
        }
        if version <= 3 {
            harbour.at_shore(&format!("rollback {version}"));
        }
    }
    harbour.stop("shore", Signal::KILL);
    replace_shore(&mut harbour);
    harbour.wait_until("shore has caught up", || {
        let audit = harbour.status("shore")["fleet"]["audit"].take();
        audit.as_array().unwrap().iter().any(|entry| entry["action"] == "caught_up")
    });
    harbour.wait_until("the metrics have the boat, and no recall", || {
        let metrics = http(&harbour, "shore", "GET /metrics", "", "");
        metrics.contains(&format!("driftnet_fleet_running{{version=\"{newest}\"}} 1"))
            && metrics.contains("\ndriftnet_last_recall_timestamp_seconds 0\n")
    });

    // Notifications go out in order, so one that has not come before this one never will.
    let told = format!("recalled Version {}", newest - 1);
    harbour.ok(&format!("rollback {} --key fleet/rollout.key --config auk/driftnet.toml", newest - 1));
    harbour.wait_until("someone is told", || harbour.read("shore/woken").contains(&told));
    let woken = harbour.read("shore/woken");
    assert_eq!(woken.matches("recalled Version").count(), 1, "{woken}");
}

#[test]
fn a_rollback_that_gets_507_still_warns_that_no_other_station_has_it() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    harbour.open_api("shore", "");
    harbour.start_with("shore", disk.driftnet());
    harbour.publish(2);
    let job = harbour.holder("ci", "release");
    let _failing = disk.fault(Calls::CHANGE, "shore/second", EIO);
    let (status, answer) = job.curl("POST /v1/releases/2/rollback", "");
    assert!(
        status == 507 && answer["error"].as_str().unwrap().contains("no other station"),
        "{status}: {answer}"
    );
}
