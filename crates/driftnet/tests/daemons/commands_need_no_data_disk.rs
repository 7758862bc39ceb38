//! Whatever the data disk does, a command reaches its station.

use std::{
    fs,
    net::Shutdown,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixListener, UnixStream},
    },
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use rustix::{net::sockopt::socket_peercred, process::Signal};
use socket2::{Domain, SockAddr, Socket, Type};

use crate::{
    faulty_disk::{Calls, Effect, FaultyDisk},
    harbour::{DRIFTNET, Harbour},
};

/// As on a read-only disk, what an earlier run left can be neither removed nor replaced.
fn block(harbour: &Harbour, file: &str) {
    let _ = fs::remove_file(harbour.path(file));
    fs::create_dir_all(harbour.path(file).join("in-the-way")).unwrap();
}

#[test]
fn when_nothing_can_be_made_in_the_data_folder() {
    let mut harbour = Harbour::new(&["auk"]);
    for file in ["shore/data/control.sock", "shore/data/dashboard.url", "auk/data/control.sock"] {
        block(&harbour, file);
    }
    harbour.start_all();
    harbour.release(2);
    harbour.wait_running("auk", 2);
    assert!(harbour.at_shore("dashboard").starts_with("http://"));
    harbour.stop("shore", Signal::KILL);
    harbour.ok("rollback 2 --key fleet/rollout.key --config auk/driftnet.toml");
    harbour.wait_running("auk", 1);
}

fn abstract_socket_of_auk(harbour: &Harbour) -> SocketAddr {
    let listing = fs::read_to_string("/proc/net/unix").unwrap();
    let names = listing.lines().filter_map(|line| Some(line.split_once(" @driftnet-")?.1));
    let mut addresses = names.map(|name| SocketAddr::from_abstract_name(format!("driftnet-{name}")).unwrap());
    let is_auks = |address: &SocketAddr| {
        let peer = UnixStream::connect_addr(address).ok().and_then(|stream| socket_peercred(stream).ok());
        peer.and_then(|peer| fs::read_link(format!("/proc/{}/cwd", peer.pid.as_raw_nonzero())).ok())
            == harbour.path("auk").canonicalize().ok()
    };
    addresses.find(is_auks).unwrap()
}

#[test]
fn and_someone_has_taken_the_name_of_the_other_socket() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("auk");
    let address = abstract_socket_of_auk(&harbour);
    harbour.stop("auk", Signal::TERM);

    block(&harbour, "auk/data/control.sock");
    let squatter = UnixListener::bind_addr(&address).unwrap();
    harbour.start("auk");
    // A child that another test is just starting may hold a copy of it, so it is not enough to close it.
    Socket::from(squatter).shutdown(Shutdown::Both).unwrap();
    assert_eq!(harbour.status("auk")["name"], "auk");
}

#[test]
fn or_has_filled_its_queue() {
    let mut harbour = Harbour::new(&["auk"]);
    block(&harbour, "auk/data/control.sock");
    harbour.start("auk");
    let name = [b"\0", abstract_socket_of_auk(&harbour).as_abstract_name().unwrap()].concat();
    let address = SockAddr::unix(String::from_utf8(name).unwrap()).unwrap();
    harbour.signal("auk", Signal::STOP);
    thread::sleep(Duration::from_millis(500));
    while Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None).unwrap().connect(&address).is_ok() {}
    thread::scope(|scope| {
        let status = scope.spawn(|| harbour.status("auk"));
        thread::sleep(Duration::from_secs(1));
        harbour.signal("auk", Signal::CONT);
        assert_eq!(status.join().unwrap()["name"], "auk");
    });
}

/// Some give up, and the rest stay.
#[expect(clippy::zombie_processes, reason = "they end with the harbour")]
fn leave_waiting(harbour: &Harbour, station: &str, line: &str) {
    for gives_up in [true, false].repeat(5) {
        let mut command = Command::new(DRIFTNET);
        command.args(line.split(' ')).current_dir(harbour.path(station)).stderr(Stdio::null());
        let mut command = harbour.group.spawn(command.stdout(Stdio::null())).unwrap();
        thread::sleep(Duration::from_millis(200));
        if gives_up {
            command.kill().and_then(|()| command.wait()).unwrap();
        }
    }
}

