//! Stations with two radios, each of which is a port on loopback.

use std::net::{SocketAddrV4, UdpSocket};

use rustix::process::Signal;
use serde_json::Value;

use crate::{browser::Browser, harbour::Harbour, stations_can_be_watched::http};

/// No station has this name, so a radio that lists only it hears nobody.
const NOBODY: &str = "";

pub fn address(harbour: &Harbour, station: &str, radio: u16) -> SocketAddrV4 {
    let first = harbour.address(if station == NOBODY { "shore" } else { station });
    SocketAddrV4::new(*first.ip(), first.port() + 100 * if station == NOBODY { 5 } else { radio - 1 })
}

/// Each radio reaches the same radio of these stations. `more` goes under `[radio]`.
pub fn fit(harbour: &Harbour, station: &str, reached: [&[&str]; 2], more: &str) {
    let keys = |radio: u16| {
        let others = reached[usize::from(radio - 1)].iter().map(|it| address(harbour, it, radio).to_string());
        let (bind, neighbours) = (address(harbour, station, radio), Vec::from_iter(others));
        format!("kind = 'links'\nbind = '{bind}'\nneighbours = {neighbours:?}")
    };
    harbour
        .configure_radio(station, &format!("{}\n{more}\n[radios.2]\nrate = '8Mbps'\n{}", keys(1), keys(2)));
}

fn wait_for_neighbours(harbour: &Harbour, station: &str, on_each: [u32; 2]) {
    harbour.wait_until(&format!("{station} has {on_each:?} neighbours"), || {
        let radios = &harbour.status(station)["radios"];
        [0, 1].into_iter().all(|place| radios[place]["neighbours"] == on_each[place])
    });
}

fn release_and_roll_back(harbour: &Harbour, boat: &str) {
    harbour.release(2);
    harbour.wait_running(boat, 2);
    harbour.wait_until("shore has the boat's report", || {
        let has_reported = |it: &Value| it["name"] == boat && it["report"]["state"]["running"] == 2;
        harbour.status("shore")["fleet"]["boats"].as_array().unwrap().iter().any(has_reported)
    });
    harbour.at_shore("rollback 2");
    harbour.wait_running(boat, 1);
}

#[test]
fn a_fleet_that_only_its_radios_together_connect_is_served() {
    let mut harbour = Harbour::new(&["ada", "bo"]);
    fit(&harbour, "shore", [&["ada"], &[NOBODY]], "");
    fit(&harbour, "ada", [&["shore"], &["bo"]], "");
    fit(&harbour, "bo", [&[NOBODY], &["ada"]], "");
    harbour.start_all();
    wait_for_neighbours(&harbour, "ada", [1, 1]);
    release_and_roll_back(&harbour, "bo");

    let said = harbour.ok("status --config bo/driftnet.toml");
    assert!(
        said.contains("Warning: radio 1 has no neighbours") && !said.contains("Warning: radio 2"),
        "{said}"
    );
    let status = harbour.status("bo");
    let received = |of: &Value| of["received_bytes"].as_u64().unwrap();
    let [first, second] = [0, 1].map(|place| received(&status["traffic_by_radio"][place]));
    assert!(first == 0 && second > 200_000 && received(&status["traffic"]) == second, "{status}");
    harbour.wait_until("the metrics tell the radios apart", || {
        let page = http(&harbour, "bo", "GET /metrics", "", "");
        ["{radio=\"1\"} 0", "{radio=\"2\"} 1"]
            .iter()
            .all(|it| page.contains(&format!("radio_neighbours{it}")))
    });
}

#[test]
fn shore_shows_which_boat_hears_nobody_on_a_radio() {
    let mut harbour = Harbour::new(&["ada", "bo", "cy"]);
    fit(&harbour, "shore", [&["ada"], &["ada"]], "");
    fit(&harbour, "ada", [&["shore", "bo"], &["shore"]], "");
    fit(&harbour, "bo", [&["ada", "cy"], &[NOBODY]], "");
    harbour.start_all();
    let line = "Radio 2 is on 2 of the 3 boats that shore has heard. It has no neighbours on bo.";
    harbour.wait_until(line, || harbour.at_shore("status").contains(line));
    assert!(harbour.at_shore("status --boats").contains("no neighbours on radio 2"));
    let boats = &harbour.status("shore")["fleet"]["boats"];
    assert!(boats[1]["report"]["neighbours"].as_array().unwrap().iter().all(|it| it.as_u64() <= Some(3)));
    harbour.wait_until("the metrics count it", || {
        http(&harbour, "shore", "GET /metrics", "", "").contains("fleet_radios_alone{radio=\"2\"} 1")
    });
    let Some(browser) = Browser::open(&harbour) else { return };
    browser.wait_for("body", line);
    browser.wait_for("#sea", "A boat in a box has a radio with no neighbours");
}

