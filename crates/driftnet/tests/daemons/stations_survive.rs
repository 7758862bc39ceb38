use std::{
    fs,
    io::{Read, Write},
    net::{Shutdown, UdpSocket},
    os::unix::net::UnixStream,
};

use rustix::process::Signal;

use crate::harbour::{Harbour, noise};

fn bytes_held(harbour: &Harbour, boat: &str) -> u64 {
    let status = harbour.status(boat);
    let release = status["releases"].as_array().unwrap().iter().find(|release| release["version"] == 2);
    release.map_or(0, |release| release["held_bytes"].as_u64().unwrap())
}

#[test]
fn a_download_resumes_after_a_kill() {
    let mut harbour = Harbour::running(&["auk"]);
    harbour.write_model_with_head(2, 4_000_000);
    harbour.at_shore("publish model2 --version 2 --key fleet/release.key");
    harbour.wait_until("auk holds a chunk", || bytes_held(&harbour, "auk") > 0);
    let held = bytes_held(&harbour, "auk");
    harbour.stop("auk", Signal::KILL);
    harbour.stop("shore", Signal::KILL);

    harbour.start("auk");
    assert!(bytes_held(&harbour, "auk") >= held);
    harbour.start("shore");
    harbour.at_shore("stage 2 --percent 100");
    harbour.wait_running("auk", 2);
}

#[test]
fn what_shore_confirmed_outlives_a_kill() {
    let mut harbour = Harbour::with_boats_away(&["auk"]);
    harbour.release(2);
    harbour.release(3);
    harbour.at_shore("rollback 3");
    harbour.stop("shore", Signal::KILL);

    harbour.start_all();
    harbour.wait_for("auk", "heard_rollback", 3);
    harbour.wait_running("auk", 2);
}

#[test]
fn a_signal_stops_a_daemon_cleanly_and_it_restarts_into_the_same_version() {
    let mut harbour = Harbour::running(&["auk"]);
    harbour.release(2);
    harbour.wait_running("auk", 2);
    assert!(harbour.stop("shore", Signal::INT).success());
    assert!(harbour.stop("auk", Signal::TERM).success());
    harbour.start("auk");
    harbour.wait_running("auk", 2);
}

#[test]
fn the_guard_passes_only_a_sound_current_that_is_not_rolled_back() {
    const GUARD: &str = "guard --config auk/driftnet.toml";
    let unit = include_str!("../../../../examples/systemd/detector.service");
    assert!(unit.contains("\nExecStartPre=+/usr/bin/driftnet guard "));
    let mut harbour = Harbour::running(&["auk"]);
    harbour.release(2);
    harbour.wait_running("auk", 2);
    assert!(harbour.ok(GUARD).contains("version 2"));
    harbour.stop("auk", Signal::KILL);
    assert!(harbour.ok(GUARD).contains("version 2"));

    harbour.copy("auk/data", "sound");
    let name = harbour.path("auk/data/current/name");
    fs::remove_file(&name).unwrap();
    fs::write(&name, "x").unwrap();
    harbour.refused(GUARD, &["corrupt"]);
    assert_eq!(harbour.read("auk/data/current/name"), "x");

    harbour.start("auk");
    harbour.at_shore("rollback 2");
    harbour.wait_running("auk", 1);
    harbour.wait_until("the second place has it", || {
        fs::read(harbour.path("auk/second/records")).unwrap().iter().any(|&it| it != 0)
    });
    harbour.stop("auk", Signal::TERM);
    fs::rename(harbour.path("auk/data"), harbour.path("reverted")).unwrap();
    fs::rename(harbour.path("sound"), harbour.path("auk/data")).unwrap();
    harbour.refused(GUARD, &["rolled back"]);
}

#[test]
fn recover_builds_a_base_that_was_cleared_away() {
    let mut harbour = Harbour::running(&["auk"]);
    // Version 3 differs from 2 in its name alone, so its head can come only from 2.
    harbour.publish(2);
    harbour.copy("model2", "model3");
    fs::write(harbour.path("model3/name"), "3").unwrap();
    harbour.at_shore("publish model3 --version 3 --key fleet/release.key");
    harbour.at_shore("stage 3 --percent 100");
    harbour.wait_running("auk", 3);
    harbour.wait_until("version 2 is cleared away", || {
        let mut versions = fs::read_dir(harbour.path("auk/data/versions")).unwrap();
        versions.all(|it| !it.unwrap().file_name().to_str().unwrap().starts_with("2-"))
    });
    harbour.stop("auk", Signal::TERM);
    fs::remove_file(harbour.path("auk/data/current/weights/head")).unwrap();
    harbour.ok("recover --config auk/driftnet.toml");
    assert!(harbour.is_current("auk", 3), "Z11: it stepped back");
}

#[test]
fn a_boat_that_fell_from_a_corrupt_model_starts_on_it_once_it_is_repaired() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("auk", "[detector]\ncheck = 'test ! -e slow || { touch checking; sleep 600; }'");
    harbour.start_all();
    harbour.release(2);
    harbour.wait_running("auk", 2);
    harbour.stop("auk", Signal::TERM);
    harbour.stop("shore", Signal::TERM);
    fs::remove_file(harbour.path("auk/data/current/weights/head")).unwrap();
    fs::remove_dir_all(harbour.path("auk/data/chunks")).unwrap();
    fs::write(harbour.path("auk/slow"), "").unwrap();
    harbour.start("auk");
    harbour.wait_running("auk", 1);

    harbour.start("shore");
    harbour.wait_until("it is on its way back", || {
        harbour.path("auk/checking").exists() || harbour.is_current("auk", 2)
    });
    harbour.stop("auk", Signal::KILL);
    harbour.ok("recover --config auk/driftnet.toml");
    assert!(harbour.is_current("auk", 2), "Z14: it starts below its last-known-good");
}

