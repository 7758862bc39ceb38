use rustix::process::Signal;

use crate::harbour::Harbour;

/// Two boats whose `health` scores well, except that on version 3 it runs `sick`.
pub fn fleet(sick: &str) -> Harbour {
    let mut harbour = Harbour::new(&["auk", "brant"]);
    let health = format!("if [ $DRIFTNET_VERSION = 3 ]; then {sick}; else echo score 0.95; fi");
    for boat in ["auk", "brant"] {
        harbour.configure(
            boat,
            &format!("[detector]\nhealth = '{health}'\nhealth_every = '1s'\nhealth_limit = '1s'"),
        );
    }
    harbour.start_all();
    harbour
}

#[test]
fn a_gated_rollout_waits_for_the_operator_through_a_kill() {
    let mut harbour = fleet("true");
    harbour.publish(2);
    harbour.refused("rollout 2 --stages 50,25 --config shore/driftnet.toml", &["must rise"]);
    harbour.refused("rollout 2 pause --config shore/driftnet.toml", &["no rollout"]);
    harbour.refused("rollout 2 --config auk/driftnet.toml", &["only shore"]);
    harbour.at_shore("rollout 2 --stages 50,100 --soak 2s --gate --pin brant");
    harbour.stop("shore", Signal::KILL);
    harbour.start("shore");
    harbour.wait_until("it is healthy", || harbour.at_shore("status").contains("at 50%: healthy"));
    assert!(harbour.is_current("auk", 1) && harbour.is_current("brant", 2));
    assert!(harbour.at_shore("status --boats").contains("0.950  runs 2"));

    harbour.at_shore("rollout 2 promote");
    harbour.wait_running("auk", 2);
    harbour.at_shore("rollout 2 abort");
    harbour.wait_running("brant", 1);
    let log = harbour.at_shore("status --audit");
    assert!(log.contains("staged to 50% by shore") && log.contains("rolled back by the operator"), "{log}");
}

#[test]
fn shares_and_durations_that_are_easily_misread_order_nothing() {
    let harbour = fleet("true");
    harbour.publish(2);
    for (line, hint) in [
        ("rollout 2 --stages 0.03,0.25,1", "3%,25%,100%"),
        ("rollout 2 --soak 5M", "write 5m"),
        ("rollout 2 --wait --timeout 90M", "write 90m"),
        ("hold 40M", "write 40m"),
    ] {
        let output = harbour.run(&format!("{line} --config shore/driftnet.toml"));
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(hint), "{line}: {said}");
    }
    let fleet = &harbour.status("shore")["fleet"];
    assert!(fleet["rollout"].is_null() && fleet["trial"].is_null(), "{fleet}");
}

#[test]
fn a_rollout_warns_if_it_has_no_canaries_or_leaves_boats_out() {
    let harbour = fleet("true");
    harbour.publish(2);
    let said = harbour.warnings("rollout 2 --stages 100 --config shore/driftnet.toml");
    assert!(said.contains("no canaries"), "{said}");
    harbour.publish(3);
    let said = harbour.warnings("rollout 3 --stages 50 --config shore/driftnet.toml");
    assert!(said.contains("short of 100%") && !said.contains("no canaries"), "{said}");
}

#[test]
fn a_rollout_says_so_if_a_signed_stage_keeps_another_soak() {
    let harbour = fleet("true");
    harbour.publish(2);
    harbour.at_shore("stage 2 --percent 50 --soak 1h");
    let said = harbour.warnings("rollout 2 --stages 50,100 --soak 5s --config shore/driftnet.toml");
    assert!(said.contains("keeps its soak of 1h"), "{said}");
}

#[test]
fn a_health_command_that_cannot_be_run_blames_no_version() {
    let mut harbour = Harbour::new(&["auk"]);
    let health = harbour.path("auk/health");
    std::os::unix::fs::symlink("/bin/echo", &health).unwrap();
    harbour.configure("auk", "[detector]\nhealth = ['./health', '0.95']\nhealth_every = '1s'");
    harbour.start_all();
    harbour.wait_until("it scores", || harbour.at_shore("status --boats").contains("0.950"));
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 100 --soak 20s");
    harbour.wait_running("auk", 2);
    std::fs::remove_file(health).unwrap();
    let is_recalled = || harbour.count("auk", "heard_rollback", 2) > 0;
    let tries = || harbour.read("auk/log").matches("cannot run ./health").count();
    for enough in 1..=40 {
        harbour.wait_until("it is tried again", || is_recalled() || tries() >= enough);
    }
    assert!(!is_recalled(), "a good release was recalled");
}

