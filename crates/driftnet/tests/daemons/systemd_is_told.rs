use std::{
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixDatagram},
    },
    process::Command,
    time::Duration,
};

use crate::harbour::{DRIFTNET, Harbour};

#[test]
fn ready_reaches_an_abstract_socket_and_the_journal_gets_priorities() {
    let harbour = Harbour::new(&["auk"]);
    harbour.configure("auk", "[detector]\nactivate = 'false'\nstop = 'true'");
    let name = format!("driftnet-test-{}", harbour.address("auk"));
    let manager = UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(&name).unwrap()).unwrap();
    manager.set_read_timeout(Some(Duration::from_secs(120))).unwrap();

    let mut shell = Command::new("sh");
    let script = r#": >journal; JOURNAL_STREAM=$(stat -c %d:%i journal) exec "$0" boat 2>journal >/dev/null"#;
    shell
        .args(["-c", script, DRIFTNET])
        .current_dir(harbour.path("auk"))
        .env("NOTIFY_SOCKET", format!("@{name}"));
    let mut daemon = harbour.group.spawn(&mut shell).unwrap();
    let mut message = [0; 64];
    let len = manager.recv(&mut message).unwrap();
    assert_eq!(&message[..len], b"READY=1\n");
    harbour.wait_until("a warning has its priority", || harbour.read("auk/journal").contains("\n<4>{"));
    assert!(
        harbour.read("auk/journal").lines().any(|line| line.starts_with("<6>{") && line.contains("started"))
    );
    daemon.kill().unwrap();
    daemon.wait().unwrap();
}
