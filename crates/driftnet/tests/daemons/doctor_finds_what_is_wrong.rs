//! The doctor runs at shore, behind a relay that plays the radio. Its frames take tens of milliseconds, so that
//! a busy machine makes no difference.

use std::{
    fs::{self, Permissions},
    net::{SocketAddr, UdpSocket},
    os::unix::fs::PermissionsExt,
    path::Path,
    process::{Command, Stdio},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use serde_json::Value;

use crate::{
    faulty_disk::{Calls, Effect, FaultyDisk},
    harbour::{DRIFTNET, Harbour},
};

const BITS_PER_SECOND: u64 = 300_000;

/// A transmitter. It sends what it is given, one frame at a time, to the stations and radios in its range.
fn radio(socket: &UdpSocket, bits_per_second: u64, stations: Vec<SocketAddr>, next: Option<Radio>) -> Radio {
    let (socket, (queue, frames)) = (socket.try_clone().unwrap(), mpsc::channel::<(Instant, Vec<u8>)>());
    thread::spawn(move || {
        let mut free_at = Instant::now();
        for (queued_at, frame) in frames {
            let airtime = Duration::from_micros((frame.len() as u64 + 28) * 8_000_000 / bits_per_second);
            free_at = free_at.max(queued_at) + airtime;
            thread::sleep(free_at - Instant::now());
            stations.iter().for_each(|station| _ = socket.send_to(&frame, station));
            next.iter().for_each(|next| _ = next.send((free_at, frame.clone())));
        }
    });
    queue
}

type Radio = mpsc::Sender<(Instant, Vec<u8>)>;

/// Shore's radio reaches `direct`, and another radio repeats each frame to `repeated`. Returns the findings.
fn examine(rate: &str, direct: &[&str], repeated: &[&str]) -> Value {
    examine_over(BITS_PER_SECOND, rate, direct, repeated, 0)
}

/// Of every ten full frames that the doctor sends, the first `tenths` are lost.
fn examine_over(true_rate: u64, rate: &str, direct: &[&str], repeated: &[&str], tenths: usize) -> Value {
    let mut harbour = Harbour::new(&["near", "far"]);
    let relay = UdpSocket::bind((*harbour.address("shore").ip(), 0)).unwrap();
    let addresses =
        |boats: &[&str]| boats.iter().map(|boat| harbour.address(boat).into()).collect::<Vec<_>>();
    let boats: Vec<SocketAddr> = addresses(&["near", "far"]);
    let second = radio(&relay, true_rate, addresses(repeated), None);
    let first = radio(&relay, true_rate, addresses(direct), Some(second));
    let config =
        format!("[radio]\nkind = 'channel'\nrate = '{rate}'\nbroadcast = '{}'", relay.local_addr().unwrap());
    fs::write(harbour.path("shore/driftnet.toml"), config).unwrap();
    ["near", "far"].iter().for_each(|boat| harbour.start(boat));
    thread::spawn(move || {
        let (mut buffer, mut doctor) = ([0; 1500], None);
        let mut is_lost = (0..10).map(|place| place < tenths).cycle();
        while let Ok((len, from)) = relay.recv_from(&mut buffer) {
            if boats.contains(&from) {
                doctor.iter().for_each(|doctor| _ = relay.send_to(&buffer[..len], doctor));
            } else if len < 1000 || is_lost.next() == Some(false) {
                doctor = Some(from);
                first.send((Instant::now(), buffer[..len].to_vec())).unwrap();
            }
        }
    });
    doctor(&harbour, "--config shore/driftnet.toml")
}

/// Each check's grade and detail, by its name.
fn doctor(harbour: &Harbour, options: &str) -> Value {
    let output = harbour.run(&format!("doctor --json {options}"));
    let findings: Value = serde_json::from_slice(&output.stdout).unwrap();
    let checks = findings["checks"].as_array().unwrap();
    assert_eq!(output.status.success(), checks.iter().all(|check| check["grade"] != "problem"));
    let text = |value: &Value| value.as_str().unwrap().to_owned();
    checks
        .iter()
        .map(|c| (text(&c["name"]), format!("{}: {}", text(&c["grade"]), text(&c["detail"]))))
        .collect()
}

fn assert_says(findings: &Value, check: &str, words: &str) {
    assert!(findings[check].as_str().is_some_and(|said| said.contains(words)), "{check}: {findings:#}");
}

#[test]
fn a_sound_radio_passes() {
    let findings = examine("300kbps", &["near", "far"], &[]);
    assert_says(&findings, "radio", "answered: 2");
    ["config", "keys", "disk", "rate", "flooding"]
        .iter()
        .for_each(|check| assert_says(&findings, check, "ok: "));
}

#[test]
fn a_radio_that_is_slower_than_configured_is_noticed() {
    assert_says(&examine("600kbps", &["near"], &[]), "rate", "problem: the radio is slower than configured");
}

#[test]
fn loss_beyond_what_is_promised_is_noticed() {
    for (tenths, grade) in [(2, "ok: "), (4, "warning: "), (7, "problem: ")] {
        let findings = examine_over(BITS_PER_SECOND, "300kbps", &["near"], &[], tenths);
        assert_says(
            &findings,
            "radio",
            &format!("{grade}stations that answered: 1; frames lost: {tenths}0%"),
        );
    }
}

#[test]
fn flooding_is_noticed_when_frames_come_twice() {
    assert_says(&examine("300kbps", &["near"], &["near"]), "flooding", "station 1 hears them twice");
}

#[test]
fn flooding_is_noticed_when_the_mesh_hides_the_copies() {
    assert_says(&examine("300kbps", &["near"], &["far"]), "flooding", "station 2 is reached through another");
}

#[test]
fn a_radio_that_is_too_fast_to_be_tested_for_flooding_does_not_pass() {
    let findings = examine_over(50_000_000, "50Mbps", &["near"], &["far"], 0);
    assert!(findings["flooding"].as_str().is_some_and(|said| !said.starts_with("ok")), "{findings:#}");
}

#[test]
fn links_are_timed_beside_a_running_daemon() {
    let harbour = Harbour::running(&["auk", "brant"]);
    assert_says(&doctor(&harbour, "--config auk/driftnet.toml"), "radio", "answered: 2");
}

#[test]
fn a_daemon_that_is_slow_to_start_is_no_problem() {
    let (harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    let slow = disk.fault(Calls::ALL, "shore/data/records", Effect::Hang);
    let mut shore = disk.driftnet();
    shore.arg("shore").current_dir(harbour.path("shore")).stderr(Stdio::null());
    let mut shore = harbour.group.spawn(&mut shore).unwrap();
    harbour.wait_until("shore is opening its data folder", || slow.struck() > 0);
    thread::scope(|scope| {
        let findings = scope.spawn(|| doctor(&harbour, "--no-radio --config shore/driftnet.toml"));
        thread::sleep(Duration::from_secs(8));
        drop(slow);
        assert_says(&findings.join().unwrap(), "disk", "ok: ");
    });
    shore.kill().and_then(|()| shore.wait()).unwrap();
}

#[test]
fn faults_on_board_are_named() {
    let harbour = Harbour::new(&["auk"]);
    let examine = || doctor(&harbour, "--no-radio --config auk/driftnet.toml");
    ["keys", "disk", "model"].iter().for_each(|check| assert_says(&examine(), check, "ok: "));

    harbour.configure("auk", "[detector]\nactivate = ['./no-such-program']\nstop = 'true'");
    fs::set_permissions(harbour.path("auk/identity/boat.key"), Permissions::from_mode(0o644)).unwrap();
    let name = harbour.path("auk/data/current/name");
    fs::set_permissions(&name, Permissions::from_mode(0o644)).unwrap();
    fs::write(name, "7").unwrap();
    for (check, advice) in [("detector", "no-such-program"), ("keys", "chmod"), ("model", "driftnet recover")]
    {
        assert_says(&examine(), check, advice);
    }
    harbour.configure("auk", "colour = 'red'");
    assert_says(&examine(), "config", "unknown field `colour`");
}

#[test]
fn the_disk_is_timed_for_a_revert() {
    let findings = doctor(&Harbour::new(&["auk"]), "--no-radio --config auk/driftnet.toml");
    assert_says(&findings, "revert", "the disk");
}

#[test]
fn a_cap_that_leaves_too_little_air_draws_a_warning() {
    let harbour = Harbour::new(&["auk"]);
    let config = harbour.read("auk/driftnet.toml").replace("'8Mbps'", "'500kbps'\nshare = 0.2");
    fs::write(harbour.path("auk/driftnet.toml"), config).unwrap();
    assert_says(&doctor(&harbour, "--no-radio --config auk/driftnet.toml"), "cap", "may be exceeded");
}

#[test]
fn a_boat_with_another_boats_key_or_another_fleets_data_is_a_problem() {
    let (harbour, other) = (Harbour::new(&["auk", "brant"]), Harbour::new(&["auk"]));
    fs::copy(harbour.path("auk/identity/boat.key"), harbour.path("brant/identity/boat.key")).unwrap();
    fs::remove_dir_all(harbour.path("auk/data")).unwrap();
    harbour.copy(other.path("auk/data").to_str().unwrap(), "auk/data");
    for (boat, words) in
        [("auk", "problem: its licence is not from the fleet"), ("brant", "problem: its key is another")]
    {
        assert_says(&doctor(&harbour, &format!("--no-radio --config {boat}/driftnet.toml")), "keys", words);
    }
}

#[test]
fn a_disk_must_hold_all_that_the_boat_will_keep() {
    let harbour = Harbour::new(&["auk"]);
    let examine = || doctor(&harbour, "--no-radio --config auk/driftnet.toml");
    assert_says(&examine(), "disk", "ok: ");
    for kept in ["versions", "deltas"] {
        harbour.configure("auk", &format!("[disk]\n{kept} = 1_000_000_000_000"));
        assert_says(&examine(), "disk", "the next releases need");
    }
}

#[test]
fn a_load_may_not_be_given_longer_than_a_revert_has() {
    let harbour = Harbour::new(&["auk"]);
    harbour.configure("auk", "[detector]\nactivate = 'true'\nstop = 'true'\nactivate_limit = '27s'");
    let findings = doctor(&harbour, "--no-radio --config auk/driftnet.toml");
    // The speed of some file systems cannot be measured.
    let warnings = [&findings["limit"], &findings["revert"]].map(|said| said.as_str().unwrap_or_default());
    assert!(warnings.iter().any(|said| said.starts_with("warning")), "{findings:#}");
}

#[test]
fn no_umask_hides_the_model_from_the_detectors_group() {
    let mut harbour = Harbour::new(&["auk"]);
    let strict = || {
        let mut shell = Command::new("sh");
        shell.args(["-c", r#"umask 077 && exec "$0" "$@""#, DRIFTNET]);
        shell
    };
    assert!(harbour.run_with(strict(), "enrol --fleet fleet --out . brant").status.success());
    harbour.start("shore");
    harbour.start_with("auk", strict());
    harbour.release(2);
    harbour.wait_running("auk", 2);
    for model in ["auk/data/current/weights", "brant/data/current/weights"] {
        let folder = fs::canonicalize(harbour.path(model)).unwrap();
        let is_open = |folder: &Path| folder.metadata().unwrap().permissions().mode() & 0o050 == 0o050;
        assert!(folder.ancestors().take(5).all(is_open), "{model}");
    }

    fs::set_permissions(harbour.path("auk/data/current"), Permissions::from_mode(0o700)).unwrap();
    assert_says(&doctor(&harbour, "--no-radio --config auk/driftnet.toml"), "access", "chmod");
}

#[test]
fn what_health_prints_cannot_steer_the_terminal() {
    let harbour = Harbour::new(&["auk"]);
    harbour.configure(
        "auk",
        r#"[detector]
        health = "printf '\\033]0;0.93'""#,
    );
    let said = String::from_utf8(harbour.run("doctor --no-radio --config auk/driftnet.toml").stdout).unwrap();
    assert!(said.contains(r"\u{1b}]0;0.93") && !said.contains('\x1b'), "{said:?}");
}

#[test]
fn a_long_report_of_health_is_read_whole() {
    let harbour = Harbour::new(&["auk"]);
    harbour.configure("auk", "[detector]\nhealth = 'cat report'");
    let classes = String::from_iter((0..1000).map(|class| format!(r#", "recall_of_class_{class}": 0.91"#)));
    fs::write(harbour.path("auk/report"), format!(r#"{{"score": 93{classes}}}"#)).unwrap();
    let said = String::from_utf8(harbour.run("doctor --no-radio --config auk/driftnet.toml").stdout).unwrap();
    assert!(said.contains("score is not from 0 to 1"), "{said}");
}

#[test]
fn a_certificate_that_is_out_of_date() {
    let harbour = Harbour::new(&["auk"]);
    harbour.open_api("shore", "certificate = 'own.pem'\nkey = 'own.key'");
    for (from, until, is_valid) in [(2001, 2002, false), (3001, 3002, false), (2001, 3002, true)] {
        let (key, mut own) = (
            rcgen::KeyPair::generate().unwrap(),
            rcgen::CertificateParams::new(["localhost".into()]).unwrap(),
        );
        (own.not_before, own.not_after) =
            (rcgen::date_time_ymd(from, 1, 1), rcgen::date_time_ymd(until, 1, 1));
        std::fs::write(harbour.path("shore/own.pem"), own.self_signed(&key).unwrap().pem()).unwrap();
        std::fs::write(harbour.path("shore/own.key"), key.serialize_pem()).unwrap();
        let said =
            String::from_utf8(harbour.run("doctor --no-radio --config shore/driftnet.toml").stdout).unwrap();
        assert_eq!(
            [said.contains("has a certificate"), !said.contains("clients refuse")],
            [is_valid; 2],
            "{said}"
        );
    }
}

#[test]
fn a_notification_command_or_an_address_that_cannot_work_is_named() {
    let harbour = Harbour::new(&["auk"]);
    for (radio, cause) in [
        (
            "bind = '127.0.0.1:1'\nneighbours = ['127.0.0.1:2']\n[notify]\ncommand = './absent'",
            "is not found",
        ),
        ("bind = '127.0.0.1:0'\nneighbours = ['127.0.0.1:2']", "port 0"),
        ("bind = '127.0.0.1:1'\nneighbours = ['192.0.2.1:2']", "loopback"),
        ("bind = '0.0.0.0:747'\nbroadcast = '239.255.74.74:7474'", "`broadcast` has port 7474"),
        ("bind = '0.0.0.0:747'\nbroadcast = '127.255.255.255:7474'", "`broadcast` has port 7474"),
    ] {
        harbour.configure_radio("shore", &format!("kind = 'links'\n{radio}"));
        let output = harbour.run("doctor --no-radio --config shore/driftnet.toml");
        let said = String::from_utf8(output.stdout).unwrap();
        assert!(said.lines().any(|line| line.starts_with("PROBLEM") && line.contains(cause)), "{said}");
    }
}
