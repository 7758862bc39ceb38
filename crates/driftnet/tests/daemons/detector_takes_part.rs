use std::{
    fs,
    io::{self, Write},
    process::Command,
};

use rustix::{
    io::ioctl_fionbio,
    process::{Pid, Signal, kill_process},
};

use crate::harbour::{DRIFTNET, Harbour};

/// Hangs in a grandchild on version 2, and leaves that process's number in `hung`.
const HANG: &str = "'if [ $DRIFTNET_VERSION = 2 ]; then sleep 600 & echo $! > hung; wait; fi'";

/// This process has left its group and session, lost its parent and emptied its environment.
const ESCAPE: &str = r#"'if [ $DRIFTNET_VERSION = 2 ]; then (env -i setsid sh -c "echo \$\$ > hung; exec sleep 600" &); sleep 600; fi'"#;

fn boat_with(detector: &str) -> Harbour {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("auk", &format!("[detector]\nstop = 'echo stop >> stops'\n{detector}"));
    harbour.start_all();
    harbour.wait_running("auk", 1);
    harbour
}

/// Both are published first, because shore recalls version 2, and `publish` refuses a base that is recalled meanwhile.
fn fail_version_2_and_run_3(harbour: &Harbour) {
    harbour.publish(2);
    harbour.publish(3);
    harbour.at_shore("stage 2 --percent 100");
    harbour.wait_for("auk", "load_failed", 2);
    harbour.at_shore("stage 3 --percent 100");
    harbour.wait_running("auk", 3);
}

fn wait_for_hang(harbour: &Harbour) {
    harbour.wait_until("the command hangs", || harbour.read("auk/hung").ends_with('\n'));
}

fn wait_for_end_of_hang(harbour: &Harbour) {
    let command_line = format!("/proc/{}/cmdline", harbour.read("auk/hung").trim());
    harbour.wait_until("the hung command is gone", || harbour.read(&command_line).is_empty());
}

#[test]
fn check_sees_the_model_before_the_swap_and_activate_after() {
    let tell = r#"echo $0 $DRIFTNET_BOAT $DRIFTNET_VERSION $(cat "$DRIFTNET_MODEL/name" "$DRIFTNET_CURRENT/name") >> calls"#;
    let harbour = boat_with(&format!(
        "check = ['sh', '-c', '{tell}', 'check']\nactivate = ['sh', '-c', '{tell}', 'activate']"
    ));
    harbour.release(2);
    harbour.wait_running("auk", 2);
    assert_eq!(harbour.read("auk/calls"), "activate auk 1 11\ncheck auk 2 21\nactivate auk 2 22\n");
}

#[test]
fn a_model_that_fails_its_check_is_never_activated() {
    let harbour =
        boat_with("check = '[ $DRIFTNET_VERSION != 2 ]'\nactivate = 'echo $DRIFTNET_VERSION >> calls'");
    fail_version_2_and_run_3(&harbour);
    assert_eq!(harbour.read("auk/calls"), "1\n3\n");
}

#[test]
fn a_model_that_does_not_load_is_tried_once_even_across_a_restart() {
    let mut harbour =
        boat_with("activate = 'echo $DRIFTNET_VERSION >> calls; echo noise >&2; [ $DRIFTNET_VERSION != 2 ]'");
    // Version 3 is built on version 2, so it must be published before shore recalls that.
    (2..=3).for_each(|version| harbour.publish(version));
    harbour.at_shore("stage 2 --percent 100");
    harbour.wait_for("auk", "load_failed", 2);
    harbour.wait_until("the detector is told to go back", || harbour.read("auk/calls") == "1\n2\n1\n");
    harbour.wait_running("auk", 1);

    harbour.stop("auk", Signal::TERM);
    harbour.start("auk");
    harbour.wait_running("auk", 1);
    harbour.at_shore("stage 3 --percent 100");
    harbour.wait_running("auk", 3);
    assert_eq!(harbour.read("auk/calls").matches('2').count(), 1);
}

