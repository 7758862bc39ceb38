//! Stands in for gpsd: a TCP port for each station, which reports its position once a second.

use std::{
    collections::BTreeMap,
    io::{self, Write},
    net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream},
    sync::{Arc, Mutex, MutexGuard},
    thread,
    time::{Duration, Instant},
};

use driftnet_node::{Coordinates, Position};

use super::radio::{Stop, spawn};
use crate::{
    gnss::{FIX_EVERY, Gnss},
    scenario::{Point, Scenario, Station},
};

/// Dropping it ends its thread.
pub struct Gpsd {
    addresses: BTreeMap<Station, SocketAddr>,
    shared: Arc<Mutex<Places>>,
    _stop: Stop,
}

/// By station.
struct Places {
    points: Vec<Point>,
    fixes: Vec<Option<Position>>,
}

struct Receiver {
    station: Station,
    gnss: Gnss,
    listener: TcpListener,
    clients: Vec<TcpStream>,
}

impl Gpsd {
    /// It serves nothing if the scenario's stations have no receivers.
    pub fn start(scenario: &Scenario, stations: &[Station]) -> io::Result<Self> {
        let (mut addresses, mut receivers) = (BTreeMap::new(), Vec::new());
        for (station, gnss) in
            stations.iter().filter_map(|&station| Some((station, Gnss::new(scenario, station)?)))
        {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
            listener.set_nonblocking(true)?;
            addresses.insert(station, listener.local_addr()?);
            receivers.push(Receiver { station, gnss, listener, clients: Vec::new() });
        }
        let points = scenario.chart.points();
        let shared = Arc::new(Mutex::new(Places { fixes: vec![None; points.len()], points }));
        let stop = Stop::default();
        let (goes_on, places) = (stop.watch(), shared.clone());
        spawn("gpsd", move || {
            while goes_on() {
                let began = Instant::now();
                receivers.iter_mut().for_each(|receiver| receiver.report(&places));
                thread::sleep(Duration::from_micros(FIX_EVERY).saturating_sub(began.elapsed()));
            }
        })?;
        Ok(Self { addresses, shared, _stop: stop })
    }

    pub fn address(&self, station: Station) -> Option<SocketAddr> {
        self.addresses.get(&station).copied()
    }

    /// Until this is called, the stations are where the chart puts them.
    pub fn place(&self, points: &[Point]) {
        lock(&self.shared).points.copy_from_slice(points);
    }

    /// Something that gives the station's latest fix, for an attacker that has taken its daemon's place.
    pub fn tap(&self, station: Station) -> impl Fn() -> Option<Position> + Send + use<> {
        let shared = self.shared.clone();
        move || lock(&shared).fixes[station]
    }
}

impl Receiver {
    fn report(&mut self, places: &Mutex<Places>) {
        let fix = self.gnss.fix(lock(places).points[self.station]);
        lock(places).fixes[self.station] = fix;
        let arrivals = self.listener.incoming().map_while(Result::ok);
        self.clients.extend(arrivals.filter(|client| client.set_nonblocking(true).is_ok()));
        if let Some(Coordinates { latitude, longitude }) = fix.map(|fix| fix.coordinates()) {
            let report = serde_json::json!({ "class": "TPV", "mode": 2, "lat": latitude, "lon": longitude });
            let line = format!("{report}\r\n");
            // A daemon that has died, or has long been paused, is hung up on.
            self.clients.retain_mut(|client| client.write_all(line.as_bytes()).is_ok());
        }
    }
}

fn lock(places: &Mutex<Places>) -> MutexGuard<'_, Places> {
    places.lock().expect("nothing panics while it holds the places")
}
