//! The runbook has root run the commands, while the daemon is a user of its own.

use std::{
    fs::{self, Permissions},
    os::unix::{
        fs::{PermissionsExt, chown},
        process::CommandExt,
    },
    process::Command,
};

use rustix::process::{Signal, geteuid};

use crate::harbour::{DRIFTNET, Harbour};

const USER: u32 = 65534;
const AUK: &str = "--config auk/driftnet.toml";

/// A boat whose folder is installed as the documents say. `None` unless this is root.
fn installed() -> Option<Harbour> {
    if !geteuid().is_root() {
        assert!(std::env::var("CI").as_deref() != Ok("true"), "this test needs root");
        eprintln!("passed over: this test needs root");
        return None;
    }
    let harbour = Harbour::new(&["auk"]);
    fs::set_permissions(harbour.path(""), Permissions::from_mode(0o755)).unwrap();
    // The build's folder may be closed to that user. Another process copies it, so that no child of this one inherits
    // it open for writing, which would keep it from being run.
    harbour.copy(DRIFTNET, "driftnet");
    let owner = format!("{USER}:{USER}");
    assert!(Command::new("chown").args(["-R", &owner]).arg(harbour.path("auk")).status().unwrap().success());
    Some(harbour)
}

fn start_as_user(harbour: &mut Harbour) {
    let mut driftnet = Command::new(harbour.path("driftnet"));
    driftnet.uid(USER).gid(USER);
    harbour.start_with("auk", driftnet);
}

/// But for the log, which the test makes.
fn files_of_root(harbour: &Harbour) -> String {
    let find =
        Command::new("find").arg(harbour.path("auk")).args(["-uid", "0", "!", "-name", "log"]).output();
    String::from_utf8(find.unwrap().stdout).unwrap()
}

#[test]
fn by_a_command_or_by_running_the_daemon_itself() {
    let Some(mut harbour) = installed() else { return };
    for command in ["doctor --no-radio", "recover"] {
        harbour.ok(&format!("{command} {AUK}"));
        assert_eq!(files_of_root(&harbour), "", "after `{command}`");
        fs::remove_file(harbour.path("auk/data/records.a")).unwrap();
    }
    harbour.start_all();
    harbour.release(2);
    harbour.wait_running("auk", 2);
    harbour.stop("auk", Signal::TERM);
    assert_eq!(files_of_root(&harbour), "");

    start_as_user(&mut harbour);
    harbour.release(3);
    harbour.wait_running("auk", 3);
}

#[test]
fn and_a_log_that_is_roots_already_is_taken_back() {
    let Some(mut harbour) = installed() else { return };
    harbour.ok(&format!("recover {AUK}"));
    for copy in ["records.a", "records.b"] {
        chown(harbour.path("auk/data").join(copy), Some(0), Some(0)).unwrap();
    }
    start_as_user(&mut harbour);
    assert_eq!(files_of_root(&harbour), "");
    harbour.start("shore");
    harbour.release(2);
    harbour.wait_running("auk", 2);
}

#[test]
fn and_the_doctor_finds_what_the_daemon_cannot_write() {
    let Some(mut harbour) = installed() else { return };
    start_as_user(&mut harbour);
    for name in ["auk/data/records.b", "auk/data/chunks"] {
        chown(harbour.path(name), Some(0), Some(0)).unwrap();
        let doctor = harbour.run(&format!("doctor --no-radio {AUK}"));
        let said = String::from_utf8(doctor.stdout).unwrap();
        assert!(!doctor.status.success() && said.contains(name) && said.contains("chown"), "{said}");
        chown(harbour.path(name), Some(USER), Some(USER)).unwrap();
    }
}

#[test]
fn and_a_cache_that_it_leaves_in_a_model_unseats_nothing() {
    let Some(mut harbour) = installed() else { return };
    start_as_user(&mut harbour);
    harbour.start("shore");
    for version in [2, 3] {
        harbour.release(version);
        harbour.wait_running("auk", version);
        let cache = harbour.path("auk/data/current/weights/__pycache__");
        fs::create_dir(&cache).unwrap();
        fs::write(cache.join("model.pyc"), "unsigned").unwrap();
    }
    harbour.at_shore("rollback 3");
    harbour.wait_running("auk", 2);
    assert!(harbour.events("auk", "damaged").is_empty());
    assert!(!harbour.path("auk/data/current/weights/__pycache__").exists());
    let backbones = || {
        let folders = fs::read_dir(harbour.path("auk/data/versions")).unwrap().flatten();
        folders.filter(|folder| folder.path().join("weights/backbone").exists()).count()
    };
    harbour.wait_until("only versions 1 and 2 take room", || backbones() == 2);
}