#[test]
fn a_command_that_cannot_be_run_neither_passes_a_version_nor_blames_it() {
    let harbour = boat_with("check = ['./no-such-program']\nactivate = 'true'");
    harbour.release(2);
    harbour.wait_until("it is tried", || harbour.read("auk/log").contains("cannot run ./no-such-program"));
    assert!(harbour.is_current("auk", 1));
    std::os::unix::fs::symlink("/bin/true", harbour.path("auk/no-such-program")).unwrap();
    harbour.wait_running("auk", 2);
    assert_eq!(harbour.count("auk", "load_failed", 2), 0);
}

#[test]
fn a_daemon_that_is_told_to_end_finishes_its_revert_first() {
    let mut harbour = boat_with(
        "activate = '[ ! -f slow ] || { echo $$ > hung; sleep 2; }; echo $DRIFTNET_VERSION > loaded'",
    );
    harbour.release(2);
    harbour.wait_running("auk", 2);
    fs::write(harbour.path("auk/slow"), "").unwrap();
    harbour.at_shore("rollback 2");
    wait_for_hang(&harbour);
    assert!(harbour.stop("auk", Signal::TERM).success());
    assert_eq!(harbour.read("auk/loaded"), "1\n");
}

#[test]
fn a_command_that_hangs_is_killed_at_its_limit() {
    let harbour = boat_with(&format!("activate = {HANG}\nactivate_limit = '2s'"));
    harbour.release(2);
    wait_for_hang(&harbour);
    harbour.wait_for("auk", "load_failed", 2);
    wait_for_end_of_hang(&harbour);
    harbour.wait_running("auk", 1);
}

#[test]
fn a_rollback_does_not_wait_for_a_command() {
    let harbour = boat_with(&format!("activate = {HANG}\nactivate_limit = '1h'"));
    harbour.release(2);
    wait_for_hang(&harbour);
    harbour.at_shore("rollback 2");
    wait_for_end_of_hang(&harbour);
    harbour.wait_running("auk", 1);
    assert_eq!(harbour.count("auk", "activated", 2), 0);
}

#[test]
fn a_daemon_killed_mid_swap_leaves_no_command_behind_and_the_swap_has_not_happened() {
    let mut harbour = boat_with(&format!("activate = {HANG}\nactivate_limit = '1h'"));
    harbour.release(2);
    wait_for_hang(&harbour);
    harbour.stop("auk", Signal::KILL);
    wait_for_end_of_hang(&harbour);

    assert!(harbour.is_current("auk", 2));
    harbour.ok("recover --config auk/driftnet.toml");
    assert!(harbour.is_current("auk", 1));
}

#[test]
fn a_process_that_leaves_its_group_does_not_outlive_a_rollback_or_the_daemon() {
    for rolls_back in [true, false] {
        let mut harbour = boat_with(&format!("activate = {ESCAPE}\nactivate_limit = '1h'"));
        harbour.release(2);
        wait_for_hang(&harbour);
        if rolls_back {
            harbour.at_shore("rollback 2");
        } else {
            harbour.stop("auk", Signal::KILL);
        }
        wait_for_end_of_hang(&harbour);
    }
}

#[test]
fn a_check_that_leaves_its_group_does_not_outlive_its_limit() {
    let harbour =
        boat_with("activate = 'true'\ncheck = ['timeout', '100', 'sleep', '60']\ncheck_limit = '1s'");
    harbour.release(2);
    harbour.wait_for("auk", "load_failed", 2);
}

#[test]
fn what_is_left_when_the_supervisor_is_killed_too_is_ended_by_the_next_daemon() {
    let hang = "'if [ ! -f hung -a $DRIFTNET_VERSION = 2 ]; then echo $PPID > parent; setsid sleep 600 & echo $! > hung; wait; fi'";
    let mut harbour = boat_with(&format!("activate = {hang}\nactivate_limit = '1h'"));
    harbour.release(2);
    wait_for_hang(&harbour);
    let parent = Pid::from_raw(harbour.read("auk/parent").trim().parse().unwrap()).unwrap();
    kill_process(parent, Signal::STOP).unwrap();
    harbour.stop("auk", Signal::KILL);
    // The process is gone already if the daemon's death woke it.
    let _ = kill_process(parent, Signal::KILL);
    harbour.start("auk");
    wait_for_end_of_hang(&harbour);
}