#[test]
fn the_forecast_adds_a_radio_once_the_boats_have_it() {
    let mut harbour = Harbour::new(&["ada"]);
    fit(&harbour, "shore", [&["ada"], &["ada"]], "");
    harbour.start_all();
    harbour.write_model_with_head(2, 8_000_000);
    let forecast = |harbour: &Harbour| {
        let said = harbour.at_shore("publish model2 --dry-run --json");
        serde_json::from_str::<Value>(&said).unwrap()["delivery_s"].as_f64().unwrap()
    };
    let boat = |harbour: &Harbour| harbour.status("shore")["fleet"]["boats"][0].take();
    harbour.wait_until("the boat has reported", || !boat(&harbour)["report"].is_null());
    let on_one = forecast(&harbour);

    harbour.stop("ada", Signal::TERM);
    fit(&harbour, "ada", [&["shore"], &["shore"]], "");
    harbour.start("ada");
    harbour.wait_until("it has reported both radios", || {
        let radios = &boat(&harbour)["radios"];
        [0, 1].into_iter().all(|place| radios[place]["reach"] == "shoreward")
    });
    let on_two = forecast(&harbour);
    assert!((0.45..0.6).contains(&(on_two / on_one)), "{on_one} s, and then {on_two} s");
}

#[test]
fn a_radio_that_is_missing_at_the_start_harms_no_other() {
    let mut harbour = Harbour::new(&["ada"]);
    fit(&harbour, "shore", [&["ada"], &["ada"]], "interface = 'absent0'");
    fit(&harbour, "ada", [&["shore"], &["shore"]], "interface = 'absent0'");
    harbour.start_all();
    release_and_roll_back(&harbour, "ada");
    for station in ["shore", "ada"] {
        assert_eq!(harbour.events(station, "no_radio")[0]["radio"], 1);
        let said = harbour.ok(&format!("status --config {station}/driftnet.toml"));
        assert!(said.contains("Warning: radio 1 cannot be opened"), "{said}");
    }
}

#[test]
fn and_is_used_once_it_appears() {
    let mut harbour = Harbour::new(&["ada"]);
    fit(&harbour, "shore", [&["ada"], &["ada"]], "");
    fit(&harbour, "ada", [&["shore"], &["shore"]], "");
    let in_the_way = UdpSocket::bind(address(&harbour, "ada", 2)).unwrap();
    harbour.start_all();
    wait_for_neighbours(&harbour, "ada", [1, 0]);
    drop(in_the_way);
    wait_for_neighbours(&harbour, "ada", [1, 1]);
    assert!(!harbour.ok("status --config ada/driftnet.toml").contains("Warning: radio"));
}

#[test]
fn shore_does_not_start_with_no_radio_at_all() {
    let harbour = Harbour::new(&["ada"]);
    fit(&harbour, "shore", [&["ada"], &["ada"]], "");
    let _in_the_way = [1, 2].map(|radio| UdpSocket::bind(address(&harbour, "shore", radio)).unwrap());
    harbour.refused("shore --config shore/driftnet.toml", &["cannot listen"]);
}

/// What the boat sends on its second radio also reaches its own first, and shore's.
#[test]
fn bridged_radios_are_noticed_and_divert_nothing() {
    let mut harbour = Harbour::new(&["ada"]);
    let [shore, ada] = ["shore", "ada"].map(|it| harbour.address(it));
    let second = format!("bind = '{}'\nneighbours = ['{shore}', '{ada}']", address(&harbour, "ada", 2));
    harbour.configure("ada", &format!("[radios.2]\nkind = 'links'\nrate = '8Mbps'\n{second}"));
    harbour.start_all();
    release_and_roll_back(&harbour, "ada");
    for station in ["shore", "ada"] {
        let said = harbour.ok(&format!("status --config {station}/driftnet.toml"));
        assert!(said.contains("radio 1 has dropped frames that were made for another radio"), "{said}");
    }
    assert_eq!(harbour.status("ada")["traffic_by_radio"][1]["received"], 0);
}

#[test]
fn the_last_config_that_worked_has_every_radio() {
    let mut harbour = Harbour::new(&["ada"]);
    fit(&harbour, "shore", [&[NOBODY], &["ada"]], "");
    fit(&harbour, "ada", [&[NOBODY], &["shore"]], "");
    harbour.start("ada");
    harbour.wait_until("the copy is kept", || harbour.path("ada/second/driftnet.toml").exists());
    harbour.stop("ada", Signal::TERM);
    std::fs::write(harbour.path("ada/driftnet.toml"), "[radios.2").unwrap();
    harbour.start_all();
    wait_for_neighbours(&harbour, "shore", [0, 1]);
}

#[test]
fn doctor_passes_a_boat_that_lacks_a_further_radio_and_not_one_that_lacks_the_first() {
    let harbour = Harbour::new(&["ada"]);
    let (bind, shore) = (address(&harbour, "ada", 2), address(&harbour, "shore", 2));
    let second = format!("kind = 'links'\nrate = '8Mbps'\nbind = '{bind}'\nneighbours = ['{shore}']");
    harbour.configure("ada", &format!("[radios.2]\n{second}\ninterface = 'absent0'"));
    let said = harbour.ok("doctor --config ada/driftnet.toml");
    assert!(said.contains("radio 2: this computer lacks it"), "{said}");
    fit(&harbour, "ada", [&["shore"], &["shore"]], "interface = 'absent0'");
    harbour.refused("doctor --config ada/driftnet.toml", &["not fit for sea"]);
}
