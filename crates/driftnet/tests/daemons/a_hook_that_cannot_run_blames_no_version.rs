use std::{fs, os::unix::fs::PermissionsExt};

use crate::harbour::Harbour;

fn script(harbour: &Harbour, path: &str, text: &str, mode: u32) {
    fs::write(harbour.path(path), format!("#!/bin/sh\n{text}\n")).unwrap();
    fs::set_permissions(harbour.path(path), fs::Permissions::from_mode(mode)).unwrap();
}

#[test]
fn the_doctor_finds_each_and_runs_neither_activate_nor_stop() {
    let harbour = Harbour::new(&["auk"]);
    script(&harbour, "auk/plain", "", 0o644);
    script(&harbour, "auk/wrapper", "no-such-tool", 0o755);
    let doctor = |hooks: &str| {
        harbour.configure("auk", &format!("[detector]\n{hooks}"));
        let output = harbour.run("doctor --no-radio --config auk/driftnet.toml");
        (output.status.success(), String::from_utf8(output.stdout).unwrap())
    };
    let (passed, said) = doctor(
        "check = './wrapper'\nhealth = ['./wrapper']\nactivate = 'touch ran; ./plain'\nstop = 'touch ran && no-such-stop'",
    );
    assert!(!passed);
    for key in ["check", "health", "activate", "stop"] {
        assert!(said.contains(&format!("cannot run `{key}`")), "{said}");
    }
    assert!(doctor("check = 'false'\nhealth = 'echo 1'\nactivate = 'touch ran'\nstop = 'touch ran'").0);
    let (passed, said) = doctor("check = 'echo chatter'\nhealth = 'echo splendid'");
    assert!(!passed && said.contains("splendid") && !said.contains("chatter"), "{said}");
    assert!(!harbour.path("auk/ran").exists());
}

#[test]
fn the_doctor_warns_of_a_check_that_fails_for_the_current_version() {
    let harbour = Harbour::new(&["auk"]);
    harbour.configure("auk", "[detector]\ncheck = 'echo No module named onnx; exit 1'");
    let said = harbour.ok("doctor --no-radio --config auk/driftnet.toml");
    assert!(said.contains("`check` fails") && said.contains("No module named onnx"), "{said}");
}

#[test]
fn a_version_waits_unblamed_until_the_hook_is_mended() {
    for hooks in ["check = './hook'", "activate = './hook'\nstop = 'true'"] {
        let mut harbour = Harbour::new(&["auk"]);
        script(&harbour, "auk/hook", "", 0o755);
        harbour.configure("auk", &format!("[detector]\n{hooks}"));
        harbour.start_all();
        harbour.wait_running("auk", 1);
        script(&harbour, "auk/hook", "", 0o644);
        harbour.release(2);
        harbour.wait_until("the hook fails", || harbour.read("auk/log").contains("exit status: 126"));
        assert_ne!(harbour.status("auk")["running"], 2);
        script(&harbour, "auk/hook", "", 0o755);
        harbour.wait_running("auk", 2);
        assert_eq!(harbour.count("auk", "load_failed", 2), 0, "{hooks}");
    }
}

#[test]
fn a_rollout_recalls_nothing_for_a_check_that_no_boat_can_run() {
    let boats = ["auk", "brant", "tern", "skua"];
    let mut harbour = Harbour::new(&boats);
    for boat in boats {
        harbour.configure(boat, "[detector]\ncheck = './absent'\nhealth = 'echo 0.9'\nhealth_every = '1s'");
    }
    harbour.start_all();
    harbour.wait_until("every boat has reported", || {
        harbour.status("shore")["fleet"]["boats"]
            .as_array()
            .unwrap()
            .iter()
            .all(|boat| !boat["report"].is_null())
    });
    harbour.publish(2);
    let rollout =
        harbour.run("rollout 2 --stages 75,100 --soak 2s --wait --timeout 30s --config shore/driftnet.toml");
    let tried =
        boats.iter().filter(|boat| harbour.read(&format!("{boat}/log")).contains("exit status: 127")).count();
    assert!(tried >= 2 && !rollout.status.success(), "{rollout:?}");
    assert_eq!(harbour.status("shore")["releases"][0]["rolled_back"], false, "{rollout:?}");
    assert!(boats.iter().all(|boat| harbour.status(boat)["running"] == 1));
}

#[test]
fn a_check_that_runs_for_the_old_version_blames_the_new() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("auk", "[detector]\ncheck = '\"$DRIFTNET_MODEL/self-test\"'");
    harbour.start_all();
    for (version, mode) in [(2, 0o755), (3, 0o644)] {
        harbour.write_model(version);
        script(&harbour, &format!("model{version}/self-test"), "", mode);
        harbour.release(version);
        harbour.wait_running("auk", 2);
    }
    harbour.wait_for("auk", "load_failed", 3);
    assert!(harbour.is_current("auk", 2));
}