#[test]
fn a_detector_that_activate_starts_runs_until_the_next_activate() {
    let harbour = boat_with("check = 'true'\nactivate = 'sleep 600 & echo $! > pid$DRIFTNET_VERSION'");
    let lives = |version: u32| {
        let pid = harbour.read(&format!("auk/pid{version}"));
        !harbour.read(&format!("/proc/{}/cmdline", pid.trim())).is_empty()
    };
    harbour.publish(2);
    assert!(lives(1));
    harbour.at_shore("stage 2 --percent 100");
    harbour.wait_running("auk", 2);
    assert!(!lives(1) && lives(2));
}

#[test]
fn health_is_sampled_whatever_holds_its_output_and_however_much_it_prints() {
    let health = "'echo >> samples; setsid sleep 600 & yes 0.9 | head -n 50000; echo 0.1'";
    let harbour = boat_with(&format!("activate = 'true'\nhealth = {health}\nhealth_every = '1s'"));
    harbour.wait_until("it is sampled again", || harbour.read("auk/samples").len() >= 2);
    harbour.release(2);
    let score = || harbour.status("shore")["fleet"]["boats"][0]["report"]["health"]["score"].clone();
    harbour.wait_until("shore has the score", || score() == 1000);
}

#[test]
fn if_no_fallback_loads_it_is_stopped_and_every_status_says_so() {
    let harbour = boat_with("activate = '[ ! -f refuse ]'\nhealth = 'echo 0.9'");
    harbour.release(2);
    harbour.wait_running("auk", 2);
    fs::write(harbour.path("auk/refuse"), "").unwrap();
    harbour.at_shore("rollback 2");
    harbour.wait_for("auk", "nothing_to_run", 2);
    assert_eq!(harbour.read("auk/stops"), "stop\n");
    let status = harbour.status("auk");
    assert!(status["running"].is_null() && status["stop"] == "confirmed", "{status}");
    harbour.wait_until("shore knows", || harbour.at_shore("status").contains("stopped after a rollback"));
    assert!(harbour.status("shore")["fleet"]["boats"][0]["report"]["health"]["score"].is_null());
}

#[test]
fn activate_is_refused_without_stop() {
    let harbour = Harbour::new(&["auk"]);
    harbour.configure("auk", "[detector]\nactivate = 'true'");
    harbour.refused("recover --config auk/driftnet.toml", &["set `stop`"]);
}

#[test]
fn stop_is_refused_without_activate() {
    let harbour = Harbour::new(&["auk"]);
    harbour.configure("auk", "[detector]\nstop = 'true'");
    harbour.refused("recover --config auk/driftnet.toml", &["set `activate`"]);
}

#[test]
fn a_supervisor_that_is_paused_spoils_no_later_command() {
    let harbour = boat_with(
        "check = '[ $DRIFTNET_VERSION != 2 ] || kill -STOP $PPID'\ncheck_limit = '1s'\nactivate = 'true'",
    );
    fail_version_2_and_run_3(&harbour);
}

#[test]
fn a_daemon_whose_parent_ignores_its_children_still_sees_its_own_end() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("auk", "[detector]\nactivate = 'sleep 600 &'\nstop = 'true'");
    let mut ignoring = Command::new("env");
    ignoring.args(["--ignore-signal=CHLD", DRIFTNET]);
    harbour.start("shore");
    harbour.start_with("auk", ignoring);
    harbour.wait_running("auk", 1);
    harbour.release(2);
    harbour.wait_running("auk", 2);
}

#[test]
fn the_next_daemon_ends_even_what_has_no_environment_and_no_parent() {
    let hang = r#"if [ ! -f hung -a $DRIFTNET_VERSION = 2 ]; then echo $PPID > parent; (env -i setsid sh -c "echo \$\$ > hung; exec sleep 200" &); sleep 200; fi"#;
    let mut harbour = boat_with(&format!("activate = '{hang}'\nactivate_limit = '1h'"));
    harbour.release(2);
    wait_for_hang(&harbour);
    let parent = Pid::from_raw(harbour.read("auk/parent").trim().parse().unwrap()).unwrap();
    harbour.signal("auk", Signal::STOP);
    kill_process(parent, Signal::KILL).unwrap();
    harbour.stop("auk", Signal::KILL);
    harbour.start("auk");
    wait_for_end_of_hang(&harbour);
}

