//! Real daemons on real UDP broadcast and multicast, each in a network namespace of its own. Needs no root.
//!
//! One bridge joins them, but keeps shore and the far boat from hearing each other.

use std::process::{Child, Command, Stdio};

use crate::harbour::{DRIFTNET, Harbour};

const STATIONS: [&str; 3] = ["shore", "near", "far"];

/// Lives as long as the process that holds it.
struct Namespace(Child);

impl Namespace {
    /// `unshare` must lead to a new network namespace.
    fn new(harbour: &Harbour, mut unshare: Command) -> Self {
        let holder = harbour.group.spawn(unshare.arg("cat").stdin(Stdio::piped())).unwrap();
        let name = format!("/proc/{}/comm", holder.id());
        harbour.wait_until("the namespace exists", || harbour.read(&name) == "cat\n");
        Self(holder)
    }

    fn command(&self, program: &str) -> Command {
        let mut command = Command::new("nsenter");
        command.args([
            "--target",
            &self.0.id().to_string(),
            "--user",
            "--net",
            "--preserve-credentials",
            program,
        ]);
        command
    }

    fn ip(&self, line: &str) {
        assert!(self.command("ip").args(line.split(' ')).status().unwrap().success(), "ip {line}");
    }
}

pub struct Air {
    bridge: Namespace,
    hosts: Vec<Namespace>,
}

impl Air {
    pub fn new(harbour: &Harbour) -> Option<Self> {
        let unshare = || {
            let mut unshare = Command::new("unshare");
            unshare.args(["--map-root-user", "--net"]);
            unshare
        };
        let probe = "command -v nsenter && ip link add air type bridge && ip link add type veth";
        if !unshare().args(["sh", "-c", probe]).output().is_ok_and(|output| output.status.success()) {
            // Not `eprintln!`, which the test runner hides when a test passes.
            let message =
                b"skipped: network namespaces cannot be made here (needs unshare, nsenter and ip)\n";
            std::io::Write::write_all(&mut std::io::stderr(), message).unwrap();
            return None;
        }
        let bridge = Namespace::new(harbour, unshare());
        bridge.ip("link add air up type bridge mcast_snooping 0");
        let hosts = STATIONS.map(|_| {
            let mut unshare = bridge.command("unshare");
            unshare.arg("--net");
            Namespace::new(harbour, unshare)
        });
        let air = Self { bridge, hosts: hosts.into() };
        (0..STATIONS.len()).for_each(|host| air.plug_in(host));
        Some(air)
    }

    /// Runs a program at shore, on the near boat or on the far one: hosts 0, 1 and 2.
    pub fn command(&self, host: usize, program: &str) -> Command {
        self.hosts[host].command(program)
    }

    /// Gives `ip` each of these lines, on that host.
    pub fn ip(&self, host: usize, lines: &[&str]) {
        lines.iter().for_each(|line| self.hosts[host].ip(line));
    }

    fn plug_in(&self, host: usize) {
        let (port, namespace) = (STATIONS[host], &self.hosts[host]);
        self.bridge.ip(&format!(
            "link add {port} up master air type veth peer name radio netns {}",
            namespace.0.id()
        ));
        if port != "near" {
            self.bridge.ip(&format!("link set {port} type bridge_slave isolated on"));
        }
        self.bring_up(host);
    }

    fn bring_up(&self, host: usize) {
        self.hosts[host].ip(&format!("address add 192.0.2.{}/24 dev radio", host + 1));
        self.hosts[host].ip("link set radio up");
    }
}

/// Returns the fleet running version 2. In `radio`, OWN stands for each station's address.
fn release_over(radio: &str) -> Option<(Harbour, Air)> {
    let mut harbour = Harbour::new(&STATIONS[1..]);
    let air = Air::new(&harbour)?;
    for ((station, host), number) in STATIONS.iter().zip(&air.hosts).zip(1..) {
        let radio = radio.replace("OWN", &format!("192.0.2.{number}"));
        harbour.configure_radio(station, &format!("interface = 'radio'\n{radio}"));
        harbour.start_with(station, host.command(DRIFTNET));
    }
    harbour.release(2);
    harbour.wait_running("near", 2);
    harbour.wait_running("far", 2);
    Some((harbour, air))
}

#[test]
fn a_channel_works_by_broadcast() {
    let Some((harbour, _air)) = release_over("kind = 'channel'") else { return };
    harbour.at_shore("rollback 2");
    harbour.wait_running("far", 1);
}

#[test]
fn a_channel_works_by_multicast() {
    release_over("kind = 'channel'\nbroadcast = '239.255.74.74:7474'");
}

#[test]
fn a_station_that_is_bound_to_its_address_still_hears_broadcasts() {
    release_over("kind = 'channel'\nbind = 'OWN:7474'");
}

#[test]
fn links_discover_their_neighbours() {
    release_over("kind = 'links'");
}

#[test]
fn a_boat_outlasts_its_radio_being_unplugged() {
    let Some((harbour, air)) = release_over("kind = 'channel'") else { return };
    air.bridge.ip("link delete far");
    harbour.at_shore("rollback 2");
    harbour.wait_until("the far boat notices", || harbour.read("far/log").contains("is its interface up?"));
    air.plug_in(2);
    harbour.wait_running("far", 1);
}

/// An interface keeps its index as it leaves a namespace and returns, but the kernel forgets its groups.
#[test]
fn and_joins_its_group_again_if_the_radio_returns_under_its_old_index() {
    let Some((harbour, air)) = release_over("kind = 'channel'\nbroadcast = '239.255.74.74:7474'") else {
        return;
    };
    let mut unshare = air.bridge.command("unshare");
    unshare.arg("--net");
    let spare = Namespace::new(&harbour, unshare);
    air.hosts[2].ip(&format!("link set radio netns {}", spare.0.id()));
    harbour.wait_until("the far boat notices", || harbour.read("far/log").contains("is its interface up?"));
    spare.ip(&format!("link set radio netns {}", air.hosts[2].0.id()));
    air.bring_up(2);
    harbour.at_shore("rollback 2");
    harbour.wait_running("far", 1);
}