#[test]
fn however_many_orders_wait_for_shores_disk() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    harbour.start_with("shore", disk.driftnet());
    harbour.start("auk");
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 100");
    harbour.wait_running("auk", 2);
    let hang = disk.fault(Calls::SYNC, "shore/", Effect::Hang);
    leave_waiting(&harbour, "shore", "rollout 2 pause");
    leave_waiting(&harbour, "shore", "rollback 2");
    harbour.wait_running("auk", 1);
    assert!(hang.struck() > 0 && harbour.status("shore")["fleet"].is_object());
}

#[test]
fn however_many_holds_wait_for_a_boats() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    harbour.configure(
        "auk",
        "[detector]\nactivate = 'rm -f off; echo $DRIFTNET_VERSION > loaded'\nstop = 'touch off'",
    );
    harbour.start("shore");
    harbour.start_with("auk", disk.driftnet());
    harbour.release(2);
    harbour.wait_running("auk", 2);
    harbour.stop("shore", Signal::KILL);
    let hang = disk.fault(Calls::SYNC, "auk/", Effect::Hang);
    leave_waiting(&harbour, "auk", "hold 40m");
    leave_waiting(&harbour, "auk", "rollback 2 --key ../fleet/rollout.key");
    harbour
        .wait_until("it is off", || harbour.path("auk/off").exists() || harbour.read("auk/loaded") == "1\n");
    assert!(hang.struck() > 0);
}

#[test]
#[expect(clippy::zombie_processes, reason = "it ends with the harbour")]
fn when_shore_starts_on_a_disk_whose_syncs_hang() {
    let (harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    let hang = disk.fault(Calls::SYNC, "shore/data", Effect::Hang);
    let mut shore = disk.driftnet();
    harbour.group.spawn(shore.arg("shore").current_dir(harbour.path("shore")).stderr(Stdio::null())).unwrap();
    harbour.wait_until("a sync hangs", || hang.struck() > 0);
    thread::sleep(Duration::from_secs(20));
    assert!(harbour.run("status --config shore/driftnet.toml").status.success(), "P1: shore has not started");
}

#[test]
fn or_a_boat_which_loads_its_model_and_saves_again_once_they_end() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    harbour
        .configure("auk", "[detector]\nactivate = 'cat $DRIFTNET_CURRENT/name > loaded'\nstop = 'touch off'");
    let hang = disk.fault(Calls::SYNC, "auk/data", Effect::Hang);
    harbour.start("shore");
    harbour.start_with("auk", disk.driftnet());
    harbour.wait_until("it loads its model", || harbour.read("auk/loaded") == "1");
    assert!(hang.struck() > 0 && !harbour.path("auk/off").exists());
    drop(hang);
    harbour.release(2);
    harbour.wait_for("auk", "activated", 2);
}

#[test]
fn a_start_leaves_its_lock_alone_since_a_write_there_could_hang_without_limit() {
    use std::os::unix::fs::MetadataExt;

    let mut harbour = Harbour::new(&["auk"]);
    let lock = harbour.path("auk/data/lock");
    let changed = || fs::metadata(&lock).map(|it| (it.ctime(), it.ctime_nsec())).unwrap();
    let before = changed();
    thread::sleep(Duration::from_millis(50));
    harbour.start("auk");
    assert!(changed() == before, "a start writes to its lock");
}

#[test]
fn a_hold_outlives_the_data_folder() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.copy("auk/data", "old");
    harbour.start_all();
    harbour.wait_running("auk", 1);
    harbour.ok("hold 1h --config auk/driftnet.toml");
    harbour.stop("auk", rustix::process::Signal::KILL);
    fs::rename(harbour.path("auk/data"), harbour.path("lost")).unwrap();
    harbour.copy("old", "auk/data");
    harbour.start("auk");
    let status = harbour.run("status --json --config auk/driftnet.toml").stdout;
    let status: serde_json::Value = serde_json::from_slice(&status).unwrap();
    assert!(status["held_for_s"].as_f64().is_some_and(|left| left > 0.0), "the hold is gone");
}

#[test]
fn and_so_does_its_end() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("auk");
    harbour.ok("hold 1h --config auk/driftnet.toml");
    let note = harbour.read("auk/data/hold");
    harbour.ok("hold 0s --config auk/driftnet.toml");
    let end = harbour.read("auk/data/hold");
    for (behind, ahead) in [("auk/data/hold", "auk/second/hold"), ("auk/second/hold", "auk/data/hold")] {
        harbour.stop("auk", rustix::process::Signal::KILL);
        fs::write(harbour.path(behind), &note).unwrap();
        fs::write(harbour.path(ahead), &end).unwrap();
        harbour.start("auk");
        assert_eq!(harbour.status("auk")["held_for_s"], 0);
    }
}