#[test]
fn another_user_who_starts_a_daemon_stops_nothing() {
    let Some(mut harbour) = installed() else { return };
    let stops = harbour.path("stops");
    fs::write(&stops, "").unwrap();
    fs::set_permissions(&stops, Permissions::from_mode(0o666)).unwrap();
    harbour.configure("auk", "[detector]\nactivate = 'true'\nstop = 'echo stop >> ../stops'");
    fs::set_permissions(harbour.path("auk"), Permissions::from_mode(0o755)).unwrap();
    start_as_user(&mut harbour);
    let mut other = Command::new(harbour.path("driftnet"));
    let other =
        other.arg("boat").current_dir(harbour.path("auk")).uid(USER - 1).gid(USER - 1).output().unwrap();
    let said = String::from_utf8_lossy(&other.stderr);
    assert!(said.contains("Permission denied") && said.contains("data"), "{said}");
    assert_eq!(harbour.read("stops"), "");
}

#[test]
fn however_many_caches_it_has_left_at_earlier_boots() {
    let Some(harbour) = installed() else { return };
    for _ in 0..8 {
        let cache = harbour.path("auk/data/current/__pycache__");
        fs::create_dir(&cache).unwrap();
        fs::write(cache.join("model.pyc"), "unsigned").unwrap();
        harbour.ok(&format!("recover {AUK}"));
        assert!(!cache.exists() && harbour.is_current("auk", 1));
    }
}

#[test]
fn from_a_folder_that_only_a_group_can_reach() {
    let Some(harbour) = installed() else { return };
    chown(harbour.path(""), Some(0), Some(USER - 1)).unwrap();
    fs::set_permissions(harbour.path(""), Permissions::from_mode(0o750)).unwrap();
    harbour.ok(&format!("recover {AUK}"));
    assert_eq!(files_of_root(&harbour), "");
}

#[test]
fn from_a_folder_that_only_the_last_config_names() {
    let Some(mut harbour) = installed() else { return };
    fs::rename(harbour.path("auk/data"), harbour.path("auk/elsewhere")).unwrap();
    let (file, config) = (harbour.path("auk/driftnet.toml"), harbour.read("auk/driftnet.toml"));
    fs::write(&file, format!("data = 'elsewhere'\n{config}")).unwrap();
    start_as_user(&mut harbour);
    harbour.wait_until("it has kept its config", || harbour.path("auk/second/driftnet.toml").exists());
    harbour.stop("auk", Signal::TERM);
    fs::write(&file, "[[").unwrap();
    fs::remove_file(harbour.path("auk/elsewhere/records.a")).unwrap();
    chown(harbour.path("auk"), Some(0), Some(0)).unwrap();
    harbour.ok(&format!("recover {AUK}"));
    assert_eq!(files_of_root(&harbour).trim(), harbour.path("auk").to_str().unwrap());
}

#[test]
fn nor_its_own_from_a_data_folder_that_was_copied_with_its_owner() {
    let Some(mut harbour) = installed() else { return };
    chown(harbour.path("auk/identity/frame.key"), Some(0), Some(0)).unwrap();
    harbour.start("auk");
}

#[test]
fn another_user_needs_the_full_address_to_read_the_dashboard() {
    let Some(mut harbour) = installed() else { return };
    harbour.start("shore");
    let link = harbour.at_shore("dashboard");
    let (site, token) = link.trim().split_once('#').unwrap();
    let status = |user, path: &str, token: Option<&str>| {
        let mut curl = Command::new("curl");
        curl.uid(user).args(["-s", "--noproxy", "*", "-o", "/dev/null", "-w", "%{http_code}"]);
        curl.args(token.into_iter().flat_map(|token| ["--oauth2-bearer", token]));
        String::from_utf8(curl.arg(format!("{site}{path}")).output().unwrap().stdout).unwrap()
    };
    harbour.wait_until("shore's own user can read it", || status(0, "v1/fleet", None) == "200");
    for path in ["v1/fleet", "overview"] {
        assert_eq!([status(USER, path, None), status(USER, path, Some(token))], ["401", "200"]);
    }
    assert_eq!(status(USER, "metrics", None), "200");
}
