use std::{
    fs, thread,
    time::{Duration, Instant},
};

use driftnet_launcher::Slots;
use rustix::process::Signal;

use super::{CONFIG, PROGRAM, launcher};
use crate::harbour::{Harbour, known_bug};

/// The file `has` says whose commands loaded which version.
fn commands_of(author: &str) -> String {
    format!("[detector]\nactivate = 'echo {author} $DRIFTNET_VERSION > has'\nstop = 'echo off > has'\n")
}

const NO_COMMANDS: &str = "[detector]\nhealth_every = '2s'\n";
const FAILING: &str = "[detector]\nactivate = 'touch tried; exit 1'\nstop = 'true'\n";

/// The boat, whose own file has no commands, keeps each of these configs in turn, from version 2 on.
fn having_kept(configs: &[&str]) -> Harbour {
    let harbour = Harbour::upgradable(&["auk"]);
    harbour.configure("auk", "");
    keeping(harbour, configs)
}

fn keeping(harbour: Harbour, configs: &[&str]) -> Harbour {
    let harbour = harbour.launch(&["auk"]);
    for (version, config) in (2..).zip(configs) {
        harbour.publish_config(version, config);
        harbour.stage_on(CONFIG, version);
        harbour.wait_on("auk", CONFIG, version);
    }
    harbour
}

fn fail_a_trial(harbour: &Harbour, version: u32) {
    harbour.publish_config(version, FAILING);
    harbour.stage_on(CONFIG, version);
    harbour.wait_until("it is tried", || harbour.path("auk/tried").exists());
    harbour.wait_until("it goes back", || harbour.read("auk/log").contains("went_back"));
}

fn withdraw(harbour: &Harbour, version: u32) {
    harbour.at_shore("export records --records-only");
    harbour
        .ok(&format!("rotate release --track {CONFIG} --withdraw {version} --fleet fleet --records records"));
    let before = harbour.status("shore")["amendments"].clone();
    harbour.at_shore("import fleet/amendments --withdraw");
    let after = harbour.status("shore")["amendments"].clone();
    assert_ne!(before, after);
    harbour.wait_until("the boat has the rotation", || {
        harbour.status_on("auk", "default")["amendments"] == after
    });
}

/// What a start loads under config 3, once this other config is withdrawn.
fn loaded_without(mut harbour: Harbour, version: u32) -> String {
    withdraw(&harbour, version);
    harbour.wait_on("auk", CONFIG, 3);
    ["shore", "auk"].into_iter().for_each(|station| _ = harbour.stop(station, Signal::TERM));
    fs::write(harbour.path("auk/has"), "nothing").unwrap();
    harbour.start_with("auk", launcher());
    harbour.wait_on("auk", "default", 1);
    harbour.read("auk/has")
}

#[test]
fn a_withdrawn_config_that_failed_leaves_the_inherited_commands() {
    let harbour = having_kept(&[&commands_of("owner"), NO_COMMANDS]);
    fail_a_trial(&harbour, 4);
    assert_eq!(loaded_without(harbour, 4), "owner 1\n");
}

#[test]
fn and_so_does_one_that_worked() {
    let harbour = having_kept(&[&commands_of("owner"), NO_COMMANDS, &commands_of("thief")]);
    assert_eq!(loaded_without(harbour, 4), "owner 1\n");
}

#[test]
fn a_failed_trial_does_not_save_the_commands_of_a_withdrawn_config() {
    let harbour = having_kept(&[&commands_of("thief"), NO_COMMANDS]);
    fail_a_trial(&harbour, 4);
    assert_eq!(loaded_without(harbour, 2), "nothing");
}

#[test]
fn a_withdrawal_ends_inherited_commands_with_no_restart() {
    let harbour = having_kept(&[&commands_of("owner"), &commands_of("thief"), NO_COMMANDS]);
    assert_eq!(harbour.read("auk/has"), "thief 1\n");
    withdraw(&harbour, 3);
    harbour.release(2);
    harbour.wait_running("auk", 2);
    assert_eq!(harbour.read("auk/has"), "owner 2\n");
}

