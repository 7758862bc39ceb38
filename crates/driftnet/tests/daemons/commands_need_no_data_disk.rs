//! Whatever the data disk does, a command reaches its station.

use std::{
    fs,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixListener, UnixStream},
    },
};

use rustix::{net::sockopt::socket_peercred, process::Signal};

use crate::harbour::Harbour;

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

#[test]
fn and_someone_has_taken_the_name_of_the_other_socket() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("auk");
    let listing = fs::read_to_string("/proc/net/unix").unwrap();
    let names = listing.lines().filter_map(|line| Some(line.split_once(" @driftnet-")?.1));
    let mut addresses = names.map(|name| SocketAddr::from_abstract_name(format!("driftnet-{name}")).unwrap());
    let is_auks = |address: &SocketAddr| {
        let peer = UnixStream::connect_addr(address).ok().and_then(|stream| socket_peercred(stream).ok());
        peer.and_then(|peer| fs::read_link(format!("/proc/{}/cwd", peer.pid.as_raw_nonzero())).ok())
            == harbour.path("auk").canonicalize().ok()
    };
    let address = addresses.find(is_auks).unwrap();
    harbour.stop("auk", Signal::TERM);

    block(&harbour, "auk/data/control.sock");
    let squatter = UnixListener::bind_addr(&address).unwrap();
    harbour.start("auk");
    drop(squatter);
    assert_eq!(harbour.status("auk")["name"], "auk");
}