/// Loading version 2 takes the command away.
#[test]
fn a_version_that_takes_the_health_command_away_is_recalled_and_status_says_why() {
    let boats = ["auk", "brant", "coot", "dunlin"];
    let mut harbour = Harbour::new(&boats);
    for boat in boats {
        std::os::unix::fs::symlink("/bin/echo", harbour.path(format!("{boat}/health"))).unwrap();
        let activate = "activate = '[ $DRIFTNET_VERSION != 2 ] || rm -f health'\nstop = 'true'";
        harbour.configure(
            boat,
            &format!("[detector]\n{activate}\nhealth = ['./health', '0.95']\nhealth_every = '1s'"),
        );
    }
    harbour.start_all();
    harbour.wait_until("they score", || harbour.at_shore("status --boats").matches("0.950").count() == 4);
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 25,100 --soak 6s --pin auk --exclude dunlin");
    let tries = || harbour.read("auk/log").matches("cannot run ./health").count();
    let is_recalled = || harbour.count("auk", "heard_rollback", 2) > 0;
    for enough in 1..=300 {
        harbour.wait_until("it is tried again", || is_recalled() || tries() >= enough);
    }
    let audit = harbour.at_shore("status --audit");
    assert!(is_recalled(), "{audit}");
    assert!(audit.contains("could no longer start `health`"), "{audit}");
    assert!(audit.contains("On auk, `health` of version 2 failed"), "{audit}");
    assert_eq!(harbour.count("dunlin", "activated", 2), 0);
}

#[test]
fn a_health_command_that_hangs_or_prints_no_score_counts_against_the_release() {
    for sick in ["sleep 600", "echo fine"] {
        let harbour = fleet(sick);
        harbour.publish(3);
        harbour.at_shore("rollout 3 --stages 50,100 --soak 6s --exclude auk");
        harbour.wait_for("brant", "heard_rollback", 3);
        assert_eq!(harbour.count("auk", "activated", 3), 0);
    }
}

/// Six boats that all score well.
fn larger_fleet() -> Harbour {
    let boats = ["auk", "brant", "coot", "dunlin", "eider", "fulmar"];
    let mut harbour = Harbour::new(&boats);
    for boat in boats {
        harbour.configure(boat, "[detector]\nhealth = 'echo 0.95'\nhealth_every = '1s'");
    }
    harbour.start_all();
    harbour.wait_until("they score", || harbour.at_shore("status --boats").matches("0.950").count() == 6);
    harbour.publish(2);
    harbour
}

#[test]
fn an_exclusion_outlasts_its_stage_and_the_last_stage_says_whom_it_takes_in() {
    let harbour = larger_fleet();
    harbour.at_shore("stage 2 --percent 16 --exclude auk,brant,coot");
    assert!(harbour.at_shore("stage 2 --percent 50").ends_with("dunlin, eider, fulmar.\n"));
    assert!(harbour.at_shore("status").contains("Excluded until 100%: auk, brant, coot."));
    harbour.refused("stage 2 --percent 60 --config shore/driftnet.toml", &["exclude"]);
    let taken_in = "takes in the boats that were excluded: auk, brant, coot";
    assert!(harbour.at_shore("stage 2 --percent 100").contains(taken_in));
    harbour.wait_until("it is logged", || harbour.at_shore("status --audit").contains(taken_in));
}

#[test]
fn status_says_that_a_pause_keeps_a_boat_held_back() {
    let harbour = larger_fleet();
    harbour.at_shore("rollout 2 --stages 100 --soak 1h --hold-back 16");
    // A pause that comes before the stage is signed leaves no boat to hold back.
    harbour.wait_until("a boat is held back", || harbour.at_shore("status").contains("Held back for"));
    harbour.at_shore("rollout 2 pause");
    let status = harbour.at_shore("status");
    assert!(status.contains("Held back until the paused version is resumed"), "{status}");
}

#[test]
fn waiting_ends_before_the_holdback_does_and_status_names_the_boat() {
    let mut harbour = larger_fleet();
    let said =
        harbour.at_shore("rollout 2 --stages 50,100 --soak 3s --hold-back 16 --hold-back-for 50s --wait");
    let fleet = &harbour.status("shore")["fleet"];
    let is_held = |boat: &&serde_json::Value| boat["id"] == fleet["trial"]["held_back"][0];
    let held = fleet["boats"].as_array().unwrap().iter().find(is_held).unwrap()["name"].as_str().unwrap();
    assert!(said.contains(&format!("as a comparison: {held}.")) && harbour.is_current(held, 1), "{said}");
    assert!(harbour.at_shore("status").contains(&format!(" more: {held}.")));
    harbour.stop("shore", Signal::KILL);
    harbour.start("shore");
    harbour.wait_running(held, 2);
}