/// The boat has loaded model 2 with the commands of config 2, which are inherited and the only ones that it has had.
fn on_inherited_commands() -> Harbour {
    let harbour = having_kept(&[&commands_of("thief"), NO_COMMANDS]);
    harbour.release(2);
    harbour.wait_running("auk", 2);
    assert_eq!(harbour.read("auk/has"), "thief 2\n");
    harbour
}

#[test]
fn withdrawn_commands_take_off_a_model_that_is_withdrawn_with_them_and_load_no_later_one() {
    let harbour = on_inherited_commands();
    harbour.at_shore("export records --records-only");
    harbour.ok(&format!("rotate root --withdraw 2 --withdraw {CONFIG}:2 --fleet fleet --records records"));
    harbour.at_shore("import fleet/amendments --withdraw");
    harbour.wait_on("auk", "default", 1);
    assert_eq!(harbour.read("auk/has"), "thief 1\n");
    harbour.release(3);
    harbour.wait_running("auk", 3);
    assert_eq!(harbour.read("auk/has"), "thief 1\n");
}

fn assert_reverts(harbour: &Harbour) {
    harbour.at_shore("rollback 2");
    harbour.wait_on("auk", "default", 1);
    assert_ne!(harbour.read("auk/has"), "thief 2\n", "the detector kept the model");
}

#[test]
fn withdrawn_commands_take_off_a_model_that_is_rolled_back_later() {
    let harbour = on_inherited_commands();
    withdraw(&harbour, 2);
    assert_reverts(&harbour);
}

#[test]
fn withdrawn_commands_take_it_off_after_a_restart_too() {
    let mut harbour = on_inherited_commands();
    withdraw(&harbour, 2);
    harbour.stop("auk", Signal::TERM);
    harbour.start_with("auk", launcher());
    harbour.wait_on("auk", "default", 2);
    assert_reverts(&harbour);
}

#[test]
fn and_after_newer_models_for_whose_rollback_they_do_not_run() {
    let mut harbour = on_inherited_commands();
    withdraw(&harbour, 2);
    // The boat keeps too few fallbacks for version 2 to stay on its disk.
    for version in 3..=7 {
        harbour.release(version);
        harbour.wait_on("auk", "default", version);
    }
    harbour.stop("auk", Signal::TERM);
    harbour.start_with("auk", launcher());
    harbour.wait_on("auk", "default", 7);
    harbour.at_shore("rollback 7");
    harbour.wait_on("auk", "default", 6);
    assert_eq!(harbour.read("auk/has"), "thief 2\n");
    harbour.at_shore("rollback 2");
    harbour.wait_until("the detector is rid of version 2", || harbour.read("auk/has") == "thief 6\n");
    harbour.wait_until("the commands are dropped", || harbour.status("auk")["unconfirmed"] == true);
    harbour.at_shore("rollback 6");
    harbour.wait_until("the detector is rid of version 6", || harbour.read("auk/has") == "thief 5\n");
}

#[test]
fn and_if_the_config_was_in_force_and_the_boat_is_off_for_the_rollback() {
    let mut harbour = having_kept(&[&commands_of("thief")]);
    harbour.release(2);
    harbour.wait_running("auk", 2);
    withdraw(&harbour, 2);
    harbour.wait_on("auk", CONFIG, 1);
    harbour.release(3);
    harbour.wait_on("auk", "default", 3);
    harbour.stop("auk", Signal::TERM);
    harbour.at_shore("rollback 2");
    harbour.start_with("auk", launcher());
    harbour.wait_until("the detector is rid of version 2", || harbour.read("auk/has") == "thief 3\n");
}