#[test]
fn a_daemon_that_cannot_read_its_records_stops_it_and_a_second_daemon_does_not() {
    let mut harbour = boat_with("activate = 'true'");
    harbour.refused("boat --config auk/driftnet.toml", &[]);
    assert_eq!(harbour.read("auk/stops"), "");
    harbour.stop("auk", Signal::KILL);
    fs::remove_dir_all(harbour.path("auk/data/versions")).unwrap();
    fs::write(harbour.path("auk/data/versions"), "not a folder").unwrap();
    harbour.refused("boat --config auk/driftnet.toml", &[]);
    assert_eq!(harbour.read("auk/stops"), "stop\n");
}

#[test]
fn a_daemon_that_cannot_start_stops_it_unless_the_disk_shows_that_it_runs_nothing_rolled_back() {
    let mut harbour =
        boat_with("activate = '[ ! -f slow ] || { echo $$ > hung; sleep 600; }'\nactivate_limit = '1h'");
    let stops_after_a_failed_start = |harbour: &Harbour| {
        let (key, away) = (harbour.path("auk/identity/frame.key"), harbour.path("auk/frame.key"));
        fs::rename(&key, &away).unwrap();
        fs::write(harbour.path("auk/stops"), "").unwrap();
        harbour.refused("boat --config auk/driftnet.toml", &[]);
        fs::rename(away, key).unwrap();
        harbour.read("auk/stops").lines().count()
    };
    harbour.release(2);
    harbour.wait_running("auk", 2);
    harbour.stop("auk", Signal::KILL);
    assert_eq!(stops_after_a_failed_start(&harbour), 0);

    fs::rename(harbour.path("auk/data"), harbour.path("auk/away")).unwrap();
    assert_eq!(stops_after_a_failed_start(&harbour), 1);
    fs::rename(harbour.path("auk/away"), harbour.path("auk/data")).unwrap();

    harbour.start("auk");
    harbour.wait_running("auk", 2);
    fs::write(harbour.path("auk/slow"), "").unwrap();
    harbour.at_shore("rollback 2");
    wait_for_hang(&harbour);
    harbour.stop("auk", Signal::KILL);
    assert_eq!(stops_after_a_failed_start(&harbour), 1);
}

#[test]
fn a_log_that_blocks_holds_up_neither_the_daemon_nor_a_command_that_prints() {
    let mut harbour = boat_with("activate = 'echo loading; echo $DRIFTNET_VERSION > loaded'");
    harbour.release(2);
    harbour.wait_running("auk", 2);
    harbour.stop("auk", Signal::TERM);

    let (_unread, mut full) = io::pipe().unwrap();
    ioctl_fionbio(&full, true).unwrap();
    while full.write(b"x").is_ok() {}
    ioctl_fionbio(&full, false).unwrap();
    let mut boat = Command::new(DRIFTNET);
    boat.arg("boat").current_dir(harbour.path("auk")).stdout(full.try_clone().unwrap()).stderr(full);
    let mut boat = harbour.group.spawn(&mut boat).unwrap();
    harbour.at_shore("rollback 2");
    harbour.wait_until("it reverts", || harbour.read("auk/loaded") == "1\n");
    boat.kill().unwrap();
    boat.wait().unwrap();
}

#[test]
fn a_process_with_no_tag_does_not_outlive_a_supervisor_that_is_killed() {
    let escape = r#"if [ $DRIFTNET_VERSION = 2 ]; then (env -i setsid sh -c "echo \$\$ > hung; exec sleep 600" &); until [ -s hung ]; do sleep 0.1; done; kill -9 $PPID; sleep 600; fi"#;
    let harbour = boat_with(&format!("activate = ['sh', '-c', '{escape}']"));
    harbour.release(2);
    wait_for_hang(&harbour);
    wait_for_end_of_hang(&harbour);
    harbour.wait_running("auk", 1);
}
