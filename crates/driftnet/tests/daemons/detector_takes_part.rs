use rustix::process::Signal;

use crate::harbour::Harbour;

/// Hangs in a grandchild on version 2, and leaves that process's number in `hung`.
const HANG: &str = "'if [ $DRIFTNET_VERSION = 2 ]; then sleep 600 & echo $! > hung; wait; fi'";

fn boat_with(detector: &str) -> Harbour {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("auk", &format!("[detector]\n{detector}"));
    harbour.start_all();
    harbour.wait_running("auk", 1);
    harbour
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
    harbour.release(2);
    harbour.wait_for("auk", "load_failed", 2);
    harbour.release(3);
    harbour.wait_running("auk", 3);
    assert_eq!(harbour.read("auk/calls"), "1\n3\n");
}

#[test]
fn a_model_that_does_not_load_is_tried_once_even_across_a_restart() {
    let mut harbour =
        boat_with("activate = 'echo $DRIFTNET_VERSION >> calls; echo noise >&2; [ $DRIFTNET_VERSION != 2 ]'");
    harbour.release(2);
    harbour.wait_for("auk", "load_failed", 2);
    harbour.wait_until("the detector is told to go back", || harbour.read("auk/calls") == "1\n2\n1\n");
    harbour.wait_running("auk", 1);

    harbour.stop("auk", Signal::TERM);
    harbour.start("auk");
    harbour.release(3);
    harbour.wait_running("auk", 3);
    assert_eq!(harbour.read("auk/calls").matches('2').count(), 1);
}

#[test]
fn a_command_that_cannot_be_run_has_failed() {
    let harbour = boat_with("check = ['./no-such-program']");
    harbour.release(2);
    harbour.wait_for("auk", "load_failed", 2);
    assert!(harbour.read("auk/log").contains("cannot run ./no-such-program"));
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