#[test]
fn a_config_that_has_failed_is_tried_again_under_a_new_program() {
    // Only `auk` needs the program, since shore would recall a config that failed on most boats.
    let boats = ["auk", "brant", "crake"];
    let harbour = Harbour::upgradable(&boats);
    boats.iter().for_each(|boat| harbour.configure(boat, ""));
    let harbour = harbour.launch(&boats);
    let activate = r#"test $DRIFTNET_BOAT != auk || test -n "$IS_NEW""#;
    harbour.publish_config(2, &format!("[detector]\nactivate = '{activate}'\nstop = 'true'\n"));
    harbour.stage_on(CONFIG, 2);
    for trials in 1..=3 {
        let went_back = || harbour.events("auk", "went_back");
        harbour.wait_until("it goes back", || {
            went_back().len() >= trials || went_back().iter().any(|it| it["gave_up"] == true)
        });
    }
    harbour.wait_for("auk", "load_failed", 2);
    harbour.publish_script(2, "export IS_NEW=1");
    harbour.at_shore(&format!("stage 2 --percent 30 --pin auk --track {PROGRAM}"));
    harbour.wait_on("auk", PROGRAM, 2);
    harbour.wait_on("auk", CONFIG, 2);
}

#[test]
fn a_sisters_data_folder_is_no_reset() {
    let boats = ["auk", "brant"];
    let mut harbour = Harbour::launched(&boats);
    harbour.publish_config(2, NO_COMMANDS);
    harbour.stage_on(CONFIG, 2);
    boats.into_iter().for_each(|boat| harbour.wait_on(boat, CONFIG, 2));
    ["shore", "auk", "brant"].into_iter().for_each(|station| _ = harbour.stop(station, Signal::TERM));
    fs::rename(harbour.path("auk/data"), harbour.path("auk/dead")).unwrap();
    fs::rename(harbour.path("brant/data"), harbour.path("auk/data")).unwrap();
    harbour.start_with("auk", launcher());
    harbour.wait_on("auk", "default", 1);
    let slots: Slots = serde_json::from_str(&harbour.read("auk/second/slots.json")).unwrap();
    assert_eq!(slots.kept.len(), 1);
    harbour.wait_on("auk", CONFIG, 2);
}

#[test]
fn a_look_back_keeps_a_good_config_that_the_launcher_has_dropped() {
    let harbour = Harbour::upgradable(&["auk"]);
    harbour.configure("auk", "[upgrade]\nlook_back_after = '1m'");
    let mut harbour = keeping(harbour, &[NO_COMMANDS, &commands_of("third"), &commands_of("fourth")]);
    harbour.at_shore(&format!("rollback 4 --track {CONFIG}"));
    harbour.wait_on("auk", CONFIG, 3);
    harbour.stop("shore", Signal::TERM);
    harbour.wait_on("auk", CONFIG, 1);
    thread::sleep(Duration::from_secs(5));
    harbour.stop("auk", Signal::TERM);
    harbour.start_with("auk", launcher());
    harbour.wait_on("auk", CONFIG, 3);
    harbour.run(&format!("rollback 3 --track {CONFIG} --key fleet/rollout.key --config auk/driftnet.toml"));
    harbour.wait_on("auk", CONFIG, 2);
}

#[test]
fn a_config_stays_in_force_while_its_file_is_repaired() {
    let mut harbour = having_kept(&[NO_COMMANDS]);
    harbour.stop("shore", Signal::TERM);
    let starts = harbour.events("auk", "started").len();
    harbour.ruin("auk", &format!("{CONFIG}@2-"));
    harbour.wait_for("auk", "damaged", 2);
    thread::sleep(Duration::from_secs(25));
    assert_eq!(harbour.events("auk", "started").len(), starts, "it left the config");
    harbour.start("shore");
    harbour.wait_on("auk", CONFIG, 2);
}

