//! What another user of the station's computer can do with no key: connect to its ports, and read its data folder.

use std::{
    fs::{self, File, Permissions},
    net::TcpStream,
    os::unix::fs::PermissionsExt,
    process::Command,
    time::Duration,
};

use rustix::process::Signal;

use crate::{
    harbour::{DRIFTNET, Harbour},
    stations_can_be_watched::http,
};

#[test]
fn by_keeping_more_connections_open_than_a_station_has_descriptors() {
    let mut harbour = Harbour::new(&["auk"]);
    for station in ["shore", "auk"] {
        let mut limited = Command::new("sh");
        limited.args(["-c", r#"ulimit -n 160 && exec "$0" "$@""#, DRIFTNET]);
        harbour.start_with(station, limited);
    }
    harbour.release(2);
    harbour.wait_running("auk", 2);
    let _held = ["shore", "auk"].map(|station| {
        let address = harbour.events(station, "serving")[0]["address"].as_str().unwrap().parse().unwrap();
        (0..250)
            .map(|_| TcpStream::connect_timeout(&address, Duration::from_secs(60)).unwrap())
            .collect::<Vec<_>>()
    });

    harbour.at_shore("rollback 2");
    harbour.wait_running("auk", 1);
    assert!(http(&harbour, "shore", "GET /", "", "").starts_with("HTTP/1.1 200"));
}

#[test]
fn by_locking_whatever_it_can_open() {
    let mut harbour = Harbour::new(&["auk"]);
    let data = harbour.path("auk/data");
    let is_open_to_others = |path: &_| fs::metadata(path).unwrap().permissions().mode() & 0o044 != 0;
    let inside = fs::read_dir(&data).unwrap().map(|entry| entry.unwrap().path()).filter(is_open_to_others);
    let held: Vec<_> = inside.chain([data.clone()]).map(|path| File::open(path).unwrap()).collect();
    held.iter().for_each(|file| file.lock_shared().unwrap());
    harbour.ok("recover --config auk/driftnet.toml");

    fs::set_permissions(data.join("lock"), Permissions::from_mode(0o644)).unwrap();
    harbour.start("auk");
    assert!(!is_open_to_others(&data.join("lock")));
    harbour.refused("recover --config auk/driftnet.toml", &["already running"]);
    harbour.stop("auk", Signal::TERM);
}

#[test]
fn and_a_page_in_its_browser_cannot_read_the_metrics() {
    let harbour = Harbour::running(&["auk"]);
    for station in ["shore", "auk"] {
        let reply = http(&harbour, station, "GET /metrics", "Host: rebound.example\r\n", "");
        assert!(reply.starts_with("HTTP/1.1 403"), "{reply}");
    }
}