#[test]
fn recover_repairs_the_base_that_a_repair_needs() {
    let mut harbour = Harbour::running(&["auk"]);
    for version in [2, 3] {
        harbour.release(version);
        harbour.wait_running("auk", version);
    }
    harbour.stop("auk", Signal::TERM);
    for version in fs::read_dir(harbour.path("auk/data/versions")).unwrap().map(Result::unwrap) {
        if version.file_type().unwrap().is_dir() && !version.file_name().to_str().unwrap().starts_with("1-") {
            fs::remove_dir_all(version.path().join("weights")).unwrap();
        }
    }
    harbour.ok("recover --config auk/driftnet.toml");
    assert!(harbour.is_current("auk", 3));
}

#[test]
fn recover_repairs_or_passes_over_a_corrupt_model_and_restores_a_lost_link() {
    let mut harbour = Harbour::running(&["auk"]);
    harbour.release(2);
    harbour.wait_running("auk", 2);
    harbour.stop("auk", Signal::KILL);

    fs::remove_file(harbour.path("auk/data/current")).unwrap();
    harbour.ok("recover --config auk/driftnet.toml");
    assert!(harbour.is_current("auk", 2));

    fs::remove_file(harbour.path("auk/data/current/weights/head")).unwrap();
    harbour.ok("recover --config auk/driftnet.toml");
    assert!(harbour.is_current("auk", 2));

    fs::remove_file(harbour.path("auk/data/current/weights/head")).unwrap();
    fs::remove_dir_all(harbour.path("auk/data/chunks")).unwrap();
    harbour.ok("recover --config auk/driftnet.toml");
    assert!(harbour.is_current("auk", 1));
}

#[test]
fn garbage_on_the_air_and_on_the_control_socket_does_no_harm() {
    let harbour = Harbour::running(&["auk"]);
    let stranger = UdpSocket::bind("127.0.0.1:0").unwrap();
    for len in (0..1600).chain([9000, 65_507]) {
        stranger.send_to(&noise(len as u32, len), harbour.address("auk")).unwrap();
    }
    for len in 0..100 {
        let mut stream = UnixStream::connect(harbour.path("auk/data/control.sock")).unwrap();
        stream.write_all(&[&[len as u8 % 5][..], &noise(len as u32, len)].concat()).unwrap();
        stream.shutdown(Shutdown::Write).unwrap();
        stream.read_to_end(&mut Vec::new()).unwrap();
    }
    let _stalled = UnixStream::connect(harbour.path("auk/data/control.sock")).unwrap();
    harbour.release(2);
    harbour.wait_running("auk", 2);
}

#[test]
fn a_data_folder_may_lie_deeper_than_a_socket_path_allows() {
    let mut harbour = Harbour::new(&["auk"]);
    let deep = "deep".repeat(40);
    fs::rename(harbour.path("auk/data"), harbour.path("auk").join(&deep)).unwrap();
    let config = format!("data = '{deep}'\n{}", harbour.read("auk/driftnet.toml"));
    fs::write(harbour.path("auk/driftnet.toml"), config).unwrap();
    harbour.start("auk");
    assert_eq!(harbour.status("auk")["name"], "auk");
}

#[test]
fn a_boat_with_no_model_left_fetches_its_blocks_from_a_neighbour() {
    for kind in ["links", "channel"] {
        let mut harbour = Harbour::new(&["auk"]);
        for [station, other] in [["shore", "auk"], ["auk", "shore"]] {
            let (bind, broadcast) = (harbour.address(station), harbour.address(other));
            harbour.configure_radio(
                station,
                &format!("kind = '{kind}'\nbind = '{bind}'\nbroadcast = '{broadcast}'"),
            );
        }
        for lost in ["current/weights/backbone", "factory.parity", "factory.index"] {
            fs::remove_file(harbour.path("auk/data").join(lost)).unwrap();
        }
        harbour.start_all();
        harbour.wait_running("auk", 1);
    }
}

/// A daemon that is killed keeps its lock for as long as one of its threads is stuck on the disk.
#[test]
fn a_lock_whose_holder_does_not_answer_keeps_no_rolled_back_model_on() {
    let mut harbour = Harbour::new(&["auk"]);
    let activate = "echo $DRIFTNET_VERSION > loading; while [ -e wait ]; do sleep 0.1; done";
    harbour.configure("auk", &format!("[detector]\nactivate = '{activate}'\nstop = 'touch off'"));
    harbour.start_all();
    harbour.release(2);
    harbour.wait_for("auk", "activated", 2);
    let stops_it = |harbour: &Harbour| {
        harbour.refused("boat --config auk/driftnet.toml", &["already running"]);
        harbour.path("auk/off").exists()
    };
    harbour.signal("auk", Signal::STOP);
    assert!(!stops_it(&harbour));
    harbour.signal("auk", Signal::CONT);

    fs::write(harbour.path("auk/wait"), "").unwrap();
    harbour.at_shore("rollback 2");
    harbour.wait_for("auk", "heard_rollback", 2);
    assert!(!stops_it(&harbour));
    harbour.signal("auk", Signal::STOP);
    assert!(stops_it(&harbour));
}