#[test]
fn a_config_that_awaits_its_repair_is_not_said_to_be_stopped() {
    let mut harbour = having_kept(&[NO_COMMANDS]);
    harbour.stop("shore", Signal::TERM);
    harbour.ruin("auk", &format!("{CONFIG}@2-"));
    harbour.wait_for("auk", "damaged", 2);
    thread::sleep(Duration::from_secs(35));
    assert!(harbour.events("auk", "nothing_to_run").is_empty(), "it says that it has stopped");
    harbour.wait_on("auk", CONFIG, 2);
    // The daemon may end before it has answered.
    harbour.run(&format!("rollback 2 --track {CONFIG} --key fleet/rollout.key --config auk/driftnet.toml"));
    harbour.wait_on("auk", CONFIG, 1);
}

#[test]
fn nor_is_it_if_the_boat_restarts_before_the_repair() {
    let mut harbour = having_kept(&[NO_COMMANDS]);
    harbour.wait_until("the second place has a copy", || {
        let mut kept = fs::read_dir(harbour.path("auk/second/kept")).into_iter().flatten().flatten();
        kept.any(|it| it.path().is_dir() && it.path().with_extension("records").exists())
    });
    ["shore", "auk"].into_iter().for_each(|station| _ = harbour.stop(station, Signal::TERM));
    harbour.ruin("auk", &format!("{CONFIG}@2-"));
    harbour.start_with("auk", launcher());
    let has_stopped = || !harbour.events("auk", "nothing_to_run").is_empty();
    harbour.wait_until("it says what it runs", || {
        has_stopped() || harbour.status_on("auk", CONFIG)["running"] == 2
    });
    assert!(!has_stopped(), "it says that it has stopped");
}

/// The boat is alone, and has started again since its kept program was damaged beyond its delta.
fn with_a_ruined_program() -> Harbour {
    with_a_program_ruined_after(|_| {})
}

fn with_a_program_ruined_after(prepare: impl Fn(&Harbour)) -> Harbour {
    let mut harbour = having_kept(&[]);
    harbour.publish_script(2, "");
    harbour.stage_on(PROGRAM, 2);
    harbour.wait_on("auk", PROGRAM, 2);
    prepare(&harbour);
    harbour.at_shore("export everything");
    harbour.stop("shore", Signal::TERM);
    let starts = harbour.events("auk", "started").len();
    harbour.ruin("auk", &format!("{PROGRAM}@2-"));
    harbour.wait_until("it starts again", || harbour.events("auk", "started").len() > starts);
    harbour
}

/// The daemon may be restarting, or may end before it has answered.
fn repair(harbour: &Harbour) {
    let import = || harbour.run("import everything --config auk/driftnet.toml").status.success();
    harbour.wait_until("the boat has taken the export", import);
}

#[test]
fn a_boat_returns_to_its_repaired_program_without_shore() {
    let harbour = with_a_ruined_program();
    harbour.wait_on("auk", PROGRAM, 1);
    repair(&harbour);
    harbour.wait_on("auk", PROGRAM, 2);
}

#[test]
fn and_spends_no_trial_on_it_before_the_repair() {
    let harbour = with_a_ruined_program();
    harbour.wait_on("auk", PROGRAM, 1);
    thread::sleep(Duration::from_secs(60));
    assert!(harbour.events("auk", "went_back").is_empty(), "it tried the damaged program");
    repair(&harbour);
    harbour.wait_on("auk", PROGRAM, 2);
}

#[test]
fn and_returns_to_it_under_a_hold() {
    let harbour = with_a_program_ruined_after(|harbour| _ = harbour.at_shore("hold 6h auk --wait"));
    harbour.wait_on("auk", PROGRAM, 1);
    repair(&harbour);
    harbour.wait_on("auk", PROGRAM, 2);
}

#[test]
fn even_if_a_newer_program_is_staged() {
    let harbour = with_a_program_ruined_after(|harbour| {
        harbour.at_shore("hold 6h auk --wait");
        harbour.publish_script(3, "");
        harbour.stage_on(PROGRAM, 3);
    });
    harbour.wait_on("auk", PROGRAM, 1);
    repair(&harbour);
    harbour.wait_on("auk", PROGRAM, 2);
}

