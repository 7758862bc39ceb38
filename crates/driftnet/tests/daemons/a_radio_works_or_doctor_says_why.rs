//! Networks as boats really have them: neighbours that are away, a second way out, and a radio that the kernel keeps deaf.

use serde_json::Value;

use crate::{
    harbour::{DRIFTNET, Harbour},
    real_broadcast_crosses_hops::Air,
};

const SHORE: usize = 0;
const NEAR: usize = 1;

/// Starts shore and one boat, each with its own list of neighbours and no `interface`.
fn start_listing(harbour: &mut Harbour, air: &Air, lists: [Vec<String>; 2]) {
    for (host, station) in [(SHORE, "shore"), (NEAR, "near")] {
        harbour.configure_radio(station, &format!("kind = 'links'\nneighbours = {:?}", lists[host]));
        harbour.start_with(station, air.command(host, DRIFTNET));
    }
}

fn wait_until_they_meet(harbour: &Harbour) {
    harbour
        .wait_until("they meet", || ["shore", "near"].iter().all(|it| harbour.status(it)["neighbours"] == 1));
}

#[test]
fn neighbours_that_are_away_do_not_starve_one_that_is_there() {
    let mut harbour = Harbour::new(&["near"]);
    let Some(air) = Air::new(&harbour) else { return };
    air.ip(SHORE, &["route add 198.18.0.0/16 dev radio"]);
    air.ip(NEAR, &["route add 198.18.0.0/16 dev radio"]);
    let away = (0..300).map(|it| format!("198.18.{}.{}:7474", it / 250, 1 + it % 250));
    let lists = ["192.0.2.2:7474", "192.0.2.1:7474"].map(|it| away.clone().chain([it.into()]).collect());
    start_listing(&mut harbour, &air, lists);
    wait_until_they_meet(&harbour);
    harbour.release(2);
    harbour.wait_running("near", 2);
    harbour.at_shore("rollback 2");
    harbour.wait_running("near", 1);
    let said = doctor_on_the_boat(&harbour, &air);
    assert!(said.contains("stations that answered: 1"), "{said}");
}

#[test]
fn no_frame_takes_a_default_route_while_the_radio_is_down() {
    the_radio_goes_down_beside_a_modem(&[]);
}

/// Babel's `export-table` and OLSR's `RtTable` keep a mesh's routes out of the main table.
#[test]
fn routes_in_another_table_are_used_and_the_default_still_is_not() {
    the_radio_goes_down_beside_a_modem(&[
        "-4 address flush dev radio",
        "address add 192.0.2.1/32 dev radio",
        "route add 192.0.2.2 dev radio table 111",
        "rule add lookup 111",
    ]);
}

fn the_radio_goes_down_beside_a_modem(shores_routes: &[&str]) {
    let mut harbour = Harbour::new(&["near"]);
    let Some(air) = Air::new(&harbour) else { return };
    // With no ARP and no IPv6, the modem carries nothing but what is routed to it.
    air.ip(
        SHORE,
        &[
            "link add modem arp off type veth peer name dish",
            "link set modem addrgenmode none",
            "address add 203.0.113.2/24 dev modem",
            "link set modem up",
            "link set dish up",
            "route add default dev modem",
            "route add 128.0.0.0/1 via 203.0.113.1",
        ],
    );
    air.ip(SHORE, shores_routes);
    start_listing(&mut harbour, &air, ["192.0.2.2:7474", "192.0.2.1:7474"].map(|it| vec![it.into()]));
    wait_until_they_meet(&harbour);

    air.ip(SHORE, &["link set radio down"]);
    harbour.release(2);
    let sent_by_modem = || {
        let shown = air.command(SHORE, "ip").args(["-json", "-stats", "link", "show", "modem"]).output();
        serde_json::from_slice::<Value>(&shown.unwrap().stdout).unwrap()[0]["stats64"]["tx"]["packets"]
            .clone()
    };
    harbour.watch_until("frames are lost", || {
        assert_eq!(sent_by_modem(), 0);
        harbour.status("shore")["traffic"]["errors"].as_u64() >= Some(3)
    });
    air.ip(SHORE, &["link set radio up"]);
    air.ip(SHORE, shores_routes);
    harbour.wait_running("near", 2);
    assert_eq!(sent_by_modem(), 0);
}

/// Babel and OLSR give each station an address of its own, and a route to each that they can reach.
#[test]
fn a_routed_mesh_needs_no_interface() {
    let mut harbour = Harbour::new(&["near"]);
    let Some(air) = Air::new(&harbour) else { return };
    for (host, own, other) in [(SHORE, "192.0.2.1", "192.0.2.2"), (NEAR, "192.0.2.2", "192.0.2.1")] {
        let address = format!("address add {own}/32 dev radio");
        let route = format!("route add {other} via {other} dev radio onlink");
        air.ip(host, &["-4 address flush dev radio", &address, &route]);
    }
    let lists = ["192.0.2.2:7474", "192.0.2.1:7474"].map(|it| vec!["192.0.2.9:7474".into(), it.into()]);
    start_listing(&mut harbour, &air, lists);
    wait_until_they_meet(&harbour);
    let said = doctor_on_the_boat(&harbour, &air);
    assert!(said.contains("stations that answered: 1"), "{said}");
}

fn doctor_on_the_boat(harbour: &Harbour, air: &Air) -> String {
    let output = harbour.run_with(air.command(NEAR, DRIFTNET), "doctor --config near/driftnet.toml");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn doctor_names_what_keeps_a_radio_deaf() {
    let harbour = Harbour::new(&["near"]);
    let Some(air) = Air::new(&harbour) else { return };
    let listed = "neighbours = ['192.0.2.1:7474']\nbind = '198.51.100.2:7474'";
    for (lines, radio, cause) in [
        (
            &["link add lan up type bridge", "address add 198.51.100.2/24 dev lan"][..],
            listed,
            "not one of radio's",
        ),
        (&["-4 address flush dev radio"], "", "radio has no IPv4 address"),
        (&["link set radio master lan"], "", "belongs to the bridge lan"),
    ] {
        air.ip(NEAR, lines);
        harbour.configure_radio("near", &format!("kind = 'links'\ninterface = 'radio'\n{radio}"));
        let said = doctor_on_the_boat(&harbour, &air);
        assert!(said.lines().any(|line| line.starts_with("PROBLEM") && line.contains(cause)), "{said}");
    }
}
