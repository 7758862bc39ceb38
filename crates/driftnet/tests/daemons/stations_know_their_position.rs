use std::{
    io::{BufRead, BufReader, Write},
    net::{TcpListener, TcpStream},
};

use crate::harbour::{Harbour, noise};

fn is_at(harbour: &Harbour, station: &str, latitude: f64, longitude: f64) -> bool {
    let position = &harbour.status(station)["position"];
    let is_near =
        |key: &str, degrees: f64| position[key].as_f64().is_some_and(|it| (it - degrees).abs() < 2e-5);
    is_near("latitude", latitude) && is_near("longitude", longitude)
}

/// As gpsd does, it says nothing until it is asked to.
fn accept(gpsd: &TcpListener) -> TcpStream {
    let (client, mut request) = (gpsd.accept().unwrap().0, String::new());
    BufReader::new(&client).read_line(&mut request).unwrap();
    assert!(request.starts_with("?WATCH={\"enable\":true,\"json\":true}"), "{request}");
    client
}

fn report(class: &str, mode: u8, latitude: f64, longitude: f64) -> String {
    let more = r#""device":"/dev/ttyACM0","time":"2027-01-01T12:00:00.000Z","eph":4.2"#;
    format!("{{\"class\":\"{class}\",\"mode\":{mode},\"lat\":{latitude},\"lon\":{longitude},{more}}}\r\n")
}

#[test]
fn a_boat_follows_gpsd_through_silence_garbage_and_restarts() {
    let (mut harbour, gpsd) = (Harbour::new(&["auk"]), TcpListener::bind("127.0.0.1:0").unwrap());
    harbour.configure("auk", &format!("[position]\ngpsd = '{}'", gpsd.local_addr().unwrap()));
    harbour.start("auk");
    let mut client = accept(&gpsd);
    assert!(harbour.status("auk")["position"].is_null());

    let unusable =
        [report("TPV", 1, 1.0, 1.0), report("GST", 3, 2.0, 2.0), report("TPV", 3, 91.0, 3.0)].concat();
    let lines = format!("\n{unusable}{}{unusable}", report("TPV", 3, -17.5, 179.99));
    client.write_all(&[noise(1, 100_000), vec![b'['; 100_000], lines.into()].concat()).unwrap();
    harbour.wait_until("the boat has the one good fix", || is_at(&harbour, "auk", -17.5, 179.99));

    drop(client);
    let mut client = accept(&gpsd);
    client.write_all(report("TPV", 2, -17.5, -179.99).as_bytes()).unwrap();
    harbour.wait_until("the boat has the next fix", || is_at(&harbour, "auk", -17.5, -179.99));
}

#[test]
fn shore_can_be_given_a_fixed_position() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("shore", "[position]\nlatitude = 60.4");
    harbour.refused("shore --config shore/driftnet.toml", &["both `latitude` and `longitude`"]);
    harbour.configure("shore", "[position]\nlatitude = 60.4\nlongitude = 5");
    harbour.start("shore");
    harbour.wait_until("shore knows where it is", || is_at(&harbour, "shore", 60.4, 5.0));
    assert!(harbour.at_shore("status").contains("Latitude 60.40000"));
}