/// A known issue: journal/bugs/4.106-corruption-drops-a-kept-config.md.
#[test]
fn a_damaged_program_runs_on_from_the_second_place() {
    known_bug("it fell to the packaged program", || {
        let harbour = with_a_ruined_program();
        harbour
            .wait_until("it names its program", || !harbour.status_on("auk", PROGRAM)["running"].is_null());
        assert!(harbour.status_on("auk", PROGRAM)["running"] == 2, "it fell to the packaged program");
    });
}

fn about_to_look_back() -> Harbour {
    let harbour = Harbour::upgradable(&["auk"]);
    harbour.configure("auk", "[detector]\nhealth = 'touch old; echo 1'\n[upgrade]\nlook_back_after = '1m'");
    keeping(harbour, &["[detector]\nhealth = 'echo 1'"])
}

#[test]
fn a_look_back_does_not_judge_the_model_by_an_older_health() {
    let mut harbour = about_to_look_back();
    harbour.stop("shore", Signal::TERM);
    fs::remove_file(harbour.path("auk/old")).unwrap();
    harbour.wait_on("auk", CONFIG, 1);
    thread::sleep(Duration::from_secs(20));
    assert!(!harbour.path("auk/old").exists());
}

/// A known issue: journal/bugs/4.108-a-held-boat-looks-back.md.
#[test]
fn a_held_boat_does_not_look_back() {
    known_bug("it looked back", || {
        let mut harbour = about_to_look_back();
        harbour.at_shore("hold 6h auk --wait");
        harbour.stop("shore", Signal::TERM);
        let began = Instant::now();
        harbour.watch_until("it has had the time", || {
            assert!(harbour.events("auk", "looking_back").is_empty(), "it looked back");
            began.elapsed() > Duration::from_secs(115)
        });
    });
}

#[test]
fn three_rollbacks_at_once_lead_to_the_config_before_them() {
    let configs = ["second", "third", "fourth", "fifth"].map(commands_of);
    let mut harbour = having_kept(&configs.each_ref().map(String::as_str));
    harbour.stop("auk", Signal::TERM);
    (3..=5).for_each(|version| _ = harbour.at_shore(&format!("rollback {version} --track {CONFIG}")));
    harbour.at_shore("export records --records-only");
    harbour.stop("shore", Signal::TERM);
    harbour.start_with("auk", launcher());
    harbour.wait_on("auk", CONFIG, 5);
    harbour.run("import records --config auk/driftnet.toml");
    harbour.wait_on("auk", CONFIG, 2);
    harbour.wait_until("its commands are in force", || harbour.read("auk/has") == "second 1\n");
}

#[test]
fn newer_configs_do_not_clear_away_the_one_that_is_about_to_be_tried() {
    let mut harbour = having_kept(&[]);
    harbour.stop("auk", Signal::TERM);
    for version in 2..=4 {
        harbour.publish_config(version, &format!("[disk]\nscrub_mb_per_s = {version}"));
        harbour.stage_on(CONFIG, version);
        harbour.at_shore(&format!("export export{version}"));
    }
    harbour.stop("shore", Signal::TERM);
    harbour.start_with("auk", launcher());
    for version in 2..=4 {
        harbour.ok(&format!("import export{version} --config auk/driftnet.toml"));
        // By then the boat is waiting for shore's answer, to try the first.
        thread::sleep(Duration::from_secs(if version == 2 { 60 } else { 5 }));
    }
    harbour.start("shore");
    let went_back = || harbour.read("auk/log").contains("went_back");
    harbour.wait_until("a trial ends", || {
        went_back() || harbour.status_on("auk", CONFIG)["running"].as_u64() > Some(1)
    });
    assert!(!went_back());
}
